package membership

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// The keys of the entries on disk. That of the old contacts is from the first release, which kept nothing else.
const (
	oldKey  = "table"
	sizeKey = "size"
	// The lists are written in numbered pages. pagesKey has how many, since earlier and longer lists may have left more.
	pagesKey = "pages"
	// passesKey has how many passes both lists had had.
	passesKey = "passes"
	// trimmedKey says whether the zone's list was a client's part of it.
	trimmedKey = "trimmed"
	// waitedKey has for how many seconds the peer has waited to be introduced.
	waitedKey = "waited"
	// linksKey has the sizes in the last maxLinks links with which the peer has been introduced.
	linksKey, maxLinks = "links", 8
	// usualKey has the network's usual size, and ebbKey for how many seconds it has been far below that.
	usualKey, ebbKey = "usual", "ebb"
)

// pageSize is about how many bytes a page has. Small pages keep down the memory that it takes to write and read them.
const pageSize = 32_000

const pagePrefix = "members "

func pageKey(n int) string { return pagePrefix + strconv.Itoa(n) }

// IsPage reports whether an entry is a page of the lists, and so has nothing but announcements.
func IsPage(e disk.Entry) bool { return e.Shelf == disk.Peers && strings.HasPrefix(e.Key, pagePrefix) }

// Entries returns all that is worth having after a restart: the lists, so that silence
// cannot shrink them, and the address book.
func (b *Book) Entries() []disk.Entry {
	m := b.members
	if m.size == 0 {
		return nil // It has learned nothing, and must not write that over what it knew.
	}
	var old, page []byte
	var entries []disk.Entry
	turnPage := func() {
		entries, page = append(entries, disk.Entry{Shelf: disk.Peers, Key: pageKey(len(entries)), Value: string(page)}), page[:0]
	}
	for _, c := range slices.Concat(b.old, b.unlistedSeeds(), m.spread(bookSize/4)) {
		old = c.Append(old)
	}
	rosters := []*Roster{&m.Lapsed, &m.Column.Roster, &m.Zone.Roster}
	if b.LastLife {
		rosters = nil
	}
	for _, r := range rosters {
		for e := range r.In(keyspace.All) {
			a := e.Announcement()
			if page = a.Append(page); len(page) >= pageSize {
				turnPage()
			}
		}
	}
	turnPage()
	size, waited := strconv.Itoa(int(m.size)), ""
	if !b.settled {
		waited = strconv.Itoa(int(b.waited().Seconds()))
	} else if !slices.Contains(b.links, b.link()) {
		b.links = append(b.links[max(len(b.links)-maxLinks+1, 0):], b.link())
	}
	if len(b.links) > 0 {
		size += introduced
	}
	return append(entries,
		disk.Entry{Shelf: disk.Peers, Key: pagesKey, Value: strconv.Itoa(len(entries))},
		disk.Entry{Shelf: disk.Peers, Key: passesKey, Value: strconv.Itoa(m.passes())},
		disk.Entry{Shelf: disk.Peers, Key: trimmedKey, Value: strconv.FormatBool(m.trimmed)},
		disk.Entry{Shelf: disk.Peers, Key: sizeKey, Value: size},
		disk.Entry{Shelf: disk.Peers, Key: waitedKey, Value: waited},
		disk.Entry{Shelf: disk.Peers, Key: linksKey, Value: strings.Join(b.links, " ")},
		disk.Entry{Shelf: disk.Peers, Key: usualKey, Value: strconv.FormatFloat(m.ebb.usual, 'f', 2, 64)},
		disk.Entry{Shelf: disk.Peers, Key: ebbKey, Value: strconv.Itoa(int(m.ebb.lasted.Seconds()))},
		disk.Entry{Shelf: disk.Peers, Key: oldKey, Value: string(old)},
	)
}

// unlistedSeeds returns the seeds that stand in for a list which has yet to fill. A seed that a complete list lacks
// is a client. Its NAT keeps out a peer that comes back later or elsewhere, so calling it would only delay the start.
func (b *Book) unlistedSeeds() []wire.Contact {
	if b.members.complete {
		return nil
	}
	return b.sample(b.seeds, max(bookSize/4-b.members.Zone.Len(), 0))
}

// spread returns up to n members from all over the zone. They are for a release that reads only the old contacts.
func (m *Members) spread(n int) (contacts []wire.Contact) {
	n = min(n, m.Zone.Len())
	for i := range n {
		if c, usable := m.Contact(m.Zone.Nth(i * m.Zone.Len() / n)); usable && c.Key != m.env.Self.Key {
			contacts = append(contacts, c)
		}
	}
	return contacts
}

const introduced = " introduced"

// link tells the peer's link from others, by its size.
func (b *Book) link() string { return strconv.Itoa(int(b.linked)) }

// Restore takes what Entries returned in an earlier life, by key. The announcements were
// verified before they were written.
func (b *Book) Restore(saved map[string]string) (err error) {
	if b.old, err = wire.ParseContacts([]byte(saved[oldKey])); err != nil || saved[sizeKey] == "" {
		return err
	}
	text, settled := strings.CutSuffix(saved[sizeKey], introduced)
	size, err := strconv.Atoi(text)
	if err != nil {
		return err
	}
	pages, err := strconv.Atoi(cmp.Or(saved[pagesKey], "0"))
	if err != nil {
		return err
	}
	var members []Entry
	for n := range pages {
		announcements, err := wire.ParseAnnouncements([]byte(saved[pageKey(n)]))
		if err != nil {
			return err
		}
		for _, a := range announcements {
			members = append(members, entryOf(a))
		}
	}
	waited, _ := strconv.Atoi(saved[waitedKey]) // Without it the wait begins again.
	b.links, b.waitedBefore = strings.Fields(saved[linksKey]), time.Duration(waited)*time.Second
	// After a long absence, Sybils may be all that is left of those whom the peer knew. If a link was made by then, the peer goes by
	// that like a newcomer. One from before tells it no more than its own lists do, and the network may have shrunk since either.
	counted := b.counted
	if counted.IsZero() || counted.After(b.env.Now()) {
		counted = b.env.Now()
	}
	away := !slices.ContainsFunc(members, func(e Entry) bool { return e.Live(counted.Add(-lapsedFor)) })
	newLink := b.linked >= leastExpected && !slices.Contains(b.links, b.link()) && b.inviter != b.env.Self.Key
	outOfTouch := away || saved[waitedKey] != ""
	if outOfTouch && len(b.links) > 0 && newLink {
		settled = false
	}
	b.settled, b.returned = settled, settled
	usual, _ := strconv.ParseFloat(cmp.Or(saved[usualKey], text), 64)
	lasted, _ := strconv.Atoi(saved[ebbKey])
	b.members.ebb = ebb{usual, time.Duration(lasted) * time.Second}
	b.members.resize(float64(size))
	if shape := b.members.shape; saved[trimmedKey] == "true" && shape.ZoneBits >= trimFrom {
		b.members.reshape(shape, true)
	}
	b.members.fill(members)
	b.old = slices.DeleteFunc(b.old, func(c wire.Contact) bool {
		e, listed := b.members.Zone.Get(c.Position)
		return listed && e.ID() == c.ID
	})
	b.keep(b.members.sweep())
	passes, _ := strconv.Atoi(saved[passesKey]) // Without it the lists are compared afresh.
	b.members.Zone.passes, b.members.Column.passes = passes, passes
	return nil
}

// Inherit returns the entries to keep of those that another identity has saved: some of the members that it knew, as
// old contacts, and its clients. What cannot be read is left out.
func (b *Book) Inherit(saved map[string]string, from identity.Key) []disk.Entry {
	earlier, _ := wire.ParseContacts([]byte(saved[oldKey]))
	pages, _ := strconv.Atoi(saved[pagesKey])
	for n := range min(pages, len(saved)) {
		announcements, _ := wire.ParseAnnouncements([]byte(saved[pageKey(n)]))
		for _, a := range env.Draw(b.env.Rand, announcements, bookSize) {
			e := entryOf(a)
			for _, addr := range e.Addrs() {
				if c := (wire.Contact{ID: e.ID(), Addr: addr}); addr.IsValid() && !slices.Contains(earlier, c) {
					earlier = append(earlier, c)
				}
			}
		}
	}
	earlier = slices.DeleteFunc(earlier, func(c wire.Contact) bool { return c.Key == from || c.Key == b.env.Self.Key })
	var old []byte
	for _, c := range b.sample(earlier, bookSize) {
		old = c.Append(old)
	}
	return slices.DeleteFunc([]disk.Entry{
		{Shelf: disk.Peers, Key: oldKey, Value: string(old)},
		{Shelf: disk.Peers, Key: clientsKey, Value: saved[clientsKey]},
	}, func(e disk.Entry) bool { return e.Value == "" })
}

// fill makes both lists at once. Putting the members in one by one would copy a leaf for each,
// and leave the lists scattered over a heap several times their size.
func (m *Members) fill(members []Entry) {
	slices.SortFunc(members, func(a, b Entry) int { return cmp.Or(cmp.Compare(a.Position, b.Position), cmp.Compare(b.date, a.date)) })
	members = slices.CompactFunc(members, func(a, b Entry) bool { return a.Position == b.Position })
	those := func(belongs func(keyspace.Point) bool) []Entry {
		return slices.DeleteFunc(slices.Clone(members), func(e Entry) bool { return !belongs(e.Position) })
	}
	m.Zone.Roster = rosterOf(m.Zone.root, those(m.Zone.within.Has))
	m.Column.Roster = rosterOf(m.Column.root, those(m.inColumn))
}

// Assume gives a peer the lists that it would have some time after joining a network of the given
// size. They must be those of ShapeFor(size). It is for simulations.
func (j *Joiner) Assume(size float64, zone, column Roster) {
	m := j.members
	m.resize(size)
	m.Zone.Roster, m.Column.Roster, m.since = zone, column, time.Time{}
	m.Zone.passes, m.Column.passes = FullPasses, FullPasses
	m.passed(&m.Zone)
	j.joined, j.book.settled = true, true
}
