package main

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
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
func TestARelativeConfigHomeDropsNoConfigFile(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the variable means nothing here")
	}
	home := t.TempDir()
	t.Setenv("HOME", home)
	usual, other := filepath.Join(home, ".config/lanternway/config.toml"), filepath.Join(home, "etc/lanternway/config.toml")
	if err := errors.Join(os.MkdirAll(filepath.Dir(other), 0o700), os.WriteFile(other, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	for value, want := range map[string]string{"~/.config": usual, "nowhere": usual, "~/etc": other, "etc": other} {
		if t.Setenv("XDG_CONFIG_HOME", value); defaultConfig() != want {
			t.Errorf("with %s, the config file is %q", value, defaultConfig())
		}
	}
}
