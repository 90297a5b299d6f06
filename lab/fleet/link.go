//go:build linux

package fleet

import (
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/lab/plan"
)

// given is what a peer is told of the network when it starts.
type given struct {
	files.Network
	// bare says that it gets no link, but only the network's file and the Peers.
	bare bool
}

// givenAt returns what the peer of a Start step is given. The lab writes each link as `lanternway invite` would, since
// the inviter may be on another machine, and the simulator must be able to give the same.
func (f *fleet) givenAt(start plan.Step) given {
	invitation := f.Boot(start).Invitation
	g := given{Network: files.Network{Rules: f.rules, Members: invitation.Members}, bare: invitation.Bare}
	for _, c := range f.bootstrap(start) {
		g.Peers = append(g.Peers, files.Contact{Key: c.Key, Host: c.Addr.Addr().String(), Port: c.Addr.Port()})
	}
	if g.Members > 0 {
		g.Counted = plan.CountedAt(f.run.Epoch.Add(start.At))
	}
	if invitation.Inviter != plan.Nobody {
		g.Inviter = f.keys[invitation.Inviter]
	}
	return g
}

// arguments returns those with which `lanternway node` is told of g.
func (g given) arguments(networkFile string) ([]string, error) {
	if !g.bare {
		link, err := g.Link()
		return []string{link}, err
	}
	args := []string{"--network", networkFile}
	for _, c := range g.Peers {
		args = append(args, "--bootstrap", c.String())
	}
	return args, nil
}
