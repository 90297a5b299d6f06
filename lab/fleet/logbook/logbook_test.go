package logbook

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

func TestResumesOnlyTheSameRunAndDropsATornLine(t *testing.T) {
	path, run := filepath.Join(t.TempDir(), "logbook"), history.Run{Epoch: time.Unix(1e9, 0), Replay: "again"}
	reopen := func(note string, resumed bool, want ...string) {
		t.Helper()
		b, err := Open(path, run)
		if err != nil {
			t.Fatal(err)
		}
		b.Write(history.Line{Note: note})
		var notes []string
		for line := range b.Lines() {
			notes = append(notes, line.Note)
		}
		if err := b.Close(); err != nil || b.Resumed != resumed || !slices.Equal(notes[1:], want) {
			t.Fatalf("resumed: %v, notes: %q, error: %v; want %v and %q", b.Resumed, notes[1:], err, resumed, want)
		}
	}
	reopen("one", false, "one")
	reopen("torn", true, "one", "torn")
	whole, _ := os.ReadFile(path)
	os.WriteFile(path, append(whole[:len(whole)-4], 0, 0, 0), 0o600)
	reopen("two", true, "one", "two")
	run.Epoch = run.Epoch.Add(time.Second)
	reopen("other", false, "other")
}
