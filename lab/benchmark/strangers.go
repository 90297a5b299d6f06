package main

import (
	"errors"
	"fmt"
	"net"
	"runtime"
	"sync"
	"time"

	"github.com/lanternway/lanternway/internal/devnet"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// busyPause is the wait before a request that was turned away is sent again. A node says that it is busy
// at most 500 times a second, and beyond that drops requests without a word.
const busyPause = 3 * time.Millisecond

// A stranger is a peer with valid work and one request, sealed beforehand.
type stranger struct {
	codec   wire.Codec
	request []byte
}

// meet makes n strangers, each of which asks t for one of keys.
func (t *target) meet(n int, keys []record.Key) []stranger {
	crowd, cores := make([]stranger, n), min(runtime.GOMAXPROCS(0), 4)
	var making sync.WaitGroup
	for core := range cores {
		making.Go(func() {
			for i := core; i < n; i += cores {
				s := t.speaker()
				crowd[i] = stranger{s.codec, s.seal(uint64(i), t.get(keys[i%len(keys)]))}
			}
		})
	}
	making.Wait()
	return crowd
}

// answer has t answer the whole crowd, and returns at what rate it did.
func (t *target) answer(crowd []stranger) (perSecond, perCPUSecond float64, err error) {
	// Enough requests in flight to keep the node busy, and too few to overflow a socket.
	const window = 32
	before, err := cpuTime([]devnet.Node{t.Node})
	began := time.Now()
	for sent, answered := 0, 0; answered < len(crowd) && err == nil; {
		if sent < min(answered+window, len(crowd)) {
			_, err = t.conns[sent%sources].Write(crowd[sent].request)
			sent++
		} else {
			err = t.awaitAnswer(t.conns[answered%sources], crowd)
			answered++
		}
	}
	took := time.Since(began)
	after, cpuErr := cpuTime([]devnet.Node{t.Node})
	n := float64(len(crowd))
	return n / took.Seconds(), n / (after - before).Seconds(), errors.Join(err, cpuErr)
}

// awaitAnswer reads and checks the next reply, passing over t's own requests.
func (t *target) awaitAnswer(conn *net.UDPConn, crowd []stranger) error {
	if err := conn.SetReadDeadline(time.Now().Add(10 * time.Second)); err != nil {
		return err
	}
	for buf := make([]byte, wire.MaxDatagram); ; {
		n, err := conn.Read(buf)
		if err != nil {
			return err
		}
		h, err := crowd[0].codec.Peek(buf[:n])
		if err != nil || !h.Reply || h.ID >= uint64(len(crowd)) {
			continue
		}
		if h.Busy {
			time.Sleep(busyPause)
			if _, err := conn.Write(crowd[h.ID].request); err != nil {
				return err
			}
			continue
		}
		h.Sender = t.Peer
		reply, err := crowd[h.ID].codec.Open(h, buf[:n])
		if err != nil {
			return err
		}
		if a, ok := reply.Body.(*wire.Answer); !ok || len(a.Records) == 0 {
			return fmt.Errorf("got %#v for an answer", reply.Body)
		}
		return nil
	}
}
