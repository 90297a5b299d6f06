package devnet

import (
	"net"
	"testing"
)

func TestPortsAreNeitherTakenNorShared(t *testing.T) {
	var one, other ports
	defer one.release()
	defer other.release()

	// Another program has the ports that would come next. If they cannot be had
	// here, some other program really does.
	if _, _, err := one.next(); err != nil {
		t.Fatal(err)
	}
	tcp, udp := loopback(one.block+one.used+1), loopback(one.block+blockSize/2+one.used+2)
	if l, err := net.Listen("tcp", tcp); err == nil {
		defer l.Close()
	}
	if c, err := net.ListenPacket("udp", udp); err == nil {
		defer c.Close()
	}

	given := map[string]bool{tcp: true, udp: true}
	for range blockSize {
		for _, p := range []*ports{&one, &other} {
			api, listen, err := p.next()
			if err != nil || given[api] || given[listen] {
				t.Fatalf("got %s and %s, %v", api, listen, err)
			}
			given[api], given[listen] = true, true
		}
	}
}
