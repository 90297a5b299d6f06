//go:build !race

package dht

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

// loseIPv4 leaves a dual home with only IPv6, and returns a count of what it sends from then on.
func (n *node) loseIPv4() (sent *int) {
	sent = new(int)
	n.w.tap = func(from *node, d Datagram) bool {
		if from == n {
			*sent++
		}
		return d.To.Addr().Is6() || (from != n && d.To != n.contact.Addr)
	}
	n.setLocal(n.also)
	return sent
}

func TestAnOfferOutlastsALeaseThatEndsWhileTheMachineLacksIPv4(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 10, withBoth)
	n := w.addDualHome().start()
	w.run(time.Minute)
	offer := n.save(offerOf(0, anyIPv4))
	n.lease(content(0), record.Router, leaseAt(1, time.Hour))
	w.run(time.Minute)
	ends := n.recordOf(content(0)).Expires()
	n.loseIPv4()
	n.lease(content(0), record.Router)
	w.run(15 * time.Second)
	w.nodes[1].expectOffer(offerOf(0, offer.Addresses()...))
	if n.recordOf(content(0)).Expires().After(ends) {
		t.Error("an address that the node does not know has been renewed")
	}
}

func TestAWithdrawalForLackOfAnAddressIsSentOnce(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 10, withBoth)
	n := w.addDualHome().start()
	w.run(time.Minute)
	n.save(offerOf(0, anyIPv4))
	sent, moved := n.loseIPv4(), offerOf(0, leaseAt(1, time.Hour).Addresses...)
	n.await(n.Publish(n.clock(), moved))
	w.run(10 * time.Second)
	if !n.recordOf(content(0)).Withdrawn() {
		t.Fatal("it has signed no withdrawal")
	}
	*sent = 0
	if w.run(5 * time.Second); *sent > 250 {
		t.Errorf("it has sent %d datagrams in 5 s", *sent)
	}
}
