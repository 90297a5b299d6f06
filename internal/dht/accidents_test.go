//go:build !race

package dht

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestAPeerThatComesBackCatchesUpBeforeItSpeaks(t *testing.T) {
	t.Parallel()
	for _, absence := range []string{"pause", "old disk", "empty disk"} {
		t.Run(absence, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 24)
			owner, back := w.nodes[1], w.nodes[2]
			owner.save(provide(0))
			if back.paused = absence == "pause"; !back.paused {
				back.kill()
			}
			newest := owner.save(provide(0))
			w.run(10 * time.Second)

			spoke := 0
			w.rewrite([]*node{back}, func(_ *node, reply *wire.Packet) {
				answer, ok := reply.Body.(*wire.Answer)
				if _, signed := reply.Body.(*wire.Stored); signed || ok && (answer.Replica || !answer.Filling) {
					if spoke++; !back.has(newest) {
						t.Fatalf("it sent a %T before it had caught up", reply.Body)
					}
				}
			})
			switch absence {
			case "pause":
				back.resume()
			case "empty disk":
				clear(back.saved)
				fallthrough
			default:
				back.start()
			}
			// Nobody hands it the newest version. It has to fetch that.
			for range 200 {
				owner.request(back.contact, w.get(content(0), 1))
				owner.request(back.contact, &wire.Store{Record: owner.recordOf(record.AddressOf(owner.contact.Key))})
				w.run(50 * time.Millisecond)
			}
			if spoke == 0 {
				t.Errorf("after 10 s it is still %v", back.Role())
			}
		})
	}
}

func TestNeighboursThatRestartTogetherFindTheOneNewCopy(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 24)
	w.nodes[1].save(provide(0))
	var backups []map[Entry]string
	for _, n := range w.nodes {
		backups = append(backups, n.backup())
	}
	newest := w.nodes[1].save(provide(0))
	for i, n := range w.nodes {
		if n.kill(); i != 7 {
			n.saved = backups[i]
		}
	}
	for _, n := range w.nodes {
		n.start()
	}
	w.run(30 * time.Second)
	for i, n := range w.nodes {
		if n.Role() != Serving || !n.has(newest) {
			t.Errorf("node %d is %v, and up to date: %v", i, n.Role(), n.has(newest))
		}
	}
}

func TestClocksMinutesApartWorkTogether(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	for i := range 20 {
		w.add().offset = time.Duration(i%3-1) * 4 * time.Minute
		w.nodes[i].start()
	}
	w.run(time.Minute)
	for i := range 3 {
		saved := w.nodes[i].save(provide(i))
		for _, reader := range w.nodes[3:6] {
			reader.expect(content(i), saved)
		}
		if n := len(w.holders(content(i))); n != len(w.nodes) {
			t.Errorf("only %d took the record", n)
		}
	}
	// To the clock that is ahead, this one is over before it begins.
	short := w.nodes[0].save(Intent{Key: content(0), Lifetime: time.Minute})
	w.nodes[3].expect(content(0), short)
	if a := w.nodes[2].find(content(0)); len(a.Records) > 0 || !errors.Is(a.Err, ErrUnsure) {
		t.Errorf("the fast clock gives %d records (%v)", len(a.Records), a.Err)
	}
}

// lastSigner saves a record and leaves it on one signer alone.
func (w *world) lastSigner() (saved record.Record, signer *node) {
	saved, signer = w.farthest(content(0))[0].save(provide(0)), w.closest(content(0))[0]
	for _, n := range w.holders(content(0)) {
		if n != signer {
			n.kill()
		}
	}
	return saved, signer
}

func TestTheLastSignerIsEnoughThoughBlockedFromTheAsker(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 60)
	saved, signer := w.lastSigner()
	reader := w.farthest(content(0))[1]
	w.cut(func(a, b *node) bool { return a == reader && b == signer })
	w.run(45 * time.Second)
	reader.expect(content(0), saved)
}

func TestAnUpdateReachesAMemberThatIsBlockedFromItsOwnerWithoutWaitingForRepair(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 60)
	owner, blocked := w.farthest(content(0))[0], w.closest(content(0))[3]
	owner.save(provide(0))
	w.cut(func(a, b *node) bool { return a == owner && b == blocked })
	for range 5 {
		update := owner.save(provide(0))
		if w.run(200 * time.Millisecond); !blocked.has(update) {
			t.Fatal("it would answer with the old version if the signers died now")
		}
	}
}

func TestTheLastSignerIsEnoughThoughPushedOutOfTheClosest(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	saved, signer := w.nodes[1].save(provide(0)), w.farthest(content(0))[0]
	for _, n := range w.nodes {
		n.kill()
	}
	for range 90 {
		w.add().startWith(w.nodes[12].contact)
		w.run(50 * time.Millisecond)
	}
	w.run(30 * time.Second)
	if rank := slices.Index(w.closest(content(0)), signer); rank < 80 {
		t.Fatalf("the signer is still the %dth closest", rank)
	}
	signer.startWith(w.nodes[12].contact)
	w.run(50 * time.Second)
	w.nodes[13].expect(content(0), saved)
}

func TestTheLastPeerToServeGoesOnServing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	w.judgeHoldersAlone()
	client := w.addBehindNAT()
	saved := client.save(provide(0))
	for _, n := range w.nodes[1:12] {
		n.kill()
	}
	if r := client.find(content(0)); !errors.Is(r.Err, ErrTimedOut) {
		t.Errorf("one member of 12 settled a lookup while the others could be late (%v)", r.Err)
	}
	w.nodes[0].find(content(0))
	w.run(rpc.RipeAfter)
	for range 4 {
		client.expect(content(0), saved)
		w.nodes[0].expect(content(0), saved)
		w.run(time.Minute)
	}
}

func TestAPeerThatWasCutOffBeforeItCaughtUpStillHasTo(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 12)
			owner, back := w.nodes[1], w.nodes[2]
			owner.save(provide(0))
			w.run(time.Second)
			if back.kill(); disk == "empty" {
				clear(back.saved)
			}
			newest := owner.save(provide(0))
			owner.kill()
			client := w.addBehindNAT()
			back.start()
			w.tap = func(from *node, d Datagram) bool { return from != back || d.Purpose != wire.ForRepair }
			w.run(2 * time.Second)
			// Someone still answers it, so it does not take itself to be offline.
			w.cut(func(a, b *node) bool { return a == back && b != client })
			for range 90 {
				back.request(client.contact, &wire.Ping{})
				if w.run(time.Second); disk == "empty" && back.Role() == Serving {
					t.Fatal("it serves with nothing")
				}
			}
			w.tap = nil
			for range 3000 {
				if w.run(10 * time.Millisecond); back.Role() == Serving && back.contacts() > 0 && !back.has(newest) {
					t.Fatal("it serves the old version, with neighbours at hand")
				}
			}
			if back.Role() != Serving {
				t.Errorf("it is still %v", back.Role())
			}
		})
	}
}

func TestASmallPartitionHealsHoweverLongItWas(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 20)
	left, right := w.nodes[:10], w.nodes[10:]
	w.cut(func(a, b *node) bool { return slices.Contains(left, a) && slices.Contains(right, b) })
	w.run(90 * time.Minute)
	saved := []record.Record{left[1].leaveFindable(provide(0)), right[1].leaveFindable(provide(1))}
	left[1].kill()
	right[1].kill()
	w.tap = nil
	w.run(time.Minute)
	right[2].expect(content(0), saved[0])
	left[2].expect(content(1), saved[1])
}

func TestHeavyLossCostsTimeButNoRightAnswer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 40)
	dice := rand.New(w.rand)
	w.tap = func(*node, Datagram) bool { return dice.Float64() > 0.4 }
	for i, owner := range w.nodes[:20] {
		saved := owner.await(owner.Publish(w.now, provide(i)))
		if saved.Err != nil {
			t.Fatal(saved.Err)
		}
		for _, r := range saved.Receipts {
			if slices.IndexFunc(w.closest(content(i)), func(n *node) bool { return n.contact.Key == r.Peer }) >= 20 {
				t.Error("a signer is not among the closest")
			}
		}
		w.nodes[39-i].expect(content(i), saved.Records[0])
	}
}

func TestAPeerThatRestartsBesideADesertedRegionHearsItsSurvivors(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 70)
	saved := w.farthest(content(0))[0].save(Intent{Key: content(0), Lifetime: time.Hour})
	holders := w.holders(content(0))
	survivor := w.closest(content(0))[3]
	for _, n := range holders {
		if n != survivor {
			n.kill()
		}
	}
	// Each in turn is then the second closest to the key.
	rest := slices.DeleteFunc(w.closest(content(0)), func(n *node) bool { return slices.Contains(holders, n) })
	for _, n := range rest[:5] {
		n.kill()
		n.startWith(rest[5].contact).awaitServing()
		if !n.has(saved) {
			t.Error("it serves without the record")
		}
		n.kill()
	}
}

func TestAPeerThatComesBackFindsARecordThatOnlyOneNeighbourHas(t *testing.T) {
	t.Parallel()
	w, elsewhere := newWorld(t, 60), newWorld(t, 12)
	for i := range 8 {
		saved, near := elsewhere.nodes[1].save(provide(i)), w.closest(content(i))
		back, holder, courier := near[0], near[1+i], near[len(near)-1]
		back.kill()
		w.cut(func(a, b *node) bool { return a == holder && b != courier && b != back })
		courier.request(holder.contact, &wire.Store{Record: saved})
		w.run(100 * time.Millisecond)
		back.startWith(holder.contact, courier.contact).awaitServing()
		if !back.has(saved) {
			t.Errorf("it serves without the record that neighbour %d has", 1+i)
		}
		w.tap = nil
		w.run(30 * time.Second)
	}
}

func TestEveryMemberOfAZoneListsEveryOther(t *testing.T) {
	t.Parallel()
	for size := 50; size < 54; size++ {
		w := newWorld(t, size)
		for i, a := range w.nodes {
			for j, b := range w.nodes {
				if c, _ := a.listed(b); c != b.contact {
					t.Errorf("among %d peers, %d does not list %d", size, i, j)
				}
			}
		}
	}
}
