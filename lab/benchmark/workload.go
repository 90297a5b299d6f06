package main

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/devnet"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

// The workload is a fixed amount of work, so that a faster version or machine
// meets the same share of repeated keys. The keys are new in every run; who asks
// for which rank, and in what order, is always the same.
const (
	nodes = 50
	keys  = 3000
	// The key of rank r is asked for 1/r as often as the first, and has 1/r as
	// many providers, at least one.
	topProviders = 40
	// Each asker is a node of its own, and makes one call at a time.
	askers    = 8
	callsEach = 2000
	// The shares of calls that look up a key never published, or update a record.
	absentShare = 0.05
	updateShare = 0.01

	// offersFor600 gives each node 600 records, at 20 copies of each.
	offersFor600 = 600*nodes/20 - nodes
)

type workload struct {
	network *lanternway.Network
	clients []*api.Client
	keys    []content // by rank
	offers  []*offer  // by rank of key
}

type content struct {
	key    lanternway.Key
	offers map[lanternway.PeerKey]*offer
}

// An offer is one node's record for one key, with every version saved so far.
type offer struct {
	key      lanternway.Key
	owner    int
	versions []version
}

type version struct {
	api.Saved
	at time.Time
}

func newWorkload(network *lanternway.Network, devnet []devnet.Node) *workload {
	w := &workload{network: network}
	for _, n := range devnet {
		w.clients = append(w.clients, api.NewClient(n.API))
	}
	random := rand.New(rand.NewPCG(0, 0))
	for rank := 1; rank <= keys; rank++ {
		c := content{newKey(), map[lanternway.PeerKey]*offer{}}
		for _, owner := range random.Perm(nodes)[:max(topProviders/rank, 1)] {
			o := &offer{key: c.key, owner: owner}
			c.offers[devnet[owner].Peer], w.offers = o, append(w.offers, o)
		}
		w.keys = append(w.keys, c)
	}
	return w
}

func (w *workload) publish(ctx context.Context, offers []*offer) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(askers)
	for _, o := range offers {
		group.Go(func() error { return w.save(ctx, o) })
	}
	return group.Wait()
}

// save publishes the next version of o. Only one goroutine at a time does.
func (w *workload) save(ctx context.Context, o *offer) error {
	address := fmt.Sprintf("/ip4/192.0.2.%d/tcp/%d", 1+o.owner, 6881+len(o.versions))
	saved, err := w.clients[o.owner].Provide(ctx, o.key, api.Offer{Addresses: []string{address}})
	if err != nil {
		return fmt.Errorf("node %d, publishing %v: %w", 1+o.owner, o.key, err)
	}
	o.versions = append(o.versions, version{saved, time.Now()})
	return nil
}

// A lookup is one that was made, with its answer. Not-found has no records.
type lookup struct {
	content
	asker        int
	began, ended time.Time
	answer       api.Answer
}

// lookUp makes all the askers' calls, and returns each one's lookups in order.
func (w *workload) lookUp(ctx context.Context) ([]lookup, error) {
	group, ctx := errgroup.WithContext(ctx)
	lookups := make([][]lookup, askers)
	for asker := range askers {
		group.Go(func() (err error) {
			lookups[asker], err = w.ask(ctx, asker)
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(lookups...), err
}

func (w *workload) ask(ctx context.Context, asker int) (lookups []lookup, err error) {
	random := rand.New(rand.NewPCG(1, uint64(asker)))
	own := slices.DeleteFunc(slices.Clone(w.offers), func(o *offer) bool { return o.owner != asker })
	anyKey, ownKey := zipf(random, len(w.keys)), zipf(random, len(own))
	for range callsEach {
		l := lookup{content: w.keys[anyKey()], asker: asker}
		switch draw := random.Float64(); {
		case draw < updateShare:
			if err := w.save(ctx, own[ownKey()]); err != nil {
				return nil, err
			}
			continue
		case draw < updateShare+absentShare:
			l.content = content{key: newKey()}
		}
		l.began = time.Now()
		l.answer, err = w.clients[asker].Find(ctx, l.key, api.Query{})
		if l.ended = time.Now(); err != nil && !errors.Is(err, lanternway.ErrNotFound) {
			return nil, fmt.Errorf("node %d, looking up %v: %w", 1+asker, l.key, err)
		}
		lookups = append(lookups, l)
	}
	return lookups, nil
}

// zipf returns a function that draws i below n, with a weight of 1/(i+1).
func zipf(random *rand.Rand, n int) func() int {
	upTo, sum := make([]float64, n), 0.0
	for i := range upTo {
		sum += 1 / float64(i+1)
		upTo[i] = sum
	}
	return func() int {
		i, _ := slices.BinarySearch(upTo, sum*random.Float64())
		return i
	}
}

func newKey() lanternway.Key {
	key, _ := lanternway.KeyOf(strings.NewReader(cryptorand.Text())) // A string cannot fail to be read.
	return key
}
