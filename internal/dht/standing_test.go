//go:build !race

package dht

import (
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/internal/record"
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
		reader.expect(content(0), saved)
		for _, n := range w.nodes[1+emptied : 10] {
			n.start()
		}
		w.run(3 * time.Minute)
		reader.expect(content(1))
	}
}

// shifts returns members who have just come back, and others who saved a record meanwhile and now sleep.
func shifts(t *testing.T) (w *world, day, night []*node, saved record.Record) {
	w = newWorld(t, 20)
	day, night = w.nodes[:11], w.nodes[11:]
	for _, n := range day {
		n.kill()
	}
	w.run(time.Minute)
	saved = night[0].save(provide(0))
	for _, n := range night {
		n.paused = true
	}
	for _, n := range day {
		n.start()
		w.run(10 * time.Second)
	}
	return w, day, night, saved
}

func TestSleepersWhoReturnWithEmptyDisksMakeNobodyDenyTheirKey(t *testing.T) {
	t.Parallel()
	w, day, night, _ := shifts(t)
	for _, n := range night[1:3] {
		n.kill()
		clear(n.saved)
		n.paused = false
		n.start()
	}
	w.run(2 * time.Minute)
	knownbug.Shows(t, "U8", errors.Is(day[0].find(content(0)).Err, ErrNotFound), "a key that seven sleepers hold is not found")
}

func TestMembersWhoComeBackDenyNoKeyThatWasSavedOnThoseWhoNowSleep(t *testing.T) {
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
