//go:build linux

package fleet

import (
	"fmt"
	"sync"
	"time"

	"github.com/lanternway/lanternway/lab/calls"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
)

// grace is how late a machine may begin and still do its first steps, rather than pass over them.
const grace = 5 * time.Second

// A past is what the logbook says that an earlier process did.
type past struct {
	// until is the last moment at which it is known to have been running.
	until   time.Duration
	calls   map[callID]bool
	started map[plan.PeerID]time.Duration
	up      map[plan.PeerID]bool
}

type callID struct {
	peer  plan.PeerID
	key   plan.KeyID
	start time.Duration
}

// catchUp brings a machine that is late, or that was cut off, to where the plan has it now.
func (f *fleet) catchUp() {
	now := f.now()
	f.tally.turn(now)
	f.gauge.Read(nil)
	if !f.book.Resumed && now < grace-f.Scenario.Setup {
		return
	}
	p := f.recall()
	for peer, up := range p.up {
		if up {
			f.book.Write(history.Line{Change: &history.Change{Peer: peer, At: p.until, Kind: history.Stopped}})
		}
	}
	for ; len(f.steps) > 0 && f.steps[0].At < now; f.steps = f.steps[1:] {
		f.passOver(f.steps[0], p)
	}
	restarted := f.restart()
	f.log.Warn("caught up with the plan", "resumed", f.book.Resumed, "away_since", p.until)
	if !f.book.Resumed {
		f.book.Write(history.Line{Note: fmt.Sprintf("Machine %d began %v late.", f.Machine, (now - p.until).Round(time.Second))})
		return
	}
	f.book.Write(history.Line{Note: "Some machines went down, and started all their nodes again at once. Each outage is marked as a loss of power."})
	f.work.Go(func() {
		restarted.Wait()
		f.book.Write(history.Line{Fault: &history.Fault{
			Kind: history.PowerLoss, At: p.until, Until: f.now(), Share: 1 / float64(max(len(f.Hosts), 1)), Unplanned: true,
		}})
	})
}

// restart starts all the members that should be up at once, as when a town's power returns.
func (f *fleet) restart() *sync.WaitGroup {
	restarted := new(sync.WaitGroup)
	for _, m := range f.members {
		if !m.up {
			continue
		}
		given := f.givenAt(m.boot)
		restarted.Add(1)
		m.then(func() {
			defer restarted.Done()
			if f.now() < f.Until+f.Tail {
				m.start(plan.Boot{}, given)
			}
		})
		if m.paused {
			m.then(m.pause)
		}
	}
	return restarted
}

func (f *fleet) recall() *past {
	p := &past{until: -f.Scenario.Setup, calls: map[callID]bool{}, started: map[plan.PeerID]time.Duration{}, up: map[plan.PeerID]bool{}}
	for line := range f.book.Lines() {
		switch c := line.Change; {
		case line.Lookup != nil:
			p.calls[callID{line.Lookup.Peer, line.Lookup.Key, line.Lookup.Start}] = true
		case line.Publish != nil:
			p.calls[callID{line.Publish.Peer, line.Publish.Key, line.Publish.Start}] = true
		case line.Memory != nil:
			f.tally.sampled.Store(true)
		case line.End != nil:
			p.until = max(p.until, line.End.At)
		case c != nil:
			p.until = max(p.until, c.At)
			if c.Kind == history.Started {
				p.up[c.Peer], p.started[c.Peer] = true, c.At
			} else if c.Kind == history.Stopped {
				p.up[c.Peer] = false
			}
		}
	}
	return p
}

// passOver does what must last of a step whose time has gone by, unless that was done then.
func (f *fleet) passOver(step plan.Step, p *past) {
	switch m := f.members[step.Peer]; {
	case step.Do == plan.Rebind:
		f.rebind(step.Peer)
	case m == nil:
		f.do(step)
	case f.Patience(step) > 0: // It may have been called off.
	case isCall(step):
		// A publish that was under way may have been seen, so the checker must hear of it.
		if !p.calls[callID{step.Peer, step.Key, step.At}] {
			f.book.Write(f.scribe.Line(step, calls.Answer{End: f.now(), Outcome: history.Broken}))
		}
	case step.Do == plan.Entrust || step.Do == plan.Recall:
		f.book.Write(history.Line{Note: "A machine went down after a batch had begun, whose later keys were not followed."})
	case f.Peers[m.id].Light: // It would have ended by now.
	case step.Do == plan.Backup:
		if !m.disk.HasBackup() {
			m.backUp()
		}
	case step.Do == plan.Start:
		m.intend(step)
		// A life of no length tells the checker what became of the disk.
		if at, ok := p.started[m.id]; !ok || at < step.At {
			boot := f.Boot(step)
			f.must(m.swapDisk(boot.Disk))
			m.note(history.Change{Kind: history.Started, Disk: boot.Disk, DiskAsOf: boot.DiskAsOf})
			m.note(history.Change{Kind: history.Stopped})
		}
	default:
		m.intend(step)
	}
}
