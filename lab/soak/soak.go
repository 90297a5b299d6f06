// Package soak looks for broken promises in networks that nobody thought of.
//
// A seed stands for a whole scenario: its size, links, load, attackers and
// accidents. Each one that ever failed is kept in testdata as a file, so that it
// stays a test however the drawing changes.
package soak

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/lanternway/lanternway/lab/check"
	"github.com/lanternway/lanternway/lab/scenario"
	"github.com/lanternway/lanternway/lab/sim"
)

// Try simulates the scenario file at path on one core, leaves its history in dir
// and judges it. A panic is an error, so that one seed does not end a soak.
func Try(ctx context.Context, path, dir string) (report *check.Report, err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("panic: %v\n%s", p, debug.Stack())
		}
	}()
	s, err := scenario.Read(path)
	if err != nil {
		return nil, err
	}
	o := sim.Options{Cores: 1, Replay: Replay(path), Progress: func(_, _ time.Duration) error { return ctx.Err() }}
	if err := sim.Run(s, dir, o); err != nil {
		return nil, err
	}
	return check.Judge(dir)
}

// A Cause is what is known of why a run failed.
type Cause string

// The causes. No protocol could have prevented the first two.
const (
	Stranded    Cause = "peers that never had a path to an honest one"
	CutOff      Cause = "peers that had lost their last path to an honest one"
	OnlyLiars   Cause = "attackers who answered while no honest holder could"
	Unexplained Cause = "unexplained"
)

// CauseOf returns the cause that accounts for all that went wrong in a run that failed.
func CauseOf(r *check.Report) Cause {
	rest := r.Violations
	rest.Denied -= r.OnlyLiars
	switch storm := r.Storm; {
	case r.OnlyLiars > 0 && rest == r.CutOff && storm == nil:
		return OnlyLiars
	case r.CutOff != r.Violations, storm == nil && r.Violations == check.Violations{}:
		return Unexplained
	case storm != nil && 2*storm.CutOff <= storm.Calls.Count:
		return Unexplained // A run is called off when most calls fail. Here it was not for want of a path.
	case storm == nil && r.Stranded == r.Violations:
		return Stranded
	}
	return CutOff
}

// Replay returns the command that runs the scenario file at path again.
func Replay(path string) string { return fmt.Sprintf("lanternway-lab sim %s --out replay", path) }

// Write draws a seed's scenario into the folder dir, and returns the file's path.
func Write(seed uint64, dir string) (string, error) {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return "", err
	}
	path := filepath.Join(dir, fmt.Sprintf("soak-%d.toml", seed))
	return path, os.WriteFile(path, []byte(Draw(seed)), 0o600)
}
