package tracker

import (
	"context"
	"encoding/binary"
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

// closingWith starts a client that takes a uTP connection, and ends it with a reason at the first bytes.
func closingWith(t *testing.T, reason uint16) netip.AddrPort {
	t.Helper()
	client, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(ipv4Loopback, 0)))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	go func() {
		for packet := make([]byte, utpRoom); ; {
			size, from, err := client.ReadFromUDPAddrPort(packet)
			if err != nil {
				return
			}
			var heard utpHeader
			binary.Decode(packet[:size], binary.BigEndian, &heard)
			answer := utpHeader{Type: utpState, Connection: heard.Connection, Ack: heard.Seq}
			var extension []byte
			if heard.Type != utpSyn {
				answer.Type, answer.Extension = utpReset, utpCloseReason
				extension = binary.BigEndian.AppendUint16([]byte{0, 4, 0, 0}, reason)
			}
			head, _ := binary.Append(nil, binary.BigEndian, answer)
			client.WriteToUDPAddrPort(append(head, extension...), from)
		}
	}()
	return netip.MustParseAddrPort(client.LocalAddr().String())
}

// The reasons are those that qBittorrent 4.5.2 has given.
func TestLibtorrentDisownsATorrentThatIsRemovedOrPausedAndNotOneThatIsFull(t *testing.T) {
	const removed, paused, full = 257, 2, 15
	for reason, want := range map[uint16]bool{removed: true, paused: true, full: false} {
		client := closingWith(t, reason)
		// On starved cores the client can miss the time for its first answer, and has then not been asked.
		var spoke, got bool
		for try := 0; !spoke && try < 100; try++ {
			spoke = askByUTP(t.Context(), client, func(s *utpStream) {
				shakesInClear(s, "01234567890123456789")
				got = isDisowning(s.closeReason)
			})
		}
		if !spoke || got != want {
			t.Errorf("with the reason %d it disowns the torrent: %t", reason, got)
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
