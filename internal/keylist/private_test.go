package keylist

import (
	"slices"
	"strings"
	"testing"
)

func TestAPrivateMarkIsNotLostToTheFormOfItsList(t *testing.T) {
	hashes := strings.NewReplacer("AAA", strings.Repeat("a1", 20), "BBB", strings.Repeat("b2", 20))
	for list, want := range map[string][]string{
		`{"hash":["AAA","BBB"],"private":[false,true]}`:                          {"private", "private"},
		`{"AAA":{"private":{"value":true}},"BBB":{"private":null}}`:              {"private", "public"},
		`{"hash":"AAA","name":["x"],"tags":["private"]}`:                         {"public"},
		"| **Hash** | **Private** |\n|---|---|\n| AAA | no |\n| BBB | yes |":     {"public", "private"},
		"| `hash` | _private_ |\n|---|---|\n| AAA | **no** |\n| BBB | **yes** |": {"public", "private"},
		"hash,name,private\n,Keys,no\nAAA,a,no\nBBB,b,yes":                       {"error", "public", "private"},
		"hash,name,private\nAAA,a,no\nhash,private,name\nBBB,yes,":               {"public", "private"},
		"hash,private\nAAA,no\nhash,private\nBBB,yes":                            {"public", "private"},
		"hash,name,private\nAAA,a,yes\nhash,name\nBBB,b":                         {"private", "public"},
		"hash,name,private\nAAA,a,no\nhash,name,Private torrent\nBBB,b,yes":      {"public", "private"},
		"hash,name,private\nAAA,a,no\nmagnet,Title,no\nBBB,b,yes":                {"public", "private"},
		"hash,name,private\nAAA,a,no\nKeys\nBBB,b,yes":                           {"public", "private"},
		"name\thash\tprivate\nKeys\t\t\na\tAAA\tno\nb\tBBB\tyes":                 {"public", "private"},
		"\ufeffhash,name,private\nAAA,a,no\n\ufeffhash,private,name\nBBB,yes,":   {"public", "private"},
		"hash,name,private\nmagnet,a,no\nBBB,b,yes":                              {"error", "private"},
		"**Name**  **Hash**  **Private**\na  AAA  **no**\nb  BBB  yes":           {"public", "private"},
	} {
		var got []string
		for e := range Read(strings.NewReader(hashes.Replace(list)), func(string) bool { return false }) {
			switch {
			case e.Err != nil:
				got = append(got, "error")
			case e.Private:
				got = append(got, "private")
			default:
				got = append(got, "public")
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s\ngives %v, want %v", list, got, want)
		}
	}
}
