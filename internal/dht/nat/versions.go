package nat

import "github.com/lanternway/lanternway/internal/keyspace"

// unanswered takes a poll that had no reply, although one came in the other IP version meanwhile.
//
// After a round of those the other version is preferred, which any one reply undoes. The address is given up only after
// as many as it takes to shut a peer, with the same care: nobody has come to it, and most of those who are polled answer.
func (m *Monitor) unanswered(f *family) {
	if f.unanswered++; f.unanswered >= probes {
		m.ep.Families.Working[f.ip] = false
	}
	if f.public.IsValid() && f.unanswered >= shutAfter && m.env.Since(f.visited) > abandonedAfter && m.ep.Gauge.ResponseRate() >= 0.5 && !m.rare(f) {
		m.env.Warn("peers answer in one IP version only, so this node gives up its address in the other", "address", f.public)
		m.giveUp(f)
	}
}

// giveUp forgets all about an IP version, until a peer answers in it again.
func (m *Monitor) giveUp(f *family) {
	if !f.public.IsValid() {
		return
	}
	f.open = false
	m.save(f)
	*f, m.ep.Families.Working[f.ip] = family{ip: f.ip}, false
	m.Changed()
}

// pioneer has a member serve at its machine's own address in its other IP version, without proof, if too
// few members have that version to give any. Otherwise a network whose bootstrap peers are listed in one
// version would never come to use the other. Polls and probes correct it as soon as there is anyone to ask.
// Until then nobody else can, so it follows the machine's address, and stands only while the other version is open.
func (m *Monitor) pioneer(f *family) {
	local, working := m.local.public[f.ip], m.ep.Families.Working
	if !local.IsValid() || !m.members.Knows(m.env.Self.Position) {
		return
	}
	member := m.families[f.ip.Other()].open
	if f.public.IsValid() && !working[f.ip] && working[f.ip.Other()] && (!m.local.Has(f.public) || f.open && !f.proven && !member) && m.rare(f) {
		m.giveUp(f)
	}
	if f.public.IsValid() || !member || !m.rare(f) {
		return
	}
	// A knock may have opened it already, so setOpen would tell nobody of the address.
	f.public, f.open = local, true
	f.restart()
	m.save(f)
	m.Changed()
}

// rare reports whether too few members have an IP version for their silence in it to say anything.
func (m *Monitor) rare(f *family) bool {
	members := 0
	for e := range m.members.Zone.In(keyspace.All) {
		if e.Addrs()[f.ip].IsValid() {
			if members++; members == probes {
				return false
			}
		}
	}
	return true
}
