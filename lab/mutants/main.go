// Command mutants tests the lab. It weakens the node in each of the ways in list.go, and fails unless a short simulated
// scenario catches every one. Run it from the root of the source tree, with "make mutants".
//
// Its arguments name the mutants to try; the default is all of them.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/lanternway/lanternway/lab/check"
)

func main() {
	seed := flag.Uint64("seed", 1, "run every scenario with seed `N`")
	out := flag.String("out", "out/mutants", "keep the programs, histories and reports in `DIR`")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	t := &trial{simulate: func(ctx context.Context, m mutant) (*check.Report, error) {
		return simulate(ctx, m, ".", filepath.Join(*out, m.name), *seed)
	}}
	err := tryAll(ctx, os.Stdout, t, flag.Args())
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "mutants:", err)
		os.Exit(1)
	}
}

// tryAll prints a line for each of the named mutants, and returns an error unless all were caught.
func tryAll(ctx context.Context, w io.Writer, t *trial, names []string) error {
	chosen, err := choose(names)
	if err != nil {
		return err
	}
	began, caught := time.Now(), 0
	for _, m := range chosen {
		start := time.Now()
		verdict, err := t.catch(ctx, m)
		switch {
		case ctx.Err() != nil:
			return errors.New("interrupted")
		case errors.Is(err, errSurvived):
			verdict = err.Error()
		case err != nil:
			verdict = "ERROR: " + err.Error()
		default:
			verdict, caught = "caught: "+verdict, caught+1
		}
		fmt.Fprintf(w, "%-20s %-14s %4.0f s  %s\n", m.name, m.scenario, time.Since(start).Seconds(), verdict)
	}
	fmt.Fprintf(w, "%d of %d caught in %v.\n", caught, len(chosen), time.Since(began).Round(time.Second))
	if caught < len(chosen) {
		return errors.New("not every mutant was caught; CONTRIBUTING.md says what to do")
	}
	return nil
}

func choose(names []string) (chosen []mutant, err error) {
	if len(names) == 0 {
		return mutants, nil
	}
	for _, name := range names {
		i := slices.IndexFunc(mutants, func(m mutant) bool { return m.name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no mutant %q in lab/mutants/list.go", name)
		}
		chosen = append(chosen, mutants[i])
	}
	return chosen, nil
}
