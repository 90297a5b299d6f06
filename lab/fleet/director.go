//go:build linux

package fleet

import (
	"errors"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/attack"
	"github.com/lanternway/lanternway/lab/calls"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
)

// tick is how often follow-ups are looked for.
const tick = 100 * time.Millisecond

var errCompleted = errors.New("completed")

// director is the state of handing out the steps. But for the follow-ups and the brake, one goroutine owns it.
type director struct {
	steps []plan.Step
	// rebinds counts, for any peer of any machine, how often its address has changed.
	rebinds map[plan.PeerID]int
	gang    *attack.Gang

	followMu  sync.Mutex
	followUps calls.FollowUps
	brake     calls.Brake
}

// direct carries out the steps, each at its time, and leaves nothing running.
func (f *fleet) direct() {
	for _, steps := range [][]plan.Step{f.Setup, f.Script} {
		for _, s := range steps {
			if s.Peer == plan.Nobody || s.Do == plan.Rebind || f.ours(s.Peer) {
				f.steps = append(f.steps, s)
			}
		}
	}
	f.openLibraries()
	f.rebinds = map[plan.PeerID]int{}
	f.gang = attack.NewGang(attack.Config{
		Plan: f.Plan, Epoch: f.run.Epoch, Contact: f.contact, Keyring: f.keyring,
		Planted: func(_ plan.PeerID, plant *history.Plant) { f.book.Write(history.Line{Plant: plant}) },
	})
	f.log.Info("began", "machine", f.Machine, "nodes", len(f.members), "steps", len(f.steps), "from", f.From, "until", f.Until)
	for _, e := range f.byHand {
		f.log.Info("cut the power by hand", "share", e.Share, "unix_time", f.run.Epoch.Add(f.From+e.At).Unix(), "for", e.Lasts)
	}
	// The other machines' steps are most of the lab's memory, and the attackers have read what they need of them.
	f.Setup, f.Script = nil, nil
	debug.FreeOSMemory()
	f.catchUp()
	f.work.Go(f.keepTime)
	f.work.Go(f.keepCounting)

	for next := f.now(); f.sleepUntil(next) && !f.over(); {
		now := f.now()
		for ; len(f.steps) > 0 && f.steps[0].At < now; f.steps = f.steps[1:] {
			f.do(f.steps[0])
		}
		f.followUp(now)
		if next = now + tick; len(f.steps) > 0 {
			next = min(next, f.steps[0].At)
		}
	}
	if f.ctx.Err() == nil {
		f.count(f.now())
		f.closeLibraries()
	}
	for _, m := range f.members {
		m.then(m.stop)
	}
	f.awaitMembers()
	f.fail(errCompleted)
	f.work.Wait()
}

func (f *fleet) over() bool {
	f.followMu.Lock()
	defer f.followMu.Unlock()
	idle := f.tally.open.Load() == 0 && !f.followUps.Pending() && f.tally.sampled.Load()
	return f.tally.stormed.Load() || f.now() > f.Until+f.Tail || len(f.Hosts) == 0 && idle
}

// keepTime does what is due every second.
func (f *fleet) keepTime() {
	for f.sleepUntil(f.now()+time.Second) && f.must(errors.Join(f.book.Sync(f.now()), f.accounts.Sync())) {
		f.gang.Confer()
		total := f.Scenario.Setup + f.Until
		f.Progress(min(max(f.Scenario.Setup+f.now(), 0), total), total)
	}
}

func (f *fleet) do(step plan.Step) {
	switch m := f.members[step.Peer]; {
	case step.Do == plan.Begin || step.Do == plan.End:
		f.log.Info("event", "do", f.Events[step.Index].Do, "in_force", step.Do == plan.Begin)
		f.must(f.wall.SetInForce(int(step.Index), step.Do == plan.Begin))
	case step.Do == plan.Rebind:
		if m != nil {
			m.note(history.Change{Kind: history.Rebound})
		}
		f.rebind(step.Peer)
	case m == nil:
		f.startAttacker(step.Peer, f.bootstrap(step))
	case f.calledOff(step):
	case f.Peers[m.id].Light && !isCall(step):
		m.changeLight(step)
	case step.Do == plan.Entrust || step.Do == plan.Recall:
		m.entrust(step)
	case step.Do == plan.Watch:
		m.watch(step)
	case isCall(step):
		m.call(step)
	default:
		m.intend(step)
		m.then(m.change(step))
	}
}

func (f *fleet) calledOff(step plan.Step) bool {
	f.followMu.Lock()
	defer f.followMu.Unlock()
	return f.brake.Holds(f.Patience(step))
}

func (f *fleet) rebind(peer plan.PeerID) {
	if f.rebinds[peer]++; f.ours(peer) {
		f.must(f.wall.Rebind(f.layout.Addresses(peer)[:f.rebinds[peer]+1]))
	}
}

func isCall(s plan.Step) bool {
	return s.Do == plan.Lookup || s.Do == plan.Publish || s.Do == plan.Withdraw || s.Do == plan.NoteAddress
}

// bootstrap returns the contacts of a Start step, where they are now.
func (f *fleet) bootstrap(start plan.Step) (contacts []wire.Contact) {
	for _, peer := range f.Boot(start).Contacts {
		c := f.contact(peer)
		c.Addr = f.layout.Addresses(peer)[f.rebinds[peer]]
		contacts = append(contacts, c)
	}
	return contacts
}

// followUp asks again for what was missed, each time from another of this machine's peers.
func (f *fleet) followUp(now time.Duration) {
	f.followMu.Lock()
	defer f.followMu.Unlock()
	for step, ok := f.followUps.Next(now); ok; step, ok = f.followUps.Next(now) {
		callers := slices.DeleteFunc(slices.Collect(maps.Values(f.members)), func(m *member) bool {
			return m.id == step.Peer || !m.up || m.paused || m.boot.At+time.Second > step.At
		})
		if len(callers) > 0 {
			m := callers[rand.IntN(len(callers))]
			step.Peer = m.id
			m.call(step)
		}
	}
}

// awaitMembers waits until every change that has been ordered is done.
func (f *fleet) awaitMembers() {
	for _, m := range f.members {
		<-m.settled
	}
}
