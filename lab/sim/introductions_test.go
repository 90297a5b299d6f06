//go:build !race

package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/intro"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/lab/plan"
)

var introNodes = flag.Int("intro-nodes", 400, "how many peers TestIntroductionsAsDeployed has")

// An introduction is one that the probe has asked for. Its port is its place in the list, counted from 1.
type introduction struct {
	want     intro.Arrival
	provider plan.PeerID
	// blocked says that no datagram passes between the two, so that they could exchange no file either.
	blocked     bool
	began, took time.Duration
}

// introProbe introduces readers to providers behind NATs, each drawn from all who are running. A reader has made no lookup
// first, and so has neither the provider's heartbeat nor its witnesses.
type introProbe struct {
	dice *rand.Rand
	next time.Duration

	mu      sync.Mutex
	asked   []introduction
	unasked []intro.Arrival
}

func (p *introProbe) between(w *world) {
	if w.now < max(p.next, w.From) || w.now > w.Until-intro.Limit {
		return
	}
	draw := func() *node { return w.node(plan.PeerID(p.dice.IntN(w.cast))) }
	reader, provider := draw(), draw()
	if !reader.awake() || !provider.awake() || !provider.nat {
		return
	}
	key := record.AddressOf(w.keyOf(provider.id))
	if owned, _ := provider.core.Owns(key); !owned.Saved || reader == provider {
		return
	}
	p.next = w.now + 20*time.Millisecond
	i := introduction{provider: provider.id, blocked: w.Links.Blocked(reader.id, provider.id), began: w.now, took: time.Hour}
	i.want = intro.Arrival{Caller: w.keyOf(reader.id), Key: key}
	i.want.Program = netip.AddrPortFrom(reader.addr.Addr(), uint16(len(p.asked)+1))
	p.asked = append(p.asked, i)

	s := w.shardOf(reader.id)
	s.now = w.now
	reader.core.Introduce(s.clock(reader), intro.Request{Peer: w.keyOf(provider.id), Key: key, Port: i.want.Program.Port()})
	s.drain(reader)
}

func (p *introProbe) arrived(s *shard, n *node, a intro.Arrival) {
	p.mu.Lock()
	defer p.mu.Unlock()
	at := int(a.Program.Port()) - 1
	if at >= len(p.asked) || p.asked[at].want != a || p.asked[at].provider != n.id {
		p.unasked = append(p.unasked, a)
		return
	}
	p.asked[at].took = min(p.asked[at].took, s.now-p.asked[at].began)
}

// Half of the members lie, and none of those passes a ring on unchanged.
func TestIntroductionsAsDeployed(t *testing.T) {
	t.Parallel()
	p := &introProbe{dice: rand.New(rand.NewPCG(1, 2))}
	simulate(t, "../../../scenarios/as-deployed", Options{probe: p}, "warmup=1m", "duration=1m",
		fmt.Sprint("network.nodes=", *introNodes), fmt.Sprint("load.lookups_per_second=", *introNodes/50),
		fmt.Sprint("records.popular_providers=", *introNodes/100))
	var took []time.Duration
	for _, i := range p.asked {
		if !i.blocked {
			took = append(took, i.took)
		}
	}
	slices.Sort(took)
	timely, _ := slices.BinarySearch(took, 2*time.Second)
	arrived, _ := slices.BinarySearch(took, time.Hour)
	t.Logf("of %d pairs %d are not blocked; %d arrived, %d within 2 s; median %v, p99 %v",
		len(p.asked), len(took), arrived, timely, took[len(took)/2], took[len(took)*99/100])
	if len(took) < 1000 || 100*timely < 99*len(took) {
		t.Error("fewer than 99% arrived within 2 s")
	}
	if len(p.unasked) > 0 {
		t.Errorf("liars had programs sent to %v", p.unasked)
	}
}
