package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway"
)

const forgetRisk = "Records that only a forgotten member has will not be found, or will come in an older version, " +
	"until it is heard again."

func forgetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "forget [PEERKEY...]", Short: "Stop waiting for a member that is gone for good",
		Long: `After it has been off, a node waits for the members who may have saved records
meanwhile, and does not say that a key has nothing. With no PEERKEY, list them.
With one, say that this member and its disk are gone for good. Whatever only
that member has saved is then not found. A member that answers is not forgotten.
Forgotten members no longer count among those who must answer for a save.

A node that has replaced the only member says "not found" again once it has
forgotten that one. A founder that has lost its store cannot name the members
that it had. With --anew it starts the community again, without their records.`,
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	c := newClient(cmd)
	anew := cmd.Flags().Bool("anew", false, "give up the records that this node has lost, and all the members who had them")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *anew {
			cmd.PrintErrln(forgetRisk)
			return c.startAnew(cmd.Context(), args)
		}
		if len(args) > 0 {
			cmd.PrintErrln(forgetRisk)
			return c.forget(cmd.Context(), args)
		}
		missing, err := c.Missing(cmd.Context())
		return c.print(missing, err, func() {
			for _, member := range missing.Peers {
				results.println(member)
			}
		})
	}
	return cmd
}

// forget changes nothing unless every argument is a key.
func (c *client) forget(ctx context.Context, args []string) error {
	members, err := parsePeerKeys(args)
	if err != nil {
		return err
	}
	for _, member := range members {
		reply, err := c.Forget(ctx, member)
		if err := c.print(reply, err, func() { results.println("forgot", member) }); err != nil {
			return err
		}
	}
	return nil
}

// startAnew also forgets the members that are named.
func (c *client) startAnew(ctx context.Context, args []string) error {
	if err := c.forget(ctx, args); err != nil {
		return err
	}
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	reply, err := c.Forget(ctx, status.Peer)
	return c.print(reply, err, func() { results.println("this node does not wait for any records that it has lost") })
}

func parsePeerKeys(args []string) (keys []lanternway.PeerKey, err error) {
	keys = make([]lanternway.PeerKey, len(args))
	for i, arg := range args {
		keys[i], err = lanternway.ParsePeerKey(arg)
		if err != nil {
			return nil, fmt.Errorf("%.80q: %w", arg, err)
		}
	}
	return keys, nil
}
