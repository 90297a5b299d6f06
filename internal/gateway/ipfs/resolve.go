package ipfs

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/vet"
)

const (
	// resolveTime is how long an answer waits for name servers, which may be a stranger's.
	resolveTime = 2 * time.Second
	// maxQuestions is how many times the resolver is asked for one record.
	maxQuestions = 4
)

// A resolver replaces the first name in an address, as a madns.Resolver does.
type resolver interface {
	Resolve(context.Context, multiaddr.Multiaddr) ([]multiaddr.Multiaddr, error)
}

// dialable returns records with only such addresses as a program may be sent to.
//
// A DNS name is not one, since its owner can point it at the reader's LAN at any moment. So the node resolves it,
// and passes on the IP addresses that are safe. A provider that is left with none is still given by its peer ID.
func (rt *Router) dialable(ctx context.Context, records []lanternway.Record) []lanternway.Record {
	ctx, cancel := context.WithTimeout(ctx, resolveTime)
	defer cancel()
	records = slices.Clone(records)
	var all sync.WaitGroup
	for i, r := range records {
		all.Go(func() {
			safe := rt.resolved(ctx, r.Addresses)
			reachable := peerIDsIn(safe)
			isReachable := func(id multiaddr.Multiaddr) bool { return slices.ContainsFunc(reachable, id.Equal) }
			records[i].Addresses = append(safe, slices.DeleteFunc(peerIDsIn(r.Addresses), isReachable)...)
		})
	}
	all.Wait()
	return records
}

// resolved also follows the names that a /dnsaddr stands for.
func (rt *Router) resolved(ctx context.Context, addresses []multiaddr.Multiaddr) (safe []multiaddr.Multiaddr) {
	queue, questions := slices.Clone(addresses), 0
	for ; len(queue) > 0; queue = queue[1:] {
		switch a := queue[0]; {
		case vet.Safe(rt.rules, a):
			safe = append(safe, a)
		case vet.HasPublicName(a) && questions < maxQuestions:
			questions++
			found, _ := rt.resolver.Resolve(ctx, a) // A name that does not resolve leads nowhere.
			queue = append(queue, found[:min(len(found), maxPerOwner)]...)
		}
	}
	return safe
}

// peerIDsIn returns the /p2p/ endings of addresses.
func peerIDsIn(addresses []multiaddr.Multiaddr) (endings []multiaddr.Multiaddr) {
	for _, a := range addresses {
		if rest, id := splitPeerID(a); id != "" && !slices.ContainsFunc(endings, a[len(rest):].Equal) {
			endings = append(endings, a[len(rest):])
		}
	}
	return endings
}
