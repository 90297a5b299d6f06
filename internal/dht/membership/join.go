package membership

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// A peer that has not joined tries again at intervals that double between these.
	minRetry, maxRetry = time.Second, 30 * time.Second
	// lonelyRetry is the interval by which it is plain that nobody whom it knows answers.
	lonelyRetry = 2 * minRetry
	// entrances is how many peers one try begins with.
	entrances = 16
	// reunionGap is the time between two calls on peers who are no longer listed.
	reunionGap = 6 * time.Second
	// nearbyGap is about the time between two calls on peers that were found on the LAN.
	nearbyGap = time.Minute
	// visitGap is the least time between two comparisons with peers that have answered and are not listed.
	visitGap = 10 * time.Second
	// A bootstrap peer is called on as if the network had only so many members, whatever its size.
	givenCallers = 100
)

// A Locator finds members of our own zone through the given peers, by as many independent
// paths. It calls done with those members and the network's size, or with none if nobody answers.
type Locator func(entrances []wire.Contact, done func(seeds []wire.Contact, size float64))

// A Joiner gets a peer into the network, and back in touch with any part that it has lost.
type Joiner struct {
	env     *env.Env
	ep      *rpc.Endpoint
	members *Members
	book    *Book
	gossip  *Gossip
	locate  Locator
	job     rpc.Job

	timer    timer.Timer
	interval time.Duration
	// listed is how long the zone's list was at the last reunion.
	listed int
	// answered is when another member of the lists last did.
	answered time.Time
	// rejoined is when a try last found someone. rejoinedSize is the most that tries have found since a member answered.
	rejoined     time.Time
	rejoinedSize float64
	// compared is run up by comparisons with peers that have answered and are not listed.
	compared timer.Bucket
	// calledBack is run up by calls on visitors.
	calledBack timer.Bucket
	// visitors have asked us something since the last try began.
	visitors []wire.Contact
	// askedBack is how many of them the latest try has asked, and unheard are those of these who have not answered.
	askedBack int
	unheard   []wire.Contact
	// hadList says that the peer began to join with a list from before.
	hadList bool
	// joined says that the last try found someone. visited says that some try has included a visitor.
	joined, trying, visited bool
	// founder says that it has taken itself for the first of its network.
	founder bool
	// askingBack says that its first try with visitors is under way.
	askingBack bool
	// informants have shown that the lists lack many members, and the next try goes through them too.
	informants []wire.Contact
	// suspected is the size of what may have been an island, or 0.
	suspected float64
	// rechecked is when the last recheck was.
	rechecked time.Time
	// turn is that of the Clients, if there are any.
	turn func()
	// Rescued is called when the peer has left what was an island. It may have been there since the given time.
	Rescued func(since time.Time)
	// Joined is called after each try that has found someone, or has shown that there is nobody to find.
	Joined func()
}

// NewJoiner returns a Joiner that has not begun to Join.
func NewJoiner(e *env.Env, ep *rpc.Endpoint, gossip *Gossip, locate Locator) *Joiner {
	j := &Joiner{
		env: e, ep: ep, members: gossip.members, book: gossip.book, gossip: gossip, locate: locate,
		job: rpc.Job{Purpose: wire.ForTable}, rechecked: e.Now(), Joined: func() {}, Rescued: func(time.Time) {},
	}
	j.timer.Fire, j.turn = j.try, func() {}
	gossip.passed = j.noticeRescue
	e.Every(reunionGap, e.Rand, j.reunite)
	return j
}

// Join starts over, as a peer must that has been away for long. It keeps the lists, and does
// not rely on them until they have been compared again.
func (j *Joiner) Join() {
	j.members.resume()
	j.book.keep(j.members.sweep()) // The size that joining finds will leave out those who have lapsed meanwhile.
	j.joined, j.interval = false, 0
	j.hadList = j.members.Zone.Len()+j.members.Lapsed.Len() > 0
	j.env.Reset(&j.timer, 0)
}

// Hurry has a peer that has not joined try again soon, since something has changed or someone is waiting.
func (j *Joiner) Hurry() {
	if j.timer.Running() && j.env.Left(&j.timer) > minRetry {
		j.env.Reset(&j.timer, minRetry)
	}
}

// Visited takes a peer that has asked us something. That shows that our own link works, and it may be
// from a network that lists us still, so the next try asks it back before we go by our own list. If we have
// joined, and list neither it nor ourselves, or only founders, or are new, what we joined may have been an island.
func (j *Joiner) Visited(c wire.Contact) {
	switch {
	case !j.env.Rules.Allows(c.Addr):
	case !j.joined:
		if len(j.visitors) < entrances/2 && !slices.Contains(j.visitors, c) {
			j.visitors = append(j.visitors, c)
		}
		if j.AskingBack() && !j.trying {
			j.env.Reset(&j.timer, 0)
		}
	case j.members.lacks(j.env.Self.Position), j.amongFounders(), j.book.shortOfLink():
		j.callBack(c)
	}
}

// Compared takes a peer that has treated us as its neighbour. If we are new and do not list it, it may list us from an earlier
// life, and be the last holder of much. Those whom we joined through may have lost their disks too, and known no more than we did.
func (j *Joiner) Compared(c wire.Contact) {
	if (j.newFounder() || j.book.young()) && j.joined && j.env.Rules.Allows(c.Addr) {
		j.callBack(c)
	}
}

// newFounder reports whether the peer is a founder that others may still list from an earlier life.
func (j *Joiner) newFounder() bool {
	return (j.founder || slices.Contains(j.book.founders, j.env.Self.Key)) && j.env.Since(j.book.started) < Lifetime
}

// amongFounders reports whether the peer is one of several new founders, and lists no more members than those.
func (j *Joiner) amongFounders() bool {
	return !j.founder && j.members.Zone.Len() <= len(j.book.founders) && j.newFounder()
}

// callBack calls on a visitor that is not listed. Its address may be forged, so such calls are few.
func (j *Joiner) callBack(c wire.Contact) {
	now := j.env.Now()
	if j.members.complete && j.members.lacks(c.Position) && j.calledBack.Owed(now) < 2*reunionGap && !slices.Contains(j.book.callers, c) {
		j.calledBack.Spend(now, reunionGap)
		j.call(c, func() { j.book.callers = j.book.add(j.book.callers, c) })
	}
}

// AskingBack reports whether a peer that took itself for the first of its network has been called on, and has yet to hear
// whom its callers know. It may only have lost its disk. That happens once, so strangers cannot keep a founder from serving.
func (j *Joiner) AskingBack() bool {
	return j.founder && !j.joined && (!j.visited && len(j.visitors) > 0 || j.askingBack)
}

// Heard takes a peer that has answered. If our list lacks it, or has it elsewhere, it knows something that we do not.
// So it is compared with: at once if it is a bootstrap peer that was too slow to be a seed, and otherwise within a budget.
func (j *Joiner) Heard(c wire.Contact) {
	m, now, given := j.members, j.env.Now(), j.book.Heard(c.ID)
	if given && j.env.Since(j.book.firstAnswer) >= rpc.ReplyWait {
		j.suspect(m.size)
	}
	j.unheard = slices.DeleteFunc(j.unheard, func(visitor wire.Contact) bool { return visitor.Key == c.Key })
	if _, listed := m.Get(c.Position); listed && c.Key != j.env.Self.Key {
		j.answered = now
	}
	// A newcomer that has found only an island must not pass over the one peer who can show it the rest.
	passedOver := j.joined && m.Zone.passes > 0 && m.lacks(c.Position)
	if passedOver && j.book.short() {
		j.gossip.try(c)
	}
	if !j.joined || !m.Zone.within.Has(c.Position) || !given && (!m.complete || j.compared.Owed(now) > 0) {
		return
	}
	if e, listed := m.Get(c.Position); !listed || e.Addrs()[wire.IPOf(c.Addr)] != c.Addr {
		j.compared.Spend(now, visitGap)
		j.gossip.Visit(c)
	}
}

// Meet takes a peer that was found on the LAN.
func (j *Joiner) Meet(c wire.Contact) {
	if slices.Contains(j.book.nearby, c) {
		return
	}
	j.book.nearby = j.book.add(j.book.nearby, c)
	if j.joined {
		j.gossip.Visit(c) // It may have joined others than we did.
	} else if j.timer.Running() {
		j.env.Reset(&j.timer, 0)
	}
}

func (j *Joiner) try() {
	through := append(j.book.Entrances(entrances), j.informants...)
	// Anyone can sit on a café's LAN, so the peers that we know of get the first try to themselves.
	if j.interval > 0 || len(through) == 0 {
		through = append(through, j.book.sample(j.book.nearby, entrances/2)...)
	}
	if len(through) == 0 {
		j.founder = len(j.book.named) == 0
		if j.failed(j.founder); len(j.visitors) == 0 {
			return
		}
	}
	if j.trying {
		return
	}
	j.askedBack, j.unheard = 0, nil
	if j.interval > 0 && len(j.visitors) > 0 {
		j.askedBack, j.unheard = len(j.visitors), slices.Clone(j.visitors)
		through, j.visitors, j.askingBack, j.visited = append(through, j.visitors...), nil, !j.visited, true
	}
	j.trying = true
	j.locate(through, func(seeds []wire.Contact, size float64) {
		if j.trying, j.askingBack = false, false; len(seeds) == 0 {
			j.failed(false)
			return
		}
		j.env.Stop(&j.timer)
		// Others may still have the peer at an address that it has left.
		if len(seeds) > 1 {
			seeds = slices.DeleteFunc(seeds, func(c wire.Contact) bool { return c.Key == j.env.Self.Key })
		}
		j.joined, j.book.seeds, j.visitors = true, j.book.sample(seeds, bookSize), nil
		if j.repeats(size) {
			j.gossip.begin(j.book.seeds)
			return
		}
		j.env.Inform("joined the network", "size", int(size))
		// What we have listed so far may have been an island, unless these know the same network.
		if m := j.members; m.complete && (size > m.size*5/4 || size < m.size*3/4 || m.lacks(j.env.Self.Position) && !j.founder) {
			m.distrust()
		}
		if len(j.informants) > 0 {
			j.informants = nil
			j.env.Inform("a bootstrap peer has shown many members that were missing")
			j.members.distrust()
		}
		// If that size is a lie, a narrower zone may have none of those whom we know.
		if m := j.members; m.shape.resized(size).ZoneBits > m.shape.ZoneBits {
			j.book.keep(slices.Collect(m.Zone.In(keyspace.All)))
		}
		j.members.suppose(size)
		j.gossip.begin(j.book.seeds)
		j.Joined()
	})
}

// repeats takes the size that a try has found, and reports whether that try has shown nothing new. While no member
// answers, a peer joins again and again through clients, and must not begin its lists anew each time.
func (j *Joiner) repeats(size float64) bool {
	if !j.Deserted() || j.answered.After(j.rejoined) {
		j.rejoinedSize = 0
	}
	known := j.members.complete && len(j.informants) == 0 && size <= j.rejoinedSize
	j.rejoined, j.rejoinedSize = j.env.Now(), max(j.rejoinedSize, size)
	return known
}

// failed ends a try that found nobody. A peer that knows of nobody is the first of its network. One that
// others can reach, and that can reach none of those it knows, may be the last. Either goes by its own list.
func (j *Joiner) failed(first bool) {
	j.interval = min(max(2*j.interval, minRetry), maxRetry)
	j.env.Reset(&j.timer, j.env.Jitter(j.interval))
	if j.interval == lonelyRetry && !first {
		j.env.Warn("no bootstrap or remembered peer answers; check the network file, and that UDP can leave this machine",
			"bootstrap", len(j.book.given), "remembered", j.members.Zone.Len()+j.members.Lapsed.Len()+len(j.book.old))
	}
	if m := j.members; !m.complete && (first || j.mayBeLast()) {
		for !m.complete {
			m.passed(&m.Zone)
		}
		j.book.review()
		j.Joined()
	}
}

// mayBeLast reports whether a peer whose tries fail is to go by its own list. Without a list from before, it would take
// itself for the whole network. So most of its visitors must have answered, and had no list either. If they can
// send to it and do not answer, datagrams are being lost, and nothing shows that the network is gone.
func (j *Joiner) mayBeLast() bool {
	answered := 2*len(j.unheard) < j.askedBack && !j.ep.Strained()
	return j.visited && j.interval >= lonelyRetry && (j.hadList || answered)
}

// reunite calls on peers that are not listed any more, or never were. If one answers, it may be
// on the other side of a partition, and one comparison brings the two sides together.
func (j *Joiner) reunite() {
	j.book.review()
	if j.members.size == 0 || j.ep.Defers() {
		return
	}
	for _, c := range append(j.book.Missing(), j.stranger()...) {
		j.call(c, func() {})
	}
	// Until the next sweep a lapsed member would count towards the size, and publishers would look for it in vain.
	if m := j.members; m.size < record.Quorum && m.anyLapsed() {
		j.book.keep(m.sweep())
	}
	j.turn()
	j.hearOut()
	j.noticeRescue()
	// A peer on the LAN says so seldom that the first meeting must not be the only one.
	if len(j.book.nearby) > 0 && j.joined && j.env.Rand.IntN(int(nearbyGap/reunionGap)) == 0 {
		j.call(j.book.sample(j.book.nearby, 1)[0], func() {})
	}
	// A peer that has lost touch with everyone may be listing a zone that is no more. Polls alone do not show that, since they can
	// all miss the few who are left. One whose list has stopped growing far short of what it was told may have heard only liars.
	m, lost := j.members, j.ep.Gauge.AliveRate() == 0 && j.env.Since(j.answered) >= rpc.RipeAfter
	stalled := !m.complete && !m.plausible() && m.Zone.Len() == j.listed
	if j.listed = m.Zone.Len(); j.joined && !j.trying && (stalled || lost) {
		j.joined = false
		j.env.Reset(&j.timer, 0)
	}
}

// call pings c. If it answers and is not listed, it is compared with, and unlisted is called.
func (j *Joiner) call(c wire.Contact, unlisted func()) {
	j.ep.Call(&j.job, c, &wire.Ping{}, rpc.ReplyWait, func(reply *wire.Packet) {
		if _, ok := rpc.BodyOf[*wire.Pong](reply); !ok {
			return
		}
		if _, listed := j.members.Get(reply.Position); !listed {
			j.gossip.Visit(c)
			unlisted()
		}
	})
}

// Deserted reports whether no other member has answered for so long that all may be gone.
func (j *Joiner) Deserted() bool {
	return min(j.env.Since(j.answered), j.env.Since(j.book.started)) >= rpc.RipeAfter
}

// callClient pings a peer that was a client. If it answers, it counts as a visitor, and may be a member by now.
func (j *Joiner) callClient(c wire.Contact, answered func()) {
	j.ep.Call(&j.job, c, &wire.Ping{}, rpc.ReplyWait, func(reply *wire.Packet) {
		if _, ok := rpc.BodyOf[*wire.Pong](reply); ok {
			answered()
			c.Position = reply.Position
			j.Visited(c)
			j.gossip.glance(c)
			j.Hurry()
		}
	})
}

// stranger draws a peer that is not listed any more, or never was, if there is any.
func (j *Joiner) stranger() []wire.Contact {
	b, m := j.book, j.members
	var choices []wire.Contact
	if e, ok := m.Draw(&m.Lapsed); ok {
		c, _ := m.Contact(e)
		choices = append(choices, c, c) // They are the likeliest to be there still.
	}
	choices = append(choices, b.sample(b.old, 1)...)
	// The smaller side of a partition has lost more members than it has left, and always calls. Others call
	// so seldom that a whole network sends a lost address little, since that may be the address of an attacker's victim.
	if j.env.Rand.IntN(max(m.Zone.Len(), 1)) >= m.Lapsed.Len()+len(b.old) {
		choices = nil
	}
	if j.env.Rand.Float64()*m.size < givenCallers {
		choices = append(choices, b.sample(b.given, 1)...)
	}
	return env.Draw(j.env.Rand, choices, 1)
}
