package egress

import (
	"os"
	"slices"

	"github.com/lanternway/lanternway/internal/host/routes"
)

// A gap is an IP version in which peers have seen the node outside a tunnel that it used in the other. The node forgets
// that address at a start and when the machine takes a new one, and tells of it again as soon as peers answer. Whatever
// was published in between would then lead to the home.
type gap struct {
	Tunnel string `json:"tunnel"`
	Is6    bool   `json:"ipv6,omitempty"`
}

// noteGap goes only by what peers have shown, since a kill switch may block a route that is still there.
func (s *state) noteGap(v view) {
	for _, e := range v.live() {
		if e.verified && v.tunnel() != "" && v.tunnelOf(e) == "" {
			s.Gap = gap{v.tunnel(), e.public.Is6()}
		}
	}
}

// hides reports whether the machine still goes out through g, at an address that the node does not know.
func (v view) hides(g gap, sys system) (bool, error) {
	isKnown := slices.ContainsFunc(v.exits, func(e exit) bool { return e.public.Is6() == g.Is6 })
	isInIt := g.Tunnel != "" && g.Tunnel == v.tunnel()
	if !isInIt || v.device != "" || isKnown {
		return false, nil
	}
	way, err := sys.way(v.Table, routes.Sender{Is6: g.Is6, User: uint32(os.Geteuid())})
	return way.Link != "" && way.Tunnel == "", err
}
