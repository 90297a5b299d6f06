package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/files"
)

func networkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "network new|raise",
		Short: "Found a community, or make its identities cost more",
		RunE: func(cmd *cobra.Command, _ []string) error {
			return usageError(cmd, errors.New("say what to do with a network"))
		},
	}
	cmd.AddCommand(networkNewCommand(), networkRaiseCommand())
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
			results.println(path)
			fmt.Fprintf(os.Stderr, `Founded %q. Next:
  1. On a machine that others can reach, run: lanternway node --network %q
  2. There, run "lanternway invite", and give the link that it prints to the members.
Records are saved once 8 nodes that others can reach have joined.
`, network.Name, path)
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVarP(&out, "out", "o", "", "the `FILE` to write (default NAME.toml)")
	flags.Uint8Var(&network.Puzzle.Difficulty, "difficulty", network.Puzzle.Difficulty, "each step of `N` doubles the work that an identity costs")
	flags.StringArrayVar(&network.Gateways, "gateway", nil,
		"the `URL` of a public gateway, for readers whose UDP is blocked; may be repeated")
	flags.BoolVar(&network.Private, "private", false, "for a LAN or a VPN: allow private addresses, and any number of peers in a subnet")
	return cmd
}

func networkRaiseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "raise FILE DIFFICULTY",
		Short: "Make membership cost more work, without founding another network",
		Long: `Write a higher difficulty into a network file, to apply after some time. Each
step doubles the work. Then hand the file out, or start your node with it and
hand out a new link.

A node that starts with it adds the work to its identity, and keeps its key and
its records. One that has not by the date can still publish and look up, but no
longer holds records for those who have. That begins half a day before the date.`,
		Args: takes(cobra.ExactArgs(2)),
	}
	in := cmd.Flags().Duration("in", 14*24*time.Hour, "how long the members have to get the new file")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		path, from := args[0], time.Now().Add(*in)
		difficulty, err := strconv.ParseUint(args[1], 10, 8)
		if err != nil || files.IsLink(path) {
			return usageError(cmd, errors.New("give a network file and a number; a node's data folder has its network.toml"))
		}
		network, err := lanternway.LoadNetwork(path)
		if err != nil {
			return err
		}
		if err := network.Raise(uint8(difficulty), from); err != nil {
			return err
		}
		if err := network.Write(path); err != nil {
			return err
		}
		results.println(path)
		fmt.Fprintf(os.Stderr, `Members of %q need difficulty %d from %s. Next:
  1. Start your node again with: lanternway node --network %q
  2. Give the members that file, or what "lanternway invite" then prints.
`, network.Name, difficulty, localTime(from), path)
		return nil
	}
	return cmd
}
