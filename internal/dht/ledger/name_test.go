package ledger

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/ipns/ipnstest"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

func TestOfTwoRecordsOfANameTheNewerStandsWhicheverWasGivenLater(t *testing.T) {
	name := identity.Secret{7}
	signed := func(sequence uint64, lifetime time.Duration, given time.Time) (row Row) {
		until := upgrade.Now.Add(lifetime)
		value := record.Pieces(ipnstest.Sign(name, "/ipfs/one", sequence, until))
		row.SayName(name.Key(), Offer{Addresses: value, Lifetime: lifetime, Until: until.UnixMilli()}, Date{Time: given, Agreed: true})
		d := row.Draft(upgrade, then)
		d.Key = record.NameOf(name.Key())
		version, err := d.Sign(network.ID{}, keys)
		if err != nil {
			t.Fatal(err)
		}
		row.Sign(version, upgrade)
		return row
	}
	for _, later := range []time.Duration{-time.Minute, 0, time.Minute} {
		for _, newer := range []Row{signed(2, time.Hour, then.Add(later)), signed(1, 3*time.Hour, then.Add(later))} {
			older := signed(1, 2*time.Hour, then)
			for i, c := range [][2]Row{{older, newer}, {newer, older}, {older, newer}, {newer, older}} {
				row, shown := c[0], c[1].Version
				if i >= 2 {
					row.StopInsisting()
				}
				row.Learn(shown, upgrade)
				if got := record.IPNSIn(name.Key(), row.Word(record.Router).Offers[0].Addresses); got != newer.Version.IPNS() {
					t.Errorf("in case %d, given %v later, number %d until %v stands", i, later, got.Sequence, got.Expires)
				}
			}
		}
	}
}
