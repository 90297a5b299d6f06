package nat

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
)

// Some NATs admit every port of a host that was sent to. Where a peer has sent to all members, that looks like an open
// port. This file tells the two apart: it takes strangers who fail to get in while acquaintances do.

// A peer that is open without proof probes this often. It steps down once so many strangers' knocks
// have failed, and then takes no acquaintance's knock until none has failed for doubtLasts.
const unprovenGap, maxMissed, doubtLasts = time.Minute, 4, 30 * time.Minute

// Listed takes a member who is new to our list. It has announced itself to those around it, so if we are one of them
// and it is a stranger to us still, it did not get in. We are about to send to it, after which it could tell us nothing.
// If our own line has lately been down, it may have tried then, and we learn nothing from it.
func (m *Monitor) Listed(e membership.Entry) {
	if e.Position == m.env.Self.Position || m.env.Self.Position.To(e.Position) > m.members.Radius(membership.HomeSize) {
		return
	}
	for v, addr := range e.Addrs() {
		// It used IPv4 if both of us have that.
		if f := &m.families[v]; f.open && addr.IsValid() {
			listening := m.env.Since(f.opened) > unprovenGap && m.env.Since(f.reconnected) > Memory
			if listening && !m.acquaintances.Has(m.door(addr)) {
				m.miss(f, maxMissed)
			}
			return
		}
	}
}

// unproven reports whether f may be behind a NAT that admits only the hosts that we have sent to.
func (m *Monitor) unproven(f *family) bool {
	return !f.proven && f.public != m.local.public[f.ip] && m.env.Since(f.entered) > Memory
}

func (m *Monitor) inDoubt(f *family) bool {
	return f.missed >= maxMissed && m.env.Since(f.missedAt) < doubtLasts
}

// miss takes strangers who have failed to get in. Liars can invent those, so they count only against a verdict that has
// no proof. Nor do they count at a port that no acquaintance has got through, since that may be forwarded at any time.
func (m *Monitor) miss(f *family, strangers int) {
	if !m.unproven(f) || (!f.open && !m.inDoubt(f)) {
		return
	}
	if m.env.Since(f.missedAt) >= doubtLasts {
		f.missed = 0
	}
	if f.missed, f.missedAt = f.missed+strangers, m.env.Now(); m.inDoubt(f) {
		m.setOpen(f, false)
	}
}
