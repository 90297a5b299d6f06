package lanternway

import (
	"cmp"
	"context"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway/internal/peer"
)

// DefaultLifetime is how long a record lives, unless its offer or its network
// says otherwise.
const DefaultLifetime = 24 * time.Hour

// An Offer says where some content can be had, and for how long. The zero Offer
// names the node's own address and stands until it is withdrawn.
type Offer struct {
	// Addresses are where to fetch the content. In one such as
	// /ip4/0.0.0.0/tcp/6881, the node fills in its public IP address.
	Addresses []multiaddr.Multiaddr
	// Lifetime runs from a second to the network's maximum. Zero means the default.
	Lifetime time.Duration
	// Once lets the record expire. Otherwise the node renews it, across
	// restarts too, until it is withdrawn.
	Once bool
}

// Saved is a record, with the receipts that show it to be saved.
type Saved struct {
	Record
	Receipts []Receipt
	// Cost is what the node had sent and received for the publish when it ended.
	// It is set even if the publish failed.
	Cost Traffic
}

// Provide publishes that this node has the content with the given key, in place
// of anything that it said before. It returns once the record is saved, which
// usually takes a second or two, and fails with [ErrNotSaved] within a minute.
//
// If ctx ends first, the publish goes on. Unless offer.Once is set, the node
// also keeps trying after ErrNotSaved.
func (n *Node) Provide(ctx context.Context, key Key, offer Offer) (Saved, error) {
	in := peer.Intent{Lifetime: cmp.Or(offer.Lifetime, min(DefaultLifetime, n.network.MaxLifetime)), Renew: !offer.Once}
	for _, a := range offer.Addresses {
		in.Addresses = append(in.Addresses, a.Bytes())
	}
	return n.publish(ctx, key, in)
}

// Withdraw ends this node's record for key. A withdrawal is a version like any
// other, and is saved in the same way.
func (n *Node) Withdraw(ctx context.Context, key Key) (Saved, error) {
	return n.publish(ctx, key, peer.Intent{Withdraw: true})
}

func (n *Node) publish(ctx context.Context, key Key, in peer.Intent) (saved Saved, err error) {
	in.Label = key.Multihash()
	if in.Key, err = key.providers(); err != nil {
		return saved, err
	}
	result := n.driver.Publish(ctx, in)
	if saved.Cost = Traffic(result.Cost); result.Err != nil {
		return saved, result.Err
	}
	saved.Record = recordFrom(result.Records[0])
	for _, rc := range result.Receipts {
		saved.Receipts = append(saved.Receipts, Receipt{rc.Peer, rc.Signature})
	}
	return saved, nil
}
