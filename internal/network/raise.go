package network

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// A Raise asks more work of the members from some time on. It is no part of the network's ID, and
// applies only to those who would hold records: a key of the founding difficulty can always publish and look up.
type Raise struct {
	Difficulty uint8
	// From leaves the members time to get the new network file. Without it, the first to have
	// that file would list only each other.
	From time.Time
}

// DifficultyAt returns the difficulty that a member must meet at a given time.
func (r Rules) DifficultyAt(t time.Time) uint8 {
	difficulty := r.Puzzle.Difficulty
	for _, raise := range r.Raises {
		if !t.Before(raise.From) {
			difficulty = max(difficulty, raise.Difficulty)
		}
	}
	return difficulty
}

// FinalDifficulty returns the difficulty that a member must meet once every raise applies.
func (r Rules) FinalDifficulty() uint8 {
	difficulty := r.Puzzle.Difficulty
	for _, raise := range r.Raises {
		difficulty = max(difficulty, raise.Difficulty)
	}
	return difficulty
}

// MarshalText writes r as a network file has it.
func (r Raise) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%d from %s", r.Difficulty, r.From.UTC().Format(time.RFC3339)), nil
}

// UnmarshalText is the inverse of MarshalText.
func (r *Raise) UnmarshalText(text []byte) error {
	number, date, _ := strings.Cut(string(text), " from ")
	difficulty, badNumber := strconv.ParseUint(number, 10, 8)
	from, badDate := time.Parse(time.RFC3339, date)
	if badNumber != nil || badDate != nil {
		return errors.New(`expected a difficulty and a time, such as "22 from 2030-01-31T00:00:00Z"`)
	}
	*r = Raise{uint8(difficulty), from.UTC().Truncate(time.Second)}
	return nil
}
