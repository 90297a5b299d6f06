package files

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func readNames(t *testing.T, path string) *Names {
	t.Helper()
	names, err := ReadNames(path)
	if err != nil {
		t.Fatal(err)
	}
	return names
}

func TestNamesOutliveATornLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), NamesName)
	if err := os.WriteFile(path, []byte(`{"a":"old"}`+"\n"+`{"b":"kept"}`+"\n"+`{"c":"to`), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := readNames(t, path).Add(map[string]string{"a": "two\nlines"}); err != nil {
		t.Fatal(err)
	}
	if n := readNames(t, path); n.Of("a") != "two\nlines" || n.Of("b") != "kept" || n.Of("c") != "" {
		t.Errorf("read %q", n.byKey)
	}
}

func TestNamesThatAreNotNeededDoNotPileUp(t *testing.T) {
	path := filepath.Join(t.TempDir(), NamesName)
	for round := range 20 {
		names, more := readNames(t, path), map[string]string{}
		for i := range 1000 {
			more[fmt.Sprint(round, "-", i)] = "name"
		}
		if err := names.Trim(1, func() []string { return []string{"0-7"} }); err != nil {
			t.Fatal(err)
		}
		if err := names.Add(more); err != nil || names.lines > spareNames+1100 || names.Of("0-7") != "name" {
			t.Fatalf("round %d: %d lines, %v", round, names.lines, err)
		}
	}
}
