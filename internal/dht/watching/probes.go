package watching

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file keeps a watch alive while its holders come and go. A probe asks two holders, drawn afresh each time,
// for the versions on the page, and leaves tokens with them.

const (
	// budget is the bytes a second, sent and received, that all of a peer's probes take together.
	budget = 600
	// A watch is first probed after firstProbe, and then twice as long each time up to probeGap, as the budget allows.
	firstProbe, probeGap = 5 * time.Second, 40 * time.Second
	// A probe that has reached no holder who has the page is repeated after about retryGap.
	retryGap = 8 * time.Second
	// pollCost is about the bytes of a lookup, which a peer without lists makes in place of a probe.
	pollCost = 25_000
	// While its holders say that they are busy, that goes on up to busyGap.
	busyGap = 8 * probeGap
)

type probes struct {
	probeDue timer.Timer
	// gap is the time before the next probe, or 0 before the first lookup.
	gap time.Duration
	// busy says that the last holder who was heard had no time for the probe.
	busy bool
}

func (w *watch) startProbes() {
	if w.gap == 0 {
		w.gap = firstProbe
		w.awaitProbe()
	}
}

// awaitProbe draws its wait, so that watchers who began together soon drift apart.
func (w *watch) awaitProbe() { w.env.Reset(&w.probeDue, w.gap/2+w.env.Jitter(w.gap/2)) }

func (w *watch) queueProbe() {
	w.unprobed = append(w.unprobed, w)
	w.probeInTurn()
}

// charge takes bytes from the budget.
func (ws *Watcher) charge(bytes int) {
	ws.budget.Spend(ws.env.Now(), time.Duration(bytes)*time.Second/budget)
}

// probeInTurn probes the watch that has waited longest, as soon as the budget allows.
func (ws *Watcher) probeInTurn() {
	if len(ws.unprobed) == 0 || ws.nextTurn.Running() {
		return
	}
	if owed := ws.budget.Owed(ws.env.Now()); owed > 0 {
		ws.env.Reset(&ws.nextTurn, owed)
		return
	}
	w := ws.unprobed[0]
	ws.unprobed = slices.Delete(ws.unprobed, 0, 1)
	ws.env.Reset(&ws.nextTurn, ws.ep.Gauge.Patience()) // By then most of its cost is known.
	longest := probeGap
	if w.busy {
		longest = busyGap
	}
	w.gap = min(2*w.gap, longest)
	ws.env.Reset(&w.probeDue, ws.env.Jitter(retryGap))
	w.probe()
}

// probe draws the holders from our own list, or else has one lister draw them.
func (w *watch) probe() {
	point := w.key.Point(w.env.Network, 0)
	if w.members.Knows(point) {
		var holders []wire.Contact
		for e := range w.members.Live(&w.members.Zone.Roster, point) {
			if c, ok := w.members.Contact(e); ok && !w.table.Silent(e.Position) {
				holders = append(holders, c)
			}
			if len(holders) == wire.MaxWitnesses {
				break
			}
		}
		w.probeHolders(env.Draw(w.env.Rand, holders, wire.SampleSize))
		return
	}
	listers := w.table.Route(point).Listers
	if len(listers) == 0 {
		w.charge(pollCost)
		w.tellCallers()
	}
	for _, lister := range env.Draw(w.env.Rand, listers, 1) {
		w.call(lister, &wire.Who{Position: point, Sample: true}, func(reply *wire.Packet) {
			if sample, ok := rpc.BodyOf[*wire.Sampled](reply); ok {
				w.probeHolders(slices.DeleteFunc(sample.Contacts, w.isNoHolder))
			}
		})
	}
}

// isNoHolder reports whether only a lying lister would have named c.
func (w *watch) isNoHolder(c wire.Contact) bool {
	far := w.key.Point(w.env.Network, 0).To(c.Position) > w.members.Radius(2*membership.HomeSize)
	return far || !w.env.Rules.Allows(c.Addr) || !w.env.HasWorked(c.ID)
}

func (w *watch) probeHolders(holders []wire.Contact) {
	for _, holder := range holders {
		get := &wire.Get{Point: w.key.Point(w.env.Network, 0), Short: true, Watch: w.tokenFor(holder.Position)}
		get.Page = wire.Page{Limit: wire.MaxLimit, Salt: w.salt}
		w.call(holder, get, func(reply *wire.Packet) {
			answer, answered := reply.Body.(*wire.Answer)
			w.busy = !answered
			heard := w.busy || w.hasPage(answer)
			if heard && w.probeDue.Running() {
				w.awaitProbe()
			}
			if answered {
				w.compare(holder, answer)
			}
		})
	}
}

// hasPage reports whether an answer can be that of an honest holder, as far as a withholder's is easily told from one.
func (w *watch) hasPage(answer *wire.Answer) bool {
	return answer.Replica && len(answer.Page)+len(answer.Others) >= min(w.live, 1)
}

// compare takes as a hint a live version that the watch lacks, or a dead one that ends a record which it has.
func (w *watch) compare(holder wire.Contact, answer *wire.Answer) {
	for _, v := range answer.Others {
		if w.knows(record.Version{Owner: v.Owner}) {
			w.takeHint(holder.Position, v)
		}
	}
	for _, v := range slices.Backward(answer.Page) {
		w.takeHint(holder.Position, v)
	}
}

// call makes a request at the budget's cost, and calls heard if there is a reply while the watch lasts.
func (w *watch) call(to wire.Contact, request wire.Request, heard func(*wire.Packet)) {
	job := &rpc.Job{Purpose: wire.ForLookup, Sending: w.charge}
	w.ep.Call(job, to, request, rpc.ReplyWait, func(reply *wire.Packet) {
		w.charge(int(job.Cost.Bytes) - job.Sent)
		if reply != nil && !w.ended() {
			heard(reply)
		}
	})
}
