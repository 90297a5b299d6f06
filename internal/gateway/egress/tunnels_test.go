package egress

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"
)

// These tests are of the rule for the machine.

func TestAProgramInNoVPNFollowsTheNodeWithoutAWithdrawal(t *testing.T) {
	plainStory(t, func(m *machine) {
		id := m.hold(m.callFrom("192.168.1.2", "127.0.0.1", "192.168.1.2", "192.168.1.3", "172.17.0.1"))
		for _, way := range []string{"", "wlan0"} {
			m.change(func() { m.way = way })
			m.expect(id, undecided)
		}
		m.seenAt(elsewhereIP)
		m.expect(id, at(elsewhereIP))
		m.restart()
		m.seenAt(home)
		m.expect(id, at(home))
	})
}

func TestATunnelIsRememberedThoughNoProgramHadCalled(t *testing.T) {
	plainStory(t, func(m *machine) {
		m.addLink("tun0", "10.8.0.2")
		m.change(func() {})
		m.removeLink("tun0")
		m.restart()
		m.expectCode(m.hold(m.callFrom(lo, "0.0.0.0")), leftVPN)
	})
}

func TestAProgramInAVPNIsToldOfBothSteps(t *testing.T) {
	story(t, func(m *machine) {
		m.goOut("tun0", exitIP)
		id := m.hold(m.callFrom(lo, "0.0.0.0"))
		m.expectCode(id, inTunnel)
		fix := m.Tallies()[0].Fix
		if !strings.Contains(fix, "--interface tun0") || !strings.Contains(fix, fmt.Sprint("confirm client@user", user, " ", exitIP)) {
			t.Errorf("the status says %s", fix)
		}
	})
}

func TestANodeThatIsBoundToTheVPNNeedsNoConfirmation(t *testing.T) {
	story(t, func(m *machine) {
		m.change(func() { m.device, m.way, m.public, m.leavesOut = "tun0", "tun0", []string{exitIP}, true })
		m.restart()
		id := m.hold(m.callFrom(lo, "0.0.0.0"))
		m.expect(id, at(exitIP))
		m.expectCode(m.hold(m.atPort(m.callFrom(lo, "192.168.1.2"), 7000)), bound)
		m.removeLink("tun0")
		m.change(func() { m.way = "eth0" })
		m.expect(id, undecided)
		m.addLink("tun0", "10.8.0.9")
		m.goOut("tun0", "203.0.113.2")
		m.expect(id, at("203.0.113.2"))
	})
}

func TestANodeThatIsBoundToTheLineDoesNotShowAProgramThatFallsOutOfItsVPN(t *testing.T) {
	for _, line := range []string{"eth0", "ppp0"} {
		plainStory(t, func(m *machine) {
			m.addLink(line, "192.168.1.2")
			m.change(func() { m.device, m.way = line, line })
			m.restart()
			id := m.hold(m.callFrom(lo, "0.0.0.0"))
			m.addLink(line, "192.168.1.2")
			m.seenAt(elsewhereIP)
			m.expect(id, at(elsewhereIP))
			m.addLink("tun0", "10.8.0.2")
			m.change(func() { m.way = "tun0" })
			m.expectCode(id, routed)
			m.goOut(line, elsewhereIP)
			m.expect(id, suspended)
		})
	}
}

func TestNothingIsPermittedAtAnAddressThatPeersHaveNotShownSinceTheRouteChanged(t *testing.T) {
	story(t, func(m *machine) {
		m.change(func() { m.device, m.way = "tun0", "tun0" }) // It remembers the home's address from its last run.
		m.restart()
		id := m.holdAtOnce(m.callFrom("10.8.0.2", "10.8.0.2"))
		time.Sleep(time.Minute)
		m.expect(id, undecided)
		m.seenAt(exitIP)
		m.expect(id, at(exitIP))
	})
}

func TestAProgramThatWasInAVPNDoesNotFollowTheNodeOutOfIt(t *testing.T) {
	for _, listening := range []string{"0.0.0.0", "10.8.0.2"} {
		story(t, func(m *machine) {
			m.change(func() { m.way, m.public = "tun0", []string{exitIP} })
			id := m.holdConfirmed(m.callFrom("127.0.0.1", listening))
			m.change(func() { m.way = "eth0" })
			m.expect(id, suspended)
			m.seenAt(home)
			m.restart()
			m.seenAt(home)
			m.expect(id, suspended)
			m.change(func() { m.way = "tun0" })
			m.expect(id, suspended) // The node still takes the home for its address.
			m.seenAt(exitIP)
			m.expect(id, at(exitIP))
		})
	}
}

func TestAVPNThatLeavesIPv6AtHomeIsNoCover(t *testing.T) {
	story(t, func(m *machine) {
		m.change(func() { m.way, m.way6, m.public = "tun0", "eth0", []string{exitIP, "2001:db8::2"} })
		for _, listening := range []string{"0.0.0.0", "10.8.0.2"} {
			id := m.hold(m.callFrom(lo, listening))
			if m.tryConfirm("client", exitIP) == nil || m.tryConfirm("client", Any) == nil {
				t.Error("the home's address need not be named")
			}
			m.expect(id, suspended)
		}
	})
}

func TestAPPPLinkMayBeAVPNAndMayBeTheLine(t *testing.T) {
	for _, ways := range [][2]string{{"ppp0", "eth0"}, {"tun0", "ppp0"}} {
		story(t, func(m *machine) {
			m.addLink("ppp0", "10.7.0.2")
			m.goOut(ways[0], exitIP)
			id := m.holdConfirmed(m.callFrom(lo, "0.0.0.0"))
			m.expect(id, at(exitIP))
			m.goOut(ways[1], home)
			m.expect(id, suspended)
			m.goOut(ways[0], exitIP)
			m.expect(id, at(exitIP))
		})
	}
}

func TestAPPPVPNOverAPPPLineDoesNotFallBack(t *testing.T) {
	plainStory(t, func(m *machine) {
		m.addLink("ppp0", home)
		m.addLink("ppp1", "10.7.0.2")
		m.goOut("ppp1", exitIP)
		id := m.hold(m.callFrom(lo, "0.0.0.0"))
		m.confirm("client", Any)
		m.expect(id, at(exitIP))
		m.removeLink("ppp1")
		m.goOut("ppp0", home)
		m.expect(id, suspended)
	})
}

func TestAnyAddressInAPPPVPNIsNotThatOfAPPPLine(t *testing.T) {
	story(t, func(m *machine) {
		m.addLink("ppp0", "10.7.0.2")
		m.goOut("ppp0", exitIP)
		id := m.hold(m.callFrom(lo, "0.0.0.0"))
		m.seenAt("203.0.113.2")
		m.confirm("client", Any)
		if m.expect(id, at("203.0.113.2")); m.ProgramOf(id).Follows {
			t.Error("it is said to follow the node")
		}
		m.seenAt(home)
		m.expect(id, suspended)
	})
}

func TestAnyNeverCoversLeavingATunnel(t *testing.T) {
	for _, call := range []func(*machine) Call{
		func(m *machine) Call { return m.callFrom(lo, "0.0.0.0") }, func(*machine) Call { return fromAContainer },
	} {
		story(t, func(m *machine) {
			m.goOut("tun0", exitIP)
			id := m.hold(call(m))
			m.confirm("client", Any)
			m.goOut("eth0", home)
			m.expect(id, suspended)
			m.addLink("tun0", "10.8.0.3")
			m.goOut("tun0", "203.0.113.2")
			m.expect(id, at("203.0.113.2"))
			m.change(func() { m.leavesOut = true }) // A mark may now keep the node out of it.
			m.seenAt(home)
			m.expect(id, suspended)
		})
	}
}

func TestAnyDoesNotCoverLeavingATunnelThatTheNodeWasNotSeenToBeIn(t *testing.T) {
	story(t, func(m *machine) {
		m.change(func() { m.selective, m.public = true, []string{exitIP} })
		id := m.hold(m.callFrom(lo, "0.0.0.0"))
		m.confirm("client", Any)
		m.expect(id, at(exitIP))
		m.change(func() { m.selective = false })
		m.seenAt(home)
		m.expect(id, suspended)
	})
}

func TestAConfirmationOutsideEndsOnlyWithATunnelThatCouldCarryAProgram(t *testing.T) {
	for name, carry := range map[string]func(m *machine, does bool){
		"the default route": func(m *machine, does bool) { m.way = map[bool]string{true: "tun0", false: "eth0"}[does] },
		"IPv6":              func(m *machine, does bool) { m.way6 = map[bool]string{true: "tun0"}[does] },
		"a user's route":    func(m *machine, does bool) { m.usersWay = map[bool]string{true: "tun0"}[does] },
		"a mark":            func(m *machine, does bool) { m.selective = does },
	} {
		t.Run(name, func(t *testing.T) {
			story(t, func(m *machine) {
				id := m.hold(m.callFrom(lo, "0.0.0.0"))
				m.confirm("client", Any)
				m.addLink("tun1", "10.9.0.2")
				m.restart()
				m.seenAt(elsewhereIP)
				m.expect(id, at(elsewhereIP))
				m.change(func() { carry(m, true) })
				m.expect(id, suspended)
				m.change(func() { carry(m, false) })
				m.seenAt(elsewhereIP)
				m.expect(id, suspended)
			})
		})
	}
}

func TestRecordsWithAnAddressOfTheHomesDoNotFollowTheNodeIntoAVPN(t *testing.T) {
	for shown, want := range map[string]string{"2001:db8::2": suspended, home: suspended, exitIP: at(exitIP)} {
		story(t, func(m *machine) {
			m.seenAt(elsewhereIP)
			call := fromKubo(m.callFrom(lo, "0.0.0.0"), "192.168.1.2:6881")
			call.Shows = []netip.Addr{ip(shown)}
			id := m.holdConfirmed(call)
			m.expect(id, at(elsewhereIP))
			m.goOut("tun0", exitIP)
			m.confirm("kubo", exitIP)
			m.expect(id, want)
		})
	}
}

func TestACallWhileTheVPNIsDownTakesNoEarlierLeaseWithIt(t *testing.T) {
	story(t, func(m *machine) {
		m.goOut("tun0", exitIP)
		call := fromKubo(m.callFrom(lo, "0.0.0.0"), "[2001:db8::2]:6881")
		earlier := m.holdConfirmed(call)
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
		m.confirm("kubo", exitIP)
		m.goOut("eth0", home)
		after, another := m.AwaitsVPN("12D3"), m.AwaitsVPN("12D4")
		m.confirm("kubo", home)
		if got := fmt.Sprint(before, after, another, m.AwaitsVPN("12D3")); got != "false true false false" {
			t.Errorf("before the VPN, after it, for another peer and once confirmed: %s", got)
		}
	})
}

func TestOneProgramsVPNIsNotExpectedToCoverTheNode(t *testing.T) {
	story(t, func(m *machine) {
		if m.hold(m.callFrom(lo, "10.8.0.2")); m.IsInVPN() {
			m.t.Error("the node counts as in a VPN")
		}
	})
}
