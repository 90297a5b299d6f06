package storage

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// ranking is how many glances it costs to weigh one copy for a page.
const ranking = 2

// pageOf fills an empty page with live copies, and reports whether there are more.
//
// Half of a first page goes to those held longest, whom no latecomer can displace. The rest is a lottery by rank, which differs
// from reader to reader and which no owner can choose. One source may win a third of the lottery, and more only if places are left.
// The owners whose source is not known count as one, so a subnet that sends its records by way of others wins two thirds at most.
//
// A rank that owners cannot choose has no index, so this goes through all copies. It looks at the records of only a few.
func (s *Store) pageOf(page []*Copy, now time.Time, p wire.Page, copies []Copy) (_ []*Copy, more bool) {
	s.glances += ranking * uint64(len(copies))
	var room [3][wire.MaxLimit + wire.MaxSpares + 1]ranked // The lists stay on the stack.
	var seniors, drawn shortlist
	lowest := shortlist(room[0][: 0 : p.Limit+1])
	if p.After == 0 {
		seniors, drawn = room[1][:0:p.Seniors()], room[2][:0:p.Limit-p.Seniors()]
	}
	for i := range copies {
		if c := (ranked{&copies[i], uint64(copies[i].Since)}); seniors.wants(c) && c.Record.Live(now) {
			seniors = seniors.add(c)
		}
	}
	for i := range copies {
		c := ranked{&copies[i], p.Rank(copies[i].owner)}
		if lowest.wants(c) && c.by > p.After && c.Record.Live(now) {
			lowest = lowest.add(c)
		}
		if !drawn.wants(c) {
			continue
		}
		switch worst, full := drawn.lastFrom(c.Source, max(cap(drawn)/3, 1)); {
		case full && drawn[worst].by <= c.by, seniors.has(c.Copy), !c.Record.Live(now):
		case full:
			drawn = slices.Delete(drawn, worst, worst+1).add(c)
		default:
			drawn = drawn.add(c)
		}
	}
	for _, best := range []shortlist{seniors, drawn, lowest} {
		for _, c := range best {
			if len(page) < p.Limit {
				page = include(page, c.Copy)
			}
		}
	}
	return page, len(lowest) > p.Limit
}

// withSpares adds the next owners by rank to a first page. Any owner may be the first to leave while the page is cached.
func (s *Store) withSpares(page []*Copy, now time.Time, p wire.Page, copies []Copy) []*Copy {
	lowest, _ := s.pageOf(nil, now, wire.Page{Limit: p.Limit + wire.MaxSpares, Salt: p.Salt, After: 1}, copies)
	for _, c := range lowest {
		if len(page) < p.Limit+wire.MaxSpares {
			page = include(page, c)
		}
	}
	return page
}

// Oldest returns up to n copies at point, live or not, of those first held at or after from. The one held longest comes first.
func (s *Store) Oldest(point keyspace.Point, from int64, n int) []Copy {
	return s.oldest(point, n, func(c *Copy) bool { return c.Since >= from })
}

// OldestRepaired is Oldest without the copies that are over. Repair leaves those out, so a newcomer has none of them.
func (s *Store) OldestRepaired(now time.Time, point keyspace.Point, from int64, n int) []Copy {
	over := (&View{Clock: now}).over()
	return s.oldest(point, n, func(c *Copy) bool { return c.Since >= from && c.Until > over })
}

func (s *Store) oldest(point keyspace.Point, n int, counts func(*Copy) bool) (copies []Copy) {
	oldest, all := make(shortlist, 0, max(n, 0)), s.At(point)
	s.glances += uint64(len(all))
	for i := range all {
		if c := (ranked{&all[i], uint64(all[i].Since)}); counts(c.Copy) && oldest.wants(c) {
			oldest = oldest.add(c)
		}
	}
	for _, c := range oldest {
		copies = append(copies, *c.Copy)
	}
	return copies
}

type ranked struct {
	*Copy
	by uint64
}

// A shortlist keeps the lowest of what is added, in order, and as many as its capacity. The earlier wins a tie.
type shortlist []ranked

func (l shortlist) wants(c ranked) bool {
	return len(l) < cap(l) || len(l) > 0 && c.by < l[len(l)-1].by
}

// add takes a copy that l wants.
func (l shortlist) add(c ranked) shortlist {
	l = l[:min(len(l)+1, cap(l))]
	i := len(l) - 1
	for ; i > 0 && c.by < l[i-1].by; i-- {
		l[i] = l[i-1]
	}
	l[i] = c
	return l
}

func (l shortlist) has(c *Copy) bool {
	return slices.ContainsFunc(l, func(listed ranked) bool { return listed.Copy == c })
}

// lastFrom returns where the nth copy from a source is, if l has so many.
func (l shortlist) lastFrom(source uint32, n int) (i int, ok bool) {
	for i := range l {
		if sameSubnet(l[i].Source, source) {
			if n--; n == 0 {
				return i, true
			}
		}
	}
	return 0, false
}
