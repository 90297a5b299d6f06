package check

import (
	"math"
	"testing"

	"github.com/lanternway/lanternway/lab/history"
)

func TestTheFirstRecordMustBeOfAProviderWhoIsUpIfThereIsOne(t *testing.T) {
	s := tell(t)
	s.saved(0, by(alice, 1))
	s.saved(0, by(carol, 1))
	s.change(history.Stopped, 100, alice)
	s.change(history.Stopped, 1000, carol)
	marked := func(owner history.PeerID, p history.Presence) history.Record {
		r := by(owner, 1)
		r.Presence = p
		return r
	}
	for when, records := range map[float64][]history.Record{
		130:  {marked(alice, history.Online), marked(carol, history.Online)}, // Too soon to blame the mark, but it is a miss.
		200:  {marked(carol, history.Online), marked(alice, history.Offline)},
		300:  {marked(carol, history.Unknown), marked(alice, history.Unknown)},
		400:  {marked(alice, history.Online), marked(carol, history.Offline)},
		2000: {marked(alice, history.Offline), marked(carol, history.Offline)}, // There is nobody to put first.
	} {
		l := s.finds(bob, when, records...)
		l.Online, l.Answered = true, at(when+0.5)
	}
	s.finds(bob, 500, by(alice, 1), by(carol, 1))

	o := s.breaksNothing().Online
	equal(t, "lookups with a provider up", o.Count, 4)
	equal(t, "online first", o.First, 0.5)
	equal(t, "the wait for a provider that answers", o.AnsweredP50, Millis(math.Inf(1)))
	equal(t, "marks of those who were up", o.Up, Marks{4, 0.5, 0.25, 0.25})
	equal(t, "marks of those who were down", o.Down, Marks{5, 0.2, 0.6, 0.2})
}
