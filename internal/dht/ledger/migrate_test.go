package ledger

import (
	"encoding/binary"
	"encoding/json"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

var (
	then    = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	blank   = []byte{4, 0, 0, 0, 0, 6, 0, 1}
	filled  = []byte{4, 192, 0, 2, 1, 6, 0, 1}
	upgrade = Setting{Now: then.Add(time.Minute), IPs: record.IPs{netip.MustParseAddrPort("192.0.2.1:7500")}, MaxLifetime: maxLifetime}
)

// plain returns a record of protocol 2, which is a withdrawal if it has no address.
func plain(t *testing.T, issued time.Time, lifetime time.Duration, address []byte) record.Record {
	b := make([]byte, 65)
	b[0] = byte(record.Provider)
	for _, at := range []time.Time{issued, issued.Add(lifetime), issued.Add(time.Hour)} {
		b = append(b, binary.BigEndian.AppendUint64(nil, record.Millis(at))[2:]...)
	}
	if address == nil {
		b = append(b, 1)
	} else {
		b = slices.Concat(b, []byte{0, byte(len(address))}, address)
	}
	r, err := record.Parse(string(append(b, make([]byte, 64)...)))
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// earlier returns a row of an earlier release, with an offer of an hour that has been signed.
func earlier(t *testing.T, fields map[string]any) Row {
	all := map[string]any{"addresses": [][]byte{blank}, "lifetime": time.Hour, "asked": then.UnixMilli()}
	all["record"] = []byte(plain(t, then, time.Hour, filled).Signed())
	maps.Copy(all, fields)
	text, _ := json.Marshal(all)
	row, _, err := Decode(string(text))
	if err != nil {
		t.Fatal(err)
	}
	return row
}

func TestTheRowsOfEarlierReleasesCarryOn(t *testing.T) {
	withdrawal, failed := []byte(plain(t, then, 0, nil).Signed()), []byte(plain(t, then, time.Second, filled).Signed())
	for name, c := range map[string]struct {
		fields map[string]any
		task   Task
		// standsFor is how long it offers something, up to two hours.
		standsFor time.Duration
	}{
		"a saved offer":                     {map[string]any{"renew": true, "saved": true}, Nothing, 2 * time.Hour},
		"an offer that is yet to be saved":  {map[string]any{"renew": true}, Replace, 2 * time.Hour},
		"an offer that is yet to be signed": {map[string]any{"renew": true, "record": nil}, Replace, 2 * time.Hour},
		"a saved offer for once":            {map[string]any{"saved": true}, Nothing, time.Hour},
		"a list's offer for once":           {map[string]any{"owed": true}, Replace, 2 * time.Hour},
		"one behind a call that has failed": {map[string]any{"record": failed, "lapses": then.Add(time.Hour).UnixMilli()}, Replace, time.Hour},
		"a saved withdrawal":                {map[string]any{"withdraw": true, "saved": true, "record": withdrawal}, Nothing, 0},
		"a withdrawal that is yet to be":    {map[string]any{"withdraw": true}, Replace, 0},
	} {
		row := earlier(t, c.fields)
		if task, _ := row.Due(upgrade, 0); task != c.task {
			t.Errorf("%s has task %d", name, task)
		}
		for _, after := range []time.Duration{time.Minute, 90 * time.Minute} {
			s := upgrade
			if s.Now = then.Add(after); row.Stands(s) != (after < c.standsFor) {
				t.Errorf("after %v, %s stands: %t", after, name, row.Stands(s))
			}
		}
		if d := row.Draft(upgrade, then); !row.Version.IsZero() && d.Seq <= row.Version.Seq() {
			t.Errorf("the version after %s does not outrank it", name)
		}
	}
}

// The disk is a backup from before the upgrade, and holders have a later version of that time.
func TestALaterPlainVersionIsRenewedOnlyIfItIsARenewalOfTheRowsOwnOffer(t *testing.T) {
	later := then.Add(30 * time.Second)
	for name, c := range map[string]struct {
		shown   record.Record
		renewed bool
	}{
		"a renewal":               {plain(t, later, time.Hour, filled), true},
		"an offer for once":       {plain(t, later, time.Minute, filled), false},
		"a renewal at another IP": {plain(t, later, time.Hour, []byte{4, 192, 0, 2, 9, 6, 0, 1}), true},
		"one marked as for once":  {plain(t, later, time.Hour-termOnce*time.Millisecond, filled), false},
		"one marked as renewed":   {plain(t, later, time.Minute-termRenewed*time.Millisecond, filled), true},
		"a withdrawal":            {plain(t, later, 0, nil), false},
	} {
		row, s := earlier(t, map[string]any{"renew": true, "saved": true}), upgrade
		row.Learn(c.shown, s)
		if s.Now = then.Add(3 * time.Hour); row.Stands(s) != c.renewed {
			t.Errorf("after %s the offer is renewed: %t", name, row.Stands(s))
		}
	}
}

func TestAPlainRenewalAtAnotherIPStillFollowsItsOwner(t *testing.T) {
	row := earlier(t, map[string]any{"renew": true, "saved": true})
	row.Learn(plain(t, then.Add(time.Second), time.Hour, []byte{4, 192, 0, 2, 9, 6, 0, 1}), upgrade)
	if got := upgrade.IPs.FillAll(row.Claims(upgrade)); !sameAddresses(got, [][]byte{filled}) {
		t.Errorf("the next version has the addresses %v", got)
	}
}

func TestTheFirstVersionAfterAnUpgradeOutranksThePlainRenewalsThatABackupLacks(t *testing.T) {
	row, s := earlier(t, map[string]any{"renew": true, "saved": true}), upgrade
	forgotten := plain(t, then.Add(24*time.Hour), time.Hour, filled)
	s.Now = then.Add(96 * time.Hour)
	if row.Draft(s, s.Now).Seq <= forgotten.Seq() {
		t.Error("readers who have seen the renewal refuse it")
	}
}
