package publish

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

var (
	epoch      = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	home, away = netip.MustParseAddrPort("192.0.2.1:7600"), netip.MustParseAddrPort("198.51.100.1:7600")
)

func tcp(ip netip.Addr, port byte) []byte { return append(multiaddrOf(ip), 0x06, 0, port) }

func offering(addresses ...[]byte) Intent {
	return Intent{Key: record.ProvidersOf(nil), Addresses: addresses, Lifetime: time.Hour, Renew: true}
}

func signed(t *testing.T, in Intent, at netip.AddrPort) record.Record {
	t.Helper()
	var secret identity.Secret
	r, err := in.Draft(epoch, secret.Key(), []netip.AddrPort{at}, record.Record{}).Sign(network.ID{}, identity.NewKeyring(secret))
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestBlanksAreFilledInOrLeftOut(t *testing.T) {
	fixed := tcp(away.Addr(), 3)
	in := offering(tcp(netip.IPv4Unspecified(), 1), tcp(netip.IPv6Unspecified(), 2), fixed)
	r := signed(t, in, home)
	if want := [][]byte{tcp(home.Addr(), 1), fixed}; !slices.EqualFunc(r.Addresses(), want, bytes.Equal) {
		t.Errorf("the addresses are %x", r.Addresses())
	}
	if in.Outdates(r, []netip.AddrPort{home}) || !in.Outdates(r, []netip.AddrPort{away}) {
		t.Error("it is not a move that outdates the record")
	}
}

func TestAVersionFollowsAndOutlastsTheLastThoughTheClockWentBack(t *testing.T) {
	earlier := signed(t, offering(), home)
	d := Intent{Withdraw: true}.Draft(epoch.Add(-time.Hour), earlier.Owner(), nil, earlier)
	if d.Seq <= earlier.Seq() || d.Keep.Before(earlier.Keep()) {
		t.Errorf("the withdrawal is %+v", d)
	}
}

func TestRenewalIsNearTheMiddleOfALife(t *testing.T) {
	in := offering()
	for i := range keyspace.Distance(16) {
		if age := in.Renewal(epoch.Add(in.Lifetime), i<<60).Sub(epoch); (age - in.Lifetime/2).Abs() > in.Lifetime/12 {
			t.Errorf("it is renewed after %v", age)
		}
	}
}
