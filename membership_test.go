package lanternway

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAnOldLinkDoesNotUndoARaiseInANetworkFileThatCannotBeRead(t *testing.T) {
	t.Parallel()
	old, dir := NewDevnet(), t.TempDir()
	raised, path := *old, filepath.Join(dir, "network.toml")
	check(t, raised.Raise(old.Difficulty()+1, time.Now().Add(24*time.Hour)))
	check(t, start(t, Config{Network: &raised, Dir: dir}).Close())
	check(t, os.Rename(path, path+".kept"))
	// A link to itself cannot be opened even by root.
	if err := os.Symlink(path, path); err != nil {
		t.Skip(err)
	}
	cfg := Config{Network: old, Dir: dir, Logger: slog.New(slog.DiscardHandler)}
	if network, _, err := membership(t.Context(), cfg, nil); err == nil {
		t.Errorf("it goes on with difficulty %d, and not %d", network.Difficulty(), raised.Difficulty())
	}
	check(t, os.Rename(path+".kept", path))
	network, _, err := membership(t.Context(), cfg, nil)
	if check(t, err); network.Difficulty() != raised.Difficulty() {
		t.Error("the raise is lost once the file can be read")
	}
	check(t, os.WriteFile(path, []byte("damaged"), 0o600))
	start(t, Config{Network: old, Dir: dir})
}
