package udp

import (
	"errors"
	"net"
	"net/netip"
	"testing"
	"time"
)

func TestAResponderRepliesToEachSenderFromTheAddressThatItAsked(t *testing.T) {
	r, err := Respond(":0", 4)
	if err != nil {
		t.Fatal(err)
	}
	served := make(chan struct{})
	go func() {
		defer close(served)
		r.Serve(func(origin Origin, request, reply []byte) []byte {
			if request[0]%2 == 0 {
				return append(reply, origin.From.String()...)
			}
			r.Reply(origin, []byte(origin.From.String()))
			return reply
		})
	}()
	if second, err := Respond(r.Addr().String(), 4); !errors.Is(err, ErrPortTaken) {
		t.Errorf("a second responder got %v, %v", second, err)
	}
	for i := range byte(40) {
		asked := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1 + i%3}), r.Addr().Port())
		conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(asked))
		if err != nil {
			t.Fatal(err)
		}
		conn.SetDeadline(time.Now().Add(2 * time.Minute))
		conn.Write([]byte{i})
		reply := make([]byte, 64)
		if n, err := conn.Read(reply); string(reply[:n]) != conn.LocalAddr().String() {
			t.Fatalf("%v got %q, %v", conn.LocalAddr(), reply[:n], err)
		}
		conn.Close()
	}
	r.Close()
	<-served
}
