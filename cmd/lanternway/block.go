package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway"
)

func blockCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "block [PEERKEY...]", Short: "Leave an owner out of this node's answers",
		Long: `Leave an owner's records out of all that this node returns: to commands, to the
status page, and to BitTorrent and IPFS programs. That lasts across restarts,
until "lanternway unblock". No peer is told, and other members still find the
owner. PEERKEY is what "lanternway find" shows first. With none, list the blocked.`,
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	c := newClient(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) > 0 {
			return c.setBlocked(cmd.Context(), args, true)
		}
		blocked, err := c.Blocked(cmd.Context())
		return c.print(blocked, err, func() {
			for _, owner := range blocked.Peers {
				results.println(owner)
			}
		})
	}
	return cmd
}

func unblockCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "unblock PEERKEY...", Short: "Return that owner's records again",
		Args: takes(cobra.MinimumNArgs(1)), ValidArgsFunction: cobra.NoFileCompletions,
	}
	c := newClient(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error { return c.setBlocked(cmd.Context(), args, false) }
	return cmd
}

// setBlocked changes nothing unless every argument is a key.
func (c *client) setBlocked(ctx context.Context, args []string, blocked bool) (err error) {
	owners := make([]lanternway.PeerKey, len(args))
	for i, arg := range args {
		owners[i], err = lanternway.ParsePeerKey(arg)
		if err != nil {
			return fmt.Errorf("%.80q: %w", arg, err)
		}
	}
	did := "unblocked"
	if blocked {
		did = "blocked"
	}
	for _, owner := range owners {
		reply, err := c.SetBlocked(ctx, owner, blocked)
		if err := c.print(reply, err, func() { results.println(did, owner) }); err != nil {
			return err
		}
	}
	return nil
}
