package lanternway

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/netip"

	"github.com/lanternway/lanternway/internal/dht/intro"
	"github.com/lanternway/lanternway/internal/dht/ledger"
)

// ErrUnreachable means that the routers or the IP versions of two nodes leave no way between them. See [Obstacle].
var ErrUnreachable = intro.ErrUnreachable

// A Caller is another member's program that has been introduced. It wants one of this node's keys, and is dialling.
// A program behind a router should dial Addr at once, by UDP and from the port at which it listens.
type Caller struct {
	Key  Key
	Peer PeerKey
	// Addr has an IP address at which Peer has just answered this node, and a port that it has named.
	Addr netip.AddrPort
}

// Introduce tells an owner of key that a program wants it, which listens at port at this node's public address.
// The program should dial the addresses in the owner's record as soon as this returns, by UDP and from that port.
//
// It returns within five seconds, and fails with [ErrUnreachable] or [ErrTimedOut]. Success means that the owner's node
// has answered, and says nothing of what that does about it.
func (n *Node) Introduce(ctx context.Context, owner PeerKey, key Key, port uint16) error {
	under, err := key.providers()
	if err != nil {
		return err
	}
	if port == 0 || owner == n.key {
		return invalid(errors.New("an introduction takes a port, and an owner other than this node"))
	}
	err = n.driver.Introduce(ctx, intro.Request{Peer: owner, Key: under, Port: port})
	if errors.Is(err, intro.ErrUnanswered) {
		return fmt.Errorf("%w: %w", ErrTimedOut, err)
	}
	return err
}

// Callers yields those who are introduced after this call, until ctx ends or n is closed. It leaves out blocked peers,
// and keys under which n has no live record. They come at no more than five a second after a burst.
func (n *Node) Callers(ctx context.Context) iter.Seq[Caller] {
	arrivals := n.driver.Arrivals(ctx)
	return func(yield func(Caller) bool) {
		for a := range arrivals {
			var multihash []byte
			_ = n.driver.Ledger().Use(func(b ledger.Book) { multihash = b.Row(a.Key).Label }) // A closed node has no keys.
			key, err := KeyFromMultihash(multihash)
			if err != nil || n.blocked.Has(a.Caller) {
				continue
			}
			if !yield(Caller{Key: key, Peer: a.Caller, Addr: a.Program}) {
				return
			}
		}
	}
}
