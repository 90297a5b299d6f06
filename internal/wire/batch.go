package wire

import (
	"slices"

	"github.com/lanternway/lanternway/internal/record"
)

// A batch is a list of copies in one datagram. Records of one owner differ in little but their keys, times and
// signatures, so each is written as its difference from an earlier one, its base. The difference is a row of runs,
// each of which takes some bytes from the same offset of the base and then gives some of its own. That needs no
// knowledge of a record's fields, and each datagram can be read alone.

const (
	// MaxBatch is the most copies in a batch. No more honest ones fit, and it bounds the signatures to be checked.
	MaxBatch = 12
	// leastRepeat is the fewest bytes that are worth the two that a new run takes.
	leastRepeat = 3
	maxRun      = 255
)

// A Packer fills a batch.
type Packer struct {
	// Room is the bytes that are left.
	Room   int
	Copies []Store
}

// Add appends a copy, and reports whether there was room for it.
func (p *Packer) Add(s Store) bool {
	scratch := newScratch()
	defer scratch.release()
	scratch.coder = coder{buf: scratch.plain[:0]}
	scratch.packed(&s, p.Copies)
	if len(p.Copies) == MaxBatch || len(scratch.buf) > p.Room {
		return false
	}
	p.Room -= len(scratch.buf)
	p.Copies = append(p.Copies, s)
	return true
}

func (c *coder) batch(copies *[]Store) {
	done := 0
	list(c, copies, func(c *coder, s *Store) {
		if c.bad || done == MaxBatch {
			c.bad = true
			return
		}
		c.packed(s, (*copies)[:done])
		done++
	})
}

// packed codes a copy that follows earlier ones: its home, its length, the number of its base or 0, and the runs.
func (c *coder) packed(s *Store, earlier []Store) {
	size, baseNumber := len(s.Record.Signed()), 0
	if !c.reading && size > 0 {
		baseNumber = baseFor(s.Record, earlier)
	}
	number(c, &s.Home, 2)
	number(c, &size, 2)
	number(c, &baseNumber, 1)
	if size > record.MaxSize || baseNumber > len(earlier) {
		c.bad = true
		return
	}
	base := ""
	if baseNumber > 0 {
		base = earlier[baseNumber-1].Record.Signed()
	}
	if !c.reading {
		c.writeRuns(s.Record.Signed(), base)
		return
	}
	var err error
	s.Record, err = record.Parse(c.readRuns(size, base))
	c.bad = c.bad || err != nil
}

// baseFor returns the number, from 1, of the last earlier copy by the same owner, or else of the last of all.
func baseFor(r record.Record, earlier []Store) int {
	for i, s := range slices.Backward(earlier) {
		if !s.Record.IsZero() && s.Record.Owner() == r.Owner() {
			return i + 1
		}
	}
	return len(earlier)
}

func (c *coder) writeRuns(signed, base string) {
	for at := 0; at < len(signed); {
		repeated := repeatAt(signed, base, at, maxRun)
		at += repeated
		own := min(nextRepeat(signed, base, at)-at, maxRun)
		c.buf = append(append(c.buf, byte(repeated), byte(own)), signed[at:at+own]...)
		at += own
	}
}

// nextRepeat returns the first offset from at on where a and b have leastRepeat bytes in common, or the end of a.
func nextRepeat(a, b string, at int) int {
	for end := min(len(a), len(b)); at+leastRepeat <= end; {
		switch last := at + leastRepeat - 1; {
		case a[last] != b[last]:
			at = last + 1 // No repeat can have that byte in it.
		case a[at:last] == b[at:last]:
			return at
		default:
			at++
		}
	}
	return len(a)
}

// repeatAt returns how many bytes from an offset on are the same in a and b, up to a limit.
func repeatAt(a, b string, at, limit int) (n int) {
	limit = min(limit, len(a)-at, len(b)-at)
	for n < limit && a[at+n] == b[at+n] {
		n++
	}
	return n
}

func (c *coder) readRuns(size int, base string) string {
	signed := make([]byte, 0, record.MaxSize) // It stays on the stack.
	for len(signed) < size && !c.bad {
		var repeated, own int
		number(c, &repeated, 1)
		number(c, &own, 1)
		if repeated > 0 {
			if len(signed)+repeated > len(base) {
				break
			}
			signed = append(signed, base[len(signed):][:repeated]...)
		}
		signed = append(signed, c.take(own)...)
	}
	c.bad = c.bad || len(signed) != size
	return string(signed)
}
