package check

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

// A run is everything that the histories of one run say, sorted by subject.
type run struct {
	history.Run
	network *network
	keys    map[history.KeyID]*key

	plants  map[uint64][]*history.Plant // By point.
	notes   []string
	peers   []history.Peer
	changes []*history.Change
	faults  []*history.Fault
	omitted history.Omitted
	traffic []*history.Traffic
	imports []*history.Import
	tables  []*history.Table
	memory  []*history.Memory
	strains []*history.Strain
	// storm is the first for which a machine stopped, and ended is when the last machine did.
	storm *history.Storm
	ended time.Duration
	// early is why a machine ended before its time, other than for a storm.
	early string
}

func load(dirs []string) (*run, error) {
	if len(dirs) == 0 {
		return nil, errors.New("no history to check")
	}
	r := &run{keys: map[history.KeyID]*key{}, plants: map[uint64][]*history.Plant{}, ended: longAgo}
	seen := map[int]string{}
	for _, dir := range dirs {
		head, err := r.read(dir)
		if err != nil {
			return nil, err
		}
		if len(seen) == 0 {
			r.Run = head
		}
		if head.Scenario != r.Scenario || head.Mode != r.Mode || head.Seed != r.Seed || !head.Epoch.Equal(r.Epoch) {
			return nil, fmt.Errorf("%s and %s are from different runs; check each by itself", dirs[0], dir)
		}
		if other, again := seen[head.Machine]; again {
			return nil, fmt.Errorf("%s and %s both hold the history of machine %d; give each once", other, dir, head.Machine)
		}
		seen[head.Machine] = dir
	}
	for machine := range r.Machines {
		if _, ok := seen[machine]; !ok {
			return nil, fmt.Errorf("the history of machine %d is missing; give the folders of all %d machines", machine, r.Machines)
		}
	}
	r.cutShort()
	for _, k := range r.keys {
		if len(k.publishes) > 0 {
			k.point = k.publishes[0].Point
			k.plants = r.plants[k.point]
		}
	}
	r.network = newNetwork(r.Run, r.peers, r.changes, r.faults)
	return r, r.checkCallers()
}

// read takes in one machine's history and returns its first line.
func (r *run) read(dir string) (history.Run, error) {
	var head *history.Run
	ended := false
	for line, err := range history.Read(dir) {
		if err != nil {
			return history.Run{}, err
		}
		if head == nil {
			if head = line.Run; head == nil {
				break
			}
		}
		ended = line.End != nil
		r.add(line)
	}
	switch {
	case head == nil:
		return history.Run{}, fmt.Errorf("the history in %s does not begin by saying which run it is", dir)
	case !ended:
		return history.Run{}, fmt.Errorf("the history in %s was cut short; run it again: %s", dir, head.Replay)
	}
	return *head, nil
}

func (r *run) add(line history.Line) {
	switch {
	case line.Lookup != nil:
		k := r.key(line.Lookup.Key)
		k.lookups = append(k.lookups, lookup{Lookup: line.Lookup})
	case line.Publish != nil:
		k := r.key(line.Publish.Key)
		k.publishes = append(k.publishes, publish{line.Publish})
	case line.Plant != nil:
		r.plants[line.Plant.Point] = append(r.plants[line.Plant.Point], line.Plant)
	case line.Target != nil:
		k := r.key(line.Target.Key)
		k.targets = append(k.targets, *line.Target)
	case line.Peer != nil:
		r.peers = append(r.peers, *line.Peer)
	case line.Change != nil:
		r.changes = append(r.changes, line.Change)
	case line.Fault != nil:
		r.faults = append(r.faults, line.Fault)
	case line.Import != nil:
		r.imports = append(r.imports, line.Import)
	case line.Omitted != nil:
		r.omitted.Publishes += line.Omitted.Publishes
		r.omitted.Saved += line.Omitted.Saved
	case line.Traffic != nil:
		r.traffic = append(r.traffic, line.Traffic)
	case line.Table != nil:
		r.tables = append(r.tables, line.Table)
	case line.Memory != nil:
		r.memory = append(r.memory, line.Memory)
	case line.Strain != nil:
		r.strains = append(r.strains, line.Strain)
	case line.Storm != nil && (r.storm == nil || line.Storm.At < r.storm.At):
		r.storm = line.Storm
	case line.End != nil:
		r.ended, r.early = max(r.ended, line.End.At), cmp.Or(r.early, line.End.Early)
	case line.Note != "" && !slices.Contains(r.notes, line.Note):
		r.notes = append(r.notes, line.Note)
	}
}

func (r *run) key(id history.KeyID) *key {
	k := r.keys[id]
	if k == nil {
		k = &key{id: id}
		r.keys[id] = k
	}
	return k
}

// checkCallers refuses a history that leaves out who made a call. Such calls would pass for interrupted ones, and
// their failures would vanish from the report.
func (r *run) checkCallers() error {
	for _, k := range r.keys {
		for call := range k.calls {
			if !r.network.peer(call.Peer).honest {
				return fmt.Errorf("the history has a call by peer %d, but does not list it as an honest peer", call.Peer)
			}
		}
	}
	return nil
}

func (r *run) measured() span { return span{r.From, r.Until} }
