//go:build !race

package dht

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/testseed"
	"github.com/lanternway/lanternway/internal/wire"
)

// A viewer is a follower who has blocked some owners, and reads on until others have taken their places.
type viewer struct {
	*node
	blocked       map[identity.Key]bool
	watch, lookup Call
	hints         int
	// page is what it shows, unless it is failing. next is the one that it is gathering.
	page, next []record.Record
	failing    bool
}

func (n *node) view(blocked map[identity.Key]bool) *viewer {
	v := &viewer{node: n, blocked: blocked, watch: n.Watch(n.clock(), content(0)), hints: -1}
	v.poll()
	return v
}

func (v *viewer) poll() {
	if results := v.results[v.lookup]; len(results) > 0 {
		r := results[0]
		v.next, v.lookup = v.gather(v.next, r.Records), 0
		switch {
		case r.Err != nil && !errors.Is(r.Err, ErrNotFound):
			v.failing, v.hints = true, -1
		case len(v.next) < wire.MaxLimit && r.Next.After > 0:
			v.read(r.Next)
		default:
			v.page, v.failing = v.next[:min(len(v.next), wire.MaxLimit)], false
		}
	}
	if v.lookup == 0 && v.hints < len(v.results[v.watch]) {
		v.hints, v.next = len(v.results[v.watch]), nil
		v.read(query.Cursor{})
	}
	v.w.after(20*time.Millisecond, v.poll)
}

func (v *viewer) read(from query.Cursor) {
	v.lookup = v.Lookup(v.clock(), Query{Key: content(0), From: from, Watched: true})
	v.drain()
}

func (v *viewer) gather(had, more []record.Record) []record.Record {
	for _, r := range more {
		if !v.blocked[r.Owner()] && !slices.ContainsFunc(had, func(h record.Record) bool { return h.Owner() == r.Owner() }) {
			had = append(had, r)
		}
	}
	return had
}

// agrees compares the page with all that ordinary lookups at the same node find.
func (v *viewer) agrees(after string) {
	v.w.Helper()
	var all []record.Record
	for r := v.find(content(0)); ; r = v.await(v.Lookup(v.clock(), Query{Key: content(0), From: r.Next})) {
		if r.Err != nil && !errors.Is(r.Err, ErrNotFound) {
			v.w.Fatalf("after %s a lookup ends with %v", after, r.Err)
		}
		if all = v.gather(all, r.Records); r.Next.After == 0 {
			break
		}
	}
	stale := slices.DeleteFunc(slices.Clone(v.page), func(r record.Record) bool { return slices.Contains(all, r) })
	if v.failing || len(stale) > 0 || len(v.page) != min(len(all), wire.MaxLimit) {
		v.w.Fatalf("after %s lookups find %d records. The watch shows %d, of which %d are stale (failing: %v)",
			after, len(all), len(v.page), len(stale), v.failing)
	}
}

// crowdedKey returns a world in which so many owners provide content(0). Those beyond the members are behind NATs.
func crowdedKey(t *testing.T, members, owners int) (*world, []*node) {
	w := newWorld(t, members)
	for len(w.nodes) < owners {
		w.addBehindNAT()
	}
	for _, n := range w.nodes[:owners] {
		n.save(Intent{Key: content(0), Lifetime: 24 * time.Hour})
	}
	return w, slices.Clone(w.nodes[:owners])
}

func ownerOf(owners []*node, r record.Record) *node {
	return owners[slices.IndexFunc(owners, func(n *node) bool { return n.contact.Key == r.Owner() })]
}

func TestWatchesAgreeWithLookups(t *testing.T) {
	t.Parallel()
	for seed, size := range []struct{ members, owners int }{{9, 1}, {9, 26}, {14, 12}, {24, 21}, {40, 60}} {
		t.Run(fmt.Sprintf("%d members and %d owners", size.members, size.owners), func(t *testing.T) {
			t.Parallel()
			w, owners := crowdedKey(t, size.members, size.owners)
			dice, reader, blocked := rand.New(rand.NewPCG(testseed.Mix(uint64(seed)), 0)), w.addBehindNAT(), map[identity.Key]bool{}
			w.run(time.Minute)
			viewers := []*viewer{reader.view(blocked), reader.view(blocked)}
			// Half of the changes are to the page, however many owners there are.
			someone := func() *node {
				if page := viewers[0].page; len(page) > 0 && dice.IntN(2) == 0 {
					return ownerOf(owners, page[dice.IntN(len(page))])
				}
				return owners[dice.IntN(len(owners))]
			}
			change := func() {
				someone().save(Intent{Key: content(0), Lifetime: 24 * time.Hour, Withdraw: dice.IntN(5) < 2})
			}
			steps := []struct {
				name   string
				do     func()
				within time.Duration
			}{
				{"a change", change, 2 * time.Second},
				{"several changes", func() {
					for range 6 {
						change()
						w.run(3 * time.Second)
					}
				}, 0},
				{"an expiry", func() { someone().save(Intent{Key: content(0), Lifetime: 15 * time.Second}) }, 17 * time.Second},
				{"a block", func() {
					key := someone().contact.Key
					blocked[key], viewers[0].hints, viewers[1].hints = !blocked[key], -1, -1
				}, 2 * time.Second},
				{"lost notices", func() {
					w.dropNotices(func(*node) bool { return true })
					change()
					w.run(time.Second)
					w.tap = nil
				}, 59 * time.Second},
				{"a partition", func() {
					w.cut(func(a, _ *node) bool { return a == reader })
					change()
					w.run(time.Duration(5+dice.IntN(90)) * time.Second)
					w.tap = nil
				}, time.Minute},
			}
			w.run(2 * time.Second)
			for i := range 40 {
				step := steps[dice.IntN(len(steps))]
				step.do()
				w.run(step.within)
				for _, v := range viewers {
					v.agrees(fmt.Sprintf("%s, in step %d,", step.name, i))
				}
			}
		})
	}
}

func TestAWatchThatIsCutOffSaysSo(t *testing.T) {
	t.Parallel()
	w, _ := crowdedKey(t, 10, 1)
	v := w.addBehindNAT().view(nil)
	w.run(3 * time.Minute)
	w.cut(func(a, _ *node) bool { return a == v.node })
	if w.run(75 * time.Second); !v.failing {
		t.Error("it still shows its page")
	}
}

func TestAWatchIsNotConfirmedByTheFewHoldersOnItsSideOfAPartition(t *testing.T) {
	t.Parallel()
	w, _ := crowdedKey(t, 14, 1)
	f := w.nodes[13].follow(content(0))
	w.cut(func(a, b *node) bool { return slices.Index(w.nodes, a) < 9 && slices.Index(w.nodes, b) >= 9 })
	if w.run(3 * time.Minute); f.lookups == 1 {
		t.Error("it has not looked again")
	}
}

func TestWatchesCostUnderAKilobyteASecondWhileMostMembersAreOff(t *testing.T) {
	t.Parallel()
	if cost := costOfWatchesInAnOutage(t, true); cost > 1000 {
		t.Errorf("they cost %.0f bytes a second", cost)
	}
}

func TestWatchesOfKeysWithoutRecordsCostUnderAKilobyteASecondWhileMostMembersAreOff(t *testing.T) {
	t.Parallel()
	if cost := costOfWatchesInAnOutage(t, false); cost > 1000 {
		t.Errorf("they cost %.0f bytes a second", cost)
	}
}

func TestAllWatchesComeOutOfDoubtSoonAfterAnOutage(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 24)
	for i := range 50 {
		w.nodes[4].save(provide(i))
	}
	w.cut(func(a, b *node) bool { return slices.Index(w.nodes, a) < 9 && slices.Index(w.nodes, b) >= 9 })
	w.run(time.Minute)
	var followers []*follower
	for i := range 100 {
		followers = append(followers, w.nodes[3].follow(content(i)))
	}
	inDoubt := func() int {
		return len(slices.DeleteFunc(slices.Clone(followers), func(f *follower) bool { return !f.inDoubt }))
	}
	if w.run(3 * time.Minute); inDoubt() < len(followers) {
		t.Fatalf("only %d have a cursor or an error during the outage", inDoubt())
	}
	w.tap = nil
	if w.run(150 * time.Second); inDoubt() > 0 {
		t.Errorf("%d still have a cursor or an error", inDoubt())
	}
}

// costOfWatchesInAnOutage returns the bytes a second that 100 of them take.
func costOfWatchesInAnOutage(t *testing.T, provided bool) float64 {
	w := newWorld(t, 24)
	reader := w.nodes[3]
	for i := range 100 {
		if provided {
			w.nodes[4].save(provide(i))
		}
		reader.follow(content(i))
	}
	for _, n := range w.nodes[11:] {
		n.kill()
	}
	bytes := 0
	w.tap = func(from *node, d Datagram) bool {
		if d.Purpose == wire.ForLookup && (from == reader || d.To == reader.contact.Addr) {
			bytes += len(d.Data)
		}
		return true
	}
	const seconds = 600
	w.run(seconds * time.Second)
	return float64(bytes) / seconds
}

func TestAWatchHearsOfAnOwnerWhoReturnsWhileItsWithdrawalIsLookedUp(t *testing.T) {
	t.Parallel()
	w, owners := crowdedKey(t, 12, 1)
	reader := w.addBehindNAT()
	w.run(time.Minute)
	f := reader.follow(content(0))
	w.nodes[10].delay = 100 * time.Millisecond
	for gap := range 8 {
		w.run(time.Minute)
		owners[0].Publish(owners[0].clock(), withdrawal(0))
		owners[0].drain()
		w.run(time.Duration(gap) * 40 * time.Millisecond)
		f.shows(3*time.Second, owners[0].save(provide(0)))
	}
}

// Anyone can have honest holders hint in vain, with records that expire before they are looked up.
func TestAWatchHearsWithinAMinuteThoughAllItsHoldersAreDiscredited(t *testing.T) {
	t.Parallel()
	w, owners := crowdedKey(t, 9, 3)
	v := w.addBehindNAT().view(nil)
	for i := range uint64(6) {
		w.run(time.Minute)
		for _, n := range w.nodes[:9] {
			n.Wake(n.clock())
			n.watches.register.Changed(w.pointOf(content(0)), record.Version{Owner: 1, Seq: i + 1})
			n.drain()
		}
	}
	w.nodes[5].save(provide(0))
	w.run(time.Minute)
	v.agrees("a new provider")
	owners[0].save(withdrawal(0))
	w.run(2 * time.Second)
	v.agrees("a withdrawal")
}

func TestChangesOffItsPageCostAWatchNoLookup(t *testing.T) {
	t.Parallel()
	w, owners := crowdedKey(t, 30, 30)
	f := w.addBehindNAT().follow(content(0))
	for _, r := range f.page {
		owners = slices.DeleteFunc(owners, func(n *node) bool { return n.contact.Key == r.Owner() })
	}
	for _, n := range owners {
		n.save(provide(0))
		w.run(time.Minute)
	}
	if f.lookups != 1 {
		t.Errorf("it has made %d lookups", f.lookups)
	}
}

func TestIdleWatchesLeaveRoomForLookupsInBulk(t *testing.T) {
	t.Parallel()
	w, _ := crowdedKey(t, 9, 1)
	n := w.nodes[3]
	for i := range maxCalls + 1 {
		n.Watch(n.clock(), content(i))
	}
	if r := n.await(n.FindInBulk(n.clock(), Search{Keys: []record.Key{content(0)}})); r.Err != nil {
		t.Error(r.Err)
	}
}
