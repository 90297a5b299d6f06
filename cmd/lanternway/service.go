package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/host/service"
)

func serviceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "service install|uninstall", Short: "Have macOS or Windows keep a node running",
		RunE: func(cmd *cobra.Command, _ []string) error {
			return usageError(cmd, errors.New("say what to do with the service"))
		},
	}
	cmd.AddCommand(&cobra.Command{
		Use: "install LINK [-- NODE FLAGS]", Short: "Run a node now, and whenever the system starts",
		Long: `Run a node now, and whenever the system starts. LINK may also be a network file.
Flags after -- are for "lanternway node"; write any paths among them in full.
Run it again to change the link, the flags or the release.

On macOS the node runs as you, while you are logged in. On Windows it runs
under an account of its own, and installing it takes an administrator.`,
		Args: takes(cobra.MinimumNArgs(1)),
		RunE: func(cmd *cobra.Command, args []string) error { return installService(cmd, args[0], args[1:]) },
	}, &cobra.Command{
		Use: "uninstall", Short: "Stop and remove the service, and keep the node's identity and records",
		Args: takes(cobra.NoArgs),
		RunE: func(*cobra.Command, []string) error { return service.Uninstall() },
	})
	return cmd
}

// installService finds mistakes now, since later they would show only in a log.
func installService(cmd *cobra.Command, linkOrPath string, flags []string) error {
	network, err := lanternway.LoadNetwork(linkOrPath)
	if err != nil {
		return hintedError{err, networkHint}
	}
	link, err := network.Link()
	if err != nil {
		return err
	}
	node := nodeCommand()
	if err := errors.Join(node.ParseFlags(flags), cobra.NoArgs(node, node.Flags().Args())); err != nil {
		return usageError(cmd, err)
	}
	notes, err := service.Install(append([]string{"node", link}, flags...))
	if err == nil {
		fmt.Fprintf(os.Stderr, "%s\nIts first start mints an identity. \"lanternway status\" says how it is doing.\n", notes)
	}
	return err
}
