package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// A ShortName stands for a contact that its reader has had whole from elsewhere. It is not enough to ask a member
// anything, since a request is sealed with the member's key.
type ShortName uint32

const shortNameSize = 3

// MaxKnown is how many short names a Find may have.
const MaxKnown = 2 * MaxNames

// An Abridgement asks a lister for short names in place of most contacts.
type Abridgement struct {
	// Salt is drawn for each Find, so that no other lister can make up a contact with the same short name as a member.
	Salt uint32
	// Wanted is how many contacts the reply may have whole. None of them is among the Known.
	Wanted uint8
	Known  []ShortName
}

// Shorten returns the short name of c.
func (a *Abridgement) Shorten(c Contact) ShortName {
	input := binary.BigEndian.AppendUint32(make([]byte, 0, 4+contactSize6), a.Salt)
	input = binary.BigEndian.AppendUint64(append(input, c.Key[:]...), uint64(c.Position))
	ip := c.Addr.Addr().As16()
	sum := sha256.Sum256(binary.BigEndian.AppendUint16(append(input, ip[:]...), c.Addr.Port()))
	return ShortName(binary.BigEndian.Uint32(sum[:]) >> (32 - 8*shortNameSize))
}

// Fit cuts found down to a reply to m whose body takes at most room bytes. The first contacts stay whole. If m allows
// it, the rest become short names.
func (m *Find) Fit(found *Found, room int) {
	room -= EmptyFoundSize
	if m.Choice.Limit > 0 {
		room -= GroupSize
	}
	a := m.Abridged
	if a == nil {
		found.Contacts = Fit(found.Contacts, &room, ContactSize)
		return
	}
	room-- // The short names have a count.
	named := Fit(found.Contacts, &room, func(Contact) int { return shortNameSize })
	found.Contacts, found.Short = make([]Contact, 0, min(len(named), int(a.Wanted))), make([]ShortName, 0, len(named))
	for _, c := range named {
		short, extra := a.Shorten(c), ContactSize(c)-shortNameSize
		if len(found.Contacts) < int(a.Wanted) && extra <= room && !slices.Contains(a.Known, short) {
			found.Contacts, room = append(found.Contacts, c), room-extra
		} else {
			found.Short = append(found.Short, short)
		}
	}
}

func (m *Find) replySize() int {
	size, each := EmptyFoundSize, contactSize4
	if m.Choice.Limit > 0 {
		size += GroupSize
	}
	if m.IPv6 {
		each = contactSize6
	}
	switch {
	case m.Abridged != nil:
		return size + 1 + m.MostNames()*shortNameSize + int(m.Abridged.Wanted)*(each-shortNameSize)
	case m.Sample:
		return size + MaxSample*each
	}
	return MaxDatagram
}

func (c *coder) abridgement(a *Abridgement) {
	number(c, &a.Salt, 4)
	number(c, &a.Wanted, 1)
	list(c, &a.Known, (*coder).shortName)
	c.bad = c.bad || len(a.Known) > MaxKnown
}

func (c *coder) shortName(name *ShortName) { number(c, name, shortNameSize) }
