//go:build !race

package dht

import (
	"maps"
	"testing"
	"time"
)

// Six liars are under a third of the 19 members, so it takes one more witness to end the doubt of the seven.
func TestANewcomerThatOnlyLiarsHaveInvitedIsNoWitnessForThem(t *testing.T) {
	t.Parallel()
	for name, early := range map[string]bool{"during the absence": true, "after the return": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 19)
			seven, liars, signers := w.nodes[:7:7], w.nodes[7:13:13], w.nodes[13:19:19]
			w.run(5 * time.Minute)
			disks := map[*node]map[Entry]string{}
			for _, n := range liars {
				disks[n] = maps.Clone(n.saved)
			}
			kill(seven)
			saved := signers[0].save(lasting(0, 1))
			kill(signers)
			kill(liars)
			w.rewrite(liars, vouch)
			for _, n := range liars {
				n.saved = disks[n]
				n.startWith(liars[0].contact, liars[1].contact)
			}
			newcomer := w.add()
			join := func() { newcomer.startWith(liars[0].contact, liars[1].contact, liars[2].contact) }
			w.run(10 * time.Minute)
			if early {
				join()
			}
			w.run(10 * time.Minute)
			for _, n := range seven {
				n.startWith(seven[0].contact, seven[1].contact, signers[0].contact)
			}
			w.run(time.Minute)
			if !early {
				join()
			}
			w.expectNoDenial(seven, 5*time.Minute)
			signers[1].start()
			w.run(time.Minute)
			seven[2].expect(content(0), saved)
		})
	}
}
