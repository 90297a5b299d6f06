package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// A growingFile is written to as soon as it is read.
type growingFile struct {
	fs.File
	write func()
}

func (f growingFile) Read(b []byte) (int, error) {
	f.write()
	return f.File.Read(b)
}

func TestAFileThatChangesWhileItIsHashedGetsNoKey(t *testing.T) {
	path := filepath.Join(t.TempDir(), "film")
	if err := os.WriteFile(path, []byte("half"), 0o600); err != nil {
		t.Fatal(err)
	}
	f, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	_, err = keyOfOneVersion(growingFile{f, func() { os.WriteFile(path, []byte("the whole"), 0o600) }})
	if err == nil || !strings.Contains(err.Error(), "film has changed") {
		t.Errorf("hashing it has ended with %v", err)
	}
}

func TestALongListIsPassedOnWhileItsRestIsAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const known = 3 * shortList
		slow := func(yield func(item) bool) {
			for range known {
				yield(item{})
			}
			time.Sleep(time.Hour)
			yield(item{})
		}
		began, soon, all := time.Now(), 0, 0
		for part := range oneForEachKey(slow, readAhead) {
			all += len(part)
			if time.Since(began) <= handOverPeriod {
				soon = all
			}
		}
		if soon != known || all != known+1 {
			t.Errorf("%d were passed on in time, and %d in all", soon, all)
		}
	})
}
