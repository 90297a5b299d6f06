package storage

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/knownbug"
)

// No other holder gives it the copy.
func TestTheVaultStaysShortThoughItHasABadSector(t *testing.T) {
	p, bad := library(100, 1), fresh(5, 0)
	bad.owner = bad.Record.Version().Owner
	p.away, p.scratch = errors.New("input/output error"), p.vault.address(p.vault.stubs.find(bad.Place()).at)
	for i := 0; p.vault.end < 4*disk.SegmentSize; i++ {
		p.offer(long(-1, 1, time.Duration(i)*time.Millisecond))
		p.settle()
	}
	knownbug.Shows(t, "bad-sector-pins-vault", p.vault.start == 0, "no segment is freed")
	p.away = nil
	p.net.Advance(2 * sweepPeriod)
	if p.settle(); p.vault.start == 0 || !p.serves(bad) {
		t.Error("once the sector can be read, no segment is freed or its record is gone")
	}
}
