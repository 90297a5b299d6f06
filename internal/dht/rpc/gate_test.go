package rpc

import (
	"net/netip"
	"testing"
	"time"
)

// puzzleTime is what checking a new identity costs.
const puzzleTime = 200 * time.Microsecond

var start = time.Unix(1<<30, 0)

func address(subnet, host int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{11, byte(subnet >> 8), byte(subnet), byte(host)}), 7500)
}

// flood sends 50,000 requests a second from ever new identities, beside 100 from
// honest peers. It returns the share of a core that the flood got, and the share
// of the honest requests that were admitted.
func flood(from func(i int) netip.AddrPort) (core, served float64) {
	const seconds, perSecond, honestEvery = 20, 50_000, 500
	g := NewGate(true)
	try := func(i int, addr netip.AddrPort) float64 {
		now := start.Add(time.Duration(i) * time.Second / perSecond)
		if !g.Admits(now, addr) {
			return 0
		}
		g.Charge(now, addr, uint64(i+1), requestTime+puzzleTime)
		return 1
	}
	for i := range seconds * perSecond {
		core += try(i, from(i)) * (requestTime + puzzleTime + handshakeTime).Seconds() / seconds
		if i%honestEvery == 0 {
			served += try(i, address(60_000+i/honestEvery%1000, 1)) / (seconds * perSecond / honestEvery)
		}
	}
	return core, served
}

func TestAFloodGetsOnlyItsShare(t *testing.T) {
	for name, c := range map[string]struct {
		from         func(int) netip.AddrPort
		core, served float64
	}{
		"one source": {func(int) netip.AddrPort { return address(0, 1) }, 1.0 / perSource, 0.999},
		"one host":   {func(i int) netip.AddrPort { return netip.AddrPortFrom(address(0, 1).Addr(), uint16(i)) }, 1.0 / perSource, 0.999},
		"one /64": {func(i int) netip.AddrPort {
			return netip.AddrPortFrom(netip.AddrFrom16([16]byte{0x20, 14: byte(i >> 8), byte(i)}), 1)
		}, 1.0 / perSource, 0.999},
		"one subnet":   {func(i int) netip.AddrPort { return address(0, i) }, 1.0 / perSubnet, 0.999},
		"five subnets": {func(i int) netip.AddrPort { return address(i%5, i%20) }, 1.0 / perAll, 0.999},
		"1,000 hosts":  {func(i int) netip.AddrPort { return address(i%1000, 1) }, 1.0 / perAll, 0.999},
		"many subnets": {func(i int) netip.AddrPort { return address(i%50_000, 1) }, 1.0 / perAll, 0},
	} {
		if core, served := flood(c.from); core > 1.1*c.core || core < c.core/2 || served < c.served {
			t.Errorf("%s took %.3f of a core, and %.3f of the others were served", name, core, served)
		}
	}
}

func TestOnlyAFloodIsTakenForOne(t *testing.T) {
	for gap, want := range map[time.Duration]bool{2 * floodGap: false, floodGap / 2: true} {
		g, floods := NewGate(true), false
		for i := range 10_000 {
			floods = g.Floods(start.Add(time.Duration(i)*gap), address(0, 1)) || floods
		}
		if floods != want {
			t.Errorf("with a request every %v, a flood is %v", gap, floods)
		}
	}
}

func TestAFloodIsSeenLongBeforeItsBurstIsSpent(t *testing.T) {
	for gap, want := range map[time.Duration]bool{rushGap: false, rushGap / 10: true} {
		g, floods := NewGate(true), false
		for i := range 1000 {
			floods = g.Charge(start.Add(time.Duration(i)*gap), address(0, 1), 1, requestTime) || floods
		}
		if floods != want {
			t.Errorf("with a request every %v, a flood is %v", gap, floods)
		}
	}
}

func TestNoticesAreBounded(t *testing.T) {
	g, sent := NewGate(true), 0
	for i := range 1_000_000 {
		if g.Notifies(start.Add(time.Duration(i) * 10 * time.Microsecond)) {
			sent++
		}
	}
	if sent < 1000 || sent > 6000 {
		t.Errorf("%d notices in 10 s", sent)
	}
}

func TestAThousandNewcomersASecondHaveNobodyTurnedAway(t *testing.T) {
	g := NewGate(true)
	for i := range 20_000 {
		now := start.Add(time.Duration(i) * time.Millisecond)
		for addr, work := range map[netip.AddrPort]time.Duration{address(i, 1): requestTime + puzzleTime, address(60_000+i%50, 1): requestTime} {
			if !g.Admits(now, addr) {
				t.Fatalf("%v was turned away after %v", addr, now.Sub(start))
			}
			g.Charge(now, addr, uint64(addr.Addr().As4()[2])+1, work)
		}
	}
}

// Light clients have done no work, so a host can have a new key for each request.
func TestEverNewKeysGetAHostNoLargerShare(t *testing.T) {
	admitted := func(keys uint64) (n int) {
		gate, now, host := NewGate(true), time.Unix(1_800_000_000, 0), netip.MustParseAddrPort("192.0.2.1:7500")
		for i := range uint64(100_000) {
			now = now.Add(100 * time.Microsecond)
			if gate.Admits(now, host) {
				gate.Charge(now, host, 1+i%keys, requestTime)
				n++
			}
		}
		if !gate.Admits(now, netip.MustParseAddrPort("198.51.100.1:7500")) {
			t.Errorf("a host with %d keys shuts another out", keys)
		}
		return n
	}
	if many, one := admitted(100_000), admitted(1); many > one || many > 10_000 {
		t.Errorf("of 100,000 requests in 10 s, %d are served with ever new keys and %d with one", many, one)
	}
}
