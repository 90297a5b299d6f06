package tracker

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway"
)

// This file decides which of two clients that are introduced dials first. journal/introductions.md has the traces.
//
// Transmission repeats a dial after 3 s. So if it goes first, both its dial and the other side's get through.
// libtorrent then often ends the connection that Transmission has kept, with a packet that Transmission cannot read,
// and Transmission turns it away for as long as it believes in that connection. libtorrent does not repeat a dial, so
// if it goes first there is only one connection.
//
// A node does not know the other's client. So a Transmission that calls always dials late, and its node says so.
// One that is called then dials later still, since a router without a firewall for itself must go first.

const transmission = "transmission"

const (
	// headStart is how soon after an introduction the other's dial has reached our router, also from far away.
	headStart = 600 * time.Millisecond
	// lateTime is how soon a caller that is late has dialled. Transmission dials twice a second.
	lateTime = headStart + 1400*time.Millisecond
)

func (a announce) dialsLate(s swarm) bool {
	if a.program != transmission {
		return false
	}
	if a.downloading {
		return len(s.seedersBehindRouters()) > 0
	}
	isBehindRouter := func(r lanternway.Record) bool { return r.Reach == lanternway.ByIntroduction }
	return slices.ContainsFunc(s.downloaders, isBehindRouter)
}

// letOthersGoFirst waits until the first has dialled, and returns the peers to give the client. Those who are offline
// are left out, since Transmission dials only 12 peers a second and libtorrent's turn comes again after 3 s.
func letOthersGoFirst(ctx context.Context, s swarm, met <-chan struct{}) []netip.AddrPort {
	select {
	case <-ctx.Done():
	case <-time.After(dialTime):
	case <-met:
		time.Sleep(headStart)
	}
	records := s.recordsByPeer()
	isOffline := func(p netip.AddrPort) bool { return records[p].Presence == lanternway.Offline }
	return slices.DeleteFunc(slices.Clone(s.peers), isOffline)
}
