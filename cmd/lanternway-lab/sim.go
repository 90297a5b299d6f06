package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway/lab/plan"
	"github.com/lanternway/lanternway/lab/scenario"
	"github.com/lanternway/lanternway/lab/sim"
	"github.com/lanternway/lanternway/lab/sim/heap"
)

type simFlags struct {
	scenarioFlags
	cores, explain int
	explainKeys    []int32
	profile        bool
}

func simCommand() *cobra.Command {
	var f simFlags
	cmd := &cobra.Command{
		Use:   "sim SCENARIO --out DIR",
		Short: "Run a scenario in virtual time, and judge it",
		Long: "Run a scenario in virtual time, on the node's own protocol code, and judge it.\n\n" +
			"One seed gives one history, byte for byte, on any number of cores.",
		RunE: func(cmd *cobra.Command, args []string) error {
			s, replay, err := f.read(cmd, args)
			if err != nil {
				return err
			}
			err = f.simulate(cmd, s, replay)
			if err != nil && !errors.Is(err, sim.ErrCutShort) {
				return err
			}
			verdict := judge(cmd.OutOrStdout(), f.out, f.out)
			if errors.Is(verdict, errFailed) {
				return cmp.Or(err, verdict) // A part of a run has a report, but no verdict.
			}
			return errors.Join(err, verdict)
		},
	}
	f.addTo(cmd)
	cmd.Flags().IntVar(&f.cores, "cores", 0, "use at most `N` cores (default: all)")
	cmd.Flags().IntVar(&f.explain, "explain", 0, "write explain.txt, about the first `N` lookups that missed and the N slowest")
	cmd.Flags().Int32SliceVar(&f.explainKeys, "explain-key", nil, "write explain.txt, about every lookup of the keys numbered `N`")
	cmd.Flags().BoolVar(&f.profile, "profile", false, "write cpu.pprof and heap.pprof")
	return cmd
}

func (f *simFlags) simulate(cmd *cobra.Command, s *scenario.Scenario, replay string) error {
	if f.cores > 0 {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(f.cores))
	}
	var explanations, cpuProfile, heapProfile bytes.Buffer
	o := sim.Options{Replay: replay, Commit: commit(cmd.Context()), Explanations: &explanations, Explain: f.explain}
	for _, key := range f.explainKeys {
		o.ExplainKeys = append(o.ExplainKeys, plan.KeyID(key))
	}
	keeper := heap.NewKeeper(heap.Tune(s.Network.Nodes))
	show := showProgress(cmd.ErrOrStderr(), s.Name, keeper)
	o.Progress = func(done, total time.Duration) error {
		show(done, total)
		err := keeper.Check()
		if cmd.Context().Err() != nil {
			err = fmt.Errorf("interrupted after %v of %v", done.Round(time.Second), total)
		}
		ending := done >= total || err != nil
		if f.profile && heapProfile.Len() == 0 && ending {
			runtime.GC()
			err = cmp.Or(err, pprof.WriteHeapProfile(&heapProfile))
		}
		return err
	}
	if f.profile {
		if err := pprof.StartCPUProfile(&cpuProfile); err != nil {
			return err
		}
	}
	err := sim.Run(s, f.out, o)
	pprof.StopCPUProfile()
	keeper.Release()

	files := map[string][]byte{"explain.txt": explanations.Bytes(), "cpu.pprof": cpuProfile.Bytes(), "heap.pprof": heapProfile.Bytes()}
	for name, content := range files {
		if len(content) > 0 {
			err = errors.Join(err, os.WriteFile(filepath.Join(f.out, name), content, 0o600))
		}
	}
	return err
}
