package main

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/api"
	"github.com/lanternway/lanternway/internal/record"
)

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "Show how the node is doing", Args: takes(cobra.NoArgs)}
	c := newClient(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		s, err := c.Status(cmd.Context())
		return c.print(s, err, func() { printStatus(s) })
	}
	return cmd
}

var roles = map[lanternway.Role]string{
	lanternway.Joining:    "no peer has answered yet; if this lasts, check the bootstrap peers, and that UDP can leave this machine",
	lanternway.Client:     "it publishes and looks up, but strangers cannot reach it; to serve them, forward its UDP port",
	lanternway.CatchingUp: "it routes, and is fetching the records that it should hold",
	lanternway.Serving:    "it routes, holds records and signs for them",
}

func printStatus(s api.Status) {
	var sent api.Traffic
	for _, t := range s.Sent {
		sent.Packets += t.Packets
		sent.Bytes += t.Bytes
	}
	var dropped uint64
	for _, n := range s.Dropped {
		dropped += n
	}
	line := func(label, format string, args ...any) { fmt.Printf("%-11s%s\n", label, fmt.Sprintf(format, args...)) }

	line("peer", "%v", s.Peer)
	line("role", "%s: %s", s.Role, roles[s.Role])
	line("network", "%s (%.8s), of about %s", s.Network, s.NetworkID, count(max(s.NetworkSize, s.Contacts+1), "peer"))
	line("contacts", "%d", s.Contacts)
	line("listening", "%s", s.Listen)
	line("seen at", "%s", cmp.Or(strings.Join(s.Addresses, ", "), "not known yet"))
	line("bootstrap", "%s", s.Bootstrap)
	line("publishes", "%s, %d not saved", count(s.Published, "record"), s.Unsaved)
	line("holds", "%s for others, %s", count(s.Held, "record"), size(uint64(s.HeldBytes)))
	line("sent", "%s", traffic(sent))
	line("received", "%s; dropped %s", traffic(s.Received), count(dropped, "bad packet"))
	line("up for", "%v", time.Duration(s.UptimeSeconds)*time.Second)
	if s.Contacts > 0 && s.Contacts < record.Quorum-1 {
		line("warning", "it takes %d peers to save a record; wait for more to join", record.Quorum)
	}
	if s.DiskError != "" {
		line("warning", "it signs for nothing until its data folder can be written to: %s", s.DiskError)
	}
}
