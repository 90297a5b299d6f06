package lanternway

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/lanternway/lanternway/internal/files"
)

// maxJoinedPeers bounds the addresses that a node keeps from the links that it has been given, beside names.
const maxJoinedPeers = 24

// Join gives a running node the peers in another link to its own network. It is for a node that has lost touch with
// its community, or has lost its store. The peers are kept in the data folder, and the call returns once one has
// answered. If none does, it fails with [ErrTimedOut], and n goes on trying them.
//
// Anyone can make a link. So n takes none of its peers for a founder, and never expects fewer members than before.
// The link's other settings, such as a raise, take a restart. Another network's link fails with [ErrOtherNetwork].
func (n *Node) Join(ctx context.Context, link *Network) error {
	if err := link.file().Check(); err != nil {
		return invalid(err)
	}
	if own := n.Network(); link.ID() != own.ID() {
		return invalid(fmt.Errorf("%w: the link is to %q (%.8s), and this node is in %q (%.8s)",
			ErrOtherNetwork, link.Name, link.ID(), own.Name, own.ID()))
	}
	peers := slices.DeleteFunc(slices.Concat(link.Peers, link.Bootstrap), func(c Contact) bool { return c.Key == n.key })
	if len(peers) == 0 {
		return invalid(errors.New(`the link names nobody, or no peer but this node; ask another member for what "lanternway invite" prints`))
	}
	peers = peers[:min(len(peers), maxJoinedPeers)]

	n.joining.Lock()
	defer n.joining.Unlock()
	if err := n.ended(ctx); err != nil {
		return err
	}
	joined := n.Network()
	joined.Peers = withPeers(joined, peers)
	if link.Members > joined.Members {
		joined.Members, joined.Counted = link.Members, link.Counted
	}
	if err := joined.Write(filepath.Join(n.dir, files.NetworkName)); err != nil {
		return fmt.Errorf("the link's peers cannot be kept in the data folder: %w", err)
	}
	n.joined.Store(joined)
	return n.driver.Join(ctx, n.bootstrap(), peers, link.Members)
}

// withPeers returns a network's Peers and then the given ones, whose addresses replace those of the same keys. Names
// stay, since they follow a peer that moves. Of too many addresses the oldest go.
func withPeers(network *Network, given []Contact) []Contact {
	peers := slices.DeleteFunc(network.Peers, func(old Contact) bool {
		replaces := func(c Contact) bool { return c.Key == old.Key && isNamed(c) == isNamed(old) }
		return slices.ContainsFunc(given, replaces)
	})
	for _, c := range given {
		if !slices.Contains(peers, c) && !slices.Contains(network.Bootstrap, c) {
			peers = append(peers, c)
		}
	}
	excess := len(peers) - maxJoinedPeers
	return slices.DeleteFunc(peers, func(c Contact) bool {
		isSpare := excess > 0 && !slices.Contains(given, c) && !isNamed(c) && c.Key != network.Inviter
		if isSpare {
			excess--
		}
		return isSpare
	})
}

// bootstrap returns all whom n has been given to join through.
func (n *Node) bootstrap() []Contact { return bootstrapOf(n.key, n.given, n.Network()) }

func bootstrapOf(self PeerKey, given []Contact, network *Network) []Contact {
	all := slices.Concat(given, network.Bootstrap, network.Peers)
	return slices.DeleteFunc(all, func(c Contact) bool { return c.Key == self })
}
