// Package intro lets a reader tell a provider behind a router that it wants a key, so that their programs can dial
// each other at the same moment. docs/design/introductions.md has the reasons.
//
// The caller sends a ring to the provider's witnesses, to whom its heartbeats hold a path open, and they pass it on. It
// also rings the provider itself, which opens the caller's own router. The provider calls back, straight to the address
// in the ring, and only then does the caller name the key and its program's port.
//
// So a witness learns neither, and is believed in nothing: a program is sent only to an address that has answered the
// provider itself. One honest witness is enough.
package intro

import (
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// A Request is for an introduction to Peer, on behalf of the program that listens at Port and wants Key.
type Request struct {
	Peer identity.Key
	Key  record.Key
	Port uint16
	// Identity is the program's own key, if it has one.
	Identity identity.Key
}

// An Arrival is a Request as the provider gets it. The caller has shown that it is at the IP address of Program.
type Arrival struct {
	Caller   identity.Key
	Key      record.Key
	Program  netip.AddrPort
	Identity identity.Key
}

// Needs are what an Introducer is made of.
type Needs struct {
	Env      *env.Env
	Endpoint *rpc.Endpoint
	Members  *membership.Members
	Table    *routing.Table
	Finder   lookup.Finder
	Witness  *presence.Witness
	// LastHeartbeat returns a verified heartbeat of a peer's, if one is remembered.
	LastHeartbeat func(identity.Key) wire.Heartbeat
	// Arrived takes each introduction to this peer. The caller never learns what became of it.
	Arrived func(Arrival)
}

// An Introducer plays a peer's three parts: caller, witness and provider.
type Introducer struct {
	Needs
	// calls are the peer's own, by each of their tickets.
	calls    map[uint64]*call
	witness  *witness
	provider *provider
}

// New returns an Introducer. It takes memory for a part only once it has played it.
func New(needs Needs) *Introducer { return &Introducer{Needs: needs} }

// remembered is for how many callers or peers each limit is kept, at least.
const remembered = 256

// A limit lets each of many do something a number of times at once, and then once in every gap.
type limit[K comparable] struct {
	burst   int
	gap     time.Duration
	buckets recent.Map[K, timer.Bucket]
}

func newLimit[K comparable](burst int, gap time.Duration) limit[K] {
	return limit[K]{burst, gap, recent.New[K, timer.Bucket](remembered)}
}

func (l *limit[K]) allows(now time.Time, who K) bool {
	bucket, _ := l.buckets.Get(who)
	allowed := bucket.Owed(now) <= time.Duration(l.burst-1)*l.gap
	if allowed {
		bucket.Spend(now, l.gap)
	}
	l.buckets.Put(who, bucket) // One who keeps trying is never the one to be forgotten.
	return allowed
}

// One caller may ring a provider so often, and a crowd of them so often. A witness passes on no more, and a
// provider tells its programs of no more.
const (
	callerBurst, callerGap = 8, 2 * time.Second
	crowdBurst, crowdGap   = 64, 200 * time.Millisecond
)
