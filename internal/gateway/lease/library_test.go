package lease

import (
	"context"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/record"
)

// restart also forgets what the ledger has only in memory.
func (s *story) restart() {
	s.use(func(b ledger.Book, _ time.Time) {
		for _, row := range b.Leased() {
			for i := range row.Word(record.Tracker).Offers {
				row.Word(record.Tracker).Offers[i].Memo = nil
			}
		}
	})
	s.open()
}

func TestALibraryWhoseClientHasGoneEndsHoweverOftenTheNodeRestarts(t *testing.T) {
	tell(t, func(s *story) {
		s.Hold(key(0), onPort("1").Long())
		for range 6 {
			s.Hold(key(1), onPort("2").Long())
			s.restart()
			ctx, cancel := context.WithTimeout(s.Context(), 20*time.Minute)
			s.EndSilent(ctx)
			cancel()
			if len(s.On(key(1), Tracker)) == 0 {
				s.Fatal("a client that asks every 20 minutes has lost its lease")
			}
		}
		if len(s.On(key(0), Tracker)) > 0 {
			t.Error("the lease has outlasted two hours of silence")
		}
	})
}

func TestAStopInAFullTableTakesEffectAfterARestart(t *testing.T) {
	tell(t, func(s *story) {
		s.Hold(key(0), onPort("1"))
		s.Hold(key(1), onPort("1"))
		s.restart()
		s.MaxKeys[Tracker] = 2
		if !s.IsFull(Tracker) || !s.Release(key(0), Tracker, "1") {
			s.Fatal("the table is not full, or has not ended the lease")
		}
		s.says()
		if _, _, err := s.Hold(key(2), onPort("1")); err != nil {
			s.Errorf("the stop has made no room: %v", err)
		}
	})
}

func TestARenewalStaysUnderAKeptSourceAndNothingElseDoes(t *testing.T) {
	tell(t, func(s *story) {
		first, later := onPort("1"), onPort("1")
		first.Source, later.Source, later.Kept = "first", "later", []string{"first"}
		moved := later
		moved.Addresses = AtPort(2)
		s.Hold(key(0), first)
		s.Hold(key(1), first)
		s.Hold(key(0), later)
		s.Hold(key(1), moved)
		s.Hold(key(2), later)
		if got := s.Sources(); s.On(key(0), Tracker)[0].Source != "first" || got["later"] != 2 {
			s.Errorf("the sources are %v", got)
		}
	})
}
