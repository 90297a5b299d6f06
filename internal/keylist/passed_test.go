package keylist

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

func TestNoRowIsDroppedWithoutAWordWhateverItsNameBeginsWith(t *testing.T) {
	names := []string{
		"#1 Hits", "# of days", "#", "##", ";-) smile", "; a", "//server/share", "// a", "Total", "Total Recall", "Sum 41", "Subtotal:",
		"--", "---", "=", "+", "|", ":", "```", "```go", "sep=", "Path : a", "Algorithm : SHA256", "SHA256 hash of a:", "3 keys",
		`"Heroes`, `12" single`, `"Heroes" 1977`, `""`, "'", "[", `["a"]`, "[]", `{"a"}`, "{", "['a']", "hash", "key", "name", "magnet",
		"private", "saved", "added", "pinned", "GENERAL", "NAME", "Hash: SHA256", "- a", "\ufeff", "\x1a", "untrusted comment: a",
		"-----BEGIN PGP SIGNATURE-----", "-----BEGIN PGP SIGNED MESSAGE-----",
	}
	for c := ' '; c <= '~'; c++ {
		names = append(names, string(c)+"film")
	}
	rowKeys := []string{spell("ONE"), spell("TWO"), spell("HASH")}
	for _, delimiter := range []string{",", ";", "\t", "|", " "} {
		for _, layout := range []string{"%[1]s_%[2]s", "%[2]s_%[1]s", "%[1]s_12_%[2]s_x"} {
			row := func(name, key string) string {
				return fmt.Sprintf(strings.ReplaceAll(layout, "_", delimiter), name, key) + "\n"
			}
			for _, headings := range []string{"", row("name", "hash")} {
				for _, name := range names {
					for _, named := range [][3]string{{name, "b", "c"}, {"a", name, "c"}, {name, "b", name}, {name, name, name}} {
						list := headings
						for i, key := range rowKeys {
							list += row(named[i], key)
						}
						expectAWordOfEach(t, list, strings.Count(headings, "\n")+1, rowKeys)
					}
				}
			}
		}
	}
}

// expectAWordOfEach wants each key to be read, or its line to be reported, or the rest of the list to be given up aloud.
func expectAWordOfEach(t *testing.T, list string, firstLine int, rowKeys []string) {
	t.Helper()
	said := map[string]bool{}
	for e := range Read(strings.NewReader(list), func(string) bool { return false }) {
		if e.Err != nil && strings.Contains(e.Err.Error(), "rest of the list is left out") {
			return
		} else if e.Err != nil {
			said[fmt.Sprint(e.Line)] = true
		} else {
			said[e.Keys[0].String()] = true
		}
	}
	for i, key := range rowKeys {
		if !said[key] && !said[fmt.Sprint(firstLine+i)] {
			t.Errorf("row %d of %q is dropped", i+1, list)
		}
	}
}

func TestACommentIsAFaultOnlyIfItMayAsWellBeARow(t *testing.T) {
	for line, want := range map[string]error{
		"# our films": nil, "#films": nil, "; from example.org": nil,
		"#ONE": ErrComment, "# old,ONE": ErrComment, "#ONE,name": ErrComment, "#magnet:?xt=urn:btih:HASH": ErrComment, "#1 gone.mkv": ErrComment,
		"#1 Hits,ONE": ErrMayBeRow, ";-) smile\tONE": ErrMayBeRow, "#1 Hits,7.69E+63": ErrMayBeRow,
	} {
		var got error
		for e := range Read(strings.NewReader(spell("name,hash\n"+line)), func(string) bool { return false }) {
			if got = e.Err; got == nil {
				t.Errorf("%q gives a key", line)
			}
		}
		if !errors.Is(got, want) {
			t.Errorf("%q gives %v, want %v", line, got, want)
		}
	}
}

func TestListsAsTheirMakersMeanThem(t *testing.T) {
	const signed = "-----BEGIN PGP SIGNED MESSAGE-----\nHash: SHA256\n\n# a: 12 bytes\nSHA256 (a) = ONE\n- -b,TWO\n" +
		"-----BEGIN PGP SIGNATURE-----\nVersion: GnuPG v1\n\niQIzBAEBCAAdFiEE+/aGVsbG8gdGhlcmUgaGVsbG8gdGhlcmU=\n=AbCd\n"
	for list, want := range map[string]string{
		signed + "-----END PGP SIGNATURE-----\nHASH\n": "ONE a | TWO -b | HASH",
		signed + "HASH\n": "ONE a | TWO -b | HASH",
		"untrusted comment: verify with base.pub\nRWRoyQmAD08ajTqgzK3UcWaVlwaJMckH9/CshU8Md5pN1GoIrcBdTF+c\nSHA256 (a) = ONE": "ONE a",
		`[{"infohash_v1": "HASH", "infohash_v2": "TWO"}, {"infohash_v2": "", "sha256": "ONE"}]`:                               "HASH | 3fc4ccfe745870e2c0d99f71f30ff0656c8dedd4 | ONE",
		"ONE\u00a0\u00a0a b\n\x1b[01;31m\x1b[KTWO\x1b[m  c":                                                                   "ONE a b | TWO c",
		"name,hash\n\"#1 Hits\",ONE\n[\"a\"] b,TWO":                                                                           `ONE #1 Hits | TWO ["a"] b`,
		"hash,name\nONE,\"Heroes\nTWO,b\nHASH,12\"\n":                                                                         `ONE "Heroes | TWO b | HASH 12"`,
	} {
		if got := read(spell(list)); got != spell(want) {
			t.Errorf("%q gives\n%q, want\n%q", list, got, spell(want))
		}
	}
}
