package files

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestARefusedStartRemovesNoFileThatHasTakenThePlaceOfItsOwn(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	undo, err := Tentatively(path, func() error { return os.WriteFile(path, []byte("made"), 0o600) })
	if err = errors.Join(err, os.Rename(path, path+" covered"), os.WriteFile(path, []byte("real"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if undo(); Absent(path) {
		t.Error("the other file is gone")
	}
}
