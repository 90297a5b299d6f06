package record

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
)

var (
	now   = time.UnixMilli(1_800_000_000_000)
	owner = identity.Secret{1}
	keys  = identity.NewKeyring(owner)
	net   = network.ID{1}
	draft = Draft{
		Key: ProvidersOf([]byte("content")), Owner: owner.Key(), Seq: SeqAt(now),
		Expires: now.Add(time.Hour), Keep: now.Add(2 * time.Hour), Addresses: [][]byte{{1, 2}, {3}},
	}
)

func fieldsOf(r Record) Draft {
	return Draft{r.Key(), r.Owner(), r.Seq(), r.Expires(), r.Keep(), r.Withdrawn(), r.Addresses()}
}

func TestARecordSaysWhatWasSigned(t *testing.T) {
	r, err := draft.Sign(net, keys)
	if err != nil || !reflect.DeepEqual(fieldsOf(r), draft) {
		t.Fatalf("got %+v, %v", fieldsOf(r), err)
	}
	if !r.Live(draft.Expires.Add(-time.Nanosecond)) || r.Live(draft.Expires) {
		t.Error("it does not end at its expiry")
	}
}

func TestARecordSaysWhetherItIsForOnceWhateverNumberItHasToFollow(t *testing.T) {
	for ahead := range uint64(terms) {
		for _, term := range []Term{Renewed, Once} {
			d := draft
			d.Seq += ahead
			if r, err := d.Marked(term).Sign(net, keys); err != nil || !r.Says(term) || r.Says(Renewed) == r.Says(Once) || r.Seq()-d.Seq >= terms {
				t.Fatalf("number %d became %d, for term %d: %v", d.Seq, r.Seq(), term, err)
			}
		}
	}
	if r, _ := draft.Sign(net, keys); r.Says(Renewed) || r.Says(Once) {
		t.Error("what earlier releases sign is taken to say so")
	}
}

func TestARecordTakesTheVeryNextNumberAndStillSaysItsTerm(t *testing.T) {
	for _, lifetime := range []time.Duration{time.Second, 1500 * time.Millisecond} {
		d := draft
		d.Expires, d.Keep = now.Add(lifetime), now.Add(lifetime)
		d = d.Marked(Once)
		for last := draft.Seq; last < draft.Seq+3*terms; last++ {
			r, err := d.Above(last).Sign(net, keys)
			if err != nil || !r.Says(Once) || r.Seq() != max(d.Seq, last+1) {
				t.Fatalf("number %d follows %d: %v", r.Seq(), last, err)
			}
			if late, err := r.Expires().Sub(d.Expires), r.Verify(now, net, lifetime, keys); err != nil || late < 0 || late >= time.Second {
				t.Fatalf("after number %d it expires %v late: %v", last, late, err)
			}
		}
	}
}

func TestEveryByteIsSigned(t *testing.T) {
	r, _ := draft.Sign(net, keys)
	if r.Verify(now, net, 2*time.Hour, keys) != nil || r.Verify(now, network.ID{2}, 2*time.Hour, keys) == nil {
		t.Error("a record must verify in its own network and no other")
	}
	for i := range r.signed {
		b := []byte(r.signed)
		b[i] ^= 1
		if altered, err := Parse(string(b)); err == nil && altered.Verify(now, net, 1000*time.Hour, keys) == nil {
			t.Errorf("byte %d can be altered", i)
		}
	}
}

func TestOnlyAPeerOwnsItsAddress(t *testing.T) {
	d := draft
	d.Key = AddressOf(identity.Secret{2}.Key())
	if _, err := d.Sign(net, keys); !errors.Is(err, ErrMalformed) {
		t.Errorf("got %v", err)
	}
}

func TestOversizedRecordsAreRefused(t *testing.T) {
	d := draft
	d.Addresses = [][]byte{make([]byte, 250), make([]byte, 250), make([]byte, 250)}
	if _, err := d.Sign(net, keys); !errors.Is(err, ErrTooLarge) {
		t.Errorf("got %v", err)
	}
}

func TestAReceiptCoversOneVersion(t *testing.T) {
	later := draft
	later.Seq++
	r, _ := draft.Sign(net, keys)
	next, _ := later.Sign(net, keys)
	receipt := Receipt{owner.Key(), r.Acknowledge(net, keys)}
	if !receipt.Covers(r, net, identity.Verify) || receipt.Covers(next, net, identity.Verify) {
		t.Error("a receipt must cover its record and no other")
	}
	if !next.Supersedes(r) || r.Supersedes(next) || r.Supersedes(r) {
		t.Error("versions are out of order")
	}
}

func FuzzParse(f *testing.F) {
	r, _ := draft.Sign(net, keys)
	f.Add(r.Signed())
	f.Fuzz(func(t *testing.T, signed string) {
		r, err := Parse(signed)
		if err != nil {
			return
		}
		if again, err := fieldsOf(r).Sign(net, keys); err != nil || again.body() != r.body() {
			t.Errorf("a second encoding of one record: %v", err)
		}
	})
}
