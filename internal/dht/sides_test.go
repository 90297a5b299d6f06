//go:build !race

package dht

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// These tests are about limits. Each plays a partition, and an outage that sends a reader the same datagrams.

// heardBy collects the datagrams that reach a node from now on. It must be called after any other use of the tap.
func (w *world) heardBy(reader *node) *[]string {
	heard, passes := new([]string), w.tap
	w.tap = func(from *node, d Datagram) bool {
		delivered := passes == nil || passes(from, d)
		if delivered && w.at(d.To) == reader {
			*heard = append(*heard, string(d.Data))
		}
		return delivered
	}
	return heard
}

// Two thirds of the members are cut off and withdraw a record, or they have died. Its last holders must then be enough.
func TestAWithdrawalBeyondAPartitionLooksLikeARecordThatHasOutlivedMostHolders(t *testing.T) {
	t.Parallel()
	play := func(parted bool) []string {
		w := newWorld(t, 12)
		owner, reader, beyond := w.nodes[11], w.nodes[1], w.nodes[4:]
		old := owner.save(provide(0))
		w.cut(func(a, b *node) bool { return slices.Contains(beyond, a) && !slices.Contains(beyond, b) })
		heard := w.heardBy(reader)
		var withdrawal Call
		if parted {
			withdrawal = owner.Publish(owner.clock(), Intent{Key: content(0), Withdraw: true})
		} else {
			kill(beyond)
		}
		w.run(2 * time.Minute)
		r := reader.await(reader.Find(reader.clock(), Search{Keys: []record.Key{content(0)}, Limit: 20}))
		if r.Err != nil || !slices.Equal(r.Records, []record.Record{old}) || r.Reason != lookup.NetworkSplit {
			t.Errorf("with parted %t, there are %d records, %v and the reason %v", parted, len(r.Records), r.Err, r.Reason)
		}
		until := slices.Clone(*heard)
		if parted {
			if err := owner.await(withdrawal).Err; err != nil {
				t.Fatalf("the withdrawal gave %v", err)
			}
			w.tap = nil
			w.run(time.Minute)
			reader.expect(content(0))
		}
		return until
	}
	if a, b := play(true), play(false); len(a) == 0 || !slices.Equal(a, b) {
		t.Errorf("the reader has heard %d and %d datagrams, which differ", len(a), len(b))
	}
}

// A third of the members are cut off and save a record with the help of the liars, as they must where half are off. Or
// they have left for good, and the doubt must end.
func TestAThirdWhoHaveLeftLookLikeASideThatSavesUntilTheyLapse(t *testing.T) {
	t.Parallel()
	const members, missing, liars = 36, 12, 7
	play := func(parted bool) []string {
		w := newPublicWorld(t, members, nil)
		owner, reader := w.nodes[1], w.nodes[20]
		w.part(members, missing, liars)
		if !parted {
			kill(w.nodes[:missing])
		}
		var senders []string
		passes := w.tap
		w.tap = func(from *node, d Datagram) bool {
			delivered := passes(from, d)
			// The tap holds a liar's reply back, and delivers a rewritten one itself.
			arrives := delivered || slices.Contains(w.nodes[members-liars:], from)
			if name := from.contact.Addr.String(); arrives && w.at(d.To) == reader && !slices.Contains(senders, name) {
				senders = append(senders, name)
			}
			return delivered
		}
		w.run(time.Minute)
		if parted {
			owner.save(provide(0))
		}
		if r := reader.find(content(0)); !errors.Is(r.Err, ErrTimedOut) || r.Reason != lookup.NetworkSplit {
			t.Errorf("with parted %t, the lookup gave %v and the reason %v", parted, r.Err, r.Reason)
		}
		for _, n := range w.nodes { // Not even asking everyone tells the two apart.
			if n != reader {
				reader.request(n.contact, &wire.Ping{})
			}
		}
		w.run(time.Second)
		heard := slices.Sorted(slices.Values(senders))
		if !parted {
			w.tap = nil
			w.run(membership.Lifetime)
			reader.expect(content(0))
		}
		return heard
	}
	if a, b := play(true), play(false); len(a) != members-missing-1 || !slices.Equal(a, b) {
		t.Errorf("the reader has heard from %v in a partition, and from %v in an outage", a, b)
	}
}
