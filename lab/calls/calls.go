// Package calls holds what both drivers do about a client's call once it has
// ended: write it down, and ask again if it missed.
package calls

import (
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/lab/check"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
)

// An Answer is what came of a step, as the node gave it.
type Answer struct {
	// End is when the call returned, and First when a lookup's first early
	// record came, or 0.
	End, First time.Duration
	Outcome    history.Outcome
	Cost       history.Cost
	// Records are the signed bytes of a lookup's answer, or of the record that was saved.
	Records  [][]byte
	Receipts []check.Receipt
	// Unconfirmed are the signed bytes of the records that came with a time-out, and Reason is why it was one.
	Unconfirmed [][]byte
	Reason      string
	// Value is the one that the node showed with a pointer's record.
	Value string
	// Dead are the signed bytes of the withdrawals and the expired versions that a lookup saw.
	Dead [][]byte
	// Walk says which page a lookup was for, and Cursor is a hash of the cursor for the next, or 0 if there is none.
	Walk   Walk
	Cursor uint32
	// These are as in a history.Lookup that asks who is online. Presences are those of Records.
	Presences []history.Presence
	Answered  time.Duration
	CheckCost history.Cost
	Asks      []history.Ask
}

// HashOf returns the Answer.Cursor for a cursor in any form, of which the zero value is none.
func HashOf[C comparable](cursor C) uint32 {
	if cursor == *new(C) {
		return 0
	}
	return max(crc32.ChecksumIEEE(fmt.Append(nil, cursor)), 1)
}

// A Scribe turns answers into lines of a history, and verifies their
// signatures as it does. It is safe for concurrent use.
type Scribe struct {
	Plan      *plan.Plan
	Verifier  check.Verifier
	PublicKey func(plan.PeerID) identity.Key
}

// Line returns the line for a Lookup, Publish, Withdraw, Lease or NoteAddress step.
func (s *Scribe) Line(step plan.Step, a Answer) history.Line {
	key := s.Plan.RecordKey(step.Key, s.PublicKey)
	call := history.Call{Peer: step.Peer, Key: step.Key, Start: step.At, End: a.End, Outcome: a.Outcome, Cost: a.Cost}
	verify := func(all [][]byte) (records []history.Record) {
		for _, signed := range all {
			records = append(records, s.Verifier.Record(key.Append(nil), signed))
		}
		return records
	}
	records, unconfirmed, dead := verify(a.Records), verify(a.Unconfirmed), verify(a.Dead)
	_, pointer := s.Plan.PointerOf(step.Key)
	for _, shown := range [][]history.Record{records, unconfirmed} {
		if pointer && len(shown) > 0 && !hasValue(shown[0], step, a.Value) {
			shown[0].Forged = true
		}
	}
	for i, presence := range a.Presences {
		records[i].Presence = presence
	}
	if step.Do == plan.Lookup {
		var gateway *plan.PeerID
		if asked := s.Plan.Asked(step.Peer); asked != step.Peer {
			gateway = &asked
		}
		return history.Line{Lookup: &history.Lookup{
			Call: call, FollowUp: step.FollowUp, Newcomer: step.Newcomer, First: a.First, Records: records, Dead: dead,
			Unconfirmed: unconfirmed, Reason: a.Reason, Asks: a.Asks, Gateway: gateway,
			Light: s.Plan.Peers[step.Peer].Light, Online: s.AsksOnline(step), Answered: a.Answered, CheckCost: a.CheckCost,
			Page: a.Walk.page, Began: a.Walk.began, Cursor: a.Cursor, More: step.FollowUp && a.Cursor != 0 && !a.Walk.endless(s.Plan),
		}}
	}

	rules := s.Plan.Scenario.Records
	if step.Do == plan.Lease {
		rules.TTL = rules.LeaseTTL
	}
	p := &history.Publish{
		Call:    call,
		Point:   uint64(key.Point(network.ID(s.Verifier.Network), 0)),
		Record:  history.Record{Owner: step.Peer, Expires: step.At + rules.TTL, Withdrawn: step.Do == plan.Withdraw},
		Renew:   step.Do == plan.NoteAddress || step.Do == plan.Publish && !rules.OwnersLeave,
		Settled: step.Do == plan.NoteAddress,
	}
	if pointer && step.Do == plan.Publish {
		p.Record.Value = history.ValueDigest(plan.ValueOf(step))
	}
	if len(records) > 0 {
		p.Record = records[0]
		p.Signers, p.BadReceipts = s.Verifier.Signers(a.Records[0], a.Receipts)
	}
	return history.Line{Publish: p}
}

// hasValue reports whether a pointer's record has the value that the node showed, and that a step has set, if any.
func hasValue(r history.Record, step plan.Step, shown string) bool {
	switch {
	case step.Do == plan.Withdraw:
		return r.Value == 0
	case step.Do == plan.Publish && shown != plan.ValueOf(step):
		return false
	}
	return r.Value == history.ValueDigest(shown)
}

// AsksOnline reports whether a lookup is to ask who is online. One for a pointer cannot.
func (s *Scribe) AsksOnline(step plan.Step) bool {
	if _, pointer := s.Plan.PointerOf(step.Key); pointer {
		return false
	}
	return s.Plan.Scenario.Load.Online && step.Do == plan.Lookup && !step.FollowUp
}

// OutcomeOf returns the outcome of a call that a node ended with err.
func OutcomeOf(err error) history.Outcome {
	switch {
	case err == nil:
		return history.OK
	case errors.Is(err, dht.ErrNotSaved):
		return history.NotSaved
	case errors.Is(err, dht.ErrNotFound):
		return history.NotFound
	case errors.Is(err, dht.ErrTimedOut):
		return history.TimedOut
	}
	return history.Broken
}
