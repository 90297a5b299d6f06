//go:build linux

package main

import (
	"crypto/rand"
	"encoding/binary"
	mathrand "math/rand/v2"
	"net/netip"
	"slices"
)

const (
	// firstAddress is that of peer 0, which is 127.1.0.0.
	firstAddress = 127<<24 | 1<<16
	port         = 6881
	want         = 50
	// One peer in restless stops and comes back. The others are in their swarms from when they have joined.
	restless = 20

	connectAction, announceAction = 0, 1
	started, stopped              = 2, 3
)

var order = binary.BigEndian

// A world is the peers and their torrents, which are new in each run.
type world struct {
	hashes [][20]byte
	// sizes has how many peers each torrent has, and steady how many of them never stop.
	sizes, steady []int32
	torrents      []int32
}

func newWorld(peers int) *world {
	count := max(peers/5, 2)
	w := &world{hashes: make([][20]byte, count), sizes: make([]int32, count), steady: make([]int32, count)}
	for i := range w.hashes {
		rand.Read(w.hashes[i][:])
	}
	zipf := mathrand.NewZipf(mathrand.New(mathrand.NewPCG(mathrand.Uint64(), 0)), 1.001, 1, uint64(count-1))
	for peer := range peers {
		torrent := int32(zipf.Uint64())
		w.torrents = append(w.torrents, torrent)
		w.sizes[torrent]++
		if peer%restless != 0 {
			w.steady[torrent]++
		}
	}
	return w
}

func (w *world) swarmCount() int {
	return len(slices.DeleteFunc(slices.Clone(w.sizes), func(size int32) bool { return size == 0 }))
}

func addressOf(peer int) netip.Addr {
	var b [4]byte
	order.PutUint32(b[:], firstAddress+uint32(peer))
	return netip.AddrFrom4(b)
}

// A request's transaction is its peer's number, and says in its highest bit whether it is a stop.
const isStop = 1 << 31

func appendConnect(b []byte, peer int) []byte {
	return order.AppendUint32(order.AppendUint32(order.AppendUint64(b, 0x41727101980), connectAction), uint32(peer))
}

// appendAnnounce makes a third of the peers seeds.
func (w *world) appendAnnounce(b []byte, peer int, ticket uint64, event uint32) []byte {
	transaction := uint32(peer)
	if event == stopped {
		transaction |= isStop
	}
	b = order.AppendUint32(order.AppendUint32(order.AppendUint64(b, ticket), announceAction), transaction)
	b = append(b, w.hashes[w.torrents[peer]][:]...)
	b = order.AppendUint32(append(b, "-LW0000-announce"...), uint32(peer))
	b = order.AppendUint64(order.AppendUint64(order.AppendUint64(b, 0), uint64(peer%3)), 0)
	b = order.AppendUint32(order.AppendUint32(order.AppendUint32(b, event), 0), uint32(peer))
	return order.AppendUint16(order.AppendUint32(b, want), port)
}

// isRight checks the reply to an announce that is made once all have joined: its counts, how many peers it has, and
// whether one of them is in the swarm. To check all of them would take longer than the tracker does.
func (w *world) isRight(reply []byte) bool {
	const head, peerSize = 20, 6
	transaction := order.Uint32(reply[4:])
	if order.Uint32(reply) != announceAction || transaction&isStop != 0 {
		return order.Uint32(reply) == announceAction
	}
	if len(reply) < head {
		return false
	}
	torrent, given := w.torrents[transaction], int32((len(reply)-head)/peerSize)
	counted := int32(order.Uint32(reply[12:]) + order.Uint32(reply[16:]))
	hasRightCount := counted >= w.steady[torrent] && counted <= w.sizes[torrent]
	if !hasRightCount || given < min(want, counted-1) || given > want {
		return false
	}
	if given == 0 {
		return true
	}
	peer := reply[head+peerSize*mathrand.IntN(int(given)):]
	number := order.Uint32(peer) - firstAddress
	return int(number) < len(w.torrents) && w.torrents[number] == torrent && order.Uint16(peer[4:]) == port
}
