//go:build !race

package dht

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rollcall"
	"github.com/lanternway/lanternway/internal/dht/rpc"
)

// These tests are about the promise that a roll call is not passed by the wrong members.

// setApart cuts some nodes, and all that are added later, off from the rest.
func (w *world) setApart(some []*node) {
	rest := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return slices.Contains(some, n) })
	w.cut(func(a, b *node) bool { return slices.Contains(rest, a) && !slices.Contains(rest, b) })
}

func (w *world) expectUndenied(i int, readers ...*node) {
	w.Helper()
	for _, n := range readers {
		if errors.Is(n.find(content(i)).Err, ErrNotFound) {
			w.Fatalf("%v does not find a saved key", n.contact.Addr)
		}
	}
}

func TestNewcomersDoNotLiftASmallSideOverTheBar(t *testing.T) {
	t.Parallel()
	for _, before := range []time.Duration{time.Minute, 45 * time.Minute} {
		t.Run(fmt.Sprint("after ", before), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 12)
			w.run(5 * time.Minute)
			small, large := w.nodes[:4:4], w.nodes[4:12:12]
			w.setApart(small)
			saved := large[0].save(lasting(0, 1))
			w.run(before)
			for range 10 {
				w.add().start()
				w.run(20 * time.Second)
			}
			w.run(5 * time.Minute)
			newcomer := w.nodes[len(w.nodes)-1]
			w.expectUndenied(0, small[1], newcomer)
			if r := small[1].await(small[1].Publish(small[1].clock(), lasting(1, 1))); r.Err == nil {
				t.Fatal("both sides save")
			}

			w.tap = nil
			w.run(5 * time.Minute)
			newcomer.expect(content(0), saved)
			newcomer.expect(content(2))
			newcomer.save(lasting(3, 1))
		})
	}
}

// Five are enough to deny among ten, and five with three newcomers would be enough to save among thirteen.
func TestThreeNewcomersDoNotLetHalfOfTenSave(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	w.setApart(w.nodes[:5])
	for range 3 {
		w.add().start()
	}
	w.run(3 * time.Minute)
	for _, n := range []*node{w.nodes[1], w.nodes[12]} {
		if r := n.await(n.Publish(n.clock(), provide(0))); r.Err == nil {
			t.Fatal("a record is saved, which the other half would deny")
		}
	}
}

func TestNewcomersWhoReplaceMostMembersCountAfterTheLongestLifetime(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	w.rules.MaxLifetime = 2 * time.Hour
	for range 12 {
		w.add().start()
	}
	w.run(5 * time.Minute)
	kill(w.nodes[4:])
	for range 8 {
		w.add().start()
	}
	w.run(w.rules.MaxLifetime)
	w.nodes[1].save(provide(0))
	w.nodes[19].save(provide(1))
}

func TestANetworkThatGrowsFivefoldAtOnceSavesAtOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	w.run(5 * time.Minute)
	for range 40 {
		w.add().start()
	}
	w.run(15 * time.Second)
	w.nodes[1].save(provide(0))
	w.nodes[49].save(provide(1))
}

// The travellers remember ten members, and come back beside seven who know of 31.
func TestMembersWithAnOldSmallRollDoNotPassOnASmallSide(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	w.run(5 * time.Minute)
	travellers := w.nodes[7:10:10]
	for _, n := range travellers {
		n.stop()
	}
	for range 24 {
		w.add().start()
	}
	w.run(45 * time.Minute)
	w.setApart(w.nodes[:10])
	w.nodes[10].save(lasting(0, 1))
	w.run(45 * time.Minute)
	for _, n := range travellers {
		n.start()
	}
	w.run(2 * time.Minute)
	w.expectUndenied(0, travellers...)
	if r := travellers[0].await(travellers[0].Publish(travellers[0].clock(), lasting(1, 1))); r.Err == nil {
		t.Fatal("both sides save")
	}
}

func TestAClubThatIsTooSmallToSaveStillSaysNotFoundAfterOneHasLeft(t *testing.T) {
	t.Parallel()
	for _, members := range []int{7, 8} {
		w := newWorld(t, members)
		w.nodes[members-1].kill()
		w.run(45 * time.Minute)
		w.nodes[1].expect(content(0))
		w.addBehindNAT().expect(content(0))
	}
}

// The lists fill again over some seconds, so a call can pass while a lookup still goes by the side's own members.
func TestNothingIsDeniedWhileTheListsFillAfterALongPartition(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 40)
	small := w.farthest(content(0))[:14]
	w.setApart(small)
	saved := w.closest(content(0))[0].save(lasting(0, 1))
	w.run(40 * time.Minute)
	w.tap = nil
	for range 900 {
		for _, n := range small {
			if n.roll.Size() < 40 {
				n.Lookup(n.clock(), Query{Key: content(0)})
				n.drain()
			}
		}
		w.run(200 * time.Millisecond)
	}
	w.run(LookupTime)
	for _, n := range small {
		for _, results := range n.results {
			if errors.Is(results[len(results)-1].Err, ErrNotFound) {
				t.Fatalf("%v has not found a saved key", n.contact.Addr)
			}
		}
		n.expect(content(0), saved)
	}
}

// "Busy" is sent without opening the request, so it stands in for a Pong.
func TestMembersWhoHaveLostTheirDisksAreNoWitnessesWhileTheyAreBusy(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	reader, emptied := w.nodes[0], w.nodes[3:8]
	kill(w.nodes[3:])
	for _, n := range emptied {
		clear(n.saved)
		n.start()
	}
	w.tap = func(from *node, d Datagram) bool {
		to := w.at(d.To)
		if from != reader || !slices.Contains(emptied, to) {
			return true
		}
		w.after(oneWay, func() {
			to.ReceiveLate(to.clock(), 2*rpc.ReplyWait, from.contact.Addr, d.Data)
			to.drain()
		})
		return false
	}
	if slices.ContainsFunc(emptied, func(n *node) bool { return !n.repairer.HasForgot() }) {
		t.Fatal("one has recovered already")
	}
	var outcomes []bool
	reader.Wake(reader.clock())
	call := rollcall.Call{Job: new(rpc.Job), Bar: rollcall.ToDeny, Witnesses: true, Since: reader.clock()}
	reader.rollCall.Call(call, func(passed bool) { outcomes = append(outcomes, passed) })
	reader.drain()
	w.run(LookupTime)
	if !slices.Equal(outcomes, []bool{false}) {
		t.Errorf("with three witnesses of 12, the outcomes are %v", outcomes)
	}
}

func TestNewcomersCountOnceThoseWhomTheyReplaceAreForgotten(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	founder := w.nodes[0]
	kill(w.nodes[7:])
	w.add().start()
	newcomer := w.add().start()
	w.run(45 * time.Minute)
	founder.expectMissing(w.nodes[7:12]...)
	for _, n := range w.nodes[7:12] {
		founder.forget(n)
	}
	w.run(5 * time.Minute)
	newcomer.save(provide(0))
	w.nodes[1].save(provide(1))
}

// The newcomers come after the others have lapsed, so nobody's list is short and no roll has to fall.
func TestForgettingHelpsAClubWhoseListNewcomersHaveFilledAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	kill(w.nodes[7:])
	w.run(45 * time.Minute)
	for range 5 {
		w.add().start()
	}
	w.run(5 * time.Minute)
	w.nodes[0].forget(w.nodes[7:12]...)
	w.run(7 * time.Minute)
	for i, n := range []*node{w.nodes[0], w.nodes[1], w.nodes[16]} {
		n.save(provide(i))
	}
}
