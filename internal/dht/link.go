package dht

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/wire"
)

// maxCallers is how many of the peers that last asked us something are remembered.
const maxCallers = 3

// A link tells a peer whose own link is down from the last member of its network. To both, every
// member is silent. Only the second still has clients, and they answer when it calls back.
type link struct {
	env     *env.Env
	ep      *rpc.Endpoint
	members *membership.Members
	// callers have lately asked us something, the latest last. hailing are those of them whose replies are awaited.
	callers, hailing []wire.Contact
	// lastReply is when anyone beyond the LAN last answered, and upSince when the replies last resumed after an outage.
	lastReply, upSince time.Time
}

// OutOfReach returns the share of the members who have only an IP version that the peer lacks.
func (l *link) OutOfReach() float64 { return l.members.OutOfReach() }

// TakeCensus does nothing, since gossip counts the members.
func (l *link) TakeCensus() {}

// Hail asks the latest callers for a sign of life. Their addresses may be forged, so each is sent one Ping at a time.
func (l *link) Hail() {
	for _, c := range l.callers {
		if len(l.hailing) < maxCallers && !slices.Contains(l.hailing, c) {
			l.hailing = append(l.hailing, c)
			l.ep.Poll(c, rpc.ReplyWait, func(*wire.Packet) {
				l.hailing = slices.DeleteFunc(l.hailing, func(other wire.Contact) bool { return other == c })
			})
		}
	}
}

func (l *link) visited(c wire.Contact) {
	if l.env.Outside(c.Addr) && !slices.Contains(l.callers, c) {
		l.callers = append(recent.WithRoom(slices.Delete(l.callers, 0, max(len(l.callers)-maxCallers+1, 0))), c)
	}
}

// replied takes any reply.
func (l *link) replied(from wire.Contact) {
	if !l.env.Outside(from.Addr) {
		return
	}
	if l.env.Since(l.lastReply) > offlineAfter {
		l.upSince = l.env.Now()
	}
	l.lastReply = l.env.Now()
}

// hails reports whether c's sign of life is awaited.
func (l *link) hails(c wire.Contact) bool { return slices.Contains(l.hailing, c) }
