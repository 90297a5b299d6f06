//go:build !race

package dht

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/quorum"
	"github.com/lanternway/lanternway/internal/knownbug"
)

// In these stories all of a club's members run and answer, and a roll that is too high keeps records from being saved.

func (n *node) failsTheRollCall(in Intent) bool {
	return errors.Is(n.await(n.Publish(n.clock(), in)).Err, quorum.ErrOutnumbered)
}

func TestOneMemberThatKeepsLosingItsIdentityDoesNotStopAClubFromSaving(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	w.nodes[1].save(provide(0))
	container := w.nodes[9]
	for range 9 {
		container.kill()
		next := w.add()
		next.contact.Addr, container.contact.Addr = container.contact.Addr, next.contact.Addr
		container = next.start()
		w.run(30 * time.Second)
	}
	w.nodes[1].save(provide(1))
	container.save(provide(2))
	w.run(time.Hour)
	w.nodes[1].save(provide(3))
}

func TestGuestsWhoHaveLeftDoNotStopAClubFromSaving(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	w.nodes[1].save(provide(0))
	for range 10 {
		w.add().start()
	}
	w.run(5 * time.Minute)
	kill(w.nodes[12:])
	w.run(time.Hour)
	knownbug.Shows(t, "dead-identities", w.nodes[1].failsTheRollCall(provide(1)),
		"all twelve old members answer, and nothing is saved an hour after ten guests have left")
}

func TestAClientThatWasOffWhileItsClubShrankByStepsSaves(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 26)
	members, laptop := w.nodes, w.addBehindNAT()
	w.run(3 * time.Minute)
	laptop.save(provide(0))
	laptop.stop()
	for _, left := range []int{20, 15, 12, 10} {
		kill(members[left:])
		members = members[:left]
		w.run(40 * time.Minute)
		members[1].save(provide(left))
	}
	laptop.start()
	w.run(10 * time.Minute)
	knownbug.Shows(t, "stranded-roll", laptop.failsTheRollCall(provide(1)),
		"the ten members who are left save, and a client that remembers 26 does not")
}
