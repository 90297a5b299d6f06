package lanternway

import (
	"context"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
)

// Missing returns the members for whom n waits. They may have saved records while it was off, so it does not say that
// a key has nothing until they are back.
func (n *Node) Missing() (members []PeerKey) {
	n.driver.Inspect(func(p *dht.Peer, _ time.Time) { members = p.Missing() })
	return members
}

// Forget says that a member and its disk are gone for good, so that n stops waiting for it. If that is not true,
// n may give older versions or [ErrNotFound] for what the member has saved. It returns once the word is on disk.
//
// It fails with [ErrInvalid] for a member that answers or that n does not know, and is void once the member is heard
// again. A node that has replaced its community's only member has no more doubt once it has forgotten that one. A
// founder that has lost its store cannot name its members, and n's own key stands for them: the community begins anew.
func (n *Node) Forget(ctx context.Context, member PeerKey) error { return n.driver.Forget(ctx, member) }
