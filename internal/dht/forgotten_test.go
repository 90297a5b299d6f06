//go:build !race

package dht

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/knownbug"
)

// forgottenOffer returns a network in which a day's offer is known only to two members who are down. All others have lost their disks, its owner too.
func forgottenOffer(t *testing.T) (w *world, owner *node, away []*node) {
	w = newWorld(t, 12)
	owner, away = w.nodes[1], w.nodes[10:]
	owner.save(Intent{Key: content(0), Lifetime: 24 * time.Hour})
	kill(w.nodes)
	for _, n := range w.nodes[:10] {
		n.saved = map[Entry]string{}
		n.start()
	}
	w.run(time.Minute)
	return w, owner, away
}

func TestAWithdrawalOutlastsAnOfferThatItsOwnerHasForgotten(t *testing.T) {
	t.Parallel()
	w, owner, away := forgottenOffer(t)
	owner.save(withdrawal(0))
	w.run(time.Hour)
	away[0].start()
	w.run(2 * time.Minute)
	w.nodes[2].expect(content(0))
}

func TestAShortUpdateOutlastsAForgottenOfferOnceItsHoldersHaveSeenThat(t *testing.T) {
	t.Parallel()
	w, owner, away := forgottenOffer(t)
	owner.save(once(0, time.Minute))
	owner.kill()
	w.run(2 * time.Minute)
	away[0].start()
	w.run(time.Hour)
	w.nodes[2].expect(content(0))
}

func TestAShortUpdateOutlastsAForgottenOfferWhoseHoldersStayAway(t *testing.T) {
	t.Parallel()
	w, owner, away := forgottenOffer(t)
	owner.save(once(0, time.Minute))
	w.run(20 * time.Minute)
	away[0].start()
	w.run(2 * time.Minute)
	knownbug.Shows(t, "R12", len(w.nodes[2].find(content(0)).Records) > 0, "the lookup returned an offer that a shorter one had replaced")
}

func TestAnOwnerNoticesThatAllHoldersOfItsUpdateAreBackOnOldDisks(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	members, owner := w.nodes[:12:12], w.addBehindNAT()
	old := owner.save(renewed(0))
	backups := map[*node]map[Entry]string{}
	for _, n := range members {
		backups[n] = n.backup()
	}
	owner.save(renewed(0))
	kill(members)
	for _, n := range members {
		n.saved = backups[n]
		n.start()
	}
	w.run(3 * time.Minute)
	knownbug.Shows(t, "P12", slices.Contains(members[1].find(content(0)).Records, old), "the lookup returned the version before the saved one")
}
