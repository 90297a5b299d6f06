package sim

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
)

// An explainer sets a lookup's own account of itself beside what was really
// the case, which is how to find out why it missed or was slow.
type explainer struct {
	*world
	chosen, missed []string
	// slowest is in order, the slowest first.
	slowest []slowLookup
}

type slowLookup struct {
	wait    time.Duration
	account string
}

func (x *explainer) wants(key plan.KeyID) bool {
	return x.options.Explain > 0 || slices.Contains(x.options.ExplainKeys, key)
}

func (x *explainer) consider(l *history.Lookup, c *call) {
	limit, wait := x.options.Explain, l.End-l.Start
	switch {
	case slices.Contains(x.options.ExplainKeys, l.Key):
		x.chosen = append(x.chosen, x.account(l, c))
	case limit == 0 || c.Want == 0 || l.Outcome == history.Broken:
	case len(l.Records) < int(c.Want):
		if len(x.missed) < limit {
			x.missed = append(x.missed, x.account(l, c))
		}
	case len(x.slowest) < limit || wait > x.slowest[limit-1].wait:
		x.slowest = append(x.slowest[:min(len(x.slowest), limit-1)], slowLookup{wait, x.account(l, c)})
		slices.SortStableFunc(x.slowest, func(a, b slowLookup) int { return cmp.Compare(b.wait, a.wait) })
	}
}

func (x *explainer) finish() error {
	accounts := slices.Concat(x.chosen, x.missed)
	for _, slow := range x.slowest {
		accounts = append(accounts, slow.account)
	}
	if x.options.Explanations == nil {
		return nil
	}
	_, err := io.WriteString(x.options.Explanations, strings.Join(accounts, "\n"))
	return err
}

func (x *explainer) account(l *history.Lookup, c *call) string {
	var b strings.Builder
	fmt.Fprintf(&b, "Peer %d looked up key %d at %v: %s after %v, with %d of %d records", l.Peer, l.Key,
		l.Start.Round(time.Millisecond), l.Outcome, (l.End - l.Start).Round(time.Millisecond), len(l.Records), c.Want)
	if c.err != nil {
		fmt.Fprintf(&b, " (%v)", c.err)
	}
	point, holders := x.RecordKey(l.Key, x.keyOf).Point(x.rules.ID(), 0), x.holders(l.Key)
	truth := func(peer plan.PeerID, position keyspace.Point) string {
		// The distance is given as the number of peers expected within it.
		nearer := point.To(position).Share() * float64(x.Scenario.Network.Nodes)
		return fmt.Sprintf("%d\t%.1f\t%s", peer, nearer, x.truth(l.Peer, peer, slices.Contains(holders, peer)))
	}

	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "\n\tstep\tpath\tby\tasked\ttook\toutcome\tnamed\tpeer\tdistance\tin truth\n")
	unasked := slices.Clone(holders)
	for i, step := range c.steps {
		peer, asked := x.peerOf(step.Contact.Key), step.Asked.Sub(epoch)-x.Peers[l.Peer].Clock-l.Start
		unasked = slices.DeleteFunc(unasked, func(holder plan.PeerID) bool { return holder == peer })
		fmt.Fprintf(table, "\t%d\t%d\t%d\t%d ms\t%d ms\t%v\t%d\t%s\n", i, step.Path, step.By,
			asked.Milliseconds(), step.Took.Milliseconds(), step.Outcome, step.Named, truth(peer, step.Contact.Position))
	}
	for _, peer := range unasked {
		fmt.Fprintf(table, "\t\t\t\t\t\tunasked\t\t%s\n", truth(peer, x.Peers[peer].Position))
	}
	_ = table.Flush() // A strings.Builder cannot fail.
	return b.String()
}

// truth says what the asker could not know about a peer, as the lookup ended.
func (x *explainer) truth(asker, peer plan.PeerID, holds bool) string {
	if peer == history.Stranger {
		return "made up"
	}
	p, n := &x.Peers[peer], x.node(peer)
	var facts []string
	if !p.Honest() {
		facts = append(facts, x.Attacks[p.Attack].Kind)
	}
	for _, fact := range []struct {
		is   bool
		name string
	}{
		{holds, "holder"}, {n.program == nil, "down"}, {n.paused, "paused"}, {n.nat, "behind a NAT"},
		{!x.connected(asker, peer), "blocked"}, {x.parted(asker, peer), "partitioned"},
	} {
		if fact.is {
			facts = append(facts, fact.name)
		}
	}
	return strings.Join(append(facts, fmt.Sprintf("round trip %d ms", 2*x.Links.Delay(asker, peer).Milliseconds())), ", ")
}
