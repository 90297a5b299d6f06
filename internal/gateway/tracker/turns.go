package tracker

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

// This file decides which of two clients that are introduced dials first. journal/introductions.md has the traces.
//
// Transmission repeats a dial after 3 s. So if it goes first, both its dial and the other side's get through.
// libtorrent then often ends the connection that Transmission has kept, with a packet that Transmission cannot read,
// and Transmission turns it away for as long as it believes in that connection. libtorrent does not repeat a dial, so
// if it goes first there is only one connection.
//
// A reader does not know the seeder's client. So a downloading Transmission always dials late, and its node says so.
// A seeding Transmission then dials later still, since a router without a firewall for itself must go first.

const transmission = "transmission"

const (
	// headStart is how soon after an introduction the seeder's dial has reached our router, also from far away.
	headStart = 600 * time.Millisecond
	// lateTime is how soon a caller that is late has dialled. Transmission dials twice a second.
	lateTime = headStart + 1400*time.Millisecond
)

func (a announce) dialsLate(s swarm) bool {
	return a.program == transmission && a.downloading && len(s.seedersBehindRouters()) > 0
}

// letSeedersGoFirst waits until a seeder has dialled, and returns the peers to give the client. Those who are offline
// are left out, since Transmission dials only 12 peers a second and libtorrent's turn comes again after 3 s.
func letSeedersGoFirst(ctx context.Context, s swarm, met <-chan struct{}) []netip.AddrPort {
	select {
	case <-ctx.Done():
	case <-time.After(dialTime):
	case <-met:
		time.Sleep(headStart)
	}
	mayAnswer := map[netip.AddrPort]bool{}
	for _, r := range slices.Concat(s.seeders, s.downloaders) {
		if r.Presence == lanternway.Offline {
			continue
		}
		for _, address := range r.Addresses {
			mayAnswer[lease.Endpoint(address)] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(s.peers), func(p netip.AddrPort) bool { return !mayAnswer[p] })
}
