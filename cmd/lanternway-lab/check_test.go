package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/report"
)

// oneLookup writes the history of a run in which one peer was given one record.
func oneLookup(t *testing.T, given history.Record, expect map[string]string) (dir string) {
	t.Helper()
	dir = t.TempDir()
	w, err := history.Create(dir, history.Run{Until: time.Minute, Replay: "the replay command", Expect: expect})
	if err != nil {
		t.Fatal(err)
	}
	w.Write(history.Line{Peer: &history.Peer{Settled: true}})
	w.Write(history.Line{Lookup: &history.Lookup{Call: history.Call{Outcome: history.OK}, Records: []history.Record{given}}})
	w.Write(history.Line{End: &history.End{}})
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestCheckExitsByItsVerdict(t *testing.T) {
	good := history.Record{Expires: time.Hour}
	for _, c := range []struct {
		dir, says string
		exitCode  int
	}{
		{oneLookup(t, good, nil), "PASSED", exitPassed},
		{oneLookup(t, good, map[string]string{"lookups.count": "> 5"}), "MISSED", exitFailed},
		{oneLookup(t, history.Record{Forged: true}, nil), "Replay: the replay command", exitFailed},
		{t.TempDir(), history.FileName, exitNoVerdict},
	} {
		var output strings.Builder
		exitCode := execute(t.Context(), []string{"check", c.dir}, &output, &output)
		if exitCode != c.exitCode || !strings.Contains(output.String(), c.says) {
			t.Errorf("want exit code %d and %q, got %d and:\n%s", c.exitCode, c.says, exitCode, &output)
		}
		for _, name := range []string{report.JSONName, report.HTMLName} {
			if _, err := os.Stat(filepath.Join(c.dir, name)); (err == nil) != (c.exitCode != exitNoVerdict) {
				t.Errorf("with exit code %d, %s: %v", c.exitCode, name, err)
			}
		}
	}
}
