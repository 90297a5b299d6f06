package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/lanternway/lanternway/lab/check"
	"github.com/lanternway/lanternway/lab/scenario"
)

// scenarioFlags are those of every command that runs a scenario.
type scenarioFlags struct {
	out  string
	seed uint64
	set  []string
}

func (f *scenarioFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.out, "out", "", "write the history and the report into `DIR`")
	cmd.Flags().Uint64Var(&f.seed, "seed", 0, "use seed `N` instead of the scenario's")
	cmd.Flags().StringArrayVar(&f.set, "set", nil, "override a `key=value` of the scenario, as in network.nodes=500 or attack.0.share=0.3")
}

// read returns the scenario that the command line names, and the command that would run it again.
func (f *scenarioFlags) read(cmd *cobra.Command, args []string) (s *scenario.Scenario, replay string, err error) {
	switch {
	case len(args) != 1:
		return nil, "", errors.New("name one scenario file, such as scenarios/promise-1k.toml")
	case f.out == "":
		return nil, "", errors.New("say where the history and the report should go, with --out DIR")
	}
	if s, err = scenario.Read(args[0], f.set...); err != nil {
		return nil, "", err
	}
	if err := check.Validate(s); err != nil {
		return nil, "", err
	}
	if cmd.Flags().Changed("seed") {
		s.Seed = f.seed
	}
	replay = fmt.Sprintf("%s %s --seed %d", cmd.CommandPath(), quote(args[0]), s.Seed)
	for _, set := range f.set {
		replay += " --set " + quote(set)
	}
	return s, replay + " --out replay", nil
}

// quote protects a word from the shell.
func quote(word string) string {
	if !strings.ContainsAny(word, " \t\n'\"\\$`*?[]{}<>()|&;#~!") {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}

// showProgress returns a function that shows how much of a run's time has
// passed: as a bar on a terminal, and as a line each minute in a log.
func showProgress(w io.Writer, name string, details ...fmt.Stringer) func(done, total time.Duration) {
	if file, ok := w.(*os.File); ok && term.IsTerminal(int(file.Fd())) {
		const steps = 1000
		bar := progressbar.NewOptions(steps, progressbar.OptionSetWriter(w), progressbar.OptionSetDescription(name),
			progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionClearOnFinish())
		return func(done, total time.Duration) {
			_ = bar.Set(int(steps * float64(min(done, total)+1) / float64(total+1))) // A run does not stop for its terminal.
		}
	}
	start := time.Now()
	last := start
	return func(done, total time.Duration) {
		if time.Since(last) >= time.Minute {
			last = time.Now()
			took := last.Sub(start).Round(time.Second)
			parts := []string{fmt.Sprintf("%s: %v of %v after %v", name, done.Round(time.Second), total, took)}
			if done > total {
				parts = append(parts, "following up the last misses")
			}
			for _, detail := range details {
				parts = append(parts, detail.String())
			}
			_, _ = fmt.Fprintln(w, strings.Join(parts, "; "))
		}
	}
}
