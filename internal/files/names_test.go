package files

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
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
		t.Errorf("read %v", n.byKey)
	}
}

func TestNamesThatAreNotNeededDoNotPileUp(t *testing.T) {
	path := filepath.Join(t.TempDir(), NamesName)
	for round := range 20 {
		names, more := readNames(t, path), map[string]string{}
		for i := range 1000 {
			more[fmt.Sprint(round, "-", i)] = "name"
		}
		if err := names.Trim(1, func(key string) bool { return key == "0-7" }); err != nil {
			t.Fatal(err)
		}
		if err := names.Add(more); err != nil || names.lines > spareNames+1100 || names.Of("0-7") != "name" {
			t.Fatalf("round %d: %d lines, %v", round, names.lines, err)
		}
	}
}

func TestNamesBeyondThoseInMemoryAreChangedKeptAndTrimmedAlike(t *testing.T) {
	const count = 3 * namesInMemory
	path, want, changed := filepath.Join(t.TempDir(), NamesName), map[string]string{}, map[string]string{}
	for i := range count {
		want[fmt.Sprint(i)] = fmt.Sprint("name ", i)
		if i%7 == 0 {
			changed[fmt.Sprint(i)] = strings.Repeat("long\n", i%3*100)
		}
	}
	names := readNames(t, path)
	expect := func(err error) {
		t.Helper()
		for _, n := range []*Names{names, readNames(t, path)} {
			for i := range count {
				if got := n.Of(fmt.Sprint(i)); err != nil || got != want[fmt.Sprint(i)] {
					t.Fatalf("key %d is called %q (%v)", i, got, err)
				}
			}
			n.Close()
		}
	}
	err := errors.Join(names.Add(want), names.Add(changed))
	maps.Copy(want, changed)
	expect(err)
	maps.DeleteFunc(want, func(key, _ string) bool { return key[len(key)-1] > '3' })
	expect(names.Trim(len(want), func(key string) bool { return want[key] != "" }))
}

func TestNamesThatCouldNotBeReadForAMomentAreNotTrimmedAway(t *testing.T) {
	for _, atStart := range []bool{true, false} {
		path, all := filepath.Join(t.TempDir(), NamesName), map[string]string{}
		for i := range namesInMemory + 1 {
			all[fmt.Sprint(i)] = "name"
		}
		n, err := ReadNames(path)
		err = errors.Join(err, n.Add(all))
		if atStart { // A folder opens as a file does, and fails at every read.
			err = errors.Join(err, os.Rename(path, path+".away"), os.Mkdir(path, 0o700))
			n, _ = ReadNames(path)
			err = errors.Join(err, os.Remove(path), os.Rename(path+".away", path))
		} else {
			n.Of("0")
			err = errors.Join(err, n.reader.Close())
		}
		if err != nil {
			t.Fatal(err)
		}
		needed := func(key string) bool { return key == "7" }
		_ = n.Trim(1, needed) // It may fail.
		if err := n.Trim(1, needed); err != nil || n.Of("7") != "name" || n.Of("8") != "" {
			t.Errorf("the name that is needed is %q, and another %q (%v)", n.Of("7"), n.Of("8"), err)
		}
		n.Close()
	}
}
