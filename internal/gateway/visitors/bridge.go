package visitors

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/multiformats/go-multiaddr"
	"golang.org/x/time/rate"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/driver"
	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/internal/gateway/tracker"
	"github.com/lanternway/lanternway/internal/gateway/vet"
	"github.com/lanternway/lanternway/internal/gateway/visitors/swarms"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

const (
	// The node syncs one swarm a second for each capPerSync of its upload cap, which takes under half of that.
	// mostSyncs is for a node without a cap, and keeps 24,000 swarms published.
	capPerSync, mostSyncs = 100_000, 40
	// New swarms that are synced at once have a budget of their own, which is one in firstShare of that.
	firstShare, firstBurst = 4, 64
	// The members of blocked owners are dropped once in dropRounds.
	dropRounds = 4
)

// Node is what a Tracker needs of a [lanternway.Node].
type Node interface {
	Key() lanternway.PeerKey
	Network() *lanternway.Network
	Now() time.Time
	Status() lanternway.Status
	BlockedTags() map[record.Tag]bool
	Find(context.Context, lanternway.Key, lanternway.Query) (lanternway.Answer, error)
}

// Leases is what a Tracker needs of a [lease.Table].
type Leases interface {
	Hold(lanternway.Key, lease.Lease) (*lease.Outcome, time.Duration, error)
	Release(key lanternway.Key, d lease.Door, client string) bool
}

// A bridge syncs swarms with the network. Nothing that visitors do makes it go faster than its two budgets.
type bridge struct {
	ctx    context.Context //nolint:containedctx // It ends the syncs, which no caller waits for.
	node   Node
	leases Leases
	table  *swarms.Table
	rules  network.Rules
	first  *rate.Limiter
	// A sample lasts for lifetime, and is replaced after refresh.
	lifetime, refresh time.Duration
	// credit is the part of a sync that the last round has left over.
	credit float64
	// swept is when the last round ended, by the wall clock, which unlike the timers goes on through a sleep.
	swept  time.Time
	rounds int
}

func newBridge(ctx context.Context, node Node, leases Leases, table *swarms.Table) *bridge {
	b := &bridge{ctx: ctx, node: node, leases: leases, table: table, swept: time.Now().Round(0)}
	b.rules = network.Rules{Private: node.Network().Private}
	// The node would renew a sample that outlasts the network's records, and that is in no budget.
	b.lifetime = min(max(node.Network().MaxLifetime, time.Minute), swarms.Interval)
	b.refresh = b.lifetime * 2 / 3
	table.RefreshEvery(b.refresh)
	b.first = rate.NewLimiter(rate.Limit(b.pace()/firstShare), firstBurst)
	return b
}

// pace returns how many swarms a second the node can afford to sync.
func (b *bridge) pace() float64 {
	if limit := b.node.Status().UploadCap; limit > 0 {
		return min(float64(limit)/capPerSync, mostSyncs)
	}
	return mostSyncs
}

// endRound spreads the syncs that are due over the next round, so that the node's other callers meet no burst.
func (b *bridge) endRound() {
	now := time.Now().Round(0)
	b.table.Skip(now.Sub(b.swept) - swarms.Round)
	b.swept = now
	b.rounds++
	if b.rounds%dropRounds == 0 {
		b.table.DropMembers(b.node.BlockedTags())
	}
	pace := b.pace()
	b.first.SetLimit(rate.Limit(pace / firstShare))
	b.credit += pace * swarms.Round.Seconds()
	most := int(b.credit)
	b.credit -= float64(most)
	for i, hash := range b.table.Sweep(most) {
		time.AfterFunc(swarms.Round*time.Duration(i)/time.Duration(most), func() { b.sync(hash) })
	}
}

// lookFirst syncs a new swarm at once, and returns a channel that is closed then. It returns nil if the swarm must
// wait for its turn. Half of the burst is kept for addresses that have begun few swarms.
func (b *bridge) lookFirst(hash swarms.Hash, isModest bool) <-chan struct{} {
	mayTry := isModest || b.first.Tokens() > firstBurst/2
	if !mayTry || !b.first.Allow() {
		return nil
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		b.sync(hash)
	}()
	return done
}

func (b *bridge) sync(hash swarms.Hash) {
	if b.ctx.Err() != nil {
		return
	}
	key := tracker.KeyOf(hash)
	b.publish(key, b.table.BeginSync(hash))
	if members, isNews := b.lookUp(key); isNews {
		b.table.SetMembers(hash, members)
	}
}

// publish does not wait. The ledger keeps trying for as long as the lease lasts.
func (b *bridge) publish(key lanternway.Key, sample swarms.Sample) {
	if len(sample.Peers) == 0 {
		b.leases.Release(key, lease.Visitors, "")
		return
	}
	l := lease.Lease{Door: lease.Visitors, Partial: !sample.HasSeed, Lifetime: b.lifetime}
	l.Slack = max(b.lifetime-b.refresh-time.Minute, 0) // What is left of a lease then lasts until the next sync.
	for _, peer := range sample.Peers {
		l.Addresses = append(l.Addresses, addressOf(peer))
	}
	_, _, _ = b.leases.Hold(key, l) // If the ledger is full, visitors still find each other.
}

func addressOf(peer netip.AddrPort) multiaddr.Multiaddr {
	version := "/ip6/"
	if peer.Addr().Is4() {
		version = "/ip4/"
	}
	return multiaddr.StringCast(fmt.Sprint(version, peer.Addr(), "/tcp/", peer.Port()))
}

// lookUp returns a swarm's members. A lookup that has failed without finding any is no news.
func (b *bridge) lookUp(key lanternway.Key) (members swarms.Members, isNews bool) {
	answer, err := b.node.Find(driver.AsGuest(b.ctx), key, lanternway.Query{Limit: tracker.MaxPeers})
	now, ours := b.node.Now(), [][]byte(nil)
	members.Left, members.Owners = map[netip.AddrPort]time.Duration{}, map[netip.AddrPort][]record.Tag{}
	for _, r := range slices.Concat(answer.Records, lanternway.Unconfirmed(err)) {
		signed, err := record.Parse(string(r.Signed))
		if err != nil {
			continue
		}
		if r.Owner == b.node.Key() {
			ours = signed.VisitorsLeft(now)
		}
		noteClients(members, signed, now)
	}
	// The table knows better than our last sample who is still there.
	isMember := func(l vet.Lead) bool {
		isIt := func(address []byte) bool { return bytes.Equal(address, l.Address.Bytes()) }
		return l.Owner != b.node.Key() || !slices.ContainsFunc(ours, isIt)
	}
	var doubt error
	members.Seeds, members.Downloaders, doubt = tracker.PeersOf(b.rules, answer, err, isMember)
	members.IsSettled = doubt == nil
	return members, members.IsSettled || len(members.Seeds)+len(members.Downloaders) > 0
}

// noteClients raises the time of each client in r to that for which r offers it, and notes r's owner for it.
func noteClients(members swarms.Members, r record.Record, now time.Time) {
	for _, claim := range r.Claims() {
		lasts := r.Expires().Sub(now)
		if !claim.Until.IsZero() {
			lasts = min(lasts, claim.Until.Sub(now))
		}
		for _, binary := range r.IPs().FillAll([]record.Claim{claim}) {
			if address, err := multiaddr.NewMultiaddrBytes(binary); err == nil {
				at := lease.Endpoint(address)
				members.Left[at] = max(members.Left[at], lasts)
				members.Owners[at] = slices.Compact(append(members.Owners[at], r.Version().Owner))
			}
		}
	}
}
