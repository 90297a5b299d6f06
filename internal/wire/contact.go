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

// ContactSize returns the bytes that a contact at addr takes in a message.
func ContactSize(addr netip.AddrPort) int { return idSize + addrSize(addr) }

const idSize = len(identity.Key{}) + 8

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
