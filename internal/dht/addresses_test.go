//go:build !race

package dht

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func publicV4(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(i), 1}), 7500)
}

func publicV6(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte{0x20, 1, 0xd, 0xb8, 0, byte(i), 15: 1}), 7500)
}

// newPublicWorld is like newWorld with the rules of the internet. Each node has
// an IPv4 address, unless place gives it others.
func newPublicWorld(t *testing.T, size int, place func(i int, n *node)) *world {
	w := newWorld(t, 0)
	w.rules.Private = false
	for i := range size {
		n := w.add()
		if n.contact.Addr = publicV4(i); place != nil {
			place(i, n)
		}
		n.startWith(wire.Contact{ID: w.nodes[0].contact.ID, Addr: w.nodes[0].addressFor(n.contact.Addr)})
		w.run(time.Second / 2)
	}
	w.run(2 * time.Minute)
	return w
}

// firewalled adds a node that, in IPv4, hears only from those it has sent to.
func (w *world) firewalled() *node {
	n, sentTo := w.add(), map[netip.AddrPort]bool{}
	n.contact.Addr = publicV4(len(w.nodes))
	n.lets = func(from netip.AddrPort) bool { return sentTo[from] || from.Addr().Is6() }
	n.adjust = func(cfg *Config) { cfg.Local[0] = lanAddress }
	w.tap = func(from *node, d Datagram) bool {
		sentTo[d.To] = sentTo[d.To] || from == n
		return true
	}
	return n
}

var lanAddress = netip.MustParseAddrPort("192.168.1.2:7500")

func (n *node) becomes(role Role, local ...netip.AddrPort) {
	n.w.Helper()
	n.SetLocal(n.clock(), local)
	n.drain()
	if n.w.run(time.Minute); n.Role() != role {
		n.w.Fatalf("with the addresses %v, the node is %v", local, n.Role())
	}
}

func TestInASmallNetworkWhatGetsThroughDecidesTheRole(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 10, nil)
	n := w.firewalled().start()
	firewall := n.lets
	w.run(time.Minute)
	// Whatever the router has said, and whatever addresses the machine has, only a knock counts.
	for _, local := range [][]netip.AddrPort{
		{lanAddress}, {lanAddress, n.contact.Addr}, {lanAddress, publicV4(99)}, {lanAddress, netip.MustParseAddrPort("0.0.0.0:7500")},
	} {
		n.lets = firewall
		n.becomes(Client, local...)
		n.lets = nil
		n.becomes(Serving, local...)
	}
}

func TestAMoveDuringAPublishIsNotMissed(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 12, nil)
	n := w.nodes[1]
	// Its Stores are lost for a while, so it has signed and not saved when it moves.
	until := w.now.Add(8 * time.Second)
	w.tap = func(from *node, d Datagram) bool {
		o, _ := n.Owns(content(0))
		return from != n || d.Purpose != wire.ForPublish || o.Record.IsZero() || w.now.After(until)
	}
	n.Publish(n.clock(), Intent{Key: content(0), Lifetime: time.Hour, Renew: true})
	n.drain()
	w.run(time.Second)
	n.contact.Addr = publicV4(99)
	n.becomes(Serving, n.contact.Addr)
	for _, key := range []record.Key{content(0), record.AddressOf(n.contact.Key)} {
		if r := w.nodes[2].find(key); r.Err != nil || !slices.Equal(r.Records[0].Addresses()[0], n.multiaddr()) {
			t.Errorf("a record has the old address, or is missing: %v", r.Err)
		}
	}
}

func TestAPeerOnTheLANOnlyShowsTheWay(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 12, nil)
	guide, n := w.nodes[1], w.add()
	n.contact.Addr = publicV4(99)
	onLAN := map[*node]netip.AddrPort{n: lanAddress, guide: netip.MustParseAddrPort("192.168.1.3:7500")}
	w.tap = func(from *node, d Datagram) bool {
		if !d.To.Addr().IsPrivate() {
			return true
		}
		to := map[*node]*node{n: guide, guide: n}[from]
		if to == nil {
			t.Fatal("a stranger has heard of a private address")
		}
		to.later(0, func() { to.Receive(to.clock(), onLAN[from], d.Data) })
		return false
	}
	n.startWith().Meet(n.clock(), wire.Contact{ID: guide.contact.ID, Addr: onLAN[guide]})
	guide.Meet(guide.clock(), wire.Contact{ID: n.contact.ID, Addr: onLAN[n]})
	n.drain()
	w.run(time.Minute)

	if s := n.Status(n.clock()); s.Role != Serving || !slices.Equal(s.Addresses, []netip.AddrPort{n.contact.Addr}) {
		t.Errorf("the node is %v at %v", s.Role, s.Addresses)
	}
	for n := range onLAN {
		for c := range n.Contacts() {
			if c.Addr.Addr().IsPrivate() {
				t.Errorf("%v is listed", c.Addr)
			}
		}
	}
}

func TestIslandsOnOneLANMerge(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5)
	founder := w.add().startWith()
	for range 4 {
		w.add().startWith(founder.contact)
	}
	w.run(time.Minute)
	founder.Meet(founder.clock(), w.nodes[1].contact)
	founder.drain()
	w.run(3 * time.Minute)
	for i, n := range w.nodes {
		if n.contacts() != len(w.nodes)-1 {
			t.Errorf("node %d knows %d others", i, n.contacts())
		}
	}
}

func TestPeersOfOneIPVersionFindThoseOfTheOther(t *testing.T) {
	t.Parallel()
	// Three in ten have both versions, and all of those join in the commoner one.
	for name, addresses := range map[string][2]func(int) netip.AddrPort{"mostly IPv4": {publicV4, publicV6}, "mostly IPv6": {publicV6, publicV4}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			common, rare := addresses[0], addresses[1]
			w := newPublicWorld(t, 100, func(i int, n *node) {
				if n.contact.Addr = common(i); i%10 < 3 {
					n.also = rare(i)
				} else if i%20 == 19 {
					n.contact.Addr = rare(i)
				}
			})
			w.tap = func(from *node, d Datagram) bool {
				if !from.addressFor(d.To).IsValid() {
					t.Fatalf("%v sends to %v", from.contact.Addr, d.To)
				}
				return true
			}
			for i := range 10 {
				odd, usual := w.nodes[19+20*(i%5)], w.nodes[5+10*i]
				usual.expect(content(i), odd.save(provide(i)))
				saved := usual.save(provide(10 + i))
				odd.expect(content(10+i), saved)
				for _, step := range odd.explain(content(10 + i)).Steps {
					if !odd.addressFor(step.Contact.Addr).IsValid() {
						t.Fatalf("%v was referred to %v", odd.contact.Addr, step.Contact.Addr)
					}
				}
			}
			for _, n := range w.nodes {
				if s := n.Status(n.clock()); s.Role != Serving || n.also.IsValid() != (len(s.Addresses) == 2) {
					t.Errorf("%v is %v at %v", n.contact.Addr, s.Role, s.Addresses)
				}
			}
		})
	}
}

func TestAMemberIsListedOnlyInTheIPVersionInWhichItIsOpen(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 20, func(i int, n *node) { n.also = publicV6(i) })
	n := w.firewalled()
	n.also = publicV6(99)
	n.start()
	w.run(2 * time.Minute)
	for _, other := range w.nodes[:20] {
		inIPv4 := other.table.List(&wire.Find{Point: n.contact.Position}, rpc.Families{Usable: [2]bool{wire.IPv4: true}}, membership.HomeSize)
		named := slices.ContainsFunc(inIPv4.Contacts, func(c wire.Contact) bool { return c.Key == n.contact.Key })
		if c, _ := other.listed(n); c.Addr != n.also || named {
			t.Fatalf("%v lists it at %v, or hands it out in IPv4", other.contact.Addr, c.Addr)
		}
	}
	// The laptop is carried to a place without IPv6.
	n.also = netip.AddrPort{}
	if n.becomes(Client, lanAddress); len(n.Status(n.clock()).Addresses) != 1 {
		t.Error("it still gives its IPv6 address")
	}
}

func TestAPeerWhoseIPv4StopsWorkingTurnsToIPv6AndBack(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 12, func(i int, n *node) { n.also = publicV6(i) })
	n := w.nodes[5]
	w.run(10 * time.Minute)
	w.tap = func(from *node, d Datagram) bool { return d.To.Addr().Is6() || from != n && d.To != n.contact.Addr }
	saved := w.nodes[1].save(provide(0))
	w.run(time.Minute)
	n.expect(content(0), saved)
	n.save(provide(1))
	w.run(3 * time.Minute)
	if c, _ := w.nodes[1].listed(n); c.Addr != n.also || !slices.Equal(n.nat.Addresses(), []netip.AddrPort{n.also}) {
		t.Fatalf("it is listed at %v, and takes itself to be at %v", c.Addr, n.nat.Addresses())
	}
	w.tap = nil
	w.run(3 * time.Minute)
	if n.nat.Open() != [2]netip.AddrPort{n.contact.Addr, n.also} {
		t.Errorf("with IPv4 back it is open at %v", n.nat.Open())
	}
}

func TestTheOnlyMemberWithIPv6FollowsItsMachinesAddress(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 10, func(i int, n *node) {
		if i == 9 {
			n.also = publicV6(i)
		}
	})
	n := w.nodes[9]
	expect := func(when string) {
		t.Helper()
		if got := n.nat.Open(); got != [2]netip.AddrPort{n.contact.Addr, n.also} {
			t.Errorf("%s it is open at %v", when, got)
		}
	}
	expect("at first")
	if also := w.nodes[1].AlsoAt(n.contact); also != n.also {
		t.Errorf("an invitation would name it at %v too", also)
	}
	n.also = publicV6(100)
	n.becomes(Serving, n.contact.Addr, n.also)
	expect("after a move")
	n.kill()
	n.also = publicV6(101)
	n.start()
	w.run(time.Minute)
	expect("after a move while it was stopped")
}

func TestEveryReplyNamesTheAddressThatWasAskedAsItsSource(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 9)
	holder, second := w.nodes[1], netip.MustParseAddr("10.9.9.9")
	replies, codec := 0, wire.NewCodec(w.rules.ID(), holder.env.Keys)
	holder.ArrivingAt(second)
	w.tap = func(from *node, d Datagram) bool {
		if h, _ := codec.Peek(d.Data); from == holder && h.Reply != (d.From == second) {
			t.Errorf("a datagram leaves from %v, and it is a reply: %v", d.From, h.Reply)
		} else if from == holder && h.Reply {
			replies++
		}
		return true
	}
	w.nodes[2].save(provide(0))
	if w.run(time.Minute); replies == 0 {
		t.Error("nothing was tested")
	}
}

func TestMembersWhoSeeAPeerAtAPrivateAddressDoNotMoveItThere(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 2, nil)
	n := w.nodes[1]
	w.rewrite(w.nodes[:1], func(_ *node, reply *wire.Packet) { reply.To = lanAddress })
	if w.run(5 * time.Minute); n.Role() != Serving || !slices.Equal(n.nat.Addresses(), []netip.AddrPort{n.contact.Addr}) {
		t.Errorf("it is %v at %v", n.Role(), n.nat.Addresses())
	}
}

func TestAMemberWhosePortIsMappedAgainServesAgain(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 6, nil)
	n := w.addAtHome(forwarded).start()
	w.run(5 * time.Minute)

	// Its router restarts with a new address, and has no mapping while a newcomer tries to get in.
	sent := map[netip.AddrPort]bool{}
	n.contact.Addr, n.sending = publicV4(100), func(to netip.AddrPort) { sent[to] = true }
	n.lets = func(from netip.AddrPort) bool { return sent[from] }
	for moved := w.now; n.nat.Addresses()[0] != n.contact.Addr && w.now.Sub(moved) < time.Minute; {
		w.step()
	}
	w.addAtHome(forwarded).start()
	w.run(30 * time.Second)
	n.lets = nil
	n.becomes(Serving, lanAddress, n.contact.Addr)
}

func TestIslandsOnOneLANMergeThoughTheirFirstMeetingIsLost(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5)
	founder := w.add().startWith()
	for range 4 {
		w.add().startWith(founder.contact)
	}
	w.run(time.Minute)
	w.cut(func(a, _ *node) bool { return a == founder })
	founder.Meet(founder.clock(), w.nodes[1].contact)
	founder.drain()
	w.run(5 * time.Second)
	w.tap = nil
	if w.run(10 * time.Minute); founder.contacts() != len(w.nodes)-1 {
		t.Errorf("it knows %d others", founder.contacts())
	}
}

func TestANodeInTheSameHomeDoesNotHideAnOutage(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 12, nil)
	member, laptop, down := w.nodes[1], w.add(), false
	laptop.contact.Addr, laptop.lets = publicV4(99), func(netip.AddrPort) bool { return false }
	onLAN := map[*node]netip.AddrPort{laptop: lanAddress, member: netip.MustParseAddrPort("192.168.1.3:7500")}
	w.tap = func(from *node, d Datagram) bool {
		if to := map[*node]*node{laptop: member, member: laptop}[from]; d.To.Addr().IsPrivate() && to != nil {
			to.later(0, func() { to.Receive(to.clock(), onLAN[from], d.Data) })
			return false
		}
		return !down || from != member && d.To != member.contact.Addr
	}
	laptop.startWith().Meet(laptop.clock(), wire.Contact{ID: member.contact.ID, Addr: onLAN[member]})
	member.Meet(member.clock(), wire.Contact{ID: laptop.contact.ID, Addr: onLAN[laptop]})
	w.run(time.Minute)
	down = true
	w.run(time.Minute)
	for range 30 {
		if w.run(10 * time.Second); member.Status(member.clock()).Unheard < time.Minute {
			t.Fatalf("it has been unheard for only %v", member.Status(member.clock()).Unheard)
		}
	}
	down = false
	for began := w.now; member.Role() != CatchingUp; w.run(time.Millisecond) {
		if w.now.Sub(began) > time.Minute {
			t.Fatal("it goes on serving without catching up")
		}
	}
}

func TestANodeInTheSameHomeDoesNotHideAnOutageInIPv6(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 12, func(i int, n *node) {
		if n.contact.Addr = publicV6(i); i == 2 {
			n.contact.Addr = netip.AddrPortFrom(publicV6(1).Addr().Next(), 7500)
		}
	})
	atHome := func(n *node) bool { return n == w.nodes[1] || n == w.nodes[2] }
	w.cut(func(a, b *node) bool { return atHome(a) && !atHome(b) })
	w.run(2 * time.Minute)
	if w.nodes[1].Status(w.now).Unheard < time.Minute {
		t.Error("a member whose line has been down for two minutes takes itself to be in touch")
	}
}

func TestACommunityThatMostlyLivesInOneHomeNeedsNobodyOutside(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 3, func(i int, n *node) {
		if n.contact.Addr = publicV6(i / 2); i == 1 {
			n.contact.Addr = netip.AddrPortFrom(publicV6(0).Addr().Next(), 7500)
		}
	})
	w.nodes[2].stop()
	w.run(5 * time.Minute)
	if unheard := w.nodes[1].Status(w.now).Unheard; unheard > time.Minute {
		t.Errorf("it has been unheard for %v", unheard)
	}
}

func TestMembersWhoseRoutersFilterIPv6AreNotTakenForGone(t *testing.T) {
	t.Parallel()
	const members = 8
	w := newPublicWorld(t, members, func(i int, n *node) {
		n.also, n.lets = publicV6(i), func(from netip.AddrPort) bool { return from.Addr().Is4() }
	})
	user := w.add()
	user.contact.Addr, user.also, user.sentTo = publicV4(20), publicV6(20), map[netip.AddrPort]bool{}
	user.lets = func(from netip.AddrPort) bool { return user.sentTo[from] }
	user.start()
	w.run(time.Minute)
	for range 100 {
		if w.run(time.Second); user.table.AnsweringSize() < members {
			t.Fatalf("it counts %d of the members, who all answer in IPv4", user.table.AnsweringSize())
		}
	}
}

func TestEnoughMembersToSaveARecordNeedNobodyOutsideTheirHome(t *testing.T) {
	t.Parallel()
	const here = 9
	w := newPublicWorld(t, 2*here+3, func(i int, n *node) {
		if n.contact.Addr = publicV6(i); i < here {
			n.contact.Addr = netip.AddrPortFrom(publicV6(0).Addr(), uint16(7500+i))
		}
	})
	for _, n := range w.nodes[here:] {
		n.stop()
	}
	w.run(5 * time.Minute)
	if unheard := w.nodes[1].Status(w.now).Unheard; unheard > time.Minute {
		t.Errorf("it has been unheard for %v", unheard)
	}
}
