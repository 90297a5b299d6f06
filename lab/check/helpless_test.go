package check

import (
	"testing"

	"github.com/lanternway/lanternway/lab/history"
)

// timesOut is keepsFinding with lookups that all time out.
func (s *story) timesOut(when float64, cutOff bool) []*history.Lookup {
	lookups := s.keepsFinding(when)
	for _, l := range lookups {
		l.Outcome, l.CutOff = history.TimedOut, cutOff
	}
	return lookups
}

// newcomersTimeOut has so many members die at 50 s, and each lookup made by a peer that has run for the given time.
func (s *story) newcomersTimeOut(dead history.PeerID, age float64) {
	s.change(history.Stopped, 50, peers(2, min(1+dead, 69))...)
	s.change(history.Stopped, 50, peers(77, 8+dead)...)
	for _, l := range s.timesOut(100, false) {
		s.restarts(l.Start.Seconds()-age-1, history.EmptyDisk, l.Peer)
	}
}

func TestALossIsHelplessOnlyIfEveryAskerWasRightToTimeOut(t *testing.T) {
	for name, c := range map[string]struct {
		helpless int
		plot     func(*story)
	}{
		"none had a path":                {1, func(s *story) { s.timesOut(100, true) }},
		"one had a path":                 {0, func(s *story) { s.timesOut(100, true)[3].CutOff = false }},
		"one said not found":             {0, func(s *story) { s.timesOut(100, true)[3].Outcome = history.NotFound }},
		"others miss it later":           {0, func(s *story) { s.timesOut(100, true); s.timesOut(300, false) }},
		"all were new among the dead":    {1, func(s *story) { s.newcomersTimeOut(80, 25) }},
		"they had had their time":        {0, func(s *story) { s.newcomersTimeOut(80, 31) }},
		"they were new among the living": {0, func(s *story) { s.newcomersTimeOut(60, 25) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := tell(t)
			s.saved(10, seq(1))
			c.plot(s)
			equal(t, "the count of helpless losses", s.breaks(Violations{Lost: 1}).Helpless, c.helpless)
		})
	}
}
