package breakdown

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

const ms = time.Millisecond

// lookupOf has 3 listers at 30 ms, 20 holders at 10 to 200 ms, and one peer that is silent. Machines add so much to each.
func lookupOf(wait, added time.Duration) *history.Lookup {
	l := &history.Lookup{Call: history.Call{Start: time.Second, End: time.Second + wait, Outcome: history.OK}}
	l.First = l.Start + 45*ms
	l.Asks = []history.Ask{{Wire: 50 * ms}}
	for range 3 {
		l.Asks = append(l.Asks, history.Ask{Named: 24, Took: 30*ms + added, Wire: 30 * ms})
	}
	for wire := 10 * ms; wire <= 200*ms; wire += 10 * ms {
		l.Asks = append(l.Asks, history.Ask{At: 30 * ms, Took: wire + added, Wire: wire})
	}
	return l
}

func TestTheTablesHaveWhatTheHistorySays(t *testing.T) {
	dir := t.TempDir()
	w, err := history.Create(dir, history.Run{Until: 10 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	for range 198 {
		w.Write(history.Line{Lookup: lookupOf(400*ms, 2*ms)})
	}
	w.Write(history.Line{Lookup: lookupOf(900*ms, 2*ms)})
	failed := lookupOf(8*time.Second, 700*ms)
	failed.Outcome = history.TimedOut
	w.Write(history.Line{Lookup: failed})
	use := history.Use{All: 500, Kernel: 100, Interrupts: 50, Stolen: 30, Disk: 20, Nodes: 300, Lab: 70}
	w.Write(history.Line{Strain: &history.Strain{Until: 10 * time.Second, CPU: use}})
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}

	var text strings.Builder
	if err := Write(&text, dir); err != nil {
		t.Fatal(err)
	}
	for _, row := range []string{
		"| all measured | 20 | 1 | 400 | 400 | 400 | never |",
		"| all measured | typical | 40 | 160 | 30 | 45 | 132 | 212 | 232 | 400 | 2 | 24 | 1 |",
		"| all measured | 2 | 50.0% | 0.0% | 0.0% | 0.0% | 0.0% | 50.0% |",
		"| 32.0% | 10.0% | 5.0% | 2.0% | 3.0% | 48.0% | 0 | 30.0% | 7.0% | 10.0% |",
	} {
		if !strings.Contains(text.String(), row) {
			t.Errorf("%q is not in:\n%s", row, &text)
		}
	}
}
