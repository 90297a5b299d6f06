package consign

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// districtSize is the most members that a district is expected to have. Its list then fits in a datagram.
	districtSize = 8 * membership.HomeSize
	// districtFor is how long a district's list is used, and the delegates in the peer's own zone.
	districtFor = time.Minute
	// unknownFor is how long a district whose members could not be learned is left alone.
	unknownFor = 10 * time.Second
	// districtsKept is enough for all the lots that are under way at once.
	districtsKept = 32
	// entryLasts is about how long a home's router remembers an address.
	entryLasts, entriesKept = 2 * time.Minute, 512
)

// A district is a subtree that has the whole homes of its keys.
type district struct {
	question wire.Locate
	asked    time.Time
	// own says that it is in the peer's zone.
	own bool
	// list is nil if its members are not known.
	list *wire.Located
	// delegates are members of its zone.
	delegates *panel
	// waiting is not nil while its members are being asked for.
	waiting []func(*district)
}

// A panel is some members that were drawn at random, less those who have since failed as delegates.
type panel struct {
	members []wire.Contact
	drawn   int
	at      time.Time
	failed  map[wire.Contact]bool
}

func newPanel(now time.Time, members []wire.Contact) *panel {
	return &panel{members: members, drawn: len(members), at: now, failed: map[wire.Contact]bool{}}
}

// fair reports whether most are left. Liars need not fail, so the last few may all be theirs.
func (p *panel) fair() bool { return p != nil && 2*len(p.members) >= p.drawn }

// judge takes whether a delegate has brought any receipt. One that fails twice in a row is dropped.
func (p *panel) judge(delegate wire.Contact, fruitful bool) {
	if p.failed[delegate] && !fruitful {
		p.members = slices.DeleteFunc(p.members, func(c wire.Contact) bool { return c == delegate })
	}
	p.failed[delegate] = !fruitful
}

// withDistrict calls use with the district of a point, once its members have been asked for.
func (s *Sender) withDistrict(job *rpc.Job, point keyspace.Point, use func(*district)) {
	s.kept = slices.DeleteFunc(s.kept, func(d *district) bool { return d.outdated(s.env.Now()) })
	i := slices.IndexFunc(s.kept, func(d *district) bool { return d.question.District().Has(point) })
	if i < 0 {
		d := s.newDistrict(point)
		d.waiting = append(d.waiting, use)
		s.kept = append(s.kept[max(len(s.kept)-districtsKept+1, 0):], d)
		// Other lots will wait for it too, so it must outlast the job of this one.
		s.locate(&rpc.Job{Purpose: job.Purpose, Sending: job.Sending}, d)
		return
	}
	d := s.kept[i]
	if d.waiting != nil {
		d.waiting = append(d.waiting, use)
		return
	}
	if d.own && d.list != nil {
		d.list, _ = s.Table.Locate(&d.question)
	}
	use(d)
}

func (s *Sender) newDistrict(point keyspace.Point) *district {
	size := s.Table.Size()
	depth := max(int(math.Ceil(math.Log2(size/districtSize))), 0)
	room := int(1.5*math.Ldexp(size, -depth)) + membership.HomeSize
	return &district{question: wire.Locate{Point: point, Depth: depth, Room: room}, asked: s.env.Now()}
}

func (d *district) outdated(now time.Time) bool {
	switch age := now.Sub(d.asked).Abs(); {
	case d.waiting != nil:
		return false
	case d.list == nil || !d.delegates.fair():
		return age > unknownFor
	default:
		return age > districtFor
	}
}

func (d *district) located() {
	waiting := d.waiting
	d.waiting = nil
	for _, use := range waiting {
		use(d)
	}
}

func (s *Sender) locate(job *rpc.Job, d *district) {
	d.list, d.own = s.Table.Locate(&d.question)
	if !d.own {
		s.askListers(job, d)
		return
	}
	if !s.near.fair() || s.env.Since(s.near.at) > districtFor {
		members := s.Table.Spare(d.question.Point).Listers
		for _, c := range s.Table.Spare(d.question.Point).Listers {
			if !slices.Contains(members, c) {
				members = append(members, c)
			}
		}
		s.near = newPanel(s.env.Now(), members)
	}
	d.delegates = s.near
	s.askLapsed(job, d)
}

// askLapsed gives up on the peer's own list if many who have lapsed from it answer. A partition has then just ended,
// and neither this list nor the holders' have the other side yet.
func (s *Sender) askLapsed(job *rpc.Job, d *district) {
	var lapsed []wire.Contact
	if lately, _ := s.Table.LatelySize(); lately > s.Table.Size() {
		lapsed = s.Table.Lapsed(d.question.Point)
	}
	s.Finder.Endpoint.CallAll(job, lapsed, &wire.Ping{}, func(replies map[wire.Contact]*wire.Packet) {
		if 5*len(replies) > 2*len(lapsed) {
			d.list = nil
		}
		d.located()
	})
}

// askListers learns the members of a district in another zone, and takes those who tell it for its delegates.
func (s *Sender) askListers(job *rpc.Job, d *district) {
	listers := s.Table.Route(d.question.Point).Listers
	for _, c := range listers {
		if last, _ := s.contacted.Get(c.Addr); s.env.Since(last) > entryLasts {
			s.Contacted()
		}
		s.contacted.Put(c.Addr, s.env.Now())
	}
	s.Finder.Endpoint.CallAll(job, listers, &d.question, func(replies map[wire.Contact]*wire.Packet) {
		var lists []*wire.Located
		var answering []wire.Contact
		for _, c := range listers {
			if list, ok := rpc.BodyOf[*wire.Located](replies[c]); ok {
				lists, answering = append(lists, list), append(answering, c)
			}
		}
		if 2*len(lists) > max(len(listers), routing.Paths) {
			d.list, d.delegates = agreedList(lists, max(len(listers), routing.Paths)), newPanel(s.env.Now(), answering)
		}
		d.located()
	})
}

// agreedList returns what the lists say, which are from some of the listers who were asked. A member who is left out
// could make a record seem saved. That takes over three fifths of the lists, and most of those who were asked, since
// the silent may be the honest ones. A member who is invented only costs time.
func agreedList(lists []*wire.Located, asked int) *wire.Located {
	named, crowded := map[wire.Prefix]int{}, [1 << wire.DistrictBlockBits]int{}
	for _, list := range lists {
		for _, member := range list.Members {
			named[member]++
		}
		for i := range crowded {
			crowded[i] += int(list.Crowded >> i & 1)
		}
	}
	denied := func(votes int) bool { return 5*votes < 2*len(lists) && 2*(len(lists)-votes) > asked }
	maps.DeleteFunc(named, func(_ wire.Prefix, votes int) bool { return denied(votes) })
	agreed := &wire.Located{Members: slices.Sorted(maps.Keys(named))}
	for i, votes := range crowded {
		if !denied(votes) {
			agreed.Crowded |= 1 << i
		}
	}
	return agreed
}

// home returns the members of a point's home in a network of some size, the closest first. It returns none if they are
// not known, or are so many that the key needs its salted homes.
func (d *district) home(point keyspace.Point, size float64) []wire.Prefix {
	ball := keyspace.Ball{Centre: point, Radius: keyspace.Radius(membership.HomeSize, size)}
	if d.list == nil || len(d.list.Members) < min(lookup.Quorum, int(size)) {
		return nil
	}
	hull := ball.Hull()
	if blocks := 2*d.question.Block(hull.Last) - d.question.Block(hull.First); d.list.Crowded&blocks != 0 {
		return nil
	}
	centre := wire.PrefixOf(point)
	distances := make([]wire.Prefix, len(d.list.Members))
	for i, member := range d.list.Members {
		distances[i] = member ^ centre
	}
	slices.Sort(distances)
	var home []wire.Prefix
	for _, distance := range distances {
		member := distance ^ centre
		if len(home) >= membership.HomeSize && !ball.Has(member.Range().First) {
			break
		}
		home = append(home, member)
	}
	if routing.Writers.Capacity(len(home)) == 0 {
		return nil
	}
	return home
}
