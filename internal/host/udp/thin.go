package udp

import (
	"encoding/binary"
	"sync"
	"time"

	"golang.org/x/net/bpf"
	"golang.org/x/net/ipv4"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// One in thinning of a flood's requests is let through. That is enough to give
	// the source its share, and to see that the flood goes on.
	thinning = 16
	// thinFor is how long a flood is thinned after the last word of it.
	thinFor = 30 * time.Second
	// maxThinned bounds the filter that every datagram goes through.
	maxThinned = 32
)

// floods are the hosts whose requests are thinned, each until its timer fires.
type floods struct {
	mu    sync.Mutex
	hosts map[dht.Flood]*time.Timer
}

// Thin has the system drop most requests of a flood for a
// while. However fast a node turns a flood away, the flood fills the socket's one
// queue whenever the node does anything else, and others' datagrams are then lost.
// Only Linux can do it.
func (s *Socket) Thin(flood dht.Flood) {
	f := &s.floods
	f.mu.Lock()
	defer f.mu.Unlock()
	if timer, ok := f.hosts[flood]; ok {
		timer.Reset(thinFor)
	} else if len(f.hosts) < maxThinned {
		f.hosts[flood] = time.AfterFunc(thinFor, func() {
			f.mu.Lock()
			defer f.mu.Unlock()
			delete(f.hosts, flood)
			s.filter()
		})
		s.filter()
	}
}

// Where a socket filter finds a datagram's payload, and its IP header.
const payloadAt, ipAt = 8, 1<<32 - 1<<20

func (s *Socket) filter() {
	pass := bpf.RetConstant{Val: 1 << 16}
	program := []bpf.Instruction{bpf.LoadAbsolute{Off: payloadAt + wire.DirectionAt, Size: 1}, bpf.JumpIf{Val: 0, SkipTrue: 1}, pass}
	for flood := range s.floods.hosts {
		program = append(program, thin(flood)...)
	}
	raw, _ := bpf.Assemble(append(program, pass)) // It has only instructions that exist.
	_ = ipv4.NewPacketConn(s.conn).SetBPF(raw)    // Without it, the node turns the whole flood away itself.
}

// thin returns instructions that drop most of a flood, and go on with the rest.
func thin(flood dht.Flood) []bpf.Instruction {
	host, steps := flood.Host, []bpf.Instruction{
		bpf.LoadExtension{Num: bpf.ExtRand}, bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: thinning - 1, SkipFalse: 1}, bpf.RetConstant{Val: 0},
	}
	if !flood.Proven {
		steps = append([]bpf.Instruction{bpf.LoadAbsolute{Off: payloadAt + wire.PassAt, Size: 4}, bpf.JumpIf{Val: uint32(flood.Pass), SkipTrue: uint8(len(steps))}}, steps...)
	}
	onlyIf := func(load bpf.Instruction, is uint32) {
		steps = append([]bpf.Instruction{load, bpf.JumpIf{Val: is, SkipFalse: uint8(len(steps))}}, steps...)
	}
	etherType, sourceAt, source := uint32(0x0800), uint32(ipAt+12), host.AsSlice()
	if host.Is6() {
		etherType, sourceAt, source = 0x86dd, ipAt+8, source[:8]
	}
	for i := 0; i < len(source); i += 4 {
		onlyIf(bpf.LoadAbsolute{Off: sourceAt + uint32(i), Size: 4}, binary.BigEndian.Uint32(source[i:]))
	}
	onlyIf(bpf.LoadExtension{Num: bpf.ExtProto}, etherType)
	return steps
}
