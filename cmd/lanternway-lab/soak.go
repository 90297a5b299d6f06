package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway/lab/check"
	"github.com/lanternway/lanternway/lab/report"
	"github.com/lanternway/lanternway/lab/soak"
)

// A soaking is one run of the soak command.
type soaking struct {
	cmd          *cobra.Command
	out          string
	first, seeds uint64
	cores, most  int
	each         bool

	mu           sync.Mutex
	done, failed int
	causes       map[soak.Cause]int
	// right counts the calm lookups that succeeded, and saved the publishes.
	calm, right, publishes, saved float64
}

func soakCommand() *cobra.Command {
	s := &soaking{causes: map[soak.Cause]int{}}
	s.cmd = &cobra.Command{
		Use:   "soak --out DIR",
		Short: "Simulate many networks that are drawn at random, and judge each",
		Long: "Draw a network, its load, attackers and accidents from each of many seeds, simulate it, and judge it.\n\n" +
			"A seed that fails leaves its scenario, history and report in a folder of its own.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return s.run(cmd.Context()) },
	}
	s.cmd.Flags().StringVar(&s.out, "out", "", "keep the runs that fail in `DIR`")
	s.cmd.Flags().Uint64Var(&s.first, "first", 1, "start with seed `N`")
	s.cmd.Flags().Uint64Var(&s.seeds, "seeds", 1000, "try `N` seeds")
	s.cmd.Flags().IntVar(&s.cores, "cores", 0, "use at most `N` cores (default: all)")
	s.cmd.Flags().IntVar(&s.most, "max-nodes", 0, "pass over the seeds with more than `N` peers, which take most of the time")
	s.cmd.Flags().BoolVar(&s.each, "each", false, "print the figures of each seed, to compare two builds by")
	return s.cmd
}

func (s *soaking) run(ctx context.Context) error {
	if s.out == "" {
		return errors.New("say where the runs that fail should go, with --out DIR")
	}
	cores := cmp.Or(s.cores, runtime.GOMAXPROCS(0))
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
	defer debug.SetGCPercent(debug.SetGCPercent(400)) // The networks are small, and make much garbage.

	var taken atomic.Uint64
	var workers sync.WaitGroup
	errs := make([]error, cores)
	for i := range errs {
		workers.Go(func() {
			for n := taken.Add(1); n <= s.seeds && errs[i] == nil; n = taken.Add(1) {
				errs[i] = s.try(ctx, s.first+n-1)
			}
		})
	}
	workers.Wait()

	s.print("%d seeds, %d failed. In calm times %.3f%% of %.0f lookups succeeded. At all times %.2f%% of %.0f publishes were saved.\n",
		s.done, s.failed, 100*s.right/max(s.calm, 1), s.calm, 100*s.saved/max(s.publishes, 1), s.publishes)
	for _, cause := range slices.Sorted(maps.Keys(s.causes)) {
		s.print("    %d failed: %s\n", s.causes[cause], cause)
	}
	if err := cmp.Or(errs...); err != nil || s.failed == 0 {
		return err
	}
	return errFailed
}

// try runs one seed. Its error is the soak's own, and not the seed's.
func (s *soaking) try(ctx context.Context, seed uint64) error {
	if s.most > 0 && soak.Nodes(seed) > s.most {
		return nil
	}
	dir := filepath.Join(s.out, strconv.FormatUint(seed, 10))
	path, err := soak.Write(seed, dir)
	if err != nil {
		return err
	}
	r, err := soak.Try(ctx, path, dir)
	if ctx.Err() != nil {
		return errors.Join(ctx.Err(), os.RemoveAll(dir))
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	s.done++
	if err != nil {
		s.failed++
		s.causes[soak.Unexplained]++
		s.print("seed %d could not be judged: %v\n    %s\n", seed, err, soak.Replay(path))
		return nil
	}
	s.count(r)
	if s.each {
		s.print("seed %d: %d lookups, %.4f succeeded, %.4f within 5 s, %.4f shown within 5 s; %d absent, %.4f answered; %d publishes, %.4f saved\n",
			seed, r.Lookups.Count, r.Lookups.Success, r.Lookups.Within5s, r.Lookups.ShownWithin5s,
			r.Absent.Count, r.Absent.Success, r.Publishes.Count, r.Publishes.Saved)
	}
	if r.Passed {
		return os.RemoveAll(dir)
	}
	s.failed++
	cause := soak.CauseOf(r)
	s.causes[cause]++
	s.print("seed %d FAILED, with %d peers: %+v, storm: %v (%s)\n    %s\n",
		seed, r.Nodes, r.Violations, r.Storm != nil, cause, soak.Replay(path))
	return report.Write(dir, r)
}

func (s *soaking) count(r *check.Report) {
	calm, publishes := float64(r.Calm.Count), float64(r.Publishes.Count)
	s.calm, s.right = s.calm+calm, s.right+calm*r.Calm.Success
	s.publishes, s.saved = s.publishes+publishes, s.saved+publishes*r.Publishes.Saved
	if s.done%100 == 0 {
		s.cmd.PrintErrf("%d of %d seeds\n", s.done, s.seeds)
	}
}

func (s *soaking) print(format string, args ...any) {
	_, _ = fmt.Fprintf(s.cmd.OutOrStdout(), format, args...) // The exit code tells, if this cannot.
}
