// Package lease is how the gateways publish for other programs. A lease is one program's word that it has some
// content. It runs out unless the program keeps asking, so a program that vanishes is soon forgotten.
//
// Leases live in the node's ledger, which keeps their records true after a failure, a move, a sleep or a restart. Each
// door is the one writer of its own word there, so a program ends only its own lease and the user's offer stands apart.
// A withdrawal by the user ends all leases that were taken before it. This package has no file of its own.
package lease

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/dht/publish"
	"github.com/lanternway/lanternway/internal/record"
)

const (
	// MaxTorrents and MaxPins are how many keys may have leases through the tracker, and through the router.
	MaxTorrents, MaxPins = 50_000, 250_000
	// MaxClients and MaxPeers are how many programs may hold a lease on one key through each. Readers pass on that many
	// addresses of one owner, so each program gets at least one.
	MaxClients, MaxPeers = 4, 8
	// AnnounceLifetime is the longest that a lease through the tracker lasts.
	AnnounceLifetime = 40 * time.Minute
)

var (
	// ErrFull means that a door has as many keys as it may.
	ErrFull = errors.New("too many records")

	// ErrCrowded means that as many other programs have a lease on a key as may.
	ErrCrowded = errors.New("too many programs provide this key")

	// ErrLeftOut means that a key's record has no room for any of a lease's addresses.
	ErrLeftOut = fmt.Errorf("%w: this node's other addresses under the key fill its record; provide it with fewer", lanternway.ErrNotSaved)

	// ErrOvertaken means that a program has since said something else of a key, which stands.
	ErrOvertaken = errors.New("a later call has taken the place of this one")

	// ErrSuspended means that a lease is kept, and is not published until its source has a permit again.
	ErrSuspended = errors.New("the program's leases are suspended")

	errNoAddress = fmt.Errorf("%w: %w", lanternway.ErrNotSaved, publish.ErrNoAddress)
	errEnded     = fmt.Errorf("%w: it was withdrawn meanwhile", lanternway.ErrNotSaved)
)

// A Door is a way in for programs. Each has its own room, so nothing done at one harms what came through another.
type Door string

// The doors.
const (
	Router  Door = "router"
	Tracker Door = "tracker"
	Shares  Door = "shares"
	// Visitors is the public tracker's. It bounds its own keys, by the pace at which it takes leases.
	Visitors Door = "visitors"
)

func (d Door) writer() record.Writer {
	switch d {
	case Router:
		return record.Router
	case Shares:
		return record.Share
	case Visitors:
		return record.Visitors
	}
	return record.Tracker
}

func (d Door) maxClients() int {
	if d == Router {
		return MaxPeers
	}
	return MaxClients
}

// A Lease is one program's word that it has some content.
type Lease struct {
	Door Door `json:"door"`
	// Client tells apart the programs at a door.
	Client    string                `json:"client"`
	Addresses []multiaddr.Multiaddr `json:"addresses"`
	// Partial says that the program has only some of the content.
	Partial bool `json:"partial,omitempty"`
	// Public says that a torrent has been announced to a URL which is not for one that may be private.
	Public bool `json:"-"`
	// Shaken says that the program has taken a handshake by TCP for it, so that a refusal is news.
	Shaken bool `json:"-"`
	// OnLoopback says that it listens there too, at the port of At.
	OnLoopback bool `json:"-"`
	// Unanswered says that the program's last call has failed, after which it may stay away for longer than Lifetime.
	// Mute says that it will not call again.
	Unanswered, Mute bool `json:"-"`
	// Lifetime does not count the time for which the machine sleeps. It may be longer than a record's.
	Lifetime time.Duration `json:"lifetime"`
	// Slack spares a publish: a lease that the program has already will do, if it
	// ends less than this much too soon.
	Slack time.Duration `json:"-"`
	// Place is that of the request which asked for it, as from [door.PlaceOf], or zero if its door keeps no order.
	Place uint64 `json:"-"`
	// Program and At are what the client calls itself and where it listens, if the door knows.
	Program string         `json:"program,omitempty"`
	At      netip.AddrPort `json:"at,omitzero"`
	// Source names the evidence on which the lease is published, as in [Table.Permit]. An empty one needs none.
	Source string `json:"source,omitempty"`
	// Gone are clients that have ended, whose leases on the key go behind the others.
	Gone []string `json:"-"`
	// Kept are sources that a lease stays under, if this only renews it.
	Kept []string `json:"-"`
}

// Held is a lease in a Table.
type Held struct {
	Lease
	Key   lanternway.Key `json:"-"`
	Since time.Time      `json:"since"`
	Until time.Time      `json:"until"`
	// Carried is by how much Until has been put off since the program last asked.
	Carried time.Duration `json:"carried,omitempty"`
	// Standing is the door's note of whether the program has borne the lease out. It is forgotten at a restart.
	Standing Standing `json:"-"`
	// Inherited says that the lease was made of an earlier release's offer, which may as well have been the user's.
	Inherited bool `json:"inherited,omitempty"`

	// earlier is as in a [ledger.Offer].
	earlier bool
	// round is that of [Table.EndSilent] in which the program last asked. It is 0 after a restart.
	round int32
	// quiet counts the rounds of silence before that one, which outlast a restart.
	quiet int32
	// stopped is when the program ended a lease that lingers, as in [Table.ReleaseSoon], in Unix milliseconds.
	stopped int64
}

// A Standing says what a door has found out about a lease.
type Standing uint8

// The standings.
const (
	Unchecked Standing = iota
	Confirmed
	Doubted
)

// heard returns when h's program last asked for it.
func (h Held) heard() time.Time { return h.Until.Add(-h.Carried - h.Lifetime) }

func (l Lease) same(other Lease) bool {
	return l.Source == other.Source && l.Partial == other.Partial && sameAddresses(l.Addresses, other.Addresses)
}

// A note is what the ledger keeps on disk for a lease, beside what it goes by itself. A memo is kept only in memory.
type (
	note struct {
		Program string         `json:"program,omitempty"`
		At      netip.AddrPort `json:"at,omitzero"`
		// Age is how long the client had held the lease when it last asked. Unlike a date, a sleep leaves it true.
		Age        time.Duration `json:"age,omitempty"`
		Inherited  bool          `json:"inherited,omitempty"`
		Stopped    int64         `json:"stopped,omitempty"`
		Quiet      int32         `json:"quiet,omitempty"`
		Public     bool          `json:"public,omitempty"`
		Unanswered bool          `json:"unanswered,omitempty"`
		Mute       bool          `json:"mute,omitempty"`
		Shaken     bool          `json:"shaken,omitempty"`
		OnLoopback bool          `json:"on_loopback,omitempty"`
	}
	memo struct {
		standing Standing
		round    int32
		place    uint64
	}
)

func offersOf(leases []Held) (offers []ledger.Offer) {
	for _, h := range leases {
		n := note{
			h.Program, h.At, h.heard().Sub(h.Since), h.Inherited, h.stopped, h.quiet, h.Public, h.Unanswered, h.Mute,
			h.Shaken, h.OnLoopback,
		}
		text, _ := json.Marshal(n) // Plain data cannot fail.
		offers = append(offers, ledger.Offer{
			Addresses: binaryOf(h.Addresses), Lifetime: h.Lifetime, Until: max(h.Until.UnixMilli(), 1),
			Client: h.Client, Source: h.Source, Partial: h.Partial, Carried: h.Carried, Inherited: h.Inherited,
			Earlier: h.earlier, Note: string(text), Memo: memo{h.Standing, h.round, h.Place},
		})
	}
	return offers
}

// leasesIn returns those that a row has through a door, whether or not they have run out, the oldest first.
func leasesIn(row *ledger.Row, d Door) (leases []Held) {
	key, _ := lanternway.KeyFromMultihash(row.Label)
	for _, o := range row.Word(d.writer()).Offers {
		var n note
		_ = json.Unmarshal([]byte(o.Note), &n) // One that is known only from a record has none.
		m, _ := o.Memo.(memo)
		h := Held{
			Lease: Lease{
				Door: d, Client: o.Client, Addresses: multiaddrsOf(o.Addresses), Partial: o.Partial,
				Lifetime: o.Lifetime, Place: m.place, Program: n.Program, At: n.At, Source: o.Source,
			},
			Key: key, Until: time.UnixMilli(o.Until), Carried: o.Carried, Standing: m.standing, Inherited: n.Inherited,
		}
		h.Since, h.round, h.stopped = h.heard().Add(-n.Age), m.round, n.Stopped
		h.quiet, h.Public, h.Unanswered, h.earlier = n.Quiet, n.Public, n.Unanswered, o.Earlier
		h.Mute, h.Shaken, h.OnLoopback = n.Mute, n.Shaken, n.OnLoopback
		if o.Note == "" {
			leases = append(leases, byClient(h)...)
		} else {
			leases = append(leases, h)
		}
	}
	return leases
}

// byClient takes what is known only from a record, and gives each program its part, so that it can end or replace that.
func byClient(all Held) (leases []Held) {
	for _, a := range all.Addresses {
		client := clientAt(all.Door, a)
		at := slices.IndexFunc(leases, isClient(client))
		if at < 0 {
			one := all
			one.Client, one.Addresses = client, nil
			at, leases = len(leases), append(leases, one)
		}
		leases[at].Addresses = append(leases[at].Addresses, a)
	}
	return leases
}

func isClient(client string) func(Held) bool { return func(h Held) bool { return h.Client == client } }

func recordKey(key lanternway.Key) record.Key { return record.ProvidersOf(key.Multihash()) }
