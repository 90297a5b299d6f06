package tracker

import (
	"context"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/anacrolix/torrent/mse"
)

// refusingAtFirst starts a client that has one torrent, and hangs up on so many handshakes before it takes any.
func refusingAtFirst(t *testing.T, hash string, refusals int) netip.AddrPort {
	t.Helper()
	client, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	known := func(try func([]byte) bool) { try([]byte(hash)) }
	go func() {
		for calls := 0; ; calls++ {
			conn, err := client.Accept()
			if err != nil {
				return
			}
			if calls >= refusals {
				if stream, _, err := mse.ReceiveHandshake(conn, known, mse.DefaultCryptoSelector); err == nil {
					io.WriteString(stream, greeting+hash+"-qB4520-012345678901"+"\x00\x00\x00\x1b\x14\x00d1:md12:ut_holepunchi4eee")
					io.Copy(io.Discard, stream)
				}
			}
			conn.Close()
		}
	}()
	return netip.MustParseAddrPort(client.Addr().String())
}

func TestAHandshakeThatIsRefusedByChanceDisprovesNoTorrent(t *testing.T) {
	const had, lacked = "01234567890123456789", "98765432109876543210"
	for refusals := range 3 {
		if !hasTorrent(t.Context(), refusingAtFirst(t, had, refusals), had) {
			t.Errorf("after %d refusals, the client is taken to lack its torrent", refusals)
		}
		if !servesTorrent(t.Context(), refusingAtFirst(t, had, refusals), had) {
			t.Errorf("after %d refusals, the client is taken to have stopped its torrent", refusals)
		}
		if hasTorrent(t.Context(), refusingAtFirst(t, had, refusals), lacked) {
			t.Errorf("after %d refusals, the client is taken to have a torrent that it lacks", refusals)
		}
	}
}

// With encryption required, such a client has no handshake in the clear to fall back on.
func TestAHandshakeByUTPThatIsRefusedByChanceDisprovesNoTorrent(t *testing.T) {
	for refusals := range handshakeTries {
		roomStory(t, func(t *testing.T, tracker *Tracker) {
			asked := 0
			tracker.room.has = func(context.Context, netip.AddrPort, string) bool { return false }
			tracker.room.hasByUTP = func(context.Context, netip.AddrPort, string) bool {
				asked++
				return asked > refusals
			}
			seed(tracker, 0, 6881, "User-Agent", "qBittorrent/4.5.2", "From", onLoopback)
			if time.Sleep(changeTime); clientsOn(tracker, 0) == "" {
				t.Errorf("after %d refusals, the client is taken to lack its torrent", refusals)
			}
		})
	}
}
