package reach

import (
	"testing"
	"time"
)

func TestWhatRoundsOfProbesShow(t *testing.T) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	judge := func(e *Evidence, strangers int, direct bool) (open, tells bool) {
		r := e.Begin(now)
		r.Answered, r.Strangers = 6, strangers
		return e.Judge(now, r, false, direct)
	}

	var e Evidence
	if _, tells := judge(&e, 6, true); tells {
		t.Error("one round without a visit settles it")
	}
	if open, tells := judge(&e, 6, true); open || !tells {
		t.Error("two rounds without a visit do not shut it")
	}

	for _, direct := range []bool{false, true} {
		e.Clear()
		e.Knock(now)
		if open, _ := judge(&e, 0, direct); open != direct {
			t.Errorf("with no strangers to be had, a knock makes it open: %t, direct: %t", open, direct)
		}
	}

	stale := e.Begin(now)
	stale.Answered = 6
	e.Restart(now, true)
	if _, tells := e.Judge(now, stale, false, true); tells {
		t.Error("a round from before a move counts")
	}
}
