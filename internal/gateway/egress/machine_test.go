package egress

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/origin"
	"github.com/lanternway/lanternway/internal/host/routes"
)

const (
	home, exitIP, elsewhereIP = "198.51.100.1", "203.0.113.1", "198.51.100.2"
	suspended, undecided      = "suspended", "[]"
	user                      = 54321
)

var ip = netip.MustParseAddr

// A machine stands in for the system, the node and its leases. It has eth0, wlan0 and docker0, and goes out by eth0.
type machine struct {
	*Rule
	t            *testing.T
	path, device string

	lock      sync.Mutex
	all       routes.Links
	lastIndex int
	// way and way6 are the interfaces of the default routes, and usersWay that of the programs' user if it differs.
	way, way6, usersWay string
	// selective says that a rule sends marked packets into a tunnel, and leavesOut that one keeps them out of it.
	selective, leavesOut bool
	// isService says that the node may look into no process.
	isService bool
	// running has the sockets of all programs.
	running []door.Socket
	inodes  uint32
	// failing makes every reading fail.
	failing   error
	listening []origin.Socket
	onChange  func()
	// public is where the node believes that it is seen, and confirmed says that peers have shown that since a recheck.
	public    []string
	confirmed bool
	rechecks  int
	permits   map[string]string
	leased    map[string]int
}

// plainStory is told on a machine that has had no tunnel.
func plainStory(t *testing.T, tell func(*machine)) {
	synctest.Test(t, func(t *testing.T) {
		m := &machine{t: t, path: filepath.Join(t.TempDir(), FileName), way: "eth0", public: []string{home}, leased: map[string]int{}}
		m.addLink("eth0", "192.168.1.2")
		m.addLink("wlan0", "192.168.1.3")
		m.addLink("docker0", "172.17.0.1")
		m.start()
		defer func() { m.Rule.Close() }()
		tell(m)
	})
}

// story is told on a machine that has tun0 too, into which nothing is routed at first.
func story(t *testing.T, tell func(*machine)) {
	plainStory(t, func(m *machine) {
		m.addLink("tun0", "10.8.0.2")
		tell(m)
	})
}

// addLink brings one up, in place of any that had its name.
func (m *machine) addLink(name, at string) {
	m.removeLink(name)
	m.locked(func() {
		m.lastIndex++
		isTunnel := strings.HasPrefix(name, "tun") || strings.HasPrefix(name, "ppp")
		prefixes := []netip.Prefix{netip.PrefixFrom(ip(at), 24)}
		m.all = append(m.all, routes.Link{Index: m.lastIndex, Name: name, Prefixes: prefixes, Running: true, IsTunnel: isTunnel})
	})
}

func (m *machine) removeLink(name string) {
	m.locked(func() { m.all = slices.DeleteFunc(m.all, func(l routes.Link) bool { return l.Name == name }) })
}

func (m *machine) start() {
	m.permits = map[string]string{}
	rule, err := open(m, m, m.path, m.device, m.watch)
	if err != nil {
		m.t.Fatal(err)
	}
	m.Rule = rule
}

func (m *machine) restart() {
	m.Rule.Close()
	synctest.Wait()
	m.start()
}

// change makes one, and gives the Rule time to notice.
func (m *machine) change(f func()) {
	m.locked(f)
	m.onChange()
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

// fakeSystem is a machine as a Rule's system.
type fakeSystem struct{ *machine }

func (m *machine) watch(onChange func()) system {
	m.onChange = onChange
	return fakeSystem{m}
}

func (fakeSystem) Close() {}

func (m fakeSystem) Table() (t *routes.Table, err error) {
	m.locked(func() {
		if t, err = new(routes.Table), m.failing; err != nil {
			return
		}
		t.Links, t.IsSelective = slices.Clone(m.all), m.selective || m.leavesOut
		t.HasPolicy = t.IsSelective || m.usersWay != ""
		for _, l := range m.all {
			if l.IsTunnel {
				t.Tunnels = append(t.Tunnels, l.Name)
			}
			if l.IsTunnel && slices.Contains([]string{m.machine.way, m.way6, m.usersWay}, l.Name) {
				t.Carriers = append(t.Carriers, routes.Carrier{Name: l.Name, Index: l.Index})
			}
		}
		if m.selective {
			t.Carriers = append(t.Carriers, routes.Carrier{Name: "a rule by marks"})
		}
	})
	return t, err
}

func (m fakeSystem) way(t *routes.Table, s routes.Sender) (w routes.Way, err error) {
	m.locked(func() {
		switch err = m.failing; {
		case s.Is6:
			w.Link = m.way6
		case s.User == user && m.usersWay != "":
			w.Link = m.usersWay
		default:
			w.Link = m.machine.way
		}
	})
	w.Link = t.Named(w.Link).Name // A link takes its routes with it.
	if w.IsWhole = true; t.Named(w.Link).IsTunnel {
		w.Tunnel = w.Link
	}
	return w, err
}

// sockets also has the caller go on listening, in place of whoever had its port.
func (m *machine) Sockets(call Call) (found []origin.Socket) {
	if end := call.Caller.Socket; end != nil && end.Inode != 0 { // The Rule looks at a listener again, and nobody has called.
		for _, l := range m.Receivers() {
			if l.At.Port() == call.Port {
				found = append(found, origin.Socket{Socket: l, IsCallers: true})
			}
		}
		return found
	}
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

func (m *machine) Receivers() (all []door.Socket) {
	m.locked(func() { all = slices.Clone(m.running) })
	return all
}

func (m *machine) IsOpaque(Call) bool { return m.isService }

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
		m.listening = append(m.listening, origin.Socket{Socket: door.Socket{At: netip.AddrPortFrom(ip(text), 6881), User: user}, IsCallers: true})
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
	if err := m.tryConfirm(program, addresses...); err != nil {
		m.t.Fatal(err)
	}
}

// tryConfirm has peers answer a second after the user has spoken.
func (m *machine) tryConfirm(program string, addresses ...string) error {
	defer time.AfterFunc(time.Second, func() { m.locked(func() { m.confirmed = true }) }).Stop()
	return m.Confirm(m.t.Context(), program, addresses)
}

const lo = "127.0.0.1"

// atPort moves the sockets of the last call to another port, as those of a second program.
func (m *machine) atPort(c Call, port uint16) Call {
	for i, s := range m.listening {
		m.listening[i].At = netip.AddrPortFrom(s.At.Addr(), port)
	}
	c.Port = port
	return c
}

func nameFrom(c Call) Call {
	c = fromKubo(c)
	c.Peer, c.Named, c.Name = "", nil, "12D9"
	return c
}

func (m *machine) goOut(way, public string) {
	m.change(func() { m.way = way })
	m.seenAt(public)
}

// holdConfirmed is hold for a program that the user then confirms where the node is.
func (m *machine) holdConfirmed(c Call) string {
	m.t.Helper()
	id := m.hold(c)
	m.confirm(m.ProgramOf(id).Name, m.public...)
	return id
}

func (m *machine) expectCode(id string, want kind) {
	m.t.Helper()
	if m.expect(id, suspended); m.ProgramOf(id).Code != string(want) {
		m.t.Fatalf("the program is %+v, want %s", m.ProgramOf(id), want)
	}
}
