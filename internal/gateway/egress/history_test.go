package egress

import (
	"os"
	"testing"
)

func TestANameFromInsideAVPNIsRememberedAgainstItsKubo(t *testing.T) {
	story(t, func(m *machine) {
		beside := fromKubo(m.atPort(m.callFrom(lo, "0.0.0.0"), 4002), "192.168.1.2:4002")
		beside.Peer = "12D4"
		other := m.hold(beside)
		m.expect(m.hold(fromKubo(m.callFrom(lo, "0.0.0.0"), "192.168.1.2:6881")), at(home))
		m.expect(m.hold(nameFrom(m.callFrom(lo, "10.8.0.2"))), suspended)
		m.expect(m.hold(nameFrom(m.callFrom(lo, "0.0.0.0"))), suspended)
		m.expect(other, at(home))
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

func TestAListenerAtTheVPNsPortDoesNotShowThatAClientIsAnother(t *testing.T) {
	story(t, func(m *machine) {
		m.hold(m.callFrom(lo, "10.8.0.2"))
		m.expect(m.hold(m.atPort(m.callFrom(lo, "0.0.0.0"), 7000)), suspended)
	})
}

func TestOneProgramsVPNIsNotExpectedToCoverTheNode(t *testing.T) {
	story(t, func(m *machine) {
		if m.hold(m.callFrom(lo, "10.8.0.2")); m.IsInVPN() {
			m.t.Error("the node counts as in a VPN")
		}
	})
}

func TestAConfirmationDoesNotOutlastAReturnToTheSameVPN(t *testing.T) {
	for hasLeft, want := range map[bool]string{true: suspended, false: at(home)} {
		story(t, func(m *machine) {
			if m.hold(m.callFrom(lo, "10.8.0.2")); hasLeft {
				m.change(func() { m.running = nil })
			}
			open := m.hold(m.atPort(m.callFrom(lo, "0.0.0.0"), 7000))
			m.confirm("client", home)
			m.restart()
			m.seenAt(home)
			m.expect(open, at(home))
			m.hold(m.callFrom(lo, "10.8.0.2"))
			m.expect(m.hold(m.atPort(m.callFrom(lo, "0.0.0.0"), 7000)), want)
		})
	}
}

func TestAnUpgradeKeepsAnOpenKuboBesideOneInAVPN(t *testing.T) {
	story(t, func(m *machine) {
		os.WriteFile(m.path, []byte(`{"latest": {}, "hiding": {}, "sources": {"a": {"program": "kubo", "peer": "12D3", "user": 1},
			"b": {"program": "kubo", "peer": "12D4", "user": 1, "bound": [[{"ip": "10.8.0.2", "interface": "tun0"}]]}}}`), 0o600)
		m.change(func() { m.leased["a"], m.leased["b"] = 1, 1 })
		m.restart()
		m.seenAt(home)
		m.expect("a", at(home))
		m.expect("b", suspended)
	})
}
