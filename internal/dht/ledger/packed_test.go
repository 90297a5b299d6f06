package ledger

import (
	"crypto/sha256"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

// libraryRow returns a row that has been offered, saved and renewed at times of its own.
func libraryRow(t testing.TB, dice *rand.Rand) (record.Key, Row) {
	sum := sha256.Sum256([]byte{byte(dice.Int()), byte(dice.Int())})
	row := Row{Label: append([]byte{0x12, 0x20}, sum[:]...)}
	s := Setting{Now: time.Unix(1_800_000_000, 0), MaxLifetime: 48 * time.Hour}
	s.IPs[0] = netip.MustParseAddrPort("11.0.0.1:7500")
	pass := func() { s.Now = s.Now.Add(time.Duration(dice.Int64N(int64(12 * time.Hour)))) }
	pass()
	offer := Offer{Addresses: [][]byte{{4, 0, 0, 0, 0, 6, 0, 80}}, Lifetime: 24 * time.Hour, Renew: true}
	row.Say(record.User, []Offer{offer}, Date{Time: s.Now, Agreed: true})
	for range 2 {
		pass()
		d := row.Draft(s, time.Time{})
		d.Key, d.Owner = record.ProvidersOf(row.Label), identity.Secret{1}.Key()
		v, err := d.Sign(network.ID{}, keys)
		if err != nil {
			t.Fatal(err)
		}
		row.Sign(v, s)
		row.Reach(v, Saved, s)
	}
	return row.Version.Key(), row
}

func TestTheRowsOfALibraryShareTheirShapeAndComeBackWhole(t *testing.T) {
	dice, shapes := rand.New(rand.NewPCG(1, 1)), map[string]bool{}
	for range 1000 {
		key, row := libraryRow(t, dice)
		packed := row.Pack(key, Packed{})
		shapes[string(packed.Shape)] = true
		gotKey, got, unsigned := packed.Unpack()
		got.Version = got.Version.SignedAgain(network.ID{}, keys)
		if gotKey != key || !unsigned || !reflect.DeepEqual(got, row) {
			t.Fatalf("%+v has become %+v", row, got)
		}
		if len(packed.Own) > 52 || len(row.Encode(false)) > 256 || packed.Stamp() != row.Version.Stamp() {
			t.Fatalf("it has %d bytes of its own and %d on disk, or another stamp", len(packed.Own), len(row.Encode(false)))
		}
	}
	if len(shapes) > 3 {
		t.Errorf("there are %d shapes", len(shapes))
	}
}

// fullRow has every field set that is kept on disk.
func fullRow(t testing.TB) Row {
	_, row := libraryRow(t, rand.New(rand.NewPCG(1, 1)))
	lease := Offer{
		Addresses: [][]byte{{1}, {2, 3}}, Lifetime: time.Second + 1, Renew: true, Until: 7, Client: "a client",
		Source: "a source", Partial: true, Inherited: true, Carried: time.Minute, Note: "a note",
	}
	row.Words = []Word{{Writer: record.Everyone, Edit: 5}, {Writer: record.Tracker, Edit: 1 << 42, Offers: []Offer{lease}}}
	row.Label, row.Owed, row.Mixed, row.Shows = []byte("x"), true, true, []string{"a source"}
	row.Top, row.Reached, row.Contested = 1<<64-1, 1, 12345
	return row
}

func TestEveryFieldOfARowIsKeptOnDisk(t *testing.T) {
	row := fullRow(t)
	for _, v := range []reflect.Value{reflect.ValueOf(row), reflect.ValueOf(row.Words[1].Offers[0])} {
		for field, value := range v.Fields() {
			if value.IsZero() && field.Name != "Memo" && field.Name != "Earlier" { // Those hold for one run.
				t.Errorf("this test does not set %s, so the coder may lack it too", field.Name)
			}
		}
	}
	got, attacked, err := Decode(row.Encode(true))
	if err != nil || !attacked || !reflect.DeepEqual(got, row) {
		t.Errorf("%+v has become %+v (%v)", row, got, err)
	}
}

func FuzzDecode(f *testing.F) {
	row := fullRow(f)
	whole := row.Encode(false)
	for n := range len(whole) {
		if _, _, err := Decode(whole[:n]); err == nil {
			f.Errorf("a row that is cut short at %d of %d bytes passes", n, len(whole))
		}
	}
	f.Add(whole)
	f.Fuzz(func(t *testing.T, stored string) {
		row, _, err := Decode(stored)
		if err != nil {
			return
		}
		again, _, err := Decode(row.Encode(false))
		if err != nil || again.Version != row.Version {
			t.Errorf("its version has changed (%v)", err)
		}
	})
}
