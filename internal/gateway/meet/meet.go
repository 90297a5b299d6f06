// Package meet decides to which owners in an answer the tracker and the IPFS router have a program introduced.
//
// An introduction tells an owner that the node's address wants a key, as a lease would. So it takes the same evidence.
package meet

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/recent"
)

const (
	// maxOwners is how many introductions one answer leads to, and maxRunning how many answers are seen to at once.
	maxOwners, maxRunning = 6, 16
	// If all of those fail, so many more are tried, up to maxTried. An owner that has left counts as online for a minute.
	maxTried = 3 * maxOwners
	// openFor is how long two routers surely stay open for two programs after an introduction, whatever the key.
	openFor = 10 * time.Second
	// remembered is how many introductions are remembered at least.
	remembered = 1024
)

// Node is what a Broker needs of a [lanternway.Node].
type Node interface {
	Key() lanternway.PeerKey
	Introduce(context.Context, lanternway.PeerKey, lanternway.Key, lanternway.Program) error
}

// A Broker asks for introductions. It is safe for concurrent use.
type Broker struct {
	node    Node
	running *semaphore.Weighted

	mu    sync.Mutex
	began recent.Map[pair, time.Time]
}

type pair struct {
	owner lanternway.PeerKey
	port  uint16
}

// New returns a Broker that asks through node.
func New(node Node) *Broker {
	began := recent.New[pair, time.Time](remembered)
	return &Broker{node: node, running: semaphore.NewWeighted(maxRunning), began: began}
}

// A Wish is a program's, to fetch a key from the owners of some records.
type Wish struct {
	Key lanternway.Key
	// Owners are in groups, the most wanted first.
	Owners [][]lanternway.Record
	// Insist says that dialling alone has got the program nothing. A node may be open where its program is not.
	Insist bool
	// Program returns who wishes, or false if the rule of evidence does not publish it. It may take some seconds.
	Program func(context.Context) (lanternway.Program, bool)
}

// Arrange asks for introductions in the background. The program is to dial meanwhile, which opens its router.
// The channel is closed once an owner of the most wanted group has been introduced, or none will be.
func (b *Broker) Arrange(w Wish) <-chan struct{} {
	owners, settled := b.choose(w), make(chan struct{})
	settle := sync.OnceFunc(func() { close(settled) })
	if len(owners) == 0 || !b.running.TryAcquire(1) {
		settle()
		return settled // A program that gets nothing asks again.
	}
	go func() {
		defer b.running.Release(1)
		defer settle()
		ctx := context.Background()
		program, published := w.Program(ctx)
		if !published {
			return
		}
		for round := range slices.Chunk(owners, maxOwners) {
			hasFailed := b.introduce(ctx, w, program, round, settle)
			if !hasFailed {
				return
			}
		}
	}()
	return settled
}

// introduce asks for some owners at once, and calls met for each of the most wanted that answers.
// It reports whether all have failed. One that has just been asked for another wish has not.
func (b *Broker) introduce(
	ctx context.Context, w Wish, program lanternway.Program, owners []lanternway.PeerKey, met func(),
) bool {
	var all sync.WaitGroup
	var failures atomic.Int32
	for _, owner := range b.claim(owners, program.Port) {
		all.Go(func() {
			err := b.node.Introduce(ctx, owner, w.Key, program) // The node's next answers tell of a failure.
			if err != nil {
				failures.Add(1)
			} else if w.wantsMost(owner) {
				met()
			}
		})
	}
	all.Wait()
	return int(failures.Load()) == len(owners)
}

func (w Wish) wantsMost(owner lanternway.PeerKey) bool {
	return slices.ContainsFunc(w.Owners[0], func(r lanternway.Record) bool { return r.Owner == owner })
}

// choose draws within each group, so that the first owners of a popular key do not get every call.
func (b *Broker) choose(w Wish) (owners []lanternway.PeerKey) {
	for _, group := range w.Owners {
		for _, i := range rand.Perm(len(group)) {
			if r := group[i]; len(owners) < maxTried && r.Owner != b.node.Key() && isWorthIt(r, w.Insist) {
				owners = append(owners, r.Owner)
			}
		}
	}
	return owners
}

func isWorthIt(r lanternway.Record, insist bool) bool {
	switch {
	case r.Presence == lanternway.Offline:
		return false
	case r.Reach == lanternway.Unreachable:
		return r.Obstacle == lanternway.IntroductionFailed
	}
	return insist || r.Reach != lanternway.Direct
}

// claim returns the owners to whom the program at port has not just been introduced, and notes that it now is.
func (b *Broker) claim(owners []lanternway.PeerKey, port uint16) (due []lanternway.PeerKey) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, owner := range owners {
		if last, _ := b.began.Get(pair{owner, port}); time.Since(last) >= openFor {
			b.began.Put(pair{owner, port}, time.Now())
			due = append(due, owner)
		}
	}
	return due
}

// Advice says why none of the other owners who may be online can be reached, and the cure. Otherwise it is empty.
func (b *Broker) Advice(records []lanternway.Record) (advice string) {
	for _, r := range records {
		switch {
		case r.Presence == lanternway.Offline, r.Owner == b.node.Key():
		case r.Reach != lanternway.Unreachable:
			return ""
		case advice == "":
			advice = r.Obstacle.Advice()
		}
	}
	return advice
}
