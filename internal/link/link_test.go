package link

import (
	"testing"
	"time"
)

var epoch = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func TestRepeatingGoesOnOnlyIfItHelps(t *testing.T) {
	for _, helps := range []bool{false, true} {
		var g Gauge
		g.SuspectLoss(epoch)
		for range 10 {
			g.Answered(epoch.Add(lossyFor/2), helps)
		}
		if g.Lossy(epoch.Add(lossyFor)) != helps {
			t.Errorf("wrong when helps is %t", helps)
		}
	}
}

func TestSilenceStopsRepeatsThenWalksThenPings(t *testing.T) {
	var r Ration
	for r.Repeat(epoch) {
	}
	if !r.MayExplore(epoch) {
		t.Error("repeats left no room for walks")
	}
	for r.Ask(epoch) {
	}
	if r.MayExplore(epoch) {
		t.Error("walks go on though nothing can be asked")
	}
	r.Answered(epoch)
	if !r.Ask(epoch) {
		t.Error("a reply made no room")
	}
}

func TestAnsweredRequestsArePacedToo(t *testing.T) {
	var r Ration
	sent := 0
	for ; r.MayExplore(epoch) && r.Ask(epoch); sent++ {
		r.Answered(epoch)
	}
	if sent > maxBurst || !r.Ask(epoch) || !r.MayExplore(epoch.Add(time.Second)) {
		t.Errorf("walks sent %d at once, and must leave room for pings and go on later", sent)
	}
}
