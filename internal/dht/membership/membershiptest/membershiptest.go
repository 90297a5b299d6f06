// Package membershiptest gives the nodes of a test network their lists, without any gossip.
package membershiptest

import (
	"net/netip"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// Announce returns an announcement of node's in its present epoch.
func Announce(node *rpctest.Node) wire.Announcement {
	var addrs [2]netip.AddrPort
	addrs[wire.IPOf(node.Addr)] = node.Addr
	e := node.Env
	a, _ := membership.NewChain(e.Network, e.Keys, e.Self, addrs, membership.EpochAt(node.Position, e.Now())).At(e.Now())
	return a
}

// A Grid is the members of a network. Their announcements are good for at least 20 minutes.
type Grid struct {
	all   []wire.Announcement
	zones map[keyspace.Range]membership.Roster
}

// NewGrid announces members.
func NewGrid(members []*rpctest.Node) *Grid {
	g := &Grid{zones: map[keyspace.Range]membership.Roster{}}
	for _, node := range rpctest.Closest(0, members) {
		g.all = append(g.all, Announce(node))
	}
	return g
}

// Settle returns the lists and the address book that node would have long after joining.
// It need not be a member.
func (g *Grid) Settle(node *rpctest.Node) (*membership.Members, *membership.Book) {
	size := float64(len(g.all))
	shape := membership.ShapeFor(size)
	within := node.Position.Subtree(shape.ZoneBits)
	zone, known := g.zones[within]
	if !known {
		zone = g.roster(within.Has)
		g.zones[within] = zone
	}
	column := g.roster(func(p keyspace.Point) bool {
		return shape.ZoneBits > 0 && membership.SameColumn(p, node.Position, shape.ColumnBits)
	})

	members := membership.NewMembers(node.Env, &node.Endpoint.Families)
	book := membership.NewBook(node.Env, members, nil, nil)
	// Gossip and joining get a clock that nobody advances, so they send nothing.
	idle := *node.Env
	idle.Clock = timer.NewClock(idle.Now())
	membership.NewJoiner(&idle, node.Endpoint, membership.NewGossip(&idle, node.Endpoint, members, book), nil).Assume(size, zone.Clone(), column)
	return members, book
}

func (g *Grid) roster(has func(keyspace.Point) bool) membership.Roster {
	var picked []wire.Announcement
	for i := range g.all {
		if has(g.all[i].Position) {
			picked = append(picked, g.all[i])
		}
	}
	return membership.NewRoster(picked)
}
