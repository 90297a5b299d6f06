package egress

import (
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

func TestLeasesWhoseEvidenceIsLostAreSuspended(t *testing.T) {
	plainStory(t, func(m *machine) {
		id := m.hold(m.callFrom("127.0.0.1", "0.0.0.0"))
		for _, damage := range []string{"{", `{"sources": null}`, `{"format": 3}`, `{"sources": {"a": {"bound": [[]]}}}`} {
			os.WriteFile(m.path, []byte(damage), 0o600)
			if _, err := open(m, m, m.path, m.device, m.watch); err == nil {
				t.Errorf("%s is taken", damage)
			}
		}
		os.Remove(m.path)
		m.restart()
		m.expect(id, suspended)
		if got := m.Tallies(); len(got) != 1 || got[0].Keys != 1 {
			t.Errorf("the status has %+v", got)
		}
		m.expect(m.hold(m.callFrom("127.0.0.1", "0.0.0.0")), at(home))
	})
}

func TestLeasesFromBeforeTheUpgradeFollowTheNodeButNotOutOfAVPN(t *testing.T) {
	const torrents, kubos = lease.EarlierSource, lease.EarlierSource + "12D3"
	plainStory(t, func(m *machine) {
		m.change(func() { m.leased[torrents], m.leased[kubos] = 1, 1 })
		m.restart()
		m.seenAt(elsewhereIP)
		m.expect(kubos, at(elsewhereIP))
		m.hold(fromKubo(m.callFrom("127.0.0.1", "192.168.1.3"), "192.168.1.3:6881"))
		m.expect(kubos, suspended)
		m.expect(torrents, at(elsewhereIP))

		m.addLink("tun0", "10.8.0.2")
		m.goOut("tun0", exitIP)
		m.confirm(earlierProgram, exitIP)
		m.expect(torrents, at(exitIP))
		m.change(func() { m.way = "eth0" })
		m.restart()
		m.seenAt(home)
		m.expect(torrents, suspended)
		m.confirm(earlierProgram, home)
		m.seenAt(home)
		m.expect(torrents, at(home))
	})
}

// upgrade restarts the node on an earlier release's file, with a lease for each of some sources.
func (m *machine) upgrade(text string, sources ...string) {
	m.Rule.Close()
	os.WriteFile(m.path, []byte(strings.NewReplacer("HOME", home, "EXIT", exitIP).Replace(text)), 0o600)
	for _, id := range sources {
		m.locked(func() { m.leased[id] = 1 })
	}
	m.start()
}

func TestAnUpgradeInAVPNKeepsWhatIsPublishedThereAndNowhereElse(t *testing.T) {
	const source = `"sources": {"a": {"program": "client@user54321", "user": 54321, "port": 6881}}, "latest": {}`
	for _, text := range []string{
		`{` + source + `, "hiding": {"client@user54321": true}}`,
		`{` + source + `, "pasts": {"a": {"at": ["EXIT"], "cover": "vpn"}},
			"sightings": [{"program": "client@user54321", "port": 6881, "cover": "vpn", "shared": true}]}`,
	} {
		story(t, func(m *machine) {
			m.goOut("tun0", exitIP)
			m.upgrade(text, "a")
			m.expect("a", undecided)
			m.seenAt(exitIP)
			m.expect("a", at(exitIP))
			renewal := m.hold(m.callFrom(lo, "0.0.0.0"))
			if m.expectCode(renewal, inTunnel); !slices.Contains(m.Kept(renewal), "a") {
				t.Error("the next announce would withdraw it")
			}
			if hidden := m.hold(m.callFrom(lo, "192.168.1.2")); m.Kept(hidden) != nil {
				t.Error("it would stay for a client that is bound elsewhere")
			}
			m.goOut("eth0", home)
			m.restart()
			m.seenAt(home)
			m.expect("a", suspended)
			m.goOut("tun0", exitIP)
			m.expect("a", at(exitIP))
		})
	}
}

func TestAnUpgradeAfterADropPublishesNothingAtHome(t *testing.T) {
	const source = `"sources": {"a": {"program": "client@user54321", "user": 54321, "port": 6881}}, "latest": {},
		"confirmations": [{"program": "client@user54321", "doubt": {"kind": "loopback"}, "prefixes": ["0.0.0.0/0", "::/0"]}]`
	for _, text := range []string{
		`{` + source + `, "hiding": {"client@user54321": true}}`,
		`{` + source + `, "pasts": {"a": {}}, "sightings": [{"program": "client@user54321", "cover": "link"}]}`,
	} {
		plainStory(t, func(m *machine) {
			m.upgrade(text, "a")
			m.seenAt(home)
			m.expectCode("a", leftVPN)
			m.expectCode(m.hold(fromKubo(m.callFrom(lo, "0.0.0.0"), "192.168.1.2:6881")), leftVPN)
		})
	}
}

func TestAnUpgradeKeepsWhatWasConfirmed(t *testing.T) {
	plainStory(t, func(m *machine) {
		m.upgrade(`{"sources": {}, "latest": {}, "pasts": {}, "sightings": [{"program": "client@user54321", "cover": "vpn"}],
			"confirmations": [{"program": "client@user54321", "doubt": {"kind": "left-vpn"}, "prefixes": ["0.0.0.0/0", "::/0"]},
			{"program": "client@172.17.0.2", "port": 6881, "doubt": {"kind": "elsewhere"}, "prefixes": ["HOME/32"]}]}`)
		m.restart()
		local, distant := m.hold(m.callFrom(lo, "0.0.0.0")), m.hold(fromAContainer)
		m.expect(distant, at(home))
		m.seenAt(elsewhereIP)
		m.expect(local, at(elsewhereIP))
		m.expect(distant, suspended)
	})
}

func TestTheEarlierFileKeepsWhoHasHiddenAndWhatWasConfirmed(t *testing.T) {
	story(t, func(m *machine) {
		m.Rule.Close()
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

func TestAnUpgradeKeepsAnOpenClientBesideANamesakeInAVPN(t *testing.T) {
	story(t, func(m *machine) {
		m.Rule.Close()
		os.WriteFile(m.path, []byte(`{"latest": {}, "hiding": {}, "sources": {"a": {"program": "client@user54321", "user": 54321}}}`), 0o600)
		m.change(func() { m.leased["a"], m.running = 1, []door.Socket{{At: netip.MustParseAddrPort("0.0.0.0:7000")}} })
		m.restart()
		m.seenAt(home)
		m.expect("a", at(home))
		m.expect(m.hold(m.callFrom(lo, "10.8.0.2")), suspended)
		m.expect("a", at(home))
	})
}

func TestAnUpgradeKeepsAnOpenKuboBesideOneInAVPN(t *testing.T) {
	story(t, func(m *machine) {
		m.Rule.Close()
		os.WriteFile(m.path, []byte(`{"latest": {}, "hiding": {}, "sources": {"a": {"program": "kubo", "peer": "12D3", "user": 1},
			"b": {"program": "kubo", "peer": "12D4", "user": 1, "bound": [[{"ip": "10.8.0.2", "interface": "tun0"}]]}}}`), 0o600)
		m.change(func() { m.leased["a"], m.leased["b"] = 1, 1 })
		m.restart()
		m.seenAt(home)
		m.expect("a", at(home))
		m.expect("b", suspended)
	})
}
