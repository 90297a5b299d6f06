package cache

import (
	"cmp"
	"slices"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// A check asks one in checkShare of the home, at least 2 and at most maxChecked.
	checkShare, maxChecked = 12, 16
	// drawLasts is how long a key's checks go to the same holders. It is less than an ID takes to leave a home and make way for another.
	drawLasts = membership.RenewalPeriod
)

// A check is a question that has been put to some holders.
type check struct {
	key   record.Key
	about []record.Version
	// shown has the newest version of each owner that they have sent, and claims those that they had no room for.
	shown  map[record.Tag]record.Record
	claims []record.Version
	// answered says that enough of them have, and over that the time for more is up.
	answered, over bool
	// optional says that the question was which caused it, and bytes is the size of the answers.
	optional bool
	bytes    int
}

func newCheck(cause *wire.Get) *check {
	return &check{key: cause.Cached, optional: cause.Optional, shown: map[record.Tag]record.Record{}}
}

// covers reports whether c will show if the holders have anything newer than v.
func (c *check) covers(key record.Key, v record.Version) bool {
	return c.key == key && slices.ContainsFunc(c.about, func(ours record.Version) bool { return ours.Owner == v.Owner && ours.Seq <= v.Seq })
}

// proves reports whether the holders have nothing of an owner's that is newer than what c asked about and they have shown.
func (c *check) proves(owner record.Tag) bool {
	return c.answered && !slices.ContainsFunc(c.claims, func(v record.Version) bool { return v.Owner == owner && v.Seq > seqOf(c.shown[owner]) })
}

// holders returns the home of point in an order that is random, and the same for every check. If each were a
// new draw, a stranger could ask until the cache had drawn only liars, and it would tell their word to every reader.
func (o *owners) holders(point keyspace.Point) []membership.Entry {
	if o.env.Since(o.drawn) > drawLasts {
		o.secret, o.drawn = o.env.Rand.Uint64(), o.env.Now()
	}
	home, salt := o.table.Home(point), keyspace.Mix(o.secret^uint64(point))
	slices.SortFunc(home, func(a, b membership.Entry) int {
		return cmp.Compare(keyspace.Mix(salt^uint64(a.Position)), keyspace.Mix(salt^uint64(b.Position)))
	})
	return o.table.TakeTurns(keyspace.Ball{Centre: point, Radius: o.members.Radius(membership.HomeSize)}, home)
}

// begin puts c to the first few holders, and ends it when all have answered or had their patience.
//
// Where the honest holders are overloaded, whoever does answer is a liar. So a check is answered
// only if all whom it has drawn answer, but for one, whose place goes to the next.
func (o *owners) begin(c *check) {
	began, known, point := o.env.Now(), o.known, c.key.Point(o.env.Network, 0)
	d := o.draw(point)
	var asking *rpc.Fanout
	asked, heard := 0, 0
	ask := func(holder wire.Contact, counts bool) {
		get, wait := &wire.Get{Point: point, Have: slices.Clone(c.about)}, o.ep.Gauge.Patience()
		if !counts {
			wait = 0
		} else if asked++; asked%2 == 0 {
			slices.Reverse(get.Have) // If the records do not fit in one answer, they may in two.
		}
		asking.Ask(holder, get, wait, func(reply *wire.Packet, _ bool) {
			if answer, ok := rpc.BodyOf[*wire.Answer](reply); ok && c.heard(answer, o.env.VerifyHeld) && counts {
				heard++
			}
		})
	}
	review := func() {
		switch {
		case asking.Waiting():
		case heard == d.needed-1 && asked == d.needed && len(d.holders) > asked:
			ask(d.holders[asked], true)
		default:
			asking.Close()
			c.answered = heard >= d.needed
			o.end(c, known, began)
		}
	}
	asking, o.checks = o.ep.Fanout(&rpc.Job{Purpose: wire.ForLookup}, review), append(o.checks, c)
	for _, holder := range d.holders[:min(d.needed, len(d.holders))] {
		ask(holder, true)
	}
	for _, holder := range d.silent {
		ask(holder, false)
	}
	review()
}

// A draw is whom a check asks.
type draw struct {
	// holders are those that it needs, and then one in reserve.
	holders []wire.Contact
	needed  int
	// silent ones are asked besides, and not waited for. Otherwise each lost packet would be a new draw.
	silent []wire.Contact
}

func (o *owners) draw(point keyspace.Point) (d draw) {
	home := o.holders(point)
	d.needed = min(max(len(home)/checkShare, 2), maxChecked)
	// If most of the home is silent, those who are not may be the liars, and nobody is passed over.
	gone := 0
	for _, e := range home {
		if o.table.Silent(e.Position) {
			gone++
		}
	}
	for _, e := range home {
		switch holder, ok := o.members.Contact(e); {
		case !ok || len(d.holders) > d.needed || o.table.Liar(e.Position):
		case !o.table.Silent(e.Position) || 2*gone > len(home):
			d.holders = append(d.holders, holder)
		case len(d.holders) < d.needed && len(d.silent) < d.needed/2:
			d.silent = append(d.silent, holder)
		}
	}
	return d
}

// heard takes a holder's answer, and reports whether it is one that an honest replica could have given.
func (c *check) heard(a *wire.Answer, verify func(record.Record) error) bool {
	newer := func(v record.Version) bool {
		return slices.ContainsFunc(c.about, func(have record.Version) bool { return have.Owner == v.Owner && have.Seq < v.Seq })
	}
	c.bytes += a.Size()
	var shown []record.Tag
	for _, r := range a.Records {
		if r.Key() != c.key || !newer(r.Version()) || verify(r) != nil {
			continue
		}
		if shown = append(shown, r.Version().Owner); r.Supersedes(c.shown[r.Version().Owner]) {
			c.shown[r.Version().Owner] = r
		}
	}
	claims := slices.DeleteFunc(slices.Clone(a.Others), func(v record.Version) bool { return !newer(v) || slices.Contains(shown, v.Owner) })
	// An honest holder makes claims only when it has run out of room. Any other answer is no word that there is nothing newer.
	if len(claims) > 0 && (len(shown) == 0 || a.Size() <= wire.MaxDatagram/4) {
		return false
	}
	c.claims = append(c.claims, claims...)
	return a.Replica
}
