package main

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

func inviteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "invite", Short: "Print a link with which anyone can join this node's network",
		Long: `Print a link with which anyone can join, by running "lanternway node LINK".

It holds the network file, and the addresses of some members that have just
answered, this node among them if strangers can reach it. If none answers, it
has some that this node remembers. It holds no secret. It works for as long as
this node or a bootstrap peer answers. Without them it needs one of those
members, and a network that still has most of its present size.`,
		Args: takes(cobra.NoArgs), ValidArgsFunction: cobra.NoFileCompletions,
	}
	c := newClient(cmd)
	host := cmd.Flags().String("host", "", "the `NAME` or address at which others reach this node, with :PORT if that is not the one that it listens on")
	gateways := cmd.Flags().StringArray("gateway", nil,
		"the `URL` of a public gateway to add to the link, for readers whose UDP is blocked; may be repeated")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		invitation, err := c.Invite(cmd.Context(), *host)
		if errors.Is(err, lanternway.ErrInvalid) {
			err = hintedError{err, `if others can reach this machine, say where, as in "lanternway invite --host first.example.org"; if not, see "lanternway status"`}
		}
		if err == nil && len(*gateways) > 0 {
			invitation.Link, err = withGateways(invitation.Link, *gateways)
		}
		return c.print(invitation, err, func() {
			results.println(invitation.Link)
			if len(invitation.Peers) == 0 {
				fmt.Fprintln(os.Stderr, "lanternway: warning: no member has answered, so the link names only the network's bootstrap peers")
			} else if status, err := c.Status(cmd.Context()); err == nil {
				warnIfApart(status, invitation.Link)
			}
			for _, warning := range invitation.Warnings {
				fmt.Fprintln(os.Stderr, "lanternway: warning:", printable(warning))
			}
			fmt.Fprintln(os.Stderr, `To join, run "lanternway node LINK" with the line above.`)
			for _, peer := range invitation.Peers {
				fmt.Fprintln(os.Stderr, "  through", printable(peer))
			}
		})
	}
	return cmd
}

// warnIfApart says so if no other peer has borne out the addresses in a node's link.
func warnIfApart(status api.Status, link string) {
	isCutOff := slices.ContainsFunc(status.Diagnosis, func(f api.Finding) bool { return f.Code == "no-peers" })
	if status.Role == lanternway.Joining && !founds(status.Peer, link) {
		fmt.Fprintln(os.Stderr, "lanternway: warning: this node has not joined yet, so the link may not work; ask a member for one")
	} else if isCutOff {
		fmt.Fprintln(os.Stderr, "lanternway: warning: no peer answers at the moment, so the link's addresses are not confirmed")
	}
}

// founds reports whether the peer that has made a link knows of nobody else, and so has nobody to join.
func founds(peer lanternway.PeerKey, link string) bool {
	network, err := lanternway.LoadNetwork(link)
	another := func(c lanternway.Contact) bool { return c.Key != peer }
	return err == nil && network.Members <= 1 && !slices.ContainsFunc(slices.Concat(network.Peers, network.Bootstrap), another)
}

func withGateways(link string, gateways []string) (string, error) {
	network, err := lanternway.LoadNetwork(link)
	if err != nil {
		return "", err
	}
	for _, url := range gateways {
		if !slices.Contains(network.Gateways, url) {
			network.Gateways = append(network.Gateways, url)
		}
	}
	return network.Link()
}
