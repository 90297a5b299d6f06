package sim

import (
	"cmp"
	"encoding/binary"
	"iter"
	"net/netip"
	"slices"
	"sort"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/attack"
	"github.com/lanternway/lanternway/lab/calls"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
	"github.com/lanternway/lanternway/lab/scenario"
)

// eclipseLead is the time before 0 in which a settled network with eclipse IDs
// really publishes the records that lie among them.
const eclipseLead = 30 * time.Second

// clockPolls is how many polls a peer judges its clock by.
const clockPolls = 31

// An oracle knows the network as it was at the beginning. It answers only the
// questions that a joining peer's own searches would have.
type oracle struct {
	census
	lists lists
	// eclipsed says that some of those peers are eclipse IDs.
	eclipsed bool
	// saved is in order of point, and owned indexes it by owner.
	saved []savedRecord
	owned [][]int32
}

type savedRecord struct {
	point  keyspace.Point
	record record.Record
	// step is the plan's, or nil for an address that no lookup will ask for.
	step  *plan.Step
	owner plan.PeerID
	// contested records lie among eclipse IDs. Where such a record ends up, and
	// whether it is saved at all, is for the protocol to show.
	contested bool
}

// settle brings the first peers up as if they had long been there.
func (w *world) settle() {
	w.settled, w.begin = &oracle{census: w.takeCensus()}, 0
	if w.settled.eclipsed = slices.ContainsFunc(w.settled.ids, w.eclipses); w.settled.eclipsed {
		w.begin = -eclipseLead
	}
	w.listMembers()
	w.saveFirstRecords()
	w.writeFirstRecords()
	w.gang = attack.NewGang(attack.Config{
		Plan: w.Plan, Epoch: epoch, Contact: w.firstContact, Keyring: w.keyringOf, Settled: w.settled.records, Planted: w.planted,
	})
	w.crew.runOnAll(len(w.shards), func(i int) {
		s := w.shards[i]
		s.now = w.begin
		for j := range s.nodes {
			if n := &s.nodes[j]; w.Peers[n.id].First {
				s.launchSettled(n)
			}
		}
	})
}

func (w *world) eclipses(peer plan.PeerID) bool {
	p := &w.Peers[peer]
	return !p.Honest() && w.Attacks[p.Attack].Kind == scenario.Eclipse
}

// saveFirstRecords signs the plan's first records, and every honest peer's address.
func (w *world) saveFirstRecords() {
	o := w.settled
	o.saved = make([]savedRecord, w.Scenario.Honest(), w.Scenario.Honest()+len(w.Setup))
	for peer := range o.saved {
		o.saved[peer].owner = plan.PeerID(peer)
	}
	for i := range w.Setup {
		if step := &w.Setup[i]; step.Do == plan.NoteAddress {
			o.saved[step.Peer].step = step
		} else {
			o.saved = append(o.saved, savedRecord{step: step, owner: step.Peer})
		}
	}
	net := w.rules.ID()
	w.crew.runOnAll(maxShards, func(part int) {
		for i := part * len(o.saved) / maxShards; i < (part+1)*len(o.saved)/maxShards; i++ {
			w.sign(&o.saved[i], net)
		}
	})
	slices.SortFunc(o.saved, func(a, b savedRecord) int {
		return cmp.Or(cmp.Compare(a.point, b.point), cmp.Compare(a.owner, b.owner))
	})
	o.owned = make([][]int32, w.Scenario.Honest())
	for i, r := range o.saved {
		o.owned[r.owner] = append(o.owned[r.owner], int32(i))
	}
}

func (w *world) sign(r *savedRecord, net network.ID) {
	key, at := record.AddressOf(w.keys[r.owner]), -w.Scenario.Setup
	if r.step != nil {
		key, at = w.RecordKey(r.step.Key, w.keyOf), r.step.At
	}
	n := w.node(r.owner)
	// An owner dates a record by its peers' time, and makes it last both by that and by its own.
	now, ahead := epoch.Add(min(at, w.begin-time.Millisecond)+n.clock), time.Duration(0)
	if offsets := w.clockOffsets(r.owner); len(offsets) > 0 {
		ahead = slices.Sorted(slices.Values(offsets))[len(offsets)/2]
	}
	issued := now.Add(-ahead)
	expires := issued.Add(min(max(ahead, 0)+w.intent(key).Lifetime, w.rules.MaxLifetime))
	draft := record.Draft{
		Key: key, Owner: w.keys[r.owner], Seq: record.SeqAt(issued), Expires: expires, Keep: expires,
		Addresses: [][]byte{multiaddr(n.addr)},
	}
	r.record, _ = draft.Sign(net, &standIn{draft.Owner}) // One address always fits.
	r.point = key.Point(net, 0)
	r.contested = w.settled.eclipsed && slices.ContainsFunc(w.closestTo(r.point, keyspace.K, r.owner), w.eclipses)
}

// clockOffsets returns what a first peer's last polls have shown of its clock, or nothing if all clocks are right.
func (w *world) clockOffsets(id plan.PeerID) (offsets []time.Duration) {
	if w.Scenario.Network.ClockSkew == 0 {
		return nil
	}
	// Positions are random, so the closest members are a fair sample.
	for _, other := range w.closestTo(w.Peers[id].Position, clockPolls, id) {
		offsets = append(offsets, w.Peers[id].Clock-w.Peers[other].Clock)
	}
	return offsets
}

// multiaddr spells /ip4/IP/udp/PORT.
func multiaddr(addr netip.AddrPort) []byte {
	ip := addr.Addr().As4()
	return binary.BigEndian.AppendUint16([]byte{0x04, ip[0], ip[1], ip[2], ip[3], 0x91, 0x02}, addr.Port())
}

// writeFirstRecords writes down the records that are taken to be saved, and
// leaves the contested ones as the setup.
func (w *world) writeFirstRecords() {
	var omitted history.Omitted
	w.setup = nil
	for _, r := range w.settled.saved {
		switch {
		case r.step == nil:
		case r.contested:
			step := *r.step
			if step.At = w.begin + time.Duration(w.dice.Int64N(int64(eclipseLead/3))); step.Do == plan.NoteAddress {
				step.At = -time.Millisecond
			}
			w.setup = append(w.setup, step)
		case w.UsedLater(r.step.Key):
			w.take(note{line: w.settledLine(r)})
		default:
			omitted.Publishes++
		}
	}
	omitted.Saved = omitted.Publishes
	w.out.Write(history.Line{Omitted: &omitted})
	slices.SortStableFunc(w.setup, func(a, b plan.Step) int { return cmp.Compare(a.At, b.At) })
}

func (w *world) settledLine(r savedRecord) history.Line {
	step := *r.step
	step.At = min(step.At, w.begin-time.Millisecond)
	line := w.scribe.Line(step, calls.Answer{End: step.At, Outcome: history.OK, Records: [][]byte{[]byte(r.record.Signed())}})
	line.Publish.Settled, line.Publish.Signers = true, w.closestTo(r.point, record.Quorum, r.owner)
	return line
}

func (s *shard) launchSettled(n *node) {
	if !s.Peers[n.id].Honest() {
		around := func() dht.Surroundings { return s.surroundings(n) }
		s.launch(n, s.gang.Start(s.clock(n), n.id, s.config(n, s.now), around))
		return
	}
	if n.disk.kept != nil {
		n.disk.kept.settled = true
	}
	n.core, n.serving = s.settledCore(n, &s.output), !n.nat
	s.launch(n, n.core)
}

// settledCore returns an honest peer as it was at the beginning, whenever it is called.
func (s *shard) settledCore(n *node, out *dht.Output) *dht.Peer {
	cfg, around := s.config(n, s.begin), s.surroundings(n)
	cfg.Out, around.Owned = out, s.ownedBy(n.id)
	return dht.NewSettled(s.reading(n, s.begin+s.Peers[n.id].Clock, s.begin), cfg, around)
}

func (w *world) surroundings(n *node) dht.Surroundings {
	self, lists := w.firstContact(n.id), &w.settled.lists
	around := dht.Surroundings{
		Address: self.Addr, Size: lists.size, Zone: lists.zoneOf(self.Position), Column: lists.columnOf(self.Position), Records: w.settled.records,
		ClockOffsets: w.clockOffsets(n.id),
		RoundTrip: func(c wire.Contact) (time.Duration, bool) {
			other := w.peerOf(c.Key)
			if other == history.Stranger || !w.connected(n.id, other) {
				return 0, false
			}
			return 2 * w.Links.Delay(n.id, other), true
		},
	}
	if !n.nat {
		around.Chain = new(w.firstChain(self))
	}
	return around
}

func (w *world) ownedBy(owner plan.PeerID) (owned []dht.Owned) {
	for _, i := range w.settled.owned[owner] {
		r := w.settled.saved[i]
		// A peer publishes an unsaved address by itself. Other contested records are in the setup.
		if key := r.record.Key(); !r.contested || key.Kind == record.Address {
			owned = append(owned, dht.Owned{Intent: w.intent(key), Record: r.record, Saved: !r.contested})
		}
	}
	return owned
}

func (o *oracle) records(first, last keyspace.Point) iter.Seq2[keyspace.Point, record.Record] {
	return func(yield func(keyspace.Point, record.Record) bool) {
		for _, r := range o.saved[sort.Search(len(o.saved), func(i int) bool { return o.saved[i].point >= first }):] {
			if r.point > last || !r.contested && !yield(r.point, r.record) {
				return
			}
		}
	}
}
