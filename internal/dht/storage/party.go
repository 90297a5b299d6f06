package storage

import (
	"cmp"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/snug"
)

// A party is what many copies have in common: their owner, and for salted ones their home and who pays for them.
type party struct {
	owner  record.Tag
	sender uint32
	home   record.Home
	// displaced is the size of their displaced versions, for which a stub has no room.
	displaced uint16
}

func partyOf(c *Copy) party {
	if c.Home == 0 {
		return party{owner: c.owner, displaced: c.displaced.size()}
	}
	return party{c.owner, c.Sender, c.Home, c.displaced.size()}
}

func (p party) compare(other party) int {
	return cmp.Or(cmp.Compare(p.owner, other.owner), cmp.Compare(p.sender, other.sender),
		cmp.Compare(p.home, other.home), cmp.Compare(p.displaced, other.displaced))
}

// parties gives a number to each party that has a stub. The zero value is empty.
type parties struct {
	// list and stubs have each party, and how many stubs name it, by its number.
	list  []party
	stubs []uint32
	// inOrder has the numbers that are in use, in order of party, and free has the others.
	inOrder snug.Pages[uint32]
	free    []uint32
}

func (ps *parties) len() int { return len(ps.list) - len(ps.free) }

func (ps *parties) seek(p party) (page, i int, found bool) {
	return ps.inOrder.Search(func(n *uint32) int { return ps.list[*n].compare(p) })
}

// take returns the number of p for one more stub.
func (ps *parties) take(p party) uint32 {
	page, i, found := ps.seek(p)
	if found {
		n := ps.inOrder.All[page][i]
		ps.stubs[n]++
		return n
	}
	if len(ps.free) == 0 {
		ps.free = append(ps.free, uint32(len(ps.list)))
		ps.list, ps.stubs = append(ps.list, party{}), append(ps.stubs, 0)
	}
	n := ps.free[len(ps.free)-1]
	ps.free, ps.list[n], ps.stubs[n] = ps.free[:len(ps.free)-1], p, 1
	ps.inOrder.Insert(page, i, n)
	return n
}

// release undoes one take.
func (ps *parties) release(n uint32) {
	ps.stubs[n]--
	if ps.stubs[n] == 0 {
		page, i, _ := ps.seek(ps.list[n])
		ps.inOrder.Remove(page, i, 1)
		ps.free = append(ps.free, n)
	}
}
