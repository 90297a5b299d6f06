package offer

import (
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/lookup"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// In the test's network, honest peers stand one share apart, and the key is at 0.
const size = 1000

var share = keyspace.Radius(1, size)

// walked returns a home in which the walk found n peers, spacing apart, with one outcome.
func walked(n int, spacing keyspace.Distance, outcome lookup.Outcome) Home {
	home := Home{
		Radius: 28 * share, Size: size, Contacts: slices.Values([]wire.Contact{}),
		Knows:    func(identity.ID) bool { return false },
		Credible: func(identity.ID) bool { return true },
	}
	for i := range n {
		id := identity.ID{Key: identity.Key{byte(i), byte(i >> 8)}, Position: keyspace.Point(keyspace.Distance(i) * spacing)}
		home.Walked = append(home.Walked, &lookup.Candidate{Step: lookup.Step{Contact: wire.Contact{ID: id}, Outcome: outcome}})
	}
	return home
}

// apart is a spacing at which no two peers are in one huddle, however XOR falls.
var apart = 2 * share

func sign(holders []*Holder) {
	for _, h := range holders {
		h.Signed(record.Receipt{Peer: h.Key})
	}
}

func TestReceiptsAreEnoughWhenFewStandBeforeThem(t *testing.T) {
	for _, c := range []struct {
		passed, signers int
		atOnce, atLast  bool
	}{
		{0, record.Quorum - 1, false, false},
		{0, record.Quorum, true, true},
		{maxPassed, record.Quorum, true, true},
		{maxPassed + 1, record.Quorum, false, true},
		{maxPassedAtLast, record.Quorum, false, true},
		{maxPassedAtLast + 1, record.Quorum, false, false},
	} {
		o := New(walked(keyspace.K, apart, lookup.Routed))
		sign(o.NextRound()[c.passed:][:c.signers])
		if o.Settle(true) != c.atOnce {
			t.Errorf("%+v: wrong while answers may yet come", c)
		}
		if !o.Settle(false) || (o.Err == nil) != c.atLast {
			t.Errorf("%+v: the end is %v", c, o.Err)
		}
	}
}

func TestLiarsAreNotAmongTheClosestButThoseWhoDeclineAre(t *testing.T) {
	for saved, answer := range map[bool]func(*Holder){true: (*Holder).Lied, false: (*Holder).Declined} {
		o := New(walked(keyspace.K, apart, lookup.Routed))
		round := o.NextRound()
		for _, h := range round[:12] {
			answer(h)
		}
		sign(round[12:])
		if !o.Settle(true) || (o.Err == nil) != saved {
			t.Errorf("saved should be %t, and the end is %v", saved, o.Err)
		}
	}
}

func TestOneKeySignsOnce(t *testing.T) {
	home := walked(record.Quorum, apart, lookup.Routed)
	home.Walked[1].Contact.Key = home.Walked[0].Contact.Key
	o := New(home)
	sign(o.NextRound())
	if o.Settle(false); o.Err == nil {
		t.Error("seven keys made a quorum")
	}
}

func TestTheSilentAreGivenUpOnSoonerIfNobodyMetThem(t *testing.T) {
	for outcome, persists := range map[lookup.Outcome]bool{lookup.Routed: true, lookup.Silent: false} {
		home := walked(keyspace.K, apart, lookup.Routed)
		home.Walked[0].Outcome = outcome
		o, rounds := New(home), 0
		for round := o.NextRound(); len(round) > 0; round = o.NextRound() {
			sign(round[1:])
			o.EndRound()
			rounds++
		}
		if (rounds == maxRounds) != persists {
			t.Errorf("a peer that the walk found %v was asked %d times", outcome, rounds)
		}
	}
}

func TestAHuddleIsNotTakenAtItsFirstWord(t *testing.T) {
	home := walked(keyspace.K, 1, lookup.Routed)
	home.Walked[0].Crowd = wire.Packed
	o := New(home)
	sign(o.NextRound()[:record.Quorum])
	if o.Settle(true) || !o.EndRound() {
		t.Fatal("nobody else got a round in which to sign")
	}
	o.NextRound()
	if !o.Settle(true) || o.Err != nil || !o.Huddled {
		t.Errorf("the end is %+v", o.Outcome)
	}
}

func TestAPackNeitherTakesEveryPlaceNorBlocksASave(t *testing.T) {
	home := walked(1000, 1, lookup.Unasked)
	for _, c := range walked(1+record.Quorum, apart, lookup.Routed).Walked[1:] {
		c.Contact.Key[2] = 1
		home.Walked = append(home.Walked, c)
	}
	o := New(home)
	round := o.NextRound()
	if len(round) != 2*keyspace.K+record.Quorum {
		t.Fatalf("%d peers are asked", len(round))
	}
	sign(round[2*keyspace.K:])
	if !o.Settle(true) || o.Err != nil {
		t.Errorf("the honest peers' receipts are not enough: %v", o.Err)
	}
}

func TestContactsBetweenAThinHomeAndItsLastSignerAreNotPassedOver(t *testing.T) {
	home := walked(record.Quorum, 7*share, lookup.Routed)
	var between []wire.Contact
	for i := range keyspace.K {
		between = append(between, wire.Contact{ID: identity.ID{Key: identity.Key{byte(i), 1}, Position: keyspace.Point(keyspace.Distance(29+i) * share)}})
	}
	home.Contacts = slices.Values(between)
	o := New(home)
	sign(slices.DeleteFunc(o.NextRound(), func(h *Holder) bool { return !h.met }))
	if o.Settle(true) {
		t.Errorf("the end is %+v", o.Outcome)
	}
}

func TestSurvivorsWhoStandTogetherGetARoundInWhichToSign(t *testing.T) {
	home := walked(keyspace.K+record.Quorum, 1, lookup.Routed)
	home.Knows = func(identity.ID) bool { return true }
	o := New(home)
	round := o.NextRound()
	sign(round[keyspace.K:])
	if o.Settle(true) {
		t.Fatal("the quickest were taken for the closest")
	}
	sign(round[:record.Quorum])
	if !o.Settle(true) || o.Err != nil || o.Receipts[0].Peer != round[0].Key {
		t.Errorf("the end is %+v", o.Outcome)
	}
}
