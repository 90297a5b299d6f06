//go:build !linux

package main

import (
	"errors"

	"github.com/spf13/cobra"
)

func runCommand() *cobra.Command {
	return &cobra.Command{
		Use:                "run SCENARIO --out DIR",
		Short:              "Run a scenario on real processes (Linux only)",
		DisableFlagParsing: true,
		RunE: func(*cobra.Command, []string) error {
			return errors.New("a real run needs the Linux firewall; use lanternway-lab sim here")
		},
	}
}

func mintCommand() *cobra.Command {
	cmd := runCommand()
	cmd.Use, cmd.Short = "mint SCENARIO --out DIR", "Mint an eclipse's IDs for a real run (Linux only)"
	return cmd
}
