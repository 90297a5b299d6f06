//go:build !race

package dht

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
)

// Where most members are dead a lookup takes several rounds, and sends many times what an ordinary one does.
func TestASurvivorThatIsAskedForTooMuchStillAnswersWhatItsCapAllows(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	w.judgeHoldersAlone()
	n := w.nodes[0]
	for i := range 10 {
		w.nodes[i].save(provide(i))
	}
	n.stop()
	n.adjust = func(cfg *Config) { cfg.UploadCap = rpc.MinCap }
	n.startWith(w.nodes[1].contact)
	w.run(time.Minute)
	kill(w.nodes[4:])
	w.run(3 * time.Minute)

	answered := func(gap time.Duration) (found int) {
		var calls []Call
		for i := range int(2 * time.Minute / gap) {
			calls = append(calls, n.Lookup(n.clock(), Query{Key: content(i % 10)}))
			n.drain()
			w.run(gap)
		}
		for _, c := range calls {
			if n.await(c).Err == nil {
				found++
			}
		}
		return found
	}
	// The first rate is about all that the cap allows.
	if most, overloaded := answered(4*time.Second), answered(time.Second/2); most < 25 || overloaded < most/2 {
		t.Errorf("it answered %d lookups in two minutes, and %d when it was asked for eight times as many", most, overloaded)
	}
}

// This is the audit's `lost` under overload, with the upload cap in place of the processor, which virtual time does not have.
func TestNoKeyGoesUnfoundForAMinuteAtANodeThatIsAskedForFarTooMuch(t *testing.T) {
	t.Parallel()
	const keys, rounds, gap = 40, 7, 10 * time.Second
	w := newWorld(t, 30)
	n := w.nodes[0]
	for i := range keys {
		w.nodes[1+i%29].save(provide(i))
	}
	n.stop()
	n.adjust = func(cfg *Config) { cfg.UploadCap = rpc.MinCap }
	n.startWith(w.nodes[1].contact)
	w.run(time.Minute)

	var calls [keys][]Call
	for i := range keys * rounds {
		// Nine other calls come with each.
		for j := range 10 {
			if j == i%10 {
				calls[i%keys] = append(calls[i%keys], n.Lookup(n.clock(), Query{Key: content(i % keys)}))
			} else {
				n.Lookup(n.clock(), Query{Key: content(keys + j)})
			}
			n.drain()
			w.run(gap / keys / 10)
		}
	}
	unfound := 0
	for key := range calls {
		found := false
		for _, c := range calls[key] {
			r := n.await(c)
			if found = found || r.Err == nil; errors.Is(r.Err, ErrNotFound) || r.Err == nil && len(r.Records) != 1 {
				t.Errorf("a lookup of a saved key gave %d records and error %v", len(r.Records), r.Err)
			}
		}
		if !found {
			unfound++
		}
	}
	if unfound > 0 {
		t.Errorf("all lookups of %d of %d keys were refused or timed out for a minute", unfound, keys)
	}
}

// Its window begins with room for one lookup, and takes a few round trips to find out that the link has room for many.
func TestANodeThatHasJustStartedTurnsAwayNoLookupThatItHasTimeFor(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 60)
	for i := range 10 {
		w.nodes[i].save(provide(i))
	}
	sleepers := w.nodes[50:]
	for _, n := range sleepers {
		n.stop()
	}
	for i, n := range w.nodes {
		n.delay = time.Duration(10+i%8*10) * time.Millisecond
	}
	w.run(2 * time.Minute)
	failed := 0
	for _, n := range sleepers {
		n.start()
		var calls []Call
		// The calls come at 13 a second, and the first second's all at once.
		for i := range 50 {
			if calls = append(calls, n.Lookup(n.clock(), Query{Key: content(i % 10)})); i >= 13 {
				n.drain()
				w.run(time.Second / 13)
			}
		}
		for _, c := range calls {
			if n.await(c).Err != nil {
				failed++
			}
		}
	}
	if failed > 0 {
		t.Errorf("%d of %d lookups failed", failed, 50*len(sleepers))
	}
}
