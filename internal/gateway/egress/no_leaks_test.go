package egress

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

const (
	home, exitIP, elsewhereIP = "198.51.100.1", "203.0.113.1", "198.51.100.2"
	suspended, undecided      = "suspended", "[]"
	user                      = 54321
)

var ip = netip.MustParseAddr

// A machine stands in for the system, the node and its leases. It has eth0, wlan0, docker0 and tun0, and goes out by eth0.
type machine struct {
	*Rule
	t    *testing.T
	path string

	lock sync.Mutex
	all  links
	// gateways has the indexes of the links with a route by a gateway.
	gateways []int
	// way and way6 are the interfaces of the default routes, and usersWay that of the programs' user if it differs.
	way, way6, usersWay string
	selective           bool
	// leavesOut says that a rule sends marked packets by eth0, as WireGuard's does.
	leavesOut bool
	// isService says that the node may look into no process.
	isService bool
	// running has the sockets of all programs.
	running []door.Socket
	inodes  uint32
	// failing makes every reading fail.
	failing   error
	listening []socket
	// public is where the node believes that it is seen, and confirmed says that peers have shown that since a recheck.
	public    []string
	confirmed bool
	rechecks  int
	permits   map[string]string
	leased    map[string]int
}

func story(t *testing.T, tell func(*machine)) {
	synctest.Test(t, func(t *testing.T) {
		m := &machine{t: t, path: filepath.Join(t.TempDir(), FileName), way: "eth0", public: []string{home}, leased: map[string]int{}}
		for i, l := range [][2]string{{"eth0", "192.168.1.2"}, {"wlan0", "192.168.1.3"}, {"docker0", "172.17.0.1"}, {"tun0", "10.8.0.2"}} {
			m.all = append(m.all, link{index: i + 1, name: l[0], ips: []netip.Addr{ip(l[1])}, running: true})
		}
		m.gateways = []int{1}
		m.start()
		defer func() { m.Close() }()
		tell(m)
	})
}

func (m *machine) start() {
	m.permits = map[string]string{}
	rule, err := open(m, m, m.path, "", m.look)
	if err != nil {
		m.t.Fatal(err)
	}
	m.Rule = rule
}

func (m *machine) restart() {
	m.Close()
	synctest.Wait()
	m.start()
}

// change makes one, and gives the Rule time to notice.
func (m *machine) change(f func()) {
	m.locked(f)
	time.Sleep(2 * watchPeriod)
}

func (m *machine) locked(f func()) {
	m.lock.Lock()
	defer m.lock.Unlock()
	f()
}

// seenAt has peers tell the node where it is, and confirm that when they are asked again.
func (m *machine) seenAt(public ...string) {
	m.change(func() { m.public = public })
	m.change(func() { m.confirmed = true })
}

func (m *machine) links() (all links) {
	if m.failure() == nil {
		m.locked(func() { all = slices.Clone(m.all) })
	}
	m.locked(func() { all.markCarried(m.gateways) })
	return all
}

// sockets also has the caller go on listening, in place of whoever had its port.
func (m *machine) sockets(Call) []socket {
	m.locked(func() {
		for i, s := range m.listening {
			m.inodes++
			m.listening[i].Inode = m.inodes
			if at := slices.IndexFunc(m.running, func(l door.Socket) bool { return l.At == s.At }); at >= 0 {
				m.listening[i].Inode = m.running[at].Inode
			}
		}
		for _, s := range m.listening {
			m.running = slices.DeleteFunc(m.running, func(l door.Socket) bool { return l.At.Port() == s.At.Port() })
		}
		for _, s := range m.listening {
			m.running = append(m.running, s.Socket)
		}
	})
	return slices.Clone(m.listening)
}

func (m *machine) receivers() (all []door.Socket) {
	m.locked(func() { all = slices.Clone(m.running) })
	return all
}

func (m *machine) isOpaque(Call) bool { return m.isService }

func (m *machine) look() system { return m }

func (m *machine) failure() (err error) {
	m.locked(func() { err = m.failing })
	return err
}

// mark is that of a node which is not root.
func (m *machine) mark(_ source, matches []markMatch) (uint32, bool) { return 0, len(matches) == 0 }

func (m *machine) route(_ links, p packet) (r route) {
	m.locked(func() {
		switch {
		case m.failing != nil:
		case p.mark != 0:
			r.link = "eth0"
		case p.to.Is6():
			r.link = m.way6
		case p.user == user && m.usersWay != "":
			r.link = m.usersWay
		default:
			r.link = m.way
		}
	})
	return r
}

func (m *machine) rules() (r rules) {
	m.locked(func() {
		if r.selective = m.selective; m.leavesOut {
			r.marks = []markMatch{{51820, ^uint32(0)}}
		}
	})
	return r
}

func (m *machine) Addr() netip.AddrPort { return netip.MustParseAddrPort("[::]:7500") }

func (m *machine) PublicAddresses() (public []lanternway.PublicAddress) {
	m.locked(func() {
		for _, text := range m.public {
			public = append(public, lanternway.PublicAddress{IP: ip(text), Confirmed: m.confirmed})
		}
	})
	return public
}

func (m *machine) RecheckAddresses() {
	m.locked(func() { m.confirmed, m.rechecks = false, m.rechecks+1 })
}

func (m *machine) Permit(id string, ips []netip.Addr) {
	m.locked(func() { m.permits[id] = fmt.Sprint(ips) })
}

func (m *machine) Suspend(id string) { m.locked(func() { m.permits[id] = suspended }) }

func (m *machine) Sources() (leased map[string]int) {
	m.locked(func() { leased = maps.Clone(m.leased) })
	return leased
}

// callFrom is that of a BitTorrent client on the machine, which listens at the given addresses.
func (m *machine) callFrom(from string, listening ...string) Call {
	m.listening = nil
	for _, text := range listening {
		m.listening = append(m.listening, socket{door.Socket{At: netip.AddrPortFrom(ip(text), 6881), User: user}, true})
	}
	end := &door.Socket{At: netip.AddrPortFrom(ip(from), 50000), User: user}
	return Call{Caller: door.Caller{From: ip(from), Here: true, Socket: end}, Agent: "Client/1.0", Port: 6881}
}

func fromKubo(c Call, named ...string) Call {
	c.Agent, c.Peer, c.Port = "kubo/0.43", "12D3", 0
	for _, text := range named {
		c.Named = append(c.Named, netip.MustParseAddrPort(text))
	}
	return c
}

var fromAContainer = Call{Caller: door.Caller{From: ip("172.17.0.2")}, Agent: "Client/1.0", Port: 6881}

// hold takes a lease for a call, and lets peers confirm the node's address.
func (m *machine) hold(c Call) string {
	m.t.Helper()
	id := m.holdAtOnce(c)
	m.change(func() { m.confirmed = true })
	return id
}

func (m *machine) holdAtOnce(c Call) string {
	m.t.Helper()
	id, err := m.Admit(m.t.Context(), c)
	if err != nil && !errors.Is(err, ErrWithheld) {
		m.t.Fatal(err)
	}
	m.locked(func() { m.leased[id]++ })
	return id
}

func at(public ...string) string { return fmt.Sprint(public) }

func (m *machine) permit(id string) (got string) {
	m.locked(func() { got = m.permits[id] })
	return got
}

func (m *machine) expect(id, want string) {
	m.t.Helper()
	if got := m.permit(id); got != want {
		m.t.Fatalf("the permit is %s, want %s; the programs are %+v", got, want, m.Programs())
	}
}

func (m *machine) confirm(program string, addresses ...string) {
	m.t.Helper()
	if err := m.Confirm(m.t.Context(), program, addresses); err != nil {
		m.t.Fatal(err)
	}
}

func TestAProgramIsPublishedOnlyOnEvidence(t *testing.T) {
	const lo = "127.0.0.1"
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
			m.listening[0].callers = false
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
			story(t, func(m *machine) {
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

func TestNothingIsPermittedAtAnAddressThatPeersHaveNotShownSinceTheRouteChanged(t *testing.T) {
	story(t, func(m *machine) {
		unbound := m.hold(m.callFrom("127.0.0.1", "0.0.0.0"))
		m.locked(func() { m.way = "tun0" })
		inVPN := m.holdAtOnce(m.callFrom("10.8.0.2", "10.8.0.2"))
		time.Sleep(time.Minute)
		m.expect(inVPN, undecided)
		m.expect(unbound, undecided)
		m.seenAt(exitIP)
		m.expect(inVPN, at(exitIP))
		m.expect(unbound, at(exitIP))
	})
}

func TestAProgramThatWasInAVPNDoesNotFollowTheNodeOutOfIt(t *testing.T) {
	for _, listening := range []string{"0.0.0.0", "10.8.0.2"} {
		story(t, func(m *machine) {
			m.change(func() { m.way, m.public = "tun0", []string{exitIP} })
			id := m.hold(m.callFrom("127.0.0.1", listening))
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

func TestAProgramInNoVPNFollowsTheNodeWithoutAWithdrawal(t *testing.T) {
	story(t, func(m *machine) {
		id := m.hold(m.callFrom("192.168.1.2", "127.0.0.1", "192.168.1.2", "192.168.1.3", "172.17.0.1", "10.8.0.2"))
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

func TestAVPNThatLeavesIPv6AtHomeIsNoCover(t *testing.T) {
	story(t, func(m *machine) {
		m.change(func() { m.way, m.way6, m.public = "tun0", "eth0", []string{exitIP, "2001:db8::2"} })
		for _, listening := range []string{"0.0.0.0", "10.8.0.2"} {
			m.expect(m.hold(m.callFrom("127.0.0.1", listening)), suspended)
		}
	})
}

func TestKubosLastCallSpeaksAgainstItsEarlierOnes(t *testing.T) {
	story(t, func(m *machine) {
		earlier := m.hold(fromKubo(m.callFrom("127.0.0.1", "0.0.0.0"), "192.168.1.2:6881"))
		later := m.hold(fromKubo(m.callFrom("127.0.0.1", "10.8.0.2"), "10.8.0.2:6881"))
		m.change(func() { delete(m.leased, later) })
		time.Sleep(3 * prunePeriod)
		m.restart()
		m.seenAt(home)
		m.expect(earlier, suspended)
	})
}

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

func TestLeasesWhoseEvidenceIsLostAreSuspended(t *testing.T) {
	story(t, func(m *machine) {
		id := m.hold(m.callFrom("127.0.0.1", "0.0.0.0"))
		for _, damage := range []string{"{", `{"sources": null}`, `{"sources": {"a": {"bound": [[]]}}}`} {
			os.WriteFile(m.path, []byte(damage), 0o600)
			if _, err := open(m, m, m.path, "", m.look); err == nil {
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
	story(t, func(m *machine) {
		m.change(func() { m.leased[torrents], m.leased[kubos] = 1, 1 })
		m.restart()
		m.seenAt(elsewhereIP)
		m.expect(kubos, at(elsewhereIP))
		m.hold(fromKubo(m.callFrom("127.0.0.1", "10.8.0.2"), "10.8.0.2:6881"))
		m.expect(kubos, suspended)
		m.expect(torrents, at(elsewhereIP))

		m.change(func() { m.way = "tun0" })
		m.seenAt(exitIP)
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
