//go:build linux

package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/host/udp"
)

const (
	// lossTime is how long a sender waits before it takes its open requests for lost.
	lossTime = 50 * time.Millisecond
	// joinTime is within the two minutes for which a connection ID lasts.
	joinTime = 50 * time.Second
)

type result struct {
	joining            time.Duration
	right, wrong, lost int
}

// A sender speaks for the peers from first to end, through one socket.
type sender struct {
	*world
	socket     *udp.Socket
	tracker    netip.AddrPort
	first, end int
	tickets    []uint64

	mu sync.Mutex
	// next makes the next request, or none. take is given each reply.
	next func(b []byte) (peer int, request []byte)
	take func(reply []byte)
	// open counts the requests without a reply, up to window, and heard says that one has come lately.
	open, window int
	heard        bool
	batch        []dht.Datagram
	buffers      [][]byte
	result
}

// announce has all peers connect and join, and then announce for a while.
func (w *world) announce(ctx context.Context, tracker netip.AddrPort, o options) (r result, err error) {
	count := o.sockets
	senders, tickets := make([]*sender, count), make([]uint64, len(w.torrents))
	for i := range senders {
		s := &sender{world: w, tracker: tracker, tickets: tickets, window: max(o.open/count, 1)}
		s.first, s.end, s.buffers = len(tickets)*i/count, len(tickets)*(i+1)/count, make([][]byte, s.window)
		// Replies to any loopback address come only to a socket that listens at all addresses.
		s.socket, err = udp.Listen("0.0.0.0:0")
		if err != nil {
			return r, err
		}
		defer s.socket.Close()
		go s.socket.Serve(s.receive)
		senders[i] = s
	}
	all := func(limit time.Duration, do func(*sender, context.Context)) error {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		var group sync.WaitGroup
		for _, s := range senders {
			group.Go(func() { do(s, ctx) })
		}
		group.Wait()
		return ctx.Err()
	}
	err = all(joinTime, (*sender).connect)
	began := time.Now()
	if err = errors.Join(err, all(joinTime, (*sender).join)); err != nil {
		return r, errors.Join(errors.New("the peers could not join in time"), err)
	}
	r.joining = time.Since(began)
	_ = all(o.lasts, (*sender).repeat) // It ends by its time.
	for _, s := range senders {
		r.right, r.wrong, r.lost = r.right+s.right, r.wrong+s.wrong, r.lost+s.lost
	}
	return r, ctx.Err()
}

func (s *sender) connect(ctx context.Context) {
	keepTicket := func(peer int, reply []byte) { s.tickets[peer] = order.Uint64(reply[8:]) }
	s.forEachPeer(ctx, connectAction, appendConnect, keepTicket)
}

func (s *sender) join(ctx context.Context) {
	request := func(b []byte, peer int) []byte { return s.appendAnnounce(b, peer, s.tickets[peer], started) }
	s.forEachPeer(ctx, announceAction, request, func(int, []byte) {})
}

// forEachPeer asks for each peer until it has been answered.
func (s *sender) forEachPeer(ctx context.Context, action uint32, ask func([]byte, int) []byte, got func(int, []byte)) {
	ctx, finish := context.WithCancel(ctx)
	defer finish()
	isDone, left, at := make([]bool, s.end-s.first), s.end-s.first, 0
	next := func(b []byte) (int, []byte) {
		for left > 0 {
			at = (at + 1) % len(isDone)
			if !isDone[at] {
				return s.first + at, ask(b, s.first+at)
			}
		}
		finish()
		return 0, nil
	}
	s.run(ctx, next, func(reply []byte) {
		peer := int(order.Uint32(reply[4:]))
		if len(reply) >= 16 && order.Uint32(reply) == action && !isDone[peer-s.first] {
			isDone[peer-s.first], left = true, left-1
			got(peer, reply)
		}
	})
}

func (s *sender) repeat(ctx context.Context) {
	s.lost = 0
	next := func(b []byte) (int, []byte) {
		peer, event := s.first+rand.IntN(s.end-s.first), uint32(0)
		if peer%restless == 0 {
			event = started + rand.Uint32N(2)
		}
		return peer, s.appendAnnounce(b, peer, s.tickets[peer], event)
	}
	s.run(ctx, next, func(reply []byte) {
		if s.isRight(reply) {
			s.right++
		} else {
			s.wrong++
		}
	})
}

// run keeps the window full until ctx ends.
func (s *sender) run(ctx context.Context, next func([]byte) (int, []byte), take func([]byte)) {
	s.mu.Lock()
	s.next, s.take, s.open = next, take, 0
	for ticks := time.Tick(lossTime); ctx.Err() == nil; {
		if !s.heard {
			s.lost, s.open = s.lost+s.open, 0
		}
		s.heard = false
		s.fill()
		s.mu.Unlock()
		select {
		case <-ctx.Done():
		case <-ticks:
		}
		s.mu.Lock()
	}
	s.take = nil
	s.mu.Unlock()
}

func (s *sender) receive(from netip.AddrPort, reply []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.take == nil || from != s.tracker || len(reply) < 8 {
		return
	}
	s.take(reply)
	s.open, s.heard = max(s.open-1, 0), true
	if s.open <= s.window/2 {
		s.fill()
	}
}

func (s *sender) fill() {
	for s.batch = s.batch[:0]; s.open < s.window; s.open++ {
		peer, request := s.next(s.buffers[len(s.batch)][:0])
		if request == nil {
			break
		}
		s.buffers[len(s.batch)] = request
		s.batch = append(s.batch, dht.Datagram{To: s.tracker, From: addressOf(peer), Data: request})
	}
	s.socket.Send(s.batch)
}
