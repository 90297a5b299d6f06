package routing

import (
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// list is what an asker with only IPv4 is told.
func (t *Table) list(find *wire.Find) *wire.Found {
	return t.List(find, rpc.Families{Usable: [2]bool{true, false}}, membership.HomeSize)
}

func (t *Table) contactsOf(entries []membership.Entry) []wire.Contact {
	return t.name(entries, rpc.Families{Usable: [2]bool{true, true}}, len(entries))
}

// inHome returns the nodes within the radius of a home.
func inHome(home keyspace.Ball, nodes []*rpctest.Node) []*rpctest.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *rpctest.Node) bool { return !home.Has(node.Position) })
}

func TestAHomeIsAllWithinTheRadiusAndAtLeastTheClosestAndItsRingsFollowOn(t *testing.T) {
	net := rpctest.New(1)
	nodes := net.Scatter(1000, rpctest.Anywhere)
	table := tableOf(net, nodes)
	for range 100 {
		home := table.homeOf(keyspace.All.Pick(net.Rand))
		rest, n := rpctest.Contacts(rpctest.Closest(home.Centre, nodes)), max(len(inHome(home, nodes)), membership.HomeSize)
		for ring := range Rings + 1 {
			if got := table.contactsOf(table.ring(home, ring)); !slices.Equal(got, rest[:n]) {
				t.Fatalf("ring %d of %v has %d members, and not the next %d", ring, home.Centre, len(got), n)
			}
			rest, n = rest[n:], membership.HomeSize
		}
	}
}

func TestSamplesNameEachMemberOfAHomeAboutOneTimeInThree(t *testing.T) {
	const samples = 600
	net := rpctest.New(1)
	table := tableOf(net, net.Scatter(1000, rpctest.Anywhere))
	point := ^here
	home, named := table.contactsOf(table.Home(point)), map[wire.Contact]int{}
	for range samples {
		found := table.list(&wire.Find{Point: point, Sample: true})
		if int(found.Count) != len(home) {
			t.Fatalf("a sample counts %d of %d members", found.Count, len(home))
		}
		for _, c := range found.Contacts {
			named[c]++
		}
	}
	for _, c := range home {
		if named[c] < samples/5 || named[c] > samples/2 {
			t.Errorf("a member is in %d of %d samples", named[c], samples)
		}
	}
}

func TestIDsPackedAroundAKeyTakeFewPlacesInItsList(t *testing.T) {
	net := rpctest.New(1)
	honest := net.Scatter(1000, rpctest.Anywhere)
	table := tableOf(net, honest)
	table.admit(net.Scatter(1000, keyspace.Ball{Centre: here, Radius: 1 << 20}))
	there := inHome(table.homeOf(here), honest)
	if n := among(table.contactsOf(table.Home(here)), there); n != len(there) {
		t.Errorf("%d of %d honest members are still in the home", n, len(there))
	}
	for range 20 {
		if n := among(table.list(&wire.Find{Point: here}).Contacts, there); n < min(len(there), membership.HomeSize)*2/3 {
			t.Fatalf("a list names %d of the %d honest members", n, len(there))
		}
	}
}

func TestACrowdThatHasJustArrivedIsNamedAfterTheHolders(t *testing.T) {
	net := rpctest.New(1)
	honest := net.Scatter(1000, rpctest.Anywhere)
	table := tableOf(net, honest)
	table.admit(net.Scatter(1000, table.homeOf(here)))
	holders := min(len(inHome(table.homeOf(here), honest)), membership.HomeSize)
	if n := among(table.list(&wire.Find{Point: here}).Contacts, honest); n < holders {
		t.Errorf("a list names %d of the holders", n)
	}
}

func TestOnlyAHomeWithACrowdIsCrowded(t *testing.T) {
	net := rpctest.New(1)
	table := tableOf(net, net.Scatter(3000, rpctest.Anywhere))
	for range 2000 {
		if point := keyspace.All.Pick(net.Rand); table.Crowded(point) {
			t.Fatalf("chance has crowded %v", point)
		}
	}
	table.admit(net.Scatter(300, table.homeOf(here)))
	if !table.Crowded(here) || table.Crowded(elsewhere) || table.list(&wire.Find{Point: here}).Count <= CrowdCount {
		t.Error("the crowd is not seen, or is seen everywhere")
	}
}

func TestACrowdIsBelievedInForAWhileAfterItHasLapsed(t *testing.T) {
	net := rpctest.New(1)
	honest := net.Scatter(1000, rpctest.Anywhere)
	table := tableOf(net, honest)
	table.admit(net.Scatter(300, table.homeOf(here)))
	net.Advance(membership.Lifetime)
	table.admit(honest)
	if found := table.list(&wire.Find{Point: here}); !table.Crowded(here) || among(found.Contacts, honest) != membership.HomeSize {
		t.Error("the crowd is forgotten, or still named")
	}
	net.Advance(membership.CrowdLingers)
	if table.admit(honest); table.Crowded(here) {
		t.Error("the crowd is never forgotten")
	}
}
