package record

import (
	"errors"
	"strings"
	"testing"

	"github.com/lanternway/lanternway/internal/identity"
)

func TestOnlyItsOwnerCanSignAPointer(t *testing.T) {
	d := draft
	value := strings.Repeat("0123456789abcdef", MaxValue/16)
	d.Key, d.Claims = PointerOf(owner.Key(), "releases"), []Claim{draft.Claims[0], draft.Claims[1]}
	d.Claims[1].Addresses = Pieces(value)
	r, err := d.Sign(net, keys)
	if err != nil || r.Value() != value || r.IPs() != (IPs{}) {
		t.Errorf("it has %q and %v: %v", r.Value(), r.IPs(), err)
	}

	stranger := identity.Secret{2}
	d.Owner = stranger.Key()
	if _, err := d.Sign(net, identity.NewKeyring(stranger)); !errors.Is(err, ErrMalformed) {
		t.Errorf("a stranger's gives %v", err)
	}
}
