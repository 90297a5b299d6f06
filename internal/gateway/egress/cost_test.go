package egress

import (
	"testing"

	"github.com/lanternway/lanternway/internal/gateway/origin"
	"github.com/lanternway/lanternway/internal/host/routes"
)

// BenchmarkALook is what a node pays each second while a program has leases, and for each of that program's calls.
func BenchmarkALook(b *testing.B) {
	r := &Rule{node: new(machine), system: host{Watcher: routes.Watch(func() {})}, state: state{Known: origin.Known{Sources: map[string]source{"a": {}}}}}
	defer r.system.Close()
	for b.Loop() {
		r.gather()
	}
}
