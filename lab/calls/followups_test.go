package calls

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
)

func TestFollowUpsLastAMinuteFromTheLatestMiss(t *testing.T) {
	var f FollowUps
	ended := func(key plan.KeyID, second int, outcome history.Outcome, found int, want uint8) {
		f.Note(&history.Lookup{
			Call: history.Call{Key: key, End: time.Duration(second) * time.Second, Outcome: outcome}, Records: make([]history.Record, found),
		}, want, func(plan.PeerID) bool { return true })
	}
	ended(1, 5, history.NotFound, 0, 1)
	ended(2, 2, history.OK, 2, 3)
	ended(3, 6, history.OK, 1, 1)
	ended(4, 6, history.NotFound, 0, 0)
	ended(5, 6, history.Broken, 0, 1)
	ended(1, 12, history.TimedOut, 0, 1)

	if _, ok := f.Next(12 * time.Second); ok {
		t.Error("a lookup came early")
	}
	seconds := map[plan.KeyID][]int{}
	for f.Pending() {
		step, _ := f.Next(time.Hour)
		seconds[step.Key] = append(seconds[step.Key], int(step.At.Seconds()))
	}
	if len(seconds) != 2 || !slices.Equal(seconds[1], []int{15, 25, 35, 45, 55, 65, 75}) ||
		!slices.Equal(seconds[2], []int{12, 22, 32, 42, 52, 62}) {
		t.Errorf("asked at %v", seconds)
	}
}

func TestOnlyHonestRecordsCountAsFound(t *testing.T) {
	const honest, attacker = 0, 1
	p := &plan.Plan{Peers: []plan.Peer{honest: {Attack: -1}, attacker: {Attack: 0}}}
	for _, c := range []struct {
		page   []history.Record
		missed bool
	}{
		{[]history.Record{{Owner: attacker}, {Owner: honest}}, false},
		{[]history.Record{{Owner: attacker}, {Owner: history.Stranger}}, true},
		{[]history.Record{{Owner: honest, Forged: true}}, true},
	} {
		var f FollowUps
		if f.Note(&history.Lookup{Call: history.Call{Outcome: history.OK}, Records: c.page}, 1, p.Honest); f.Pending() != c.missed {
			t.Errorf("%+v is followed up: %v, want %v", c.page, f.Pending(), c.missed)
		}
	}
}
