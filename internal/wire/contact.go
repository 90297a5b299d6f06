package wire

import (
	"net/netip"

	"github.com/lanternway/lanternway/internal/identity"
)

// A Contact is what it takes to ask a peer something.
type Contact struct {
	identity.ID
	Addr netip.AddrPort
}

// An IP is a version of the Internet Protocol.
type IP uint8

// The versions, which serve as indexes.
const (
	IPv4 IP = iota
	IPv6
)

// IPOf returns the version of addr.
func IPOf(addr netip.AddrPort) IP {
	if addr.Addr().Is4() {
		return IPv4
	}
	return IPv6
}

// Other returns the version that v is not.
func (v IP) Other() IP { return 1 - v }

// A Lead is a contact as one peer recommends it to another.
type Lead struct {
	Contact
	// Crowd is how densely peers stand around the contact, from 1 up to Packed. An ID
	// counts for the room that it has, so a crowd counts for no more than the space
	// that it stands in.
	Crowd uint8
}

// Usual is the Crowd that the network's size explains: the contact, and one more
// within a peer's share of the key space. Packed is that of a contact among too
// many to count. Honest peers reach it once in a thousand.
const Usual, Packed = 2, 8

// LeadSize returns the bytes that l takes in a message.
func LeadSize(l Lead) int { return leadSize + addrSize(l.Addr) }

// leadSize leaves out the address.
const leadSize = len(identity.Key{}) + 8 + 1

// Append appends v to b as messages carry it.
func (v *Contact) Append(b []byte) []byte {
	c := coder{buf: b}
	c.contact(v)
	return c.buf
}

// ParseContacts reads what a series of calls to Contact.Append wrote.
func ParseContacts(b []byte) (contacts []Contact, err error) {
	for c := (coder{buf: b, reading: true}); len(c.buf) > 0; {
		var v Contact
		if c.contact(&v); c.bad {
			return nil, ErrMalformed
		}
		contacts = append(contacts, v)
	}
	return contacts, nil
}
