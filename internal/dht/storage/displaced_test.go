package storage

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// holdWords gives p a version of its own, with the given number, that has a word of each of the writers.
func (p *pager) holdWords(t *testing.T, key int, number uint64, size int, writers ...record.Writer) record.Record {
	t.Helper()
	ends := start.Add(time.Hour)
	d := record.Draft{Key: keyOf(key), Owner: p.env.Self.Key, Seq: record.SeqAt(start) + number, Expires: ends, Keep: ends}
	for _, w := range writers {
		c := record.Claim{Writer: w, Edit: 1, Until: ends}
		for i := range byte(3) {
			c.Addresses = append(c.Addresses, bytes.Repeat([]byte{i + 1}, size))
		}
		d.Claims = append(d.Claims, c)
	}
	r, err := d.Sign(p.env.Network, p.env.Keys)
	if err != nil {
		t.Fatal(err)
	}
	point := d.Key.Point(p.env.Network, 0)
	p.With([]keyspace.Point{point}, func(error) { _, err = p.Hold(&wire.Store{Record: r}, point, wire.Contact{}) })
	if p.settle(); err != nil {
		t.Fatal(err)
	}
	return r
}

func (p *pager) differsAt(r record.Record) bool {
	point, m := r.Key().Point(p.env.Network, 0), new(wire.Audit)
	m.Parts = []wire.AuditPart{{Range: keyspace.Range{First: point, Last: point}, Sum: m.Print(r.Stamp())}}
	q := &rpc.Inquiry{Packet: &wire.Packet{Body: m}}
	q.Sender, q.Clock = r.Owner(), start
	return p.audit(q, m).Differs != 0
}

func TestALibrarysDisplacedVersionsAreKeptOnDiskUntilTheirOwnerHasTakenTheirWords(t *testing.T) {
	const keys = 300
	for _, above := range []int{defaultStoreSize, 1 << 10} {
		p := newPager(defaultStoreSize, above)
		var winners []record.Record
		for key := range keys {
			p.holdWords(t, key, 1, 250, record.User)
			p.holdWords(t, key, 2, 250, record.Router)
			winners = append(winners, p.holdWords(t, key, 3, 250, record.Tracker))
		}
		used := p.ledger.used
		if p.cutPower(); p.ledger.used != used || used < 3*keys*len(winners[0].Signed()) {
			t.Fatalf("they took %d bytes of the quota, and now take %d", used, p.ledger.used)
		}
		for _, value := range p.saved {
			if len(value) > disk.MaxValue {
				t.Fatalf("an entry has %d bytes", len(value))
			}
		}
		size := 0
		for key, r := range winners {
			var shown record.Record
			differs := p.differsAt(r)
			place := wire.Place{Point: r.Key().Point(p.env.Network, 0), Owner: r.Version().Owner}
			p.With([]keyspace.Point{place.Point}, func(error) { shown = p.missedBy(place, r, r) })
			if p.settle(); !differs || len(r.Displaces(shown)) == 0 {
				t.Fatalf("the owner is not told of key %d", key)
			}
			whole := p.holdWords(t, key, 4, 10, record.User, record.Router, record.Tracker)
			if size += len(whole.Signed()); p.differsAt(whole) {
				t.Fatal("a version with all the words has not ended that")
			}
		}
		if p.Bytes() != size {
			t.Errorf("%d bytes are counted for %d", p.Bytes(), size)
		}
	}
}

func TestARenewalWhileTheDiskIsAwayDropsNoDisplacedVersion(t *testing.T) {
	p := library(100, 1)
	forgotten, winner := p.holdWords(t, -1, 1, 10, record.User), p.holdWords(t, -1, 2, 10, record.Tracker)
	place := wire.Place{Point: winner.Key().Point(p.env.Network, 0), Owner: winner.Version().Owner}
	points := []keyspace.Point{place.Point}
	p.cutPower()
	p.away = errors.New("no such device")
	p.withSpares(points, []wire.Store{{Record: winner}}, func(error) {})
	p.settle()
	p.away = nil
	var shown record.Record
	p.With(points, func(error) { shown = p.displacedAt(place) })
	if p.settle(); shown != forgotten {
		t.Error("the owner is no longer shown the word that it has forgotten")
	}
}
