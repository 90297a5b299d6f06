package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/trace"
)

func pickCommand() *cobra.Command {
	var data, out string
	cmd := &cobra.Command{
		Use:   "pick WRONG --data DIR --out DIR",
		Short: "On a machine of a real run, copy out what its wrong lookups said of themselves",
		Long:  "Copy out what this machine's wrong lookups said of themselves. WRONG is the wrong.jsonl that check wrote.",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			wrong, err := trace.ReadWrong(args[0])
			if err != nil {
				return err
			}
			return pick(cmd.OutOrStdout(), wrong, data, out)
		},
	}
	cmd.Flags().StringVar(&data, "data", "", "the `DIR` that run was given as --data")
	cmd.Flags().StringVar(&out, "out", "", "write the accounts into `DIR`")
	_, _ = cmd.MarkFlagRequired("data"), cmd.MarkFlagRequired("out")
	return cmd
}

func traceCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "trace WRONG DIR...",
		Short: "Show each wrong result of a real run, whom its reader asked, and those peers' logs",
		Long: "Write trace.txt beside WRONG, which is the wrong.jsonl that check wrote. It shows each wrong result, whom its\n" +
			"reader asked, and those peers' logs. Give the folders that run and pick wrote on every machine.",
		Args: cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			wrong, err := trace.ReadWrong(args[0])
			if err != nil {
				return err
			}
			return writeTrace(cmd.OutOrStdout(), wrong, filepath.Dir(args[0]), args[1:]...)
		},
	}
}

// traceHere picks and traces the wrong results of a run on one machine, if it had any.
func traceHere(stdout io.Writer, data, out string) error {
	wrong, err := trace.ReadWrong(filepath.Join(out, trace.WrongName))
	if len(wrong) == 0 {
		return ignoreMissing(err)
	}
	if err := pick(stdout, wrong, data, out); err != nil {
		return err
	}
	return writeTrace(stdout, wrong, out, out)
}

// ignoreMissing leaves it to the checker to say why it wrote no list.
func ignoreMissing(err error) error {
	if os.IsNotExist(err) {
		return nil
	}
	return err
}

func pick(stdout io.Writer, wrong []history.Wrong, data, out string) error {
	picked, left, err := trace.Pick(wrong, data, out)
	if err == nil {
		_, err = fmt.Fprintf(stdout, "Picked the accounts of %d lookups, and left out %d.\n", picked, left)
	}
	return err
}

func writeTrace(stdout io.Writer, wrong []history.Wrong, out string, dirs ...string) error {
	text, err := trace.Text(wrong, dirs...)
	if err != nil {
		return err
	}
	path := filepath.Join(out, trace.TextName)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		return err
	}
	_, err = fmt.Fprintf(stdout, "Trace of %d wrong results: %s\n", len(wrong), path)
	return err
}
