// Package lease decides what a node says under each key, when other programs have
// a word in it as well as the user.
//
// An offer by hand and each program's lease are separate claims, and the node's one
// record under a key follows from all of them. A program ends only its own claim. A
// withdrawal by hand ends all that were made before it. A lease runs out unless its
// program keeps asking, so a program that vanishes is soon forgotten. Until then a
// Table keeps the record true: after a failure, a new address, a sleep or a restart.
package lease

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/dht/publish"
)

const (
	// MaxKeys is how many keys may have leases through one door.
	MaxKeys = 1000
	// MaxClients is how many programs may hold a lease on one key through one door.
	// One more replaces the one that was heard from longest ago.
	MaxClients = 4
	// AnnounceLifetime is the longest that a lease through the tracker lasts.
	AnnounceLifetime = 40 * time.Minute
)

var (
	// ErrFull means that a door has as many keys as it may.
	ErrFull = errors.New("too many records")

	// ErrLeftOut means that a key's record has no room for any of a lease's addresses.
	ErrLeftOut = fmt.Errorf("%w: this node's other addresses under the key fill its record; provide it with fewer", lanternway.ErrNotSaved)

	errNoAddress = fmt.Errorf("%w: %w", lanternway.ErrNotSaved, publish.ErrNoAddress)
	errEnded     = fmt.Errorf("%w: it was withdrawn meanwhile", lanternway.ErrNotSaved)
)

// Node is what a Table needs of a [lanternway.Node].
type Node interface {
	Provide(context.Context, lanternway.Key, lanternway.Offer) (lanternway.Saved, error)
	Withdraw(context.Context, lanternway.Key) (lanternway.Saved, error)
	ProvideAll(context.Context, []lanternway.Key, lanternway.Offer) error
	WithdrawAll(context.Context, []lanternway.Key) error
	Progress([]lanternway.Key) ([]lanternway.Publication, int)
	Hurry(lanternway.Key)
	Published() []lanternway.Publication
	Status() lanternway.Status
	Network() *lanternway.Network
	Key() lanternway.PeerKey
	Now() time.Time
}

// A Door is a way in for programs. Each has its own room and its own workers, so
// that nothing done at one can harm what came through another.
type Door string

// The doors.
const (
	Router  Door = "router"
	Tracker Door = "tracker"
)

// A Lease is one program's word that it has some content.
type Lease struct {
	Door Door `json:"door"`
	// Client tells apart the programs at a door.
	Client    string                `json:"client"`
	Addresses []multiaddr.Multiaddr `json:"addresses"`
	// Partial says that the program has only some of the content.
	Partial bool `json:"partial,omitempty"`
	// Lifetime does not count the time for which the machine sleeps. It may be longer than a record's.
	Lifetime time.Duration `json:"lifetime"`
	// Slack spares a publish: a lease that is saved already will do, if it
	// ends less than this much too soon.
	Slack time.Duration `json:"-"`
	// Place is that of the request which asked for it, as from [door.PlaceOf].
	Place uint64 `json:"-"`
	// Program and At are what the client calls itself and where it listens, if the door knows.
	Program string         `json:"program,omitempty"`
	At      netip.AddrPort `json:"at,omitzero"`
	// Source names the evidence on which the lease is published, as in [Table.Permit]. An empty one needs none.
	Source string `json:"source,omitempty"`
}

// Held is a lease in a Table.
type Held struct {
	Lease
	Key   lanternway.Key `json:"-"`
	Since time.Time      `json:"since"`
	Until time.Time      `json:"until"`
	// Carried is by how much Until has been put off since the program last asked.
	Carried time.Duration `json:"carried,omitempty"`
	// Standing is the door's note of whether the program has borne the lease out. It is forgotten at a restart.
	Standing Standing `json:"-"`
	// Inherited says that the lease was made of an earlier release's offer, which may as well have been the user's.
	Inherited bool `json:"inherited,omitempty"`
	// Via is set only in a stored lease of a release that had no sources, if its program was bound to an interface.
	Via string `json:"via,omitempty"`
	// fresh says that it was dated since the start.
	fresh bool
	// setBack is how far the clock has leapt back, and Until has yet to.
	setBack time.Duration
}

// A Standing says what a door has found out about a lease.
type Standing int

// The standings.
const (
	Unchecked Standing = iota
	Confirmed
	Doubted
)

// A Table holds the claims on every key that has a lease. All publishing through a
// node must go through its Table. It is safe for concurrent use.
type Table struct {
	node        Node
	maxLifetime time.Duration

	mu      sync.Mutex
	entries map[lanternway.Key]*entry
	// inHand counts the calls by hand that are in progress. A key has no other publish meanwhile.
	inHand map[lanternway.Key]int
	// leased counts the keys that have a lease through each door.
	leased map[Door]int
	lanes  map[Door]*lane
	file   file
	// permits are by source.
	permits map[string]permit
	// wall and awake are the node's clock and the monotonic one, as read together.
	wall, awake time.Time
	// leapt is when they last parted or the node started, by the monotonic one.
	leapt time.Time
	// confirmed says that peers have agreed with the clock since the start. Until then a leap back may be its correction,
	// which is nothing to the leases of an earlier run.
	confirmed bool
	sweeper   *time.Timer
	closed    bool
	last      []multiaddr.Multiaddr // of the last lease
}

// Open returns the table that is kept in the file at path, and goes on with whatever it had left to do.
func Open(node Node, path string) (*Table, error) {
	t := &Table{
		node: node, maxLifetime: node.Network().MaxLifetime,
		entries: map[lanternway.Key]*entry{}, inHand: map[lanternway.Key]int{}, leased: map[Door]int{},
		lanes: map[Door]*lane{Router: {}, Tracker: {}}, file: file{path: path, changed: map[lanternway.Key]bool{}, ends: map[lanternway.Key]int{}},
		wall: node.Now().Round(0), awake: time.Now(), leapt: time.Now(),
		permits: map[string]permit{},
	}
	if err := t.read(); err != nil {
		return nil, err
	}
	t.sweep()
	return t, nil
}

// Close ends t's work. Nothing that was acknowledged is lost without it.
func (t *Table) Close() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed = true; t.sweeper != nil {
		t.sweeper.Stop()
	}
	t.now()          // The machine may have just woken.
	t.file.changes++ // A write finds out whether the file is still there.
	return t.flush(context.Background(), t.file.changes)
}

// Hold starts or extends a lease, and returns how long the client has held it. It fails only with
// [ErrFull]. Call Sync before telling the client. Nobody need wait for the Outcome.
func (t *Table) Hold(key lanternway.Key, l Lease) (*Outcome, time.Duration, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now, e := t.now(), t.entries[key]
	if e == nil {
		e = &entry{key: key}
	}
	if t.heed(e); len(e.through(l.Door)) == 0 && t.leased[l.Door] >= MaxKeys {
		return nil, 0, fmt.Errorf("%w: a node publishes at most %d for this kind of program", ErrFull, MaxKeys)
	}
	t.entries[key], l.Addresses = e, t.share(l.Addresses)
	e.resumed = e.resumed && e.Hand != nil
	if p, _ := t.offered(key); e.Sent == nil && e.Maybe == nil && p.Withdrawn && !p.Saved && !p.Learned {
		e.Maybe = []uint64{withdrawal} // The node may sign it only after this, and it is the earlier word all the same.
	}
	held := Held{Lease: l, Key: key, Since: now, Until: now.Add(l.Lifetime), fresh: true}
	if at := slices.IndexFunc(e.Leases, held.sameClient); at >= 0 {
		old := e.Leases[at]
		held.Since, held.Standing, held.Place = old.Since, old.Standing, max(old.Place, l.Place)
		if l.Slack > 0 && old.same(l) && old.Carried == 0 && old.Until.After(held.Until.Add(-l.Slack)) && t.saved(e, now) {
			e.Leases[at].Place = held.Place
			return saved, now.Sub(old.Since), nil
		}
		if old.Lifetime == l.Lifetime && old.Until.After(held.Until) {
			held.Until = old.Until // The clock may be slow. If it is right, the sweep sees to that.
		}
		t.drop(e, held.sameClient)
	} else if others := e.through(l.Door); len(others) >= MaxClients {
		t.drop(e, others[0].sameClient)
	}
	if !e.resumed {
		e.Asked = now
	}
	if t.add(e, held); l.Door == Router && e.queued == t.lanes[Tracker] {
		t.dequeue(e) // Its caller waits, and must not do so behind a stranger's announces.
	}
	return t.publish(e), now.Sub(held.Since), nil
}

// Fits fails if key's record can have none of l's addresses: with [ErrLeftOut] if other claims leave no
// room, or because the node lacks their IP version. It is held all the same, and is published once that changes.
func (t *Table) Fits(key lanternway.Key, l Lease) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	now, e := t.now(), t.entries[key]
	if e == nil || !slices.ContainsFunc(e.Leases, Held{Lease: l}.sameClient) {
		return nil
	}
	h := e.Hand
	if !e.Taken {
		h = t.nodesOffer(key, now)
	}
	public := t.node.Status().Addresses
	if !t.isPermitted(Held{Lease: l}, public) {
		return nil
	}
	offer := t.merge(h, e.Leases, now, public)
	if offer == nil {
		return nil
	}
	switch kept := without(l.Addresses, func(a multiaddr.Multiaddr) bool { return !slices.ContainsFunc(offer.Addresses, a.Equal) }); {
	case len(kept) == 0:
		return ErrLeftOut
	case unfillable(kept, public):
		return errNoAddress
	}
	return nil
}

// Release ends a client's lease on key, and reports whether there was one. Call Sync before telling the client.
func (t *Table) Release(key lanternway.Key, d Door, client string) bool {
	return t.ReleaseBefore(key, d, client, math.MaxUint64)
}

// ReleaseBefore is Release for a lease whose Place is no later than the given one.
func (t *Table) ReleaseBefore(key lanternway.Key, d Door, client string, place uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	e := t.entries[key]
	if e == nil || !t.drop(e, func(h Held) bool { return h.Door == d && h.Client == client && h.Place <= place }) {
		return false
	}
	if t.publish(e); !e.Taken && len(e.Leases) == 0 {
		t.forget(e)
	}
	return true
}

// Sync returns once all that has been said to t is on disk, or fails with [lanternway.ErrDisk].
// The table then keeps trying.
func (t *Table) Sync(ctx context.Context) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.flush(ctx, t.file.promised)
}

// Carry extends a client's leases as if it had asked for each again, unless that gains less than slack.
// It is for a program that was cut short while it was asking.
func (t *Table) Carry(d Door, client string, slack time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now, whose := t.now(), Held{Lease: Lease{Door: d, Client: client}}
	for _, e := range t.entries {
		if at := slices.IndexFunc(e.Leases, whose.sameClient); at >= 0 {
			h := &e.Leases[at]
			if gain := now.Add(h.Lifetime).Sub(h.Until.Add(h.setBack)); gain > slack && h.Until.After(now) && !h.Inherited {
				h.Until, h.Carried = h.Until.Add(gain), h.Carried+gain // This holds whichever clock is right.
				t.promise(e)
				t.publish(e)
			}
		}
	}
	t.startWriting()
}

// ExcuseOneRound lets a door's programs miss one turn to ask for their leases of at least the given lifetime. It is for
// a start: a program that called while the node was off may not try again before its next turn.
func (t *Table) ExcuseOneRound(d Door, lifetime time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := t.now()
	for _, e := range t.entries {
		for i, h := range e.Leases {
			if h.Door != d || h.Lifetime < lifetime || h.Inherited {
				continue
			}
			carried := max(h.Carried, h.Lifetime)
			// The node does not ask the holders about a record that has expired. The folder
			// may be from a backup, and the user may have withdrawn the key since.
			if h.Overdue(now) && !t.renewed(e) && (e.Sent == nil && h.Carried == 0 || e.Sent != nil && !e.Sent.Expires.After(now)) {
				carried = 0
			}
			e.Leases[i].Until, e.Leases[i].Carried = h.Until.Add(carried-h.Carried), carried
			t.note(e)
		}
	}
}

// renewed reports whether the node renews e's record by itself. It then asks the holders after a start, and Sent.Expires says nothing.
func (t *Table) renewed(e *entry) bool {
	p, known := t.offered(e.key)
	return known && !p.Withdrawn && !p.Offer.Once && e.Taken
}

// Overdue reports whether h would have run out by now, had it not been carried.
func (h Held) Overdue(now time.Time) bool { return h.Until.Add(-h.Carried).Before(now) }

// On returns the leases on key through a door, first the one that was heard from longest ago.
func (t *Table) On(key lanternway.Key, d Door) []Held {
	t.mu.Lock()
	defer t.mu.Unlock()
	if e := t.entries[key]; e != nil {
		return e.through(d)
	}
	return nil
}

// Through returns the leases through a door that have not run out, first the one that was heard from longest ago.
func (t *Table) Through(d Door) (leases []Held) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := t.now()
	for _, e := range t.entries {
		leases = append(leases, slices.DeleteFunc(e.through(d), func(h Held) bool { return !h.Until.After(now) })...)
	}
	slices.SortFunc(leases, func(a, b Held) int { return a.Until.Add(-a.Lifetime).Compare(b.Until.Add(-b.Lifetime)) })
	return leases
}

// Published counts the publishes that have succeeded for a door.
func (t *Table) Published(d Door) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.lanes[d].published
}

// Crowd returns the leases on each key through a door if that is full, and otherwise nothing.
func (t *Table) Crowd(d Door) (crowd [][]Held) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.now(); t.leased[d] < MaxKeys {
		return nil
	}
	for _, e := range t.entries {
		if leases := e.through(d); len(leases) > 0 {
			crowd = append(crowd, leases)
		}
	}
	return crowd
}

// Note sets the standing of h, if it is still held.
func (t *Table) Note(h Held, s Standing) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if e := t.entries[h.Key]; e != nil {
		if at := slices.IndexFunc(e.Leases, h.sameClient); at >= 0 {
			e.Leases[at].Standing = s
		}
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

func (t *Table) add(e *entry, h Held) {
	if len(e.through(h.Door)) == 0 {
		t.leased[h.Door]++
	}
	e.Leases, e.door = append(e.Leases, h), h.Door
	t.promise(e)
}

// drop ends those of e's leases that are gone, and reports whether there were any.
func (t *Table) drop(e *entry, gone func(Held) bool) (dropped bool) {
	for at := slices.IndexFunc(e.Leases, gone); at >= 0; at = slices.IndexFunc(e.Leases, gone) {
		e.door, dropped = e.Leases[at].Door, true
		if e.Leases = slices.Delete(e.Leases, at, at+1); len(e.through(e.door)) == 0 {
			t.leased[e.door]--
		}
		t.promise(e)
	}
	return dropped
}

// clear ends every claim on e.
func (t *Table) clear(e *entry) {
	t.drop(e, func(Held) bool { return true })
	e.Hand = nil
	t.promise(e)
	e.tell(errEnded)
}

// forget leaves the key of e, which has no leases, to the node.
func (t *Table) forget(e *entry) {
	t.dequeue(e)
	delete(t.entries, e.key)
	t.note(e)
	t.file.ends[e.key] = t.file.changes
	e.tell(errEnded)
}

// share keeps one copy of the addresses that a program gives for thousands of keys.
func (t *Table) share(addresses []multiaddr.Multiaddr) []multiaddr.Multiaddr {
	if !sameAddresses(addresses, t.last) {
		t.last = addresses
	}
	return t.last
}

// minLeap is the least difference between the two clocks that counts as a sleep, or as the clock being set.
const minLeap = 30 * time.Second

// now returns the time by the node's clock. If that has leapt ahead, the leases leap with it: while the machine slept, so did
// the timers by which its programs ask again. Records do expire meanwhile, and the sweep renews them. No leap
// shortens a lease. The sweep does that, once peers have confirmed the clock.
func (t *Table) now() time.Time {
	now, awake := t.node.Now().Round(0), time.Now()
	leap := now.Sub(t.wall) - awake.Sub(t.awake)
	if leap.Abs() < minLeap {
		return now
	}
	t.wall, t.awake, t.leapt = now, awake, awake
	for _, e := range t.entries {
		for i, h := range e.Leases {
			if t.confirmed || h.fresh || leap > 0 {
				e.Leases[i].Since, e.Leases[i].Until = h.Since.Add(leap), h.Until.Add(max(leap, 0))
				e.Leases[i].setBack += min(leap, 0)
			}
		}
		switch t.note(e); {
		case e.Sent == nil || !t.confirmed:
		case leap < 0:
			e.Sent.Expires = time.Time{} // It was reckoned by the wrong clock.
		case !e.Sent.Expires.After(now) && (e.Hand == nil || !e.Hand.Until.IsZero()):
			e.Sent = nil // The node will forget it, which the next start would take for a withdrawal.
		}
	}
	return now
}
