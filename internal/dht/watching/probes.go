package watching

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file keeps a watch true whatever becomes of its notices. A probe asks two holders, drawn afresh each time, for
// the versions on each page, and leaves tokens with them. A page stands if one confirms it and none disputes it.
// Silence confirms nothing, so the callers look again if none of a few draws does.

const (
	// budget is the bytes a second, sent and received, that all of a peer's probes take together.
	budget = 600
	// A watch is first probed after firstProbe, and then twice as long each time up to probeGap, as the budget allows.
	firstProbe, probeGap = 5 * time.Second, 40 * time.Second
	// draws is how many a page gets in one probe. With a fifth of the holders lying, all have a liar one time in 20.
	draws = 3
	// A poll is a lookup for a page that holders cannot confirm. It is charged pollCost bytes, and any more as it ends.
	// Polls take only what probes leave of wholeBudget, so they hold up none.
	pollCost, wholeBudget = 25_000, 850
)

type probes struct {
	probeDue timer.Timer
	// gap is the time before the next probe, or 0 before the first lookup.
	gap time.Duration
	// spent has the verdicts that have caused a lookup since the pages last changed or were confirmed.
	spent [disputed + 1]bool
}

// A verdict is what a holder says of a page. That of a draw is the highest of its holders'.
type verdict uint8

const (
	unknown verdict = iota
	// tentative is from a holder who agrees, and is not sure that it has all.
	tentative
	confirmed
	disputed
)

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
	ws.whole.Spend(ws.env.Now(), time.Duration(bytes)*time.Second/wholeBudget)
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
	w.gap = min(2*w.gap, probeGap)
	w.awaitProbe()
	w.probe()
}

// probe checks the pages that are shown. A caller who has been told to look, and has yet to, needs no reminder.
func (w *watch) probe() {
	w.forgetUnread()
	if doubted := w.longestInDoubt(); doubted != nil && w.isInDoubt() {
		doubted.poll()
	}
	for _, p := range slices.Clone(w.pages) {
		w.check(p, draws, unknown)
	}
}

// check has the callers look again unless one of so many draws confirms p. worst is the verdict of those before.
func (w *watch) check(p *page, left int, worst verdict) {
	switch {
	case !w.isShown(p) || !slices.Contains(w.pages, p) || p.failed:
	case left == 0 && w.spent[worst]:
		w.poll()
	case left == 0:
		w.spent[worst] = true
		w.tellCallers()
	default:
		w.draw(func(holders []wire.Contact, few bool) {
			oneSided := few || !w.Roll.SeemsWhole(1)
			w.askAll(holders, p, func(v verdict) {
				switch {
				case v == unknown || v == disputed:
					w.check(p, left-1, max(worst, v))
				case v == tentative || oneSided || p.unprovable:
					if w.isShown(p) {
						w.poll()
					}
				default:
					clear(w.spent[:])
				}
			})
		})
	}
}

func (w *watch) poll() {
	if w.mayPoll() {
		w.chargePoll(pollCost)
		w.polled, w.paid = true, pollCost
		w.tellCallers()
	}
}

// mayPoll allows for a probe that has just been charged.
func (ws *Watcher) mayPoll() bool { return ws.whole.Owed(ws.env.Now()) < probeGap/4 }

func (ws *Watcher) chargePoll(bytes int) {
	ws.whole.Spend(ws.env.Now(), time.Duration(bytes)*time.Second/wholeBudget)
}

// draw takes holders from our own list, or else has one lister draw them. It calls drawn once, perhaps with none.
// few says that most are silent, so these may be only those on our side of a partition.
func (w *watch) draw(drawn func(holders []wire.Contact, few bool)) {
	point := w.key.Point(w.env.Network, 0)
	if w.members.Knows(point) {
		holders, silent := w.listedHolders(point)
		drawn(env.Draw(w.env.Rand, holders, wire.SampleSize), silent > len(holders))
		return
	}
	listers := w.table.Route(point).Listers
	if len(listers) == 0 {
		drawn(nil, true)
	}
	for _, lister := range env.Draw(w.env.Rand, listers, 1) {
		w.call(lister, &wire.Who{Position: point, Sample: true}, func(reply *wire.Packet) {
			var holders []wire.Contact
			if sample, ok := rpc.BodyOf[*wire.Sampled](reply); ok {
				holders = slices.DeleteFunc(sample.Contacts, w.isNoHolder)
			}
			drawn(holders, false)
		})
	}
}

// listedHolders returns those that answer. Our own copy would confirm the page even if we were cut off.
func (w *watch) listedHolders(point keyspace.Point) (holders []wire.Contact, silent int) {
	for e := range w.members.Live(&w.members.Zone.Roster, point) {
		switch c, ok := w.members.Contact(e); {
		case !ok || c.Key == w.env.Self.Key:
		case w.table.Silent(e.Position):
			silent++
		default:
			holders = append(holders, c)
		}
		if len(holders)+silent == wire.MaxWitnesses {
			break
		}
	}
	return holders, silent
}

// isNoHolder reports whether only a lying lister would have named c.
func (w *watch) isNoHolder(c wire.Contact) bool {
	far := w.key.Point(w.env.Network, 0).To(c.Position) > w.members.Radius(2*membership.HomeSize)
	return far || !w.env.Rules.Allows(c.Addr) || !w.env.HasWorked(c.ID)
}

func (w *watch) askAll(holders []wire.Contact, p *page, judged func(verdict)) {
	all, waiting := unknown, len(holders)
	if waiting == 0 {
		judged(unknown)
	}
	for _, holder := range holders {
		w.ask(holder, p, func(v verdict) {
			all, waiting = max(all, v), waiting-1
			if waiting == 0 {
				judged(all)
			}
		})
	}
}

// ask gets a holder's verdict on p.
func (w *watch) ask(holder wire.Contact, p *page, judged func(verdict)) {
	get := &wire.Get{Page: p.Page, Short: true, Watch: w.tokenFor(holder.Position)}
	w.get(holder, p, get, judged, func(a *wire.Answer) {
		switch missing := p.missingFrom(a); {
		case p.isLast() && a.More: // It has owners whom it does not name.
			judged(disputed)
		case len(missing) == 0:
			judged(assent(a))
		case a.Whole:
			judged(unknown)
		default:
			w.askAbout(holder, p, missing, judged)
		}
	})
}

// assent is the verdict of a holder who has all of a page.
func assent(a *wire.Answer) verdict {
	if a.Unsure {
		return tentative
	}
	return confirmed
}

// askAbout names the owners who are not on a holder's own page. They may have withdrawn, or only have no place there.
// Such a question pays for a whole datagram, so it is not the first.
func (w *watch) askAbout(holder wire.Contact, p *page, missing versions, judged func(verdict)) {
	w.get(holder, p, &wire.Get{Have: missing}, judged, func(a *wire.Answer) {
		if a.Lacks == 0 {
			judged(assent(a))
		} else {
			judged(unknown)
		}
	})
}

// get asks a holder, and calls sure with the answer if that is a replica's and does not dispute p, or else judged.
func (w *watch) get(holder wire.Contact, p *page, get *wire.Get, judged func(verdict), sure func(*wire.Answer)) {
	get.Point = w.key.Point(w.env.Network, 0)
	w.call(holder, get, func(reply *wire.Packet) {
		a, answered := rpc.BodyOf[*wire.Answer](reply)
		if !answered {
			judged(unknown)
			return
		}
		switch v, disputes := p.disputedBy(a); {
		case disputes:
			if !w.knows(v) {
				w.takeHint(holder.Position, v)
			}
			judged(disputed)
		case !a.Replica:
			judged(unknown)
		default:
			sure(a)
		}
	})
}

// call makes a request at the budget's cost. If the watch lasts so long, it calls heard with the reply, or with nil.
func (w *watch) call(to wire.Contact, request wire.Request, heard func(*wire.Packet)) {
	job := &rpc.Job{Purpose: wire.ForLookup, Sending: w.charge}
	w.ep.Call(job, to, request, rpc.ReplyWait, func(reply *wire.Packet) {
		w.charge(int(job.Cost.Bytes) - job.Sent)
		if !w.ended() {
			heard(reply)
		}
	})
}
