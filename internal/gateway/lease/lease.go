// Package lease publishes on behalf of other programs, for as long as they keep
// asking.
//
// The node never renews such a record by itself, so a program that vanishes is
// soon forgotten, even if the node restarts. Until then a Table keeps the record
// true: it tries again after a failure, and when the node's address changes.
package lease

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/record"
)

const (
	// maxWorkers is how many publishes a Table has in progress at once.
	maxWorkers = 8
	// maxClients is how many programs may hold a lease on one key. One more
	// replaces the one that was heard from longest ago.
	maxClients = 4
	// sweepPeriod is how soon a Table acts on a failure or on a new address.
	sweepPeriod = 15 * time.Second
)

// ErrFull means that a Table has as many keys as it may.
var ErrFull = errors.New("too many records")

// Node is what a Table needs of a [lanternway.Node].
type Node interface {
	Provide(context.Context, lanternway.Key, lanternway.Offer) (lanternway.Saved, error)
	Withdraw(context.Context, lanternway.Key) (lanternway.Saved, error)
	Status() lanternway.Status
	Published() []lanternway.Publication
}

// A Lease is one program's word that it has some content.
type Lease struct {
	// Client tells apart the programs that share a node. A node has one record
	// under a key, so that record has the addresses of them all.
	Client    string
	Addresses []multiaddr.Multiaddr
	Lifetime  time.Duration
	// Slack spares a publish: a record that is saved already will do, if it
	// expires less than this much too soon.
	Slack time.Duration
}

// A Table holds leases. No method waits for the network, and the record under a
// key always ends up as the last call left it. It is safe for concurrent use.
type Table struct {
	node  Node
	limit int

	mu       sync.Mutex
	entries  map[lanternway.Key]*entry
	queue    []*entry // those with a next publish and none in progress
	workers  int
	sweeping bool
	last     []multiaddr.Multiaddr // of the last lease
}

// NewTable returns a table with room for limit keys.
func NewTable(node Node, limit int) *Table {
	return &Table{node: node, limit: limit, entries: map[lanternway.Key]*entry{}}
}

// Hold starts or extends a lease, and returns how long the client has held it.
// It fails only with [ErrFull]. The caller need not wait for the Outcome.
func (t *Table) Hold(key lanternway.Key, l Lease) (*Outcome, time.Duration, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	e, err := t.entry(key)
	if err != nil {
		return nil, 0, err
	}
	// A program gives the same addresses for thousands of keys, so keep one copy.
	if !sameAddresses(l.Addresses, t.last) {
		t.last = l.Addresses
	}
	now := wallClock()
	held := e.hold(holder{client: l.Client, addresses: t.last, since: now, until: now.Add(l.Lifetime)})
	if l.Slack > 0 && e.idle() && !e.short && e.expires.After(held.until.Add(-l.Slack)) {
		return saved, now.Sub(held.since), nil
	}
	return t.publish(e), now.Sub(held.since), nil
}

// Release ends a client's lease, and withdraws the record if no other is left.
// It does so for an unknown key too, which may date from before a restart.
func (t *Table) Release(key lanternway.Key, client string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	// In a full table, such a record is left to expire.
	if e, err := t.entry(key); err == nil {
		e.drop(func(h holder) bool { return h.client == client })
		t.publish(e)
	}
}

// An Outcome is how a publish ends.
type Outcome struct {
	done chan struct{}
	err  error
}

// Wait returns nil once the record is saved, or why the first try failed.
func (o *Outcome) Wait(ctx context.Context) error {
	select {
	case <-o.done:
		return o.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

var saved = func() *Outcome {
	o := &Outcome{done: make(chan struct{})}
	close(o.done)
	return o
}()

func (t *Table) entry(key lanternway.Key) (*entry, error) {
	if t.entries[key] == nil {
		if len(t.entries) >= t.limit {
			return nil, fmt.Errorf("%w: a node publishes at most %d for this kind of program", ErrFull, t.limit)
		}
		t.entries[key] = &entry{key: key}
		t.sweepLater()
	}
	return t.entries[key], nil
}

// publish has e published as it will be by then. A key has one publish at a
// time, so versions cannot overtake each other, and changes that wait share one.
func (t *Table) publish(e *entry) *Outcome {
	if e.idle() {
		t.queue = append(t.queue, e)
		if t.workers < maxWorkers {
			t.workers++
			go t.work()
		}
	}
	if e.next == nil {
		e.next = &Outcome{done: make(chan struct{})}
	}
	return e.next
}

func (t *Table) work() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.queue) > 0 {
		e := t.queue[0]
		outcome, offer := e.next, e.offer()
		t.queue, e.next, e.busy = t.queue[1:], nil, true

		t.mu.Unlock()
		public := t.public()
		expires, err := t.send(e.key, offer)
		t.mu.Lock()

		e.busy, e.public, e.expires, outcome.err = false, public, expires, err
		e.short = errors.Is(err, lanternway.ErrFewHolders)
		close(outcome.done)
		if e.next != nil {
			t.queue = append(t.queue, e)
		} else if offer == nil || errors.Is(err, lanternway.ErrInvalid) || errors.Is(err, lanternway.ErrClosed) {
			// The node itself keeps trying a withdrawal, and the others cannot succeed.
			delete(t.entries, e.key)
		}
	}
	t.workers--
}

// send publishes offer, or a withdrawal for nil. It returns when the record will
// expire by our clock, which need not be the node's, or zero if readers may not get it.
func (t *Table) send(key lanternway.Key, offer *lanternway.Offer) (expires time.Time, err error) {
	began := wallClock()
	if offer == nil {
		_, err = t.node.Withdraw(context.Background(), key)
	} else if _, err = t.node.Provide(context.Background(), key, *offer); err == nil || errors.Is(err, lanternway.ErrFewHolders) {
		expires = began.Add(offer.Lifetime)
	}
	return expires, err
}

func (t *Table) sweepLater() {
	if !t.sweeping && len(t.entries) > 0 {
		t.sweeping = true
		time.AfterFunc(sweepPeriod, t.sweep)
	}
}

// sweep forgets leases that have run out, and publishes records that are no longer true, or that can at last be saved.
func (t *Table) sweep() {
	public, now, standing := t.public(), wallClock(), sync.OnceValue(t.standing)
	grown := t.node.Status().NetworkSize >= record.Quorum
	t.mu.Lock()
	defer t.mu.Unlock()
	for key, e := range t.entries {
		if !e.idle() {
			continue
		}
		wasOut := !e.expires.IsZero()
		e.drop(func(h holder) bool { return !h.until.After(now) })
		switch outdated := e.expires.IsZero() || e.short && grown || e.public != public && e.followsNode(); {
		case len(e.holders) == 0, outdated && wasOut && !standing()[key]:
			delete(t.entries, key)
		case outdated:
			t.publish(e)
		}
	}
	t.sweeping = false
	t.sweepLater()
}

// standing returns the keys that the user has not withdrawn or taken over by hand.
func (t *Table) standing() map[lanternway.Key]bool {
	keys := map[lanternway.Key]bool{}
	for _, p := range t.node.Published() {
		keys[p.Key] = p.Offer.Once
	}
	return keys
}

// public returns the node's IPv4 and IPv6 addresses, as far as it has them.
func (t *Table) public() (ips [2]netip.Addr) {
	for _, a := range t.node.Status().Addresses {
		if a.Addr().Is4() {
			ips[0] = a.Addr()
		} else {
			ips[1] = a.Addr()
		}
	}
	return ips
}

// wallClock drops the monotonic reading, which stands still while a laptop sleeps.
func wallClock() time.Time { return time.Now().Round(0) }

func sameAddresses(a, b []multiaddr.Multiaddr) bool {
	return slices.EqualFunc(a, b, multiaddr.Multiaddr.Equal)
}
