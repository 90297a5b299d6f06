//go:build !race

package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/internal/record"
)

// These tests are about members that have spent all their doubt, and so do not wait for the next holder.

// handOver ends a partition beyond which the holder has saved a library. Half a minute after it has begun to
// warn the members, it returns how many records only it has, and for how many of those most of their home are sure that there is nothing.
func (w *wave) handOver(t *testing.T) (owed, denied int) {
	t.Helper()
	w.saveApart(2500)
	w.part()
	w.awaitPass()
	w.Advance(30 * time.Second)
	for _, r := range w.records {
		if slices.ContainsFunc(w.newcomers, func(h holder) bool { return h.has(r) }) {
			continue
		}
		point, lead := r.Key().Point(w.old.env.Network, 0), 0
		for _, h := range w.newcomers {
			if duty := h.Duty(point); duty == storage.Unsure {
				lead++
			} else if duty == storage.Replica {
				lead--
			}
		}
		if owed++; lead <= 0 {
			denied++
		}
	}
	if owed == 0 {
		t.Fatal("the hand-over is over")
	}
	return owed, denied
}

func TestAHolderIsWaitedForThoughThreeHaveLeftInTheMiddleOfAHandOver(t *testing.T) {
	t.Parallel()
	w := newCommunity(54)
	for i := range 3 {
		if owed, denied := w.handOver(t); denied > 0 {
			t.Fatalf("holder %d has %d records, and %d are denied", i+1, owed, denied)
		}
		w.part(w.old) // It stays cut off, since it is no longer one of the wave.
		w.old, w.newcomers = w.newcomers[0], w.newcomers[1:]
		w.Advance(12 * time.Minute)
	}
	if owed, denied := w.handOver(t); 2*denied > owed {
		t.Error("most homes say that they have nothing while the fourth holder hands it over")
	}
}

func TestAHolderIsWaitedForThoughSeveralLiarsHavePosedAsHolders(t *testing.T) {
	t.Parallel()
	w := newCommunity(54)
	liars := w.newcomers[:4]
	w.newcomers = w.newcomers[4:]
	for _, liar := range liars {
		w.renew(append(slices.Clone(w.newcomers), w.old)...)
		for _, h := range w.newcomers {
			// A sample counts only if it is the member's to hold.
			samples := w.library(16)
			poseWith(samples[slices.IndexFunc(samples, func(r record.Record) bool { return h.Ball().Has(r.Key().Point(h.env.Network, 0)) })], liar.Node, h)
		}
		w.Advance(11 * time.Minute)
	}
	owed, denied := w.handOver(t)
	knownbug.Shows(t, "K1", 2*denied > owed, "most homes say that they have nothing while an honest holder hands it over")
}
