package ipns

import (
	_ "embed"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
)

// byBoxo was made by boxo 0.43.0, with every field that a record may have.
//
//go:embed testdata/boxo.ipns-record
var byBoxo string

var name = identity.Secret{1}.Key()

func TestReadsWhatBoxoWrites(t *testing.T) {
	r, err := Read(name, byBoxo, identity.Verify)
	if err != nil {
		t.Fatal(err)
	}
	if r.Value != "/ipfs/bafkqaaa" || r.Sequence != 300 || !r.Expires.Equal(time.Date(2030, 1, 2, 3, 4, 5, 6, time.UTC)) {
		t.Errorf("got %+v", r)
	}
	if again, err := Read(name, r.Compact(), identity.Verify); err != nil || again != r {
		t.Errorf("its compact form gives %+v, %v", again, err)
	}
}

func TestACopyThatClientsWouldRefuseIsRefused(t *testing.T) {
	for what, spoilt := range map[string]string{
		"an unsigned value":           strings.Replace(byBoxo, "bafkqaaa", "bafkqaab", 1),
		"a signed value":              strings.ReplaceAll(byBoxo, "bafkqaaa", "bafkqaab"),
		"a second sequence number":    byBoxo + "\x28\x01",
		"another key":                 byBoxo + "\x3a\x01x",
		"a field with the number 0":   byBoxo + "\x00\x01",
		"a field that ends too early": byBoxo + "\x52\x05x",
		"too much":                    byBoxo + strings.Repeat("\x50\x01", MaxSize/2),
	} {
		if _, err := Read(name, spoilt, identity.Verify); err == nil {
			t.Errorf("one with %s is taken", what)
		}
	}
}

func TestEveryCopyIsPassedOnAsTheUsualProgramsWriteIt(t *testing.T) {
	compact := Reread(name, byBoxo).Compact()
	for what, c := range map[string]struct{ copy, want string }{
		"boxo's own":                 {byBoxo, byBoxo},
		"an empty value":             {"\x0a\x00\x12\x00" + compact, compact},
		"an empty key":               {"\x3a\x00" + compact, compact},
		"a stray sequence number":    {"\x28\x01" + compact, compact},
		"a repeated field":           {"\x28\x01" + byBoxo, byBoxo},
		"an unknown field":           {byBoxo + "\x50\x01", byBoxo},
		"a missing field that was 0": {strings.Replace(byBoxo, "\x18\x00\x22", "\x22", 1), byBoxo},
	} {
		if _, err := Read(name, c.copy, identity.Verify); err != nil || Canonical(c.copy) != c.want {
			t.Errorf("one with %s becomes %q, %v", what, Canonical(c.copy), err)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(byBoxo)
	f.Add(strings.Replace(byBoxo, "\x63TTL\x1b", "\x63_ab\xbb", 1))
	anySignature := func(identity.Key, []byte, identity.Signature) bool { return true }
	f.Fuzz(func(t *testing.T, encoded string) {
		r, err := Read(name, encoded, anySignature)
		if err != nil {
			return
		}
		if again, err := Read(name, r.Compact(), anySignature); err != nil || again.Compare(r) != 0 {
			t.Errorf("%+v becomes %+v, %v", r, again, err)
		}
		if canonical := Canonical(encoded); len(canonical) <= MaxSize && Reread(name, canonical) != r {
			t.Errorf("%+v becomes %q", r, canonical)
		}
	})
}
