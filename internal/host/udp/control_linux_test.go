package udp

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
)

// All of 127.0.0.0/8 is this machine's, and the route to it prefers 127.0.0.1.
func TestAReplyCanLeaveFromTheAddressThatWasAsked(t *testing.T) {
	s, err := Listen(":0")
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	go s.Serve(func(from netip.AddrPort, b []byte) {
		if reply := (dht.Datagram{To: from, Data: b, From: s.ArrivedAt()}); b[0]%2 == 0 {
			s.Send([]dht.Datagram{reply})
		} else {
			write(s.conn, reply) // The way of a datagram that has had to wait.
		}
	})
	asker, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer asker.Close()
	asker.SetDeadline(time.Now().Add(2 * time.Minute))
	for i := range byte(2 * quietReads) {
		asked := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1 + i%3}), s.Addr().Port())
		asker.WriteToUDPAddrPort([]byte{i}, asked)
		if _, from, err := asker.ReadFromUDPAddrPort(make([]byte, 1)); from != asked {
			t.Fatalf("%v was asked and %v replied; error: %v", asked, from, err)
		}
	}
}
