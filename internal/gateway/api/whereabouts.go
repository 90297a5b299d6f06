package api

import (
	"context"
	"net/http"
	"net/netip"

	"github.com/lanternway/lanternway"
)

const whereaboutsPath = "/v1/whereabouts"

// Whereabouts is what a program must know to fetch from strangers as the node's user wants it. Unlike a [Status], it
// can be had while the node mints.
type Whereabouts struct {
	// Peer is the node's key. It is zero while a light client answers.
	Peer      lanternway.PeerKey `json:"peer,omitzero"`
	Private   bool               `json:"private"`
	Interface string             `json:"interface,omitempty"`
	// Public has the IP addresses at which others see this machine. A light client learns them by its first lookup.
	Public []netip.Addr `json:"public"`
}

// Whereabouts returns those of the node, or of the light client that answers for it.
func (c *Client) Whereabouts(ctx context.Context) (Whereabouts, error) {
	return call[Whereabouts](ctx, c, request{method: http.MethodGet, path: whereaboutsPath})
}

func (h *handlers) whereabouts(w http.ResponseWriter, _ *http.Request) error {
	here := whereaboutsOf(h.node)
	here.Peer = h.node.Key()
	send(w, here)
	return nil
}

// whereaboutsOf leaves out the key, which means nothing for a light client.
func whereaboutsOf(node *lanternway.Node) Whereabouts {
	public := each(node.PublicAddresses(), func(at lanternway.PublicAddress) netip.Addr { return at.IP })
	return Whereabouts{Private: node.Network().Private, Interface: node.Interface(), Public: public}
}
