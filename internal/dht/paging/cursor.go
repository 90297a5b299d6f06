package paging

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A cursor is how far a caller has read through the owners of a key. The first page is a
// mix of them, and the later ones go through all in order of rank, so the cursor
// remembers those of the first page until it has passed them.
type cursor struct {
	from query.Cursor // zero before the first page
	skip []record.Tag
	done bool
}

// A cursor is written as a salt, a rank, and the tags to skip. One more byte says that the walk has gaps.
const saltSize, tagSize = 4, 8

func parseCursor(s string) (c cursor, err error) {
	if s == "" {
		return c, nil
	}
	b, err := base64.RawURLEncoding.DecodeString(s)
	gaps := len(b)%tagSize == saltSize+1
	if gaps {
		b = b[:len(b)-1]
	}
	if err != nil || len(b) < saltSize+tagSize || len(b)%tagSize != saltSize || len(b) > saltSize+tagSize*(1+wire.MaxLimit) {
		return c, errors.New("the cursor is not one that a lookup returned")
	}
	c.from = query.Cursor{Salt: binary.BigEndian.Uint32(b), After: binary.BigEndian.Uint64(b[saltSize:]), Gaps: gaps}
	for tag := range slices.Chunk(b[saltSize+tagSize:], tagSize) {
		c.skip = append(c.skip, record.Tag(binary.BigEndian.Uint64(tag)))
	}
	return c, nil
}

func (c *cursor) String() string {
	if c.done {
		return ""
	}
	b := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, c.from.Salt), c.from.After)
	for _, tag := range c.skip {
		b = binary.BigEndian.AppendUint64(b, uint64(tag))
	}
	if c.from.Gaps {
		b = append(b, 1)
	}
	return base64.RawURLEncoding.EncodeToString(b)
}

// query asks for the next page, long enough to hold want records that are new.
func (c *cursor) query(key record.Key, want int, q Request) query.Query {
	limit := min(want+len(c.skip), wire.MaxLimit)
	return query.Query{
		Key: key, Limit: limit, From: c.from, MaySpotCheck: q.MaySpotCheck,
		Early: q.Early, Explain: q.Explain, Online: q.Online, Enough: q.Enough, Watched: q.Watched,
	}
}

func (c *cursor) skips(r record.Record) bool { return slices.Contains(c.skip, tagOf(r)) }

// advance returns up to want records of page that are new, and moves past them.
func (c *cursor) advance(page query.Answer, want int) []record.Record {
	records, next := slices.DeleteFunc(page.Records, c.skips), page.Next
	if c.stays(page, records[:min(len(records), want)]) {
		return records[:min(len(records), want)]
	}
	if c.from.After == 0 {
		c.skip = nil
		for _, r := range records {
			c.skip = append(c.skip, tagOf(r))
		}
	} else if len(records) > want {
		records, next.Salt, next.After = records[:want], c.from.Salt, rankOf(c.from, tagOf(records[want-1]))
	}
	if c.done = next.After == 0; c.done {
		next = query.Cursor{Salt: c.from.Salt, After: math.MaxUint64}
	}
	c.from = next
	c.skip = slices.DeleteFunc(c.skip, func(tag record.Tag) bool { return rankOf(next, tag) <= next.After })
	return records
}

// stays takes a last page that its home could not vouch for. If the cursor has room to skip the records that are
// returned, it stays where it is and reports so. The walk can then go on without a gap once the holders are back.
func (c *cursor) stays(page query.Answer, returned []record.Record) bool {
	firstGap := page.Unsure && page.Next.Gaps && !c.from.Gaps
	if !firstGap || len(c.skip)+len(returned) >= wire.MaxLimit {
		return false
	}
	for _, r := range returned {
		c.skip = append(c.skip, tagOf(r))
	}
	return true
}

// reopen takes the records that a call has gathered since the cursor was at start, and those that are left of them. The
// others have expired while it waited, and their owners may have renewed them. So the cursor goes back to before those, though
// not beyond start. It returns the records that the cursor has then passed or can skip. The rest will come again.
func (c *cursor) reopen(start cursor, had, left []record.Record) []record.Record {
	if len(left) == len(had) {
		return left
	}
	for _, r := range had {
		if !hasOwner(left, r) {
			c.from.After, c.done = max(min(c.from.After, rankOf(c.from, tagOf(r))-1), start.from.After, 1), false
		}
	}
	passed := func(tag record.Tag) bool { return rankOf(c.from, tag) <= c.from.After }
	c.skip = slices.DeleteFunc(slices.Clone(start.skip), passed)
	var kept []record.Record
	for _, r := range left {
		switch {
		case passed(tagOf(r)):
			kept = append(kept, r)
		case len(c.skip) < wire.MaxLimit:
			kept, c.skip = append(kept, r), append(c.skip, tagOf(r))
		}
	}
	return kept
}

func rankOf(at query.Cursor, owner record.Tag) uint64 { return wire.Page{Salt: at.Salt}.Rank(owner) }

func tagOf(r record.Record) record.Tag { return record.TagOf(r.Owner()) }
