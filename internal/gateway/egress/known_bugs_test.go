package egress

import (
	"testing"

	"github.com/lanternway/lanternway/internal/knownbug"
)

// In each of these the node sees a PPP link beside another link with a gateway, which may be a VPN or the line.

func TestAPPPLineBesideAnotherGatewayFollowsItsAddress(t *testing.T) {
	story(t, func(m *machine) {
		m.addLink("ppp0", "10.7.0.2")
		m.goOut("ppp0", home)
		id := m.hold(m.callFrom(lo, "0.0.0.0"))
		m.seenAt(elsewhereIP)
		knownbug.Shows(m.t, "ppp-line-or-vpn", m.permit(id) == suspended, "a machine without a VPN has its programs withdrawn")
	})
}

func TestADialThatReachesNobodyIsNotRemembered(t *testing.T) {
	story(t, func(m *machine) {
		id := m.hold(m.callFrom(lo, "0.0.0.0"))
		m.addLink("ppp0", "10.7.0.2")
		m.change(func() { m.way = "ppp0" })
		m.goOut("eth0", home)
		knownbug.Shows(m.t, "ppp-line-or-vpn", m.permit(id) == undecided, "a machine without a VPN has its programs withheld")
	})
}

func TestAnyAddressInAPPPVPNIsNotThatOfAPPPLine(t *testing.T) {
	story(t, func(m *machine) {
		m.addLink("ppp0", "10.7.0.2")
		m.goOut("ppp0", exitIP)
		id := m.hold(m.callFrom(lo, "0.0.0.0"))
		m.seenAt("203.0.113.2")
		m.confirm("client", Any)
		m.seenAt(home)
		knownbug.Shows(m.t, "ppp-line-or-vpn", m.permit(id) == at(home), "the home is published")
	})
}

func TestAClientThatAnnouncedBeforeItHadALinkIsPublishedOnceItHasOne(t *testing.T) {
	story(t, func(m *machine) {
		id := m.hold(m.callFrom(lo, lo))
		m.change(func() { m.callFrom(lo, lo, "192.168.1.2") }) // It listens there too now, and does not call again.
		knownbug.Shows(m.t, "announce-without-a-link", m.permit(id) == suspended, "it stays withheld")
	})
}
