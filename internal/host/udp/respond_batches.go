//go:build linux && (amd64 || arm64 || arm)

package udp

import (
	"context"
	"errors"
	"net"
	"runtime"
	"strconv"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// respondBatch is how many datagrams one system call reads or sends.
const respondBatch = 64

// share opens count sockets in the place of first, at its port.
func share(first *Socket, address string, count int) (*Responder, error) {
	host, _, _ := net.SplitHostPort(address) // It has been listened at.
	address = net.JoinHostPort(host, strconv.Itoa(int(first.Addr().Port())))
	_ = first.Close() // If its port is still taken, the others say so.
	config := net.ListenConfig{Control: func(_, _ string, c syscall.RawConn) (refusal error) {
		err := c.Control(func(fd uintptr) { refusal = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
		return errors.Join(err, refusal)
	}}
	r := &Responder{}
	for range count {
		conn, err := config.ListenPacket(context.Background(), "udp", address)
		if err != nil {
			return nil, errors.Join(err, r.Close())
		}
		r.sockets = append(r.sockets, socketOf(conn.(*net.UDPConn), 0))
	}
	return r, nil
}

// An exchange is the room for a batch of requests and their replies.
type exchange struct {
	in, out             [respondBatch]envelope
	requests, replies   [respondBatch]message
	requested, answered [respondBatch][maxExchange]byte
}

func (s *Socket) respond(handle Handler) {
	e, zones := new(exchange), zones{0: ""}
	reset := func(i int) { e.requests[i] = e.in[i].message(e.requested[i][:], e.in[i].bytes[:]) }
	for i := range e.requests {
		reset(i)
	}
	// It returns after each full batch, or a flood would keep the socket from being closed.
	batch := func(fd uintptr) (done bool) {
		first := unsafe.Pointer(&e.requests)
		n, _, errno := syscall.Syscall6(unix.SYS_RECVMMSG, fd, uintptr(first), respondBatch, 0, 0, 0)
		if errno != 0 {
			return errno != syscall.EAGAIN
		}
		replies := e.replies[:0]
		for i := range int(n) {
			s.readControl(e.in[i].bytes[:e.requests[i].Controllen])
			origin := Origin{unmap(e.in[i].peer.addrPort(zones)), s.at}
			if reply := handle(origin, e.requested[i][:e.requests[i].length], e.answered[i][:0]); len(reply) > 0 {
				e.out[i].peer = e.in[i].peer
				replies = append(replies, e.out[i].message(reply, e.out[i].from(origin.At)))
			}
			reset(i)
		}
		sendAll(fd, replies)
		return n == respondBatch
	}
	for !errors.Is(s.raw.Read(batch), net.ErrClosed) {
		runtime.Gosched() // The rest of the node has its turn, though every thread is answering.
	}
}

// sendAll passes over any that the system will not take. Their clients ask again.
func sendAll(fd uintptr, messages []message) {
	for len(messages) > 0 {
		first := unsafe.Pointer(&messages[0])
		sent, _, errno := syscall.RawSyscall6(unix.SYS_SENDMMSG, fd, uintptr(first), uintptr(len(messages)), 0, 0, 0)
		if errno != 0 {
			sent = 1
		}
		messages = messages[sent:]
	}
}
