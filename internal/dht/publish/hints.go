package publish

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// Hints are kept for at most maxHinted members, of maxHints keys each, and for hintFor.
	maxHinted, maxHints, hintFor = 64, 64, 3 * time.Hour
	// hintGap is the time between two tries, each at the next member.
	hintGap = 2 * time.Second
)

// hints is hinted hand-off. A record that was saved while most of its home was away may be on
// Sybils alone, so its owner gives it to the absent members when they come back.
type hints struct {
	env *env.Env
	ep  *rpc.Endpoint
	// latest returns the last version under a key.
	latest func(record.Key) record.Record
	// delivered takes a member that has been given that.
	delivered func(wire.Contact, record.Key)

	// queue has the member who has waited longest for a try first.
	queue []*hint
	timer timer.Timer
}

type hint struct {
	to    wire.Contact
	keys  []record.Key
	added time.Time
	// busy says that a request to it is out. There is never more than one.
	busy bool
}

func (h *hints) add(key record.Key, missed []wire.Contact) {
	for _, c := range missed {
		i := slices.IndexFunc(h.queue, func(owed *hint) bool { return owed.to == c })
		if i < 0 {
			h.queue = append(h.queue[max(len(h.queue)-maxHinted+1, 0):], &hint{to: c})
			i = len(h.queue) - 1
		}
		owed := h.queue[i]
		if owed.added = h.env.Now(); !slices.Contains(owed.keys, key) {
			owed.keys = append(owed.keys[max(len(owed.keys)-maxHints+1, 0):], key)
		}
	}
	if len(h.queue) > 0 && !h.timer.Running() {
		h.timer.Fire = h.next
		h.env.Reset(&h.timer, hintGap)
	}
}

// Returned takes a peer that has answered after a silence, and gives it what it has missed.
func (p *Publisher) Returned(c wire.Contact) {
	p.departed.heard(p.env.Now(), c)
	if i := slices.IndexFunc(p.hints.queue, func(owed *hint) bool { return owed.to == c }); i >= 0 {
		p.hints.deliver(p.hints.queue[i])
	}
}

// Emptied says that the peer has run before, and has just started on an empty disk.
func (p *Publisher) Emptied() { p.emptied = p.started.UnixMilli() }

// signedBlind reports whether r was signed so soon after the peer lost its disk that a fast clock may have numbered an earlier version
// higher. Any member that has not answered may hold that one.
func (p *Publisher) signedBlind(r record.Record) bool {
	return p.emptied > 0 && !r.Issued().After(time.UnixMilli(p.emptied).Add(network.Skew))
}

// askForLater asks a holder that was away whether it has a version that the peer has forgotten. Those who
// stood in for it could not know, and a clock that was fast before this start may have numbered that one higher.
func (p *Publisher) askForLater(holder wire.Contact, key record.Key) {
	point := key.Point(p.env.Network, 0)
	o, ok := p.shelf.get(point, key)
	if !ok || !o.guards(p.env.Now()) || o.record.Issued().After(p.started.Add(network.Skew)) {
		return
	}
	get := &wire.Get{Point: point, Have: []record.Version{o.record.Version()}}
	p.Finder.Endpoint.Call(&rpc.Job{Purpose: wire.ForRepair}, holder, get, rpc.ReplyWait, func(reply *wire.Packet) {
		answer, answered := rpc.BodyOf[*wire.Answer](reply)
		if still, _ := p.shelf.get(point, key); still != o || !answered || len(answer.Records) == 0 || !o.guards(p.env.Now()) {
			return
		}
		if later := answer.Records[0]; later.Supersedes(o.newest) && p.recall(o, later, false) {
			o.unsure = true
			p.reconsider(o)
		}
	})
}

func (h *hints) next() {
	h.queue = slices.DeleteFunc(h.queue, func(owed *hint) bool { return len(owed.keys) == 0 || h.env.Since(owed.added) > hintFor })
	if len(h.queue) == 0 {
		h.queue = nil
		return
	}
	first := h.queue[0]
	h.queue = append(h.queue[1:], first)
	h.env.Reset(&h.timer, hintGap)
	if !h.ep.Defers() {
		// Most tries find the member still away, and a Ping is a fraction of a Store.
		h.ask(first, &wire.Ping{}, func() {})
	}
}

// deliver sends a member the latest that it is owed.
func (h *hints) deliver(owed *hint) {
	owed.keys = slices.DeleteFunc(owed.keys, func(key record.Key) bool { return h.latest(key).IsZero() })
	if len(owed.keys) == 0 {
		return
	}
	key := owed.keys[len(owed.keys)-1]
	// Any answer will do. A member that is catching up keeps the record all the same.
	h.ask(owed, &wire.Store{Record: h.latest(key)}, func() {
		owed.keys = slices.DeleteFunc(owed.keys, func(other record.Key) bool { return other == key })
		h.delivered(owed.to, key)
	})
}

// ask sends a member one request. If that is answered, it calls answered and goes on to deliver.
func (h *hints) ask(owed *hint, request wire.Request, answered func()) {
	if owed.busy {
		return
	}
	owed.busy = true
	h.ep.Call(&rpc.Job{Purpose: wire.ForRepair}, owed.to, request, rpc.ReplyWait, func(reply *wire.Packet) {
		owed.busy = false
		if refusal, refused := rpc.BodyOf[*wire.Refusal](reply); reply != nil && (!refused || refusal.Reason != wire.Busy) {
			answered()
			h.deliver(owed)
		}
	})
}
