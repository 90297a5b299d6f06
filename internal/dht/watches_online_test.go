//go:build !race

package dht

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// followOnline has each of some nodes watch who is online under the first key.
func followOnline(nodes []*node) (followers []*follower) {
	for _, n := range nodes {
		f := &follower{node: n, key: content(0), watch: n.Watch(n.clock(), content(0)), hints: -1, online: true}
		f.poll()
		followers = append(followers, f)
	}
	return followers
}

// All of a key's providers have left, so one who comes is on the first page mostly for being online.
func TestAWatchOfWhoIsOnlineCoversTheLaterPagesThatItsLookupHasRead(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 14)
	members := w.nodes[:14:14]
	for range 60 {
		n := w.addAtHome(byPort).start()
		n.save(renewed(0))
		n.kill()
	}
	late := w.addBehindNAT()
	w.run(presence.Lifetime + time.Minute)
	followers := followOnline(members[:6])
	expect := func(when string, within time.Duration, want bool) {
		t.Helper()
		w.run(within)
		for i, f := range followers {
			shows := slices.ContainsFunc(f.page, func(r record.Record) bool { return r.Owner() == late.contact.Key })
			if shows != want || len(f.page) != wire.MaxLimit {
				t.Fatalf("%s, watch %d has %d records, and that it shows the provider is %t", when, i, len(f.page), shows)
			}
		}
	}
	expect("at first", 10*time.Minute, false)
	for _, f := range followers {
		if f.lookups != 1 {
			t.Errorf("a watch has made %d lookups while nothing has changed", f.lookups)
		}
	}
	late.save(renewed(0))
	expect("after the provider has come", 4*time.Second, true)
	w.run(5 * time.Minute)
	late.save(withdrawal(0))
	expect("after it has withdrawn", 4*time.Second, false)

	w.dropNotices(func(*node) bool { return true })
	late.save(renewed(0))
	expect("after it has come without a notice", time.Minute, true)
}

// Changes on pages that a watch no longer reads would use up its tokens.
func TestAWatchThatNoLongerReadsOnHearsAtOnceOfChangesToItsPage(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 14)
	members, senior, late := w.nodes[:14:14], w.addBehindNAT(), w.addBehindNAT()
	senior.save(renewed(0))
	senior.kill()
	w.visit(60, 1, 24*time.Hour)
	w.run(presence.Lifetime + time.Minute)
	followers := followOnline(members[:6])
	w.run(time.Minute)
	senior.start()
	w.run(time.Minute)
	senior.save(lasting(0, 1))
	for version := range byte(8) {
		late.save(lasting(0, version))
		w.run(time.Second)
	}
	update := senior.save(lasting(0, 2))
	w.run(4 * time.Second)
	for i, f := range followers {
		if !slices.Contains(f.page, update) {
			t.Errorf("watch %d lacks the oldest provider's update after 4 s", i)
		}
	}
}
