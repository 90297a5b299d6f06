package env

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/testseed"
)

// A machine has a disk and a clock that may be wrong, and knows the true time only so that a test can judge it.
type machine struct {
	*Env
	truth time.Time
	wrong time.Duration
	disk  string
}

func newMachine() *machine {
	m := &machine{truth: time.Unix(1_800_000_000, 0)}
	m.Env = New(m.truth, network.Rules{}, identity.ID{}, nil, [32]byte{}, nil)
	return m
}

// restart cuts the power for a while, after which the clock is wrong by so much.
func (m *machine) restart(off, wrong time.Duration) {
	m.truth, m.wrong = m.truth.Add(off), wrong
	m.Env = New(m.truth.Add(wrong), network.Rules{}, identity.ID{}, nil, [32]byte{}, nil)
	m.RestoreUptime(m.disk)
}

// run lets d pass, in touch with other peers.
func (m *machine) run(d time.Duration) {
	for ; d > 0; d -= time.Minute {
		m.truth = m.truth.Add(time.Minute)
		m.Advance(time.Minute)
		if m.NoteClock() {
			m.disk = m.SavedUptime()
		}
	}
}

func TestNothingIsOutlivedBeforeItsTrueEndWhateverTheClockDoes(t *testing.T) {
	type held struct{ issued, until time.Time }
	for seed := range uint64(20) {
		dice, m := rand.New(rand.NewPCG(testseed.Mix(seed), 0)), newMachine()
		upTo := func(most time.Duration) time.Duration { return time.Duration(dice.Int64N(int64(most))) }
		var all []held
		erased := 0
		for range 300 {
			m.run(1 + upTo(3*time.Hour))
			if m.wrong == 0 {
				issued := m.truth.Add(network.Skew - upTo(time.Hour))
				all = append(all, held{issued, issued.Add(upTo(48 * time.Hour))})
			}
			wrong := []time.Duration{0, 0, upTo(100 * time.Hour), -upTo(100 * time.Hour)}
			m.restart(upTo(20*time.Minute), wrong[dice.IntN(len(wrong))])
			m.run(upTo(time.Hour))
			kept := all[:0]
			for _, h := range all {
				switch {
				case !m.Outlived(h.issued, h.until):
					kept = append(kept, h)
				case m.truth.Before(h.until):
					t.Fatalf("with seed %d something is erased %v early", seed, h.until.Sub(m.truth))
				default:
					erased++
				}
			}
			all = kept
		}
		if erased < 100 {
			t.Errorf("with seed %d only %d were ever erased", seed, erased)
		}
	}
}

func TestAMachineThatIsOffEveryNightErasesWhatItHasRunThrough(t *testing.T) {
	m := newMachine()
	for range 400 {
		m.restart(16*time.Hour, 0)
		morning := m.truth
		m.run(8 * time.Hour)
		if !m.Outlived(morning, morning.Add(7*time.Hour)) {
			t.Fatal("it keeps what has come and expired on one day")
		}
	}
	// It takes six days to run for two.
	if lag := m.truth.Sub(m.ProvenNow(48 * time.Hour)); lag > 7*16*time.Hour || len(m.disk) > 1000 {
		t.Errorf("it erases %v late, and has %d bytes of notes", lag, len(m.disk))
	}
}

func TestAFolderWithoutNotesLosesNothingToAFastClock(t *testing.T) {
	m := newMachine()
	issued := m.truth
	m.restart(0, 72*time.Hour)
	if m.run(time.Hour); m.Outlived(issued, issued.Add(time.Hour)) {
		t.Error("a record is erased that may have been taken just before the upgrade")
	}
	if m.run(takenEarly); !m.Outlived(issued, issued.Add(time.Hour)) {
		t.Error("a record is kept that has surely expired")
	}
}
