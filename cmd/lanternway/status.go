package main

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "status", Short: "Show how the node is doing, and how to fix what is wrong",
		Args: takes(cobra.NoArgs), ValidArgsFunction: cobra.NoFileCompletions,
	}
	c := newClient(cmd)
	c.impatient = true
	check := cmd.Flags().Bool("check", false, "print one word, and exit with 3 unless the node is doing its job")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *check {
			health, err := c.Health(cmd.Context())
			return c.print(health, err, func() { results.println(health.Code) })
		}
		s, err := c.Diagnose(cmd.Context())
		return c.print(s, err, func() { printStatus(s, withoutPassword(c.URL)) })
	}
	return cmd
}

func printStatus(s api.Status, page string) {
	var sent api.Traffic
	for _, t := range s.Sent {
		sent.Packets += t.Packets
		sent.Bytes += t.Bytes
	}
	var dropped uint64
	for _, n := range s.Dropped {
		dropped += n
	}
	for _, f := range s.Diagnosis {
		printFinding(f)
		results.println()
	}
	line("peer", "%v", s.Peer)
	line("role", "%s", s.Role)
	line("network", "%s (%.8s), of about %s", printable(s.Network), s.NetworkID, count(max(s.NetworkSize, s.Contacts, 1), "reachable peer"))
	line("contacts", "%d", s.Contacts)
	if s.BehindRouters > 0 {
		line("connected", "%s from behind routers", count(s.BehindRouters, "more peer"))
	}
	line("listening", "%s", s.Listen)
	line("seen at", "%s", cmp.Or(strings.Join(s.Addresses, ", "), "not known yet"))
	if m := s.Mapping; m != nil {
		paragraph("router", printable(cmp.Or(m.Error, "forwards "+m.External+", by "+m.Protocol)))
	}
	if s.Role == lanternway.Serving || s.Role == lanternway.CatchingUp { // Only then is it known where strangers reach the node.
		line("bootstrap", "%s", s.Bootstrap)
	}
	line("publishes", "%s, %d not saved", count(s.Published, "record"), s.Unsaved)
	for _, r := range s.Refusals {
		cause := printable(r.Gateway + ", " + r.Reason)
		line("refused", "%s now, %d since the start (%s)", count(r.Keys, "key"), r.Total, cause)
	}
	if s.Queued > 0 {
		line("queued", "%d to save or renew%s", s.Queued, timeLeft(float64(s.SecondsLeft)))
	}
	line("holds", "%s for others, %s", count(s.Held, "record"), size(uint64(s.HeldBytes)))
	if s.Declined > 0 {
		line("declined", "%s, for lack of room", count(s.Declined, "record"))
	}
	line("sent", "%s", traffic(sent))
	if s.UploadCapBytes > 0 {
		line("cap", "%d kB/s", s.UploadCapBytes/1000)
	}
	line("received", "%s; dropped %s", traffic(s.Received), count(dropped, "bad packet"))
	line("memory", "about %s", size(s.MemoryBytes))
	line("up for", "%v", time.Duration(s.UptimeSeconds)*time.Second)
	line("version", "%s", s.Version)
	line("page", "%s", page)
}

// printFinding marks a finding in the margin with how much it matters.
func printFinding(f api.Finding) {
	paragraph(string(f.Level), f.Title+". "+f.Detail)
	paragraph("fix", f.Fix)
}

// paragraph prints text beside a label, in lines that fit a terminal.
func paragraph(label, text string) {
	const width = 80 - margin
	for words := strings.Fields(text); len(words) > 0; label = "" {
		n, length := 1, len(words[0])
		for ; n < len(words) && length+1+len(words[n]) <= width; n++ {
			length += 1 + len(words[n])
		}
		line(label, "%s", strings.Join(words[:n], " "))
		words = words[n:]
	}
}

const margin = 11

func line(label, format string, args ...any) {
	results.printf("%-*s%s\n", margin, label, fmt.Sprintf(format, args...))
}
