package nat

import (
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// worksElsewhereFor is how long a member is believed who has said that an IP version works for it. It is asked again
// far more often.
const worksElsewhereFor = 10 * time.Minute

// unanswered takes a poll that had no reply, although one came in the other IP version meanwhile.
// After a round of those the other version is preferred, which any one reply undoes.
//
// Where few members have the version, they may all have lost it while ours works. So the silent member is asked in
// the other version, and its silence counts only if it says that both work for it. Liars gain nothing by that, since
// it takes only a few of their IDs to make a version seem common.
func (m *Monitor) unanswered(f *family, silent wire.Contact) {
	if f.unanswered++; f.unanswered >= probes {
		m.ep.Families.Working[f.ip] = false
	}
	if f.unanswered < shutAfter {
		return
	}
	if !m.rare(f) {
		m.giveUpIfDead(f)
		return
	}
	member, listed := m.members.Get(silent.Position)
	if !listed || !member.Addrs()[f.ip.Other()].IsValid() {
		return
	}
	silent.Addr = member.Addrs()[f.ip.Other()]
	m.ep.Call(m.ep.TableJob(), silent, &wire.Ping{}, rpc.ReplyWait, func(reply *wire.Packet) {
		if _, ok := rpc.BodyOf[*wire.Pong](reply); ok && reply.BothIPs {
			f.worksElsewhere = m.env.Now()
			m.giveUpIfDead(f)
		}
	})
}

// giveUpIfDead gives up an address with the care that it takes to shut a peer: as many polls have failed,
// nobody has come to it, and most of those who are polled in the other version answer.
func (m *Monitor) giveUpIfDead(f *family) {
	unheard := f.unanswered >= shutAfter && m.env.Since(f.visited) > abandonedAfter
	if f.public.IsValid() && unheard && m.ep.Gauge.ResponseRate() >= 0.5 {
		m.env.Warn("peers answer in one IP version only, so this node gives up its address in the other", "address", f.public)
		m.giveUp(f, true)
	}
}

// giveUp forgets all about an IP version, until a peer answers in it again. Unless the address is gone, the records
// that have it stand.
func (m *Monitor) giveUp(f *family, gone bool) {
	if !f.public.IsValid() {
		return
	}
	f.open = false
	m.save(f)
	*f = family{ip: f.ip, gone: gone, worksElsewhere: f.worksElsewhere}
	m.ep.Families.Working[f.ip] = false
	m.Changed()
}

// pioneer has a member serve at its machine's own address in its other IP version, without proof, if too
// few members have that version to give any. Otherwise a network whose bootstrap peers are listed in one
// version would never come to use the other. Polls and probes correct it as soon as there is anyone to ask.
// Until then nobody else can, so it follows the machine's address, and stands only while the other version is open.
// Where that version goes out by another interface, as by a VPN, the address may be just what is to be hidden.
func (m *Monitor) pioneer(f *family) {
	local, working, other := m.local.public[f.ip], m.ep.Families.Working, &m.families[f.ip.Other()]
	if !local.IsValid() || !m.members.Knows(m.env.Self.Position) {
		return
	}
	member, silent := other.open, !working[f.ip] && working[other.ip]
	if f.public.IsValid() && silent && m.rare(f) {
		groundless := f.open && !f.proven && !member
		if f.public != local || groundless || m.isApart(f, f.public) {
			m.giveUp(f, true)
		}
	}
	if f.public.IsValid() || !member || !m.rare(f) {
		f.beside = time.Time{}
		return
	}
	if !m.leadsOutBeside(f, local) {
		return
	}
	if m.env.Since(f.worksElsewhere) < worksElsewhereFor {
		return // Others serve in this version, and do not hear us in it.
	}
	// A knock may have opened it already, so setOpen would tell nobody of the address.
	f.public, f.open = local, true
	f.restart()
	m.save(f)
	m.Changed()
}

// isApart reports whether f's other version goes out by another interface than the one that has own.
func (m *Monitor) isApart(f *family, own netip.AddrPort) bool {
	public := m.families[f.ip.Other()].public
	return m.SharesLink != nil && (!public.IsValid() || !m.SharesLink(own.Addr(), public.Addr()))
}

// leadsOutBeside reports whether peers have answered in f's other version by the interface that has own. The routes
// alone are not enough, since they fall back to it while a VPN is down, though a firewall lets nothing out.
func (m *Monitor) leadsOutBeside(f *family, own netip.AddrPort) bool {
	if m.isApart(f, own) {
		f.beside = time.Time{}
		return false
	}
	if f.beside.IsZero() {
		f.beside = m.env.Now()
	}
	other := &m.families[f.ip.Other()]
	return m.SharesLink == nil || (other.answered.After(f.beside) && other.doubted.IsZero())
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
