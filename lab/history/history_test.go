package history

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

var run = Run{Scenario: "test", Mode: "sim", Expect: map[string]string{"b": "<= 1", "a": ">= 2"}}

// manyLines fills more batches than can be in flight, and has a line longer than the reader's buffer.
func manyLines() []Line {
	lines := []Line{{Fault: &Fault{Kind: Partition, Until: Forever, Side: make([]PeerID, 100_000)}}}
	for i := range batchLines * (batchesInFlight + 2) {
		lines = append(lines, Line{Lookup: &Lookup{
			Call:    Call{Peer: PeerID(i), Start: time.Duration(i), Outcome: OK},
			Records: []Record{{Owner: Stranger, Seq: 1<<53 - 1, Digest: uint32(i)}},
		}})
	}
	return append(lines, Line{End: &End{At: time.Minute}})
}

func write(t *testing.T, lines []Line) (dir string, file []byte) {
	t.Helper()
	dir = filepath.Join(t.TempDir(), "out")
	w, err := Create(dir, run)
	if err != nil {
		t.Fatal(err)
	}
	for _, line := range lines {
		w.Write(line)
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	if file, err = os.ReadFile(filepath.Join(dir, FileName)); err != nil {
		t.Fatal(err)
	}
	return dir, file
}

func readAll(dir string) (lines []Line, err error) {
	for line, err := range Read(dir) {
		if err != nil {
			return lines, err
		}
		lines = append(lines, line)
	}
	return lines, nil
}

func TestLinesComeBackInOrder(t *testing.T) {
	lines := manyLines()
	dir, _ := write(t, lines)
	got, err := readAll(dir)
	if err != nil {
		t.Fatal(err)
	}
	if want := append([]Line{{Run: &run}}, lines...); !reflect.DeepEqual(got, want) {
		t.Errorf("the %d lines read differ from the %d written", len(got), len(want))
	}
}

func TestSameLinesGiveSameBytes(t *testing.T) {
	_, first := write(t, manyLines())
	_, second := write(t, manyLines())
	if !bytes.Equal(first, second) {
		t.Error("two writings of one history differ")
	}
}

func TestTornFileIsAnError(t *testing.T) {
	dir, file := write(t, manyLines())
	if err := os.WriteFile(filepath.Join(dir, FileName), file[:len(file)-100], 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := readAll(dir); err == nil || !strings.Contains(err.Error(), FileName+", line ") {
		t.Errorf("got %v, want an error that names the file and the line", err)
	}
}
