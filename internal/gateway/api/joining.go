package api

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"github.com/lanternway/lanternway"
)

// An Invitation is what a newcomer needs.
type Invitation struct {
	// Link has the whole network file, and the Peers.
	Link string `json:"link"`
	// Peers are those that have just answered or, if none has, those that the node was given, as KEY@host:port.
	Peers []string `json:"peers"`
	// Warnings say why the link may stop working.
	Warnings []string `json:"warnings,omitempty"`
}

// Invite returns an invitation to the node's network. host is as for [lanternway.Node.Invite].
func (c *Client) Invite(ctx context.Context, host string) (Invitation, error) {
	return call[Invitation](ctx, c, request{method: http.MethodGet, path: "/v1/invitation?host=" + url.QueryEscape(host)})
}

func (h *handlers) invite(w http.ResponseWriter, r *http.Request) error {
	network, err := h.node.Invite(r.Context(), r.URL.Query().Get("host"))
	if err != nil {
		return err
	}
	link, err := network.Link()
	if err == nil {
		send(w, Invitation{link, each(network.Peers, lanternway.Contact.String), dependsOnOneAddress(network)})
	}
	return err
}

// objections reports the bootstrap peers who say that the node does not belong with them. Anyone can say so, and so it is
// stated as a fact only if most of them do, and at least two. Less than that is mentioned only while nothing else is known.
func objections(p patient) *Finding {
	o := p.Objections
	said, f := o.Network, &Finding{
		"other-network", levelProblem, "This is the wrong network", "of another network",
		"Get a new link or network file from a member. If the file was edited, undo that: its first settings are what make it this network.",
	}
	if o.Older > said {
		said, f = o.Older, &Finding{
			"other-version", levelProblem, "This release is too new for the network", "on an earlier version of the protocol",
			"Ask your community to upgrade. To go back to its release meanwhile, you need your backup from before the upgrade: " +
				"an earlier release cannot read this data folder. Do not delete the folder, even if that release says to.",
		}
	}
	if o.Newer > said {
		said, f = o.Newer, &Finding{
			"other-version", levelProblem, "This release is too old for the network", "on a later version of the protocol",
			"Install the latest release of Lanternway. The node keeps its identity and its records.",
		}
	}
	switch joined := p.Role != lanternway.Joining; {
	case said >= 2 && 2*said > o.Asked && !(joined && f.Code == "other-network"):
		f.Detail = fmt.Sprintf("%d of its %d bootstrap peers say that they are %s. The node keeps trying them.", said, o.Asked, f.Detail)
		if joined {
			f.Level = levelWarning
		}
	case said > 0 && !joined:
		f.Code, f.Level, f.Title = "objection", levelWarning, "A peer turns this node away"
		f.Detail = fmt.Sprintf("Bootstrap peers that say that they are %s: %d of %d. That may be a lie, so the node keeps trying.", f.Detail, said, o.Asked)
	default:
		return nil
	}
	return f
}

func outdated(p patient) *Finding {
	if !p.Outdated {
		return nil
	}
	return &Finding{
		"outdated", levelWarning, "The network file is out of date",
		"Most members have one that raises the difficulty. From the date in it they will not count this node as a member. " +
			"It can still publish and look up.",
		"Get a new link or network file from a member, and start the node with it. It keeps its key and its records.",
	}
}
