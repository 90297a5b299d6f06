// Package nat finds out how a peer looks from outside: at which addresses, whether strangers
// can reach it there, and how quickly and how often others answer it. Package clocks gets its readings from here.
//
// All of that comes from polling peers that it draws at random, one vote for each draw. A
// stranger cannot vote by talking to us, so liars have only their share of the members.
package nat

import (
	"math"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternway/lanternway/internal/dht/clocks"
	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// pollGap is the time between two polls while nothing is in doubt.
	pollGap = 6 * time.Second
	// While something is, up to maxPolls are out at once, within a budget for a few moves in a row.
	maxPolls, pollBurst, pollsPerSecond = 16, 256 + gaugeReserve, 0.5
	// gaugeReserve is the part of that budget that is kept for the gauge.
	gaugeReserve = 2 * rpc.Samples
	// lateWait is how long a poll's reply is still taken. An overloaded network shows in such late ones.
	lateWait = time.Minute
	// abandonedAfter is long enough for any honest peer that is in touch to have shown the standing address.
	abandonedAfter = 30 * time.Second
	// maxVisitors bounds the peers that a founder remembers to have someone to poll, and a helper to have someone knock.
	maxVisitors = 8
)

// A Monitor follows how one peer looks from outside.
type Monitor struct {
	// Changed is called when Addresses or Open would return something new.
	Changed func()
	// Survey, if set, asks the home of a point at which address it sees the peer.
	Survey func(point keyspace.Point, done func(seenAt []netip.AddrPort))
	// SharesLink, if set, reports whether an address of the machine's is on the interface that leads to the peer's
	// public one in the other IP version.
	SharesLink func(own, public netip.Addr) bool
	// Clocks is given the time that each poll brings back.
	Clocks *clocks.Checker

	env     *env.Env
	ep      *rpc.Endpoint
	journal *disk.Journal
	members *membership.Members
	book    *membership.Book

	local         Local
	families      [2]family
	acquaintances Acquaintances
	visitors      []wire.Contact
	// forgotten is when the NAT will have forgotten whom an earlier life sent to.
	forgotten time.Time

	// polls are out. drawn counts those that went to members drawn from the lists.
	polls, drawn int
	// lastSilent says that no poll has been answered in time since one was not.
	lastSilent bool
	// wanted is what drawn must come to for the gauge to be up to date.
	wanted int
	// remeasuring is how many polls are still to replace the gauge's round trips. remeasured is run up by each run of
	// those.
	remeasuring int
	remeasured  timer.Bucket
	trial       trial
	// latest has the last bits of the positions that were last drawn, the latest first.
	latest [rpc.Samples - 1]uint32
	budget *rate.Limiter
	raise  raiseVote
}

// A family is how the peer looks in one IP version. A home often lets strangers
// through in one and not in the other.
type family struct {
	ip    wire.IP
	votes Address
	// public is the address that last won the vote. It stands while the vote is split.
	public netip.AddrPort
	// gone says that the last address was seen to be dead, and pooled that public is only one of a NAT's pool.
	gone, pooled bool
	// doubted is when a reply first showed another address, if no datagram has come for public since.
	doubted time.Time
	// inquiries is nil until inquire is called, which it seldom is.
	inquiries *inquiries
	// answered is when a reply last came in this version, and visited when a request did.
	answered, visited time.Time
	// reconnected is when a reply last came after two polls' time without any.
	reconnected time.Time
	// unanswered counts the polls since then that had no reply, while the other version had.
	unanswered int
	// worksElsewhere is when a member who does not answer us in this version last said that it works for others.
	worksElsewhere time.Time
	// beside is since when a pioneer has seen the other version go out by the interface that has its address in this.
	beside time.Time
	ports  portTrial
	spare  spareTest
	dialBack
}

// inquiries are the ways of looking into a standing address.
type inquiries struct {
	// queried is when a peer was last asked because it was doubted.
	queried time.Time
	appeal  appeal
	recheck recheck
}

func (f *family) inquire() *inquiries {
	if f.inquiries == nil {
		f.inquiries = new(inquiries)
	}
	return f.inquiries
}

// abandoned takes the address that a datagram was sent to, and reports whether for some time all have
// been sent to others than the standing one. So one honest peer is enough to hold it against any number of liars.
func (f *family) abandoned(now time.Time, to netip.AddrPort) bool {
	switch anyPort := f.public.Port() == 0; {
	case !f.public.IsValid(), to == f.public, anyPort && f.isAt(to.Addr()):
		f.doubted = time.Time{}
	case f.doubted.IsZero():
		f.doubted = now
	}
	return f.isAbandoned(now)
}

// NewMonitor starts polling. local are the machine's own addresses.
func NewMonitor(e *env.Env, ep *rpc.Endpoint, journal *disk.Journal, members *membership.Members, book *membership.Book, local []netip.AddrPort) *Monitor {
	m := &Monitor{
		env: e, ep: ep, journal: journal, members: members, book: book, Changed: func() {},
		families: [2]family{{ip: wire.IPv4}, {ip: wire.IPv6}}, budget: rate.NewLimiter(pollsPerSecond, pollBurst),
	}
	ep.Resample = func() {
		// Where few answer, no silence is surprising, so the polls would stop before they had replaced the old ones.
		if ep.Gauge.ResponseRate() < 0.5 && m.drawn >= m.wanted {
			m.wanted = m.drawn + rpc.Samples
		}
		for i := range m.families {
			m.pollAgain(&m.families[i], true)
		}
	}
	ep.Remeasure = m.remeasure
	ep.Window.Member = m.polled
	m.setLocal(local)
	m.Clocks = clocks.NewChecker(e, ep, members, book)
	e.Every(pollGap, e.Rand, m.Check)
	return m
}

// Addresses returns how others see the peer, at most one for each IP version.
func (m *Monitor) Addresses() (public []netip.AddrPort) {
	for _, f := range m.families {
		if f.public.IsValid() {
			public = append(public, f.public)
		}
	}
	return public
}

// InDoubt reports whether the latest replies were sent to another address than the one that stands. One liar can bring that about,
// and one honest reply ends it. So for a caller who waits it asks for such a reply, and does not leave that to the next poll.
func (m *Monitor) InDoubt() (doubt bool) {
	for i := range m.families {
		f := &m.families[i]
		if f.doubted.IsZero() {
			continue
		}
		doubt = true
		if m.env.Since(f.inquire().queried) < m.ep.Gauge.Patience() {
			continue
		}
		if voter, ok := m.voter(f.ip); ok {
			f.inquire().queried = m.env.Now()
			m.ep.Call(m.ep.TableJob(), voter, &wire.Ping{}, rpc.ReplyWait, func(*wire.Packet) {})
		}
	}
	return doubt
}

// Open returns, by IP version, the addresses at which strangers can reach the peer.
func (m *Monitor) Open() (addrs [2]netip.AddrPort) {
	for v := range m.families {
		if f := &m.families[v]; f.open && m.env.Rules.Allows(f.public) {
			addrs[v] = f.public
		}
	}
	return addrs
}

// Learning reports whether the gauge still needs polls. The seeds that are polled before
// the lists are there do not count, since they are the peers that were quickest to answer.
func (m *Monitor) Learning() bool {
	return m.drawn < rpc.Samples && m.members.Knows(m.env.Self.Position)
}

// Machine returns the machine's own addresses. The caller must not change the slice.
func (m *Monitor) Machine() []netip.AddrPort { return m.local.all }

// SetLocal takes the machine's new addresses, or a port that a router has agreed to forward.
func (m *Monitor) SetLocal(local []netip.AddrPort) {
	before := m.local
	m.setLocal(local)
	for i := range m.families {
		f := &m.families[i]
		f.missed, f.failures = 0, nil // Those strangers came before the change.
		f.restart()
		f.ports.due = time.Time{}
		m.followMachine(f, &before)
	}
	m.Check()
}

func (m *Monitor) setLocal(local []netip.AddrPort) {
	m.local = NewLocal(local, m.env.Rules.Allows)
	for _, v := range [...]wire.IP{wire.IPv4, wire.IPv6} {
		m.ep.Families.Usable[v] = m.local.Routed(v) || !m.local.Routed(v.Other())
	}
}

// Sent takes the destination of a datagram.
func (m *Monitor) Sent(to netip.AddrPort) {
	m.acquaintances.Add(m.env.Now(), to)
	m.acquaintances.Add(m.env.Now(), m.door(to))
}

// Replied takes any reply, which shows that an IP version works. It is a vote only if the standing address is
// abandoned. Polls alone cannot move a peer while most members are silent, and by then it has nothing to lose.
func (m *Monitor) Replied(from wire.Contact, reply *wire.Packet) {
	v, working := wire.IPOf(from.Addr), &m.ep.Families.Working
	if !m.env.Rules.Allows(from.Addr) {
		return
	}
	f := &m.families[v]
	if !f.answered.IsZero() && m.env.Since(f.answered) > 2*pollGap {
		f.reconnected = m.env.Now()
	}
	f.answered, f.unanswered = m.env.Now(), 0
	if m.env.Rules.Allows(reply.To) && wire.IPOf(reply.To) == v && f.abandoned(m.env.Now(), f.inward(reply.To)) {
		m.vote(f, reply.To)
	}
	if working[v] {
		return
	}
	// The polls that follow joining were all in the other version.
	if working[v] = true; working[v.Other()] {
		m.env.After(0, func() { m.poll(&m.families[v], true) })
	}
}

// Check polls a peer in each IP version, and tests whether strangers get through if that is due.
func (m *Monitor) Check() {
	for i := range m.families {
		if f := &m.families[i]; m.local.Routed(f.ip) || m.ep.Families.Working[f.ip] || !m.ep.Families.Working[f.ip.Other()] {
			m.pioneer(f)
			m.shareHousemates(f)
			m.poll(f, true)
			m.probe(f)
		}
	}
	m.Clocks.RecountIfOff()
}

// poll asks one peer for its vote. With sampled, the gauge may also learn how that went.
func (m *Monitor) poll(f *family, sampled bool) {
	voter, ok := m.voter(f.ip)
	if !ok {
		return
	}
	// An IP version that does not work here must not make the whole network look silent.
	gauged := m.ep.Families.Working[f.ip] || !m.ep.Families.Working[f.ip.Other()]
	// Seeds are those who have just answered. They give a newcomer its first round trips, and would tell a peer that is joining again that all is well.
	if m.drawn > 0 && !m.members.Knows(m.env.Self.Position) {
		gauged = false
	}
	if seed, ok := m.substitute(f.ip); ok {
		voter, gauged = seed, false // It says nothing about how many members answer.
	}
	sampled = sampled && gauged
	// A poll becomes a sample when it is answered or overdue. Otherwise a burst of them would look like an outage.
	sent, begun := m.env.Now(), (*rpc.Sample)(nil)
	sample := func() rpc.Sample {
		if begun == nil {
			begun = new(m.ep.Gauge.Begin())
		}
		return *begun
	}
	m.polls++
	if sampled && m.members.Knows(m.env.Self.Position) {
		m.drawn++
	}
	silent, abstained, idle := true, false, m.ep.Window.Idle()
	m.env.After(m.ep.Gauge.Patience(), func() {
		m.polls--
		m.pollAgain(f, false)
	})
	m.env.After(m.ep.Gauge.FullPatience(), func() {
		if silent && m.families[f.ip.Other()].answered.After(sent) && !f.answered.After(sent) {
			m.unanswered(f, voter)
		}
		if silent && sampled {
			s := sample()
			m.ep.Gauge.Overdue(s, voter.Key)
			m.env.After(rpc.RipeAfter, func() { m.ep.Gauge.Ripen(s) })
		}
		if silent && gauged {
			f.votes.Abstain(f.public)
			abstained = f.public.IsValid()
			m.followSilence(f)
		}
	})
	m.Clocks.Asked(voter.Position)
	m.ep.Poll(voter, lateWait, func(reply *wire.Packet) {
		if silent = reply == nil; silent {
			return
		}
		took := m.env.Since(sent)
		if took <= m.ep.Gauge.FullPatience() {
			m.lastSilent = false
		}
		if reply.Busy {
			took = max(took, rpc.ReplyWait) // It is there and gives no answers, like a peer that is too slow.
		} else {
			m.Clocks.Compare(reply.Position, reply.Clock, took)
			m.sighted(f, voter, sent, reply)
			m.count(f, voter, reply, abstained)
		}
		if sampled {
			m.trial.take(took)
			m.ep.Gauge.End(sample(), took)
			m.ep.Window.Enrol(reply.Position, took, idle)
		}
		if took <= m.ep.Gauge.Patience() && m.ep.Gauge.Surprising(true) {
			m.pollAgain(f, true)
		}
	})
}

// followSilence asks more peers after a poll has gone unanswered. On an ordinary day up to one in four does,
// so one silence causes only one more poll. From the second in a row they double, which soon shows a collapse.
func (m *Monitor) followSilence(f *family) {
	surprised := m.ep.Gauge.Surprising(false)
	m.pollIfInDoubt(f, surprised)
	m.pollIfInDoubt(f, surprised && m.lastSilent)
	m.lastSilent = true
}

// pollAgain asks two more peers after a surprise, and while the address is in doubt.
func (m *Monitor) pollAgain(f *family, surprised bool) {
	m.pollIfInDoubt(f, surprised)
	m.pollIfInDoubt(f, surprised)
}

func (m *Monitor) pollIfInDoubt(f *family, surprised bool) {
	// Liars can keep a vote open for ever, and must not use up the polls that it takes to notice a collapse.
	voting := f.votes.Unsure() || f.isRechecking() || m.Clocks.NeedsPolls()
	// A gauge that has no room for more samples does not hold up the vote, for which a program may be waiting.
	sampled := !m.ep.Gauge.Saturated()
	surprised = surprised && sampled
	gauging := surprised || (sampled && (m.Learning() || m.drawn < m.wanted))
	// Nor must the polls of a peer that has no list yet, since the gauge has to start over once it has one.
	doubt := gauging && m.members.Knows(m.env.Self.Position)
	if m.budget.TokensAt(m.env.Now()) >= gaugeReserve+1 {
		doubt = doubt || surprised || voting
	}
	room := m.ep.Families.Working[f.ip] && m.polls < maxPolls && m.ep.Backlog() < m.ep.Gauge.Patience()
	if doubt && room && m.budget.AllowN(m.env.Now(), 1) {
		m.poll(f, sampled)
	}
}

// count takes the reply to a poll. One that has been counted as silent has no second vote against the address that
// stands. Liars could save theirs up, and cast them all at once when the honest have had their say.
func (m *Monitor) count(f *family, voter wire.Contact, reply *wire.Packet, abstained bool) {
	m.compareDifficulty(reply.Raise.Difficulty)
	// A peer at a private address sees us at one too, and so does one in our own home whom we ask through the router.
	if _, ok := reply.Body.(*wire.Pong); !ok || wire.IPOf(reply.To) != f.ip || !m.env.Rules.Allows(voter.Addr) || !m.env.Rules.Allows(reply.To) {
		return
	}
	late := abstained && f.inward(reply.To) != f.public
	if m.ep.Liar(reply.Position) || late || !m.vote(f, reply.To) {
		m.pollAgain(f, false)
	}
}

// vote takes one report of the peer's address, and reports whether that has changed it.
func (m *Monitor) vote(f *family, reported netip.AddrPort) bool {
	f.votes.Vote(f.inward(reported))
	if f.votes.Scattered() {
		return m.followPool(f, reported.Addr())
	}
	seen := f.votes.Get()
	if !seen.Addr().IsValid() || seen == f.public || f.votes.Unsure() || m.appealed(f) {
		return false
	}
	m.adopt(f, seen)
	return true
}

func (m *Monitor) adopt(f *family, seen netip.AddrPort) {
	m.env.Inform("this node's public address is known", "address", seen)
	if f.public.IsValid() {
		f.forgetProof(m.env.Now())
	}
	f.public, f.pooled, f.doubted = seen, f.votes.Scattered(), time.Time{}
	f.ports.moved(seen.Port())
	f.spare = spareTest{}
	f.restart()
	m.save(f)
	m.Changed()
	m.probe(f)
}

// voter draws a peer to poll in one IP version: a member, or failing that whomever we know.
func (m *Monitor) voter(v wire.IP) (wire.Contact, bool) {
	// Most members have IPv4, and few may have IPv6. A vote that finds no voter stops until the next routine poll.
	for range [...]int{wire.IPv4: 4, wire.IPv6: 64}[v] {
		if e, ok := m.draw(); ok && e.Addrs()[v].IsValid() && m.members.Knows(m.env.Self.Position) {
			return wire.Contact{ID: e.ID(), Addr: m.members.Addrs(e)[v]}, true
		}
	}
	others := m.book.Seeds(maxPolls)
	if len(others) == 0 {
		others = slices.Concat(m.book.Entrances(maxPolls), m.visitors)
	}
	others = slices.DeleteFunc(others, func(c wire.Contact) bool { return wire.IPOf(c.Addr) != v || c.Key == m.env.Self.Key })
	for _, c := range env.Draw(m.env.Rand, others, 1) {
		return c, true
	}
	return wire.Contact{}, false
}

// draw returns a member, and if it can one that is not among the latest. A draw favours those who stand alone, so in a
// small network a few members could otherwise be most of the gauge's samples, and a fifth of them pass for Plenty.
func (m *Monitor) draw() (e membership.Entry, ok bool) {
	const tries = 16
	latest := m.latest[:min(len(m.latest), m.members.Zone.Len()*3/4)]
	for range tries {
		if e, ok = m.members.DrawAny(); !ok || !slices.Contains(latest, uint32(e.Position)) {
			break
		}
	}
	copy(m.latest[1:], m.latest[:])
	m.latest[0] = uint32(e.Position)
	return e, ok
}

// polled returns how to reach a peer that has answered a poll. Until the lists are there, that is a seed.
func (m *Monitor) polled(position keyspace.Point) (wire.Contact, bool) {
	if member, listed := m.members.Get(position); listed {
		return m.members.Contact(member)
	}
	for _, seed := range m.book.Seeds(math.MaxInt) {
		if seed.Position == position {
			return seed, true
		}
	}
	return wire.Contact{}, false
}

func (m *Monitor) substitute(v wire.IP) (wire.Contact, bool) {
	seed, ok := m.book.Substitute(m.ep.Gauge.ResponseRate())
	return seed, ok && seed.Key != m.env.Self.Key && wire.IPOf(seed.Addr) == v
}

// openKeys are where the addresses at which the peer was open are on disk, by IP version.
var openKeys = [...]string{wire.IPv4: "open4", wire.IPv6: "open6"}

// withoutProof follows such an address if no stranger had got in there.
const withoutProof = " unproven"

// byForwarding comes last, if the port is not the one at which the peer is seen.
const byForwarding = " forwarded"

func (m *Monitor) save(f *family) {
	if m.journal.Err() == nil && (f.open || f.saved) {
		f.saved = f.open
		m.journal.Write(m.entry(f))
	}
}

func (m *Monitor) entry(f *family) disk.Entry {
	e := disk.Entry{Shelf: disk.Peers, Key: openKeys[f.ip]}
	if f.open && f.public.IsValid() {
		if e.Value = f.public.String(); !f.proven {
			e.Value += withoutProof
		}
		if f.ports.forwarded != 0 {
			e.Value += byForwarding
		}
	}
	return e
}

// Entries returns what m has on disk.
func (m *Monitor) Entries() []disk.Entry {
	return []disk.Entry{m.entry(&m.families[wire.IPv4]), m.entry(&m.families[wire.IPv6])}
}

// Restore takes the entries of an earlier life, by key. A peer that was open takes itself to be so
// still, until the vote shows another address or probes fail. So it needs nobody's help to serve again.
func (m *Monitor) Restore(saved map[string]string) {
	if len(saved) > 0 {
		m.forgotten = m.env.Now().Add(Memory)
	}
	for v, key := range openKeys {
		text, forwarded := strings.CutSuffix(saved[key], byForwarding)
		text, unproven := strings.CutSuffix(text, withoutProof)
		if addr, err := netip.ParseAddrPort(text); err == nil && m.ep.Families.Usable[v] {
			f := &m.families[v]
			f.public, f.open, f.saved, f.proven, f.opened = addr, true, true, !unproven, m.env.Now()
			if forwarded {
				f.ports = portTrial{forwarded: addr.Port(), score: portLead}
			}
		}
	}
}

// Assume puts m in the state of a peer that has long been at addr. It is for simulations.
func (m *Monitor) Assume(addr netip.AddrPort, open bool, roundTrip func(wire.Contact) (time.Duration, bool)) {
	f := &m.families[wire.IPOf(addr)]
	f.votes.Assume(addr)
	m.Clocks.AssumeAgreed()
	f.public, f.open, f.proven, m.ep.Families.Working[f.ip] = addr, open, open, true
	f.provenAt, f.backoff, f.due = m.env.Now(), maxProbeGap, m.env.Now().Add(m.env.Jitter(maxProbeGap/2))
	for ; m.drawn < rpc.History; m.drawn++ {
		var took time.Duration
		voter, answers := m.voter(f.ip)
		if answers {
			took, answers = roundTrip(voter)
		}
		m.ep.Gauge.AssumePoll(took, answers)
		if answers {
			m.ep.Window.Enrol(voter.Position, took, true)
		}
	}
	m.ep.Gauge.Assume()
}
