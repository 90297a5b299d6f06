package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

// meanings put a step's outcome in a volunteer's words. One that is missing
// here is shown as it is.
var meanings = map[string]string{
	"held":     "had the answer",
	"stale":    "had only an older version",
	"routed":   "had nothing",
	"lied":     "LIED: it sent a forgery, or claimed what it could not show",
	"impostor": "IMPOSTOR: not who it was said to be",
	"refused":  "declined: busy, or catching up",
	"silent":   "SILENT: gone, blocked from here, or stalling",
	"waiting":  "had not answered by the end",
}

// explain shows whom a lookup asked on each path, and what came of it. A path begins with a peer
// that was asked who stands near the key, or with the node's own list, and goes on with those whom it named first.
func explain(out io.Writer, report api.Report) {
	paths, outcomes, peers := map[int][]api.Step{}, map[string]int{}, map[lanternway.PeerKey]bool{}
	for _, s := range report.Steps {
		paths[s.Path], peers[s.Peer] = append(paths[s.Path], s), true
		outcomes[s.Outcome]++
	}

	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "PATH\tASKED AT\tPEER\tADDRESS\tNAMED BY\tREPLY IN\tWHAT CAME OF IT")
	for _, path := range slices.Sorted(maps.Keys(paths)) {
		label := fmt.Sprint(path + 1)
		for _, s := range paths[path] {
			fmt.Fprintf(w, "%s\t%.0f ms\t%.8s\t%s\t%s\t%s\t%s\n", label, s.AskedMS, s.Peer, s.Address, namer(s, report.Steps), took(s), meaning(s))
			label = ""
		}
	}
	w.Flush()

	var totals []string
	for _, outcome := range slices.Sorted(maps.Keys(outcomes)) {
		totals = append(totals, fmt.Sprint(outcomes[outcome], " ", outcome))
	}
	fmt.Fprintf(out, "\nAsked %s (%s: %s), for %s.\n\n",
		count(len(peers), "peer"), count(len(report.Steps), "question"), strings.Join(totals, ", "), traffic(report.Cost))
}

func namer(s api.Step, steps []api.Step) string {
	if s.By < 0 || s.By >= len(steps) {
		return "our table"
	}
	return fmt.Sprintf("%.8s", steps[s.By].Peer)
}

func took(s api.Step) string {
	if s.TookMS == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f ms", s.TookMS)
}

func meaning(s api.Step) string {
	if s.Outcome == "routed" && s.Named > 0 {
		return "named " + count(s.Named, "peer") + " near the key"
	}
	return cmp.Or(meanings[s.Outcome], s.Outcome)
}
