package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

func listCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "list", Short: "List what this node provides",
		Long: `List what this node provides, in order of name. Each line has a key, whether it
is saved, and the name that it was provided or attached under.`,
		Args: takes(cobra.NoArgs), ValidArgsFunction: cobra.NoFileCompletions,
	}
	c := newClient(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		for cursor := ""; ; {
			page, err := c.Library(cmd.Context(), cursor)
			if err := c.print(page, err, func() { printLibrary(page) }); err != nil || page.Next == "" {
				return err
			}
			cursor = page.Next
		}
	}
	return cmd
}

func printLibrary(page api.Published) {
	for _, p := range page.Publications {
		if p.ForVisitors {
			p.Name = strings.TrimSpace(p.Name + " (visitors of the public tracker)")
		}
		results.println(strings.TrimSpace(fmt.Sprintf("%-64v  %-7s  %s", p.Key, savedOrNot(p.Saved), printable(p.Name))))
	}
	if page.Next == "" {
		fmt.Fprintln(os.Stderr, count(page.Total, "key"))
	}
}

func savedOrNot(saved bool) string {
	if saved {
		return "saved"
	}
	return "unsaved"
}

// setNames only warns of a failure, and leaves a missing node for the next call to report.
func (c *client) setNames(ctx context.Context, names map[lanternway.Key]string) {
	if err := c.SetNames(ctx, names); err != nil && ctx.Err() == nil && !errors.Is(err, api.ErrNoNode) {
		fmt.Fprintln(os.Stderr, "lanternway: warning: the node has not kept a name:", err)
	}
}
