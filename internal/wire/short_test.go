package wire

import (
	"net/netip"
	"slices"
	"testing"
)

var (
	salted77         = Abridgement{Salt: 0x77777777}
	abridged         = Abridgement{Salt: salted77.Salt, Wanted: 6, Known: []ShortName{salted77.Shorten(contacts[1])}}
	abridgedExamples = []Body{
		&Find{Point: point, Abridged: &abridged},
		&Found{Whole: true, Size: 2_000_000, Count: 2, Contacts: contacts[:1], Short: abridged.Known},
	}
)

func TestAShortNameDependsOnTheSaltAndOnAllOfTheContact(t *testing.T) {
	c := contacts[0]
	key, position, ip, port := c, c, c, c
	key.Key[31]++
	position.Position++
	ip.Addr = netip.AddrPortFrom(c.Addr.Addr().Next(), c.Addr.Port())
	port.Addr = netip.AddrPortFrom(c.Addr.Addr(), c.Addr.Port()+1)
	for _, other := range []Contact{key, position, ip, port} {
		if abridged.Shorten(other) == abridged.Shorten(c) {
			t.Errorf("%v has the same short name", other)
		}
	}
	if new(Abridgement).Shorten(c) == abridged.Shorten(c) {
		t.Error("the salt changes nothing")
	}
}

func TestAnAbridgedListKeepsToItsRoomAndNamesEveryoneIfItWasPaidFor(t *testing.T) {
	for _, c := range contacts {
		home := slices.Repeat([]Contact{c}, MaxNames)
		for i := range home {
			home[i].Key[0] = byte(i)
		}
		a := &Abridgement{Salt: 1, Wanted: 6}
		a.Known = []ShortName{a.Shorten(home[0])}
		find := &Find{Abridged: a, IPv6: c.Addr.Addr().Is6()}
		for room := EmptyFoundSize; room <= find.replySize(); room++ {
			found := &Found{Contacts: slices.Clone(home)}
			find.Fit(found, room)
			if size := SizeAsPart(found) - partOverhead; size > room {
				t.Fatalf("it takes %d bytes of %d", size, room)
			}
			whole := slices.Equal(found.Contacts, home[1:7]) && len(found.Short) == MaxNames-6
			if room == find.replySize() && (!whole || found.Short[0] != a.Known[0]) {
				t.Errorf("it has %d contacts and %d short names", len(found.Contacts), len(found.Short))
			}
		}
	}
}
