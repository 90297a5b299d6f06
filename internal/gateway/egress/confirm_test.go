package egress

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
)

// The node cannot tell these two histories apart, and they need different answers:
//
//  1. A client in a container, or on a machine with a VPN by firewall mark, leaves by the home's line.
//  2. The same client leaves by a VPN.
//
// Its call, its sockets and the routes that anyone but root can read are the same. So it is withheld until the user says which it is.
func TestTheUsersWordHoldsForOneAddressAndOneDoubt(t *testing.T) {
	story(t, func(m *machine) {
		id := m.hold(fromAContainer)
		for _, bad := range [][]string{{"client"}, {"client", exitIP}, {"client", "home"}, {"kubo", home}} {
			if err := m.Confirm(m.t.Context(), bad[0], bad[1:]); !errors.Is(err, lanternway.ErrInvalid) {
				t.Errorf("%v: %v", bad, err)
			}
		}
		m.expect(id, suspended)
		m.confirm("Client", home)
		m.restart()
		m.seenAt(home)
		m.expect(id, at(home))
		m.seenAt(elsewhereIP)
		m.expect(id, suspended)
		m.confirm("client", Any)
		m.seenAt(home)
		m.expect(id, at(home))
		if err := m.Revoke(m.t.Context(), "client@172.17.0.2"); err != nil {
			t.Error(err)
		}
		m.expect(id, suspended)

		onTheLAN := m.hold(m.callFrom("192.168.1.3", "192.168.1.3"))
		if err := m.Confirm(m.t.Context(), "client", []string{home}); err == nil {
			t.Error("a name that two programs have is taken")
		}
		m.confirm(fmt.Sprint("client@user", user), home)
		m.expect(onTheLAN, at(home))
		m.expect(m.hold(m.callFrom("10.8.0.2", "10.8.0.2")), suspended)
	})
}

func TestAUserWhoHasLeftAVPNForGoodSaysSoOnce(t *testing.T) {
	story(t, func(m *machine) {
		m.change(func() { m.way, m.public = "tun0", []string{exitIP} })
		id := m.hold(m.callFrom("127.0.0.1", "0.0.0.0"))
		m.confirm("client", exitIP) // That says nothing of the home.
		m.change(func() { m.way = "eth0" })
		m.seenAt(home)
		m.expect(id, suspended)
		m.confirm("client", home)
		m.seenAt(home)
		m.expect(id, at(home))
		m.seenAt(elsewhereIP)
		m.expect(id, suspended)
		m.confirm("client", Any)
		m.seenAt(home)
		m.seenAt(elsewhereIP)
		m.expect(id, at(elsewhereIP))
		m.Revoke(m.t.Context(), "client")
		m.expect(id, suspended)
	})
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

func TestAClientInAContainerInheritsNoConfirmationWithItsIP(t *testing.T) {
	story(t, func(m *machine) {
		m.expect(m.hold(fromAContainer), suspended)
		m.confirm("client", Any)
		other := fromAContainer
		other.Agent, other.Port = "Client/2.0", 51413
		id := m.hold(other)
		m.expect(id, suspended)
		if err := m.Confirm(m.t.Context(), "client@172.17.0.2", []string{home}); err == nil {
			m.t.Error("a name that two containers have had is taken")
		}
		m.confirm("client@172.17.0.2/6881", home)
		m.expect(id, suspended)
		m.confirm("client@172.17.0.2/51413", home)
		m.expect(id, at(home))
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

func TestAConfirmationForAnotherAddressHidesNoLaterVPN(t *testing.T) {
	story(t, func(m *machine) {
		routeBy := func(way string) { m.change(func() { m.usersWay = way }) }
		m.seenAt(elsewhereIP)
		routeBy("tun0")
		id := m.hold(m.callFrom(lo, "0.0.0.0"))
		m.confirm("client", elsewhereIP)
		routeBy("")
		m.seenAt(home)
		m.confirm("client", home)
		m.seenAt(home)
		m.expect(id, at(home))
		routeBy("tun0")
		routeBy("")
		m.seenAt(home)
		m.expect(id, suspended)
	})
}

func TestAProgramThatWasBoundToAVPNDoesNotFallBackAndTakesNoOtherWithIt(t *testing.T) {
	story(t, func(m *machine) {
		m.hold(m.callFrom(lo, "10.8.0.2", "::"))
		m.hold(fromKubo(m.callFrom(lo, "10.8.0.2", "::"), "10.8.0.2:6881"))
		other := m.holdConfirmed(m.atPort(m.callFrom(lo, "0.0.0.0"), 7000))
		second := fromKubo(m.atPort(m.callFrom(lo, "0.0.0.0"), 4002), "192.168.1.2:4002")
		second.Peer = "12D4"
		kubo := m.holdConfirmed(second)
		m.expect(m.hold(nameFrom(second)), at(home))
		m.restart()
		m.expect(m.hold(nameFrom(m.callFrom(lo, "10.8.0.2"))), suspended)
		m.expect(m.hold(m.callFrom(lo, "10.8.0.2", "::")), suspended)
		m.expect(m.hold(m.callFrom(lo, "::")), suspended)
		m.expect(m.hold(fromKubo(m.callFrom(lo, "::"), "[::1]:6881")), suspended)
		m.expect(other, at(home))
		m.expect(kubo, at(home))
	})
}

func TestAConfirmationEndsOnceItsProgramIsBoundToATunnel(t *testing.T) {
	story(t, func(m *machine) {
		m.holdConfirmed(m.callFrom(lo, "0.0.0.0"))
		m.expect(m.hold(m.atPort(m.callFrom(lo, "0.0.0.0"), 7000)), at(home))
		m.expectCode(m.hold(m.callFrom(lo, "10.8.0.2")), bound)
		m.expect(m.hold(m.callFrom(lo, "0.0.0.0")), suspended)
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

func TestTheWordForAnOpenClientIsNotForTheNamesakeThatHidesBesideIt(t *testing.T) {
	story(t, func(m *machine) {
		stopAll := func() { m.change(func() { m.running = nil }) }
		m.hold(m.callFrom(lo, "10.8.0.2"))
		m.hold(m.atPort(m.callFrom(lo, "0.0.0.0"), 7000))
		m.confirm("client", home)
		stopAll()
		m.expect(m.hold(m.callFrom(lo, "0.0.0.0")), suspended)
		stopAll()
		m.hold(m.callFrom(lo, "10.8.0.2"))
		stopAll()
		m.expect(m.hold(m.atPort(m.callFrom(lo, "0.0.0.0"), 7000)), at(home))
	})
}

func TestTheWordForAnOpenClientIsNotForANamesakeThatHasStoppedInItsVPN(t *testing.T) {
	story(t, func(m *machine) {
		m.hold(m.callFrom(lo, "10.8.0.2"))
		m.change(func() { m.running = nil })
		m.hold(m.atPort(m.callFrom(lo, "0.0.0.0"), 7000))
		m.confirm("client", home)
		m.expect(m.hold(m.callFrom(lo, "0.0.0.0")), suspended)
	})
}

// Both the line and the VPN give the machine a public address of its own, and the tunnel leads out all along.
func TestAnyAtHomeEndsOnceTheNodeHasBeenInATunnelThatWasUpAlready(t *testing.T) {
	plainStory(t, func(m *machine) {
		m.addLink("eth0", home)
		m.addLink("tun0", exitIP)
		m.change(func() { m.way6 = "tun0" })
		id := m.hold(m.callFrom(lo, "0.0.0.0"))
		m.confirm(m.ProgramOf(id).Name, Any)
		m.expect(id, at(home))
		m.goOut("tun0", exitIP)
		m.goOut("eth0", home)
		m.expect(id, suspended)
	})
}

func TestForgedPortsKeepNoLocalProgramOut(t *testing.T) {
	plainStory(t, func(m *machine) {
		for port := range uint16(maxSources) {
			forged := m.callFrom(lo)
			forged.Listens, forged.Port = true, 10000+port
			m.Admit(m.t.Context(), forged)
		}
		m.expect(m.hold(m.callFrom(lo, "0.0.0.0")), at(home))
	})
}

func TestAnyIsNotTakenForTheHomeWhileTheNodeStillShowsItsVPNsAddress(t *testing.T) {
	for _, peersAnswerAfter := range []time.Duration{time.Second, time.Minute} {
		story(t, func(m *machine) {
			m.goOut("tun0", exitIP)
			id := m.hold(m.callFrom(lo, "0.0.0.0"))
			m.change(func() { m.way = "eth0" })
			time.AfterFunc(peersAnswerAfter, func() { m.locked(func() { m.public, m.confirmed = []string{home}, true }) })
			if m.Confirm(m.t.Context(), "client", []string{Any}) == nil {
				t.Error("the word is taken")
			}
			time.Sleep(2 * time.Minute)
			m.expect(id, suspended)
			m.confirm("client", Any)
			m.expect(id, at(home))
		})
	}
}
