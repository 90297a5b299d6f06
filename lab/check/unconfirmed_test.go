package check

import (
	"testing"

	"github.com/lanternway/lanternway/lab/history"
)

// unconfirm turns answers into time-outs that show the same records.
func unconfirm(lookups ...*history.Lookup) {
	for _, l := range lookups {
		l.Outcome, l.Reason, l.Unconfirmed, l.Records = history.TimedOut, "holders_silent", l.Records, nil
	}
}

func TestUnconfirmedRecordsKeepEveryPromiseButFreshness(t *testing.T) {
	for name, c := range map[string]struct {
		want Violations
		plot func(*story)
	}{
		"an old version": {Violations{}, func(s *story) { s.updated(); unconfirm(s.finds(bob, 200, seq(1))) }},
		"a forged one": {Violations{Forged: 1}, func(s *story) {
			r := s.saved(10, seq(1)).Record
			r.Digest++
			unconfirm(s.finds(bob, 20, r))
		}},
		"an expired one": {Violations{Expired: 1}, func(s *story) {
			unconfirm(s.finds(bob, 60, s.saved(10, expiring(seq(1), 50)).Record))
		}},
		"one below a settled one": {Violations{Rollback: 1}, func(s *story) {
			s.updated()
			s.finds(bob, 110, seq(2))
			unconfirm(s.finds(bob, 120, seq(1)))
		}},
		"one above a later settled one": {Violations{Rollback: 1}, func(s *story) {
			s.updated()
			unconfirm(s.finds(bob, 110, seq(2)))
			s.finds(bob, 120, seq(1))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := tell(t)
			c.plot(s)
			s.breaks(c.want)
		})
	}
}

func TestAnUnconfirmedRecordIsLostUnlessMostOfItsHomeWasAway(t *testing.T) {
	const later = 2100
	for name, c := range map[string]struct {
		lost int
		when float64
		plot func(*story)
	}{
		"nobody was away": {1, 100, func(*story) {}},
		"half were":       {1, 100, func(s *story) { s.restarts(90, history.SameDisk, peers(2, 13)...) }},
		"most were":       {0, 100, func(s *story) { s.restarts(90, history.SameDisk, peers(2, 14)...) }},
		"long ago":        {1, later, func(s *story) { s.restarts(90, history.SameDisk, peers(2, 14)...) }},
		"for long, and eight are still off": {0, later + 800, func(s *story) {
			s.change(history.Stopped, 90, append(peers(2, 14), peers(50, 57)...)...)
			s.change(history.Started, 820, peers(2, 14)...)
		}},
		"for a moment, and eight are still off": {1, later, func(s *story) {
			s.restarts(90, history.SameDisk, peers(2, 14)...)
			s.change(history.Stopped, 90, peers(50, 57)...)
		}},
		"eight are off, and the home took turns": {1, later + 100, func(s *story) {
			s.restarts(90, history.SameDisk, peers(2, 8)...)
			s.restarts(95, history.SameDisk, peers(9, 14)...)
			s.change(history.Stopped, 90, peers(50, 57)...)
		}},
		"they were elsewhere":         {1, 100, func(s *story) { s.restarts(90, history.SameDisk, peers(25, 69)...) }},
		"two thirds of all have left": {0, later, func(s *story) { s.change(history.Stopped, 90, peers(2, 67)...) }},
		"half of all have left":       {1, later, func(s *story) { s.change(history.Stopped, 90, peers(2, 50)...) }},
		"a last signer is left":       {1, 100, func(s *story) { s.change(history.Stopped, 90, peers(2, 24)...) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := tell(t)
			s.saved(10, seq(1))
			c.plot(s)
			unconfirm(s.keepsFinding(c.when, seq(1))...)
			s.breaks(Violations{Lost: c.lost})
		})
	}
}

func TestATimeOutWithoutTheRecordIsAMissThoughMostWereAway(t *testing.T) {
	s := tell(t)
	s.saved(10, seq(1))
	s.restarts(90, history.SameDisk, peers(2, 24)...)
	unconfirm(s.keepsFinding(100)...)
	s.breaks(Violations{Lost: 1})
}

func TestUnconfirmedRecordsAreShownAndAreNoSuccess(t *testing.T) {
	s := tell(t)
	all := s.providers(2)
	unconfirm(s.finds(bob, 100, all...), s.finds(bob, 110, all[:1]...))
	late := s.finds(bob, 120, all...)
	late.End = at(126)
	unconfirm(late)
	s.finds(bob, 130, all...)
	unconfirm(s.finds(bob, 140, all...))

	r := s.breaksNothing()
	l, u := r.Lookups, r.Unconfirmed
	equal(t, "the shares", [3]float64{l.Success, l.Within5s, l.ShownWithin5s}, [3]float64{0.2, 0.2, 0.6})
	equal(t, "the counts", [5]int{l.Unconfirmed, u.Count, u.Keys, u.Open, u.Reasons["holders_silent"]}, [5]int{4, 4, 1, 1, 4})
	equal(t, "the longest wait", u.Longest, 26)
}

func TestALossIsPutDownToPathsOnlyIfMostReadersHadNone(t *testing.T) {
	for name, c := range map[string]struct{ withPath, want int }{"one had": {1, 1}, "three had": {3, 1}, "four had": {4, 0}} {
		t.Run(name, func(t *testing.T) {
			s := tell(t)
			s.saved(10, seq(1))
			for _, l := range s.keepsFinding(100)[c.withPath:] {
				l.CutOff = true
			}
			equal(t, "the losses for want of a path", s.breaks(Violations{Lost: 1}).CutOff.Lost, c.want)
		})
	}
}
