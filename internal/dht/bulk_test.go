//go:build !race

package dht

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A bulkReader keeps so many lookups of a list in progress, and checks each. One key in four has no record.
type bulkReader struct {
	*node
	records      []record.Record
	open         map[Call]int
	begun, ended int
}

func (w *world) bulkReader(uploadCap int) *bulkReader {
	r := &bulkReader{node: w.add(), open: map[Call]int{}}
	r.adjust = func(cfg *Config) { cfg.UploadCap = uploadCap }
	r.start().awaitServing()
	for i := range 60 {
		r.records = append(r.records, w.nodes[1+i%20].save(provide(i)))
	}
	w.run(2 * time.Minute)
	return r
}

// read goes on for one step of the world.
func (r *bulkReader) read(atOnce int) {
	for ; len(r.open) < atOnce; r.begun++ {
		i := r.begun % 80
		r.open[r.FindInBulk(r.clock(), Search{Keys: []record.Key{content(i)}})] = i
		r.drain()
	}
	r.w.step()
	for call, results := range r.results {
		i, ours := r.open[call]
		if !ours {
			continue
		}
		result := results[0]
		right := errors.Is(result.Err, ErrNotFound)
		if i < len(r.records) {
			right = slices.Equal(result.Records, r.records[i:i+1])
		}
		if !right {
			r.w.Fatalf("lookup %d gave %d records and %v", r.ended, len(result.Records), result.Err)
		}
		delete(r.open, call)
		delete(r.results, call)
		r.ended++
	}
}

func TestAListSharesDatagramsAndASingleLookupDoesNotWaitForIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	r := w.bulkReader(homeCap)
	timeSingle := func(atOnce int) time.Duration {
		began, call := w.now, r.Lookup(r.clock(), Query{Key: content(0)})
		for r.drain(); len(r.results[call]) == 0; {
			r.read(atOnce)
		}
		if got := r.await(call); !slices.Equal(got.Records, r.records[:1]) {
			t.Fatalf("a single lookup gave %v", got.Err)
		}
		return w.now.Sub(began)
	}
	alone, began := timeSingle(0), w.now
	for r.ended < 1500 {
		for next := r.ended + 150; r.ended < next; {
			r.read(150)
		}
		if took := timeSingle(150); took > alone+20*time.Millisecond {
			t.Errorf("a single lookup took %v beside the list, and %v alone", took, alone)
		}
	}
	if rate := float64(r.ended) / w.now.Sub(began).Seconds(); rate < 10_000/120.0 {
		t.Errorf("%.0f keys were checked a second", rate)
	}
}

func TestAListSlowsDownForHoldersWhoseCapsAreFull(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	for range 30 {
		n := w.add()
		n.adjust = func(cfg *Config) { cfg.UploadCap = homeCap / 2 }
		n.start().awaitServing()
	}
	r := w.bulkReader(0)
	for r.ended < 3000 {
		r.read(500)
	}
	if sent := r.Counters().Sent[wire.ForLookup].Bytes / 3000; sent > 2500 {
		t.Errorf("%d bytes were sent for each key", sent)
	}
}

func TestRepliesThatTheReadersOwnSocketHasDroppedAreOnlyAskedForAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	r := w.bulkReader(0)
	for r.ended < 500 {
		r.read(300)
	}
	until := w.now.Add(150 * time.Millisecond)
	w.tap = func(_ *node, d Datagram) bool {
		if d.To != r.contact.Addr || w.now.After(until) {
			return true
		}
		r.Overflowed()
		return false
	}
	before := r.Counters().Sent[wire.ForLookup].Bytes
	for r.ended < 1000 {
		r.read(300)
	}
	if sent := (r.Counters().Sent[wire.ForLookup].Bytes - before) / 500; sent > 1500 {
		t.Errorf("%d bytes were sent for each key", sent)
	}
}

func TestABundleIsAmplifiedOnlyForTheHostThatHasLatelyBeenGivenItsTicket(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	target, holder, forger := w.nodes[1], w.stranger(), w.stranger()
	bundle := func(ticket wire.Ticket, n int) *wire.Bundle {
		question := wire.AsQuestion(&wire.Find{}, target.contact.Addr)
		return &wire.Bundle{Ticket: ticket, Requests: slices.Repeat([]wire.Question{question}, n)}
	}
	amplified := func(s *stranger, b *wire.Bundle) bool {
		request := s.seal(target, b)
		return len(slices.Concat(s.send(target, request)...)) > wire.Amplification*len(request)
	}
	first := &wire.Bundle{Requests: []wire.Question{{Body: w.get(content(0), 1)}}}
	ticket := holder.ask(target, first).(*wire.Bundled).Ticket
	if !amplified(holder, bundle(ticket, 20)) {
		t.Error("the ticket is not honoured")
	}
	for _, b := range []*wire.Bundle{bundle(0, 2), bundle(ticket, 1), bundle(ticket, 20), bundle(1, 20)} {
		if amplified(forger, b) {
			t.Errorf("%d requests with ticket %x were amplified for another host", len(b.Requests), b.Ticket)
		}
	}
	w.run(10 * time.Minute)
	if amplified(holder, bundle(ticket, 20)) {
		t.Error("the ticket does not run out")
	}
}
