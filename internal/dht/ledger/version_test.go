package ledger

import (
	"bytes"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

func TestALeaseThatDoesNotFitCallsForNoRenewal(t *testing.T) {
	var row Row
	long := func(b byte) []byte { return bytes.Repeat([]byte{b}, 250) }
	say := func(writer record.Writer, lifetime time.Duration, addresses ...[]byte) {
		offer := Offer{Addresses: addresses, Lifetime: lifetime, Until: upgrade.Now.Add(lifetime).UnixMilli()}
		row.Say(writer, []Offer{offer}, Date{Time: upgrade.Now, Agreed: true})
	}
	say(record.User, time.Hour, long(1), long(2), long(3))
	say(record.Router, 24*time.Hour, long(5))
	version := save(t, &row)
	if task, _ := row.Due(upgrade, 0); task != Nothing {
		t.Errorf("a version that has just been saved has task %d", task)
	}
	later := upgrade
	later.Now = version.Expires()
	if task, _ := row.Due(later, 0); task != Replace {
		t.Errorf("once the lease fits, the row has task %d", task)
	}
}

func TestALeaseThatIsPutOffIsSignedAgainThoughItsRecordOutlastsIt(t *testing.T) {
	var row Row
	date := Date{Time: upgrade.Now, Agreed: true}
	lease := Offer{Addresses: [][]byte{blank}, Lifetime: time.Hour, Until: upgrade.Now.Add(time.Hour).UnixMilli()}
	row.Say(record.User, []Offer{{Lifetime: 24 * time.Hour, Renew: true}}, date)
	row.Say(record.Tracker, []Offer{lease}, date)
	save(t, &row)
	row = row.Shift(2*time.Hour, func(Offer) bool { return true })
	if task, _ := row.Due(upgrade, 0); task < Renew {
		t.Errorf("after a sleep the row has task %d", task)
	}
	save(t, &row)
	if task, _ := row.Due(upgrade, 0); task != Nothing {
		t.Errorf("after the next version it has task %d", task)
	}
}

func save(t *testing.T, row *Row) record.Record {
	d := row.Draft(upgrade, then)
	d.Key.Kind = record.Provider
	version, err := d.Sign(network.ID{}, keys)
	if err != nil {
		t.Fatal(err)
	}
	row.Sign(version, upgrade)
	row.Reach(version, Saved, upgrade)
	return version
}

func TestASleepProlongsAProgramsLeaseAndNoSampleOfVisitors(t *testing.T) {
	var row Row
	for _, writer := range []record.Writer{record.Tracker, record.Visitors} {
		row.Say(writer, []Offer{{Until: 1000}}, Date{})
	}
	row = row.Shift(time.Second, func(Offer) bool { return true })
	if own, visitors := row.Word(record.Tracker).Offers[0], row.Word(record.Visitors).Offers[0]; own.Until != 2000 || visitors.Until != 1000 {
		t.Errorf("they end at %d and %d", own.Until, visitors.Until)
	}
}
