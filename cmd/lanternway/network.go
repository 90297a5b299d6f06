package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway"
)

func networkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "network new NAME",
		Short: "Found a community",
		RunE: func(cmd *cobra.Command, _ []string) error {
			return usageError(cmd, errors.New("say what to do with a network"))
		},
	}
	cmd.AddCommand(networkNewCommand())
	return cmd
}

func networkNewCommand() *cobra.Command {
	var (
		network = lanternway.NewNetwork("")
		out     string
	)
	cmd := &cobra.Command{
		Use:   "new NAME",
		Short: "Write the network file that a new community's members share",
		Args:  takes(cobra.ExactArgs(1)),
		RunE: func(_ *cobra.Command, args []string) error {
			if network.Name = args[0]; network.Private {
				network.SubnetLimit = 0
			}
			path := cmp.Or(out, strings.ReplaceAll(network.Name, "/", "-")+".toml")
			if _, err := os.Lstat(path); err == nil {
				return hintedError{fmt.Errorf("%s exists already", path), "a new file would be another network; choose another name, or a path with --out"}
			}
			if err := network.Write(path); err != nil {
				return err
			}
			fmt.Println(path)
			fmt.Fprintf(os.Stderr, `Founded %q. Next:
  1. On a machine that others can reach, run: lanternway node --network %q
  2. Add that node to the file's bootstrap list as "KEY@host:7500". "lanternway status" shows its key.
  3. Give the file to the members. Records are saved once 8 nodes have joined.
`, network.Name, path)
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVarP(&out, "out", "o", "", "the `FILE` to write (default NAME.toml)")
	flags.Uint8Var(&network.Puzzle.Difficulty, "difficulty", network.Puzzle.Difficulty, "each step of `N` doubles the work that an identity costs")
	flags.BoolVar(&network.Private, "private", false, "for a LAN or a VPN: allow private addresses, and any number of peers in a subnet")
	return cmd
}
