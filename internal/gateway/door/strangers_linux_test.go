package door

import (
	"net"
	"net/netip"
	"testing"
)

func TestOneHostCannotTakeAllConnectionsOfAPublicPort(t *testing.T) {
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	const perHost = 3
	listener := ForStrangers(plain, perHost, func(netip.Addr) bool { return false })
	defer listener.Close()
	dial := func(from string) {
		conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}).Dial("tcp", plain.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
	}
	accept := func(want string) net.Conn {
		conn, err := listener.Accept()
		if err != nil || conn.RemoteAddr().(*net.TCPAddr).IP.String() != want {
			t.Fatalf("accepted %v, %v; want one from %s", conn.RemoteAddr(), err, want)
		}
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	for range 3 * perHost {
		dial("127.0.0.2")
	}
	dial("127.0.0.3")
	var last net.Conn
	for range perHost {
		last = accept("127.0.0.2")
	}
	accept("127.0.0.3")

	last.Close()
	dial("127.0.0.2")
	accept("127.0.0.2")
}

type noConn struct{ net.Conn }

func (noConn) Close() error { return nil }

// admitter returns what Accept does with a connection, at a port with room for 2,500.
func admitter(t *testing.T) func(netip.Addr) bool {
	s := &strangers{perHost: 64, room: 2500}
	return func(from netip.Addr) bool {
		v := &visit{Conn: noConn{}, host: HostOf(from)}
		t.Cleanup(func() { v.Close() })
		isIn, evicted := s.admit(v)
		if evicted != nil {
			evicted.Close()
		}
		if len(visits.open) > s.room {
			t.Fatalf("%d are open", len(visits.open))
		}
		return isIn
	}
}

func TestOneIPv6SiteCannotTakeAllConnectionsOfAPublicPort(t *testing.T) {
	admit := admitter(t)
	for n := range 256 * 64 {
		admit(netip.AddrFrom16([16]byte{0x2a, 7: byte(n), 15: 1}))
	}
	for _, other := range []string{"2a00:1::1", "81.2.7.10"} {
		for n := range 64 {
			if !admit(netip.MustParseAddr(other)) {
				t.Fatalf("%s gets %d connections", other, n)
			}
		}
	}
}

func TestHundredsOfHostsThatFillAPublicPortKeepNoOtherOut(t *testing.T) {
	admit := admitter(t)
	for host := range 250 {
		for n := range 64 {
			if !admit(netip.AddrFrom4([4]byte{81, 2, byte(host), 1})) && n == 0 {
				t.Fatalf("%d hosts keep the next one out", host)
			}
		}
	}
}
