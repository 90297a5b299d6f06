package lanternway

import (
	"strings"
	"testing"
)

const (
	emptySHA256 = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
	infoHash    = "c12fe1c06bba254a9dc9f519b335aa7c1367a88a"
)

// spellings has ways to write a key, and what it prints as, if it is one.
var spellings = map[string]string{
	strings.ToUpper(emptySHA256):                                  emptySHA256,
	"QmdfTbBqBPQ7VNxZEYEj14VmRuZBkqFbiwReogJgS1zR1n":              emptySHA256,
	"bafkreihdwdcefgh4dqkjv67uzcmw7ojee6xedzdetojuzjevtenxquvyku": emptySHA256,
	"bafybeihdwdcefgh4dqkjv67uzcmw7ojee6xedzdetojuzjevtenxquvyku": emptySHA256,

	// Clients announce a version 2 torrent by the first 20 bytes of its hash.
	"magnet:?xt=urn:btmh:1220" + emptySHA256: emptySHA256[:40],

	infoHash: infoHash,
	"magnet:?dn=100%&xt=urn:btih:" + infoHash:                             infoHash,
	"magnet:?xt=urn:btih:yex6dqdlxisuvhoj6um3gnnkpqjwpkek":                infoHash,
	"magnet:?xt=urn:btmh:1220" + emptySHA256 + "&xt=urn:btih:" + infoHash: infoHash,

	"bafkqaaa": "bafkqaaa",

	"":                                   "",
	infoHash[2:]:                         "",
	"magnet:?dn=nothing":                 "",
	"magnet:?xt=urn:btih:" + emptySHA256: "",
}

func TestEverySpellingOfAHashIsOneKey(t *testing.T) {
	for s, want := range spellings {
		key, err := ParseKey(s)
		if want == "" {
			expect(t, err, ErrInvalid)
		}
		if key.String() != want {
			t.Errorf("%s is %q, want %q; error: %v", s, key, want, err)
		}
	}
	if key, err := KeyOf(strings.NewReader("")); err != nil || key.String() != emptySHA256 {
		t.Errorf("an empty file is %v, %v", key, err)
	}
}

func FuzzParseKey(f *testing.F) {
	for s := range spellings {
		f.Add(s)
	}
	f.Fuzz(func(t *testing.T, s string) {
		if key, err := ParseKey(s); err == nil {
			if again, err := ParseKey(key.String()); err != nil || again != key {
				t.Fatalf("%q prints as %q, which reads as %q, %v", s, key, again, err)
			}
		}
	})
}
