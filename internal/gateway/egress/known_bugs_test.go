package egress

import (
	"net/netip"
	"os"
	"testing"

	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/knownbug"
)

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
			if m.seenAt(home); !hasOtherGateway {
				m.expect(id, suspended)
				return
			}
			knownbug.Shows(m.t, "ppp-over-ppp", m.permit(id) == at(home), "the VPN has dropped, and the home is published")
		})
	}
}

func TestAClientInAContainerInheritsNoConfirmationWithItsIP(t *testing.T) {
	story(t, func(m *machine) {
		m.expect(m.hold(fromAContainer), suspended)
		m.confirm("client", Any)
		other := fromAContainer
		other.Agent, other.Port = "Client/2.0", 51413
		knownbug.Shows(m.t, "inherited-confirmation", m.permit(m.hold(other)) == at(home), "a client that nobody has confirmed is published")
	})
}

// This is half of the bug. A test in package ipfs shows that the router then keeps the address.
func TestAKuboThatNamesTheHomeFromInsideAVPNIsNotPublishedAsItIs(t *testing.T) {
	story(t, func(m *machine) {
		m.goOut("tun0", exitIP)
		id := m.hold(fromKubo(m.callFrom(lo, "0.0.0.0"), exitIP+":6881", home+":24001"))
		knownbug.Shows(m.t, "upnp-in-vpn", m.permit(id) == at(exitIP), "a call that names the home's address is published")
	})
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
			knownbug.Shows(m.t, "forwarded-name", m.permit(m.hold(call)) == at(home), "another program's port has passed for Kubo's")
		})
	}
}

func TestAnOpenClientKeepsItsRecordsIfItStartsAfterANamesakeInAVPN(t *testing.T) {
	story(t, func(m *machine) {
		startOpen := func() string { return m.hold(m.atPort(m.callFrom(lo, "0.0.0.0"), 7000)) }
		m.expect(startOpen(), at(home))
		m.change(func() { m.running = nil })
		m.expect(m.hold(m.callFrom(lo, "10.8.0.2")), suspended)
		knownbug.Shows(m.t, "open-namesake", m.permit(startOpen()) == suspended, "a client that was never in a VPN is withdrawn")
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
		knownbug.Shows(m.t, "line-beside-link", m.permit(id) == suspended, "a machine without a VPN has its programs withdrawn")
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
		knownbug.Shows(m.t, "open-namesake", m.permit("a") == suspended, "a client that was never in a VPN is withdrawn")
	})
}
