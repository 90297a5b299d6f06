package nat

import (
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/keyspace"
)

// Some NATs admit every port of a host that was sent to. Where a peer has sent to all members, that looks like an open
// port. This file tells the two apart: it takes strangers who fail to get in while acquaintances do.

// A peer that is open without proof probes this often. It steps down once so many strangers' knocks
// have failed, and then takes no acquaintance's knock until none has failed for doubtLasts.
const unprovenGap, maxMissed, doubtLasts = time.Minute, 4, 30 * time.Minute

// proofLasts is how long a stranger who has got in outweighs all who fail to, since a router can lose its forwarding.
// A start ends that time, as the router may have been reset or replaced meanwhile.
const proofLasts = time.Hour

// maxFailures is enough against any proof. Where liars have more IDs than that, honest strangers come all the time.
const maxFailures = 16

// A failure is one member's word that a stranger's host has tried to get in, in vain.
type failure struct {
	witness keyspace.Point
	host    netip.AddrPort
	at      time.Time
}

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
			if listening && m.isStranger(addr) {
				m.miss(f, maxMissed, failure{e.Position, addr, m.env.Now()})
			}
			return
		}
	}
}

// unproven reports whether f may be behind a NAT that admits only the hosts that we have sent to.
func (m *Monitor) unproven(f *family) bool {
	if f.public == m.local.public[f.ip] {
		return false
	}
	if f.proven {
		return m.env.Since(f.provenAt) > proofLasts
	}
	return m.env.Since(f.entered) > Memory
}

// asksForClient reports whether a probe should ask for the knock of a client, who may be a stranger. The verdict rests
// on acquaintances getting in too, so some probes go on testing that.
func (m *Monitor) asksForClient(f *family) bool {
	switch {
	case !m.unproven(f):
		return false
	case f.proven:
		return f.backoff == minProbeGap // The last round has brought a knock.
	}
	return !m.inDoubt(f) || m.env.Rand.IntN(2) == 0
}

func (m *Monitor) inDoubt(f *family) bool {
	return f.missed >= maxMissed && m.env.Since(f.missedAt) < doubtLasts
}

// miss takes strangers who have failed to get in. Liars can invent those, so they count only against a verdict that has
// no recent proof. Nor do they count at a port that no acquaintance has got through, since that may be forwarded at any
// time.
func (m *Monitor) miss(f *family, strangers int, failures ...failure) {
	if !m.unproven(f) || (!f.open && !m.inDoubt(f)) {
		return
	}
	if f.proven {
		if !m.refute(f, failures) {
			return
		}
		f.proven, f.failures, strangers = false, nil, maxMissed
	}
	if m.env.Since(f.missedAt) >= doubtLasts {
		f.missed = 0
	}
	if f.missed, f.missedAt = f.missed+strangers, m.env.Now(); m.inDoubt(f) {
		m.setOpen(f, false)
	}
}

// refute reports whether enough failures have come to overturn a proof that has aged. Each needs a host and a witness
// of its own. So one blocked pair is too few, and so are the liars that the members may have among them.
func (m *Monitor) refute(f *family, failures []failure) bool {
	f.failures = slices.DeleteFunc(f.failures, func(r failure) bool { return m.env.Since(r.at) > doubtLasts })
	for _, r := range failures {
		r.host = m.door(m.ep.Source(r.host))
		repeats := func(old failure) bool { return old.witness == r.witness || old.host == r.host }
		if !slices.ContainsFunc(f.failures, repeats) {
			f.failures = append(f.failures, r)
		}
	}
	liars := max(m.members.Zone.Len()/threat.OneIn, 1)
	return len(f.failures) >= min(liars+1, maxFailures)
}
