//go:build !race

package dht

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/knownbug"
)

// This is an open bug and no limit, since every reply of the holder's arrives, and some have the update in them.
func TestTwoLiarsDoNotOutvoteASoleHolderWhoAnswersLate(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 25)
	restored, liars, sole := w.nodes[:22], w.nodes[22:24], w.nodes[24]
	owner := w.addBehindNAT()
	old := owner.save(lasting(0, 1))
	disks := map[*node]map[Entry]string{}
	for _, n := range restored {
		disks[n] = n.backup()
	}
	for _, n := range liars {
		disks[n] = maps.Clone(n.saved)
	}
	w.run(time.Minute)
	updated := owner.save(lasting(0, 2))
	owner.kill()
	sole.sync()
	sole.kill()
	kill(restored)

	w.rewrite(liars, vouch)
	lie := w.tap
	w.tap = func(from *node, d Datagram) bool {
		if from != sole || d.Aside {
			return lie(from, d)
		}
		if !slices.Contains(liars, w.at(d.To)) {
			w.after(3500*time.Millisecond, func() { w.deliver(from.addressFor(d.To), d.To, d.Data) })
		}
		return false
	}
	for _, n := range liars {
		n.restartOn(disks[n])
	}
	w.run(5 * time.Second)
	sole.start()
	for _, n := range restored {
		n.restartOn(disks[n])
	}
	w.run(time.Minute)
	r := restored[0].find(content(0))
	knownbug.Shows(t, "late-holder", r.Err == nil && slices.Contains(r.Records, old), "the version before is settled")

	w.tap = nil
	w.run(time.Minute)
	restored[1].expect(content(0), updated)
}
