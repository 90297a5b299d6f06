package ledger

import (
	"encoding/binary"
	"errors"
	"slices"
)

var errMalformed = errors.New("malformed row")

// A coder goes through the fields of a row, and either writes them or reads them, so that the layout is given once.
// It has two streams: the shape, for what the rows of a library have in common, and the row's own bytes.
type coder struct {
	shape, own stream
	// times are the different ones so far, beginning with zero.
	times []int64
}

// A stream has the bytes that are written so far, or that are left to be read.
type stream struct {
	data    []byte
	reading bool
	// short says that a read has failed. That and all later ones give zeros.
	short bool
}

// raw codes len(b) bytes.
func (s *stream) raw(b []byte) {
	switch {
	case !s.reading:
		s.data = append(s.data, b...)
	case len(b) > len(s.data):
		s.data, s.short = nil, true
	default:
		s.data = s.data[copy(b, s.data):]
	}
}

type integer interface {
	~uint8 | ~int | ~int64 | ~uint64
}

// number codes n as a signed varint.
func number[T integer](s *stream, n *T) {
	if !s.reading {
		s.data = binary.AppendVarint(s.data, int64(*n))
		return
	}
	read, size := binary.Varint(s.data)
	if size <= 0 {
		s.data, s.short = nil, true
		return
	}
	*n, s.data = T(read), s.data[size:]
}

// flags codes up to eight in one byte.
func (s *stream) flags(flags ...*bool) {
	var bits [1]byte
	for i, flag := range flags {
		if *flag {
			bits[0] |= 1 << i
		}
	}
	s.raw(bits[:])
	for i := 0; i < len(flags) && s.reading; i++ {
		*flags[i] = bits[0]>>i&1 == 1
	}
}

// sized codes the length of a list in the shape, and returns the list. No item takes less than a byte.
func sized[T any](c *coder, list *[]T) []T {
	n := len(*list)
	number(&c.shape, &n)
	switch {
	case !c.shape.reading, n == 0:
	case n < 0, n > len(c.shape.data)+len(c.own.data):
		c.shape.short = true
	default:
		*list = make([]T, n)
	}
	return *list
}

func (c *coder) text(s *string) {
	b := []byte(*s)
	c.shape.raw(sized(c, &b))
	if c.shape.reading {
		*s = string(b)
	}
}

func (c *coder) addresses(addresses *[][]byte) {
	for i := range sized(c, addresses) {
		c.shape.raw(sized(c, &(*addresses)[i]))
	}
}

// roundTime is a minute. A multiple of that between two times is most likely a lifetime, which many rows share.
const roundTime = 60_000

// instant codes a time in Unix milliseconds by its distance from an earlier one of the row. Most are equal to one, or a
// lifetime after it, and so take none of the row's own bytes.
func instant[T ~int64 | ~uint64](c *coder, t *T) {
	// The lowest bit of choice says that the distance is the row's own.
	var choice int
	var distance int64
	if !c.shape.reading {
		choice, distance = c.nearest(int64(*t))
	}
	number(&c.shape, &choice)
	if choice%2 == 0 {
		number(&c.shape, &distance)
	} else {
		number(&c.own, &distance)
	}
	if choice < 0 || choice/2 >= len(c.times) {
		c.shape.short = true
		return
	}
	if c.shape.reading {
		*t = T(c.times[choice/2] + distance)
	}
	if distance != 0 {
		c.times = append(c.times, int64(*t))
	}
}

// nearest returns the cheapest way to give t, as instant codes it.
func (c *coder) nearest(t int64) (choice int, distance int64) {
	if i := slices.Index(c.times, t); i >= 0 {
		return 2 * i, 0
	}
	best := 0
	for i, earlier := range c.times {
		if i > 0 && (t-earlier)%roundTime == 0 {
			return 2 * i, t - earlier
		}
		if max(t-earlier, earlier-t) < max(t-c.times[best], c.times[best]-t) {
			best = i
		}
	}
	return 2*best + 1, t - c.times[best]
}
