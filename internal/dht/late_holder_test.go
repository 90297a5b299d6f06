//go:build !race

package dht

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"
)

func TestLiarsDoNotOutvoteASoleHolderWhoAnswersLate(t *testing.T) {
	t.Parallel()
	for _, late := range []time.Duration{2500 * time.Millisecond, 3500 * time.Millisecond, 8 * time.Second} {
		for _, liars := range []int{2, 5} {
			t.Run(fmt.Sprint(late, " beside ", liars), func(t *testing.T) {
				t.Parallel()
				hearLateHolder(t, late, liars)
			})
		}
	}
}

func hearLateHolder(t *testing.T, late time.Duration, lying int) {
	w := newWorld(t, 25)
	restored, liars, sole := w.nodes[:24-lying], w.nodes[24-lying:24], w.nodes[24]
	owner := w.addBehindNAT()
	client := w.addBehindNAT()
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
			w.after(late, func() { w.deliver(from.addressFor(d.To), d.To, d.Data) })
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
	for began, i := w.now, 0; w.now.Sub(began) < 2*time.Minute; i++ {
		for _, n := range []*node{client, restored[i%len(restored)]} {
			if r := n.find(content(0)); r.Err == nil && slices.Contains(r.Records, old) {
				t.Fatalf("after %v the version before is settled at %v", w.now.Sub(began), n.contact.Addr)
			}
		}
		w.run(time.Second / 2)
	}
	restored[0].expect(content(0), updated)

	w.tap = nil
	w.run(time.Minute)
	restored[1].expect(content(0), updated)
}
