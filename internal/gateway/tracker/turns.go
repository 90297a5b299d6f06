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
// A node does not know the other's client, so it always holds back an answer to Transmission. One that is told to dial
// takes two seconds over that by itself. So between two Transmissions the one that has announced still goes first,
// which a router without a firewall for itself needs.

const transmission = "transmission"

// headStart is how soon after an introduction the other's dial has reached our router, also from far away.
const headStart = 600 * time.Millisecond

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
func letOthersGoFirst(ctx context.Context, s swarm) []netip.AddrPort {
	select {
	case <-ctx.Done():
	case <-time.After(dialTime):
	case <-s.met:
		time.Sleep(headStart)
	}
	records := s.recordsByPeer()
	isOffline := func(p netip.AddrPort) bool { return records[p].Presence == lanternway.Offline }
	return slices.DeleteFunc(slices.Clone(s.peers), isOffline)
}
