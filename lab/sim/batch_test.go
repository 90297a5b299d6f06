package sim

import (
	"testing"

	"github.com/lanternway/lanternway/lab/history"
)

func TestEveryKeyOfABatchIsCounted(t *testing.T) {
	r := judge(t, simulate(t, "library", Options{}))
	b := r.Batches
	if !r.Passed || b.Keys != 30 || b.KeysSaved != 30 {
		t.Errorf("%d of %d keys were saved, want 30, with violations %+v", b.KeysSaved, b.Keys, r.Violations)
	}
	if b.Withdrawals != 30 || b.Withdrawn != 1 || b.Unproven != 0 {
		t.Errorf("the withdrawals were not all counted, with their receipts: %+v", b)
	}
	if b.KeysPerSecond < 1 || b.OwnerBytesPerKey < 100 {
		t.Errorf("%.1f keys a second at %.0f bytes each", b.KeysPerSecond, b.OwnerBytesPerKey)
	}
	if b.MostAddresses < 8 || b.MostAddresses > 59 {
		t.Errorf("the owner talked to %d of 59 others", b.MostAddresses)
	}
}

func TestKeysOfABatchThatRunOutOfTimeAreNotSaved(t *testing.T) {
	b := judge(t, simulate(t, "library", Options{}, "event.0.keys=20000", "duration=15s")).Batches
	if b.Keys != 20000 || b.Saved > 0.5 || b.Unproven != 0 {
		t.Errorf("after five seconds: %+v", b)
	}
}

func TestAKeyOfABatchWithReceiptsFromTheWrongPeersIsAViolation(t *testing.T) {
	forged := t.TempDir()
	var out *history.Writer
	for line, err := range history.Read(simulate(t, "library", Options{})) {
		if err == nil && line.Run != nil {
			out, err = history.Create(forged, *line.Run)
		}
		if err != nil {
			t.Fatal(err)
		}
		if p := line.Publish; p != nil && p.Batch {
			p.Point = ^p.Point // The signers are now the farthest.
		}
		if line.Run == nil {
			out.Write(line)
		}
	}
	if err := out.Close(); err != nil {
		t.Fatal(err)
	}
	if got := judge(t, forged).Violations.FalseSaved; got != 60 {
		t.Errorf("%d of 30 keys and 30 withdrawals were found to be falsely saved", got)
	}
}
