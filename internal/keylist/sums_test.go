package keylist

import (
	"slices"
	"strings"
	"testing"
)

func noPaths(string) bool { return false }

// This hash begins as a CID does.
const someSum = "baf1b5b522d5df086d0ff0b110fbd9d21bb4fc7163af34d08286a2e846f6be03"

func FuzzANameIsReadAsItWasWritten(f *testing.F) {
	for _, name := range []string{
		"plain", "trail ", " lead", " ", "*star", `q"uote`, `back\q"uote`, `\`, `a\nb`, "new\n\"line", "cr\r", "tab\t",
		"bad\xff", "bad\xff\\x", "no\u00a0break", "end\u2003", "\x1b[31mred", "saved", "unsaved  x", "not found", "timed out",
		"unknown", "2 online  x", "12 monkeys", "- x", "(x) = abcd", someSum + "  a until 5",
	} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if name == "" || strings.ContainsRune(name, 0) {
			t.Skip("no file has that name")
		}
		line := SumLine(someSum, name)
		got := slices.Collect(Read(strings.NewReader(line), noPaths))
		if len(got) != 1 || got[0].Err != nil || got[0].Name != name || got[0].Keys[0].String() != someSum {
			t.Errorf("%q is read as %+v", line, got)
		}
	})
}

func TestWhatRarePrintsIsAListWithNames(t *testing.T) {
	list := someSum + "  0 online  a/b\\tc\n" + someSum + "  unknown  d\n" + someSum + "  12 online\n"
	var names []string
	for e := range Read(strings.NewReader(list), noPaths) {
		names = append(names, e.Name)
	}
	if want := []string{"a/b\tc", "d", ""}; !slices.Equal(names, want) {
		t.Errorf("the names are %q, want %q", names, want)
	}
}
