package lookup

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rollcall"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	size                 = 100_000
	point keyspace.Point = 0xa5a5_a5a5_a5a5_a5a5
	// patience is that of a gauge which has measured nothing.
	patience = 300 * time.Millisecond
)

var home = keyspace.Ball{Centre: point, Radius: keyspace.Radius(membership.HomeSize, size)}

// A scene is the few peers of a large network that one lookup meets, and the asker's Directory.
// At first all of them are honest, and answer at once.
type scene struct {
	refusals Bridges
	*rpctest.Network
	us *rpctest.Node
	// members are those of the home, and beyond those of the first ring.
	members, beyond []*rpctest.Node
	listers, spares []*rpctest.Node
	// own says that the home is in the asker's own list.
	own bool
	// lately is the size that the network had, if it has shrunk.
	lately float64
	// newcomer says that the asker was not there to see that.
	newcomer bool
	link     interface {
		Link
		View() view.View
	}
	guides []membership.Guide
	// caught are the positions of those who were reported as liars.
	caught []keyspace.Point
	// liars are those who are known to be from the start.
	liars []keyspace.Point
	// gone are those who have been silent for long.
	gone []wire.Contact
	// across are members of the other IP version, and bridges can ask them.
	across  []keyspace.Point
	bridges []*rpctest.Node
	// directory stands in for the scene's own, if it is set.
	directory Directory
	// panel, if set, has the asker call the roll.
	panel Panel
}

func (*scene) Linked() float64 { return size }

// CallRoll makes a scene a Panel, whose members are the listers and the spares. It asks them, as if they were everyone.
func (s *scene) CallRoll(call rollcall.Call, _ Listing, done func(passed bool)) (stop func()) {
	panel, stopped := rpctest.Contacts(slices.Concat(s.listers, s.spares)), false
	s.us.Endpoint.CallAll(call.Job, panel, &wire.Find{Point: point}, func(replies map[wire.Contact]*wire.Packet) {
		if !stopped {
			done(float64(len(replies)) > call.Bar(float64(len(panel))))
		}
	})
	return func() { stopped = true }
}

func newScene() *scene { return sceneIn(rpctest.New(1)) }

func sceneIn(net *rpctest.Network) *scene {
	s := &scene{
		Network: net, us: net.Add(1), members: net.Scatter(membership.HomeSize, home),
		beyond:  net.Scatter(membership.HomeSize, keyspace.Ball{Centre: point ^ (home.Hull().Last - home.Hull().First + 1), Radius: home.Radius}),
		listers: net.Scatter(routing.Paths, rpctest.Anywhere), spares: net.Scatter(3*routing.Paths, rpctest.Anywhere),
	}
	serve(slices.Concat(s.members, s.beyond), rpctest.Always(&wire.Answer{Replica: true}))
	serve(slices.Concat(s.listers, s.spares), func(q *rpc.Inquiry) {
		if find, ok := q.Body.(*wire.Find); ok {
			s.naming([routing.Rings + 1][]*rpctest.Node{s.members, s.beyond}[find.Ring])(q)
		}
	})
	return s
}

func serve(nodes []*rpctest.Node, how func(*rpc.Inquiry)) {
	for _, node := range nodes {
		node.Serve = how
	}
}

func listOf(contacts []wire.Contact) *wire.Found {
	return &wire.Found{Whole: true, Size: size, Count: uint16(len(contacts)), Contacts: contacts}
}

// naming returns how an honest lister answers, if nodes are the home.
func (s *scene) naming(nodes []*rpctest.Node) func(*rpc.Inquiry) {
	return func(q *rpc.Inquiry) {
		find, ok := q.Body.(*wire.Find)
		if !ok {
			return
		}
		found := listOf(rpctest.Contacts(nodes))
		if n := find.NamesOf(len(nodes)); n < len(nodes) {
			found.Contacts = env.Draw(s.Rand, found.Contacts, n)
		}
		if find.Abridged != nil {
			env.Draw(s.Rand, found.Contacts, len(found.Contacts))
			find.Fit(found, q.Room)
		}
		q.Reply(found)
	}
}

// answerPolls has every poll answered that a lookup asks for. Otherwise none is made.
func (s *scene) answerPolls() {
	gauge := &s.us.Endpoint.Gauge
	s.us.Endpoint.Resample = func() {
		gauge.End(gauge.Begin(), rpctest.RoundTrip)
		gauge.End(gauge.Begin(), rpctest.RoundTrip)
	}
}

// invent returns a list's worth of contacts right beside the point, whose keys have done no work.
func (s *scene) invent() []wire.Contact {
	contacts := rpctest.Contacts(s.Scatter(membership.HomeSize, keyspace.Ball{Centre: point, Radius: 1 << 20}))
	for i := range contacts {
		contacts[i].Key[0]++
	}
	return contacts
}

func (*scene) Size() float64                        { return size }
func (*scene) Lapsed(keyspace.Point) []wire.Contact { return nil }
func (s *scene) LatelySize() (float64, bool)        { return max(s.lately, s.Size()), !s.newcomer }
func (*scene) Crowded(keyspace.Point) bool          { return false }

func (s *scene) Caught(position keyspace.Point) { s.caught = append(s.caught, position) }

func (*scene) Silent(keyspace.Point) bool { return false }

func (*scene) Misses(keyspace.Point) (int, bool)    { return 0, false }
func (s *scene) Gone(c wire.Contact) bool           { return slices.Contains(s.gone, c) }
func (*scene) MayAsk(wire.Contact) bool             { return true }
func (*scene) MayFetch(keyspace.Point) bool         { return true }
func (*scene) Fetched(_, _ keyspace.Point)          {}
func (*scene) Relays(keyspace.Point) []wire.Contact { return nil }
func (s *scene) Liar(position keyspace.Point) bool  { return slices.Contains(s.liars, position) }

func (s *scene) Across(keyspace.Point, int) ([]keyspace.Point, []wire.Contact) {
	return s.across, rpctest.Contacts(s.bridges)
}

func (s *scene) List(*wire.Find, rpc.Families, int) *wire.Found {
	if s.own {
		return listOf(rpctest.Contacts(s.members))
	}
	return &wire.Found{}
}

func (s *scene) Route(keyspace.Point) routing.Route {
	if s.own {
		return routing.Route{Own: routing.Paths}
	}
	return routing.Route{Listers: rpctest.Contacts(s.listers)}
}

func (s *scene) Spare(keyspace.Point) routing.Route {
	return routing.Route{Listers: env.Draw(s.Rand, rpctest.Contacts(s.spares), routing.Paths)}
}

func (s *scene) finder() Finder {
	guides := func() []membership.Guide { return slices.Clone(s.guides) }
	f := Finder{Env: s.us.Env, Endpoint: s.us.Endpoint, Directory: cmp.Or[Directory](s.directory, s), Guides: guides, Bridges: &s.refusals}
	f.Panel = s.panel
	if s.link != nil {
		f.Link, f.View = s.link, s.link.View
	}
	return f
}

// A result is a lookup that has ended.
type result struct {
	*Lookup
	settled bool
	took    time.Duration
	// fetched counts the answers that came through relays.
	fetched int
}

// look makes a lookup in which every Answer counts as a replica's.
func (s *scene) look() result { return s.lookAdjusted(func(*Plan) {}) }

func (s *scene) lookAdjusted(adjust func(*Plan)) (r result) {
	over := false
	plan := Plan{
		Point:    point,
		Goal:     Read,
		Question: func(*Peer, bool) wire.Request { return &wire.Get{Point: point} },
		Heard:    func(p *Peer, _ wire.Request, _ wire.Body) { p.Outcome, p.Replica = Held, true },
		Done:     func(settled bool) { r.settled, over = settled, true },
	}
	adjust(&plan)
	direct := plan.Heard
	plan.Heard = func(p *Peer, asked wire.Request, reply wire.Body) {
		if _, relayed := asked.(*wire.Fetch); relayed {
			r.fetched++
		} else {
			direct(p, asked, reply)
		}
	}
	r.Lookup = s.finder().Start(new(rpc.Job), plan)
	r.took = s.Until(time.Minute, func() bool { return over })
	return r
}

// heard counts the nodes whose answers the lookup took.
func (r result) heard(nodes []*rpctest.Node) (n int) {
	for _, p := range r.Members() {
		if p.Replica && slices.Contains(rpctest.Contacts(nodes), p.Contact) {
			n++
		}
	}
	return n
}
