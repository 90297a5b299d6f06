package egress

import "testing"

func TestAProgramStaysWithheldWhileTheAddressThatItsVPNLeavesOutIsUnknown(t *testing.T) {
	story(t, func(m *machine) {
		const homeIPv6 = "2001:db8::2"
		m.goOut("tun0", exitIP)
		id := m.holdConfirmed(m.callFrom(lo, "0.0.0.0"))

		// A route alone shows nothing, since a kill switch may block it.
		m.change(func() { m.way6 = "eth0" })
		m.expect(id, at(exitIP))

		m.seenAt(exitIP, homeIPv6)
		m.expectCode(id, halfCovered)
		m.seenAt(exitIP)
		m.expectCode(id, halfCovered)
		m.restart()
		m.seenAt(exitIP)
		m.expectCode(id, halfCovered)

		for _, way := range []string{"", "tun0"} {
			m.change(func() { m.way6 = way })
			m.seenAt(exitIP)
			m.expect(id, at(exitIP))
		}

		m.change(func() { m.way6 = "eth0" })
		m.confirm(m.ProgramOf(id).Name, exitIP)
		m.seenAt(exitIP)
		m.expect(id, at(exitIP))
		m.seenAt(exitIP, homeIPv6)
		m.expect(id, suspended)
	})
}
