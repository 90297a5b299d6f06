// Command bench measures one DHT on an impaired loopback network, and prints a
// line of JSON for each phase. README.md has the method.
package main

import (
	"cmp"
	"context"
	"flag"
	"log"
	"maps"
	"slices"

	"github.com/lanternway/lanternway/lab/fleet/netns"
	"github.com/lanternway/lanternway/lab/peers/report"
)

// A dhtNetwork is a running network that stores "this node provides that key".
type dhtNetwork interface {
	publish(ctx context.Context, node int, key seed) error
	// lookup runs until it completes or ctx ends. It calls saw as soon as it learns
	// of a provider, and returns its final answer. A provider who is no node is -1.
	lookup(ctx context.Context, node int, key seed, saw func(provider int)) (providers []int, err error)
	holds(node int, key seed, provider int) bool
	// chill makes a node a stranger for one operation, and returns the clean-up.
	chill(node int) (after func())
}

type system struct {
	space space
	start func(*world) dhtNetwork
	// rate is how many operations start in a second. The cheaper they are, the more
	// it takes for their cost to stand out from the background.
	rate float64
}

var systems = map[string]system{
	report.Libp2p:     {libp2pSpace, startKad, 8},
	report.Mainline:   {mainlineSpace, startMainline, 25},
	report.Lanternway: {lanternwaySpace, startLanterns, 25},
}

// An eclipse has one key, so it gets few operations and slow ones.
const defaultOps, eclipseOps, eclipseRate = 500, 100, 8

func main() {
	b := new(bench)
	flag.StringVar(&b.run.System, "system", report.Lanternway, "lanternway, libp2p or mainline")
	flag.StringVar(&b.run.Condition, "condition", "promise", "promise, eclipse20, eclipse200 or clean")
	flag.Uint64Var(&b.run.Seed, "seed", 1, "fixes identities, keys, delays and blocked pairs")
	flag.IntVar(&b.run.Nodes, "nodes", 1000, "nodes, not counting eclipse IDs")
	flag.IntVar(&b.ops, "ops", 0, "operations in a phase (default 500, or 100 under an eclipse)")
	flag.Float64Var(&b.rate, "rate", 0, "operations started in a second (default 8 or 25)")
	flag.StringVar(&b.profiles, "profiles", "", "write a CPU profile of each phase into this `folder`")
	flag.Parse()

	sys, c := pick("system", b.run.System, systems), pick("condition", b.run.Condition, conditions)
	if c.eclipse > 0 {
		b.ops, b.rate = cmp.Or(b.ops, eclipseOps), cmp.Or(b.rate, eclipseRate)
	}
	b.ops, b.rate = cmp.Or(b.ops, defaultOps), cmp.Or(b.rate, sys.rate)
	check(netns.Enter())

	b.world = newWorld(c, b.run.Nodes, b.run.Seed, sys.space)
	b.dht = sys.start(b.world)
	b.kill()
	b.measure()
}

func pick[T any](what, name string, among map[string]T) T {
	v, ok := among[name]
	if !ok {
		log.Fatalf("there is no %s %q; choose from %v", what, name, slices.Sorted(maps.Keys(among)))
	}
	return v
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
