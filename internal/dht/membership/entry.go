package membership

import (
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// An Entry is one member in a Roster. Only what scans need is decoded.
type Entry struct {
	head
	renewal, body string
}

// A head is all that gossip needs to know of a member, unless its partner lacks it.
type head struct {
	Position keyspace.Point
	date     unix
}

// An entry's renewal is how many there have been, and the last link. Its body has the other fields.
const (
	renewalSize = 1 + len(wire.Link{})

	ipv4At      = len(identity.Key{})
	ipv6At      = ipv4At + 4 + 2
	signatureAt = ipv6At + 16 + 2
	stampAt     = signatureAt + len(identity.Signature{})
	bodySize    = stampAt + identity.StampSize
)

// ID returns who the member is.
func (e Entry) ID() (id identity.ID) {
	copy(id.Key[:], e.body)
	id.Position = e.Position
	return id
}

// Addrs returns where the member serves, by IP version.
func (e Entry) Addrs() [2]netip.AddrPort {
	return [2]netip.AddrPort{addrOf(e.body[ipv4At:ipv6At]), addrOf(e.body[ipv6At:signatureAt])}
}

// Announcement returns the entry as it travels.
func (e Entry) Announcement() wire.Announcement {
	a := wire.Announcement{ID: e.ID(), Addrs: e.Addrs(), Epoch: EpochAt(e.Position, e.date.time()), Renewals: e.renewals(), Link: e.link()}
	copy(a.Signature[:], e.body[signatureAt:])
	for _, b := range []byte(e.body[stampAt:]) {
		a.Stamp = a.Stamp<<8 | identity.Stamp(b)
	}
	return a
}

// Date returns when the announcement was last renewed.
func (e Entry) Date() time.Time { return e.date.time() }

// Live reports whether the member's announcement is still good.
func (e Entry) Live(now time.Time) bool { return e.date > lapsedBy(now) }

// Overdue reports whether the member's next renewal should have come by now. Nearly always it has then left.
func (e Entry) Overdue(now time.Time) bool { return now.Sub(e.date.time()) > RenewalPeriod+spreadTime }

// lapsedBy returns the latest date of an announcement that has lapsed by now.
func lapsedBy(now time.Time) unix { return unixOf(now) - unix(Lifetime/time.Second) }

func (e Entry) renewals() uint8 { return e.renewal[0] }

func (e Entry) link() (link wire.Link) {
	copy(link[:], e.renewal[1:])
	return link
}

// renewed returns e with the date and the link of a, which is e's announcement after some renewals.
func (e Entry) renewed(a wire.Announcement) Entry {
	return Entry{head{a.Position, dateOf(a.Position, a.Epoch)}, string([]byte{a.Renewals}) + string(a.Link[:]), e.body}
}

func entryOf(a wire.Announcement) Entry {
	var body [bodySize]byte
	copy(body[:], a.Key[:])
	putAddr(body[ipv4At:ipv6At], a.Addrs[wire.IPv4])
	putAddr(body[ipv6At:signatureAt], a.Addrs[wire.IPv6])
	copy(body[signatureAt:], a.Signature[:])
	copy(body[stampAt:], binary.BigEndian.AppendUint64(nil, uint64(a.Stamp))[8-identity.StampSize:])
	return Entry{body: string(body[:])}.renewed(a)
}

// putAddr writes an IP address and a port. No address is all zeros.
func putAddr(field []byte, addr netip.AddrPort) {
	if addr.IsValid() {
		ip := addr.Addr().As16()
		copy(field, ip[len(ip)-(len(field)-2):])
		binary.BigEndian.PutUint16(field[len(field)-2:], addr.Port())
	}
}

func addrOf(field string) netip.AddrPort {
	size := len(field) - 2
	port := uint16(field[size])<<8 | uint16(field[size+1])
	if port == 0 {
		return netip.AddrPort{}
	}
	ip, _ := netip.AddrFromSlice([]byte(field[:size]))
	return netip.AddrPortFrom(ip, port)
}

// IsBridge reports whether the member has an address in each IP version.
func (e Entry) IsBridge() bool { return e.hasIPv4() && e.hasIPv6() }

// An address ends in its port, which is 0 if there is none.
func (e Entry) hasIPv4() bool { return e.body[ipv6At-2]|e.body[ipv6At-1] != 0 }
func (e Entry) hasIPv6() bool { return e.body[signatureAt-2]|e.body[signatureAt-1] != 0 }
