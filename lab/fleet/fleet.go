//go:build linux

// Package fleet runs a plan on real processes. Every honest peer is an unmodified `lanternway node` with a socket and a
// folder of its own, and is used through its HTTP API. The attackers run in this process.
//
// On several machines there is no coordinator. Each derives the whole plan from the seed, carries out its own peers'
// part of it by the clock, and writes a history of its own.
package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/attack"
	"github.com/lanternway/lanternway/lab/calls"
	"github.com/lanternway/lanternway/lab/check"
	"github.com/lanternway/lanternway/lab/fleet/firewall"
	"github.com/lanternway/lanternway/lab/fleet/layout"
	"github.com/lanternway/lanternway/lab/fleet/logbook"
	"github.com/lanternway/lanternway/lab/fleet/process"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
	"github.com/lanternway/lanternway/lab/scenario"
	"github.com/lanternway/lanternway/lab/storm"
	"github.com/lanternway/lanternway/lab/trace"
)

// Options say where a scenario is run.
type Options struct {
	// Node is the path of the lanternway program.
	Node string
	// Out is the folder for the history and the log. Data is the one for the nodes' folders and the logbook.
	Out, Data string
	// Replay is the command that would run it again, at Commit.
	Replay, Commit string
	// Minted is what Mint returned. Without it, a scenario with an eclipse runs with no puzzle.
	Minted []int32

	// Hosts are the addresses of all the machines, and Machine is the index of this one. With no hosts, the caller
	// must be alone in a network namespace.
	Hosts   []netip.Addr
	Machine int
	// Start is when the setup begins. The zero time means now.
	Start time.Time
	// Tail is how long the nodes stay up after the measured time. One machine stops once no call is left, but several
	// cannot ask each other.
	Tail time.Duration
	// StandIn lets a machine take the place of one that was lost with its disk, even once the run is over.
	StandIn bool
	// ExplainGap is the least time between two lookups that the history has every request of, or zero for none.
	ExplainGap time.Duration

	Progress func(done, total time.Duration)
}

// FullTail is how long the last lookups and their follow-ups can take.
const FullTail = 90 * time.Second

// LogName is the file in Options.Out that gets a line every ten seconds, and one for whatever goes wrong.
const LogName = "lab.log"

// ErrCrashed means that the run was completed, but that a node ended without being told to.
var ErrCrashed = errors.New("a node ended by itself")

// Check refuses, by name, what a real run on so many hosts cannot do.
func Check(s *scenario.Scenario, hosts int) error {
	const simulate = "a real run cannot %s; use lanternway-lab sim, or leave it out"
	if s.Network.UplinkKbit != 0 {
		return s.Errorf("network.uplink_kbit", simulate, "limit uplinks")
	}
	if s.Network.UploadCap%1000 != 0 {
		return s.Errorf("network.upload_cap", "a real node takes only whole thousands")
	}
	if s.Network.OnDisk {
		return s.Errorf("network.on_disk", simulate, "keep small stores on disk alone")
	}
	if s.Load.LeasesPerSecond != 0 {
		return s.Errorf("load.leases_per_second", simulate, "take leases")
	}
	for i, e := range s.Events {
		if slices.Contains([]string{scenario.KillHolders, scenario.Throttle, scenario.Suspend, scenario.ClockJump}, e.Do) {
			return s.Errorf(fmt.Sprintf("event.%d.do", i), simulate, "do "+e.Do)
		}
	}
	if i := slices.IndexFunc(s.Attacks, func(a scenario.Attack) bool { return a.Addresses != 0 }); i >= 0 && hosts > 0 {
		return s.Errorf(fmt.Sprintf("attack.%d.addresses", i), simulate, "give peers subnets of their own on several machines")
	}
	return nil
}

// Run carries out this machine's part of a scenario and writes its history. If an earlier process of the same run was
// cut off, Run goes on from its data folder, and the history shows the time between as a loss of power.
func Run(ctx context.Context, s *scenario.Scenario, o Options) (err error) {
	if err := Check(s, len(o.Hosts)); err != nil {
		return err
	}
	f, err := newFleet(s, o)
	if err != nil {
		return err
	}
	if f.wall, err = firewall.Raise(f.Plan, f.layout, o.Machine, f.watch); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.wall.Close()) }()
	lock, err := lockFolder(o.Data)
	if err != nil {
		return err
	}
	defer lock.Close()
	log, err := f.openBooks()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.book.Close(), log.Close()) }()
	f.accounts, err = trace.OpenAccounts(o.Data, f.book.Resumed)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.accounts.Close()) }()

	// The first thing that goes wrong ends the run, as an interruption does.
	f.ctx, f.fail = context.WithCancelCause(ctx)
	f.direct()
	return cmp.Or(f.writeHistory(), trace.BundleLogs(f.nodesFolder(), o.Out), f.ending())
}

// A fleet is one machine's part of a run.
type fleet struct {
	*plan.Plan
	Options
	run    history.Run
	rules  network.Rules
	layout *layout.Layout
	keys   []identity.Key
	scribe calls.Scribe
	// members holds this machine's honest peers.
	members map[plan.PeerID]*member
	// byHand are the events that were left out of the plan, for someone to do to the machines.
	byHand []scenario.Event

	wall     *firewall.Firewall
	book     *logbook.Book
	accounts *trace.Accounts
	log      *slog.Logger
	ctx      context.Context
	fail     context.CancelCauseFunc
	// work counts every goroutine that must end before the history is written.
	work sync.WaitGroup

	director
	tally  tally
	storms *storm.Watch
	gauge  process.Gauge
	// explained numbers the last stretch of ExplainGap from which a lookup was sampled.
	explained atomic.Int64
}

// lag allows for the driver's reading an answer late, and for the machines' clocks to differ.
const lag = 500 * time.Millisecond

// production is the puzzle that a new network gets.
var production = lanternway.NewNetwork("").Puzzle

// Mint finds keys that the production puzzle puts where a scenario's eclipse IDs are to stand.
func Mint(ctx context.Context, s *scenario.Scenario, progress func(found, wanted int)) ([]int32, error) {
	s.Start = scenario.Grown
	return attack.Mint(ctx, plan.New(s), production.MemoryKiB, progress)
}

func newFleet(s *scenario.Scenario, o Options) (f *fleet, err error) {
	s.Start, s.Link.Planned = scenario.Grown, true
	f = &fleet{Options: o, members: map[plan.PeerID]*member{}}
	if len(o.Hosts) > 0 {
		f.byHand = slices.DeleteFunc(slices.Clone(s.Events), func(e scenario.Event) bool { return !e.ByHand })
		s.Events = slices.DeleteFunc(s.Events, func(e scenario.Event) bool { return e.ByHand })
	}
	f.Plan = plan.New(s)
	if o.Minted != nil {
		if err := attack.UseMinted(f.Plan, production.MemoryKiB, o.Minted); err != nil {
			return nil, err
		}
	} else if !f.UsePuzzle(production.MemoryKiB) {
		attack.Place(f.Plan)
	}
	if f.layout, err = layout.New(f.Plan, o.Hosts); err != nil {
		return nil, err
	}
	f.rules = f.Rules()
	if f.rules.Private = true; len(o.Hosts) > 0 {
		f.rules.SubnetLimit = 0
	}

	ids := map[identity.Key]plan.PeerID{}
	for id := range plan.PeerID(len(f.Peers)) {
		f.keys = append(f.keys, f.Secret(id).Key())
		ids[f.keys[id]] = id
		if f.ours(id) && f.Peers[id].Honest() {
			f.members[id] = newMember(f, id)
		}
	}
	// A second is time enough to raise the firewall.
	epoch := cmp.Or(o.Start, time.Now().Add(time.Second)).Add(s.Setup).Truncate(time.Millisecond).UTC()
	f.run = f.Plan.Run("run", o.Replay, o.Commit, epoch)
	f.run.Machine, f.run.Machines, f.run.Lag = o.Machine, len(o.Hosts), lag
	f.storms = storm.NewWatch(f.Plan)
	f.run.Phases = append(f.Prelude(), f.run.Phases...)
	f.scribe = calls.Scribe{
		Plan: f.Plan, PublicKey: func(id plan.PeerID) identity.Key { return f.keys[id] },
		Verifier: check.Verifier{Network: f.rules.ID(), Epoch: epoch, PeerOf: func(key [32]byte) plan.PeerID {
			if id, ok := ids[key]; ok {
				return id
			}
			return history.Stranger
		}},
	}
	return f, nil
}

// lockFolder makes a folder, and keeps other runs out of it until the file is closed.
func lockFolder(dir string) (*os.File, error) {
	if err := files.MakeFolder(dir); err != nil {
		return nil, err
	}
	folder, err := os.Open(dir)
	if err == nil && unix.Flock(int(folder.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil {
		return nil, errors.Join(fmt.Errorf("another run is using %s; wait for it, or choose another folder", dir), folder.Close())
	}
	return folder, err
}

// openBooks opens the logbook and the log, and clears away the nodes of any other run.
func (f *fleet) openBooks() (log *os.File, err error) {
	path := filepath.Join(f.Data, "logbook.jsonl")
	if _, err := os.Stat(path); err != nil && f.now() > f.Until && !f.StandIn {
		return nil, fmt.Errorf("a run that began at %v is over; choose a later --start, or give --stand-in if this machine replaces a lost one", f.Start)
	}
	if f.book, err = logbook.Open(path, f.run); err != nil {
		return nil, err
	}
	mode := os.O_WRONLY | os.O_CREATE | os.O_APPEND
	if !f.book.Resumed {
		mode, err = mode|os.O_TRUNC, os.RemoveAll(f.nodesFolder())
	}
	err = cmp.Or(err, os.MkdirAll(f.Out, 0o750), files.MakeFolder(f.nodesFolder()), files.Network{Rules: f.rules}.Write(f.networkFile()))
	if err == nil {
		log, err = os.OpenFile(filepath.Join(f.Out, LogName), mode, 0o600)
	}
	if err != nil {
		return nil, errors.Join(err, f.book.Close())
	}
	f.log = slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Duration("at", f.now().Round(100*time.Millisecond))
		}
		return a
	}}))
	return log, nil
}

// ending says why the run was not a clean one, or returns nil.
func (f *fleet) ending() error {
	if err := context.Cause(f.ctx); !f.completed() {
		f.log.Error("the run was cut short", "why", err)
		return fmt.Errorf("the run was cut short: %w", err)
	}
	if f.tally.crashes.Load() > 0 {
		return fmt.Errorf("%w; %s has its last words", ErrCrashed, filepath.Join(f.Out, LogName))
	}
	return nil
}

func (f *fleet) completed() bool { return errors.Is(context.Cause(f.ctx), errCompleted) }

func (f *fleet) nodesFolder() string { return filepath.Join(f.Data, "nodes") }
func (f *fleet) networkFile() string { return filepath.Join(f.Data, files.NetworkName) }

func (f *fleet) ours(peer plan.PeerID) bool { return f.layout.Machine(peer) == f.Machine }

// contact returns a peer as it is at first.
func (f *fleet) contact(peer plan.PeerID) wire.Contact {
	return wire.Contact{ID: identity.ID{Key: f.keys[peer], Position: f.Peers[peer].Position}, Addr: f.layout.Addresses(peer)[0]}
}

// now is the time in the run by the wall clock, which machines share. Whole milliseconds keep a history small.
func (f *fleet) now() time.Duration {
	return time.Now().Truncate(time.Millisecond).Sub(f.run.Epoch) + time.Millisecond
}

// sleepUntil reports whether the run is still going at t.
func (f *fleet) sleepUntil(t time.Duration) bool {
	select {
	case <-time.After(time.Until(f.run.Epoch.Add(t))):
	case <-f.ctx.Done():
	}
	return f.ctx.Err() == nil
}

// record writes a line that the storm watch needs to see too.
func (f *fleet) record(line history.Line) {
	f.storms.Note(line)
	f.book.Write(line)
}

// must ends the run if there is an error, and reports whether there was none.
func (f *fleet) must(err error) bool {
	if err != nil {
		f.fail(err)
	}
	return err == nil
}
