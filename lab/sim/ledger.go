package sim

import (
	"math/bits"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
	"github.com/lanternway/lanternway/lab/storm"
)

const (
	// sampledTables is about the most routing tables that a history holds.
	sampledTables = 2000
	// sampledMeters is the most peers whose new addresses are counted. To remember
	// everyone's would take a tenth of a large run's memory, for one average.
	sampledMeters = 100_000
)

// ledger is the state of writing the history.
type ledger struct {
	out *history.Writer
	// counted is the time up to which traffic has been written down.
	counted time.Duration
	// cuts are the exact times at which that is done. In between it is done every storm.Every.
	cuts  []time.Duration
	watch *storm.Watch
	// storm is set once the watch has called the run off.
	storm *history.Storm
	// stride is how many peers each one stands for, of those whose new addresses are counted.
	stride plan.PeerID
}

// traffic is what one group of a shard's peers has sent since it was last counted.
type traffic struct {
	sent                  [wire.Purposes]history.Cost
	newAddresses, busiest int64
}

type senderGroup uint8

const (
	servers senderGroup = iota
	clients
	attackers

	senderGroups = iota
)

// collect takes the shards' notes, in an order that no race has a say in.
func (w *world) collect() {
	for word := range w.news {
		for news := w.news[word].Load(); news != 0; news &= news - 1 {
			s := w.shards[word*64+bits.TrailingZeros64(news)]
			for _, n := range s.notes {
				w.take(n)
			}
			clear(s.notes)
			s.notes = s.notes[:0]
			w.news[word].Store(0)
		}
	}
}

func (w *world) take(n note) {
	if n.call != nil && n.call.watch == nil {
		w.open--
	}
	switch line := n.line; {
	case line.Lookup != nil:
		w.mark(&line.Lookup.Call)
		w.markOwners(line.Lookup)
		if line.Lookup.Outcome == history.NotFound && n.call.Want > 0 {
			line.Lookup.Holders = w.liveHolders(line.Lookup.Key)
			line.Lookup.Held = len(line.Lookup.Holders) > 0
		}
		w.followUps.Note(line.Lookup, n.call.Want, w.Honest)
		w.brake.Note(line.Lookup, w.Patience(n.call.Step))
		w.explainer.consider(line.Lookup, n.call)
		if line.Lookup.More {
			w.turnPage(n.call)
		}
	case line.Publish != nil:
		w.mark(&line.Publish.Call)
		w.cull.note(line.Publish)
	case line.Change == nil && line.Plant == nil && line.Import == nil:
		return
	}
	w.record(n.line)
}

// record writes a line that the storm watch needs to see too.
func (w *world) record(line history.Line) {
	w.watch.Note(line)
	w.out.Write(line)
}

// measure reads the counters at both ends of the measured time, and of each phase, and often enough to see a storm.
func (w *world) measure() {
	if slices.Contains(w.cuts, w.now) || w.now-w.counted >= storm.Every {
		from := w.counted
		w.countTraffic()
		w.storm = w.watch.Judge(from, w.now)
	}
	if w.now == w.Until {
		w.sampleTables()
	}
}

func (w *world) countTraffic() {
	for group, senders := range [senderGroups]history.Senders{history.Servers, history.Clients, history.Attackers} {
		line := &history.Traffic{From: w.counted, Until: w.now, Senders: senders, Sent: map[string]history.Cost{}}
		for _, s := range w.shards {
			t := &s.traffic[group]
			for purpose, cost := range t.sent {
				name := wire.Purpose(purpose).String()
				line.Sent[name] = history.Cost{Packets: line.Sent[name].Packets + cost.Packets, Bytes: line.Sent[name].Bytes + cost.Bytes}
			}
			line.NewAddresses += t.newAddresses
			line.Busiest = max(line.Busiest, t.busiest)
			*t = traffic{}
		}
		w.record(history.Line{Traffic: line})
	}
	w.counted = w.now
}

func (w *world) sampleTables() {
	var serving []*node
	for peer := range w.Peers {
		if n := w.node(plan.PeerID(peer)); n.awake() && n.serving {
			serving = append(serving, n)
		}
	}
	for i := 0; i < len(serving); i += 1 + len(serving)/sampledTables {
		table := &history.Table{Peer: serving[i].id, At: w.now}
		for c := range serving[i].core.Contacts() {
			table.Entries = append(table.Entries, w.peerOf(c.Key))
		}
		w.out.Write(history.Line{Table: table})
	}
}

// finish ends the history. Calls are still open only at a paused peer or in a run that ends early, and count as
// interrupted. early is the reason for such an end, unless that is a storm.
func (w *world) finish(early string) {
	for _, s := range w.shards {
		s.now = w.now
		for i := range s.nodes {
			n := &s.nodes[i]
			s.endBatches(n)
			if len(n.calls) > 0 {
				s.halt(n, plan.Stop)
			}
		}
	}
	w.collect()
	w.countTraffic()
	if w.storm != nil {
		w.out.Write(history.Line{Storm: w.storm})
	}
	w.out.Write(history.Line{End: &history.End{At: w.now, Early: early}})
}
