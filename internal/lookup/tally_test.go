package lookup

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

var (
	start = time.Unix(1<<30, 0)
	key   = record.ProvidersOf([]byte("holiday"))
)

const patience = 300 * time.Millisecond

type unsigned struct{ identity.Keyring }

func (unsigned) Sign([]byte) (s identity.Signature) { return s }

// version returns one owner's nth record under key.
func version(n int) record.Record {
	d := record.Draft{Key: key, Owner: identity.Key{1}, Seq: record.SeqAt(start) + uint64(n), Expires: start.Add(time.Hour), Keep: start.Add(time.Hour)}
	r, err := d.Sign(network.ID{}, unsigned{})
	if err != nil {
		panic(err)
	}
	return r
}

func newTally(forged ...record.Record) *Tally {
	return NewTally(Query{Key: key, Limit: wire.MaxLimit}, func(r record.Record) error {
		if len(forged) > 0 && r == forged[0] {
			return errors.New("bad signature")
		}
		return nil
	})
}

// lists returns the answer of a holder that says it has r, and sends the records shown.
func lists(r record.Record, shown ...record.Record) *wire.Answer {
	return &wire.Answer{Home: true, Whole: true, Page: []record.Version{r.Version()}, Records: shown}
}

// hear has a new peer answer the tally's first question.
func hear(t *Tally, a *wire.Answer) Outcome {
	outcome, _ := t.Heard(new(Candidate), t.Request(start, 0), a)
	return outcome
}

// settles checks that the tally has nothing more to ask or await, and that want is its page.
func settles(t *testing.T, tally *Tally, now time.Time, want record.Record) {
	t.Helper()
	if w, _ := tally.FollowUp(now, patience); w != nil || !tally.Deadline(now).IsZero() {
		t.Fatal("the page is not settled")
	}
	if page, _ := tally.Page(now); len(page) != 1 || page[0] != want {
		t.Fatalf("the page is %v, want %v", page, want)
	}
}

func TestOneHonestHolderOutweighsAnyNumberWhoReplay(t *testing.T) {
	tally, old, newest := newTally(), version(1), version(2)
	for range 9 {
		hear(tally, lists(old, old))
	}
	hear(tally, lists(newest, newest))
	if got := hear(tally, lists(old)); got != Stale {
		t.Errorf("a later replay counts as %v", got)
	}
	settles(t, tally, start, newest)
}

func TestAForgeryIsALieAndChangesNothing(t *testing.T) {
	real, forged := version(1), version(2)
	tally := newTally(forged)
	hear(tally, lists(real, real))
	if got := hear(tally, lists(forged, forged)); got != Lied {
		t.Errorf("a forgery counts as %v", got)
	}
	settles(t, tally, start, real)
}

func TestABareClaimCostsNoTime(t *testing.T) {
	tally, real := newTally(), version(1)
	hear(tally, lists(real, real))
	hear(tally, lists(version(2)))
	settles(t, tally, start, real)
}

func TestAClaimBesideARecordIsAskedForTwice(t *testing.T) {
	tally, real := newTally(), version(1)
	hear(tally, lists(version(2), real))
	now := start
	for range maxMissed {
		if w, _ := tally.FollowUp(now, patience); w == nil {
			t.Fatal("the claim was not followed up")
		}
		now = tally.Deadline(now)
	}
	settles(t, tally, now, real)
}

func TestAWitnessThatOnlyRepeatsItsClaimIsNotAskedAgain(t *testing.T) {
	tally, real := newTally(), version(1)
	hear(tally, lists(version(2), real))
	w, get := tally.FollowUp(start, patience)
	tally.Heard(w.Candidate, get, &wire.Answer{Whole: true, Others: []record.Version{version(2).Version()}, Records: []record.Record{real}})
	settles(t, tally, start, real)
}
