package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/gateway/follow"
	"github.com/lanternway/lanternway/internal/usertext"
)

const blockHelp = `Leave an owner's records out of all that this node returns: to commands, to the
status page, and to BitTorrent and IPFS programs. That lasts across restarts,
until "lanternway unblock". No peer is told, and other members still find the
owner. PEERKEY is what "lanternway find" shows first. With none, list the blocked.

With --follow the node also blocks the owners on a moderator's list, and checks it
twice a minute. A list that cannot be read leaves the last one in force. A node
follows 8 lists at most, each of at most 10,000 owners and 1 MiB.

A moderator adds --publish LABEL, which makes this node's own blocks such a list.
Up to 11 owners fit in the pointer. A longer list needs --listen: the command then
keeps running, serves the list, and publishes each later change.`

func blockCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "block [PEERKEY...]", Short: "Leave an owner out of this node's answers", Long: blockHelp,
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	c, flags := newClient(cmd), cmd.Flags()
	list := flags.String("follow", "", "block the owners on the list at `PEERKEY/LABEL` too")
	following := flags.Bool("following", false, "show the lists that this node follows")
	m := newModerator(cmd, c)
	flags.StringVar(&m.listen, "listen", "", "with --publish, keep serving the list at this `ADDR`, such as :8080")
	cmd.MarkFlagsMutuallyExclusive("follow", "following", "publish")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		switch ctx, follows := cmd.Context(), flags.Changed("follow"); {
		case (follows || *following) && len(args) > 0:
			return usageError(cmd, errors.New("give peer keys or a list, and not both"))
		case m.listen != "" && m.label == "":
			return usageError(cmd, errors.New("--listen is for --publish"))
		case follows:
			return c.setFollowed(ctx, *list, true)
		case *following:
			return c.showFollowed(ctx)
		case len(args) > 0 || flags.Changed("publish"):
			return m.change(cmd, args, true)
		default:
			return c.showBlocked(ctx)
		}
	}
	return cmd
}

func unblockCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "unblock PEERKEY...", Short: "Return that owner's records again", ValidArgsFunction: cobra.NoFileCompletions,
	}
	c := newClient(cmd)
	list := cmd.Flags().String("follow", "", "stop following the list at `PEERKEY/LABEL`")
	m := newModerator(cmd, c)
	cmd.MarkFlagsMutuallyExclusive("follow", "publish")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if cmd.Flags().Changed("follow") {
			return takes(cobra.NoArgs)(cmd, args)
		}
		return takes(cobra.MinimumNArgs(1))(cmd, args)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) == 0 {
			return c.setFollowed(cmd.Context(), *list, false)
		}
		return m.change(cmd, args, false)
	}
	return cmd
}

func (c *client) showBlocked(ctx context.Context) error {
	blocked, err := c.Blocked(ctx)
	return c.print(blocked, err, func() {
		for _, owner := range blocked.Peers {
			results.println(owner)
		}
		if followed, _ := c.Followed(ctx); len(followed.Lists) > 0 {
			note(`the node also follows %s, which "lanternway block --following" shows`, count(len(followed.Lists), "list"))
		}
	})
}

// setBlocked changes nothing unless it can change all.
func (c *client) setBlocked(ctx context.Context, args []string, blocked bool) error {
	owners, err := parsePeerKeys(args)
	if err != nil || len(owners) == 0 {
		return err
	}
	reply, err := c.SetBlocked(ctx, owners, blocked)
	if err != nil {
		return c.print(nil, err, nil)
	}
	did := "unblocked"
	if blocked {
		did = "blocked"
	}
	for _, block := range reply.Blocks {
		if err := c.print(block, nil, func() { results.println(did, block.Peer) }); err != nil {
			return err
		}
		if block.Listed && !blocked {
			note(`%.8v is still left out, since a list that this node follows has it; see "lanternway block --following"`, block.Peer)
		}
	}
	return nil
}

func (c *client) setFollowed(ctx context.Context, text string, followed bool) error {
	name, err := follow.ParseName(usertext.Unwrap(text))
	if err != nil {
		return err
	}
	list, err := c.SetFollowed(ctx, name, followed)
	return c.print(list, err, func() {
		if followed {
			results.println("following", describeList(list))
		} else {
			results.println("not following", printable(name.String()))
		}
	})
}

func (c *client) showFollowed(ctx context.Context) error {
	followed, err := c.Followed(ctx)
	return c.print(followed, err, func() {
		for _, list := range followed.Lists {
			results.println(describeList(list))
		}
	})
}

func describeList(l api.FollowedList) string {
	state := "not read yet"
	if !l.Updated.IsZero() {
		state = fmt.Sprintf("%s, since %s", count(l.Count, "owner"), l.Updated.Local().Format(time.DateTime))
	}
	if l.Error != "" {
		state += "; the node keeps trying, but " + printable(l.Error)
	}
	return printable(l.Name.String()) + "  " + state
}
