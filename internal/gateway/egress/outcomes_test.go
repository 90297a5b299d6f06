package egress

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"syscall"
	"testing"

	"github.com/lanternway/lanternway/internal/gateway/door"
)

// These tests are of the three outcomes: only evidence or the user's word publishes, and only evidence withdraws.

const lo = "127.0.0.1"

// atPort moves the sockets of the last call to another port, as those of a second program.
func (m *machine) atPort(c Call, port uint16) Call {
	for i, s := range m.listening {
		m.listening[i].At = netip.AddrPortFrom(s.At.Addr(), port)
	}
	c.Port = port
	return c
}

func nameFrom(c Call) Call {
	c = fromKubo(c)
	c.Peer, c.Named, c.Name = "", nil, "12D9"
	return c
}

func (m *machine) addLink(name, at string) {
	m.locked(func() {
		m.all = append(m.all, link{index: len(m.all) + 1, name: name, ips: []netip.Addr{ip(at)}, running: true, pointToPoint: true})
	})
}

func (m *machine) goOut(way, public string) {
	m.change(func() { m.way = way })
	m.seenAt(public)
}

func TestAFailedReadingWithdrawsNothingAndIsNotRemembered(t *testing.T) {
	story(t, func(m *machine) {
		plain, hidden := m.hold(m.callFrom(lo, "192.168.1.2")), m.hold(fromKubo(m.callFrom(lo, "10.8.0.2"), "10.8.0.2:6881"))
		m.change(func() { m.failing = syscall.EMFILE })
		m.change(func() { m.confirmed = true })
		m.expect(plain, undecided)
		m.expect(hidden, suspended)
		if _, err := m.Admit(m.t.Context(), m.callFrom(lo, "192.168.1.2")); !errors.Is(err, ErrUnread) {
			t.Errorf("a call gets %v", err)
		}
		m.change(func() { m.failing = nil })
		m.seenAt(home)
		m.expect(plain, at(home))
	})
}

func TestANameIsJudgedAsItsOwnProgramAndNotByItsDials(t *testing.T) {
	for _, hasProvided := range []bool{true, false} {
		story(t, func(m *machine) {
			if hasProvided {
				m.hold(fromKubo(m.callFrom(lo, "0.0.0.0"), "192.168.1.2:6881"))
			}
			first := m.hold(nameFrom(m.callFrom(lo, "0.0.0.0")))
			call := nameFrom(m.callFrom(lo, "0.0.0.0"))
			for _, l := range m.all {
				m.listening = append(m.listening, socket{door.Socket{At: netip.AddrPortFrom(l.ips[0], 40000), UDP: true}, true})
			}
			m.expect(m.hold(call), at(home))
			m.expect(m.hold(nameFrom(m.atPort(m.callFrom(lo, "10.8.0.2"), 4002))), suspended)
			m.expect(first, at(home))
		})
	}
}

func TestAProgramThatWasBoundToAVPNDoesNotFallBackAndTakesNoOtherWithIt(t *testing.T) {
	story(t, func(m *machine) {
		other := m.hold(m.atPort(m.callFrom(lo, "0.0.0.0"), 7000))
		m.hold(m.callFrom(lo, "10.8.0.2", "::"))
		m.hold(fromKubo(m.callFrom(lo, "10.8.0.2", "::"), "10.8.0.2:6881"))
		second := fromKubo(m.atPort(m.callFrom(lo, "0.0.0.0"), 4002), "192.168.1.2:4002")
		second.Peer = "12D4"
		m.expect(m.hold(second), at(home))
		m.expect(m.hold(nameFrom(second)), at(home))
		m.restart()
		m.expect(m.hold(m.callFrom(lo, "::")), suspended)
		m.expect(m.hold(fromKubo(m.callFrom(lo, "::"), "[::1]:6881")), suspended)
		m.expect(other, at(home))
	})
}

func TestAPPPLinkMayBeAVPNAndMayBeTheLine(t *testing.T) {
	for _, ways := range [][2]string{{"ppp0", "eth0"}, {"tun0", "ppp0"}} {
		story(t, func(m *machine) {
			m.addLink("ppp0", "10.7.0.2")
			m.goOut(ways[0], exitIP)
			id := m.hold(m.callFrom(lo, "0.0.0.0"))
			m.expect(id, at(exitIP))
			m.goOut(ways[1], home)
			m.expect(id, suspended)
			m.goOut(ways[0], exitIP)
			m.expect(id, at(exitIP))
		})
	}
	dsl := links{{index: 1, name: "docker0"}, {index: 2, name: "ppp0", running: true}, {index: 3, name: "tun0"}, {index: 4, name: "ppp1"}}
	if dsl.markCarried([]int{3}); dsl.isTunnel("ppp0") || !dsl.isTunnel("ppp1") {
		t.Errorf("on a machine that dials its own line, the links are %+v", dsl)
	}
}

func TestAConfirmationAnswersNoLaterDoubt(t *testing.T) {
	story(t, func(m *machine) {
		m.change(func() { m.selective = true })
		id := m.hold(m.callFrom(lo, "0.0.0.0"))
		m.confirm("client", Any)
		m.seenAt(home)
		m.expect(id, at(home))
		m.goOut("tun0", exitIP)
		m.goOut("eth0", home)
		m.expect(id, suspended)
		m.confirm("client", home)
		m.seenAt(home)
		m.expect(id, at(home))
		m.expect(m.hold(m.callFrom("10.8.0.2", "10.8.0.2")), suspended)
	})
}

func TestADoubtThatIsNotShownWithdrawsOnlyOnceTheNodeMoves(t *testing.T) {
	story(t, func(m *machine) {
		id := m.hold(m.callFrom(lo, "0.0.0.0"))
		m.change(func() { m.selective = true })
		m.restart()
		m.expect(id, undecided)
		m.seenAt(elsewhereIP)
		m.expect(id, suspended)
	})
}

func TestAProgramThatAMarkMayKeepOutOfTheVPNNeedsTheUsersWord(t *testing.T) {
	story(t, func(m *machine) {
		m.change(func() { m.way, m.public, m.leavesOut = "tun0", []string{exitIP}, true })
		id := m.hold(m.callFrom(lo, "0.0.0.0"))
		m.expect(id, suspended)
		m.expect(m.hold(fromKubo(m.callFrom(lo, "10.8.0.2"), "10.8.0.2:6881")), at(exitIP))
		m.confirm("client", Any)
		m.expect(id, at(exitIP))
		m.goOut("eth0", home)
		m.expect(id, suspended)
	})
}

func TestTheEarlierFileKeepsWhoHasHiddenAndWhatWasConfirmed(t *testing.T) {
	story(t, func(m *machine) {
		os.WriteFile(m.path, fmt.Appendf(nil, `{
			"sources": {"a": {"program": "client", "user": 1}, "c": {"program": "client", "peer": "12D3", "user": 1}, "b": {"program": "kubo", "peer": "ipns", "user": 1}},
			"latest": {"ipns": "b"}, "hiding": {"client": true, "kubo": true},
			"confirmations": [{"program": "client", "doubt": {"kind": "marked"}, "prefixes": ["%s/32"]}]}`, home), 0o600)
		m.change(func() { m.leased["a"], m.leased["b"], m.leased["c"], m.selective = 1, 1, 1, true })
		m.restart()
		m.seenAt(home)
		m.expect("a", at(home))
		m.expect("c", at(home))
		m.change(func() { m.selective = false })
		m.restart()
		m.seenAt(home)
		m.expect("b", suspended)
	})
}

func TestAServiceTakesNoOtherProgramsSocketForKubos(t *testing.T) {
	story(t, func(m *machine) {
		earlier := m.hold(nameFrom(m.atPort(m.callFrom(lo, "0.0.0.0"), 4002)))
		m.isService = true
		hold := func(c Call, others string) string {
			m.listening = append(m.listening, socket{door.Socket{At: netip.MustParseAddrPort(others), User: user}, true})
			c.Listens, c.Earlier = true, earlier
			return m.hold(c)
		}
		m.expect(hold(nameFrom(m.atPort(m.callFrom(lo, "0.0.0.0"), 4002)), "172.17.0.1:7000"), at(home))
		m.expect(hold(nameFrom(m.callFrom(lo, "0.0.0.0")), "10.8.0.2:4003"), suspended)
		m.expect(hold(fromKubo(m.callFrom(lo), exitIP+":4001"), "0.0.0.0:22000"), suspended)
		m.expect(hold(nameFrom(m.callFrom(lo)), "0.0.0.0:22000"), suspended)
	})
}

func TestRecordsWithAnAddressOfTheHomesDoNotFollowTheNodeIntoAVPN(t *testing.T) {
	story(t, func(m *machine) {
		call := fromKubo(m.callFrom(lo, "0.0.0.0"), "[2001:db8::2]:6881")
		call.Shows = []netip.Addr{ip("2001:db8::2")}
		id := m.hold(call)
		m.expect(id, at(home))
		m.goOut("tun0", exitIP)
		m.expect(id, suspended)
	})
}

func TestAConfirmationStaysWithItsKuboWhenContainersSwapAddresses(t *testing.T) {
	story(t, func(m *machine) {
		confirmed, other := fromKubo(fromAContainer), fromKubo(fromAContainer)
		earlier := m.hold(confirmed)
		m.confirm("kubo", Any)
		own := nameFrom(confirmed)
		own.Name = confirmed.Peer
		m.expect(m.hold(own), at(home))
		confirmed.Caller.From, other.Peer = ip("172.17.0.3"), "12D4"
		m.expect(m.hold(other), suspended)
		m.expect(m.hold(nameFrom(other)), suspended)
		m.expect(m.hold(confirmed), at(home))
		m.expect(earlier, at(home))
		m.Revoke(m.t.Context(), "kubo@172.17.0.3")
		m.expect(earlier, suspended)
	})
}

func TestANewPeerIDOrAnEarlierPortDoesNotMakeAnotherProgram(t *testing.T) {
	story(t, func(m *machine) {
		m.hold(m.atPort(m.callFrom(lo, "0.0.0.0"), 7000))
		m.change(func() { m.running = nil })
		m.hold(m.callFrom(lo, "10.8.0.2"))
		m.hold(fromKubo(m.callFrom(lo, "10.8.0.2"), "10.8.0.2:6881"))
		m.change(func() { m.running = nil })
		m.expect(m.hold(m.atPort(m.callFrom(lo, "0.0.0.0"), 7000)), suspended)
		rotated := fromKubo(m.atPort(m.callFrom(lo, "0.0.0.0"), 4002), "192.168.1.2:4002")
		rotated.Peer = "12D4"
		m.expect(m.hold(rotated), suspended)
	})
}

func TestAConfirmationOutlastsATrip(t *testing.T) {
	story(t, func(m *machine) {
		m.change(func() { m.usersWay = "wlan0" })
		id := m.hold(m.callFrom(lo, "0.0.0.0"))
		m.confirm("client", home)
		m.seenAt(elsewhereIP)
		m.expect(id, suspended)
		m.seenAt(home)
		m.expect(id, at(home))
	})
}

func TestALinkThatComesLaterMakesNoLineAVPN(t *testing.T) {
	story(t, func(m *machine) {
		m.locked(func() { m.gateways = nil })
		m.addLink("ppp0", "10.7.0.2")
		m.goOut("ppp0", home)
		id := m.hold(m.callFrom(lo, "0.0.0.0"))
		for _, gateways := range [][]int{{1}, nil, {1}} {
			m.change(func() { m.gateways = gateways })
			m.seenAt(home)
			m.expect(id, at(home))
		}
		m.seenAt(elsewhereIP)
		m.expect(id, at(elsewhereIP))
	})
}

func TestAProgramHasGoneOnlyIfItsSocketsAreSeenToHave(t *testing.T) {
	story(t, func(m *machine) {
		distant := m.hold(fromAContainer)
		m.hold(m.atPort(m.callFrom(lo, "0.0.0.0"), 7000))
		id := m.hold(fromKubo(m.callFrom(lo, "0.0.0.0"), "192.168.1.2:6881"))
		before := m.HasGone(id)
		if m.change(func() { m.running = m.running[:1] }); before || !m.HasGone(id) || m.HasGone(distant) {
			t.Errorf("running: %t, stopped: %t, in a container: %t", before, m.HasGone(id), m.HasGone(distant))
		}
	})
}

func TestAMappedKuboFollowsAServiceNode(t *testing.T) {
	story(t, func(m *machine) {
		call := fromKubo(m.callFrom(lo, "0.0.0.0"), home+":24001")
		m.isService, call.Listens = true, true
		id := m.hold(call)
		m.seenAt(elsewhereIP)
		m.expect(id, at(elsewhereIP))
	})
}

func TestACallWhileTheVPNIsDownTakesNoEarlierLeaseWithIt(t *testing.T) {
	story(t, func(m *machine) {
		m.goOut("tun0", exitIP)
		call := fromKubo(m.callFrom(lo, "0.0.0.0"), "[2001:db8::2]:6881")
		earlier := m.hold(call)
		m.goOut("eth0", home)
		call.Shows = []netip.Addr{ip("2001:db8::2")}
		later := m.hold(call)
		if m.IsInVPN() {
			t.Error("a VPN that is down counts as up")
		}
		m.goOut("tun0", exitIP)
		m.expect(earlier, at(exitIP))
		m.expect(later, suspended)
	})
}

func TestAVPNThatIsDownIsExpectedBack(t *testing.T) {
	story(t, func(m *machine) {
		m.hold(fromKubo(m.callFrom(lo, "0.0.0.0"), "192.168.1.2:6881"))
		before := m.AwaitsVPN("12D3")
		m.goOut("tun0", exitIP)
		m.goOut("eth0", home)
		after, another := m.AwaitsVPN("12D3"), m.AwaitsVPN("12D4")
		m.confirm("kubo", home)
		if got := fmt.Sprint(before, after, another, m.AwaitsVPN("12D3")); got != "false true false false" {
			t.Errorf("before the VPN, after it, for another peer and once confirmed: %s", got)
		}
	})
}
