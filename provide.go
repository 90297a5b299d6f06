package lanternway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/publish"
	"github.com/lanternway/lanternway/internal/driver"
	"github.com/lanternway/lanternway/internal/record"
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
	// With [ErrObstructed] there are Receipts too, from the key's other homes. A library's record that went with others
	// has those of all its signers, the closest first.
	Receipts []Receipt
	// Cost is what the node had sent and received for the publish when it ended.
	// It is set even if the publish failed.
	Cost Traffic
	// Attacked says that fake peers crowd around the key. A record that is saved all
	// the same has copies beyond their reach. It too is set if the publish failed.
	Attacked bool
}

// Provide publishes that this node has the content with the given key, in place
// of anything that it said before. It returns once the record is saved, which
// usually takes a second or two, and fails with [ErrNotSaved] within a minute.
// So it does if none of the offer's addresses can be filled in, or peers refuse the node's clock.
// In a network too small to save anything it returns at once, also with [ErrFewHolders].
//
// If ctx ends first, the publish goes on. Unless offer.Once is set, the node
// also keeps trying after ErrNotSaved. If it is set, the node keeps
// to whatever it offered before, unless the error is also ErrFewHolders or [ErrNotUndone].
func (n *Node) Provide(ctx context.Context, key Key, offer Offer) (Saved, error) {
	return n.publish(ctx, key, n.intent(offer))
}

// Withdraw ends this node's record for key. A withdrawal is a version like any
// other, and is saved in the same way.
func (n *Node) Withdraw(ctx context.Context, key Key) (Saved, error) {
	return n.publish(ctx, key, dht.Intent{Withdraw: true})
}

// ProvideAll hands the node many keys, and returns once they are on its disk.
// The node publishes them in the background, neighbours together and within half
// of its upload cap, and tries each until it is saved, across restarts too.
// [Node.Progress] tells how far it has come.
//
// Keys that have been given the same offer since the node started cost nothing, so a call
// that was cut short can simply be made again. With offer.Once each gets a whole new lifetime.
func (n *Node) ProvideAll(ctx context.Context, keys []Key, offer Offer) error {
	return n.entrust(ctx, keys, n.intent(offer))
}

// WithdrawAll is to Withdraw as ProvideAll is to Provide.
func (n *Node) WithdrawAll(ctx context.Context, keys []Key) error {
	return n.entrust(ctx, keys, dht.Intent{Withdraw: true})
}

// Progress returns the state of those keys that the node provides or has lately
// withdrawn, and Status.Queued.
func (n *Node) Progress(keys []Key) (known []Publication, queued int) {
	for stride := range slices.Chunk(keys, publish.Stride) {
		var owned []dht.Owned
		n.driver.Inspect(func(p *dht.Peer, _ time.Time) {
			for _, key := range stride {
				if o, ok := p.Owns(record.ProvidersOf(key.Multihash())); ok {
					owned = append(owned, o)
				}
			}
		})
		known = append(known, n.publicationsFrom(owned)...)
	}
	n.driver.Inspect(func(p *dht.Peer, _ time.Time) { queued = p.Queued() })
	return known, queued
}

// Ledger is for this module's gateways, which keep their leases there. It is not part of the stable API.
func (n *Node) Ledger() driver.Ledger { return n.driver.Ledger() }

func (n *Node) intent(offer Offer) dht.Intent {
	in := dht.Intent{Lifetime: n.lifetime(offer.Lifetime), Renew: !offer.Once}
	for _, a := range offer.Addresses {
		in.Addresses = append(in.Addresses, a.Bytes())
	}
	return in
}

func (n *Node) lifetime(asked time.Duration) time.Duration {
	return cmp.Or(asked, min(DefaultLifetime, n.network.MaxLifetime))
}

func (n *Node) entrust(ctx context.Context, keys []Key, in dht.Intent) (err error) {
	// A call that is refused as bad input must have changed nothing, and the strides take effect one by one.
	if slices.Contains(keys, Key{}) {
		_, err := under(Key{}, in)
		return err
	}
	taken := 0
	for stride := range slices.Chunk(keys, publish.Stride) {
		intents := make([]dht.Intent, len(stride))
		for i, key := range stride {
			if intents[i], err = under(key, in); err != nil {
				return err
			}
		}
		if err := n.driver.Entrust(ctx, intents); taken > 0 && errors.Is(err, ErrInvalid) {
			return fmt.Errorf("%w: only the first %d keys were taken: %s", ErrNotSaved, taken, err.Error())
		} else if errors.Is(err, ErrDisk) {
			return fmt.Errorf("%w; the first %d keys were taken, and up to %d more may still be published", err, taken, len(stride))
		} else if err != nil {
			return err
		}
		taken += len(stride)
	}
	return nil
}

// under returns in as said under key.
func under(key Key, in dht.Intent) (_ dht.Intent, err error) {
	in.Label = key.Multihash()
	in.Key, err = key.providers()
	return in, err
}

func (n *Node) publish(ctx context.Context, key Key, in dht.Intent) (saved Saved, err error) {
	if in, err = under(key, in); err != nil {
		return saved, err
	}
	return n.say(ctx, in)
}

func (n *Node) say(ctx context.Context, in dht.Intent) (saved Saved, err error) {
	result := n.driver.Publish(ctx, in)
	n.generations.outdate(in.Key) // Even one that is not saved may be found.
	saved.Cost, saved.Attacked = Traffic(result.Cost), result.Attacked
	if len(result.Records) > 0 {
		saved.Record = recordFrom(result.Records[0])
	}
	saved.Receipts = receiptsFrom(result.Receipts)
	return saved, result.Err
}

// onSaved returns Config.OnSaved as the core takes it.
func (cfg Config) onSaved() func(record.Record, []record.Receipt) {
	if cfg.OnSaved == nil {
		return nil
	}
	return func(r record.Record, receipts []record.Receipt) {
		cfg.OnSaved(Saved{Record: recordFrom(r), Receipts: receiptsFrom(receipts)})
	}
}

func receiptsFrom(receipts []record.Receipt) (public []Receipt) {
	for _, rc := range receipts {
		public = append(public, Receipt{rc.Peer, rc.Signature, rc.Lot})
	}
	return public
}
