package main

import (
	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway"
)

func joinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "join LINK", Short: "Give a running node new peers of its own network",
		Long: `Give a running node the peers in a link or a network file. Use it when the node
has lost touch with its community, as after the only reachable member has moved,
or when it has lost its store. It ends once one of those peers has answered. If
none does, it exits with 3, and the node goes on trying them.

A link to another network is refused. The node never expects fewer members than
it did, and takes none of the new peers for a founder. To join a network for the
first time, or to take up a raise, run "lanternway node LINK".`,
		Args: takes(cobra.ExactArgs(1)),
	}
	c := newClient(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		network, err := lanternway.LoadNetwork(args[0])
		if err != nil {
			return err
		}
		link, err := network.Link()
		if err != nil {
			return err
		}
		joined, err := c.Join(cmd.Context(), link)
		return c.print(joined, err, func() { results.println("in touch with", printable(network.Name)) })
	}
	return cmd
}
