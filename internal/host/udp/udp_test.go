package udp

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestOneSocketForBothVersions(t *testing.T) {
	s, err := Listen(":0")
	if err != nil {
		t.Fatal(err)
	}
	received, done := make(chan dht.Datagram), make(chan struct{})
	go func() {
		defer close(done)
		s.Serve(func(from netip.AddrPort, b []byte) { received <- dht.Datagram{To: from, Data: make([]byte, len(b))} })
	}()

	ips := []string{"127.0.0.1"}
	if v6, err := Listen("[::1]:0"); err == nil && v6.Close() == nil {
		ips = append(ips, "::1")
	} else {
		t.Log("this machine has no IPv6, so the socket must do without")
	}
	for _, ip := range ips {
		self := netip.AddrPortFrom(netip.MustParseAddr(ip), s.Addr().Port())
		if failed := s.Send([]dht.Datagram{{}, {To: self, Data: make([]byte, wire.MaxDatagram+1)}}); failed != 1 {
			t.Fatalf("%d sends failed, want only the one to nowhere", failed)
		}
		if got := <-received; got.To != self || len(got.Data) <= wire.MaxDatagram {
			t.Errorf("got %d bytes from %v, want too many from %v", len(got.Data), got.To, self)
		}
	}
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	<-done
}

func TestAnOldDeadlineFailsNoSend(t *testing.T) {
	s, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s.conn.SetWriteDeadline(time.Unix(1, 0))
	datagrams := []dht.Datagram{{To: s.Addr(), Data: []byte{1}}, {To: s.Addr(), Data: []byte{2}, Aside: true}}
	if failed := s.Send(datagrams); failed != 0 {
		t.Errorf("%d sends failed", failed)
	}
	s.Close()
	if failed := s.Send(datagrams[:1]); failed != 1 {
		t.Error("a closed socket took a datagram")
	}
}

func TestBothKindsOfReadAgree(t *testing.T) {
	s, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	send := func(n int) { s.Send([]dht.Datagram{{To: s.Addr(), Data: bytes.Repeat([]byte{byte(n)}, n)}}) }
	n := 0
	send(n)
	s.Serve(func(from netip.AddrPort, b []byte) {
		if from != s.Addr() || !bytes.Equal(b, bytes.Repeat([]byte{byte(n)}, n)) {
			t.Errorf("datagram %d is %v from %v", n, b, from)
		}
		if n++; n > 2*quietReads {
			go s.Close()
			return
		}
		send(n)
	})
}
