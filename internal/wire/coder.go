package wire

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
)

// A coder either reads fields from buf or appends them to it. Each message
// describes its layout once, for both directions, which therefore cannot
// disagree. After an error it goes on harmlessly and remembers.
type coder struct {
	buf     []byte
	reading bool
	bad     bool
}

// take consumes n bytes, or reports that they are missing.
func (c *coder) take(n int) []byte {
	if len(c.buf) < n {
		c.buf, c.bad = nil, true
		return nil
	}
	b := c.buf[:n]
	c.buf = c.buf[n:]
	return b
}

// extended reports whether to code a field that earlier releases lack, at the end of a body.
// It is left out unless it is set, and then reads as zero, with or without padding.
func (c *coder) extended(set bool) bool { return set || c.reading && len(c.buf) > 0 }

// bytes codes a field of fixed length.
func (c *coder) bytes(b []byte) {
	if c.reading {
		copy(b, c.take(len(b)))
	} else {
		c.buf = append(c.buf, b...)
	}
}

// number codes a big-endian integer of size bytes.
func number[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int](c *coder, v *T, size int) {
	if c.reading {
		var n uint64
		for _, b := range c.take(size) {
			n = n<<8 | uint64(b)
		}
		*v = T(n)
		return
	}
	c.bad = c.bad || uint64(*v)>>(8*size) != 0
	c.buf = binary.BigEndian.AppendUint64(c.buf, uint64(*v)<<(64-8*size))[:len(c.buf)+size]
}

// flags codes up to eight booleans in a byte, the first in the lowest bit.
func (c *coder) flags(flags ...*bool) {
	var b uint8
	for i, f := range flags {
		if *f {
			b |= 1 << i
		}
	}
	number(c, &b, 1)
	if c.reading {
		for i, f := range flags {
			*f = b>>i&1 == 1
		}
	}
}

// list codes a count of one byte, then each item.
func list[T any](c *coder, items *[]T, item func(*coder, *T)) {
	length(c, items)
	for i := range *items {
		item(c, &(*items)[i])
	}
}

// length codes the count of a list, each of whose items takes at least a byte.
func length[T any](c *coder, items *[]T) {
	n := len(*items)
	number(c, &n, 1)
	if c.reading && n > 0 {
		if n > len(c.buf) {
			c.bad = true
			return
		}
		*items = make([]T, n)
	}
}

func (c *coder) time(t *time.Time) {
	ms := record.Millis(*t)
	number(c, &ms, 6)
	if c.reading {
		*t = time.UnixMilli(int64(ms))
	}
}

func addrSize(a netip.AddrPort) int { return 1 + a.Addr().BitLen()/8 + 2 }

// addr codes the length of an IP address, the address, and a port.
func (c *coder) addr(a *netip.AddrPort) {
	size, ip, port := a.Addr().BitLen()/8, a.Addr(), a.Port()
	switch number(c, &size, 1); {
	case size != 4 && size != 16:
		c.bad = true
	case c.reading:
		ip, _ = netip.AddrFromSlice(c.take(size))
	default:
		c.buf = append(c.buf, ip.AsSlice()...)
	}
	if number(c, &port, 2); c.reading {
		*a = netip.AddrPortFrom(ip.Unmap(), port)
	}
}

func (c *coder) id(v *identity.ID) {
	c.bytes(v.Key[:])
	number(c, &v.Position, 8)
}

func (c *coder) contact(v *Contact) {
	c.id(&v.ID)
	c.addr(&v.Addr)
}

func (c *coder) place(v *Place) {
	number(c, &v.Point, 8)
	number(c, &v.Owner, 8)
}

func (c *coder) scope(v *Scope) {
	number(c, &v.Radius, 8)
	number(c, &v.Salt, 8)
	c.place(&v.First)
	c.place(&v.Last)
	number(c, &v.Tier, 1)
}

func (c *coder) advice(v *Advice) {
	number(c, &v.Open, 1)
	number(c, &v.Needed, 1)
}

func (c *coder) version(v *record.Version) {
	number(c, &v.Owner, 8)
	number(c, &v.Seq, 8)
}

func (c *coder) record(r *record.Record) {
	size := len(r.Signed())
	number(c, &size, 2)
	if !c.reading {
		c.buf = append(c.buf, r.Signed()...)
		return
	}
	var err error
	*r, err = record.Parse(string(c.take(size)))
	c.bad = c.bad || err != nil
}

// blob codes a length of two bytes, then that many bytes.
func (c *coder) blob(b *[]byte) {
	size := len(*b)
	number(c, &size, 2)
	if !c.reading {
		c.buf = append(c.buf, *b...)
	} else if size > 0 {
		*b = slices.Clone(c.take(size))
	}
}
