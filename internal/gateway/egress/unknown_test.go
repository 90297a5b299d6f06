package egress

import (
	"net/netip"
	"os"
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/gateway/door"
)

// In these stories the node cannot tell two things apart. It then shows nothing new, and withdraws nothing.

func TestAPPPVPNOverAPPPLineDoesNotFallBack(t *testing.T) {
	for _, hasOtherGateway := range []bool{false, true} {
		story(t, func(m *machine) {
			if !hasOtherGateway {
				m.locked(func() { m.gateways = nil })
			}
			m.addLink("ppp0", home)
			m.addLink("ppp1", "10.7.0.2")
			m.goOut("ppp1", exitIP)
			id := m.hold(m.callFrom(lo, "0.0.0.0"))
			m.expect(id, at(exitIP))
			m.change(func() { m.all, m.way = m.all[:len(m.all)-1], "ppp0" })
			m.seenAt(home)
			m.expect(id, suspended)
		})
	}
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

func TestALeaseWithAnAddressThatMayBeTheHomesIsNotPublishedInAVPN(t *testing.T) {
	for shown, want := range map[string]string{home: suspended, exitIP: at(exitIP)} {
		story(t, func(m *machine) {
			m.seenAt(elsewhereIP)
			call := fromKubo(m.callFrom(lo, "10.8.0.2"), "10.8.0.2:6881", shown+":24001")
			call.Shows = []netip.Addr{ip(shown)}
			id := m.hold(call)
			m.goOut("tun0", exitIP)
			m.expect(id, want)
		})
	}
}

func TestAServicePublishesNoNameForAKuboBehindAForwarder(t *testing.T) {
	for _, userHasOpenPort := range []bool{false, true} {
		story(t, func(m *machine) {
			call := nameFrom(m.callFrom(lo))
			if m.isService, call.Listens = true, true; !userHasOpenPort {
				m.expect(m.hold(call), suspended)
				return
			}
			m.listening = []socket{{door.Socket{At: netip.MustParseAddrPort("0.0.0.0:22000"), User: user}, true}}
			m.expect(m.hold(call), suspended)
		})
	}
}

func TestAnOpenClientKeepsItsRecordsIfItStartsAfterANamesakeInAVPN(t *testing.T) {
	story(t, func(m *machine) {
		startOpen := func() string { return m.hold(m.atPort(m.callFrom(lo, "0.0.0.0"), 7000)) }
		first := startOpen()
		m.change(func() { m.running = nil })
		m.expect(m.hold(m.callFrom(lo, "10.8.0.2")), suspended)
		m.expect(first, at(home))
		beside := startOpen()
		m.expect(beside, at(home))

		// Once the hidden one has stopped, the next run at the open one's port could be either.
		m.change(func() { m.running = nil })
		alone := startOpen()
		m.expect(alone, suspended)
		m.expect(beside, at(home))
		if !slices.Contains(m.Kept(alone), beside) {
			m.t.Error("a renewal would withdraw what the open client has published")
		}
		m.hold(m.callFrom(lo, "10.8.0.2"))
		m.expect(alone, at(home))
	})
}

func TestALineThatIsDialledBesideAnotherLinkIsNoVPN(t *testing.T) {
	story(t, func(m *machine) {
		m.addLink("ppp0", "10.7.0.2")
		m.goOut("ppp0", home)
		id := m.hold(m.callFrom(lo, "0.0.0.0"))
		m.expect(id, at(home))
		m.locked(func() { m.gateways = nil })
		m.restart()
		m.seenAt(home)
		m.expect(id, at(home))
		m.seenAt(elsewhereIP)
		m.expect(id, at(elsewhereIP))
	})
}

func TestAnUpgradeKeepsAnOpenClientBesideANamesakeInAVPN(t *testing.T) {
	story(t, func(m *machine) {
		os.WriteFile(m.path, []byte(`{"latest": {}, "hiding": {}, "sources": {"a": {"program": "client@user54321", "user": 54321}}}`), 0o600)
		m.change(func() { m.leased["a"], m.running = 1, []door.Socket{{At: netip.MustParseAddrPort("0.0.0.0:7000")}} })
		m.restart()
		m.seenAt(home)
		m.expect("a", at(home))
		m.expect(m.hold(m.callFrom(lo, "10.8.0.2")), suspended)
		m.expect("a", at(home))
	})
}

func TestAVPNThatHasLostItsCarrierIsNoLine(t *testing.T) {
	story(t, func(m *machine) {
		m.addLink("ppp0", exitIP)
		m.goOut("ppp0", exitIP)
		id := m.hold(m.callFrom(lo, "0.0.0.0"))
		m.change(func() { m.gateways = nil })
		m.change(func() { m.gateways = []int{1} })
		m.goOut("eth0", home)
		m.expect(id, suspended)
	})
}

func TestLinksWithPPPoESessionsAreLines(t *testing.T) {
	const sessions = "Id       Address              Device\n00000100 02:00:00:00:00:01     eth0\n"
	all := links{{name: "eth0"}, {name: "ppp0"}, {name: "ppp1"}}
	if !all[:2].areDSL(sessions) || all.areDSL(sessions) || all[:2].areDSL("") {
		t.Error("the sessions are miscounted")
	}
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

func TestAMachineWithAPublicAddressIsInAVPNUnlessPeersShowThatItIsNot(t *testing.T) {
	for peersAnswer, want := range map[bool]string{true: at(home), false: undecided} {
		story(t, func(m *machine) {
			m.locked(func() { m.all[0].ips = []netip.Addr{ip(home)} })
			id := m.hold(m.callFrom(lo, "0.0.0.0"))
			m.change(func() { m.way = "tun0" })
			m.change(func() { m.confirmed = peersAnswer })
			m.goOut("eth0", home)
			m.expect(id, want)
		})
	}
}

func TestAConfirmedNameIsNotSignedAgainOnceAKuboOfItsUserHides(t *testing.T) {
	story(t, func(m *machine) {
		call := nameFrom(m.callFrom(lo, "0.0.0.0"))
		m.isService, call.Listens = true, true
		name := m.hold(call)
		m.confirm("kubo", home)
		m.expect(name, at(home))
		m.hold(fromKubo(m.callFrom(lo, "10.8.0.2"), "10.8.0.2:6881"))
		m.expect(name, undecided)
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

func TestAVPNStaysOneWhenItsLineIsDialledAgain(t *testing.T) {
	all := links{{index: 2, name: "ppp1", running: true}, {index: 3, name: "ppp0", running: true}}
	if all.markCarried(nil); !all.isTunnel("ppp1") {
		t.Errorf("the links are %+v", all)
	}
}

func TestAConfirmationInAPPPVPNOutlastsItsReconnectionsFromAPublicAddress(t *testing.T) {
	story(t, func(m *machine) {
		m.locked(func() { m.all[0].ips = []netip.Addr{ip(home)} })
		m.addLink("ppp0", "10.7.0.2")
		id := m.hold(m.callFrom(lo, "0.0.0.0"))
		for stay, exit := range []string{exitIP, "203.0.113.2", "203.0.113.3"} {
			m.goOut("eth0", home)
			if m.goOut("ppp0", exit); stay == 1 {
				m.confirm("client", Any)
			}
		}
		m.expect(id, at("203.0.113.3"))
	})
}

func TestPPPLinksAreOrderedByTheirNumbers(t *testing.T) {
	dialled := links{{index: 2, name: "ppp2", running: true}, {index: 3, name: "ppp10", running: true}}
	if dialled.markCarried(nil); dialled.isTunnel("ppp2") || !dialled.isTunnel("ppp10") {
		t.Errorf("the links are %+v", dialled)
	}
	redialled := links{{index: 3, name: "ppp10", running: true}, {index: 4, name: "ppp2", running: true}}
	if redialled.markCarried(nil); !redialled.isTunnel("ppp10") {
		t.Errorf("after the line is dialled again, the links are %+v", redialled)
	}
}
