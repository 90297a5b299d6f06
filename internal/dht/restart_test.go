//go:build !race

package dht

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestAFounderIsJoiningUntilSomeoneComes(t *testing.T) {
	w := newWorld(t, 1)
	if role := w.nodes[0].Role(); role != Joining {
		t.Fatalf("alone, it is %v", role)
	}
	w.add().start()
	w.nodes[0].awaitServing()
}

// Every address in every list is then wrong, and only the bootstrap peer's is known.
func TestANetworkRestartsWithEveryPeerAtANewAddress(t *testing.T) {
	for _, size := range []int{8, 50} {
		w := newWorld(t, size)
		for _, n := range w.nodes {
			n.Stop(n.clock())
			n.drain()
			n.sync()
			n.kill()
			n.contact.Addr = netip.AddrPortFrom(n.contact.Addr.Addr(), 7700)
		}
		for _, n := range w.nodes {
			n.start()
		}
		w.run(time.Minute)
		for _, n := range w.nodes {
			for _, other := range w.nodes {
				if c, _ := n.listed(other); n != other && c != other.contact {
					t.Fatalf("among %d, %v lists %v at %v", size, n.contact.Addr, other.contact.Addr, c.Addr)
				}
			}
		}
		w.nodes[1].expect(content(1), w.nodes[2].save(provide(1)))
	}
}

func TestAMemberOnAnEmptyDiskRejoinsThroughThoseWhoAskItThings(t *testing.T) {
	w := newWorld(t, 20)
	r, n := w.nodes[2].save(provide(1)), w.nodes[1]
	w.nodes[0].kill()
	n.kill()
	clear(n.saved)
	if n.start().awaitServing(); !n.has(r) || n.contacts() < len(w.nodes)-2 {
		t.Fatalf("it serves with %d contacts, and has the record: %v", n.contacts(), n.has(r))
	}
}

func TestAClientThatIsStillListedSignsNothing(t *testing.T) {
	w := newWorld(t, 12)
	n := w.nodes[1]
	n.kill()
	clear(n.saved)
	// Every member reaches it, and no knock does.
	n.lets = func(from netip.AddrPort) bool { return from.Port() == n.contact.Addr.Port() }
	n.start()
	w.run(time.Minute)
	for i := range 10 {
		saved := n.await(n.Publish(n.clock(), provide(i)))
		if saved.Err != nil || n.Role() != Client || slices.ContainsFunc(saved.Receipts, func(r record.Receipt) bool { return r.Peer == n.contact.Key }) {
			t.Fatalf("as a %v, it signed or failed: %v", n.Role(), saved.Err)
		}
	}
}

func TestASilentMemberThatAsksSomethingIsAskedAgain(t *testing.T) {
	w := newWorld(t, 20)
	n, away := w.nodes[1], w.nodes[2]
	away.lets = func(netip.AddrPort) bool { return false }
	n.find(content(1))
	w.run(10 * time.Second)
	if !n.table.Silent(away.contact.Position) {
		t.Fatal("it counts as answering, though it can only send")
	}
	away.lets = nil
	away.request(n.contact, &wire.Ping{})
	if w.run(4 * oneWay); n.table.Silent(away.contact.Position) {
		t.Fatal("it is still passed over")
	}
}

func TestAMemberThatHasToJoinAgainSignsNothingUntilItServes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	member, owner := w.closest(content(0))[0], w.farthest(content(0))[0]
	tap := w.wiretap()
	w.tap = func(from *node, d Datagram) bool {
		if from != member {
			return true
		}
		_, p := tap.open(from, d)
		_, comparesLists := rpc.BodyOf[*wire.Sync](p)
		return !comparesLists
	}
	member.roll.joiner.Join()
	r := owner.await(owner.Publish(owner.clock(), provide(0)))
	signed := slices.ContainsFunc(r.Receipts, func(receipt record.Receipt) bool { return receipt.Peer == member.contact.Key })
	if r.Err != nil || member.Role() != Joining || signed {
		t.Errorf("the publish ended with %v, and a member that is %v has signed: %t", r.Err, member.Role(), signed)
	}
}

// Nobody has caught up then, so no quorum cuts a round short.
func TestALiarDoesNotKeepMembersFromServingAfterAllHaveRestarted(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 14)
	liar, honest := w.nodes[13:], w.nodes[:13]
	r := honest[1].save(provide(1))
	// It differs in every part, however small, and answers just in time.
	w.intercept(liar, func(x *exchange) {
		if compared, ok := x.reply.Body.(*wire.Compared); ok {
			for i := range compared.Parts {
				compared.Parts[i].Sum, compared.Parts[i].Count = w.rand.Uint64(), 1000
			}
			x.wait = 600 * time.Millisecond
		}
	})
	var library []Intent
	for k := range 600 {
		library = append(library, provide(2+k))
	}
	honest[1].await(honest[1].Entrust(honest[1].clock(), library))
	w.run(20 * time.Second)
	for _, n := range honest {
		n.sync()
		n.kill()
	}
	for _, n := range honest {
		n.start()
	}
	var took time.Duration
	for _, n := range honest {
		took += n.awaitServing()
	}
	if took > 10*time.Second {
		t.Errorf("the last member served after %v", took)
	}
	honest[2].expect(content(1), r)
}
