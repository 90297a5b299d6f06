package main

import (
	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway/lab/breakdown"
)

func breakdownCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "breakdown DIR...",
		Short: "Show where the time of a real run has gone",
		Long: "Show where the time of a real run has gone, as tables in Markdown.\n\n" +
			"Give every machine's folder. The stages of lookups need a run with --explain-every.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error { return breakdown.Write(cmd.OutOrStdout(), dirs...) },
	}
}
