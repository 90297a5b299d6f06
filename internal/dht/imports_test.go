//go:build !race

package dht

import (
	"bytes"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/record"
)

// busyOwner returns one at the default cap, which has been renewing the first keys with a lifetime of a minute.
func busyOwner(t *testing.T, renewed int) (*world, *node) {
	t.Parallel()
	w := newWorld(t, 16)
	owner := w.addBehindNAT()
	owner.SetUploadCap(100_000)
	owner.handOver(archive(renewed, Intent{Lifetime: time.Minute, Renew: true})...)
	owner.workDownTo(0)
	return w, owner
}

func TestRenewalsAreNotDisplacedByAnImport(t *testing.T) {
	const renewed, imported = 1000, 16_000
	list := func(addresses ...[]byte) func(*node) {
		return func(owner *node) {
			owner.handOver(archive(renewed+imported, Intent{Lifetime: 24 * time.Hour, Renew: true, Addresses: addresses})[renewed:]...)
		}
	}
	for name, begin := range map[string]func(owner *node){
		"a list":                 list(),
		"a list of long records": list(bytes.Repeat([]byte{1}, 250), bytes.Repeat([]byte{2}, 250), bytes.Repeat([]byte{3}, 250)),
		"a program's files": func(owner *node) {
			for k := range imported {
				owner.lease(content(renewed+k), record.Router, leaseAt(1, 24*time.Hour))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, owner := busyOwner(t, renewed)
			begin(owner)
			lapsed := 0
			for range 90 {
				w.run(time.Second)
				lapsed = max(lapsed, owner.publisher.Totals().Lapsed)
			}
			saved := imported - owner.publisher.Totals().Unsaved
			if lapsed > 0 || saved < 100 {
				t.Errorf("%d records had expired at a time, and %d new keys are saved", lapsed, saved)
			}
		})
	}
}

func TestALeaseIsRenewedBeforeTheNewFilesThatWereAnnouncedBeforeIt(t *testing.T) {
	w, owner := busyOwner(t, 0)
	announce := func(k int, lease ledger.Offer) { owner.lease(content(k), record.Router, lease) }
	announce(0, leaseAt(1, time.Minute))
	w.run(20 * time.Second)
	for k := range 8000 {
		announce(1+k, leaseAt(1, 24*time.Hour))
	}
	for second := range 60 {
		w.run(time.Second)
		if second%20 == 0 {
			announce(0, leaseAt(1, time.Minute))
		}
		if w.liveCopies(content(0), owner, w.nodes[:16]) < record.Quorum {
			t.Fatalf("it has expired %d s into the import", second)
		}
	}
}
