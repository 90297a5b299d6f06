//go:build linux

package firewall

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/google/nftables"

	"github.com/lanternway/lanternway/lab/fleet/layout"
	"github.com/lanternway/lanternway/lab/fleet/netns"
	"github.com/lanternway/lanternway/lab/plan"
	"github.com/lanternway/lanternway/lab/scenario"
)

func TestMain(m *testing.M) {
	if err := netns.Enter(); err != nil {
		log.Fatal(err)
	}
	m.Run()
}

// A bench is a firewall with a bare socket for each peer.
type bench struct {
	*Firewall
	t       testing.TB
	layout  *layout.Layout
	sockets []*net.UDPConn

	mu    sync.Mutex
	heard []letter
}

type letter struct {
	from netip.AddrPort
	to   plan.PeerID
	took time.Duration
}

func newBench(t testing.TB, hosts []netip.Addr, set ...string) *bench {
	s, err := scenario.Parse(scenario.Source{Text: "duration = '1m'\n[network]\nrtt_median = '10ms'\nrtt_p99 = '40ms'", Set: set})
	must(t, err)
	p, b := plan.New(s), &bench{t: t}
	b.layout, err = layout.New(p, hosts)
	must(t, err)
	b.Firewall, err = Raise(p, b.layout, 0, func(_, _ plan.PeerID) {})
	if errors.Is(err, os.ErrPermission) && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	must(t, err)
	t.Cleanup(func() { must(t, b.Close()) })
	for id := range plan.PeerID(len(p.Peers)) {
		socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(b.home(id)))
		must(t, err)
		must(t, socket.SetReadBuffer(1<<20))
		t.Cleanup(func() { _ = socket.Close() })
		b.sockets = append(b.sockets, socket)
		go b.listen(id, socket)
	}
	return b
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var began = time.Now()

func (b *bench) home(peer plan.PeerID) netip.AddrPort { return b.layout.Addresses(peer)[0] }

func (b *bench) listen(peer plan.PeerID, socket *net.UDPConn) {
	var sent [8]byte
	for {
		_, from, err := socket.ReadFromUDPAddrPort(sent[:])
		if err != nil {
			return
		}
		took := time.Since(began) - time.Duration(binary.BigEndian.Uint64(sent[:]))
		b.mu.Lock()
		b.heard = append(b.heard, letter{from, peer, took})
		b.mu.Unlock()
	}
}

// send fails if the sender can tell that the packet was dropped.
func (b *bench) send(from plan.PeerID, to netip.AddrPort) {
	if _, err := b.sockets[from].WriteToUDPAddrPort(binary.BigEndian.AppendUint64(nil, uint64(time.Since(began))), to); err != nil {
		b.t.Error(err)
	}
}

// collect waits for so many letters, however busy the machine, and then a while for any that should not come.
func (b *bench) collect(want int) (heard []letter) {
	for deadline := time.Now().Add(20 * time.Second); len(heard) < want && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		heard = append(heard, b.take()...)
	}
	time.Sleep(200 * time.Millisecond)
	return append(heard, b.take()...)
}

func (b *bench) take() (heard []letter) {
	b.mu.Lock()
	defer b.mu.Unlock()
	heard, b.heard = b.heard, nil
	return heard
}

// expectAmong sends a packet between each two peers, and checks which arrive and that none is early.
func (b *bench) expectAmong(peers []plan.PeerID, passes func(from, to plan.PeerID) bool) {
	b.t.Helper()
	want := 0
	for _, from := range peers {
		for _, to := range peers {
			if b.send(from, b.home(to)); passes(from, to) {
				want++
			}
		}
	}
	heard := b.collect(want)
	if len(heard) != want {
		b.t.Errorf("%d of %d packets arrived, want %d", len(heard), len(peers)*len(peers), want)
	}
	for _, l := range heard {
		from, _ := b.layout.PeerAt(l.from)
		if delay := b.plan.Links.Delay(from, l.to); !passes(from, l.to) || l.took < delay-time.Microsecond {
			b.t.Fatalf("%d to %d arrived after %v; passes: %v, delay: %v", from, l.to, l.took, passes(from, l.to), delay)
		}
	}
}

func (b *bench) expectOne(from plan.PeerID, to, seenAs netip.AddrPort) {
	b.t.Helper()
	b.send(from, to)
	if heard := b.collect(1); len(heard) != 1 || heard[0].from != seenAs {
		b.t.Fatalf("from %d to %v: heard %v, want one from %v", from, to, heard, seenAs)
	}
}

func (b *bench) expectNone(from plan.PeerID, to netip.AddrPort) {
	b.t.Helper()
	b.send(from, to)
	if heard := b.collect(0); len(heard) != 0 {
		b.t.Fatalf("from %d to %v: heard %v, want nothing", from, to, heard)
	}
}

func inBothLayouts(t *testing.T, test func(*testing.T, []netip.Addr)) {
	t.Run("own addresses", func(t *testing.T) { test(t, nil) })
	t.Run("shared address", func(t *testing.T) { test(t, []netip.Addr{netip.MustParseAddr("127.0.0.1")}) })
}

func every(step, n plan.PeerID) (peers []plan.PeerID) {
	for id := plan.PeerID(0); id < n; id += step {
		peers = append(peers, id)
	}
	return peers
}

func TestBlocksExactlyThePlansPairs(t *testing.T) {
	inBothLayouts(t, func(t *testing.T, hosts []netip.Addr) {
		b := newBench(t, hosts, "network.nodes=1500", "network.blocked_pairs=0.1", "network.one_way=0.5", "network.blocked_skew=0.8")
		b.expectAmong(every(32, 1500), func(from, to plan.PeerID) bool { return !b.plan.Links.Blocked(from, to) })
	})
}

func TestPartitionSparesAttackersAndHeals(t *testing.T) {
	b := newBench(t, nil, "network.nodes=20", "attack.0.kind=sybil", "attack.0.share=0.2", "event.0.do=partition", "event.0.share=0.3")
	must(t, b.SetInForce(0, true))
	b.expectAmong(every(1, 20), func(from, to plan.PeerID) bool {
		side := b.plan.Events[0].Side
		return !b.plan.Peers[from].Honest() || !b.plan.Peers[to].Honest() || slices.Contains(side, from) == slices.Contains(side, to)
	})
	must(t, b.SetInForce(0, false))
	b.expectAmong(every(1, 20), func(_, _ plan.PeerID) bool { return true })
}

func TestLossAndBurstsAddUp(t *testing.T) {
	b := newBench(t, nil, "network.nodes=40", "network.loss=0.2", "event.0.do=loss-burst", "event.0.share=0.5")
	for _, want := range []int{3200, 1600} {
		for i := range plan.PeerID(4000) {
			b.send(0, b.home(i%40))
		}
		// The margin is more than six standard deviations.
		if got := len(b.collect(want - 200)); got < want-200 || got > want+200 {
			t.Errorf("%d of 4000 packets arrived, want about %d", got, want)
		}
		must(t, b.SetInForce(0, true))
	}
}

func TestNATAdmitsOnlyReplies(t *testing.T) {
	b := newBench(t, nil, "network.nodes=3", "network.unreachable=0.3")
	const natted = 2
	b.expectNone(0, b.home(natted))
	b.expectOne(natted, b.home(0), b.home(natted))
	b.expectOne(0, b.home(natted), b.home(0))
	b.expectNone(1, b.home(natted))
}

func TestRebindMovesAPeerThatKeepsItsSocket(t *testing.T) {
	inBothLayouts(t, func(t *testing.T, hosts []netip.Addr) {
		b := newBench(t, hosts, "network.nodes=2", "network.rebind_per_hour=300")
		addresses := b.layout.Addresses(1)
		for i := 1; i <= 2; i++ {
			must(t, b.Rebind(addresses[:i+1]))
			b.expectOne(1, b.home(0), addresses[i])
			b.expectOne(0, addresses[i], b.home(0))
			b.expectNone(0, addresses[i-1])
		}
	})
}

func TestKeepsPeersInLeavesOtherPortsAloneAndNothingBehind(t *testing.T) {
	t.Run("raised", func(t *testing.T) {
		b := newBench(t, []netip.Addr{netip.MustParseAddr("127.0.0.1")}, "network.nodes=2", "network.loss=1")
		other, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: layout.FirstPort + 2})
		must(t, err)
		defer other.Close()
		go b.listen(plan.Nobody, other)
		b.expectNone(0, b.home(1))
		outside := other.LocalAddr().(*net.UDPAddr).AddrPort()
		if _, err := b.sockets[0].WriteToUDPAddrPort(make([]byte, 8), outside); err == nil {
			t.Error("a peer sent to an address outside the run")
		}
		b.sockets = append(b.sockets, other)
		b.expectOne(2, outside, outside)
	})
	if tables, err := new(nftables.Conn).ListTables(); err != nil || len(tables) > 0 {
		t.Errorf("tables left: %v, %v", tables, err)
	}
}

func TestSlowPeersAndJitter(t *testing.T) {
	const packets, jitter = 100, 400 * time.Millisecond
	b := newBench(t, nil, "network.nodes=10", "network.slow_peers=1", "network.jitter="+jitter.String(),
		"attack.0.kind=sybil", "attack.0.share=0.2", "attack.0.rtt=100ms")
	b.expectAmong(every(10, 10), func(_, _ plan.PeerID) bool { return true })

	// A busy machine only adds to a delay, so only the least is asserted.
	for range packets {
		b.send(0, b.home(9))
	}
	late := 0
	for _, l := range b.collect(packets) {
		if l.took > 50*time.Millisecond+jitter/2 {
			late++
		}
	}
	if late < packets/5 {
		t.Errorf("%d of %d packets were late by over half of the jitter, want about half", late, packets)
	}
}

func TestAPacketIsStampedAfterItsDelay(t *testing.T) {
	inBothLayouts(t, func(t *testing.T, hosts []netip.Addr) {
		b := newBench(t, hosts, "network.nodes=2")
		must(t, b.sockets[1].Close())
		socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(b.home(1)))
		must(t, err)
		defer socket.Close()
		raw, err := socket.SyscallConn()
		must(t, err)
		must(t, raw.Control(func(fd uintptr) { must(t, syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_TIMESTAMP, 1)) }))
		must(t, socket.SetReadDeadline(time.Now().Add(20*time.Second)))

		sent, control := time.Now(), make([]byte, 64)
		b.send(0, b.home(1))
		_, _, _, _, err = socket.ReadMsgUDPAddrPort(make([]byte, 8), control)
		must(t, err)
		var stamp syscall.Timeval
		_, err = binary.Decode(control[syscall.CmsgLen(0):], binary.NativeEndian, &stamp)
		must(t, err)
		if after, delay := time.Unix(stamp.Unix()).Sub(sent), b.links.Delay(0, 1); after < delay {
			t.Errorf("it was stamped after %v of its %v", after, delay)
		}
	})
}

// BenchmarkDelay measures, from socket to socket, how much later than planned packets arrive at a steady rate.
func BenchmarkDelay(t *testing.B) {
	for _, rate := range []int{1000, 10_000, 50_000, 100_000, 200_000} {
		t.Run(fmt.Sprint(rate, "_a_second"), func(t *testing.B) {
			const peers, senders, seconds = 1000, 8, 3
			b := newBench(t, nil, "network.rtt_median=120ms", "network.rtt_p99=600ms")
			var wg sync.WaitGroup
			start, cpu := time.Now(), cpuTime()
			for s := range senders {
				wg.Go(func() {
					for i := s; i < seconds*rate; i += senders {
						time.Sleep(time.Until(start.Add(time.Duration(i) * time.Second / time.Duration(rate))))
						b.send(plan.PeerID(i%peers), b.home(plan.PeerID(i*7919/peers%peers)))
					}
				})
			}
			wg.Wait()
			t.ReportMetric(seconds*float64(rate)/time.Since(start).Seconds(), "sent/s")
			var late []time.Duration
			for _, l := range b.collect(seconds * rate) {
				from, _ := b.layout.PeerAt(l.from)
				late = append(late, l.took-b.plan.Links.Delay(from, l.to))
			}
			t.ReportMetric(float64((cpuTime()-cpu).Microseconds())/float64(seconds*rate), "cpu-µs/packet")
			slices.Sort(late)
			t.ReportMetric(late[len(late)/2].Seconds()*1000, "p50-ms")
			t.ReportMetric(late[len(late)*99/100].Seconds()*1000, "p99-ms")
			t.ReportMetric(float64(seconds*rate-len(late)), "lost")
		})
	}
}

// cpuTime counts the senders and the receivers too.
func cpuTime() time.Duration {
	var used syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &used)
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}
