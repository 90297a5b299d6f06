package lanternway

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/lanternway/lanternway/internal/peer"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A cursor is how far a caller has read through the owners of a key. The first
// page is a mix of them, and the later ones go through all in order of tag, so
// the cursor remembers those of the first page until it has passed them.
type cursor struct {
	from record.Tag // 0 before the first page
	skip []record.Tag
	done bool
}

const tagSize = 8

func parseCursor(s string) (c cursor, err error) {
	if s == "" {
		return c, nil
	}
	b, err := base64.RawURLEncoding.DecodeString(s)
	if err != nil || len(b) == 0 || len(b)%tagSize != 0 || len(b) > tagSize*(1+wire.MaxLimit) {
		return c, invalid(errors.New("the cursor is not one that a lookup returned"))
	}
	c.from = record.Tag(binary.BigEndian.Uint64(b))
	for tag := range slices.Chunk(b[tagSize:], tagSize) {
		c.skip = append(c.skip, record.Tag(binary.BigEndian.Uint64(tag)))
	}
	return c, nil
}

func (c *cursor) String() string {
	if c.done {
		return ""
	}
	b := binary.BigEndian.AppendUint64(nil, uint64(c.from))
	for _, tag := range c.skip {
		b = binary.BigEndian.AppendUint64(b, uint64(tag))
	}
	return base64.RawURLEncoding.EncodeToString(b)
}

// query asks for the next page, long enough to hold want records that are new.
func (c *cursor) query(key record.Key, want int, q Query) peer.Query {
	limit := min(want+len(c.skip), wire.MaxLimit)
	return peer.Query{Key: key, Limit: limit, From: c.from, Early: q.Early != nil, Explain: q.Explain}
}

func (c *cursor) skips(r record.Record) bool { return slices.Contains(c.skip, tagOf(r)) }

// advance returns up to want records of page that are new, and moves past them.
func (c *cursor) advance(page peer.Result, want int) []record.Record {
	records, next := slices.DeleteFunc(page.Records, c.skips), page.Next
	if c.from == 0 {
		c.skip = nil
		for _, r := range records {
			c.skip = append(c.skip, tagOf(r))
		}
	} else if len(records) > want {
		slices.SortFunc(records, func(a, b record.Record) int { return cmp.Compare(tagOf(a), tagOf(b)) })
		records, next = records[:want], tagOf(records[want])
	}
	c.from, c.done = next, next == 0
	c.skip = slices.DeleteFunc(c.skip, func(tag record.Tag) bool { return tag < next })
	return records
}

func tagOf(r record.Record) record.Tag { return record.TagOf(r.Owner()) }
