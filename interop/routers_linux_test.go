package interop

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/lab/fleet/process"
	"github.com/lanternway/lanternway/lab/testbed"
)

func TestHomes(t *testing.T) {
	t.Parallel()
	internet := testbed.NewInternet(t)
	var all sync.WaitGroup
	for name, tell := range map[string]story{
		"UPnP":              mappedBy("UPnP", "enable_upnp=yes\nenable_natpmp=no", ""),
		"UPnP by multicast": mappedBy("UPnP", "enable_upnp=yes\nenable_natpmp=no", "ip daddr 192.168.1.1 udp dport 1900 drop;"),
		"NAT-PMP":           mappedBy("NAT-PMP", "enable_upnp=no\nenable_natpmp=yes", ""),
		// The daemon speaks both or neither. NAT-PMP's requests begin with a zero byte.
		"PCP":                mappedBy("PCP", "enable_upnp=no\nenable_natpmp=yes", "udp dport 5351 @th,64,8 0 drop;"),
		"no mapping":         withoutMapping,
		"forwarded by hand":  forwardedByHand,
		"stopped":            goesOffline(os.Interrupt),
		"killed":             goesOffline(os.Kill),
		"new address":        newAddress,
		"asleep and moved":   asleepAndMoved,
		"a way in on a LAN":  wayInOnALAN,
		"a network on a LAN": networkOnALAN,
	} {
		all.Go(func() { t.Run(name, func(t *testing.T) { tell(t, internet) }) })
	}
	all.Wait()
}

// mappedBy has a router's daemon run with the settings, and hear only what the firewall rule lets through.
func mappedBy(protocol, settings, rule string) story {
	return func(t *testing.T, internet *testbed.Internet) {
		r := newRouter(t, internet)
		r.inputRule = rule
		r.boot()
		stop := r.startDaemon(settings)
		node := internet.StartNode(r.newHost(2))
		node.Await(lanternway.Serving)
		if status := node.Run(internet.Program, "status"); !strings.Contains(status, protocol) {
			t.Errorf("the status does not name the protocol:\n%s", status)
		}
		r.expectOpen(node)
		if bytes, err := process.PrivateBytes(node.Process.Pid); err != nil || bytes > 15<<20 {
			t.Errorf("the node has %d bytes of private memory: %v", bytes, err)
		} else {
			t.Logf("%.1f MiB of private memory", float64(bytes)/(1<<20))
		}

		stop()
		r.boot()
		if r.forwards() {
			t.Fatal("the mapping has outlived the router")
		}
		r.startDaemon(settings)
		timed(t, "the mapping is back", r.forwards)
		r.expectOpen(node)
		node.Await(lanternway.Serving)

		node.Process.Signal(os.Interrupt)
		timed(t, "the mapping is removed", func() bool { return !r.forwards() })
	}
}

func withoutMapping(t *testing.T, internet *testbed.Internet) {
	node, other := internet.StartNode(newRouter(t, internet).newHost(2)), internet.Members[1]
	node.Await(lanternway.Client)
	for _, pair := range [][2]*testbed.Node{{node, other}, {other, node}} {
		owner, asker, key := pair[0], pair[1], pair[0].Key.String()
		owner.Run(internet.Program, "provide", key)
		if found := asker.Run(internet.Program, "find", key); !strings.Contains(found, key) {
			t.Errorf("a record was not found:\n%s", found)
		}
	}
	timed(t, "the status says which port to forward", func() bool {
		status := strings.Join(strings.Fields(node.Run(internet.Program, "status")), " ")
		return strings.Contains(status, "not reachable") && strings.Contains(status, "UDP port 7500")
	})
	node.Await(lanternway.Client)
}

func forwardedByHand(t *testing.T, internet *testbed.Internet) {
	r := newRouter(t, internet)
	r.forward()
	node := internet.StartNode(r.newHost(2), "--port-mapping", "manual")
	node.Await(lanternway.Serving)
	r.expectOpen(node)
}

func newAddress(t *testing.T, internet *testbed.Internet) {
	r := newRouter(t, internet)
	node := internet.StartNode(r.newHost(2))
	node.Await(lanternway.Client)
	r.expectFound(node)
	r.move(r.ip + "0")
	r.expectFound(node)
}

// asleepAndMoved shuts a laptop in one home, and opens it in another.
func asleepAndMoved(t *testing.T, internet *testbed.Internet) {
	here, there := newRouter(t, internet), newRouter(t, internet)
	there.startDaemon("enable_upnp=yes")
	node := internet.StartNode(here.newHost(2))
	node.Await(lanternway.Client)

	suspend(t, node.Process.Process)
	node.Run("ip", "link", "delete", "eth0")
	there.connect(node.Host, 3)
	time.Sleep(10 * time.Second)
	node.Process.Signal(syscall.SIGCONT)
	there.expectFound(node)
	node.Await(lanternway.Serving)
	there.expectOpen(node)
}

// wayInOnALAN has a node with no bootstrap peers join through the one beside it.
func wayInOnALAN(t *testing.T, internet *testbed.Internet) {
	r := newRouter(t, internet)
	guide := internet.StartNode(r.newHost(2))
	guide.Await(lanternway.Client)
	host := r.newHost(3)
	network, err := lanternway.LoadNetwork(internet.NetworkFile)
	if err != nil {
		t.Fatal(err)
	}
	network.Bootstrap = nil
	node := internet.StartNode(host, "--network", fileOf(t, network), "--listen", ":7501")
	node.Await(lanternway.Client)
	if found := guide.Run(internet.Program, "peer", node.Key.String()); !strings.Contains(found, "/"+r.ip+"/") {
		t.Errorf("the node does not give its public address:\n%s", found)
	}
}

// networkOnALAN has nodes that were told of nobody, and one of another network.
func networkOnALAN(t *testing.T, internet *testbed.Internet) {
	lan, ours := testbed.NewSwitch(t), fileOf(t, lanternway.NewDevnet())
	var nodes []*testbed.Node
	for i, file := range []string{fileOf(t, lanternway.NewDevnet()), ours, ours, ours} {
		host := testbed.NewHost(t)
		host.Plug(lan, "eth0", fmt.Sprintf("192.168.1.%d/24", 2+i))
		nodes = append(nodes, internet.StartNode(host, "--network", file))
	}
	for _, node := range nodes[1:] {
		timed(t, "a node knows the other two", func() bool {
			s, _ := node.API.Status(t.Context())
			return s.Role == lanternway.Serving && s.Contacts == 2
		})
	}
	if s, _ := nodes[0].API.Status(t.Context()); s.Role != lanternway.Joining || len(s.Sent) == 0 || s.Sent["table"].Packets > 0 {
		t.Errorf("the node of another network is %s, and has sent %v", s.Role, s.Sent)
	}
}

func fileOf(t *testing.T, network *lanternway.Network) string {
	path := t.TempDir() + "/network.toml"
	if err := network.Write(path); err != nil {
		t.Fatal(err)
	}
	return path
}

// timed is testbed.Eventually within the two minutes that a recovery may take.
func timed(t *testing.T, what string, holds func() bool) {
	t.Helper()
	began := time.Now()
	testbed.Eventually(t, what, func() bool {
		time.Sleep(400 * time.Millisecond) // Each look starts a program.
		return holds()
	})
	if t.Logf("%s after %.1f s", what, time.Since(began).Seconds()); time.Since(began) > 2*time.Minute {
		t.Error("that is too long")
	}
}

// suspend returns once every thread of a child has stopped, which can be well after the signal was sent.
func suspend(t *testing.T, p *os.Process) {
	t.Helper()
	if err := p.Signal(syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	var info unix.Siginfo
	err := error(unix.EINTR)
	for errors.Is(err, unix.EINTR) {
		err = unix.Waitid(unix.P_PID, p.Pid, &info, unix.WSTOPPED|unix.WNOWAIT, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
}

// A router masquerades a LAN, and lets nothing in that was not asked for.
type router struct {
	*testbed.Host
	t        *testing.T
	internet *testbed.Internet
	lan      *testbed.Switch
	ip       string
	// inputRule is a further rule for what is sent to the router itself.
	inputRule string
}

func newRouter(t *testing.T, internet *testbed.Internet) *router {
	r := &router{t: t, internet: internet, lan: testbed.NewSwitch(t)}
	r.Host, r.ip = internet.NewHost(t)
	r.setUp(testbed.RouterPrefix + strings.TrimPrefix(r.ip, "198.18."))
	return r
}

func (r *router) setUp(ip string) {
	r.move(ip)
	r.Plug(r.lan, "lan0", "192.168.1.1/24")
	r.Run("sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward")
	r.boot()
}

// move gives the router another address on the internet.
func (r *router) move(ip string) {
	r.ip = ip
	r.Run("ip", "address", "flush", "dev", "eth0")
	r.Run("ip", "address", "add", ip+"/16", "dev", "eth0")
	r.Run("ip", "route", "replace", "default", "dev", "eth0")
}

// boot leaves the router with no mappings and no memory of connections.
func (r *router) boot() {
	r.Run("nft", `flush ruleset
		table inet filter {
			chain miniupnpd {}
			chain prerouting_miniupnpd {}
			chain postrouting_miniupnpd {}
			chain input { type filter hook input priority 0; iifname eth0 meta l4proto udp drop; `+r.inputRule+` }
			chain forward { type filter hook forward priority 0; policy drop; iifname lan0 accept; ct state established accept; jump miniupnpd; }
			chain prerouting { type nat hook prerouting priority -100; jump prerouting_miniupnpd; }
			chain postrouting { type nat hook postrouting priority 100; jump postrouting_miniupnpd; oifname eth0 masquerade; }
		}`)
	r.Run("conntrack", "--flush")
}

func (r *router) startDaemon(settings string) (stop func()) {
	write(r.t, r.Host, "miniupnpd.conf", []byte(settings+`
ext_ifname=eth0
listening_ip=lan0
secure_mode=yes
uuid=7a5e0000-0000-4000-8000-000000000000
allow 1024-65535 192.168.1.0/24 1024-65535
`))
	_, stop = r.Start("miniupnpd", "-d", "-f", "miniupnpd.conf", "-P", r.t.TempDir()+"/pid")
	return stop
}

// forward does by hand what a guide tells the owner of the router's first host to do.
func (r *router) forward() {
	r.Run("nft", "add rule inet filter prerouting iifname eth0 udp dport 7500 dnat ip to 192.168.1.2; add rule inet filter forward ct status dnat accept")
}

func (r *router) forwards() bool {
	return strings.Contains(r.Run("nft", "list chain inet filter prerouting_miniupnpd"), "dnat")
}

func (r *router) newHost(number int) *testbed.Host {
	h := testbed.NewHost(r.t)
	r.connect(h, number)
	return h
}

func (r *router) connect(h *testbed.Host, number int) {
	h.Plug(r.lan, "eth0", fmt.Sprintf("192.168.1.%d/24", number))
	h.Run("ip", "route", "add", "default", "via", "192.168.1.1")
}

// expectFound waits until a member gives the router's address for node.
func (r *router) expectFound(node *testbed.Node) {
	timed(r.t, "the node is found at "+r.ip, func() bool {
		found, _ := r.internet.Members[1].Try(r.internet.Program, "peer", node.Key.String())
		return strings.Contains(found, "/ip4/"+r.ip+"/udp/")
	})
}

// expectOpen waits until garbage from a stranger arrives at node.
func (r *router) expectOpen(node *testbed.Node) {
	malformed := func() uint64 {
		s, _ := node.API.Status(r.t.Context())
		return s.Dropped["malformed"]
	}
	before := malformed()
	stranger, _ := r.internet.NewHost(r.t)
	testbed.Eventually(r.t, "a stranger gets through", func() bool {
		stranger.Do(func() {
			if conn, err := net.Dial("udp", fmt.Sprint(r.ip, ":", testbed.Port)); err == nil {
				conn.Write([]byte("knock"))
				conn.Close()
			}
		})
		return malformed() > before
	})
}
