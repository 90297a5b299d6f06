//go:build !race

package dht

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A homecoming is a community whose members were off for the night, but for nine. Those have saved a library, which begins
// with updates of keys that the rest have. One of the nine is left as its only holder. All have an upload cap, and the rest are off.
type homecoming struct {
	*world
	holder    *node
	returners []*node
	library   []record.Record
}

const updates = 300

// newHomecoming leaves the holder off too, for so long that it is no member until others have come.
func newHomecoming(t *testing.T, members, keys, uploadCap int) *homecoming {
	m := newEvening(t, members, keys, uploadCap)
	for _, r := range m.library {
		m.holder.keep(r)
	}
	m.holder.kill()
	m.run(time.Hour)
	return m
}

// newEvening returns a homecoming whose holder is still on, and has yet to be given the library. The other eight have just been switched off.
func newEvening(t *testing.T, members, keys, uploadCap int) *homecoming {
	w := newWorld(t, members)
	m, owner := &homecoming{world: w, holder: w.nodes[0], returners: w.nodes[9:]}, w.nodes[1]
	sign := func(i int) record.Record {
		r := owner.signAt(w.now, Intent{Key: content(i), Lifetime: 24 * time.Hour})
		return r
	}
	for i := range updates {
		r := sign(i)
		for _, n := range w.closest(r.Key())[:28] {
			n.keep(r)
		}
	}
	for _, n := range w.nodes {
		n.adjust = func(cfg *Config) { cfg.UploadCap = uploadCap }
	}
	m.holder.stop()
	m.holder.startWith(owner.contact).awaitServing()
	kill(m.returners)
	w.run(40 * time.Minute)
	for i := range keys {
		m.library = append(m.library, sign(i))
	}
	kill(w.nodes[1:9])
	return m
}

// keep puts a copy on n's disk, for its next start.
func (n *node) keep(r record.Record) {
	e := (&storage.Copy{Record: r, Since: n.w.now.UnixMilli(), Until: r.Keep().Add(time.Hour).UnixMilli(), Arrival: storage.Witnessed}).Entry()
	n.saved[Entry{Shelf: e.Shelf, Key: e.Key}] = e.Value
}

func (m *homecoming) comeBack() {
	for _, n := range m.returners {
		n.startWith(m.holder.contact, m.returners[0].contact, m.returners[1].contact)
		m.run(50 * time.Millisecond)
	}
}

// keepBack loses the holder's offers of some records, which stands for a sweep that has yet to come to them.
func (m *homecoming) keepBack(records []record.Record) {
	tap, kept := m.wiretap(), func(c wire.Store) bool { return slices.Contains(records, c.Record) }
	m.tap = func(from *node, d Datagram) bool {
		if from != m.holder || d.Purpose != wire.ForRepair {
			return true
		}
		_, p := tap.open(from, d)
		offer, ok := rpc.BodyOf[*wire.Offer](p)
		return !ok || !slices.ContainsFunc(offer.Copies, kept)
	}
}

// A score counts how lookups of saved keys have ended.
// unheard are old versions too, from lookups that asked the holder and got no answer.
type score struct{ right, old, unheard, denied, failed int }

// read has the returners look up 15 keys a second for a time, and counts each lookup once it ends.
func (m *homecoming) read(lasts time.Duration) *score {
	s, dice := new(score), rand.New(m.rand)
	m.Cleanup(func() { m.Logf("score over %v: %+v", lasts, *s) })
	for began := m.now; m.now.Sub(began) < lasts; m.run(time.Second / 15) {
		n, want := m.returners[dice.IntN(len(m.returners))], m.library[dice.IntN(len(m.library))]
		if dice.IntN(5) < 2 {
			want = m.library[dice.IntN(updates)]
		}
		call := n.Lookup(n.clock(), Query{Key: want.Key(), Explain: true})
		n.drain()
		m.after(LookupTime+time.Second, func() {
			switch r := n.results[call][0]; {
			case slices.Contains(r.Records, want):
				s.right++
			case r.Err == nil && slices.Contains([]lookup.Outcome{lookup.Silent, lookup.Refused}, outcomeOf(m.holder, r)):
				s.unheard++
			case r.Err == nil:
				s.old++
			case errors.Is(r.Err, ErrNotFound):
				s.denied++
			default:
				s.failed++
			}
		})
	}
	return s
}

// watch is read for 40 seconds that begin a minute from now. Lookups go on meanwhile.
func (m *homecoming) watch() score {
	m.read(time.Minute)
	s := m.read(40 * time.Second)
	m.run(LookupTime + time.Second)
	return *s
}

// No lookup may be wrong. At most a fifth should time out, which about half of all networks miss, so it tries several.
func TestAHolderThatComesOnLongAfterTheOthersIsWaitedFor(t *testing.T) {
	t.Parallel()
	slow := false
	for members := 54; members < 60 && !slow; members++ {
		m := newHomecoming(t, members, 5000, rpc.MinCap)
		m.comeBack()
		m.run(15 * time.Minute)
		m.holder.startWith(m.returners[0].contact)
		s := m.watch()
		if s.old+s.unheard+s.denied > 0 || s.failed > 4*s.right {
			t.Fatalf("a minute after it came on, lookups among %d members ended so: %+v", members, s)
		}
		slow = 4*s.failed > s.right
	}
	knownbug.Shows(t, "slow-handover", slow, "over a fifth of the lookups time out a minute after the sole holder came on")
}

// Readers ask the 120 closest members at most.
func TestAReaderGetsAnUpdateFromAHolderThatIsFarBeyondTheRings(t *testing.T) {
	t.Parallel()
	m := newHomecoming(t, 150, 6000, 100_000)
	m.comeBack()
	m.run(time.Minute)
	far := slices.DeleteFunc(slices.Clone(m.library[:updates]), func(r record.Record) bool {
		return !slices.Contains(m.farthest(r.Key())[:10], m.holder)
	})[:5]
	m.keepBack(far)
	m.holder.startWith(m.returners[0].contact)
	m.run(25 * time.Second)
	for _, want := range far {
		if slices.ContainsFunc(m.returners, func(n *node) bool { return n.has(want) }) {
			t.Fatal("an update has been handed over")
		}
		if !slices.Contains(m.returners[0].find(want.Key()).Records, want) {
			t.Error("a lookup missed the update")
		}
	}
}

// At most a third of the lookups should time out. Most networks miss that since the roll call, so it tries several.
func TestMembersWhoAllHaveMuchToCatchUpOnDoNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	slow := false
	for members := 54; members < 58 && !slow; members++ {
		m := newHomecoming(t, members, 5000, rpc.MinCap)
		m.holder.start()
		m.run(30 * time.Second)
		m.comeBack()
		s := m.watch()
		if s.denied > 0 || s.failed > 4*s.right {
			t.Fatalf("a minute after they came back, lookups among %d members ended so: %+v", members, s)
		}
		slow = 2*s.failed > s.right
	}
	knownbug.Shows(t, "slow-homecoming", slow, "over a third of the lookups time out a minute after all came back")
}

func TestTheFirstMembersWhoServeAgainSettleNothingWithoutTheHolder(t *testing.T) {
	t.Parallel()
	m := newEvening(t, 54, 10_000, 100_000)
	for _, r := range m.library {
		if _, err := m.holder.server.Hold(&wire.Store{Record: r}, m.pointOf(r.Key()), wire.Contact{}); err != nil {
			t.Fatal(err)
		}
	}
	if m.run(time.Hour); m.holder.Role() != Serving {
		t.Fatalf("the holder is %v", m.holder.Role())
	}
	m.comeBack()
	m.run(6 * time.Second) // By then all have their lists.
	s := m.read(30 * time.Second)
	if m.run(LookupTime + time.Second); s.old+s.denied > 0 || s.right == 0 {
		t.Errorf("in the first half minute, lookups ended so: %+v", *s)
	}
}

func TestTheFirstMembersWhoServeAgainSettleNothingWithoutAHolderThatWasOffToo(t *testing.T) {
	t.Parallel()
	m := newHomecoming(t, 54, 10_000, 100_000)
	m.holder.start()
	m.run(30 * time.Second)
	m.comeBack()
	m.run(6 * time.Second) // By then all list the holder.
	s := m.read(30 * time.Second)
	if m.run(LookupTime + time.Second); s.old+s.denied > 0 || s.right == 0 {
		t.Errorf("in the first half minute, lookups ended so: %+v", *s)
	}
}

// These are the six seconds that the test above leaves out.
func TestMembersWhoHaveJustComeBackSettleNothingBeforeTheHolderIsListed(t *testing.T) {
	t.Parallel()
	m := newHomecoming(t, 32, 2000, 100_000)
	m.holder.start()
	m.run(30 * time.Second)
	m.comeBack()
	s := m.read(6 * time.Second)
	m.run(LookupTime + time.Second)
	if s.old+s.unheard+s.denied > 0 {
		t.Errorf("in the first six seconds, lookups ended so: %+v", *s)
	}
}

func TestAMemberWhoseListHasLapsedDoesNotServeAloneAtOnce(t *testing.T) {
	t.Parallel()
	m := newHomecoming(t, 30, updates, rpc.MinCap)
	m.holder.start()
	m.run(30 * time.Second)
	m.repeat(10*time.Millisecond, func() {
		for _, n := range m.returners {
			if n.Peer != nil && n.Role() == Serving && n.roll.Zone.Len() == 1 {
				t.Fatalf("%v serves its old copies, and lists nobody else", n.contact.Addr)
			}
		}
	})
	m.comeBack()
	m.run(3 * time.Second)
}

// All readers ask the holder, and it has the uplink for under half of them. Most are after keys that the home has nothing of, and can time out.
func TestAHolderWhoseCapIsFullStillCorrectsOldVersions(t *testing.T) {
	t.Parallel()
	m := newHomecoming(t, 32, 8000, rpc.MinCap)
	m.holder.start()
	m.run(30 * time.Second)
	for _, n := range m.returners {
		n.adjust = nil
	}
	m.comeBack()
	m.run(time.Minute)
	dice := rand.New(m.rand)
	m.repeat(time.Second/60, func() {
		n := m.returners[dice.IntN(len(m.returners))]
		n.Lookup(n.clock(), Query{Key: m.library[updates+dice.IntN(len(m.library)-updates)].Key()})
		n.drain()
	})
	m.run(5 * time.Second)
	s := m.read(15 * time.Second)
	if m.run(LookupTime + time.Second); s.old+s.unheard+s.denied > 0 || s.failed == 0 {
		t.Errorf("lookups ended so: %+v", *s)
	}
}

func TestAReaderGoesOnAskingAHolderThatIsBusyForTwoSeconds(t *testing.T) {
	t.Parallel()
	m := newHomecoming(t, 32, 8000, rpc.MinCap)
	m.holder.start()
	m.run(30 * time.Second)
	m.keepBack(m.library[:5])
	m.comeBack()
	m.run(time.Minute)
	var busyUntil time.Time
	m.intercept([]*node{m.holder}, func(x *exchange) {
		if _, read := x.request.(*wire.Get); read && m.now.Before(busyUntil) {
			x.reply.Body = &wire.Refusal{Reason: wire.Busy}
		}
	})
	asked, read := 0, []record.Record(nil)
	for _, want := range m.library[:updates] {
		if asked == 5 || slices.ContainsFunc(m.returners, func(n *node) bool { return n.has(want) }) {
			continue
		}
		asked, busyUntil = asked+1, m.now.Add(2*time.Second)
		// The eight who are still off may have saved a later one, so the answer need not settle.
		if r := m.returners[asked].find(want.Key()); !slices.Contains(slices.Concat(r.Records, r.Unconfirmed), want) {
			t.Error("a lookup missed the update")
		}
		read = append(read, want)
	}
	if asked == 0 {
		t.Fatal("all have been handed over")
	}
	for _, n := range m.nodes[1:9] {
		n.startWith(m.holder.contact)
	}
	m.run(5 * time.Minute)
	for i, want := range read {
		m.returners[i].expect(want.Key(), want)
	}
}
