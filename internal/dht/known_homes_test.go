//go:build !race

package dht

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/knownbug"
)

func TestClientsWhoKnockOnlyOnceTheyAreSentToDoNotShutAProvenMember(t *testing.T) {
	t.Parallel()
	w, n, _ := provenHome(t)
	n.kill()
	n.start()
	w.run(time.Minute)
	one, two, sentTo := w.addAtHome(byPort), w.addAtHome(byPort), map[*node]bool{}
	w.tap = func(from *node, d Datagram) bool {
		if from == n {
			sentTo[w.at(d.To)] = true
		}
		return (from != one && from != two) || d.To != n.contact.Addr || sentTo[from]
	}
	one.start()
	two.start()
	w.run(6 * time.Minute)
	knownbug.Shows(t, "lying-knockers", n.Role() == Client, "a member with an open port has stepped down")
}
