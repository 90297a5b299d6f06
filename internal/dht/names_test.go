//go:build !race

package dht

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/ipns/ipnstest"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestANewNamesPlaceIsReservedBeforeAnyHolderSeesIt(t *testing.T) {
	t.Parallel()
	w, name := newWorld(t, 20), identity.Secret{7}
	owner, tap, reserved, stored := w.nodes[9], w.wiretap(), map[*node]bool{}, 0
	w.tap = func(from *node, d Datagram) bool {
		if to, packet := tap.open(from, d); from == owner && packet != nil {
			switch packet.Body.(type) {
			case *wire.Reserve:
				reserved[to] = true
			case *wire.Store:
				if stored++; !reserved[to] {
					t.Fatal("a holder was sent the name without a reservation")
				}
			}
		}
		return true
	}
	signed := ipnstest.Sign(name, "/ipfs/one", 1, w.now.Add(2*time.Hour))
	owner.lease(record.NameOf(name.Key()), record.Router, ledger.Offer{Lifetime: time.Hour, Addresses: record.Pieces(signed)})
	w.run(2 * time.Second)
	if stored < record.Quorum {
		t.Errorf("only %d requests to store it were seen", stored)
	}
}
