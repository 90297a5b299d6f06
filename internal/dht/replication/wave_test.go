package replication

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file has the set-up for tests of what readers see while records are being handed over.

func (s *scene) startAll(nodes []*rpctest.Node) (holders []holder) {
	for _, node := range nodes {
		holders = append(holders, s.start(node))
	}
	return holders
}

// renew gives holders the members' latest announcements, which no gossip does here.
func (s *scene) renew(holders ...holder) {
	for _, node := range s.nodes {
		latest := membershiptest.Announce(node)
		for _, h := range holders {
			_, _ = h.members.Admit(latest) // It may have that one.
		}
	}
}

// list has h hear of a member.
func (h holder) list(t *testing.T, member *rpctest.Node) {
	h.members.Joined = func(e membership.Entry) { h.Listed(e.Position) }
	if _, err := h.members.Admit(membershiptest.Announce(member)); err != nil {
		t.Fatal(err)
	}
}

// names reports whether h may send a reader of point to another holder.
func (h holder) names(other holder, point keyspace.Point) bool {
	s := h.sources.find(other.Position)
	_, listed := h.members.ContactAt(other.Position)
	return s != nil && listed && h.sources.covers(s, point)
}

// needs reports whether h would not have a reader of point do without some source.
func (h holder) needs(point keyspace.Point) bool {
	return slices.ContainsFunc(h.sources.name(point), func(s wire.Source) bool { return s.Needed })
}

// naming counts the holders who name any source for a point.
func naming(holders []holder, point keyspace.Point) int {
	return len(slices.DeleteFunc(slices.Clone(holders), func(h holder) bool { return len(h.sources.name(point)) == 0 }))
}

// A reading is what came of a lookup.
type reading struct {
	// newest is the newest version that anyone has shown.
	newest record.Record
	// owners are those of all that were.
	owners map[identity.Key]bool
	// sure says that a caller would be told that there is nothing more.
	over, settled, sure bool
	took                time.Duration
}

func (r reading) String() string {
	return fmt.Sprintf("version %d, settled: %t, sure: %t, after %v", r.version(), r.settled, r.sure, r.took)
}

func (r reading) version() uint64 {
	if r.newest.IsZero() {
		return 0
	}
	return r.newest.Seq()
}

// read begins a lookup of a key that has one owner at most.
func (h holder) read(key record.Key) *reading {
	r, began, point := &reading{owners: map[identity.Key]bool{}}, h.env.Now(), key.Point(h.env.Network, 0)
	take := func(answer *wire.Answer) (news bool) {
		for _, shown := range answer.Records {
			r.owners[shown.Owner()] = true
			if shown.Supersedes(r.newest) {
				r.newest, news = shown, true
			}
		}
		return news
	}
	var l *lookup.Lookup
	l = h.finder().Start(new(rpc.Job), lookup.Plan{
		Point: point, Goal: lookup.Read,
		Question: func(_ *lookup.Peer, again bool) wire.Request {
			get := &wire.Get{Point: point, Page: wire.Page{Limit: wire.MaxLimit}}
			if again && !r.newest.IsZero() {
				get.Have = []record.Version{r.newest.Version()}
			}
			return get
		},
		Heard: func(p *lookup.Peer, _ wire.Request, reply wire.Body) {
			if answer, ok := reply.(*wire.Answer); ok {
				p.Outcome, p.Replica, p.Unsure = lookup.Routed, answer.Replica, answer.Unsure
				if take(answer) {
					p.Outcome = lookup.Held
				}
			}
		},
		Done: func(settled bool) {
			r.over, r.settled, r.sure, r.took = true, settled, settled && l.Whole(), h.env.Since(began)
		},
	})
	return r
}

// readAll has some of the readers look up keys, all at once.
func (s *scene) readAll(readers []holder, keys []record.Key) (readings []*reading) {
	for _, key := range keys {
		readings = append(readings, readers[s.Rand.IntN(len(readers))].read(key))
	}
	s.Until(time.Minute, func() bool { return !slices.ContainsFunc(readings, func(r *reading) bool { return !r.over }) })
	return readings
}

// expectAbsent fails unless readers are told within a limit that keys without records have none.
func (s *scene) expectAbsent(t *testing.T, readers []holder, limit time.Duration) {
	t.Helper()
	var keys []record.Key
	for range 8 {
		keys = append(keys, keyOf(-1-s.Rand.IntN(1<<30)))
	}
	for _, r := range s.readAll(readers, keys) {
		if !r.sure || r.took > limit {
			t.Fatalf("the lookup of a key without records came to %+v", *r)
		}
	}
}

// expectShown fails unless a reader is shown a record in time, whether or not its lookup settles.
func (s *scene) expectShown(t *testing.T, readers []holder, want record.Record) {
	t.Helper()
	if got := s.readAll(readers, []record.Key{want.Key()})[0]; got.newest != want || got.took > slowly {
		t.Fatalf("the lookup of a saved record came to %v", *got)
	}
}

// expectSettled is expectShown for a lookup that must settle.
func (s *scene) expectSettled(t *testing.T, readers []holder, want record.Record) {
	t.Helper()
	if got := s.readAll(readers, []record.Key{want.Key()})[0]; !got.settled || got.newest != want || got.took > slowly {
		t.Fatalf("the lookup of a saved record came to %v", *got)
	}
}

// outwait has members run until one that was silent at a given time would have lapsed. All stay listed, as liars do.
func (s *scene) outwait(members []holder, from time.Time) {
	for end := from.Add(membership.Lifetime + time.Minute); s.Now().Before(end); {
		s.renew(members...)
		s.Advance(min(end.Sub(s.Now()), 8*time.Minute))
	}
}

// promptly is how long a lookup takes that waits only as it would for a silent member. slowly also waits for a source.
const promptly, slowly = 1500 * time.Millisecond, rpc.ReplyWait + 500*time.Millisecond

// A wave is members who lack the library of one holder. While stalled is set they refuse every Offer but the first
// with copies, which stands for a sweep that takes very long.
type wave struct {
	*scene
	old       holder
	newcomers []holder
	records   []record.Record
	stalled   bool
}

// newWave returns newcomers who have all joined the holder.
func newWave() *wave {
	w := &wave{scene: newScene(70), stalled: true}
	w.old, w.newcomers = w.settle(w.nodes[69:])[0], w.startAll(w.nodes[:69])
	w.records = w.library(600, w.old)
	w.stall()
	return w
}

// newCommunity returns members who have all long caught up with each other. All have the least upload cap.
func newCommunity(members int) *wave {
	net := rpctest.New(1)
	net.UploadCap = rpc.MinCap
	w := &wave{scene: sceneOn(net, members)}
	w.quota = 22 << 20
	all := w.startAll(w.nodes)
	w.old, w.newcomers = all[members-1], all[:members-1]
	w.Advance(11 * time.Minute)
	return w
}

func (w *wave) stall() {
	for _, h := range w.newcomers {
		serve, begun := h.Serve, false
		h.Serve = func(q *rpc.Inquiry) {
			offer, ok := q.Body.(*wire.Offer)
			switch {
			case !ok || !w.stalled:
			case begun:
				q.Refuse(wire.Busy)
				return
			case len(offer.Copies) > 0:
				offer.Copies, begun = offer.Copies[:1], true
				reply := q.Reply
				q.Reply = func(wire.Body) { reply(&wire.Refusal{Reason: wire.Busy}) }
			}
			serve(q)
		}
	}
}

// comeBack makes the newcomers members who have been away, and have kept their disks.
func (w *wave) comeBack(t *testing.T) {
	for i, h := range w.newcomers {
		h.give(w.record)
		w.newcomers[i] = w.restart(t, h)
	}
	w.stall()
}

// entries returns what h has on disk beside its records.
func (h holder) entries() map[string]string {
	saved := map[string]string{}
	for _, e := range h.Entries() {
		saved[e.Key] = e.Value
	}
	return saved
}

// resume is restart with such entries.
func (s *scene) resume(t *testing.T, h holder, saved map[string]string) holder {
	t.Helper()
	h = s.restart(t, h)
	h.Restore(saved)
	return h
}

// restartAll restarts the newcomers with what they have saved.
func (w *wave) restartAll(t *testing.T) {
	saved := make([]map[string]string, len(w.newcomers))
	for i, h := range w.newcomers {
		saved[i] = h.entries()
	}
	w.comeBack(t)
	for i, h := range w.newcomers {
		h.Restore(saved[i])
	}
}

// part cuts one side off from the rest, and ends any other partition.
func (w *wave) part(side ...holder) {
	in := func(addr netip.AddrPort) bool {
		return slices.ContainsFunc(side, func(h holder) bool { return h.Addr == addr })
	}
	for _, h := range append(slices.Clone(w.newcomers), w.old) {
		h.Admits = func(from netip.AddrPort) bool { return in(from) == in(h.Addr) }
	}
}

// saveApart cuts the holder off, and leaves it the only one of a library.
func (w *wave) saveApart(records int) {
	w.renew(append(slices.Clone(w.newcomers), w.old)...)
	w.part(w.old)
	w.Advance(2 * time.Minute)
	w.records = w.library(records, w.old)
}

// giveEarlier gives the others an earlier version of the first records, as if they had copied it from each other.
func (w *wave) giveEarlier(n int) {
	for i := range n {
		earlier := w.owner.Sign(keyOf(i), 20*time.Minute)
		for _, h := range w.newcomers {
			if h.Ball().Has(earlier.Key().Point(h.env.Network, 0)) {
				h.give(earlier)
			}
		}
	}
}

// owed returns the records that only the holder has.
func (w *wave) owed() []record.Record {
	return slices.DeleteFunc(slices.Clone(w.records), func(r record.Record) bool {
		return slices.ContainsFunc(w.newcomers, func(h holder) bool { return h.has(r) })
	})
}

// watch looks up n of the records that only the holder has, every few seconds for a time, and shows judge each.
func (w *wave) watch(t *testing.T, n int, lasts time.Duration, judge func(want record.Record, got *reading) bool) {
	t.Helper()
	if len(w.owed()) == 0 {
		t.Fatal("the hand-over is over")
	}
	for began := w.Now(); w.Since(began) <= lasts; w.Advance(5 * time.Second) {
		var keys []record.Key
		wanted := env.Draw(w.Rand, w.owed(), n)
		for _, r := range wanted {
			keys = append(keys, r.Key())
		}
		for i, got := range w.readAll(w.newcomers, keys) {
			if !judge(wanted[i], got) {
				t.Fatalf("after %v a lookup that took %v was shown the record: %t, an older one: %t, settled: %t, sure: %t",
					w.Since(began), got.took, got.newest == wanted[i], !got.newest.IsZero(), got.settled, got.sure)
			}
		}
	}
}

// expectFound fails unless readers get the records that only the holder has, and every one of their homes names it.
func (w *wave) expectFound(t *testing.T, lasts time.Duration) {
	t.Helper()
	w.watch(t, 8, lasts, func(want record.Record, got *reading) bool { return got.settled && got.newest == want })
	for _, r := range w.owed() {
		point := r.Key().Point(w.old.env.Network, 0)
		names := func(h holder) bool { return h.Ball().Has(point) && h.names(w.old, point) }
		if !w.old.Ball().Has(point) && !slices.ContainsFunc(w.newcomers, names) {
			t.Fatal("a home would not send readers to the holder")
		}
	}
}

// expectNoDenial fails if readers are told that such a record does not exist. They may time out.
func (w *wave) expectNoDenial(t *testing.T, lasts time.Duration) {
	t.Helper()
	w.watch(t, 32, lasts, func(want record.Record, got *reading) bool { return got.newest == want || !got.sure })
}

// expectEnd lets the hand-over go on. It must end, and nobody go on naming a source.
func (w *wave) expectEnd(t *testing.T) {
	t.Helper()
	w.stalled = false
	w.expectNoDenial(t, time.Minute)
	if n := homeless(w.newcomers, w.records, 1); n > 0 {
		t.Fatalf("%d records have not come", n)
	}
	w.expectAbsent(t, w.newcomers, time.Second)
	for i := 0; i < 3 && naming(w.newcomers, w.point) > 0; i++ {
		w.Advance(time.Minute)
	}
	if naming(w.newcomers, w.point) > 0 {
		t.Errorf("in the end %d name a source", naming(w.newcomers, w.point))
	}
}
