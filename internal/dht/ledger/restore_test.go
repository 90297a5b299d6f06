package ledger

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/ipns/ipnstest"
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
	restored := upgrade
	restored.Permit = func(string) Permit { return Undecided }
	if backup.Learn(version, restored); !backup.HasLeases() {
		t.Fatal("the name has not been learned")
	}
	if task, _ := backup.Due(restored, 0); task >= Renew || !backup.Waits(restored) {
		t.Errorf("the name has task %d, though the node has not moved", task)
	}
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
	if backup.Draft(later, later.Now).Seq <= seen.Seq() {
		t.Error("those readers refuse it, and no holder can tell the owner")
	}
	later.Now = seen.Keep().Add(-time.Minute)
	if backup.Draft(later, later.Now).Seq >= seen.Seq() {
		t.Error("it outranks the program's word while holders still keep that")
	}
}

func TestASharedFilesOfferOnABackupWaitsAndEndsLikeTheUsers(t *testing.T) {
	var row Row
	row.Say(record.Share, []Offer{{Lifetime: time.Hour, Renew: true, Client: "a folder"}}, Date{Time: then, Agreed: true})
	made := save(t, &row).Issued()
	backup, _, _ := Decode(row.Encode(false))
	at := func(after time.Duration) Setting {
		s := upgrade
		s.Now, s.CopiedAt = made.Add(after), made
		return s
	}
	soon, late := at(time.Hour), at(30*24*time.Hour)
	if backup.LiftsOffer(soon) || !backup.LiftsOffer(late) {
		t.Errorf("a renewal lifts it after an hour: %t, after a month: %t", backup.LiftsOffer(soon), backup.LiftsOffer(late))
	}
	if backup.LacksRenewal(late, made, late.Now.Add(-maxLifetime)) || !backup.LacksRenewal(late, made, late.Now.Add(-time.Hour)) {
		t.Error("it is not missed just while holders would keep its renewal")
	}
	if backup.SetAside(); backup.Stands(late) {
		t.Error("it still stands")
	}
}
