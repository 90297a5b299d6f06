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
