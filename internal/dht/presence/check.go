package presence

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// Limit is the longest that a check takes.
	Limit = 2 * time.Second
	// listers is how many peers are asked who the witnesses are, if our own list does not say.
	listers = 8
	// A verdict is reused for so long, since one owner often has many keys. At least so many are remembered.
	verdictLifetime, verdicts = 10 * time.Second, 256
)

// A Checker finds out whether other peers are online.
type Checker struct {
	env      *env.Env
	ep       *rpc.Endpoint
	members  *membership.Members
	table    *routing.Table
	own      *Beacon
	verdicts recent.Map[identity.Key, verdict]
}

type verdict struct {
	state State
	// heartbeat is the newest that any check has been shown, so that a later replay cannot take a move back.
	heartbeat wire.Heartbeat
	at        time.Time
}

// NewChecker returns the Checker of the peer that has the given Beacon.
func NewChecker(own *Beacon, table *routing.Table) *Checker {
	return &Checker{own.env, own.ep, own.members, table, own, recent.New[identity.Key, verdict](verdicts)}
}

// lastHeartbeat returns the newest heartbeat of a peer's that is remembered, if any.
func (c *Checker) lastHeartbeat(key identity.Key) wire.Heartbeat {
	if key == c.env.Self.Key {
		return c.own.Heartbeat()
	}
	v, _ := c.verdicts.Get(key)
	return v.heartbeat
}

// Known returns a peer's state as far as that can be told without asking.
func (c *Checker) Known(key identity.Key) State {
	if key == c.env.Self.Key {
		return Online
	}
	if v, ok := c.verdicts.Get(key); ok && c.env.Since(v.at) < verdictLifetime {
		return v.state
	}
	return Unknown
}

// A check asks about one peer. Like a lookup it takes the union of several lists, and gives everyone a fixed time.
// A heartbeat that may be the peer's latest ends it at once. An older one may be from before a move, so the other
// witnesses are heard out. The peer is gone only if no fresh one has come, and enough witnesses have said so.
type check struct {
	*Checker
	peer   identity.ID
	asking *rpc.Fanout
	limit  timer.Timer
	done   func(State)
	// lists are the witnesses by each of so many sources. crowds counts the sources that said there are too many to name.
	lists           [][]wire.Contact
	sources, crowds int
	said            map[wire.Contact]testimony
	// newest is the best of the heartbeats that have been shown.
	newest wire.Heartbeat
}

type testimony uint8

const (
	silence testimony = iota
	denial
	// vouching is a real heartbeat that is not fresh by our clock. A clock is wrong, or the witness is replaying it.
	vouching
	// dated is one that is further off. Its owner's clock and ours may each be as far from the witness's as is allowed, so it is no denial.
	dated
	// proof is a fresh heartbeat.
	proof
)

// Check calls done within Limit, and never before it has returned, unless stop is called first.
func (c *Checker) Check(job *rpc.Job, key identity.Key, done func(State)) (stop func()) {
	k := &check{Checker: c, peer: c.env.IDOf(key), done: done, said: map[wire.Contact]testimony{}}
	k.asking, k.limit.Fire = c.ep.Fanout(job, k.review), func() { k.finish(k.judge()) }
	c.env.Reset(&k.limit, Limit)

	route := c.table.Route(k.peer.Position)
	if route.Own > 0 {
		k.sources++
		found := witnessesOf(c.members, k.peer.Position, c.ep.Families)
		addBridges(found, c.members, k.peer.Position, c.ep.Families)
		k.take(found)
	}
	for _, lister := range route.Listers[:min(len(route.Listers), max(listers-route.Own, 0))] {
		k.sources++
		k.asking.Ask(lister, &wire.Who{Position: k.peer.Position}, c.ep.Gauge.Patience(), func(reply *wire.Packet, _ bool) {
			if found, ok := rpc.BodyOf[*wire.Found](reply); ok && found.Whole {
				k.take(found)
			}
		})
	}
	if !k.asking.Waiting() {
		c.env.Reset(&k.limit, 0)
	}
	return k.stop
}

// take asks the witnesses in a list who have not been asked yet. Those who are far off, or beyond its count, are bridges.
// They can show a heartbeat and have no other say, since a liar can become one from anywhere.
func (k *check) take(found *wire.Found) {
	var list []wire.Contact
	bridged := 0
	for i, c := range found.Contacts[:min(len(found.Contacts), wire.MaxWitnesses)] {
		_, asked := k.said[c]
		bridge := i >= int(found.Count) || k.peer.Position.To(c.Position) > k.members.Radius(farthest)
		if bridge {
			bridged++
		}
		if !asked && (bridge && bridged > bridges || !k.ep.Families.Usable[wire.IPOf(c.Addr)] || !k.env.Rules.Allows(c.Addr)) {
			continue
		}
		if !asked && !k.env.HasWorked(c.ID) {
			return // No honest list has such a member.
		}
		if !bridge {
			list = append(list, c)
		}
		if !asked {
			k.ask(c)
		}
	}
	if found.Count > wire.MaxWitnesses {
		k.crowds++
	} else if len(list) > 0 {
		k.lists = append(k.lists, list)
	}
}

func (k *check) ask(witness wire.Contact) {
	wait := k.ep.Gauge.Patience()
	// A member is among its own witnesses. While it is silent, the honest ones are still waiting for it too.
	if witness.Key == k.peer.Key {
		wait += fetchWait
	}
	k.said[witness] = silence
	k.asking.Ask(witness, &wire.Seek{Peer: k.peer}, wait, func(reply *wire.Packet, _ bool) {
		if seen, ok := rpc.BodyOf[*wire.Seen](reply); ok {
			k.hear(witness, seen.Heartbeat)
		}
	})
}

// hear takes what a witness has shown, which may be nothing.
func (k *check) hear(witness wire.Contact, beat wire.Heartbeat) {
	now := agreedNow(k.env)
	off := now.Sub(beat.At).Abs()
	genuine := off <= 2*network.Skew+Lifetime && (beat == k.newest || Verify(k.env, k.peer.Key, beat))
	if genuine {
		k.newest = newer(k.newest, beat, now)
	}
	switch {
	case witness.Key == k.peer.Key, genuine && mayBeLatest(beat, now):
		k.finish(Online)
	case !genuine:
		k.said[witness] = denial
	case off > network.Skew+Lifetime:
		k.said[witness] = dated
	case off > Lifetime:
		k.said[witness] = vouching
	default:
		k.said[witness] = proof
	}
}

// review ends the check once everyone has had their time, unless a late reply could still decide it.
func (k *check) review() {
	if k.asking.Waiting() {
		return
	}
	if state := k.judge(); state != Unknown {
		k.finish(state)
	}
}

// judge goes by the lists, so that a liar's accomplices count only within its own. It takes half of the sources to say
// that the peer is gone, since a few liars may be the only ones whom we hear, and most of each list to vouch for it.
// Even then one denial leaves it unknown, since that may be the one honest witness among replayers.
func (k *check) judge() State {
	if slices.Contains(slices.Collect(maps.Values(k.said)), proof) {
		return Online
	}
	denied, vouched, disputed := 0, 0, false
	for _, list := range k.lists {
		disputed = disputed || k.count(list, denial) > 0
		switch {
		case 2*k.count(list, vouching) > len(list):
			vouched++
		case 3*k.count(list, denial) >= len(list) && k.count(list, denial) > k.count(list, vouching)+k.count(list, dated):
			denied++
		}
	}
	switch {
	case 2*vouched > k.sources && !disputed:
		return Online
	case 2*denied >= k.sources && denied > 2*k.crowds && !k.ep.Strained():
		return Gone
	}
	return Unknown
}

func (k *check) count(list []wire.Contact, t testimony) int {
	return len(slices.DeleteFunc(slices.Clone(list), func(c wire.Contact) bool { return k.said[c] != t }))
}

func (k *check) finish(state State) {
	k.stop()
	newest := newer(k.lastHeartbeat(k.peer.Key), k.newest, agreedNow(k.env))
	k.verdicts.Put(k.peer.Key, verdict{state, newest, k.env.Now()})
	k.done(state)
}

func (k *check) stop() {
	k.asking.Close()
	k.env.Stop(&k.limit)
}
