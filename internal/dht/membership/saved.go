package membership

import (
	"slices"
	"strconv"
	"strings"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// The keys of the entries on disk. That of the old contacts is from the first release, which kept nothing else.
const (
	oldKey     = "table"
	sizeKey    = "size"
	membersKey = "members"
)

// Entries returns all that is worth having after a restart: the lists, so that silence
// cannot shrink them, and the address book.
func (b *Book) Entries() []disk.Entry {
	m := b.members
	if m.size == 0 {
		return nil // It has learned nothing, and must not write that over what it knew.
	}
	var old, members []byte
	for _, c := range slices.Concat(b.old, b.sample(b.seeds, max(bookSize/4-m.Zone.Len(), 0))) {
		old = c.Append(old)
	}
	for _, r := range []*Roster{&m.Lapsed, &m.Column.Roster, &m.Zone.Roster} {
		for e := range r.In(keyspace.All) {
			a := e.Announcement()
			members = a.Append(members)
		}
	}
	size := strconv.Itoa(int(m.size))
	if b.settled {
		size += introduced
	}
	return []disk.Entry{
		{Shelf: disk.Peers, Key: membersKey, Value: string(members)},
		{Shelf: disk.Peers, Key: sizeKey, Value: size},
		{Shelf: disk.Peers, Key: oldKey, Value: string(old)},
	}
}

const introduced = " introduced"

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
	announcements, err := wire.ParseAnnouncements([]byte(saved[membersKey]))
	if err != nil {
		return err
	}
	b.settled = settled
	b.members.resize(float64(size))
	for _, a := range announcements {
		b.members.put(a)
	}
	b.keep(b.members.sweep())
	return nil
}

// Assume gives a peer the lists that it would have some time after joining a network of the given
// size. They must be those of ShapeFor(size). It is for simulations.
func (j *Joiner) Assume(size float64, zone, column Roster) {
	m := j.members
	m.resize(size)
	m.Zone.Roster, m.Column.Roster = zone, column
	m.Zone.passes, m.Column.passes = FullPasses, FullPasses
	m.passed(&m.Zone)
	j.joined, j.book.settled = true, true
}
