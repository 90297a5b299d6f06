package wire

import (
	"encoding/binary"
	"iter"
	"net/netip"

	"github.com/lanternway/lanternway/internal/identity"
)

// A Bundle is several requests for one peer in one datagram. The nth has the datagram's ID plus n. It is served
// as it would be alone, and is answered either by a reply of its own or by a part of a Bundled.
type Bundle struct {
	// Ticket, unless it is 0, takes the place of padding.
	Ticket   Ticket
	Requests []Question
}

// A Question is a request in a Bundle.
type Question struct {
	// Longest is the longest datagram that it would have paid for if it had gone alone, in replyUnits.
	Longest uint8
	Body    Request
}

const replyUnit = 5

// Bundled answers some of the requests of one Bundle. Its datagram has the ID of the first of those.
type Bundled struct {
	// Ticket is for the asker's next Bundles.
	Ticket  Ticket
	Replies []NthReply
}

// An NthReply answers request N of a Bundle, counted from 0.
type NthReply struct {
	N    int
	Body Body
}

// A Ticket shows that its bearer has lately been reached at the address that it sends from. Unlike a Pass it
// travels inside the box and runs out, since a forger who had one could draw long replies to that address.
type Ticket uint64

const (
	// MaxBundle is how many requests a Bundle may have.
	MaxBundle = 48
	// EmptyBundleSize is that of a Bundle or a Bundled without parts, and partOverhead what a part adds to its body.
	EmptyBundleSize, partOverhead = 8 + 1, 1 + 1 + 2
)

// MayBundle reports whether a Bundle may have request. It may not if the request can make a peer ask others, since
// the limits on that rest on what a whole datagram costs its sender.
func MayBundle(request Request) bool {
	switch m := request.(type) {
	case *Find:
		return true
	case *Get:
		return !m.ToCache()
	}
	return false
}

// BundleRoom returns how many bytes the parts of a Bundle for an address may take.
func BundleRoom(to netip.AddrPort) int {
	return Room(MaxDatagram, to) - (requestHeader - replyHeader) - EmptyBundleSize
}

// SizeAsPart returns the bytes that a request takes in a Bundle, or a reply in a Bundled.
func SizeAsPart(body Body) int {
	s := newScratch()
	defer s.release()
	s.coder = coder{buf: s.plain[:0]}
	body.code(&s.coder)
	return partOverhead + len(s.buf)
}

// AsQuestion returns request as it is in a Bundle for an address.
func AsQuestion(request Request, to netip.AddrPort) Question {
	return SizedQuestion(request, SizeAsPart(request), to)
}

// SizedQuestion is AsQuestion for a caller that has the request's SizeAsPart.
func SizedQuestion(request Request, size int, to netip.AddrPort) Question {
	alone := MaxDatagram - BundleRoom(to) - EmptyBundleSize + size - partOverhead
	longest := min(max(longestReply(request, to), Amplification*alone), MaxDatagram)
	return Question{inReplyUnits(longest), request}
}

func inReplyUnits(bytes int) uint8 { return uint8((bytes + replyUnit - 1) / replyUnit) }

// Room returns how many bytes the body of q's reply may take.
func (q Question) Room(from netip.AddrPort) int {
	return q.longestReply() - replyOverhead - addrSize(from)
}

// Price returns the bytes of replies that padding must pay for, if q is in a Bundle without a Ticket.
func (q Question) Price() int { return q.longestReply() + EmptyBundleSize + partOverhead }

func (q Question) longestReply() int {
	// Alone, even the shortest request has that much room.
	const least = Amplification * (requestHeader + identity.Overhead + preambleSize)
	return min(max(int(q.Longest)*replyUnit, least), MaxDatagram)
}

// PaidBy reports whether a datagram of the given length pays for all the replies that m can get.
func (m *Bundle) PaidBy(length int) bool { return m.price() <= Amplification*length }

func (m *Bundle) price() (bytes int) {
	for _, q := range m.Requests {
		bytes += q.Price()
	}
	return bytes
}

// Requests yields the requests of a Bundle as if each had come alone, or any other request as it is. With each
// comes the room for its reply. It checks no Ticket or Pass, and is for stand-ins that answer anyone.
func (p *Packet) Requests(length int, from netip.AddrPort) iter.Seq2[*Packet, int] {
	return func(yield func(*Packet, int) bool) {
		if sync, ok := p.Body.(*Sync); ok && sync.Continued {
			length = MaxDatagram
		}
		bundle, bundled := p.Body.(*Bundle)
		if !bundled {
			room, _ := p.Room(length, from)
			yield(p, room)
			return
		}
		for n, q := range bundle.Requests {
			if !yield(p.Part(p.ID+uint64(n), q.Body), q.Room(from)) {
				return
			}
		}
	}
}

// Part returns a copy of p that has one of its parts as the body.
func (p *Packet) Part(id uint64, body Body) *Packet {
	part := *p
	part.ID, part.Body = id, body
	return &part
}

func (*Bundle) kind() kind  { return kindBundle }
func (*Bundled) kind() kind { return kindBundled }

// replySize is not what a Bundle without a Ticket is padded for. See longestReply.
func (*Bundle) replySize() int { return 0 }

func (m *Bundle) code(c *coder) {
	number(c, &m.Ticket, 8)
	list(c, &m.Requests, func(c *coder, q *Question) {
		number(c, &q.Longest, 1)
		q.Body, _ = c.part(q.Body).(Request)
		c.bad = c.bad || !MayBundle(q.Body)
	})
	c.bad = c.bad || len(m.Requests) > MaxBundle
}

func (m *Bundled) code(c *coder) {
	number(c, &m.Ticket, 8)
	list(c, &m.Replies, func(c *coder, reply *NthReply) {
		number(c, &reply.N, 1)
		reply.Body = c.part(reply.Body)
		_, request := reply.Body.(Request)
		c.bad = c.bad || request
	})
	c.bad = c.bad || len(m.Replies) == 0
}

// part codes a body's kind, a length of two bytes, and the body, and returns what it has read or written.
func (c *coder) part(body Body) Body {
	if !c.reading {
		c.buf = append(c.buf, byte(body.kind()), 0, 0)
		start := len(c.buf)
		body.code(c)
		binary.BigEndian.PutUint16(c.buf[start-2:], uint16(len(c.buf)-start))
		return body
	}
	var k kind
	var size int
	number(c, &k, 1)
	number(c, &size, 2)
	data := c.take(size)
	rest := c.buf
	nested := k == kindBundle || k == kindBundled
	if c.bad || nested || int(k) >= len(bodies) {
		c.bad = true
		return nil
	}
	c.buf, body = data, bodies[k]()
	body.code(c)
	c.buf = rest
	return body
}
