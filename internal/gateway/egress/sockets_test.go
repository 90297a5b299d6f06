package egress

import (
	"errors"
	"fmt"
	"net/netip"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/origin"
)

// These tests are of what a call and its sockets show, whatever the machine has.

func TestAProgramIsPublishedOnlyOnEvidence(t *testing.T) {
	everywhere := []string{lo, "192.168.1.2", "192.168.1.3", "172.17.0.1", "10.8.0.2"}
	for name, c := range map[string]struct {
		call func(*machine) Call
		want kind
	}{
		"bound to nothing":              {func(m *machine) Call { return m.callFrom(lo, "0.0.0.0", "::") }, ""},
		"bound to the node's way":       {func(m *machine) Call { return m.callFrom("192.168.1.2", "192.168.1.2") }, ""},
		"libtorrent, from a bridge":     {func(m *machine) Call { return m.callFrom("172.17.0.1", everywhere...) }, ""},
		"a port that the router mapped": {func(m *machine) Call { return m.callFrom("192.168.1.2") }, ""},
		"Kubo on two links": {func(m *machine) Call {
			return fromKubo(m.callFrom(lo, "192.168.1.2", "192.168.1.3"), "192.168.1.3:6881")
		}, ""},
		"Kubo names the node's address":  {func(m *machine) Call { return fromKubo(m.callFrom(lo, lo, "10.8.0.2"), home+":443") }, ""},
		"a distant Kubo that names it":   {func(*machine) Call { return fromKubo(fromAContainer, home+":4001") }, ""},
		"listens in the VPN":             {func(m *machine) Call { return m.callFrom(lo, "10.8.0.2", "::") }, bound},
		"listens there and on loopback":  {func(m *machine) Call { return m.callFrom(lo, lo, "10.8.0.2") }, bound},
		"calls from the VPN":             {func(m *machine) Call { return m.callFrom("10.8.0.2", "0.0.0.0") }, bound},
		"its VPN has gone":               {func(m *machine) Call { return m.callFrom(lo, "10.9.0.2") }, bound},
		"Kubo in the VPN and on the LAN": {func(m *machine) Call { return fromKubo(m.callFrom(lo, "10.8.0.2", "192.168.1.2"), "10.8.0.2:6881") }, bound},
		"Kubo in the VPN names the home": {func(m *machine) Call { return fromKubo(m.callFrom(lo, "10.8.0.2"), home+":6881") }, bound},
		"Kubo's sockets are not told apart": {func(m *machine) Call {
			return fromKubo(m.callFrom(lo, "0.0.0.0", "10.8.0.2"), exitIP+":443")
		}, bound},
		"only on loopback": {func(m *machine) Call { return m.callFrom(lo, lo) }, loopbackOnly},
		"in a container":   {func(*machine) Call { return fromAContainer }, elsewhere},
		"not on Linux":     {func(*machine) Call { return Call{Caller: door.Caller{From: ip(lo), Here: true}} }, unseen},
		"through a proxy": {func(m *machine) Call {
			c := m.callFrom(lo, "0.0.0.0")
			m.listening[0].IsCallers = false
			return c
		}, relayed},
		"through a forwarder": {func(m *machine) Call {
			c := m.callFrom(lo)
			c.Listens = true
			return c
		}, relayed},
		"Kubo through a forwarder": {func(m *machine) Call {
			c := fromKubo(m.callFrom(lo, "0.0.0.0"), "10.9.0.2:4001")
			c.Listens = true
			return c
		}, relayed},
		"its user is routed": {func(m *machine) Call {
			m.usersWay = "tun0"
			return fromKubo(m.callFrom(lo, "0.0.0.0"), home+":443")
		}, routed},
		"marks are routed": {func(m *machine) Call {
			m.selective = true
			return m.callFrom(lo, "0.0.0.0")
		}, selective},
	} {
		t.Run(name, func(t *testing.T) {
			plainStory(t, func(m *machine) {
				if c.want != "" {
					m.addLink("tun0", "10.8.0.2") // The program's own doubt comes before the machine's.
				}
				synctest.Wait()
				id := m.hold(c.call(m))
				m.expect(id, map[bool]string{true: at(home), false: suspended}[c.want == ""])
				if got := m.Programs(); len(got) != 1 || got[0].Code != string(c.want) {
					t.Errorf("the programs are %+v", got)
				}
			})
		})
	}
}

func TestAProgramThatIsNotSeenIsWithheldOnAMachineWithoutTunnelsToo(t *testing.T) {
	plainStory(t, func(m *machine) {
		m.expectCode(m.hold(fromAContainer), elsewhere)
		m.expectCode(m.hold(m.callFrom(lo, lo)), loopbackOnly)
		m.expectCode(m.hold(m.callFrom(lo, "192.168.1.3")), bound)
		m.expectCode(m.hold(fromKubo(Call{Caller: door.Caller{From: ip(lo), Here: true}}, home+":4001")), unseen)
	})
}

func TestAClientThatAnnouncedBeforeItHadALinkIsPublishedOnceItHasOne(t *testing.T) {
	for listening, want := range map[string]string{"192.168.1.2": at(home), "192.168.1.3": suspended} {
		plainStory(t, func(m *machine) {
			id := m.hold(m.callFrom(lo, lo))
			m.expect(id, suspended)
			m.Sockets(m.callFrom(lo, lo, listening)) // It listens there too now, and does not call again.
			m.restart()
			m.seenAt(home)
			m.expect(id, want)
		})
	}
}

func TestKubosLastCallSpeaksAgainstItsEarlierOnes(t *testing.T) {
	plainStory(t, func(m *machine) {
		earlier := m.hold(fromKubo(m.callFrom("127.0.0.1", "0.0.0.0"), "192.168.1.2:6881"))
		later := m.hold(fromKubo(m.callFrom("127.0.0.1", "192.168.1.3"), "192.168.1.3:6881"))
		m.change(func() { delete(m.leased, later) })
		time.Sleep(3 * prunePeriod)
		m.restart()
		m.seenAt(home)
		m.expect(earlier, suspended)
	})
}

func TestALastCallThatShowsNothingWithdrawsEarlierOnesOnlyOnceTheNodeMoves(t *testing.T) {
	plainStory(t, func(m *machine) {
		id := m.hold(fromKubo(m.callFrom(lo, "0.0.0.0"), "192.168.1.2:6881"))
		m.hold(fromKubo(m.callFrom(lo, lo), "127.0.0.1:6881"))
		m.restart()
		m.expect(id, undecided)
		m.seenAt(elsewhereIP)
		m.expect(id, suspended)
	})
}

func TestANameIsJudgedAsItsOwnProgramAndNotByItsDials(t *testing.T) {
	for _, hasProvided := range []bool{true, false} {
		plainStory(t, func(m *machine) {
			if hasProvided {
				m.hold(fromKubo(m.callFrom(lo, "0.0.0.0"), "192.168.1.2:6881"))
			}
			first := m.hold(nameFrom(m.callFrom(lo, "0.0.0.0")))
			call := nameFrom(m.callFrom(lo, "0.0.0.0"))
			for _, l := range m.all {
				m.listening = append(m.listening, origin.Socket{Socket: door.Socket{At: netip.AddrPortFrom(l.Prefixes[0].Addr(), 40000), UDP: true}, IsCallers: true})
			}
			m.expect(m.hold(call), at(home))
			m.expect(m.hold(nameFrom(m.atPort(m.callFrom(lo, "192.168.1.3"), 4002))), suspended)
			m.expect(first, at(home))
		})
	}
}

func TestAServiceTakesNoOtherProgramsSocketForKubos(t *testing.T) {
	story(t, func(m *machine) {
		earlier := m.holdConfirmed(nameFrom(m.atPort(m.callFrom(lo, "0.0.0.0"), 4002)))
		m.isService = true
		hold := func(c Call, others string) string {
			m.listening = append(m.listening, origin.Socket{Socket: door.Socket{At: netip.MustParseAddrPort(others), User: user}, IsCallers: true})
			c.Listens, c.Earlier = true, earlier
			return m.hold(c)
		}
		m.expect(hold(nameFrom(m.atPort(m.callFrom(lo, "0.0.0.0"), 4002)), "172.17.0.1:7000"), at(home))
		m.expect(hold(nameFrom(m.callFrom(lo, "0.0.0.0")), "10.8.0.2:4003"), suspended)
		m.expect(hold(fromKubo(m.callFrom(lo), exitIP+":4001"), "0.0.0.0:22000"), suspended)
		m.expect(hold(nameFrom(m.callFrom(lo)), "0.0.0.0:22000"), suspended)
	})
}

func TestAServicePublishesNoNameForAKuboBehindAForwarder(t *testing.T) {
	for _, userHasOpenPort := range []bool{false, true} {
		plainStory(t, func(m *machine) {
			call := nameFrom(m.callFrom(lo))
			if m.isService, call.Listens = true, true; !userHasOpenPort {
				m.expect(m.hold(call), suspended)
				return
			}
			m.listening = []origin.Socket{{Socket: door.Socket{At: netip.MustParseAddrPort("0.0.0.0:22000"), User: user}, IsCallers: true}}
			m.expect(m.hold(call), suspended)
		})
	}
}

func TestAMappedKuboFollowsAServiceNode(t *testing.T) {
	plainStory(t, func(m *machine) {
		call := fromKubo(m.callFrom(lo, "0.0.0.0"), home+":24001")
		m.isService, call.Listens = true, true
		id := m.hold(call)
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

func TestAFailedReadingWithdrawsNothingAndIsNotRemembered(t *testing.T) {
	plainStory(t, func(m *machine) {
		plain, hidden := m.hold(m.callFrom(lo, "192.168.1.2")), m.hold(fromKubo(m.callFrom(lo, "192.168.1.3"), "192.168.1.3:6881"))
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

func TestSourcesAreBoundedAndAnIdleNodeAsksNobody(t *testing.T) {
	story(t, func(m *machine) {
		c := fromAContainer
		for i := range maxSources + 1 {
			c.Agent = fmt.Sprint("client", i)
			if _, err := m.Admit(m.t.Context(), c); errors.Is(err, errTooMany) != (i == maxSources) {
				t.Fatalf("source %d: %v", i, err)
			}
		}
		time.Sleep(3 * prunePeriod)
		m.change(func() { m.way = "wlan0" })
		m.expect(m.hold(c), suspended)
		if synctest.Wait(); m.rechecks > 0 {
			t.Errorf("there were %d rechecks, and no program was waiting for one", m.rechecks)
		}
	})
}
