//go:build !race

package dht

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func (w *world) allBut(one *node) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == one })
}

// holdingAmongTheClosest counts the keyspace.K closest nodes that hold r.
func (w *world) holdingAmongTheClosest(r record.Record) (n int) {
	for _, node := range w.closest(r.Key())[:keyspace.K] {
		if node.has(r) {
			n++
		}
	}
	return n
}

func TestAListWaitsForASlowHomeAsACallDoes(t *testing.T) {
	t.Parallel()
	const late = 8 * time.Second
	w := newWorld(t, 90)
	owner := w.farthest(content(0))[0]
	w.intercept(w.closest(content(0))[:14], func(x *exchange) {
		if _, store := x.request.(*wire.Store); store {
			x.wait = late
		}
	})
	owner.handOver(renewed(0))
	if w.run(late - time.Second); owner.hasSaved(content(0)) {
		t.Error("it is called saved, and only 6 of the closest 20 can have signed")
	}
	if w.run(time.Minute); !owner.hasSaved(content(0)) {
		t.Error("it is not saved once they have")
	}
}

// joinUnseen adds 14 members right beside key, and lets them serve for over a minute. The owner hears of none of them.
func (w *world) joinUnseen(owner *node, key record.Key) (newcomers []*node) {
	point, old := w.pointOf(key), w.closest(key)
	for len(newcomers) < 14 {
		if n := w.add(); point.Compare(n.contact.Position, old[5].contact.Position) < 0 {
			newcomers = append(newcomers, n)
		} else {
			w.nodes = w.nodes[:len(w.nodes)-1]
		}
	}
	owner.paused = true
	for _, n := range newcomers {
		n.startWith(old[0].contact)
	}
	w.run(100 * time.Second)
	return newcomers
}

func TestNewcomersAreNotPassedOverThoughTheClosestOldMembersHideThem(t *testing.T) {
	t.Parallel()
	for name, liars := range map[string]int{"a list": 0, "a call": 4} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 40)
			w.run(5 * time.Minute)
			owner := w.farthest(content(0))[0]
			newcomers := w.joinUnseen(owner, content(0))
			// Gossip would take minutes in a large network. The first members whom the owner asks for lists say nothing.
			var asked []*node
			w.intercept(w.allBut(owner), func(x *exchange) {
				switch x.request.(type) {
				case *wire.Sync:
					if x.asker == owner {
						x.wait = time.Hour
					}
				case *wire.Find:
					if x.asker == owner && len(asked) < liars {
						asked = append(asked, x.liar)
					}
					if x.asker == owner && slices.Contains(asked, x.liar) {
						x.wait = time.Hour
					}
				}
			})
			owner.resume()
			if w.run(time.Second); liars == 0 {
				owner.handOver(renewed(0))
			} else {
				owner.Publish(w.now, renewed(0))
				owner.drain()
			}
			for began := w.now; !owner.hasSaved(content(0)); w.step() {
				if w.now.Sub(began) > time.Minute {
					t.Fatal("it is not saved")
				}
			}
			if _, listed := owner.listed(newcomers[0]); listed {
				t.Fatal("the owner has heard of the newcomers")
			}
			if n := w.holdingAmongTheClosest(owner.recordOf(content(0))); n < record.Quorum {
				t.Errorf("it is called saved, and is on %d of the closest 20", n)
			}
		})
	}
}

func TestLiarsCannotStopAPublishByNamingPeersThatAreNoMembers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 40)
	old, owner := w.closest(content(0)), w.farthest(content(0))[0]
	var ghosts []wire.Contact
	for len(ghosts) < 14 {
		if n := w.add(); w.pointOf(content(0)).Compare(n.contact.Position, old[5].contact.Position) < 0 {
			ghosts = append(ghosts, n.contact)
		}
		w.nodes = w.nodes[:len(w.nodes)-1]
	}
	for i := range ghosts {
		ghosts[i].Addr = publicV4(100 + i)
	}
	// The liars are the first whom the owner asks for lists.
	var liars []*node
	w.intercept(w.allBut(owner), func(x *exchange) {
		if _, asks := x.request.(*wire.Find); asks && x.asker == owner && len(liars) < 4 {
			liars = append(liars, x.liar)
		}
		if !slices.Contains(liars, x.liar) {
			return
		}
		switch reply := x.reply.Body.(type) {
		case *wire.Found:
			reply.Contacts = slices.Clone(ghosts)
		case *wire.Stored:
			reply.Warned = true
		}
	})
	w.run(2 * time.Minute)
	liars = nil
	began := w.now
	if r := owner.await(owner.Publish(w.now, renewed(0))); r.Err != nil || w.now.Sub(began) > 5*time.Second {
		t.Errorf("after %v the publish ended with %v", w.now.Sub(began), r.Err)
	}
}

func TestSlowNewcomersCountOnceTheirAnnouncementsAreShown(t *testing.T) {
	t.Parallel()
	const late = 8 * time.Second
	w := newWorld(t, 40)
	w.run(5 * time.Minute)
	owner := w.farthest(content(0))[0]
	newcomers := w.joinUnseen(owner, content(0))
	w.intercept(w.allBut(owner), func(x *exchange) {
		if sync, ok := x.request.(*wire.Sync); ok && x.asker == owner && sync.Range.First != sync.Range.Last {
			x.wait = time.Hour
		} else if x.asker == owner && slices.Contains(newcomers, x.liar) {
			x.wait = late
		}
	})
	owner.resume()
	if r := owner.await(owner.Publish(w.now, renewed(0))); r.Err != nil || !w.signedByTheClosest(r) {
		t.Errorf("the error is %v, or the signers are not among the closest", r.Err)
	}
}

func TestLiarsWhoChanceToBeTheClosestElevenCannotStopAPublishByRefusing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 55)
	w.run(20 * time.Minute)
	w.intercept(w.closest(content(0))[:11], func(x *exchange) {
		if _, store := x.request.(*wire.Store); store {
			x.reply.Body = &wire.Refusal{Reason: wire.Full}
		}
	})
	owner := w.farthest(content(0))[0]
	if r := owner.await(owner.Publish(w.now, renewed(0))); r.Err != nil || !w.signedByTheClosest(r) {
		t.Errorf("the error is %v, or the signers are not among the closest", r.Err)
	}
}

// A record's last signer is cut off while the owner may update it. Then all other members die, and the owner cannot
// reach the signer. In one history there was an update and in the other there was none, and the signer and the reader
// receive the same datagrams in both. So the reader gets the saved version that it can have, until the owner gets through.
func TestARecordIsFoundThoughItsOwnerIsBlockedFromItsLastSigner(t *testing.T) {
	t.Parallel()
	for _, updated := range []bool{false, true} {
		loneSurvivor(t, updated)
	}
}

func loneSurvivor(t *testing.T, updated bool) {
	w := newWorld(t, 12)
	w.judgeHoldersAlone()
	survivor, members := w.nodes[3], slices.Clone(w.nodes)
	owner, reader := w.addBehindNAT(), w.addBehindNAT()
	old := owner.save(provide(0))
	if w.cut(func(a, b *node) bool { return a == survivor && b != reader }); updated {
		owner.save(provide(0))
	}
	kill(slices.DeleteFunc(members, func(n *node) bool { return n == survivor }))
	w.cut(func(a, b *node) bool { return a == survivor && b == owner })
	w.run(3 * time.Minute)
	reader.expect(content(0), old)
	w.healFor(time.Minute)
	reader.expect(content(0), owner.recordOf(content(0)))
}

func TestMembersWhoHaveBecomeClientsDoNotStopAPublish(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 44, nil)
	nodes := w.closest(content(0))
	// Their firewalls let in only the members that they talk to.
	for _, n := range nodes[:20] {
		n.lets = func(from netip.AddrPort) bool { return w.at(from) != nil }
		n.kill()
		delete(n.saved, Entry{Shelf: disk.Peers, Key: "open4"})
		n.startWith(nodes[43].contact)
	}
	w.run(2 * time.Minute)
	if _, listed := nodes[43].listed(nodes[0]); !listed || nodes[0].Role() != Client {
		t.Fatalf("one of them is %v, and listed is %t", nodes[0].Role(), listed)
	}
	nodes[43].save(renewed(0))
}

func TestAPublishAmongFullDisksIsSavedIfEightOfTwentySignAndElseSaysWhyAtOnce(t *testing.T) {
	t.Parallel()
	for _, full := range []int{12, 13} {
		w := newWorld(t, 20)
		members, owner := w.closest(content(0)), w.addBehindNAT()
		for _, n := range members[:full] {
			n.DiskLow(errors.New("no space left on device"))
		}
		began := w.now
		r := owner.await(owner.Publish(w.now, provide(0)))
		if took := w.now.Sub(began); (r.Err == nil) != (full == 12) || errors.Is(r.Err, ErrTimedOut) || took > 10*time.Second {
			t.Errorf("with %d full disks it took %v: %v", full, took, r.Err)
		}
	}
}
