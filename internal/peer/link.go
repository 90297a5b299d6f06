package peer

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// offlineAfter is how long without any reply means that the fault is ours.
	offlineAfter = 30 * time.Second
	// pausedAfter is how late a wake-up must be to count as a pause.
	pausedAfter = 5 * time.Second
	// staleAfter is how long an absence makes joining afresh quicker than
	// finding out who is gone.
	staleAfter = 30 * time.Minute
)

// setClock notices if the peer was not running: stopped, suspended or starved.
func (p *Peer) setClock(now time.Time) {
	// The monotonic clock stands still while a laptop sleeps.
	slept := (now.Round(0).Sub(p.now.Round(0)) - now.Sub(p.now)).Abs()
	away := max(now.Sub(p.timers.Next()), slept)
	p.now = now
	if away > pausedAfter {
		p.heard = now
		p.comeBack(away)
	}
}

// pulse keeps a timer running that is never far off, since a pause shows only in
// a timer that is late. So none longer than twice pausedAfter goes unnoticed.
func (p *Peer) pulse() {
	t := new(timer.Timer)
	t.Fire = func() { p.timers.Set(t, p.now.Add(pausedAfter)) }
	t.Fire()
}

// comeBack runs after an absence, in which the peer may have missed anything.
func (p *Peer) comeBack(away time.Duration) {
	if !p.joining.joined {
		return
	}
	p.inform("back after an absence", "away", away.Round(time.Second))
	p.lookAround()
	if away > staleAfter {
		p.startOver()
		return
	}
	p.fallBehind()
	p.findNeighbours(nil, p.catchUp)
}

func (p *Peer) offline() bool { return p.now.Sub(p.heard) > offlineAfter }

// heardFrom takes what any reply teaches.
func (p *Peer) heardFrom(c wire.Contact, reply *wire.Packet) {
	if refusal, ok := bodyOf[*wire.Refusal](reply); ok && refusal.Reason == wire.BadClock {
		p.compareClocks(reply)
		return
	}
	away := p.now.Sub(p.heard)
	p.heard = p.now
	if away > offlineAfter {
		p.comeBack(away)
	}
	// A peer at a private address sees us at one too, and is for nobody else to hear of.
	if !p.rules.Allows(c.Addr) {
		return
	}
	f := p.standing.face(c.Addr)
	f.works = true
	if reply.To != f.votes.Get() {
		f.disputed = true
	}
	if !p.joining.joined {
		return
	}
	switch at, known := p.table.At(c.ID, wire.IPOf(c.Addr)); {
	case !reply.Serving && known && at != c: // It may well serve where we know it.
	case !reply.Serving:
		p.table.Forget(c)
	case p.table.Answered(c):
		p.welcome(c)
	}
	if found, ok := reply.Body.(*wire.Found); ok && p.rules.Allows(found.Also) && p.canSend(found.Also) {
		p.table.Claims(c.ID, found.Also)
	}
	p.found(c)
	p.payArrears(c)
}

func (p *Peer) checkLink() {
	j := &p.joining
	p.checkOutage()
	switch n := p.table.Len(); {
	case !j.joined:
	case n == 0 && p.table.Neighbourhood() == 0 && p.standing.reachable:
		// It may be the last of a small network to serve, and all that clients have.
		p.greet(p.sample(slices.Concat(j.bootstrap, j.remembered), 1))
	case n == 0 || p.now.Sub(p.heard) > staleAfter:
		p.startOver()
	case n > maxSeeds && !p.young():
		j.seeds = nil
	}
	p.saveNewPeers()
}

// saveNewPeers writes a young table down whenever it has grown by half, so that a
// peer that is killed soon after joining does not need its bootstrap peers again.
func (p *Peer) saveNewPeers() {
	if j := &p.joining; j.saved < maxSeeds && p.table.Len() > j.saved+j.saved/2 {
		p.savePeers()
	}
}
