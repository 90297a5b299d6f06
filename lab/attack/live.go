package attack

import (
	"sync/atomic"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/wire"
)

// Regroup reads the plan's peers again, in a network that the plan did not make.
// No attacker may be driven meanwhile.
func (g *Gang) Regroup(id network.ID) {
	p := g.cfg.Plan
	g.network, g.accomplices, g.honest = id, accomplicesOf(p), honestOf(p)
	g.shape = membership.ShapeFor(float64(p.Scenario.Network.Nodes))
	g.shown = make([]atomic.Pointer[wire.Announcement], len(p.Peers))
}
