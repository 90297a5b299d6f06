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

// A unit, a crontab and /etc/environment leave a tilde as it is.
func TestARelativeConfigHomeIsIgnored(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", "")
	usual := defaultConfig()
	t.Setenv("XDG_CONFIG_HOME", "~/.config")
	if got := defaultConfig(); got != usual || got == "" {
		t.Errorf("the config file is %q, and not %q", got, usual)
	}
}
