package lanternway

import (
	"errors"
	"testing"

	"github.com/multiformats/go-multiaddr"
)

func TestAnOfferWithoutAnAddressStaysAFailureOnceItsEarlierRecordIsWithdrawn(t *testing.T) {
	t.Parallel()
	net, key := testnet(t, 12), keyNamed("unfillable")
	owner, reader := net.Nodes[0], net.Nodes[1]
	provide(t, owner, key)
	onlyIPv6 := Offer{Addresses: []multiaddr.Multiaddr{multiaddr.StringCast("/ip6/::/tcp/6881")}}
	if _, err := owner.Provide(t.Context(), key, onlyIPv6); err == nil {
		t.Fatal("an offer without an address is saved")
	}
	eventually(t, "the earlier record is withdrawn", func() bool {
		_, err := reader.Find(t.Context(), key, Query{})
		return errors.Is(err, ErrNotFound) && owner.Status().Queued == 0
	})
	if s := owner.Status(); s.Unsaved != 1 || s.Lapsed != 0 {
		t.Errorf("%d are unsaved, and %d have lapsed", s.Unsaved, s.Lapsed)
	}
}
