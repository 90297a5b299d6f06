//go:build !windows

package service

import (
	"encoding/xml"
	"errors"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// fakeLaunchd follows the manual of launchctl. It is slow to unload, and refuses to load what is loaded.
type fakeLaunchd struct {
	command  []string
	unloaded time.Time
}

func (f *fakeLaunchd) launchctl(args ...string) error {
	if !f.unloaded.IsZero() && time.Now().After(f.unloaded) {
		*f = fakeLaunchd{}
	}
	switch loaded := f.command != nil; {
	case slices.Equal(args, []string{"print", "gui/501/" + label}) && loaded:
	case slices.Equal(args, []string{"bootout", "gui/501/" + label}) && loaded:
		f.unloaded = time.Now().Add(3 * time.Second)
	case args[0] == "bootstrap" && args[1] == "gui/501" && !loaded:
		var parsed struct {
			Command []string `xml:"dict>array>string"`
		}
		text, err := os.ReadFile(args[2])
		err = errors.Join(err, xml.Unmarshal(text, &parsed))
		f.command = parsed.Command
		return err
	default:
		return errors.New("refused")
	}
	return nil
}

func TestAnAgentIsInstalledReplacedAndRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake := new(fakeLaunchd)
		l := launchd{home: t.TempDir() + "/Tom & Jerry", uid: 501, launchctl: fake.launchctl}
		for _, command := range [][]string{{"/bin/lanternway", "node"}, {`/a <"b"> & 'c'/lanternway`, "node", "lanternway:abc"}} {
			if err := l.install(command); err != nil || !slices.Equal(fake.command, command) {
				t.Fatalf("launchd runs %q, want %q: %v", fake.command, command, err)
			}
		}
		if err := l.uninstall(); err != nil || fake.command != nil {
			t.Errorf("launchd still runs %q: %v", fake.command, err)
		}
		if err := l.uninstall(); !errors.Is(err, ErrNotInstalled) {
			t.Errorf("got %v for a second removal", err)
		}
	})
}
