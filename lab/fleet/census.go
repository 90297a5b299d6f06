//go:build linux

package fleet

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/lab/fleet/process"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
)

const (
	// censusEvery is also the time over which [history.Traffic.Busiest] is counted.
	censusEvery = 10 * time.Second
	// patience is how long a node has to tell its status.
	patience = 2 * time.Second
	// sampledTables is about the most routing tables that the histories of a run hold.
	sampledTables = 1000
)

// began gives the meters a clock that never goes back.
var began = time.Now()

// keepCounting takes a census every ten seconds, and at both ends of the measured time, until there is a storm.
func (f *fleet) keepCounting() {
	for {
		now := f.now()
		cut := f.From
		if now >= f.Until {
			cut = f.Until
		}
		next := now + censusEvery - ((now-cut)%censusEvery+censusEvery)%censusEvery
		if now < f.Until {
			next = min(next, f.Until)
		} else if !f.tally.sampled.Load() {
			f.eachAwake(f.sample)
			f.tally.sampled.Store(true)
		}
		if !f.sleepUntil(next) {
			return
		}
		if s := f.storms.Judge(f.count(next), next); s != nil {
			s.Machine = f.Machine
			f.book.Write(history.Line{Storm: s})
			f.log.Error("stopping for a storm", "calm", s.Calm, "honest", s.Honest, "attackers", s.Attackers, "calls", s.Calls, "failed", s.Failed)
			f.tally.stormed.Store(true)
			return
		}
	}
}

// count reads every node's counters, and writes down what was sent since the last time, which it returns.
func (f *fleet) count(until time.Duration) (from time.Duration) {
	f.eachAwake(func(m *member, l *life) { m.read(l, patience) })
	t := f.tally.turn(until)
	f.report(t, until)
	for _, senders := range slices.Sorted(maps.Keys(t.traffic)) {
		line := t.traffic[senders]
		line.From, line.Until = t.from, until
		if f.storms.Note(history.Line{Traffic: line}); t.from >= f.From {
			f.book.Write(history.Line{Traffic: line})
		}
	}
	return t.from
}

// eachAwake visits the running nodes a few at a time, so as not to crowd out the calls that are being measured.
func (f *fleet) eachAwake(visit func(*member, *life)) {
	var visitors sync.WaitGroup
	room := make(chan struct{}, runtime.NumCPU())
	for _, m := range f.members {
		if l := m.awake(); l != nil {
			room <- struct{}{}
			visitors.Go(func() {
				visit(m, l)
				<-room
			})
		}
	}
	visitors.Wait()
}

func (m *member) awake() *life {
	if l := m.life.Load(); l != nil && l.ctx.Err() == nil && !l.paused.Load() {
		return l
	}
	return nil
}

// read asks for a node's status, notes its role and its traffic, and reports whether it answered.
func (m *member) read(l *life, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(l.ctx, patience)
	defer cancel()
	if l.paused.Load() || !l.reading.TryLock() {
		return false
	}
	defer l.reading.Unlock()
	now, err := m.api.Status(ctx)
	if err != nil {
		return false
	}
	m.f.tally.answered.Store(true)
	switch serving := now.Role == lanternway.Serving; {
	case l.serving.Swap(serving) == serving:
	case serving:
		m.note(history.Change{Kind: history.Serving})
	default:
		m.note(history.Change{Kind: history.Client})
	}
	m.f.tally.addSince(l.senders(), l.status, now)
	m.library.noteSent(l.status, now)
	l.status = now
	return true
}

func (l *life) senders() history.Senders {
	if l.serving.Load() {
		return history.Servers
	}
	return history.Clients
}

// watch counts the addresses that are new to this machine's nodes, from the packets that pass its firewall.
func (f *fleet) watch(from, to plan.PeerID) {
	for _, ends := range [...][2]plan.PeerID{{from, to}, {to, from}} {
		m := f.members[ends[0]]
		if m == nil {
			continue
		}
		m.library.noteExchange(f.contact(ends[1]).Addr)
		m.meterMu.Lock()
		isNew := m.meter.Note(f.contact(ends[1]).Addr, time.Since(began))
		m.meterMu.Unlock()
		if l := m.awake(); l != nil && isNew {
			f.tally.addTraffic(l.senders(), func(t *history.Traffic) { t.NewAddresses++ })
		}
	}
}

// sample writes down a node's memory and, for an even share of those that serve, its routing table.
func (f *fleet) sample(m *member, l *life) {
	if private, err := process.PrivateBytes(l.Pid); err == nil {
		f.book.Write(history.Line{Memory: &history.Memory{Peer: m.id, PrivateBytes: private}})
	}
	if !l.serving.Load() || int(m.id)%(1+f.Scenario.Honest()/sampledTables) != 0 {
		return
	}
	ctx, cancel := context.WithTimeout(l.ctx, patience)
	defer cancel()
	if routes, err := m.api.Table(ctx); err == nil {
		table := &history.Table{Peer: m.id, At: f.now()}
		for _, c := range routes.Contacts {
			table.Entries = append(table.Entries, f.scribe.Verifier.PeerOf(c.Peer))
		}
		slices.Sort(table.Entries)
		f.book.Write(history.Line{Table: table})
	}
}
