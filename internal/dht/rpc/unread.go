package rpc

import (
	"time"

	"github.com/lanternway/lanternway/internal/identity"
)

// unread notes whose requests have been turned away, so that nobody's silence is inferred from that. Senders
// share its places, so a flood of new ones can add doubt and cannot push any out.
type unread struct {
	// bySender is made when it is first needed.
	bySender *[256]time.Time
	// thinned is when the system was last asked to drop a flood, with whoever else's address it has.
	thinned time.Time
}

func (u *unread) note(now time.Time, sender identity.Key) {
	if u.bySender == nil {
		u.bySender = new([256]time.Time)
	}
	u.bySender[uint8(sender.Prefix())] = now
}

// MayHaveMissed reports whether a request from sender may have been dropped unread within the given time.
func (ep *Endpoint) MayHaveMissed(sender identity.Key, within time.Duration) bool {
	u := &ep.unread
	return ep.env.Since(u.thinned) < within || u.bySender != nil && ep.env.Since(u.bySender[uint8(sender.Prefix())]) < within
}
