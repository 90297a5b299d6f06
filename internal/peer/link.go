package peer

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/recent"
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

	// outage is the share of contacts falling silent that churn does not explain.
	outage = 0.35
	// maxLost bounds the contacts kept from an outage, and lostFor is for how long.
	maxLost, lostFor = 64, 30 * 24 * time.Hour
	// healing is how long the two sides of a partition may take to merge.
	healing = 12 * time.Second
)

// link is what a peer knows of its own connection to the network.
type link struct {
	roundTrips roundTrips
	// heard is the time of the last reply.
	heard time.Time
	// silence is the share of contacts that lately stopped answering.
	silence float64
	// lost are contacts that fell silent together. They may be across a
	// partition, and if nobody kept trying them, it would never heal.
	lost []wire.Contact
	// lostAt and foundAt are when one was last lost, and last found again.
	lostAt, foundAt time.Time
}

// setClock notices if the peer was not running: stopped, suspended or starved.
func (p *Peer) setClock(now time.Time) {
	// The monotonic clock stands still while a laptop sleeps.
	slept := (now.Round(0).Sub(p.now.Round(0)) - now.Sub(p.now)).Abs()
	away := max(now.Sub(p.timers.next()), slept)
	if p.now = now; away > pausedAfter {
		p.link.heard = now
		p.comeBack(away)
	}
}

// comeBack runs after an absence, in which the peer may have missed anything.
func (p *Peer) comeBack(away time.Duration) {
	if !p.joining.joined {
		return
	}
	p.inform("back after an absence", "away", away.Round(time.Second))
	p.poll()
	if away > staleAfter {
		p.startOver()
		return
	}
	p.fallBehind()
	p.findNeighbours(nil, p.catchUp)
}

func (p *Peer) offline() bool { return p.now.Sub(p.link.heard) > offlineAfter }

// heardFrom takes what any reply teaches.
func (p *Peer) heardFrom(c wire.Contact, reply *wire.Packet) {
	if refusal, ok := bodyOf[*wire.Refusal](reply); ok && refusal.Reason == wire.BadClock {
		p.compareClocks(reply)
		return
	}
	l := &p.link
	away := p.now.Sub(l.heard)
	if l.heard = p.now; away > offlineAfter {
		p.comeBack(away)
	}
	p.standing.disputed = p.standing.disputed || reply.To != p.standing.address(reply.To).Get()
	if !p.joining.joined {
		return
	}
	if _, known := p.table.Has(c.ID); known {
		l.silence -= l.silence / 32
	}
	if !reply.Serving {
		p.table.Forget(c.ID)
	} else if p.table.Answered(c) {
		p.welcome(c)
	}
	if i := slices.IndexFunc(l.lost, func(lost wire.Contact) bool { return lost.Key == c.Key }); i >= 0 {
		l.lost = slices.Delete(l.lost, i, i+1)
		p.found(c)
	}
}

// missed takes what a request that timed out teaches.
func (p *Peer) missed(c wire.Contact) {
	if l := &p.link; !p.offline() && p.table.Silent(c) {
		if l.silence += (1 - l.silence) / 32; l.silence > outage {
			p.lose(c)
		}
	}
}

func (p *Peer) lose(contacts ...wire.Contact) {
	l := &p.link
	for _, c := range contacts {
		switch l.lostAt = p.now; {
		case slices.Contains(l.lost, c):
		case len(l.lost) < maxLost:
			l.lost = append(l.lost, c)
		default:
			l.lost[p.rand.IntN(maxLost)] = c
		}
	}
}

// found takes a lost contact that has answered. It may be the first from the
// other side, so it is asked the way to our neighbours there.
func (p *Peer) found(c wire.Contact) {
	if l := &p.link; p.now.Sub(l.foundAt) > healing/4 {
		l.foundAt = p.now
		p.courting.tried = recent.New[wire.Contact, time.Time](maxCourting)
		p.findNeighbours(&c, func() {})
		p.tryLost(maxLost)
	}
}

func (p *Peer) tryLost(n int) {
	for _, c := range p.sample(p.link.lost, n) {
		p.ping(c, ignore)
	}
}

func (p *Peer) checkLink() {
	l, j := &p.link, &p.joining
	if p.now.Sub(l.lostAt) > lostFor {
		l.lost = nil
	}
	p.tryLost(1)
	switch n := p.table.Len(); {
	case !j.joined:
	case n == 0 || p.now.Sub(l.heard) > staleAfter:
		p.startOver()
	case n > j.saved+j.saved/2 && j.saved < maxSeeds:
		p.savePeers()
	case n > maxSeeds && !p.young():
		j.seeds = nil
	}
}

// roundTrips are the latest times that replies took.
type roundTrips struct {
	millis [32]uint16
	n      int
}

func (r *roundTrips) add(d time.Duration) {
	r.millis[r.n%len(r.millis)] = uint16(d.Milliseconds())
	r.n++
}

// patience returns how long to wait for a stranger before also asking another.
// It goes by the median, which peers who hurry or stall can hardly move.
func (l *link) patience() time.Duration {
	r := l.roundTrips
	if r.n == 0 {
		return 300 * time.Millisecond
	}
	millis := r.millis[:min(r.n, len(r.millis))]
	slices.Sort(millis)
	return min(max(time.Duration(millis[len(millis)/2])*time.Millisecond*9/4, 50*time.Millisecond), replyWait/3)
}
