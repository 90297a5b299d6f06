package layout

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternway/lanternway/lab/plan"
	"github.com/lanternway/lanternway/lab/scenario"
)

func TestPortsShowClassesAndMachinesAreEvenlyFilled(t *testing.T) {
	s, err := scenario.Parse(scenario.Source{Text: `
		duration = "10m"
		network = {nodes = 50000, rebind_per_hour = 0.1}
		attack = [{kind = "eclipse", ids = 10000, addresses = 1}]`})
	if err != nil {
		t.Fatal(err)
	}
	p := plan.New(s)
	for _, machines := range []int{0, 25, 250, 256} {
		var hosts []netip.Addr
		for i := range machines {
			hosts = append(hosts, netip.AddrFrom4([4]byte{192, 0, 2, byte(i)}))
		}
		l, err := New(p, hosts)
		if err != nil {
			t.Fatal(err)
		}
		load := make([]int, max(machines, 1))
		for id := range plan.PeerID(len(p.Peers)) {
			load[l.Machine(id)]++
			for _, addr := range l.Addresses(id) {
				if at, _ := l.PeerAt(addr); at != id || int(addr.Port())%plan.Classes != plan.Class(id) || addr.Port() >= EndPort {
					t.Fatalf("on %d machines peer %d has %v, which is peer %d's", machines, id, addr, at)
				}
			}
		}
		if most := slices.Max(load); most > len(p.Peers)/len(load)*103/100 {
			t.Errorf("one of %d machines has %d of %d peers", machines, most, len(p.Peers))
		}
	}
}
