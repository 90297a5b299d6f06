//go:build !race

package dht

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// These tests are about what a restart may and may not change in how far a member has caught up.

// emptiedWhileAllAreOff returns a world of ten members that has saved a key, and a reader. Then all members have gone
// off, and some have come back with empty disks. restart restarts those.
func emptiedWhileAllAreOff(t *testing.T, emptied int) (w *world, reader *node, saved record.Record, restart func()) {
	w = newWorld(t, 10)
	reader = w.addBehindNAT()
	saved = w.nodes[9].save(Intent{Key: content(0), Lifetime: 24 * time.Hour})
	for _, n := range w.nodes[:10] {
		n.kill()
	}
	back := w.nodes[1:][:emptied]
	for _, n := range back {
		clear(n.saved)
	}
	restart = func() {
		for _, n := range back {
			n.kill()
			n.startWith(w.nodes[0].contact, w.nodes[1].contact, w.nodes[2].contact)
		}
	}
	restart()
	return w, reader, saved, restart
}

func TestARestartDoesNotMakeAMemberWithAnEmptyDiskDenySavedKeys(t *testing.T) {
	t.Parallel()
	for emptied := 1; emptied <= 2; emptied++ {
		w, reader, saved, restart := emptiedWhileAllAreOff(t, emptied)
		w.judgeHoldersAlone()
		for life := range 3 {
			for began := w.now; w.now.Sub(began) < 90*time.Second; w.run(time.Second) {
				if errors.Is(reader.find(content(0)).Err, ErrNotFound) {
					t.Fatalf("%d emptied members deny a saved key %v after restart %d", emptied, w.now.Sub(began), life)
				}
			}
			restart()
		}
		w.nodes[0].start()
		w.run(time.Minute)
		reader.expect(content(0), saved)
	}
}

func TestAMemberWithAnEmptyDiskDeniesNoSavedKeyWhenTheOthersLapse(t *testing.T) {
	t.Parallel()
	for emptied := 1; emptied <= 3; emptied++ {
		w, reader, saved, restart := emptiedWhileAllAreOff(t, emptied)
		for hours := range 5 {
			for range 30 {
				w.run(2 * time.Minute)
				if errors.Is(reader.find(content(0)).Err, ErrNotFound) {
					t.Fatalf("%d emptied members deny a saved key in hour %d", emptied, hours)
				}
			}
			restart()
		}
		w.nodes[0].start()
		w.run(3 * time.Minute)
		// The others may have been on without them, and saved an update.
		if r := reader.find(content(0)); !slices.Equal(slices.Concat(r.Records, r.Unconfirmed), []record.Record{saved}) {
			t.Fatalf("the record is not shown: %v", r.Err)
		}
		for _, n := range w.nodes[1+emptied : 10] {
			n.start()
		}
		w.run(3 * time.Minute)
		reader.expect(content(0), saved)
		reader.expect(content(1))
	}
}

// shifts returns members who have just come back, and others who took a record meanwhile and now sleep.
func shifts(t *testing.T) (w *world, day, night []*node, saved record.Record) {
	w = newWorld(t, 20)
	day, night = w.nodes[:11], w.nodes[11:]
	for _, n := range day {
		n.kill()
	}
	w.run(time.Minute)
	saved = night[0].leaveFindable(provide(0))
	for _, n := range night {
		n.paused = true
	}
	for _, n := range day {
		n.start()
		w.run(10 * time.Second)
	}
	return w, day, night, saved
}

// expectNoDenial fails if any of the readers is told, within a time, that the first key has no records.
func (w *world) expectNoDenial(readers []*node, lasts time.Duration) {
	w.Helper()
	for began, i := w.now, 0; w.now.Sub(began) < lasts; i++ {
		if errors.Is(readers[i%len(readers)].find(content(0)).Err, ErrNotFound) {
			w.Fatalf("after %v a saved key is not found", w.now.Sub(began))
		}
		w.run(lasts / 50)
	}
}

func TestSleepersWhoReturnWithEmptyDisksMakeNobodyDenyTheirKey(t *testing.T) {
	t.Parallel()
	for _, emptied := range []int{2, 8} {
		w, day, night, saved := shifts(t)
		for _, n := range night[1:][:emptied] {
			n.paused = false
			n.restartOn(map[Entry]string{})
		}
		w.expectNoDenial(day, 2*time.Minute)
		w.add().start()
		w.expectNoDenial(day, time.Minute)
		for _, n := range slices.Concat(day, night[1:][:emptied]) {
			n.restartOn(n.saved)
		}
		w.expectNoDenial(day, 2*time.Minute)
		night[0].resume()
		w.run(time.Minute)
		day[0].expect(content(0), saved)
	}
}

func TestAHomeThatLosesItsDisksDeniesNothingWhileItsLastHolderIsListed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	away, holder := w.nodes[0], w.nodes[11]
	away.stop()
	saved := w.nodes[1].save(provide(0))
	holder.paused = true
	away.start()
	for _, n := range w.nodes[1:11] {
		n.restartOn(map[Entry]string{})
	}
	w.expectNoDenial(w.nodes[:11], 12*time.Minute)
	holder.resume()
	w.run(time.Minute)
	away.expect(content(0), saved)
	away.expect(content(1))
}

func TestMembersWhoComeBackDenyNoKeyThatIsOnlyWithThoseWhoNowSleep(t *testing.T) {
	t.Parallel()
	w, day, night, saved := shifts(t)
	for i := range 100 {
		if errors.Is(day[i%len(day)].find(content(0)).Err, ErrNotFound) {
			t.Fatalf("lookup %d denies the key", i)
		}
		w.run(time.Second)
	}
	for _, n := range night[:2] {
		n.resume()
	}
	w.run(time.Minute)
	day[0].expect(content(0), saved)
	day[0].expect(content(1))
}

func TestAListOfMembersThatCannotBeReadDoesNotStopAStart(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	saved, n := w.nodes[1].save(provide(0)), w.nodes[2]
	for e := range maps.Clone(n.saved) {
		if e.Shelf == disk.Peers && e.Key != whoseKey {
			n.saved[e] = "?"
		}
	}
	n.restartOn(n.saved)
	n.awaitServing()
	n.expect(content(0), saved)
}

func TestAMemberThatHasLostAFileOfItsVaultDeniesNoKey(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	n, reader := w.nodes[0], w.addBehindNAT()
	n.adjust = func(cfg *Config) { cfg.Resident = 1 }
	n.restartOn(n.saved)
	w.run(time.Minute)
	n.restartOn(n.saved)
	w.run(time.Minute)
	saved := w.nodes[1].save(Intent{Key: content(0), Lifetime: 24 * time.Hour})
	kill(w.nodes[:10])
	maps.DeleteFunc(n.saved, func(e Entry, _ string) bool {
		return e.Shelf == disk.Vault && e.Address() >= disk.SegmentSize
	})
	for range 2 {
		n.restartOn(n.saved)
		w.expectNoDenial([]*node{reader}, time.Hour)
	}
	w.nodes[2].start()
	w.run(3 * time.Minute)
	// Eight members have lapsed, and neither of these two can tell that those saved nothing meanwhile.
	if r := reader.find(content(0)); !slices.Equal(append(r.Records, r.Unconfirmed...), []record.Record{saved}) {
		t.Errorf("the saved record is not shown: %v", r.Err)
	}
	w.expectNoDenial([]*node{reader}, time.Minute)
	for _, other := range w.nodes[3:10] {
		other.start()
	}
	w.run(3 * time.Minute)
	reader.expect(content(0), saved)
	w.nodes[1].start() // It may have saved something with newcomers.
	w.run(time.Minute)
	reader.expect(content(1))
}

func TestAMemberWhoseDiskTakesWritesAgainCatchesUpBeforeItServes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	n := w.nodes[2]
	n.full = true
	w.nodes[1].save(provide(1))
	saved := w.nodes[1].save(provide(0))
	w.run(4 * time.Minute)
	for n.full = false; n.DiskErr() != nil; {
		w.step()
	}
	if n.awaitServing() > 5*time.Second || !n.has(saved) {
		t.Error("it is slow to serve, or serves without a record that was saved meanwhile")
	}
}

func TestAFounderWithoutItsStoreIsSureOnceAnEarlierMemberIsBackThoughAllRecordsHaveExpired(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	kill(w.nodes)
	w.run(72 * time.Hour)
	w.nodes[0].restartOn(map[Entry]string{})
	for _, n := range w.nodes[1:] {
		n.start()
	}
	w.run(3 * time.Minute)
	w.nodes[1].expect(content(0))
}

func TestAFounderWhoseCommunityIsGoneIsSureOnceAllItsRecordsHaveExpired(t *testing.T) {
	t.Parallel()
	w, _, newcomer := movedFounder(t, 2, true)
	w.nodes[1].kill()
	w.run(w.rules.MaxLifetime - time.Hour)
	w.expectNoDenial([]*node{newcomer}, time.Minute)
	w.run(2 * time.Hour)
	newcomer.expect(content(1))
}

func TestANewcomersRecordDoesNotEndTheDoubtOfAFounderWhoseClockIsAhead(t *testing.T) {
	t.Parallel()
	w, founder, newcomer := movedFounder(t, 4, true)
	newcomer.kill()
	founder.offset = 5 * time.Minute
	founder.restartOn(map[Entry]string{})
	newcomer.start()
	w.run(time.Minute)
	// The founder gets the record by repair.
	ends := w.now.Add(time.Hour)
	d := record.Draft{Key: content(1), Owner: newcomer.contact.Key, Seq: record.SeqAt(w.now), Expires: ends, Keep: ends}
	r, err := d.Sign(newcomer.env.Network, newcomer.env.Keys)
	if err == nil {
		_, err = newcomer.server.Hold(&wire.Store{Record: r}, d.Key.Point(newcomer.env.Network, 0), newcomer.contact)
	}
	if err != nil {
		t.Fatal(err)
	}
	for range 120 {
		if w.run(5 * time.Second); !founder.Lost() {
			t.Fatalf("it takes the newcomer for its community, and a lookup ends with %v", founder.find(content(0)).Err)
		}
	}
	if len(w.holders(content(1))) != 2 {
		t.Error("the founder has not got the record")
	}
}
