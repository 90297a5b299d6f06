package ladder

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternway/lanternway/internal/record"
)

// write returns the clean homes that a writer reaches, and whether that was enough.
func write(crowded map[record.Home]bool) (written map[record.Home]bool, tried int, saved bool) {
	w, written := NewWriter(), map[record.Home]bool{}
	for home, ok := w.Next(); ok; home, ok = w.Next() {
		written[home], tried = !crowded[home], tried+1
		w.Wrote(home, Writing{Saved: true, Crowded: crowded[home]})
	}
	return written, tried, w.Saved()
}

// read samples the ladder with several homes out at once, which end in any order.
func read(rand *rand.Rand, find func(record.Home) Finding) (r *Reader, sampled []record.Home) {
	r = NewReader(rand)
	for out := []record.Home(nil); !r.Done(); {
		for home, ok := r.Next(); ok; home, ok = r.Next() {
			out = append(out, home)
		}
		i := rand.IntN(len(out))
		r.Found(out[i], find(out[i]))
		sampled, out = append(sampled, out[i]), append(out[:i], out[i+1:]...)
	}
	return r, sampled
}

func TestLevelsFollowEachOther(t *testing.T) {
	for home, want := range map[record.Home]int{0: 0, 1: 1, 4: 1, 5: 2, 20: 2, 21: 3, 84: 3, 85: 4, 340: 4, 341: 5, 65535: 5} {
		if got := LevelOf(home); got != want {
			t.Errorf("home %d is on level %d, not %d", home, got, want)
		}
	}
}

func TestAWriterClimbsOnlyAsFarAsTheCrowd(t *testing.T) {
	for _, c := range []struct {
		crowded, tried int
		saved          bool
	}{{0, 4, true}, {1, 4, true}, {2, 20, true}, {8, 20, true}, {9, 84, true}, {37, 340, true}, {308, 340, true}, {309, 340, false}} {
		crowded := map[record.Home]bool{}
		for i := range c.crowded {
			crowded[record.Home(1+i)] = true
		}
		if _, tried, saved := write(crowded); tried != c.tried || saved != c.saved {
			t.Errorf("with the first %d homes crowded, it tried %d, and saved is %v", c.crowded, tried, saved)
		}
	}
}

// An earlier crowd, or an attacker, may have left old versions anywhere above.
func TestAReaderMeetsTheNewestVersion(t *testing.T) {
	rand := rand.New(rand.NewPCG(1, 1))
	for trial := range 20_000 {
		crowded := map[record.Home]bool{}
		for level := 1; level <= Levels; level++ {
			share := rand.Float64() * 0.8
			for i := range Size(level) {
				crowded[First(level)+record.Home(i)] = rand.Float64() < share
			}
		}
		written, _, _ := write(crowded)
		r, sampled := read(rand, func(home record.Home) Finding {
			if crowded[home] {
				return Spoiled
			}
			return Holds
		})
		fresh := false
		for _, home := range sampled {
			fresh = fresh || written[home]
		}
		if !fresh || !r.Holds() {
			t.Fatalf("trial %d sampled %v, and none has the newest version", trial, sampled)
		}
	}
}

func TestAFalseAlarmCostsTwoHomes(t *testing.T) {
	r, sampled := read(rand.New(rand.NewPCG(1, 1)), func(record.Home) Finding { return Empty })
	if !r.Empty() || len(sampled) != 2 {
		t.Errorf("it sampled %v, and empty is %v", sampled, r.Empty())
	}
}

func TestALadderThatCannotBeReadIsNotEmpty(t *testing.T) {
	if r, _ := read(rand.New(rand.NewPCG(1, 1)), func(record.Home) Finding { return Spoiled }); r.Empty() || r.Holds() {
		t.Error("it came to a conclusion")
	}
}

func TestFailuresWithoutACrowdDriveNobodyHigher(t *testing.T) {
	w, written := NewWriter(), 0
	for home, ok := w.Next(); ok; home, ok = w.Next() {
		w.Wrote(home, Writing{})
		written++
	}
	if written != Size(1) || w.Saved() {
		t.Errorf("%d homes were tried; saved: %v", written, w.Saved())
	}
}
