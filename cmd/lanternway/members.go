package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

// releasesShown is how many releases the summary names. Members can make up any number.
const releasesShown = 5

func membersCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "members", Short: "List the members that this node knows",
		Long: `List the members that this node knows: each one's key, when it was last heard,
its release, and its addresses. Each is asked now, and the release is its own word.

Members behind routers are known only to the nodes that can be reached. Beyond
about 10,000 members a node knows a part of them.`,
		Args: takes(cobra.NoArgs), ValidArgsFunction: cobra.NoFileCompletions,
	}
	c := newClient(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		status, err := c.Status(cmd.Context()) // Its clock dates the list.
		if err != nil {
			return c.print(nil, err, nil)
		}
		ahead := time.Until(status.Time)
		var all api.Members
		for first := true; first || all.Next != ""; first = false {
			page, err := c.Members(cmd.Context(), lanternway.MaxLimit, all.Next)
			if err != nil {
				return c.print(nil, err, nil)
			}
			all.Members, all.Next = append(all.Members, page.Members...), page.Next
			if !c.json {
				printMembers(page.Members, time.Now().Add(ahead))
			}
		}
		all.Total = len(all.Members)
		return c.print(all, nil, func() { fmt.Fprintln(os.Stderr, summaryOf(all.Members)) })
	}
	return cmd
}

func printMembers(members []api.Member, now time.Time) {
	for _, m := range members {
		heard := "never heard"
		switch {
		case m.Self:
			heard = "this node"
		case m.Answers:
			heard = "answers"
		case !m.LastHeard.IsZero():
			heard = fmt.Sprint("heard ", max(now.Sub(m.LastHeard), 0).Round(time.Second), " ago")
		}
		where := strings.Join(m.Addresses, " ")
		if where == "" && m.Self { // A founder that is alone or has moved need have no router.
			where = "no stranger reaches it"
		} else if where == "" && !m.LastHeard.IsZero() {
			where = "behind a router"
		}
		if m.Awaited {
			where += "  awaited"
		}
		results.printf("%v  %-20s  %-18s  %s\n", m.Peer, heard, printable(cmp.Or(m.Release, "-")), printable(where))
	}
}

// summaryOf counts the members, and those that answer by release.
func summaryOf(members []api.Member) string {
	answering, running := 0, map[string]int{}
	for _, m := range members {
		if m.Answers {
			answering++
			running[cmp.Or(m.Release, "-")]++
		}
	}
	releases := slices.SortedFunc(maps.Keys(running), func(a, b string) int {
		return cmp.Or(running[b]-running[a], cmp.Compare(a, b))
	})
	parts := []string{fmt.Sprintf("%d of %s running", answering, count(len(members), "member"))}
	for _, release := range releases[:min(len(releases), releasesShown)] {
		parts = append(parts, fmt.Sprintf("%d on %s", running[release], printable(release)))
	}
	return strings.Join(parts, ", ")
}
