//go:build !race

package dht

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func (n *node) identifyAll() Result {
	var known []wire.Contact
	for s := range n.Sightings() {
		if s.Addr.IsValid() && s.Key != n.contact.Key {
			known = append(known, s.Contact)
		}
	}
	return n.await(n.Identify(n.clock(), known))
}

func TestAMemberLearnsTheReleasesOfMembersAndOfClients(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	client, wordy := w.addBehindNAT(), w.add()
	wordy.adjust = func(cfg *Config) { cfg.Release = strings.Repeat("x", 1000) }
	wordy.start().awaitServing()
	w.run(time.Minute)
	releases := w.nodes[1].identifyAll().Releases
	if _, heard := releases[client.contact.Key]; !heard || len(releases) != 5 {
		t.Errorf("a member has heard %d, and the client is %t", len(releases), heard)
	}
	if got := client.identifyAll().Releases; len(got) != 5 || len(got[wordy.contact.Key]) != wire.MaxRelease {
		t.Errorf("the client has heard %v", got)
	}
}

// A member that hears only a client must still notice that it has been away from the other members.
func TestAClientsReleaseIsNoSignOfTheMembers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	client, member := w.addBehindNAT(), w.nodes[1]
	w.run(time.Minute)
	w.cut(func(a, b *node) bool { return (a == member && b != client) || (b == member && a != client) })
	w.run(2 * time.Second)
	heard := member.watch.heard
	if got := member.identifyAll().Releases; len(got) != 1 || member.watch.heard != heard {
		t.Errorf("%d have answered, and it last heard a member at %v, not %v", len(got), member.watch.heard, heard)
	}
}

func TestAMemberThatHasStoppedWasLastHeardThen(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	gone := []*node{w.nodes[1], w.addBehindNAT()}
	w.run(5 * time.Minute)
	stopped := w.now
	for _, n := range gone {
		n.kill()
	}
	w.run(5 * time.Minute)
	for i, n := range gone {
		var last time.Time
		for s := range w.nodes[0].Sightings() {
			if s.Key == n.contact.Key && s.At.After(last) {
				last = s.At
			}
		}
		if early := stopped.Sub(last); early < -time.Second || early > time.Duration(1+4*i)*time.Minute {
			t.Errorf("peer %d stopped at %v, and was last heard at %v", i, stopped, last)
		}
	}
}

func TestAReaderOfAFounderThatIsAloneIsNotToldOfFakes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	founder := w.add().startWith()
	reader := w.lightClient(0, []*node{founder}, nil)()
	if r := reader.await(reader.Find(reader.clock(), Search{Keys: []record.Key{content(0)}, Limit: 1})); !errors.Is(r.Err, errNotBegun) {
		t.Errorf("it is told: %v", r.Err)
	}
}
