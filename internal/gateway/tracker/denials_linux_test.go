package tracker

import (
	"net"
	"net/netip"
	"testing"

	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/internal/knownbug"
)

func TestOnlyAClientThatHasHeardTheHashDeniesIt(t *testing.T) {
	had, lacked := numbered(1), numbered(2)
	const always = 1 << 20
	for _, c := range []struct {
		refusals int
		lacks    bool
		want     bool
	}{{0, true, true}, {0, false, false}, {always, true, false}} {
		h := lease.Held{Key: had, Lease: lease.Lease{Program: transmission, At: refusingAtFirst(t, hashOf(had), c.refusals)}}
		if c.lacks {
			h.Key = lacked
		}
		if denies(t.Context(), h) != c.want {
			t.Errorf("%+v is taken the other way", c)
		}
	}
}

func TestAClientWithAPeerIsNotAlone(t *testing.T) {
	client, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	at := netip.MustParseAddrPort(client.Addr().String())
	if !door.IsAlone(at) {
		t.Error("a client without a connection is not alone")
	}
	if _, err := connect(t.Context(), netip.AddrPort{}, at); err != nil {
		t.Fatal(err)
	}
	peer, err := client.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer peer.Close()
	if door.IsAlone(at) {
		t.Error("a client with a peer is alone")
	}
}

// libtorrent does not announce when it is bound to an interface, and only stops listening at its other addresses.
func TestAClientThatHasLeftLoopbackForItsInterfaceDeniesNothing(t *testing.T) {
	client, err := net.Listen("tcp", "127.0.0.2:0")
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	before := netip.AddrPortFrom(ipv4Loopback, netip.MustParseAddrPort(client.Addr().String()).Port())
	h := lease.Held{Key: numbered(1), Lease: lease.Lease{Program: "qbittorrent", At: before}}
	knownbug.Shows(t, "bound-while-running", denies(t.Context(), h), "it still listens, and is taken for gone")
}
