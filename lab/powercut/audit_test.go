package main

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/host/store"
)

func TestAuditNoticesALostDisk(t *testing.T) {
	dir := t.TempDir()
	program, data, ledger := filepath.Join(dir, "lanternway.exe"), filepath.Join(dir, "data"), filepath.Join(dir, "ledger")
	if output, err := exec.Command("go", "build", "-o", program, "../../cmd/lanternway").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	ctx, stop := context.WithCancel(t.Context())
	go func() {
		for written := []byte(nil); ctx.Err() == nil && bytes.Count(written, []byte("\n")) < 4*nodes*writers; written, _ = os.ReadFile(ledger) {
			time.Sleep(50 * time.Millisecond)
		}
		stop()
	}()
	if err := run(ctx, program, data, ledger); err != nil {
		t.Fatal(err)
	}
	written, _ := os.ReadFile(ledger)
	if v, err := audit(data, bytes.NewReader(written)); err != nil || v.broken() || v.receipts.made == 0 || v.readers.made == 0 {
		t.Fatalf("with every disk whole: %v, %v", v, err)
	}

	stores, _ := filepath.Glob(filepath.Join(data, "*", store.Name))
	for _, path := range stores[:nodes/2] {
		os.Remove(path)
	}
	v, err := audit(data, bytes.NewReader(written))
	for _, c := range []count{v.receipts, v.owners, v.readers} {
		if err != nil || c.broken == 0 || c.broken == c.made {
			t.Errorf("with half of the disks lost: %v, %v", v, err)
		}
	}
}
