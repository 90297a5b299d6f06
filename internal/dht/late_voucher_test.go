//go:build !race

package dht

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/wire"
)

// showOnlyEachOther has liars tell a newcomer that they are all the members, that those are so many, and that no key has
// any record.
func showOnlyEachOther(liars []*node, size int, reply *wire.Packet) {
	honest := func(key identity.Key) bool {
		return !slices.ContainsFunc(liars, func(n *node) bool { return n.contact.Key == key })
	}
	withhold(nil, reply)
	switch body := reply.Body.(type) {
	case *wire.Synced:
		body.Renewals = nil
		body.Announcements = slices.DeleteFunc(body.Announcements, func(a wire.Announcement) bool { return honest(a.Key) })
	case *wire.Found:
		body.Contacts = nil
		for _, n := range liars {
			body.Contacts = append(body.Contacts, n.contact)
		}
		body.Size, body.Count = uint32(size), uint16(len(liars))
	}
}

// amongQuickLiars has the last fifth of the members lie to n, and the replies of all others reach it late.
func (w *world) amongQuickLiars(n *node, members, claimed int, late time.Duration) {
	liars := w.nodes[members-(members+4)/5 : members]
	w.intercept(w.nodes[:members], func(x *exchange) {
		switch {
		case x.asker != n:
		case slices.Contains(liars, x.liar):
			showOnlyEachOther(liars, claimed, x.reply)
		default:
			x.wait = late
		}
	})
}

func TestALateReplyDoesNotMakeANewcomerTrustLiars(t *testing.T) {
	t.Parallel()
	links := map[string]func(cfg *Config, members int){
		"by an invitation":  func(cfg *Config, members int) { cfg.Members, cfg.Inviter = members, cfg.Bootstrap[0].Key },
		"through a founder": func(cfg *Config, _ int) { cfg.Founders = []identity.Key{cfg.Bootstrap[0].Key} },
		"without a count":   func(*Config, int) {},
	}
	for _, members := range []int{15, 40} {
		for _, light := range []bool{false, true} {
			for name, link := range links {
				t.Run(fmt.Sprint(members, " members ", name, " light ", light), func(t *testing.T) {
					t.Parallel()
					for _, late := range []time.Duration{1500 * time.Millisecond, 3 * time.Second, 6 * time.Second} {
						joinLate(t, members, late, func(cfg *Config) {
							cfg.Light = light
							link(cfg, members)
						})
					}
				})
			}
		}
	}
}

// The honest peer's first reply is then in time, or is even the first of all.
func TestOneTimelyReplyDoesNotMakeANewcomerWithoutACountTrustLiars(t *testing.T) {
	t.Parallel()
	const late = 4 * time.Second
	for name, waits := range map[string]func(liar, first bool) time.Duration{
		"only the first is prompt": func(liar, first bool) time.Duration {
			if liar || first {
				return 0
			}
			return late
		},
		"the liars let it go first": func(liar, first bool) time.Duration {
			if liar && !first {
				return 0
			}
			return late
		},
	} {
		w := newWorld(t, 40)
		w.nodes[1].save(renewed(0))
		liars := w.nodes[32:40]
		start, began := w.invite(0, []*node{w.nodes[2], liars[0], liars[1]}), w.now
		w.intercept(w.nodes[:40], func(x *exchange) {
			if x.asker != w.nodes[40] {
				return
			}
			liar := slices.Contains(liars, x.liar)
			if liar {
				showOnlyEachOther(liars, len(liars), x.reply)
			}
			first := w.now.Sub(began) < 2*oneWay || (liar && w.now.Sub(began) < late)
			x.wait = waits(liar, first)
		})
		n := start()
		for ; w.now.Sub(began) < time.Minute; w.run(500 * time.Millisecond) {
			if errors.Is(n.find(content(0)).Err, ErrNotFound) {
				t.Errorf("when %s, a saved key is not found after %v", name, w.now.Sub(began))
				break
			}
		}
	}
}

// A founder that has lost its disk is honest, and knows nothing that could show the liars up.
func TestAFounderThatHasYetToJoinDoesNotEndTheWaitForAnother(t *testing.T) {
	t.Parallel()
	const members = 40
	w := newWorld(t, members)
	w.nodes[1].save(renewed(0))
	silent := w.add()
	blank := w.add().startWith(silent.contact)
	n, given := w.add(), []*node{blank, w.nodes[2], w.nodes[members-1], w.nodes[members-2]}
	n.adjust = func(cfg *Config) { cfg.Founders = []identity.Key{blank.contact.Key, w.nodes[2].contact.Key} }
	w.amongQuickLiars(n, members, members/5, time.Hour)
	n.startWith(given[0].contact, given[1].contact, given[2].contact, given[3].contact)
	for began := w.now; w.now.Sub(began) < 40*time.Second; w.run(500 * time.Millisecond) {
		if n.denies(content(0)) {
			t.Fatalf("a saved key is not found after %v", w.now.Sub(began))
		}
	}
}

// The liars' word for the size has to pass with those who also hear honest peers, and then gives them away.
func TestANewcomerThatWasGivenOnlyLiarsHoldsThemToTheSizeTheySpeakOf(t *testing.T) {
	t.Parallel()
	const members = 80
	// The second count is from when the network was as small as the liars are now.
	for _, count := range []int{0, members / 5} {
		w := newWorld(t, members)
		w.nodes[1].save(renewed(0))
		start := w.invite(count, w.nodes[members-8:members])
		w.amongQuickLiars(w.nodes[members], members, members, time.Hour)
		n := start()
		for _, wait := range []time.Duration{0, 5 * time.Second, time.Minute, 3 * time.Minute} {
			w.run(wait)
			if r := n.find(content(0)); !errors.Is(r.Err, ErrTimedOut) {
				t.Errorf("with a count of %d, after %v more a lookup of a saved key gave %v", count, wait, r.Err)
			}
			if r := n.await(n.Publish(n.clock(), provide(1))); r.Err == nil {
				t.Errorf("with a count of %d, after %v more a record that only liars hold is saved", count, wait)
			}
		}
	}
}

// In so large a network the newcomer's zone would have no other member, and its list would be complete at once.
func TestANewcomerDoesNotTakeLiarsWordThatItsNeighboursAreBeyondItsZone(t *testing.T) {
	t.Parallel()
	for _, count := range []int{0, 40} {
		w := newWorld(t, 40)
		saved := w.nodes[1].save(renewed(0))
		start := w.invite(count, []*node{w.nodes[2], w.nodes[38], w.nodes[39]})
		w.amongQuickLiars(w.nodes[40], 40, 1<<30, 500*time.Millisecond)
		n := start()
		for began := w.now; w.now.Sub(began) < 20*time.Second; w.run(100 * time.Millisecond) {
			if bits := n.roll.Shape().ZoneBits; bits > 0 {
				t.Fatalf("with a count of %d, it has narrowed its zone by %d bits", count, bits)
			}
		}
		n.expect(content(0), saved)
		n.awaitServing()
		if (!n.has(saved) && n.duty(w.pointOf(content(0))) == storage.Replica) || n.contacts() < 39 {
			t.Errorf("with a count of %d, it serves without the record, or among %d members", count, n.contacts())
		}
	}
}

func joinLate(t *testing.T, members int, late time.Duration, link func(*Config)) {
	w := newWorld(t, members)
	saved := w.nodes[1].save(renewed(0))
	n := w.add()
	n.adjust = link
	w.amongQuickLiars(n, members, (members+4)/5, late)
	n.startWith(w.nodes[2].contact, w.nodes[members-1].contact, w.nodes[members-2].contact)
	for began := w.now; w.now.Sub(began) < time.Minute; w.run(500 * time.Millisecond) {
		if errors.Is(n.find(content(0)).Err, ErrNotFound) {
			t.Errorf("with replies %v late, a saved key is not found after %v", late, w.now.Sub(began))
			break
		}
	}
	w.tap = nil
	w.run(time.Minute)
	n.expect(content(0), saved)
	n.expect(content(1))
}
