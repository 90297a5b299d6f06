package routing

import (
	"testing"

	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestAMemberOfBothListsCountsOnceAndOnlyIfItCanBeAsked(t *testing.T) {
	net := rpctest.New(1)
	grid, us := membershiptest.NewGrid(net.Scatter(twoZones, rpctest.Anywhere)), net.Add(here)
	members, book := grid.Settle(us)
	table := NewTable(us.Env, members, book)
	distinct := map[wire.Contact]bool{}
	for c := range table.Contacts() {
		distinct[c] = true
	}
	if n := table.CountContacts(); n != len(distinct) || n <= members.Zone.Len() {
		t.Errorf("counted %d of %d contacts, with %d in the zone", n, len(distinct), members.Zone.Len())
	}
	us.Endpoint.Families.Usable[wire.IPv4] = false
	if n := table.CountContacts(); n != 0 {
		t.Errorf("counted %d contacts in an IP version that the peer lacks", n)
	}
}
