package main

import (
	"os"
	"path/filepath"
	"testing"
)

// The file may name the interface of a VPN, and its link may lead to a disk that is not mounted yet.
func TestAConfigFileBehindABrokenLinkIsNotTakenForNone(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"config.toml", "lanternway"} {
		if err := os.Symlink(filepath.Join(dir, "unmounted"), filepath.Join(dir, name)); err != nil {
			t.Skip(err)
		}
	}
	for path, want := range map[string]bool{
		"config.toml": true, "lanternway/config.toml": true, "none.toml": false, "none/config.toml": false,
	} {
		if exists(filepath.Join(dir, path)) != want {
			t.Errorf("%s exists: %t", path, !want)
		}
	}
}
