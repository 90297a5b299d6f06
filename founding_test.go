package lanternway

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/files"
)

// keepOnlyIdentity empties a data folder of all else.
func keepOnlyIdentity(t *testing.T, dir string) {
	t.Helper()
	found, err := os.ReadDir(dir)
	for _, f := range found {
		if f.Name() != files.IdentityName && err == nil {
			err = os.RemoveAll(filepath.Join(dir, f.Name()))
		}
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestOnlyAMarkerFoundsACommunity(t *testing.T) {
	copied := func(t *testing.T, dir string) string {
		copied := t.TempDir()
		err := os.CopyFS(copied, os.DirFS(dir))
		if err != nil || os.Chmod(filepath.Join(copied, files.IdentityName), 0o600) != nil {
			t.Fatal(err)
		}
		return copied
	}
	for name, c := range map[string]struct{ joined, copied, wiped, declared, lost bool }{
		"its own folder":                    {},
		"an identity minted beforehand":     {wiped: true},
		"an identity that has had members":  {joined: true, wiped: true, lost: true},
		"a copy of the first day's folder":  {copied: true, lost: true},
		"a copy of the first day's key":     {copied: true, wiped: true, lost: true},
		"a copy that is declared to be new": {copied: true, declared: true},
	} {
		t.Run(name, func(t *testing.T) {
			cfg := Config{Dir: t.TempDir(), Network: NewDevnet()}
			founder := start(t, cfg)
			if c.joined {
				start(t, Config{Network: cfg.Network, Bootstrap: []Contact{founder.Contact()}})
				for founder.Status().Role != Serving {
					time.Sleep(10 * time.Millisecond)
				}
			}
			if err := founder.Close(); err != nil {
				t.Fatal(err)
			}
			if c.copied {
				cfg.Dir = copied(t, cfg.Dir)
			}
			if c.wiped {
				keepOnlyIdentity(t, cfg.Dir)
			}
			if c.declared {
				if err := os.WriteFile(filepath.Join(cfg.Dir, files.FoundingName), nil, 0o600); err != nil {
					t.Fatal(err)
				}
			}
			for life := range 2 {
				founder = start(t, cfg)
				if lost := founder.Status().StoreLost; lost != c.lost || founder.Close() != nil {
					t.Fatalf("at start %d, lost is %t", life, lost)
				}
			}
		})
	}
}
