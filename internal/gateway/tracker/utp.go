package tracker

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/anacrolix/torrent/mse"
)

// A client may be set to take peers only by uTP (BEP 29). This is as much of that as one handshake on the same machine
// or link takes. Nothing is sent twice, so a lost packet fails the handshake, and the next announce tries again.

const (
	// The first byte of a packet has its type and the version.
	utpData, utpState, utpReset, utpSyn = 0x01, 0x21, 0x31, 0x41
	// utpAnswerTime is how long a client is given to show that it speaks uTP.
	utpAnswerTime = 500 * time.Millisecond
	// utpRoom is the window, and more than any packet has.
	utpRoom = 1 << 16
	// libtorrent says why it closes a connection, in the last two of an extension's four bytes. It gives utpNotRunning
	// for a torrent that is paused.
	utpCloseReason, utpUnknownHash, utpNotRunning = 3, 257, 2
)

type utpHeader struct {
	Type, Extension     byte
	Connection          uint16
	Time, Delay, Window uint32
	Seq, Ack            uint16
}

// A utpStream has the header of its next packet, and what it has received and not yet handed on.
type utpStream struct {
	conn   *net.UDPConn
	unread []byte
	// closeReason is the last that the other side has given, or 0.
	closeReason uint16

	mu   sync.Mutex
	next utpHeader
}

// hasTorrentByUTP is hasTorrent, or else hasTorrentInClear, for a client that takes no TCP. Nothing of the hash is sent
// before the port has answered in uTP.
func hasTorrentByUTP(ctx context.Context, client netip.AddrPort, hash string) bool {
	has, _ := shakeByUTP(ctx, client, hash)
	return has
}

// disownsByUTP reports whether a client ends a handshake with the reason that it does not run the torrent.
func disownsByUTP(ctx context.Context, client netip.AddrPort, hash string) bool {
	_, reason := shakeByUTP(ctx, client, hash)
	return isDisowning(reason)
}

func shakeByUTP(ctx context.Context, client netip.AddrPort, hash string) (has bool, closeReason uint16) {
	isEncrypted := func(s *utpStream) bool {
		_, _, err := mse.InitiateHandshake(s, []byte(hash), nil, mse.AllSupportedCrypto)
		return err == nil
	}
	isInClear := func(s *utpStream) bool { return shakesInClear(s, hash) }
	for _, shake := range []func(*utpStream) bool{isEncrypted, isInClear} {
		speaks := askByUTP(ctx, client, func(s *utpStream) {
			has = shake(s)
			closeReason = cmp.Or(s.closeReason, closeReason)
		})
		if !speaks || has || isDisowning(closeReason) {
			break
		}
	}
	return has, closeReason
}

func askByUTP(ctx context.Context, client netip.AddrPort, ask func(*utpStream)) (speaks bool) {
	conn, err := new(net.Dialer).DialUDP(ctx, "udp", anySource(client), client)
	if err != nil {
		return false
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	id := make([]byte, 2)
	rand.Read(id)
	first := utpHeader{Connection: binary.BigEndian.Uint16(id), Window: utpRoom, Seq: 1}
	_ = conn.SetDeadline(time.Now().Add(utpAnswerTime)) // These fail only once conn is closed, and then so does the rest.
	s := &utpStream{conn: conn, next: first}
	_ = s.send(utpSyn, nil)
	answer, _, err := s.receive()
	if err != nil || answer.Connection != first.Connection || answer.Ack != first.Seq {
		return false
	}
	_ = conn.SetDeadline(time.Time{})
	s.next.Connection, s.next.Ack = first.Connection+1, answer.Seq-1
	ask(s)
	_ = s.send(utpReset, nil)
	return true
}

func isDisowning(closeReason uint16) bool {
	return closeReason == utpUnknownHash || closeReason == utpNotRunning
}

func (s *utpStream) send(kind byte, payload []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.next.Type, s.next.Time = kind, uint32(time.Now().UnixMicro())
	packet, _ := binary.Append(nil, binary.BigEndian, s.next) // It has a fixed size.
	if kind != utpState {
		s.next.Seq++
	}
	_, err := s.conn.Write(append(packet, payload...))
	return err
}

// receive returns the next packet, and fails if that ends the connection.
func (s *utpStream) receive() (h utpHeader, payload []byte, _ error) {
	payload = make([]byte, utpRoom)
	size, err := s.conn.Read(payload)
	if err != nil {
		return h, nil, err
	}
	start, err := binary.Decode(payload[:size], binary.BigEndian, &h)
	for more := h.Extension; err == nil && more != 0 && start+1 < size; {
		if more == utpCloseReason && start+6 <= size {
			s.closeReason = binary.BigEndian.Uint16(payload[start+4:])
		}
		more, start = payload[start], start+2+int(payload[start+1])
	}
	goesOn := h.Type == utpData || h.Type == utpState
	if err != nil || start > size || !goesOn {
		return h, nil, io.ErrUnexpectedEOF
	}
	return h, payload[start:size], nil
}

func (s *utpStream) Write(p []byte) (int, error) { return len(p), s.send(utpData, p) }

func (s *utpStream) Read(p []byte) (int, error) {
	for len(s.unread) == 0 {
		h, payload, err := s.receive()
		if err != nil {
			return 0, err
		}
		s.mu.Lock()
		isNext := h.Type == utpData && h.Seq == s.next.Ack+1
		if isNext {
			s.next.Ack, s.unread = h.Seq, payload
		}
		s.mu.Unlock()
		if isNext {
			_ = s.send(utpState, nil) // If that fails, so does the next reading.
		}
	}
	n := copy(p, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}
