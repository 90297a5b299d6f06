package swarms

import (
	"net/netip"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

func TestABlockDropsTheMembersThatOnlyBlockedOwnersName(t *testing.T) {
	at := netip.MustParseAddrPort
	honest, nuisance, both := at("192.0.2.1:6881"), at("[2001:db8::2]:6881"), at("192.0.2.3:6881")
	table, announce := New(DefaultRoom), &Announce{From: at("198.51.100.1:6881"), Want: [2]int{50, 50}}
	_ = table.Announce(announce, new(Answer))
	table.SetMembers(announce.Hash, Members{
		Seeds:  []netip.AddrPort{honest, nuisance, both},
		Left:   map[netip.AddrPort]time.Duration{honest: time.Hour, nuisance: time.Hour, both: time.Hour},
		Owners: map[netip.AddrPort][]record.Tag{honest: {1}, nuisance: {2}, both: {2, 3}},
	})
	table.DropMembers(map[record.Tag]bool{2: true})
	var answer Answer
	if err := table.Announce(announce, &answer); err != nil || answer.Seeds != 2 || len(answer.Peers[1]) > 0 {
		t.Errorf("a visitor is told of %+v (%v)", answer, err)
	}
}
