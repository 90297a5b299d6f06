package env

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

var (
	start = time.Unix(1_800_000_000, 0)
	rules = network.Rules{MaxLifetime: time.Hour, Puzzle: identity.Puzzle{MemoryKiB: 8, Difficulty: 1}}
)

// mint returns a secret whose key has solved the puzzle, or one whose key has not.
func mint(worked bool) (identity.Secret, identity.ID) {
	for secret := (identity.Secret{}); ; secret[0]++ {
		if id, valid := rules.Puzzle.Try(secret.Key()); valid == worked {
			return secret, id
		}
	}
}

func newEnv() *Env {
	secret, self := mint(true)
	return New(start, rules, self, identity.NewKeyring(secret), [32]byte{}, nil)
}

func TestAnIDCountsOnlyWithWorkAndWhereThatPutIt(t *testing.T) {
	e := newEnv()
	_, idle := mint(false)
	moved := identity.ID{Key: e.Self.Key, Position: e.Self.Position + 1}
	// The lie comes first, so that a verdict which remembered it would shut the honest peer out.
	if e.HasWorked(moved) || !e.HasWorked(e.Self) || e.HasWorked(moved) || e.HasWorked(idle) {
		t.Error("a verdict is wrong")
	}
}

func TestAKeyCostsOnePuzzleWhetherItIsGoodOrBad(t *testing.T) {
	e := newEnv()
	_, idle := mint(false)
	for range 10 {
		e.HasWorked(e.Self)
		e.HasWorked(idle)
	}
	if e.Checks.Puzzles != 2 || e.Spent() != 2*puzzleTime {
		t.Errorf("%d puzzles were booked as %v", e.Checks.Puzzles, e.Spent())
	}
}

func TestARecordNeedsASignatureAndAnOwnerWhoHasWorked(t *testing.T) {
	good, _ := mint(true)
	idle, _ := mint(false)
	for _, c := range []struct {
		owner, signer identity.Secret
		want          error
	}{{good, good, nil}, {idle, idle, ErrBadWork}, {good, idle, record.ErrForged}} {
		e := newEnv()
		d := record.Draft{Key: record.ProvidersOf(nil), Owner: c.owner.Key(), Seq: record.SeqAt(start), Expires: start, Keep: start}
		r, _ := d.Sign(e.Network, identity.NewKeyring(c.signer))
		if err := e.VerifyRecord(r); !errors.Is(err, c.want) {
			t.Errorf("got %v, want %v", err, c.want)
		}
		if errors.Is(c.want, record.ErrForged) && e.Checks.Puzzles > 0 {
			t.Error("a forgery cost a puzzle")
		}
	}
}

func TestDrawGivesEveryItemTheSameChance(t *testing.T) {
	dice, drawn := rand.New(rand.NewPCG(1, 2)), [5]int{}
	for range 10_000 {
		for _, item := range Draw(dice, []int{0, 1, 2, 3, 4}, 2) {
			drawn[item]++
		}
	}
	for _, n := range drawn {
		if n < 3800 || n > 4200 {
			t.Fatalf("the items were drawn %v times", drawn)
		}
	}
	if got := Draw(dice, []int{7}, 3); len(got) != 1 {
		t.Errorf("drew %v from one item", got)
	}
}
