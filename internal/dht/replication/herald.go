package replication

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// A holder may be the only one of very many copies, which take minutes to leave it, be it by its offers or by its neighbours' pulls.
// Their homes cannot know that, and would say meanwhile that they have nothing. So a holder that finds a home to lack much
// first gives each member one copy, a sample. That makes the member ask what else the holder has, and doubt what it lacks.

const (
	// much is how many copies must be wanted in one offer, or pulled in about a tick, for a holder to suspect that it is the only one.
	much = wire.MaxOffered / 2
	// heraldGap is the least time between two passes in which every member gets a sample.
	heraldGap = 2 * time.Minute
	// Meanwhile so many of those who have not acknowledged theirs get another in each tick, and as many for each who then does.
	// So the dead cost little, and those who were beyond a partition all have theirs soon after one has.
	secondTries = 4
)

// heralding is how far a holder has got in warning the members.
type heralding struct {
	// heralded is when the last pass began.
	heralded time.Time
	// unaware are the members who are to get a sample before the sweep goes on, and unreached those who have not acknowledged one.
	unaware, unreached []keyspace.Point
	// samples counts those on the way.
	samples int
	// pulled counts the stranded copies that were pulled lately by members to whom their owners should have sent them.
	pulled int
	// surveying says that a home is being asked about one of those, and no other is until surveyAfter.
	surveying   bool
	surveyAfter time.Time
	// pushUntil is until when the holder hands over all that it has, as if it were strays.
	pushUntil time.Time
	// given counts all the copies that have lately been pulled or wanted.
	given int
	// calm runs for as long as they may still be waited for.
	calm timer.Timer
}

// gives takes copies that a member has pulled, or has asked to be sent.
//
// A reader who has only been shown an old version by their homes will return that, if the holder turns it away too.
// Any other can time out. So while copies leave a holder in numbers, it serves first those whom it can correct.
func (c *courier) gives(copies int) {
	if c.given += copies; c.given >= much {
		c.sift()
	}
}

// sift has the peer open the requests that it has no room for, and so find the corrections and the pulls among them.
func (c *courier) sift() {
	c.ep.Urgent = c.corrects
	c.env.Reset(&c.calm, longDoubt)
}

func (c *courier) corrects(request wire.Body) bool {
	get, ok := request.(*wire.Get)
	return ok && c.server.Corrects(get)
}

// push has the holder hand over what it would leave to its neighbours. They wait only while records keep coming, and
// pulls bring too few through a full cap. Updates go first, since a reader who is turned away returns the version before.
func (c *courier) push() {
	first := !c.pushing()
	c.pushUntil = c.env.Now().Add(heraldGap)
	if c.begin(); first && c.sweep != nil {
		c.sweep.ahead, c.sweep.updates = roundFrom(wire.Place{Point: keyspace.Point(c.env.Rand.Uint64())}), true
	}
}

func (c *courier) pushing() bool { return c.env.Now().Before(c.pushUntil) }

// endPush forgets who has acknowledged the copies that are left to the neighbours again. If those become strays, it is for other homes.
func (c *courier) endPush() {
	if c.pushUntil.IsZero() || c.pushing() {
		return
	}
	c.pushUntil = time.Time{}
	for held := range c.server.Strays(keyspace.Ball{Centre: c.env.Self.Position}, wire.Everything) {
		if c.tended().Has(held.Point) {
			held.Handover = storage.Handover{}
		}
	}
}

// herald begins a pass.
func (c *courier) herald() {
	if c.env.Since(c.heralded) < heraldGap {
		return
	}
	c.heralded = c.env.Now()
	// The silent come last. After a partition they are nearly everyone.
	var present, silent []keyspace.Point
	for e := range c.members.Live(&c.members.Zone.Roster, c.env.Self.Position) {
		if c.table.Silent(e.Position) {
			silent = append(silent, e.Position)
		} else {
			present = append(present, e.Position)
		}
	}
	c.unaware, c.unreached = append(present, silent...), nil
	c.env.Reset(&c.timer, 0)
}

// offerSample offers the next member who is unaware a stray that nobody has acknowledged, or if there is none, a copy that it has yet to pull.
func (c *courier) offerSample() {
	for len(c.unaware) > 0 {
		theirs := keyspace.Ball{Centre: c.unaware[0], Radius: c.members.Radius(keyspace.K)}
		c.unaware = c.unaware[1:]
		to, usable := c.members.ContactAt(theirs.Centre)
		if !usable || to.Key == c.env.Self.Key {
			continue
		}
		unheld := func(stray *storage.Copy) bool {
			return stray.Handover.Held == 0 && theirs.Has(stray.Point) && c.due(stray)
		}
		for _, beyond := range []keyspace.Ball{c.tended(), {Centre: c.env.Self.Position}} {
			if sample, ok := c.draw(beyond, hullOf(theirs), unheld); ok {
				c.sendSample(to, sample)
				return
			}
		}
	}
}

func (c *courier) sendSample(to wire.Contact, sample storage.Copy) {
	p := &parcel{to: to, copies: []storage.Copy{sample}, wanted: true, sample: true}
	request, n, size := p.next()
	c.pace.Spend(c.env.Now(), courierShare*c.ep.Takes(size))
	c.samples++
	// Readers are misled until it arrives, so it must not queue behind the repairs that earlier ones have caused.
	c.ep.Call(&rpc.Job{Purpose: wire.ForTable}, to, request, rpc.ReplyWait, func(reply *wire.Packet) {
		c.samples--
		c.answered(p, n, reply)
		switch at, reached := slices.Index(c.unreached, to.Position), reply != nil && !busy(reply); {
		case at < 0 && !reached:
			c.unreached = append(c.unreached, to.Position)
		case at >= 0 && reached:
			c.unreached = slices.Delete(c.unreached, at, at+1)
			c.tryUnreached()
		}
		c.env.Reset(&c.timer, 0)
	})
}

// tryUnreached has some of those who have not acknowledged a sample sent another.
func (c *courier) tryUnreached() {
	if c.env.Since(c.heralded) >= heraldGap {
		c.unreached = nil // If a home still lacks much, that begins another pass.
	}
	// They take turns, so that those who have just been tried come last.
	n := min(secondTries, len(c.unreached))
	next := slices.Clone(c.unreached[:n])
	c.unreached = append(c.unreached[n:], next...)
	for _, member := range next {
		c.tryAgainAt(member)
	}
}

// tryAgainAt has a member sent another sample, if it has not acknowledged one.
func (c *courier) tryAgainAt(member keyspace.Point) {
	if slices.Contains(c.unreached, member) && !slices.Contains(c.unaware, member) {
		c.unaware = append(c.unaware, member)
		c.env.Reset(&c.timer, 0)
	}
}

// served takes copies that a neighbour has pulled in a routine session. Nobody is offered what lies within the
// holder's radius, which in a small network is everything, so this is how it learns that homes may lack much of that.
func (c *courier) served(by keyspace.Point, copies []wire.Store) {
	theirs := keyspace.Ball{Centre: by, Radius: c.members.Radius(keyspace.K)}
	for _, pulled := range copies {
		point := pulled.Record.Key().Point(c.env.Network, pulled.Home)
		held, _ := c.server.Get(point, pulled.Record.Version().Owner)
		if !theirs.Has(point) || !c.stranded(&held) {
			continue
		}
		if c.pulled++; c.pulled >= much {
			c.beginSurvey(held, by)
		}
	}
}

// sound has a holder whose cap is full find out for itself whether its neighbours lack stranded copies. Readers
// may leave no room for a single pull. It lists some for one neighbour, and a survey follows if that wants any.
func (c *courier) sound() {
	if !c.ep.Crowded() || !c.ready() {
		return
	}
	present := slices.DeleteFunc(c.neighbours(), func(n wire.Contact) bool { return c.table.Silent(n.Position) })
	for _, to := range env.Draw(c.env.Rand, present, 1) {
		listed := c.drawStranded(keyspace.Ball{Centre: to.Position, Radius: c.members.Radius(keyspace.K)})
		if len(listed) == 0 {
			return
		}
		c.ep.Call(&rpc.Job{Purpose: wire.ForTable}, to, &wire.Offer{Listed: listed}, rpc.ReplyWait, func(reply *wire.Packet) {
			offered, ok := rpc.BodyOf[*wire.Offered](reply)
			for i, l := range listed {
				if held, _ := c.server.Get(l.Point, l.Owner); ok && offered.Wanted>>i&1 == 1 && c.stranded(&held) {
					c.sift()
					c.beginSurvey(held, to.Position)
				}
			}
		})
	}
}

// drawStranded lists as many stranded copies in a ball as fit in an offer, each in the version that its home must have.
func (c *courier) drawStranded(in keyspace.Ball) (listed []wire.Listing) {
	n := 0
	for held := range c.server.Strays(keyspace.Ball{Centre: c.env.Self.Position}, hullOf(in)) {
		if !in.Has(held.Point) || !c.stranded(held) || !held.Keep().After(c.env.Now()) {
			continue
		}
		v, _ := c.promised(held)
		if n++; n <= wire.MaxOffered {
			listed = append(listed, wire.Listing{Place: held.Place(), Seq: v.Seq})
		} else if i := c.env.Rand.IntN(n); i < wire.MaxOffered {
			listed[i] = wire.Listing{Place: held.Place(), Seq: v.Seq}
		}
	}
	return env.Draw(c.env.Rand, listed, len(listed))
}

// beginSurvey asks the home of a stranded copy that one member lacks, unless another survey is too recent.
func (c *courier) beginSurvey(about storage.Copy, lacking keyspace.Point) {
	if c.surveying || c.env.Now().Before(c.surveyAfter) {
		return
	}
	s := &survey{about: about}
	s.version, _ = c.promised(&about)
	for _, e := range c.table.Home(about.Point) {
		if member, ok := c.members.Contact(e); ok && e.Position != lacking && member.Key != c.env.Self.Key && !c.table.Silent(e.Position) {
			s.unasked = append(s.unasked, member)
		}
	}
	s.unasked = env.Draw(c.env.Rand, s.unasked, maxNeighbours)
	c.pulled, c.surveying = 0, true
	c.survey(s)
}

// A survey finds out whether a copy's home lacks it, or only the member who has pulled it. That one may be a liar.
type survey struct {
	about            storage.Copy
	version          record.Version
	unasked, lacking []wire.Contact
	asked, having    int
}

// survey asks twice as many members in each turn, until a third have the copy. Readers would hear some of so many, and
// liars are too few to pose as them. So where all is well it costs one request, and the halves of a network do not alarm each other.
func (c *courier) survey(s *survey) {
	lacked := len(s.lacking) > 2*s.having
	if len(s.unasked) == 0 || s.having > 0 && !lacked {
		if c.surveying = false; lacked {
			c.surveyAfter = c.env.Now().Add(repairGap)
			if c.herald(); c.ep.Crowded() {
				c.push()
			}
			// A copy that is drawn for a member may be one that it has, which proves nothing.
			for _, member := range s.lacking {
				c.unaware = slices.DeleteFunc(c.unaware, func(other keyspace.Point) bool { return other == member.Position })
				c.sendSample(member, s.about)
			}
		}
		return
	}
	out := min(max(s.asked, 1), len(s.unasked))
	turn, get := s.unasked[:out], &wire.Get{Point: s.about.Point, Have: []record.Version{s.version}}
	s.unasked, s.asked = s.unasked[out:], s.asked+out
	for _, member := range turn {
		c.ep.Call(&rpc.Job{Purpose: wire.ForTable}, member, get, c.wait(member), func(reply *wire.Packet) {
			if answer, ok := rpc.BodyOf[*wire.Answer](reply); ok && answer.Replica && answer.Lacks&1 == 1 {
				s.lacking = append(s.lacking, member)
			} else if ok && answer.Replica {
				s.having++
			}
			if out--; out == 0 {
				c.survey(s)
			}
		})
	}
}
