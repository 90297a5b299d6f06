package udp

import (
	"net"
	"net/netip"
	"testing"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestOnlyAFloodsRequestsAreThinned(t *testing.T) {
	const sent, request, reply, last = 100, 0, 1, 2
	for _, c := range []struct {
		from      string
		direction byte
		thinned   bool
	}{{"127.1.0.1", request, true}, {"127.1.0.1", reply, false}, {"127.1.0.2", request, false}, {"::1", request, true}, {"::1", reply, false}} {
		s, err := Listen(":0")
		if err != nil {
			t.Fatal(err)
		}
		s.Thin(dht.Flood{Host: netip.MustParseAddr("127.1.0.1"), Proven: true})
		s.Thin(dht.Flood{Host: netip.IPv6Unspecified(), Proven: true})
		ip := net.ParseIP(c.from)
		conn, err := net.DialUDP("udp", &net.UDPAddr{IP: ip}, &net.UDPAddr{IP: ip, Port: int(s.Addr().Port())})
		if err != nil && ip.To4() == nil {
			t.Log("this machine has no IPv6, so no flood can come by it", s.Close())
			continue
		} else if err != nil {
			t.Fatal(err)
		}
		for range sent {
			_, _ = conn.Write([]byte{1, c.direction})
		}
		_, _ = conn.Write([]byte{1, last})
		got := 0
		s.Serve(func(_ netip.AddrPort, datagram []byte) {
			if datagram[1] == last {
				go s.Close()
				conn.Close()
			} else {
				got++
			}
		})
		if c.thinned && got > sent/3 || !c.thinned && got < sent*2/3 {
			t.Errorf("%+v: %d of %d got through", c, got, sent)
		}
	}
}

func TestAForgedFloodDoesNotThinItsVictim(t *testing.T) {
	const sent, pass = 100, 7
	for _, proven := range []bool{false, true} {
		s, err := Listen("127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		s.Thin(dht.Flood{Host: s.Addr().Addr(), Proven: proven, Pass: pass})
		conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(s.Addr()))
		if err != nil {
			t.Fatal(err)
		}
		const lastByte = wire.PassAt + 3
		for range sent {
			_, _ = conn.Write([]byte{lastByte: 0})
			_, _ = conn.Write([]byte{lastByte: pass})
		}
		_, _ = conn.Write([]byte{wire.DirectionAt: 1})
		got := map[byte]int{}
		s.Serve(func(_ netip.AddrPort, datagram []byte) {
			if datagram[wire.DirectionAt] == 1 {
				go s.Close()
				conn.Close()
			} else {
				got[datagram[lastByte]]++
			}
		})
		if got[0] > sent/3 || proven && got[pass] > sent/3 || !proven && got[pass] < sent*2/3 {
			t.Errorf("proven %t: %d of %d got through with the pass, and %d without", proven, got[pass], sent, got[0])
		}
	}
}
