package keylist

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

// The lists below have these words in place of keys.
var keys = []string{
	"ONE", "7692c3ad3540bb803c020b3aee66cd8887123234ea0c6e7143c0add73ff431ed",
	"TWO", "3fc4ccfe745870e2c0d99f71f30ff0656c8dedd41cc1d7d3d376b0dbe685e2f3",
	"EMPTY", "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855",
	"HASH", "c12fe1c06bba254a9dc9f519b335aa7c1367a88a",
}

var spell = strings.NewReplacer(append(keys, "QM", "QmdfTbBqBPQ7VNxZEYEj14VmRuZBkqFbiwReogJgS1zR1n")...).Replace

func read(list string) string {
	var got []string
	isPath := func(path string) bool { return strings.HasSuffix(path, "here.mkv") && !strings.Contains(path, `"`) }
	for e := range Read(strings.NewReader(list), isPath) {
		switch {
		case errors.Is(e.Err, ErrComment):
		case e.Err != nil:
			got = append(got, fmt.Sprintf("line %d: %v", e.Line, e.Err))
		case e.Path != "":
			got = append(got, "file "+e.Path)
		case e.Private:
			got = append(got, fmt.Sprint("private ", e.Keys[0]))
		default:
			got = append(got, strings.TrimSpace(strings.Trim(fmt.Sprint(e.Keys), "[]")+" "+e.Name))
		}
	}
	return strings.Join(got, " | ")
}

var lists = map[string]string{
	"ONE\nTWO":                 "ONE | TWO",
	"\n ONE \n\n\tTWO\t\n\x1a": "ONE | TWO",
	"# films\nONE # the first\n; more\nTWO\n": "ONE | TWO",
	"ONE TWO\n":                                              "ONE | TWO",
	"ONE,TWO\n":                                              "ONE | TWO",
	"\"ONE\",\n'TWO'\n":                                      "ONE | TWO",
	"- ONE\n2. TWO - part two\n":                             "ONE | TWO part two",
	"ONE\n\ufeffTWO\n":                                       "ONE | TWO",
	"ONE  one.mkv\nTWO *part, two.mkv\n":                     "ONE one.mkv | TWO part, two.mkv",
	"ONE  TWO\n":                                             "ONE TWO",
	`\ONE  a\\b` + "\n":                                      `ONE a\b`,
	"SHA256 (a (1).mkv) = ONE\n":                             "ONE a (1).mkv",
	"SHA2-256(a)= ONE\nSHA1(b)= HASH\n":                      "ONE a | HASH b",
	"QM recursive\nQM direct my pin\n":                       "EMPTY | EMPTY my pin",
	"added QM films/a b\n":                                   "EMPTY films/a b",
	"ONE  saved    a\\tb\nHASH   unsaved\n":                  "ONE a\tb | HASH",
	"saved ONE with 8 receipts: TWO\n2 keys":                 "ONE",
	"hash,name\nONE,\"a, b\"\n,\nTWO,\n":                     "ONE a, b | TWO",
	"sep=;\nName;Size;Info Hash\nTWO;1,5;HASH":               "HASH TWO",
	"name,hash\n\"a\nb\",ONE\n12\" single,TWO":               "ONE a b | TWO 12\" single",
	"```json\n[\"ONE\"]\n```\n":                              "ONE",
	"['ONE', 'TWO']":                                         "ONE | TWO",
	"=\"ONE\",a\n'TWO,b":                                     "ONE a | TWO b",
	"QM 12 a b\nONE  not found":                              "EMPTY a b | ONE",
	`{"Keys": {"QM": {"Type": "recursive"}}}`:                "EMPTY",
	"Algorithm : SHA256\nHash      : ONE\nPath      : C:\\a": "ONE",
	"magnet:?xt=urn:btih:HASH&dn=Part #2  # seen":            "HASH Part #2",
	"a film\tONE\n":                                          "ONE a film",
	"a film,12,ONE\n":                                        "ONE",
	"ONE;a, b\n":                                             "ONE a, b",
	"| Name | CID |\n|---|---|\n| a | QM |\n":                "EMPTY a",
	"Info Hash: HASH\n":                                      "HASH",
	"name,hash v1,hash v2\na,HASH,TWO\n":                     "HASH a | 3fc4ccfe745870e2c0d99f71f30ff0656c8dedd4 a",

	"SHA256 hash of a.mkv:\nONE\nCertUtil: -hashfile command completed successfully.\n":       "ONE",
	"\nAlgorithm  Hash  Path\n---------  ----  ----\nSHA256     ONE   C:\\a b.mkv\n":          `ONE C:\a b.mkv`,
	"#TYPE FileHash\n\"Algorithm\",\"Hash\",\"Path\"\n\"SHA256\",\"ONE\",\"C:\\a.mkv\"\n":     `ONE C:\a.mkv`,
	"magnet:?xt=urn:btih:HASH&dn=Rain; Shine, too\n":                                          "HASH Rain; Shine, too",
	"magnet:?xt=urn:btih:HASH&dn=a,12\n":                                                      "HASH a,12",
	"magnet,size\nmagnet:?xt=urn:btih:HASH&dn=a,12\n":                                         "HASH a",
	"Magnet URI: magnet:?xt=urn:btih:HASH&dn=a\n":                                             "HASH a",
	"[\n \"ONE\",\n \"TWO\"\n]\n":                                                             "ONE | TWO",
	`{"key":"ONE","owner":"TWO"}` + "\n" + `{"publications":[{"key":"TWO","name":"b"}]}` + "": "ONE | TWO b",

	"shelf;hash;name\nA;ONE;one\n;TWO;two\n;B;HASH;old\n; a note\n": "ONE one | TWO two",
	"shelf\thash\tname\nA\tONE\tone\n\tTWO\ttwo\n":                  "ONE one | TWO two",
	"one;ONE\n;TWO\n": "ONE one | TWO",
	"ONE\n;TWO\n":     "ONE",

	`{"id":1,"result":{"torrents":[{"hash_string":"HASH","name":"a"}]}}`:                     "HASH a",
	`{"arguments":{"torrents":[{"hashString":"HASH","isPrivate":true}]},"result":"success"}`: "private HASH",
	`[{"hash":"ONE","private":false},{"hash":"TWO","private":true}]`:                         "ONE | private TWO",
	`{"torrents":{"HASH":{"name":"a","tags":[{}],"private":true}}}`:                          "private HASH",
	"hash,Private\nONE,No\nTWO,Yes\nHASH,\n":                                                 "ONE | private TWO | HASH",
	`{"status":503,"instance":"/v1/providers/ONE"}`:                                          "ONE",

	"ONE;film;1GB\n;TWO;not for sharing\n":                         "ONE",
	"ONE ; holiday\n;TWO\nHASH\n":                                  "ONE holiday | HASH",
	"{\"ONE\":\n{\"size\":1},\n\"TWO\":\n{\"size\":2}}":            "ONE | TWO",
	"{\"torrents\":[{\"hash\":\"ONE\"},\n{\"hash\":\"TWO\"}\n]}":   "ONE | TWO",
	`{"title":"Film","torrents":[{"hash":"ONE"}]}`:                 "ONE Film",
	`{"torrents":["ONE"],"private":true}`:                          "private ONE",
	`{"hash":"ONE","result":{"ok":true}}`:                          "ONE",
	"Hash  Name  Private\nONE  My film  No\nTWO  Dr No  Yes\n":     "ONE My film  No | private TWO",
	"hash,private,name\nONE,no,Me, myself\nTWO,yes,Oh, no\n":       "ONE | private TWO",
	"magnet:?xt=urn:btih:HASH&dn=a<magnet:?xt=urn:btih:HASH&dn=a>": "HASH a",

	"hash,name,private\nONE,a,yes,\nTWO,b,1,\n":        "private ONE | private TWO",
	"hash,name,private,ratio\nONE,a,yes,0,5\n":         "private ONE",
	"hash,tags,seeds,private,name\nONE,a, b,0,yes,c\n": "private ONE",
	"Hash  Name  Private\nONE        Yes\n":            "private ONE",
	"hash,private\nONE,None\nTWO,null\n":               "ONE | TWO",

	"hash\tname\tprivate\nONE\t\"Heroes\" 1977\ttrue\nTWO\t\"Low\" LP\tfalse": "private ONE | TWO \"Low\" LP",
	"hash|name|private|size\nONE|\"Heroes\" 1977|1|12\"":                      "private ONE",
	"#,Name,Hash,Private\n1,a,ONE,no\n2,b,TWO,yes":                            "ONE | private TWO",
	"# hash name private\nONE a yes":                                          "private ONE",
	"# the key is private\n# old, private, rare\nONE a b c\nTWO,a,b":          "ONE a b c | TWO",
	"hash,name,private,ratio\nONE,a,1,0,5":                                    "private ONE",
	"hash,tags,seeds,private,name\nONE,a, b,0,1,c":                            "private ONE",
	"hash\tname\tprivate\tcomplete\ttags\nONE\ta\tfalse\ttrue\t":              "ONE a",
	"hash,name,private,tags\nONE,Paris, Texas,no,":                            "ONE",
	"hash,private\nONE,f\nTWO,0.0":                                            "ONE | TWO",

	`{"hash":"ONE","info":{"name":"a","private":1}}`: "private ONE",
	`{"hash":"ONE","result":["ok"]}`:                 "ONE",
	`{"result":{"hash":"TWO"},"hash":"ONE"}`:         "ONE",
	"magnet:?xt=urn:btih:HASH&dn=a HASH":             "HASH a",

	"Hash Name Private\nONE Season 1 false":          "ONE Season 1 false",
	"hash,name,seeds,private\nONE,Paris, Texas,0,-1": "private ONE",
	"// a, private, b\nONE,film,c":                   "ONE",

	"Our films,,\nas of 2 May\n\nname,size,hash\nTotal,1,ONE\nTotal,\"1,5 GB\",\n": "ONE Total",
	"hash;size\nONE;1\nSum:;1\n;Total: 1 file\n":                                   "ONE",

	"# not here.mkv\n[1928] ONE here.mkv\n\"C:\\here.mkv\"\n": "file # not here.mkv | file [1928] ONE here.mkv | file C:\\here.mkv",
}

func TestAListIsReadAsProgramsPrintItAndEditorsSaveIt(t *testing.T) {
	utf16 := func(order unicode.Endianness) func(string) string {
		return func(s string) string {
			s, _ = unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(s, "\n", "\r\n"))
			return s
		}
	}
	for how, save := range map[string]func(string) string{
		"plain":      func(s string) string { return s },
		"Notepad":    func(s string) string { return "\ufeff" + strings.ReplaceAll(s, "\n", "\r\n") },
		"old Mac":    func(s string) string { return strings.ReplaceAll(s, "\n", "\r") },
		"PowerShell": utf16(unicode.LittleEndian),
		"big-endian": utf16(unicode.BigEndian),
	} {
		for list, want := range lists {
			if got := read(save(spell(list))); got != spell(want) {
				t.Errorf("%s: %q gives\n%q, want\n%q", how, list, got, spell(want))
			}
		}
	}
}

func TestALineThatCouldMeanTwoThingsIsAnErrorThatNamesTheCause(t *testing.T) {
	for list, cause := range map[string]string{
		"ONE\r\nnonsense\r\n":                                               "line 2: ",
		"Name,Torrent Hash,Private\na,ONE,yes":                              "| private ",
		"link,private\nmagnet:?xt=urn:btih:HASH&dn=a,yes":                   "| private ",
		"GENERAL\n\n  Name: a\n  Hash v1: HASH\n  Privacy: Private torrent": "may be private",
		"Our films\nONE\n":                                                  "line 1: ",
		"HASH0\nhash,name\nONE,a\n":                                         "line 1: ",
		"name,hash\nTotal Recall,\n":                                        "line 2: ",
		"name,hash\nTotal,7.69E+63\n":                                       "line 2: ",
		"my key.txt\n":                                                      "not 64 or 40",
		"the hash is below\n":                                               "not 64 or 40",
		"a,ONE,TWO\n":                                                       "several hashes",
		"d41d8cd98f00b204e9800998ecf8427e  ONE":                             "32 digits",
		"d41d8cd98f00b204e9800998ecf8427e,ONE":                              "32 digits",
		"BLAKE2b-256 (a) = ONE":                                             "BLAKE2b-256",
		"SHA256   HASH...   C:\\a":                                          "shortened",
		"hash,name\n7.69E+63,ONE":                                           "not 64 or 40",
		"hash,name\nONE,\"a\nTWO,b\n":                                       "not closed",
		"HASH 0123456789abcdef01234567":                                     "cut in two",
		"a,magnet:?xt=urn:btih:HASH&dn=b,c&xt=urn:btmh:1220ONE":             "cut in two",
		`{"torrents":[["hashString","isPrivate"],["HASH",true]]}`:           "a table of lists",
		";ONE;one\nA;TWO;two":                                               "may be a comment",
		`["ONE",` + strings.Repeat("[", 1000):                               "deep",
		"magnet:?xt=urn:btih:HASH&dn=film ONE":                              "several",
		`["hash", {"checksum": "sha256"}, "HASH"]`:                          spell("| HASH"),
		"a\x00b\x00":                             "UTF-16",
		`{"owner": "ONE"}`:                       "neither a key",
		`["ONE", `:                               "JSON",
		strings.Repeat("a", maxLine+1) + "\nONE": "at most",
	} {
		if got := read(spell(list)); !strings.Contains(got, "line ") || !strings.Contains(got, cause) {
			t.Errorf("%.80q gives %.200q, want a word of %q", list, got, cause)
		}
	}
}

func TestADamagedLineCostsNoOther(t *testing.T) {
	const one, two = `{"key":"ONE"}`, `{"key":"TWO"}`
	for _, lines := range [][]string{
		{one, `{"key":"abc`, two}, {one, `{"key":`, two}, {one, `{"key":"ab{"key":"HASH"}`, two}, {one, "\x00\x00", two},
		{one, `{"key":`, "", two}, {`["ONE"]`, `["ab`, `["TWO"]`},
		{"ONE", "\x00\x00a\x00", "TWO"}, {"ONE", strings.Repeat("a", 3*maxLine), "TWO"},
	} {
		got := read(spell(strings.Join(lines, "\n")))
		if !strings.HasPrefix(got, spell("ONE | line 2: ")) || !strings.HasSuffix(got, spell(" | TWO")) || strings.Count(got, " | ") != 2 {
			t.Errorf("around %.40q it reads %q", lines[1], got)
		}
	}
}

func TestJSONMayBeOneLineOfAnyLength(t *testing.T) {
	const n = 30_000
	if got := read(spell("[" + strings.Repeat(`{"hash": "HASH"}, `, n) + `"ONE"]`)); got != spell(strings.Repeat("HASH | ", n)+"ONE") {
		t.Errorf("it reads %.200q", got)
	}
}

func TestCellsThatAreTooShortForAKeyTakeNoMemoryOfTheirOwn(t *testing.T) {
	const cells = 100_000
	for _, cell := range []string{"a ", "a,", ";", "\n"} {
		list := strings.Repeat(cell, cells)
		if n := testing.AllocsPerRun(1, func() { read(list) }); n > cells/100 {
			t.Errorf("a list of %q takes %v allocations", cell, n)
		}
	}
	if got := read(spell("ONE" + strings.Repeat(" ", 2*maxFormatLine) + "TWO\n\n\n\nbafkqaaa,a\nb")); !strings.HasPrefix(got, spell("ONE | TWO | bafkqaaa a | line 6: ")) {
		t.Errorf("it reads %.300q", got)
	}
}

func FuzzRead(f *testing.F) {
	for list := range lists {
		f.Add(spell(list))
	}
	f.Fuzz(func(t *testing.T, list string) {
		for e := range Read(strings.NewReader(list), func(string) bool { return false }) {
			if e.Err == nil && len(e.Keys) == 0 {
				t.Fatalf("line %d has neither a key nor an error", e.Line)
			}
		}
	})
}
