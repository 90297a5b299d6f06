package wire

import (
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

const (
	// MaxWitnesses is how many members keep one peer's heartbeats, beside MaxBridges who have both IP versions.
	MaxWitnesses, MaxBridges = 16, 4
	// WitnessesRoom is the bytes that a list of them may take. That is all that a datagram has over IPv6.
	WitnessesRoom = 1125
	// SampleSize is how many a Sampled names.
	SampleSize, EmptySampledSize = 2, 9
)

// A Heartbeat is a peer's signed word that it was running at a time, and where. The zero value is none.
type Heartbeat struct {
	At time.Time
	// IPs are those of the peer's address record.
	IPs       record.IPs
	Ways      Ways
	Signature identity.Signature
}

// Signable returns what h's signature is of.
func (h Heartbeat) Signable(net network.ID) []byte {
	c := coder{buf: append([]byte("lanternway 3 heartbeat"), net[:]...)}
	c.heartbeatBody(&h)
	return c.buf
}

// A PackedHeartbeat is a Heartbeat as it travels, which takes less memory.
type PackedHeartbeat string

// Pack returns h as it travels.
func (h Heartbeat) Pack() PackedHeartbeat {
	s := newScratch()
	defer s.release()
	s.coder = coder{buf: s.plain[:0]}
	s.heartbeat(&h)
	return PackedHeartbeat(s.buf)
}

// Unpack is the inverse of Pack.
func (p PackedHeartbeat) Unpack() (h Heartbeat) {
	c := coder{buf: []byte(p), reading: true}
	c.heartbeat(&h)
	return h
}

// Beat gives a witness the sender's heartbeat. It is not answered.
type Beat struct{ Heartbeat Heartbeat }

// Who asks who the witnesses of the peer at a position are. It is answered with a Found.
type Who struct {
	Position keyspace.Point
	// Sample asks for a Sampled instead.
	Sample bool
}

// Sampled names a few of a peer's witnesses, drawn at random.
type Sampled struct {
	// Digest is that of the Found which would name them all.
	Digest   uint64
	Contacts []Contact
}

// Seek asks a witness, or the peer itself, for a peer's heartbeat.
type Seek struct{ Peer identity.ID }

// Seen answers Seek. Without a heartbeat, it says that none has come for a while.
type Seen struct{ Heartbeat Heartbeat }

func (*Beat) kind() kind { return kindBeat }
func (*Who) kind() kind  { return kindWho }
func (*Seek) kind() kind { return kindSeek }
func (*Seen) kind() kind { return kindSeen }

// ipv4ContactSize is what a contact usually takes, and seenSize what a Seen takes at most.
const ipv4ContactSize, seenSize = 47, 99

func (*Beat) replySize() int { return 0 }
func (*Seek) replySize() int { return seenSize }

func (m *Beat) code(c *coder) { c.heartbeat(&m.Heartbeat) }

func (m *Who) code(c *coder) {
	number(c, &m.Position, 8)
	c.flags(&m.Sample)
}

func (m *Who) replySize() int {
	if m.Sample {
		return 0 // The request is long enough by itself.
	}
	return MaxDatagram
}

func (*Sampled) kind() kind { return kindSampled }

func (m *Sampled) code(c *coder) {
	number(c, &m.Digest, 8)
	list(c, &m.Contacts, (*coder).contact)
	c.bad = c.bad || len(m.Contacts) > SampleSize
}

func (m *Seek) code(c *coder) { c.id(&m.Peer) }

func (m *Seen) code(c *coder) {
	alive := !m.Heartbeat.At.IsZero()
	if c.flags(&alive); alive {
		c.heartbeat(&m.Heartbeat)
	}
}

func (c *coder) heartbeat(h *Heartbeat) {
	c.heartbeatBody(h)
	c.bytes(h.Signature[:])
}

func (c *coder) heartbeatBody(h *Heartbeat) {
	c.time(&h.At)
	has := [...]bool{h.IPs[IPv4].IsValid(), h.IPs[IPv6].IsValid()}
	c.flags(&has[IPv4], &has[IPv6])
	ways := h.Ways[IPv4] | h.Ways[IPv6]<<2
	number(c, &ways, 1)
	if c.reading {
		h.Ways = Ways{ways & 3, ways >> 2 & 3}
	}
	for v := range h.IPs {
		if has[v] {
			c.addr(&h.IPs[v])
			c.bad = c.bad || IPOf(h.IPs[v]) != IP(v)
		}
	}
}
