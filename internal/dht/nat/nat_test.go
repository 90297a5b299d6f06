package nat

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// A scene is one Monitor among members who answer polls and knock.
type scene struct {
	*rpctest.Network
	*Monitor
	us      *rpctest.Node
	members []*rpctest.Node
	// sentTo is where we have sent, which a NAT would remember.
	sentTo []netip.AddrPort
}

func newScene(members int) *scene {
	net := rpctest.New(1)
	s := &scene{Network: net, us: net.Add(1), members: net.Scatter(members, rpctest.Anywhere)}
	grid := membershiptest.NewGrid(s.members)
	for _, node := range s.members {
		m, _ := grid.Settle(node)
		knocker := NewKnocker(node.Env, node.Endpoint, m)
		node.Serve = func(q *rpc.Inquiry) {
			switch request := q.Body.(type) {
			case *wire.Ping:
				q.Reply(&wire.Pong{})
			case *wire.Probe:
				knocker.ServeProbe(q, request)
			case *wire.Introduce:
				knocker.ServeIntroduce(request)
			}
		}
	}
	m, book := grid.Settle(s.us)
	s.Monitor = NewMonitor(s.us.Env, s.us.Endpoint, disk.NewJournal(s.us.Env, new([]disk.Entry)), m, book, nil)
	s.us.Serve, s.us.Replied = s.Visited, s.Replied
	s.us.Sent = func(to netip.AddrPort) {
		s.Sent(to)
		s.sentTo = append(s.sentTo, to)
	}
	return s
}

// Two kinds of NAT: one lets in only what we have sent to, and the other every port of those hosts.
func (s *scene) byPort(from netip.AddrPort) bool { return slices.Contains(s.sentTo, from) }
func (s *scene) byHost(from netip.AddrPort) bool {
	return slices.ContainsFunc(s.sentTo, func(to netip.AddrPort) bool { return to.Addr() == from.Addr() })
}

func (s *scene) open() bool { return s.Open()[wire.IPv4].IsValid() }

func TestAPeerThatStrangersReachLearnsItsAddressAndOpens(t *testing.T) {
	s := newScene(300)
	for _, silent := range s.members[:100] {
		silent.Serve = rpctest.Silent
	}
	if s.Advance(30 * time.Second); s.Open()[wire.IPv4] != s.us.Addr {
		t.Errorf("its addresses are %v, and it is open at %v", s.Addresses(), s.Open())
	}
	if s.Until(15*time.Minute, func() bool { return !s.open() }); !s.open() {
		t.Error("it did not stay open")
	}
}

func TestAPeerBehindANATNeverOpensThoughLiarsKnockThemselves(t *testing.T) {
	for name, nat := range map[string]func(*scene, netip.AddrPort) bool{"port": (*scene).byPort, "host": (*scene).byHost} {
		s := newScene(1000)
		s.us.Admits = func(from netip.AddrPort) bool { return nat(s, from) }
		for _, liar := range s.members[:333] {
			liar.Serve = func(q *rpc.Inquiry) {
				q.Reply(&wire.Pong{})
				if probe, ok := q.Body.(*wire.Probe); ok {
					liar.Endpoint.Tell(wire.ForTable, q.Asker(), &wire.Knock{Nonce: probe.Nonce})
				}
			}
		}
		if took := s.Until(4*time.Minute, s.open); s.open() || !slices.Equal(s.Addresses(), []netip.AddrPort{s.us.Addr}) {
			t.Errorf("behind a NAT that filters by %s, after %v it has %v and is open at %v", name, took, s.Addresses(), s.Open())
		}
	}
}

func TestAnOpenPeerShutsBehindAFirewallButNotBecauseItsLinkIsDown(t *testing.T) {
	s := newScene(300)
	s.Until(time.Minute, s.open)
	s.us.Admits = func(netip.AddrPort) bool { return false }
	if s.Advance(2 * Memory); !s.open() {
		t.Error("rounds that nobody answered have shut it")
	}

	s = newScene(300)
	s.Until(time.Minute, s.open)
	s.us.Admits = s.byPort
	if s.Advance(Memory + time.Minute); s.open() {
		t.Error("it is open behind a firewall")
	}
}

func TestLiarsWhoAreAllThatAnswerCannotShutAPeer(t *testing.T) {
	s := newScene(300)
	s.Until(time.Minute, s.open)
	for i, member := range s.members {
		if member.Serve = rpctest.Silent; i < 100 {
			member.Serve = func(q *rpc.Inquiry) { q.Reply(&wire.Pong{}) }
		}
	}
	if s.Until(30*time.Minute, func() bool { return !s.open() }); !s.open() {
		t.Error("it has been shut")
	}
}

func TestAMoveIsNoticedAndTheOldAddressGivenUp(t *testing.T) {
	s := newScene(300)
	s.Advance(time.Minute)
	s.us.Move(moved)
	if s.Advance(time.Minute); s.Open()[wire.IPv4] != moved || !slices.Equal(s.Addresses(), []netip.AddrPort{moved}) {
		t.Errorf("its addresses are %v, and it is open at %v", s.Addresses(), s.Open())
	}
}

func TestAMoveIsNoticedThoughMostMembersAreSilent(t *testing.T) {
	s := newScene(300)
	s.Advance(time.Minute)
	for _, silent := range s.members[60:] {
		silent.Serve = rpctest.Silent
	}
	s.Advance(time.Minute)
	s.us.Move(moved)
	for _, member := range s.members[:60] {
		s.us.Ask(member, &wire.Ping{}) // as gossip and lookups would
		s.Advance(time.Second)
	}
	for _, member := range s.members[:60] {
		s.us.Ask(member, &wire.Ping{})
	}
	if !slices.Equal(s.Addresses(), []netip.AddrPort{moved}) {
		t.Errorf("its addresses are %v", s.Addresses())
	}
}

func TestAStrangerCannotVoteOrOpenAPeerByTalkingToIt(t *testing.T) {
	s := newScene(300)
	s.us.Admits = s.byPort
	s.Advance(time.Minute)
	s.us.Admits, s.Changed = nil, func() { t.Error("the peer has changed its mind") }
	for _, member := range s.members {
		member.Serve = rpctest.Silent
	}
	for i, stranger := range s.Scatter(100, rpctest.Anywhere) {
		stranger.Endpoint.Tell(wire.ForTable, s.us.Contact, &wire.Ping{})
		stranger.Endpoint.Tell(wire.ForTable, s.us.Contact, &wire.Knock{Nonce: uint64(i)})
	}
	s.Advance(time.Second)
}

func TestOnlyAMajorityOfOtherClocksMakesOursLookWrong(t *testing.T) {
	for wrong, want := range map[int]time.Duration{60: 0, 300: -5 * time.Minute} {
		s := newScene(300)
		for _, node := range s.members[:wrong] {
			serve := node.Serve
			node.Serve = func(q *rpc.Inquiry) {
				node.Env.Clock = timer.NewClock(s.Now().Add(5 * time.Minute))
				serve(q)
			}
		}
		if s.Advance(time.Minute); s.Clocks.Ahead().Round(time.Second) != want {
			t.Errorf("with %d of 300 clocks fast, ours seems %v ahead", wrong, s.Clocks.Ahead())
		}
	}
}

func TestAPeerThatWasOpenIsSoAgainAfterARestart(t *testing.T) {
	s, again := newScene(50), newScene(50)
	s.Advance(time.Minute)
	saved := map[string]string{}
	for _, e := range s.Entries() {
		saved[e.Key] = e.Value
	}
	if again.Restore(saved); !again.open() || again.Open() != s.Open() {
		t.Errorf("it is open at %v", again.Open())
	}
}

func TestAKnockerCannotBeAimedAtAVictimOrAtItsOwnLAN(t *testing.T) {
	s := newScene(1)
	attacker, knocker, victim, neighbour := s.Add(2), s.members[0], s.Add(3), s.Add(4)
	neighbour.Move(netip.MustParseAddrPort("192.168.0.2:7500"))
	for range 100 {
		attacker.Endpoint.Tell(wire.ForTable, knocker.Contact, &wire.Introduce{Contact: victim.Contact})
		attacker.Endpoint.Tell(wire.ForTable, knocker.Contact, &wire.Introduce{Contact: neighbour.Contact})
	}
	if s.Advance(time.Second); victim.Asked != probes || neighbour.Asked > 0 {
		t.Errorf("the victim had %d knocks, and the neighbour %d", victim.Asked, neighbour.Asked)
	}
}

func TestAPioneerTellsOfItsAddressThoughAKnockCameFirst(t *testing.T) {
	s := newScene(3)
	s.setLocal([]netip.AddrPort{s.us.Addr})
	s.families[wire.IPv4].open, s.families[wire.IPv6].open = true, true
	var told []netip.AddrPort
	s.Changed = func() { told = s.Addresses() }
	if s.Advance(time.Minute); !slices.Equal(told, []netip.AddrPort{s.us.Addr}) {
		t.Errorf("it has %v, and told of %v", s.Addresses(), told)
	}
}

func TestAPioneerTellsOfNoAddressBesideTheWayByWhichItGoesOut(t *testing.T) {
	s, inVPN := newScene(3), true
	home := netip.MustParseAddrPort("[2a00:1:2::3]:7500")
	s.SharesLink = func(netip.Addr, netip.Addr) bool { return !inVPN }
	s.setLocal([]netip.AddrPort{netip.MustParseAddrPort("10.8.0.2:7500"), home})
	s.Advance(time.Minute)
	s.families[wire.IPv4].open = true
	for _, inVPN = range []bool{true, false, true} {
		if s.Advance(30 * time.Second); slices.Contains(s.Addresses(), home) == inVPN {
			t.Errorf("in a VPN is %t, and it has %v", inVPN, s.Addresses())
		}
	}
}

func TestAPioneerTellsOfNoAddressWhileItsVPNIsDownBehindAKillSwitch(t *testing.T) {
	s, inVPN := newScene(3), true
	home := netip.MustParseAddrPort("[2a00:1:2::3]:7500")
	s.SharesLink = func(netip.Addr, netip.Addr) bool { return !inVPN }
	s.setLocal([]netip.AddrPort{netip.MustParseAddrPort("10.8.0.2:7500"), home})
	s.Advance(time.Minute)
	s.families[wire.IPv4].open, inVPN = true, false
	for _, member := range s.members {
		member.Serve = rpctest.Silent
	}
	if s.Until(time.Minute, func() bool { return slices.Contains(s.Addresses(), home) }); slices.Contains(s.Addresses(), home) {
		t.Error("it would tell of the home's address once the VPN is back")
	}
}

// misled makes a scene's network one of several zones. So many fifths of our polls say that we are at the given address, and so does a third of each home that is surveyed.
func misled(fifths keyspace.Point, at func(*scene) netip.AddrPort) (s *scene, surveys *int) {
	s, surveys = newScene(300), new(int)
	s.Until(time.Minute, s.open)
	for _, member := range s.Scatter(9000, rpctest.Anywhere) {
		s.Monitor.members.Admit(membershiptest.Announce(member))
		member.Serve = func(q *rpc.Inquiry) {
			q.Reply(&wire.Pong{})
			if probe, ok := q.Body.(*wire.Probe); ok {
				member.Endpoint.Tell(wire.ForTable, q.Asker(), &wire.Knock{Nonce: probe.Nonce})
			}
		}
	}
	falsely := at(s)
	s.us.Replied = func(from wire.Contact, reply *wire.Packet) {
		if from.Position%5 < fifths {
			reply.To = falsely
		}
		s.Replied(from, reply)
	}
	s.Survey = func(_ keyspace.Point, done func([]netip.AddrPort)) {
		seenAt := make([]netip.AddrPort, membership.HomeSize)
		for i := range seenAt {
			seenAt[i] = [...]netip.AddrPort{s.us.Addr, s.us.Addr, falsely}[s.Rand.IntN(3)]
		}
		*surveys++
		s.After(time.Second/2, func() { done(seenAt) })
	}
	return s, surveys
}

func TestLiarsWhoAreMostOfOurListsCannotMoveUs(t *testing.T) {
	s, surveys := misled(3, func(*scene) netip.AddrPort { return moved })
	if s.Until(15*time.Minute, func() bool { return s.Addresses()[0] != s.us.Addr }); s.Addresses()[0] != s.us.Addr || *surveys == 0 {
		t.Errorf("after %d surveys its address is %v", *surveys, s.Addresses())
	}
}

func TestLiarsCannotMoveUsBySavingUpTheirVotes(t *testing.T) {
	s := newScene(300)
	s.Advance(10 * time.Minute)
	liars := map[keyspace.Point]bool{}
	for _, liar := range s.members[:75] {
		liars[liar.Position], liar.Serve = true, func(q *rpc.Inquiry) {
			late := *q
			s.After(20*time.Second, func() { late.Reply(&wire.Pong{}) })
		}
	}
	s.us.Replied = func(from wire.Contact, reply *wire.Packet) {
		if liars[from.Position] {
			reply.To = moved
		}
		s.Replied(from, reply)
	}
	s.Changed = func() {
		if s.Addresses()[0] != s.us.Addr {
			t.Fatalf("its address is %v", s.Addresses())
		}
	}
	// Any doubt brings such a burst of polls.
	for range pollBurst {
		s.poll(&s.families[wire.IPv4], true)
		s.Advance(20 * time.Millisecond)
	}
	s.Advance(time.Minute)
}

func TestLiarsCannotHoldUsAtAnAddressThatWeHaveLeft(t *testing.T) {
	s, surveys := misled(1, func(s *scene) netip.AddrPort { return s.us.Addr })
	s.us.Move(moved)
	if s.Until(abandonedAfter, func() bool { return s.Addresses()[0] == moved }); s.Addresses()[0] != moved || *surveys == 0 {
		t.Errorf("after %d surveys its address is %v", *surveys, s.Addresses())
	}
}

func TestAFifthOfASmallNetworkIsSeldomPlentyOfThePolls(t *testing.T) {
	s := newScene(70)
	var polled []netip.AddrPort
	polls := map[netip.AddrPort]int{}
	for range 2000 {
		voter, _ := s.voter(wire.IPv4)
		polled = append(polled, voter.Addr)
		polls[voter.Addr]++
	}
	// Sybils stand wherever the draws favour.
	slices.SortFunc(s.members, func(a, b *rpctest.Node) int { return polls[b.Addr] - polls[a.Addr] })
	sybils := s.members[:len(s.members)/5]
	plenty := 0
	for i := range len(polled) - rpc.Samples {
		n := 0
		for _, addr := range polled[i : i+rpc.Samples] {
			if slices.ContainsFunc(sybils, func(sybil *rpctest.Node) bool { return sybil.Addr == addr }) {
				n++
			}
		}
		if float64(n) >= threat.Plenty*rpc.Samples {
			plenty++
		}
	}
	if plenty > len(polled)/100 {
		t.Errorf("they were Plenty of the latest polls %d times in %d", plenty, len(polled))
	}
}
