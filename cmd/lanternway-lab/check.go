package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway/lab/check"
	"github.com/lanternway/lanternway/lab/report"
	"github.com/lanternway/lanternway/lab/trace"
)

// errFailed needs no printing, since the summary has said why.
var errFailed = errors.New("the run failed")

func checkCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "check DIR...",
		Short: "Judge the history of a run, and write its report",
		Long: "Judge the history of a run, and write report.json and report.html.\n\n" +
			"For a run on several machines, give every machine's folder.",
		RunE: func(cmd *cobra.Command, dirs []string) error {
			if len(dirs) == 0 {
				return errors.New("say which run to check: the folder that sim or run was given as --out")
			}
			return judge(cmd.OutOrStdout(), cmp.Or(out, dirs[0]), dirs...)
		},
	}
	cmd.Flags().StringVar(&out, "out", "", "write the report into `DIR` (default: the first one given)")
	return cmd
}

// judge checks the histories in dirs, writes the report into the folder out, and prints its summary. Every command
// ends with it.
func judge(stdout io.Writer, out string, dirs ...string) error {
	r, err := check.Judge(dirs...)
	if err != nil {
		return err
	}
	if _, err := io.WriteString(stdout, report.Summary(r)); err != nil {
		return err
	}
	if err := report.Write(out, r); err != nil {
		return err
	}
	if err := trace.WriteWrong(out, r.Wrong); err != nil {
		return err
	}
	if _, err := fmt.Fprintln(stdout, "Report:", filepath.Join(out, report.HTMLName)); err != nil {
		return err
	}
	if !r.Passed {
		return errFailed
	}
	return nil
}
