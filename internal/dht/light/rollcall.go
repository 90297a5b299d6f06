package light

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/rollcall"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/timer"
)

// A light client has no roll of its own, so it passes a call as a newcomer does. It counts only the members who say
// that nobody is missing from their lists, and those must be more than the liars among the link's members.

// calls are the roll calls that lookups wait for. They share panels, of which one is under way at a time.
type calls struct {
	waiting []*caller
	latest  *panel
	// secret draws the panels' cells.
	secret uint64
	wake   timer.Timer
}

type caller struct {
	rollcall.Call
	listing lookup.Listing
	done    func(passed bool)
}

// CallRoll is rollcall.Roll.Call for a lookup that has heard its listers. It makes a Guide a lookup.Panel.
func (g *Guide) CallRoll(call rollcall.Call, s lookup.Listing, done func(passed bool)) (stop func()) {
	if g.calls.wake.Fire == nil {
		g.calls.secret, g.calls.wake.Fire = g.env.Rand.Uint64(), g.advanceCalls
	}
	c := &caller{call, s, done}
	g.calls.waiting = append(g.calls.waiting, c)
	g.env.Reset(&g.calls.wake, 0)
	return func() { g.calls.drop(c) }
}

// Linked returns the count in the link, or what stands in for it.
func (g *Guide) Linked() float64 { return g.linkSize() }

func (cs *calls) drop(c *caller) {
	cs.waiting = slices.DeleteFunc(cs.waiting, func(other *caller) bool { return other == c })
}

// advanceCalls tells the callers whose outcome is clear, and sends what the others need.
func (g *Guide) advanceCalls() {
	cs := &g.calls
	p := cs.latest
	var served []*caller
	for _, c := range slices.Clone(cs.waiting) {
		if p == nil || !slices.Contains(cs.waiting, c) {
			continue
		}
		passed, fresh := p.passes(c, panelDeviations), !p.began.Before(c.Since)
		// It is always safe to fail, so a panel that has just done so serves every caller.
		failed := !passed && !p.ended.IsZero() && g.env.Since(p.ended) < rpc.ReplyWait
		switch {
		case failed, passed && fresh:
			cs.drop(c)
			c.done(passed)
		case fresh && p.ended.IsZero():
			served = append(served, c)
		}
	}
	if len(served) > 0 {
		p.goOn(slices.ContainsFunc(served, func(c *caller) bool { return p.passes(c, -panelDeviations) }))
		return
	}
	if len(cs.waiting) == 0 {
		return
	}
	if p != nil {
		p.asking.Close()
	}
	cs.latest = g.newPanel(cs.waiting[0].Job, cs.waiting[0].listing)
	cs.latest.goOn(true)
}

// passes reports whether p clears c's bar by a margin of so many standard deviations. A voucher that misses nobody
// shows that the network has really shrunk since the link was made.
func (p *panel) passes(c *caller, margin float64) bool {
	bar, linked := c.Bar(p.size), p.g.linkSize()
	if !c.Witnesses && p.clears(hasReplied, c.Bar(max(p.size, linked)), margin) {
		return true
	}
	if p.voucher == nil || !p.voucher.sound {
		bar = max(bar, min(threat.Plenty*linked, c.Bar(linked)))
	}
	if bar < p.size/2 && c.Witnesses && p.mayMissMembers() {
		return false // The bar is low only for a network that is too small to save on another side.
	}
	return bar < 0 || p.clears(isSound, bar, margin)
}
