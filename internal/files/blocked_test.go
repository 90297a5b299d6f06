package files

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/identity"
)

func TestAFullBlocklistChangesInOneStepOrNotAtAll(t *testing.T) {
	path, keys := filepath.Join(t.TempDir(), BlockedName), make([]identity.Key, MaxBlocked+1)
	for i := range keys {
		keys[i] = sha256.Sum256(fmt.Append(nil, i))
	}
	b, err := ReadBlocklist(path)
	if err != nil {
		t.Fatal(err)
	}
	for i, step := range []struct {
		keys   []identity.Key
		listed bool
		err    error
		want   []identity.Key
	}{
		{keys[:100], true, nil, keys[:100]},
		{keys, true, ErrTooManyBlocked, keys[:100]},
		{slices.Concat(keys[50:MaxBlocked], keys[200:300]), true, nil, keys[:MaxBlocked]},
		{keys[3:], false, nil, keys[:3]},
		{keys, false, nil, nil},
	} {
		if err := b.Set(step.keys, step.listed); !errors.Is(err, step.err) {
			t.Fatalf("step %d: %v", i, err)
		}
		read, err := ReadBlocklist(path)
		if err != nil {
			t.Fatal(err)
		}
		want := slices.SortedFunc(slices.Values(step.want), compareKeys)
		if !slices.Equal(b.All(), want) || !slices.Equal(read.All(), want) || b.Has(keys[0]) != (want != nil) || b.Has(keys[MaxBlocked]) {
			t.Errorf("after step %d it has %d keys, and its file %d", i, len(b.All()), len(read.All()))
		}
	}
}

func TestAChangeKeepsTheBlocksOfAFileThatHasBeenRestored(t *testing.T) {
	path, keys := filepath.Join(t.TempDir(), BlockedName), []identity.Key{{1}, {2}}
	b, err := ReadBlocklist(path)
	if err != nil {
		t.Fatal(err)
	}
	restored := fmt.Appendln(nil, keys[1])
	if err := errors.Join(b.Set(keys[:1], true), os.WriteFile(path, restored[:20], 0o600)); err != nil {
		t.Fatal(err)
	}
	if b.Set([]identity.Key{{3}}, true) == nil {
		t.Error("a file that is half copied has been replaced")
	}
	err = errors.Join(os.WriteFile(path, restored, 0o600), b.Set(keys[:1], true))
	if filed, unread := readBlocked(path); !slices.Equal(filed, keys) || !slices.Equal(b.All(), keys) {
		t.Errorf("the list is %.2v, and its file has %.2v; errors: %v", b.All(), filed, errors.Join(err, unread))
	}
}
