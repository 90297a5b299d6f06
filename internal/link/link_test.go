package link

import (
	"testing"
	"time"
)

var epoch = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func TestAThirdWhoStallDoNotMovePatience(t *testing.T) {
	var g Gauge
	for range 20 {
		for _, took := range []time.Duration{100 * time.Millisecond, 100 * time.Millisecond, ReplyWait} {
			g.Answered(epoch, took, false)
		}
	}
	if got := g.Patience(); got != 225*time.Millisecond {
		t.Errorf("patience is %v", got)
	}
}

func TestRepeatingGoesOnOnlyIfItHelps(t *testing.T) {
	for _, helps := range []bool{false, true} {
		var g Gauge
		g.SuspectLoss(epoch)
		for range 10 {
			g.Answered(epoch.Add(lossyFor/2), time.Second, helps)
		}
		if g.Lossy(epoch.Add(lossyFor)) != helps {
			t.Errorf("wrong when helps is %t", helps)
		}
	}
}

func TestItTakesMoreLateRepliesThanSybilsCanSend(t *testing.T) {
	for oneIn, slow := range map[uint64]bool{3: false, 2: true} {
		var l Lateness
		for id := range uint64(200) {
			if id%oneIn == 0 {
				l.Await(Request{ID: id, Asked: epoch})
			}
			l.Replied(epoch, id)
		}
		if l.Slow() != slow {
			t.Errorf("wrong when one in %d is late", oneIn)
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

func TestAFloodOfLateRepliesIsNotForgotten(t *testing.T) {
	var l Lateness
	now := time.Unix(1, 0)
	for id := range uint64(10 * maxOverdue) {
		l.Await(Request{ID: id, Asked: now})
	}
	for id := range uint64(maxOverdue) {
		l.Replied(now.Add(10*time.Second), id)
	}
	if !l.Slow() {
		t.Error("the link is not slow")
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
