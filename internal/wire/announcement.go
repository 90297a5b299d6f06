package wire

import (
	"net/netip"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
)

// An Announcement is a peer's signed word that it serves at some addresses. It lapses
// unless the peer renews it, which it does by revealing the next link of a hash chain.
// Package membership says what makes one valid.
type Announcement struct {
	identity.ID
	// Addrs are by IP version. At least one is valid.
	Addrs [2]netip.AddrPort
	// Stamp is the peer's further work, if a raise of the difficulty has asked for any.
	Stamp identity.Stamp
	// Epoch dates the latest renewal, or the signature if there has been none.
	Epoch uint32
	// Renewals counts those since the signature, and Link is the last that was revealed.
	Renewals  uint8
	Link      Link
	Signature identity.Signature
}

// A Link is one step of a hash chain.
type Link [16]byte

// A Renewal is all that has changed in an announcement, for those who have an earlier form of it.
type Renewal struct {
	Position keyspace.Point
	Link     Link
}

// RenewalSize is the bytes that a Renewal takes in a message.
const RenewalSize = 8 + len(Link{})

// maxAnnouncementSize is that of one with both addresses and a stamp.
const maxAnnouncementSize = 158

// Size returns the bytes that a takes in a message.
func (a *Announcement) Size() int {
	size := len(a.Key) + 8 + 1 + 4 + 1 + len(a.Link) + len(a.Signature)
	if a.Stamp != 0 {
		size += identity.StampSize
	}
	for _, addr := range a.Addrs {
		if addr.IsValid() {
			size += addrSize(addr)
		}
	}
	return size
}

// Append appends a to b as messages carry it.
func (a *Announcement) Append(b []byte) []byte {
	c := coder{buf: b}
	c.announcement(a)
	return c.buf
}

// ParseAnnouncements reads what a series of calls to Announcement.Append wrote.
func ParseAnnouncements(b []byte) ([]Announcement, error) { return parseAll(b, (*coder).announcement) }

func (c *coder) announcement(a *Announcement) {
	c.id(&a.ID)
	has := [2]bool{a.Addrs[IPv4].IsValid(), a.Addrs[IPv6].IsValid()}
	stamped := a.Stamp != 0
	c.flags(&has[IPv4], &has[IPv6], &stamped)
	for v := range a.Addrs {
		if has[v] {
			c.addr(&a.Addrs[v])
			c.bad = c.bad || IPOf(a.Addrs[v]) != IP(v)
		}
	}
	c.bad = c.bad || has == [2]bool{}
	if stamped {
		number(c, &a.Stamp, identity.StampSize)
	}
	number(c, &a.Epoch, 4)
	number(c, &a.Renewals, 1)
	c.bytes(a.Link[:])
	c.bytes(a.Signature[:])
}

func (c *coder) renewal(r *Renewal) {
	number(c, &r.Position, 8)
	c.bytes(r.Link[:])
}
