package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/gateway/egress"
)

func confirmCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "confirm [PROGRAM ADDRESS...]",
		Short: "Let the node publish its address for a BitTorrent or IPFS program",
		Long: `Whatever the node publishes for a program shows every member the node's address.
So a program needs your word if this machine has ever had a VPN or another tunnel,
unless the node was started with --interface. It also does if the node cannot see
how it goes out, as in a container, or on macOS or Windows.

Without arguments, this lists the programs, and says why any is withheld.
With a program and the node's public addresses, it has that program published
for as long as the node is at those. If your address changes often, give "any".
That never covers leaving a VPN. A word that you give outside a VPN ends when
one next comes up.`,
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	c := newClient(cmd)
	undo := cmd.Flags().Bool("undo", false, "take back what you have confirmed for the program")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var list api.Programs
		var err error
		switch {
		case *undo && len(args) != 1:
			return usageError(cmd, errors.New("--undo takes one program"))
		case len(args) == 0:
			list, err = c.Programs(cmd.Context())
		default:
			list, err = c.Confirm(cmd.Context(), api.Confirmation{Program: args[0], Addresses: args[1:], Undo: *undo})
		}
		return c.print(list, err, func() { printPrograms(list.Programs) })
	}
	return cmd
}

func printPrograms(programs []egress.Program) {
	if len(programs) == 0 {
		results.println("No program has asked to be published.")
	}
	for _, p := range programs {
		results.printf("%s: %s, %s", printable(p.Name), count(p.Keys, "key"), p.Standing)
		if p.Confirmed {
			results.printf(" on your word")
		}
		if p.Confirmed && !p.Follows {
			results.printf(", until the node's address changes")
		}
		results.println()
		if p.Standing == egress.Withheld {
			results.printf("  %s.\n  To publish, %s.\n", printable(p.Reason), p.Fix)
		}
	}
}

// offerToConfirm says so if a client that has just been attached is withheld, and at a terminal asks for the user's
// word.
func (c *client) offerToConfirm(ctx context.Context, client string) error {
	list, err := c.Programs(ctx)
	if err != nil {
		return err
	}
	its := slices.DeleteFunc(list.Programs, func(p egress.Program) bool {
		return !strings.HasPrefix(p.Name, client) || p.Standing != egress.Withheld
	})
	status, err := c.Status(ctx)
	if err != nil || len(its) == 0 {
		return err
	}
	var ips []string
	for _, at := range status.Addresses {
		ips = append(ips, strings.Split(at, "/")[2])
	}
	for _, p := range slices.CompactFunc(its, func(a, b egress.Program) bool { return a.Name == b.Name }) {
		fmt.Fprintf(os.Stderr, "Nothing is published yet: %s.\n", printable(p.Reason))
		question := fmt.Sprintf("May every member see that its torrents are at %s?", strings.Join(ips, " and "))
		if len(ips) == 0 || !agrees(question) {
			fmt.Fprintf(os.Stderr, "It still gets peers. To publish, %s.\n", p.Fix)
			continue
		}
		if _, err := c.Confirm(ctx, api.Confirmation{Program: p.Name, Addresses: ips}); err != nil {
			return err
		}
		fmt.Fprintln(os.Stderr, "It is published for as long as the node is there.")
	}
	return nil
}

// agrees asks the user, if there is one at a terminal. Anything but a yes is a no.
func agrees(question string) bool {
	if !term.IsTerminal(int(os.Stdin.Fd())) {
		return false
	}
	fmt.Fprint(os.Stderr, question, " [y/N] ")
	answer, _ := bufio.NewReader(os.Stdin).ReadString('\n')
	return slices.Contains([]string{"y", "yes"}, strings.ToLower(strings.TrimSpace(answer)))
}
