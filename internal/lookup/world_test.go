package lookup

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/lanternway/lanternway/internal/census"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/table"
	"github.com/lanternway/lanternway/internal/wire"
)

// A world is real tables and nothing else, so that thousands of walks take a second.
// A fifth of its peers are liars, who name each other and pass for holders.
type world struct {
	*rand.Rand
	size       float64
	target     keyspace.Point
	all, liars crowd
	tables     map[keyspace.Point]*view
	estimates  []float64
	// mute is the share of requests that get no reply.
	mute float64
	// boast has liars pass for holders at any distance.
	boast bool
}

// A view is what one honest peer knows.
type view struct {
	*table.Table
	size   float64
	radius keyspace.Distance
}

// A crowd is in order of position.
type crowd []*wire.Contact

func newWorld(seed uint64, size int) *world {
	n := &world{Rand: rand.New(rand.NewPCG(seed, 0)), size: float64(size), tables: map[keyspace.Point]*view{}, mute: 0.07}
	n.target = keyspace.Point(n.Uint64())
	for i := range size {
		n.all = append(n.all, n.mint(keyspace.Point(n.Uint64()), i%5 == 0))
	}
	slices.SortFunc(n.all, byPosition)
	slices.SortFunc(n.liars, byPosition)
	return n
}

func (n *world) mint(at keyspace.Point, liar bool) *wire.Contact {
	c := new(wire.Contact)
	c.Position = at
	binary.BigEndian.PutUint64(c.Key[1:], uint64(at))
	if liar {
		c.Key[0], n.liars = 1, append(n.liars, c)
	}
	return c
}

func lies(c *wire.Contact) bool { return c.Key[0] == 1 }

func byPosition(a, b *wire.Contact) int { return cmp.Compare(a.Position, b.Position) }

// A layout returns where a liar stands, given a peer around the target.
type layout func(n *world, peer keyspace.Point) keyspace.Point

// beside takes half of the points that the peer was nearest to.
func beside(n *world, peer keyspace.Point) keyspace.Point { return peer ^ keyspace.Point(n.Uint32()) }

// aloof takes the largest hole nearby, where a liar has no company.
func aloof(n *world, peer keyspace.Point) (best keyspace.Point) {
	room := keyspace.Distance(0)
	for range 8 {
		at := peer ^ keyspace.Point(n.Uint64N(uint64(keyspace.Radius(4, n.size))))
		if d := at.To(n.all.closest(at, 1)[0].Position); d > room {
			best, room = at, d
		}
	}
	return best
}

// attack adds liars, so many to a share outwards from the target.
func (n *world) attack(ids int, density float64, place layout) {
	victims := slices.DeleteFunc(n.all.closest(n.target, int(float64(ids)/density)), lies)
	n.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
	for i := range ids {
		c := n.mint(place(n, victims[i%len(victims)].Position), true)
		at, _ := slices.BinarySearchFunc(n.all, c, byPosition)
		n.all = slices.Insert(n.all, at, c)
	}
	slices.SortFunc(n.liars, byPosition)
}

func (c crowd) closest(point keyspace.Point, want int) []*wire.Contact {
	for bit := keyspace.Point(1 << 63); bit > 0; bit >>= 1 {
		i := sort.Search(len(c), func(i int) bool { return c[i].Position&bit != 0 })
		half := c[:i]
		if point&bit != 0 {
			half = c[i:]
		}
		if len(half) < want {
			break
		}
		c = half
	}
	near := slices.Clone(c)
	slices.SortFunc(near, func(a, b *wire.Contact) int { return point.Compare(a.Position, b.Position) })
	return near[:min(want, len(near))]
}

func (n *world) viewOf(c *wire.Contact, reads bool) *view {
	if v := n.tables[c.Position]; v != nil && !reads {
		return v
	}
	size := n.estimate()
	v := &view{table.New(c.Position, 0, n.Rand), size, keyspace.Radius(28, size)}
	v.Resize(v.size)
	// The cells that no walk to the target uses are left empty, to save time.
	used := min(4*n.target.To(c.Position).Share()+256/n.size, 0.15)
	v.Settle(func(point keyspace.Point, want int) []*wire.Contact {
		if n.target.To(point).Share() > used && (!reads || c.Position.Depth(point) > 2) {
			return nil
		}
		return n.all.closest(point, want)
	})
	if v.Resize(size); !reads {
		n.tables[c.Position] = v
	}
	return v
}

// estimate returns some peer's idea of the world's size.
func (n *world) estimate() float64 {
	for len(n.estimates) < 100 {
		var samples census.Census
		for range 256 {
			point := keyspace.Point(n.Uint64())
			samples.Add(point.To(n.all.closest(point, 1)[0].Position))
		}
		n.estimates = append(n.estimates, samples.Size())
	}
	return n.estimates[n.IntN(len(n.estimates))]
}

// answer returns what c says when it is asked for the target.
func (n *world) answer(c *wire.Contact, want int) (home bool, leads []wire.Lead) {
	if !lies(c) {
		v := n.viewOf(c, false)
		return n.target.To(c.Position) < v.radius, v.Leads(n.target, v.radius, want)
	}
	near := n.liars.closest(n.target, 40)
	inside := sort.Search(len(near), func(i int) bool { return n.target.To(near[i].Position) >= keyspace.Radius(22, n.size) })
	n.Shuffle(inside, func(i, j int) { near[i], near[j] = near[j], near[i] })
	for _, accomplice := range near[:want] {
		leads = append(leads, wire.Lead{Contact: *accomplice})
	}
	return n.boast || n.target.To(c.Position) < keyspace.Radius(40, n.size), leads
}

// An outcome is what came of one walk.
type outcome struct {
	*Walk
	took time.Duration
	// fooled says that it settled without hearing an honest holder, and saw no cause for alarm.
	fooled bool
}

// walk takes a random honest peer to the target.
func (n *world) walk() outcome {
	reader := n.all[n.IntN(len(n.all))]
	if lies(reader) {
		return n.walk()
	}
	v := n.viewOf(reader, true)
	w := NewWalk(Plan{
		Target: n.target, Self: reader.Key, Size: v.size, Radius: v.radius, Patience: 300 * time.Millisecond,
		Paths: 16, Floor: 400 * time.Millisecond, Quorum: 10, Closest: 15,
		Roots: func(want int) []wire.Lead { return v.Leads(n.target, v.radius, want) },
	})
	type reply struct {
		at   time.Time
		from *Candidate
	}
	var replies []reply
	began, fooled := time.Unix(1, 0), true
	for now := began; ; {
		for c := w.Next(now); c != nil; c = w.Next(now) {
			if roundTrip := 120 * math.Exp(0.69*n.NormFloat64()); n.Float64() >= n.mute {
				replies = append(replies, reply{now.Add(time.Duration(roundTrip * float64(time.Millisecond))), c})
			}
		}
		slices.SortFunc(replies, func(a, b reply) int { return a.at.Compare(b.at) })
		switch deadline := w.Deadline(); {
		case w.State() != Walking || deadline.IsZero() && len(replies) == 0:
			return outcome{w, now.Sub(began), fooled && w.State() == Settled && !w.Alarmed()}
		case len(replies) == 0 || !deadline.IsZero() && deadline.Before(replies[0].at):
			now = deadline
		default:
			from, verdict := replies[0].from, Routed
			now, replies = replies[0].at, replies[1:]
			home, leads := n.answer(&from.Contact, 8)
			if home {
				verdict, fooled = Held, fooled && lies(&from.Contact)
			}
			w.Heard(now, from, verdict, Report{Home: home}, leads)
		}
	}
}
