package publish

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/quorum"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
)

// Where too many of the closest members are silent, an offer must wait over 20 s in case they are only slow. That is
// longer than a brief record has for its renewal. So the publisher remembers whom it has waited out, in any zone, and
// later offers give those only the time of one reply.

const (
	// departedFor is how long that holds without another offer to confirm it.
	departedFor = time.Minute
	// departedKept is enough for a few homes and their rings.
	departedKept = 256
)

// hasDeparted returns a test of whether a member has been waited out before, and has now had the time of a reply. Once
// one such member has answered, the others may be back too.
func (o *offer) hasDeparted(members []*lookup.Peer) func(*lookup.Peer) bool {
	remembered := func(m *lookup.Peer) bool { return o.p.remembersAsDeparted(m.Contact.Position) }
	isBack := func(m *lookup.Peer) bool { return m.Replied() && remembered(m) }
	holds := o.finder.Env.Since(o.began) >= rpc.ReplyWait && !slices.ContainsFunc(members, isBack)
	return func(m *lookup.Peer) bool { return holds && m.Tries >= quorum.MinTries && remembered(m) }
}

func (p *Publisher) remembersAsDeparted(position keyspace.Point) bool {
	at, ok := p.departed.Get(position)
	return ok && p.env.Since(at).Abs() < departedFor
}

// noteDeparted takes what an offer has found. Silence shows nothing unless a quorum has answered beside it.
func (p *Publisher) noteDeparted(w *quorum.Write) {
	telling := w.Signers() >= lookup.Quorum && !w.SeemsSlow && !w.Crowded
	for _, r := range w.Replicas {
		waitedOut := !w.MayBeSlow || (r.Gone && p.remembersAsDeparted(r.Position))
		switch {
		case r.HasReplied():
			p.departed.Delete(r.Position)
		case telling && waitedOut && r.IsUnreachable():
			p.departed.Put(r.Position, p.env.Now())
		}
	}
}

// needsOnlyTime reports whether the offer has its quorum, or will once slow members have had their time.
func (o *offer) needsOnlyTime() bool {
	if o.stopped || o.kind == repeated {
		return false
	}
	w := o.write()
	w.MayBeSlow = w.SeemsSlow
	return w.Shortfall() == nil
}
