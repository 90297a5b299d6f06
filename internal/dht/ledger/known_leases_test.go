package ledger

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/ipns/ipnstest"
	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

func TestANameThatIsLearnedAfterARestoreIsNotWithdrawn(t *testing.T) {
	var row, backup Row
	name, until := identity.Secret{7}, upgrade.Now.Add(time.Hour)
	lease := Offer{Addresses: record.Pieces(ipnstest.Sign(name, "/ipfs/one", 1, until)), Lifetime: time.Hour, Until: until.UnixMilli()}
	row.Say(record.Router, []Offer{lease}, Date{Time: upgrade.Now, Agreed: true})
	d := row.Draft(upgrade, then)
	d.Key = record.NameOf(name.Key())
	version, err := d.Sign(network.ID{}, keys)
	if err != nil {
		t.Fatal(err)
	}
	if backup.Learn(version, upgrade); !backup.HasLeases() {
		t.Fatal("the name has not been learned")
	}
	knownbug.Shows(t, "Y4", !backup.Stands(upgrade) && !backup.Waits(upgrade), "the name is withdrawn, though the node has not moved")
}

func TestAClockThatIsSetBackBetweenTwoRunsProlongsNoLease(t *testing.T) {
	var row Row
	lease := Offer{Addresses: [][]byte{blank}, Lifetime: time.Hour, Until: upgrade.Now.Add(time.Hour).UnixMilli()}
	row.Say(record.Tracker, []Offer{lease}, Date{Time: upgrade.Now, Agreed: true})
	setBack := upgrade
	setBack.Now = upgrade.Now.Add(50*time.Minute - 24*time.Hour)
	row.Shorten(setBack, time.Minute)
	knownbug.Shows(t, "Y4", row.Leases(record.Tracker, setBack.Now.Add(30*time.Minute)), "a lease of an hour has lasted 80 minutes")
}

func TestARenewalOnABackupOutranksTheProgramsWordThatReadersHaveSeenSince(t *testing.T) {
	var row Row
	row.Say(record.User, []Offer{{Lifetime: time.Hour, Renew: true}}, Date{Time: then.Add(-240 * time.Hour), Agreed: true})
	save(t, &row)
	backup := row
	lease := Offer{Addresses: [][]byte{blank}, Lifetime: time.Hour, Until: upgrade.Now.Add(time.Hour).UnixMilli()}
	row.Say(record.Tracker, []Offer{lease}, Date{Time: upgrade.Now, Agreed: true})
	seen, later := save(t, &row), upgrade
	later.Now = seen.Keep().Add(time.Hour)
	outranked := backup.Draft(later, later.Now).Seq <= seen.Seq()
	knownbug.Shows(t, "T14", outranked, "those readers refuse it, and no holder can tell the owner")
}
