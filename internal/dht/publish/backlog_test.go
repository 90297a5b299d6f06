package publish

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/record"
)

type item struct {
	name string
	turn Turn
}

func (i *item) Turn() *Turn { return &i.turn }

func TestTheOrderIsUrgencyThenFailuresThenPoint(t *testing.T) {
	var q Queue[*item]
	for name, need := range map[string]Need{
		"a": {Kind: record.Address, Point: 9},
		"b": {Point: 8, Lapses: epoch.Add(time.Minute), Lifetime: time.Hour},
		"c": {Point: 1, Lapses: epoch.Add(time.Hour), Lifetime: time.Hour},
		"d": {Point: 2},
		"e": {Point: 3, Lapses: epoch},
		"f": {Point: 1, Backoff: time.Second},
	} {
		q.Push(epoch, &item{name: name}, need)
	}
	var order []string
	for q.Len() > 0 {
		next, _, _ := q.Next(epoch, rpc.NewUplink(0).Takes)
		order = append(order, next.name)
	}
	if !slices.IsSorted(order) {
		t.Errorf("the order is %v", order)
	}
}

func TestOnlyThePeersOwnAddressPassesThePace(t *testing.T) {
	var q Queue[*item]
	uplink := rpc.NewUplink(rpc.MinCap).Takes
	for range window[absent] {
		q.Push(epoch, new(item), Need{})
	}
	_, wait, ok := q.Next(epoch, uplink)
	for ok {
		q.Done()
		_, wait, ok = q.Next(epoch, uplink)
	}
	if wait == 0 {
		t.Fatal("a slow uplink held nothing back")
	}
	address := new(item)
	q.Push(epoch, address, Need{Kind: record.Address})
	if next, _, _ := q.Next(epoch, uplink); next != address || address.turn.Queued() {
		t.Error("the address waits")
	}
}

func TestWhatLapsesInSecondsGoesBeforeALibraryAtAnyTimeOfDay(t *testing.T) {
	for now := epoch; now.Before(epoch.Add(24 * time.Hour)); now = now.Add(7 * time.Minute) {
		var q Queue[*item]
		q.Push(now, &item{name: "given a longer life"}, Need{Lapses: now.Add(40 * time.Minute), Lifetime: 24 * time.Hour})
		q.Push(now, &item{name: "withdrawn"}, Need{Lapses: now.Add(40 * time.Minute)})
		q.Push(now, &item{name: "brief"}, Need{Point: 1, Lapses: now.Add(20 * time.Second), Lifetime: 40 * time.Second})
		if next, _, _ := q.Next(now, rpc.NewUplink(0).Takes); next.name != "brief" {
			t.Fatalf("at %v the first is the one that is %s", now, next.name)
		}
	}
}

func TestNoUrgencyStarves(t *testing.T) {
	var q Queue[*item]
	q.Push(epoch, &item{name: "new"}, Need{})
	q.Push(epoch, &item{name: "idle"}, Need{InPlace: true})
	for turn := range fairTurn * fairTurn {
		now := epoch.Add(time.Duration(turn) * time.Second)
		q.Push(now, new(item), Need{Lapses: now.Add(time.Minute), Lifetime: time.Hour})
		q.Next(now, rpc.NewUplink(0).Takes)
		q.Done()
	}
	if len(q.waiting[absent])+len(q.waiting[idle]) > 0 {
		t.Error("renewals have taken every turn")
	}
}

func TestRenewalsDoNotKeepAChangeWaitingUntilItsKeyExpires(t *testing.T) {
	var q Queue[*item]
	withdrawal := new(item)
	q.Push(epoch, withdrawal, Need{Lapses: epoch.Add(24 * time.Hour), Asked: true})
	for turn := range fairTurn {
		now := epoch.Add(time.Duration(turn) * time.Second)
		q.Push(now, new(item), Need{Lapses: now.Add(20 * time.Minute), Lifetime: 40 * time.Minute})
		q.Next(now, rpc.NewUplink(0).Takes)
		q.Done()
	}
	if withdrawal.turn.Queued() {
		t.Error("renewals have taken every turn")
	}
}

func TestAChangeOfWhatExpiresSoonGoesBeforeALibrarysChangesAndRenewals(t *testing.T) {
	var q Queue[*item]
	q.Push(epoch, &item{name: "library"}, Need{Lapses: epoch.Add(24 * time.Hour), Asked: true})
	q.Push(epoch, &item{name: "library"}, Need{Lapses: epoch.Add(12 * time.Hour), Lifetime: 24 * time.Hour})
	now := epoch.Add(waitStep)
	q.Push(now, &item{name: "lease"}, Need{Point: 1, Lapses: now.Add(40 * time.Minute), Asked: true})
	if next, _, _ := q.Next(now, rpc.NewUplink(0).Takes); next.name != "lease" {
		t.Error("the library is first")
	}
}

func TestRecordsThatKeepLapsingDoNotStarveANewKey(t *testing.T) {
	var q Queue[*item]
	day := new(item)
	q.Push(epoch, day, Need{Lifetime: 24 * time.Hour})
	for range 2 {
		q.Push(epoch, new(item), Need{Lapses: epoch, Lifetime: time.Minute, Renewed: true})
		q.Next(epoch, rpc.NewUplink(0).Takes)
		q.Done()
	}
	if day.turn.Queued() {
		t.Error("they have taken every turn")
	}
}

func TestARecordThatHasLapsedSharesTheTurnsWithALibraryOfAnyLifetime(t *testing.T) {
	for _, c := range []struct{ record, library, waited time.Duration }{
		{24 * time.Hour, time.Hour, waitStep}, {time.Minute, time.Hour, 2 * time.Hour},
		{time.Minute, 0, time.Second}, // The library is being withdrawn.
	} {
		var q Queue[*item]
		missed, now := new(item), epoch.Add(c.waited)
		q.Push(now, missed, Need{Lapses: now, Lifetime: c.record, Renewed: true})
		for range 2 {
			q.Push(epoch, new(item), Need{Lifetime: c.library})
			q.Next(now, rpc.NewUplink(0).Takes)
			q.Done()
		}
		if missed.turn.Queued() {
			t.Errorf("a record of %v waits behind a library of %v", c.record, c.library)
		}
	}
}

func TestHurriedKeysGetEveryOtherTurnAndStarveNothing(t *testing.T) {
	var q Queue[*item]
	q.Push(epoch, &item{name: "new"}, Need{})
	for range 2 * fairTurn {
		q.Push(epoch, &item{name: "hurried"}, Need{Leased: true})
		q.Push(epoch, &item{name: "renewal"}, Need{Lapses: epoch.Add(time.Minute), Lifetime: time.Hour})
	}
	for turn := range 2 * fairTurn {
		next, _, _ := q.Next(epoch, rpc.NewUplink(0).Takes)
		if q.Done(); (next.name == "hurried") != (turn%2 == 0) {
			t.Fatalf("turn %d goes to a %s key", turn, next.name)
		}
	}
	if len(q.waiting[absent]) > 0 {
		t.Error("the new key has had no turn")
	}
}
