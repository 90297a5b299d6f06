package cache

import (
	"encoding/binary"
	"math"
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/wire"
)

// All rates are in lookups a second. Answering 200 fills a 1 Mbit/s uplink.
const (
	// hotRate is that from which a key is hot, unless its answers have at most lightAnswer bytes.
	hotRate, lightAnswer = 60, 400
	// sureRate is that from which a lister expects the others to agree that a key is hot.
	sureRate = 2 * hotRate
	// fillRate is the least that pays for the fills of the fewest groups. Below it caches are of no use, whatever load a few sources cause.
	fillRate = query.MinGroups * price / float64(refresh/time.Second)
	// loadUnit is the bytes of answers that count as one lookup. At hotRate they take half of the usual upload cap.
	// Each answer takes about so many bytes of headers too.
	loadUnit, headers = 800, 120
	// Under a lasting load there are never so many groups that each has less than leastRate. In a flash crowd
	// they open until each has easyRate, and readers would rather wait for that than give one over mostRate.
	leastRate, easyRate, mostRate = 12, 25, 80
	// The rate is averaged over two spans: one to notice a flash crowd by, and one to plan by.
	shortSpan, longSpan = time.Second / 2, 16 * time.Second
	// maxMetered is how many points a peer keeps track of, in each of its three counts.
	maxMetered = 32
)

// A threshold is the rate from which a key is hot, over the long span and over the short one, which is noisy.
// So many of the latest requests are put down to chance.
type threshold struct{ lasting, sudden, byChance float64 }

var (
	// A light key's home can bear more, and is a round trip nearer than its caches.
	light, heavy = threshold{lasting: 150, sudden: 225}, threshold{lasting: hotRate, sudden: hotRate}
	// unconfirmed is for a lister, until a reader says that the holders have declined the key. They count every reader,
	// and a lister only one in hundreds. If it erred, a few readers would go to caches that nobody has paid to fill.
	unconfirmed = threshold{lasting: 2 * light.lasting, sudden: light.sudden, byChance: 3}
	// loaded is in loadUnits. A holder who declines by itself is only asked again, so a burst must not reach it.
	loaded = threshold{lasting: hotRate, sudden: 90}
)

// An Adviser notices which keys are hot, and tells their readers over how many groups of caches to spread.
type Adviser struct {
	env     *env.Env
	ep      *rpc.Endpoint
	members *membership.Members

	// loads go by the size of a holder's answers, whoever has asked.
	finds, gets, loads meters
}

// NewAdviser returns an Adviser for which no key is hot.
func NewAdviser(e *env.Env, ep *rpc.Endpoint, members *membership.Members) *Adviser {
	return &Adviser{env: e, ep: ep, members: members}
}

// List answers a Find from table. If the point is surely hot, it names the caches that the reader will go to.
func (a *Adviser) List(q *rpc.Inquiry, find *wire.Find, table *routing.Table) *wire.Found {
	advice, asked := a.Listed(q, find), *find
	var group keyspace.Point
	if advice.Hot() && find.Choice.Limit > 0 && a.surelyHot(find.Point, table) {
		group = query.GroupOf(find.Point, find.Choice, advice, a.env.Now(), a.members.Size())
		asked.Point = group
	}
	found := table.Serve(q, &asked)
	found.Advice, found.Group = advice, group
	return found
}

// surelyHot reports whether a reader of point will hardly need its home. One beside a crowd always does.
func (a *Adviser) surelyHot(point keyspace.Point, table *routing.Table) bool {
	return a.finds.at(a.env.Elapsed(), point).long >= sureRate && !table.MayBeCrowded(point)
}

// Listed counts a Find, and returns the advice for its sender.
func (a *Adviser) Listed(q *rpc.Inquiry, find *wire.Find) wire.Advice {
	if find.Declined != 0 {
		// That is only one reader's word, so it makes no key hot that few others read.
		if m := a.finds.at(a.env.Elapsed(), find.Declined); m != nil {
			m.threshold = &heavy
		}
	}
	if !find.Reader || !a.members.Knows(find.Point) {
		return wire.Advice{}
	}
	// Each reader asks only routing.Paths members of the zone, so each Find stands for many.
	// Those who live in the zone ask none, and are at most half.
	zone := float64(a.members.Zone.Len())
	outsiders := max(1-zone/max(a.members.Size(), 1), 0.5)
	return a.count(a.finds.track(a.env.Elapsed(), find.Point, &unconfirmed), q, max(zone/routing.Paths/outsiders, 1))
}

// Asked counts a Get for a holder, and returns the advice to decline it with, if any.
// That is for the readers who need no listers, since the key is in their own zone.
func (a *Adviser) Asked(q *rpc.Inquiry, get *wire.Get) wire.Advice {
	if !get.Optional || q.Sender == a.env.Self.Key {
		return wire.Advice{}
	}
	readers := a.gets.track(a.env.Elapsed(), get.Point, &light)
	advice := a.count(readers, q, 1)
	if advice.Hot() {
		// The first few who leave must not make the key cool again, or too few would follow to have the caches filled.
		readers.threshold = &heavy
	}
	if m := a.loads.at(a.env.Elapsed(), get.Point); m != nil && !advice.Hot() && readers.long >= fillRate {
		advice.Open = min(a.advice(m).Open, query.MinGroups)
	}
	return advice
}

// Answered counts the bytes of a holder's answer. Long pages, and the fills and checks of caches, fill its uplink at far fewer readers than hotRate.
func (a *Adviser) Answered(point keyspace.Point, bytes int) {
	if query.MostGroups(a.members.Size()) == 0 {
		return
	}
	a.loads.track(a.env.Elapsed(), point, &loaded).add(float64(bytes+headers) / loadUnit)
	if bytes <= lightAnswer {
		return
	}
	if readers := a.gets.at(a.env.Elapsed(), point); readers != nil {
		readers.threshold = &heavy
	}
}

// Own returns the advice for the peer's own lookups. It is one lister's and not a majority's, so it takes a high and
// lasting rate.
func (a *Adviser) Own(point keyspace.Point) wire.Advice {
	if m := a.finds.at(a.env.Elapsed(), point); m != nil && m.long >= unconfirmed.lasting {
		return a.advice(m)
	}
	return wire.Advice{}
}

// count returns the advice that the requests before q give, and then takes q to stand for so many readers.
func (a *Adviser) count(m *meter, q *rpc.Inquiry, readers float64) wire.Advice {
	advice := a.advice(m)
	m.unit = readers
	m.add(readers * m.weigh(a.ep.Source(q.Addr)))
	return advice
}

func (a *Adviser) advice(m *meter) wire.Advice {
	if !m.hot() {
		return wire.Advice{}
	}
	most := float64(query.MostGroups(a.members.Size()))
	return wire.Advice{Open: uint8(min(m.open, most)), Needed: uint8(min(m.surge()/mostRate, most))}
}

// A meter estimates how many sources a second ask about one point.
type meter struct {
	point keyspace.Point
	// short and long are the rate over those spans, and open is how many groups are, all as of at.
	short, long, open float64
	at                time.Duration
	// unit is how many readers one request stands for.
	unit float64
	*threshold
	// seen has a bit for each source that has been counted, and is cleared when a quarter are set. So however often a few sources
	// ask, they count only once. It cannot wait for more: in a network of two zones, a lister is asked by as few as 28 peers.
	seen uint64
}

// pass brings m up to date. More groups mean less work for each cache, and more for the holders who fill them,
// so their number grows with the square root of the rate. They open no faster than the holders can fill them.
func (m *meter) pass(now time.Duration) {
	d := max(now-m.at, 0).Seconds()
	m.short, m.long = m.short*math.Exp(-d/shortSpan.Seconds()), m.long*math.Exp(-d/longSpan.Seconds())
	wanted := max(min(m.long/leastRate, math.Sqrt(2*m.long)), m.surge()/easyRate, query.MinGroups)
	m.open, m.at = min(wanted, m.open+d/query.GroupGap.Seconds()), now
	switch {
	case m.hot():
	case m.long >= m.lasting/2:
		// A key that keeps turning hot for a moment must not send all its readers to the same lottery.
		m.open = min(m.open, query.MinGroups)
	default:
		m.open = 1
	}
}

// surge is the rate over the short span, less a few requests while the key may be quiet. The readers of a column ask
// much the same listers, so two of them in a row would otherwise have most of those call the key hot to the next.
func (m *meter) surge() float64 {
	if m.long >= m.lasting {
		return m.short
	}
	return max(m.short-m.byChance*m.unit/shortSpan.Seconds(), 0)
}

func (m *meter) add(readers float64) {
	m.short, m.long = m.short+readers/shortSpan.Seconds(), m.long+readers/longSpan.Seconds()
}

func (m *meter) hot() bool { return m.long >= m.lasting || m.surge() >= m.sudden }

// weigh returns 0 for a source that may have been counted. Any other also stands for the new ones whose bits happened to be set.
func (m *meter) weigh(source netip.AddrPort) float64 {
	ip := source.Addr().As16()
	hash := keyspace.Mix(binary.BigEndian.Uint64(ip[:]) ^ keyspace.Mix(binary.BigEndian.Uint64(ip[8:])<<16^uint64(source.Port())^uint64(m.point)))
	bit, free := uint64(1)<<(hash%64), bits.OnesCount64(^m.seen)
	if m.seen&bit != 0 {
		return 0
	}
	if m.seen |= bit; free <= 48 {
		m.seen = 0
	}
	return 64 / float64(free)
}

// meters are those of the points that are asked about most.
type meters []meter

// at returns the meter of a point, up to date, or nil.
func (ms meters) at(now time.Duration, point keyspace.Point) *meter {
	i := slices.IndexFunc(ms, func(m meter) bool { return m.point == point })
	if i < 0 {
		return nil
	}
	ms[i].pass(now)
	return &ms[i]
}

// track is at, but makes a meter if there is none. That takes the place of the coolest, if it is long forgotten or there is no room.
func (ms *meters) track(now time.Duration, point keyspace.Point, first *threshold) *meter {
	if m := ms.at(now, point); m != nil {
		return m
	}
	coolest, least := 0, math.Inf(1)
	for i, m := range *ms {
		if rate := m.long / (1 + (now-m.at).Seconds()/longSpan.Seconds()); rate < least {
			coolest, least = i, rate
		}
	}
	if len(*ms) == 0 || (len(*ms) < maxMetered && now-(*ms)[coolest].at < longSpan) {
		coolest, *ms = len(*ms), append(recent.WithRoom(*ms), meter{})
	}
	(*ms)[coolest] = meter{point: point, threshold: first, open: 1, at: now}
	return &(*ms)[coolest]
}
