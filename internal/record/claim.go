package record

import (
	"slices"
	"time"
)

// A Writer is one of those on an owner's machine who have a say under a key.
type Writer uint8

// The writers. Their numbers are in records.
const (
	// Everyone is the writer of the user's withdrawal, which ends all claims that were made before it.
	Everyone Writer = iota
	User
	Router
	Tracker
	// Share speaks for the shared folders.
	Share
	// Visitors has a few clients of a public tracker. Its addresses are theirs, and not the owner's.
	Visitors

	Writers = iota // how many there are
)

// A Claim is all that one writer has last asked for. A record has at most one for each writer, so
// an owner that has lost its disk can read from the record what it was to do. Readers use only the addresses.
type Claim struct {
	Writer Writer
	// Edit orders the claims under a key. It is about the time of asking, in Unix milliseconds.
	Edit uint64
	// Lifetime is set for a claim that is renewed until it is replaced, and Until for one that runs out.
	// A claim with neither has ended.
	Lifetime time.Duration
	Until    time.Time
	// Addresses are templates, as [IPs.Fill] takes them.
	Addresses [][]byte
}

// Ended reports whether c offers nothing, whatever the time.
func (c Claim) Ended() bool { return c.Lifetime == 0 && c.Until.IsZero() }

// A claim begins with a byte that has its writer in the upper half, and in the lower one of these.
const (
	ended = iota
	renewed
	lapsing
)

// An address is written without the end that it shares with the one before it in its claim, which for a libp2p host
// is most of it. maxExpanded bounds what the addresses of one record come to when that is undone.
const maxExpanded = 4 * MaxSize

// Claims returns r's claims, in order of writer.
func (r Record) Claims() (claims []Claim) {
	if r.IsPlain() {
		return []Claim{r.plainClaim()}
	}
	for in := (claimReader{rest: r.body()[r.claimsAt():]}); in.rest != ""; {
		claims = append(claims, in.claim(true))
	}
	return claims
}

// Edits has the Edit of each writer's claim, or 0 if there is none.
type Edits [Writers]uint64

// Edits returns those of r's claims.
func (r Record) Edits() (edits Edits) {
	for _, c := range r.Claims() {
		edits[c.Writer] = c.Edit
	}
	return edits
}

// Cover reports whether each of other is one of e, or is replaced or withdrawn by one.
func (e Edits) Cover(other Edits) bool {
	for writer, edit := range other {
		if edit > max(e[writer], e[Everyone]) {
			return false
		}
	}
	return true
}

// Displaces returns those of other versions that have a writer's latest claim, where r does not cover that.
// Under a name, a newer IPNS record counts as the later claim. There is at most one for each writer.
// Zero records are passed over.
func (r Record) Displaces(others ...Record) (displaced []Record) {
	if newer := r.newerName(others); !newer.IsZero() {
		return []Record{newer}
	}
	latest, from := r.Edits(), [Writers]Record{}
	for _, other := range others {
		if other.IsZero() || other == r {
			continue
		}
		for writer, edit := range other.Edits() {
			if edit > latest[writer] {
				latest[writer], from[writer] = edit, other
			}
		}
	}
	for writer, other := range from {
		stands := Writer(writer) == Everyone || latest[writer] > latest[Everyone]
		if !other.IsZero() && stands && !slices.Contains(displaced, other) {
			displaced = append(displaced, other)
		}
	}
	return displaced
}

func appendClaim(b []byte, c Claim) []byte {
	switch head := byte(c.Writer) << 4; {
	case c.Ended():
		return appendNumber(append(b, head+ended), c.Edit, timeSize)
	case c.Lifetime > 0:
		b = appendNumber(append(b, head|renewed), c.Edit, timeSize)
		b = appendNumber(b, uint64(c.Lifetime.Milliseconds()), timeSize)
	default:
		b = appendNumber(append(b, head|lapsing), c.Edit, timeSize)
		b = appendNumber(b, Millis(c.Until), timeSize)
	}
	b = append(b, byte(len(c.Addresses)))
	var last []byte
	for _, a := range c.Addresses {
		shared := sharedEnd(a, last)
		b = append(append(b, byte(len(a)-shared), byte(shared)), a[:len(a)-shared]...)
		last = a
	}
	return b
}

func sharedEnd(a, b []byte) (n int) {
	for n < min(len(a), len(b)) && a[len(a)-1-n] == b[len(b)-1-n] {
		n++
	}
	return n
}

func wellFormedClaims(claims string) bool {
	in, next := claimReader{rest: claims}, Everyone
	for in.rest != "" {
		c := in.claim(false)
		if c.Writer < next || c.Writer >= Writers || c.Edit > maxEdit {
			return false
		}
		next = c.Writer + 1
	}
	return !in.bad && in.expanded <= maxExpanded
}

// A claimReader goes on harmlessly after an error, and remembers.
type claimReader struct {
	rest     string
	expanded int
	bad      bool
}

func (in *claimReader) take(n int) (taken string) {
	if n > len(in.rest) {
		in.rest, in.bad = "", true
		return ""
	}
	taken, in.rest = in.rest[:n], in.rest[n:]
	return taken
}

func (in *claimReader) number(size int) uint64 { return number(in.take(size)) }

// claim reads one. Without its addresses that takes no memory.
func (in *claimReader) claim(withAddresses bool) Claim {
	head := in.number(1)
	c := Claim{Writer: Writer(head >> 4), Edit: in.number(timeSize)}
	term := head & 0xf
	if term == ended {
		return c
	}
	millis := in.number(timeSize)
	if term == renewed {
		c.Lifetime = time.Duration(millis) * time.Millisecond
	} else {
		c.Until = time.UnixMilli(int64(millis))
	}
	isOffer := term <= lapsing && c.Writer != Everyone
	hasTime := millis > 0 && millis <= maxEdit
	in.bad = in.bad || !isOffer || !hasTime

	var last []byte
	lastSize := 0
	for range in.number(1) {
		own, shared := int(in.number(1)), int(in.number(1))
		start := in.take(own)
		if shared > lastSize || own+shared == 0 || own+shared > maxAddress {
			in.rest, in.bad = "", true
			break
		}
		lastSize = own + shared
		in.expanded += lastSize
		if withAddresses {
			last = slices.Concat([]byte(start), last[len(last)-shared:])
			c.Addresses = append(c.Addresses, last)
		}
	}
	return c
}
