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

// The sizes of a contact in each IP version.
const contactSize4, contactSize6 = 47, 59

// ContactSize returns the bytes that c takes in a message.
func ContactSize(c Contact) int { return len(c.Key) + 8 + addrSize(c.Addr) }

// Append appends v to b as messages carry it.
func (v *Contact) Append(b []byte) []byte {
	c := coder{buf: b}
	c.contact(v)
	return c.buf
}

// ParseContacts reads what a series of calls to Contact.Append wrote.
func ParseContacts(b []byte) ([]Contact, error) { return parseAll(b, (*coder).contact) }

func parseAll[T any](b []byte, item func(*coder, *T)) (items []T, err error) {
	for c := (coder{buf: b, reading: true}); len(c.buf) > 0; {
		var v T
		if item(&c, &v); c.bad {
			return nil, ErrMalformed
		}
		items = append(items, v)
	}
	return items, nil
}
