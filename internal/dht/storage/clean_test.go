package storage

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
)

// scratched returns a vault that has had four segments of updates while no other holder could give it its bad copy.
// Another copy in the same segment has been ended meanwhile.
func scratched() (p *pager, bad, ended Copy) {
	p, bad, ended = library(100, 1), fresh(5, 0), fresh(6, 0)
	bad.owner, ended.owner = bad.Record.Version().Owner, ended.Record.Version().Owner
	p.away, p.scratch = errors.New("input/output error"), p.vault.address(p.vault.stubs.find(bad.Place()).at)
	for i, isEnded := 0, false; p.vault.end < 4*disk.SegmentSize; i++ {
		p.offer(long(-1, 1, time.Duration(i)*time.Millisecond))
		if !isEnded && p.vault.end > disk.SegmentSize {
			p.bury(ended.Place())
			isEnded = true
		}
		p.settle()
	}
	return p, bad, ended
}

func (p *pager) segmentsOnDisk() map[uint64]bool {
	numbers := map[uint64]bool{}
	for e := range p.saved {
		if e.Shelf == disk.Vault {
			numbers[e.Address()/disk.SegmentSize] = true
		}
	}
	return numbers
}

func TestTheVaultStaysShortThoughItHasABadSector(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		p, bad, ended := scratched()
		if has := p.segmentsOnDisk(); !has[0] || has[1] || has[2] {
			t.Fatalf("the disk has the segments %v", has)
		}
		if restarts {
			listed := p.saved[disk.Entry{Shelf: disk.Peers, Key: SegmentsKey}]
			if p.cutPower(); p.LacksSegments(listed) {
				t.Errorf("it misses some of the segments %q", listed)
			}
			p.settle()
		}
		p.away = nil
		p.net.Advance(2 * sweepPeriod)
		if p.settle(); p.segmentsOnDisk()[0] || !p.serves(bad) {
			t.Error("once the sector can be read, its segment is kept or its record is gone")
		}
		for i := range 100 {
			if c := fresh(i, 0); p.serves(c) == (c.Record == ended.Record) {
				t.Errorf("after a restart: %t, key %d is served: %t", restarts, i, p.serves(c))
			}
		}
	}
}
