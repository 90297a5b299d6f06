package peer

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/lookup"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// PublishTime is the deadline of a publish.
	PublishTime = 60 * time.Second
	// publishTries is how often a publish starts over before it gives up.
	publishTries = 3
	// margin is how many closer peers a publisher may have missed without its
	// signers falling out of the closest K.
	margin = 4
)

// Publish starts to save a new version of one of the peer's provider records.
// Publishes under one key take effect in the order of their calls.
func (p *Peer) Publish(now time.Time, in Intent) Call {
	p.Wake(now)
	c := p.open(wire.ForPublish, PublishTime)
	if err := p.checkIntent(in); err != nil {
		p.end(c, Result{Err: fmt.Errorf("%w: %w", ErrInvalid, err)})
	}
	if !c.over {
		p.enqueue(p.ownedUnder(in.Key), c, in)
	}
	p.timers.run(now)
	return c.id
}

// A publishing is one try at saving a record: find the key's neighbourhood and
// the last version there, sign the next, write it down, and collect receipts.
type publishing struct {
	search
	own     *own
	tries   int
	earlier record.Record // the newest version known, ours or a holder's

	record  record.Record
	holders []holder // the closest first
	pending int
}

type holder struct {
	wire.Contact
	failed  bool
	receipt *record.Receipt
}

func (p *Peer) publish(c *call, o *own, tries int, earlier record.Record) {
	pub := &publishing{own: o, tries: tries, earlier: earlier}
	pub.search = search{
		call: c,
		question: func() wire.Request {
			mine := record.Version{Owner: record.TagOf(p.self.Key)}
			if !pub.earlier.IsZero() {
				mine = pub.earlier.Version()
			}
			return &wire.Get{Key: o.Key, Want: keyspace.K, Have: []record.Version{mine}}
		},
		heard: func(_ *lookup.Candidate, _ wire.Request, reply wire.Body) (lookup.Outcome, []wire.Contact) {
			answer, ok := reply.(*wire.Answer)
			if !ok || len(answer.Records) > 0 && !p.recall(pub, answer.Records[0]) {
				return lookup.Lied, nil
			}
			return lookup.Routed, answer.Contacts
		},
		settled: func() { p.issue(pub) },
	}
	c.expired = func() Result { return Result{Err: fmt.Errorf("%w: %w", ErrNotSaved, p.whyTimedOut())} }
	p.search(&pub.search, o.Key.Point(p.network, 0), paths)
}

// recall notes a version that a holder says we signed, and reports whether we did.
func (p *Peer) recall(pub *publishing, r record.Record) bool {
	if r.Key() != pub.own.Key || r.Owner() != p.self.Key {
		return false
	}
	if r.Supersedes(pub.earlier) {
		if p.verify(r) != nil {
			return false
		}
		pub.earlier = r
	}
	return true
}

// issue signs the next version. It is on disk before anyone else has it, so
// that its number is never used again.
func (p *Peer) issue(pub *publishing) {
	r, err := p.draft(pub.own.Intent, pub.earlier).Sign(p.network, p.keys)
	if err = cmp.Or(err, p.disk.failure); err != nil {
		p.end(pub.call, Result{Err: fmt.Errorf("%w: %w", ErrNotSaved, err)})
		return
	}
	pub.record, pub.earlier, pub.own.record = r, r, r
	p.write(pub.own.entry())
	p.mark([]record.Record{r}, func(err error) {
		if err != nil {
			p.end(pub.call, Result{Err: fmt.Errorf("%w: %w", ErrNotSaved, err)})
			return
		}
		p.spread(pub)
	})
}

// spread offers the record to the closest K, and goes on after it is saved.
func (p *Peer) spread(pub *publishing) {
	point := pub.record.Key().Point(p.network, 0)
	closest := append(pub.walk.Closest(), wire.Contact{ID: p.self})
	slices.SortStableFunc(closest, func(a, b wire.Contact) int { return point.Compare(a.Position, b.Position) })
	for _, c := range closest {
		if len(pub.holders) < keyspace.K && p.hasWorked(c.ID) {
			pub.holders = append(pub.holders, holder{Contact: c})
		}
	}
	pub.pending = len(pub.holders)
	for i := range pub.holders {
		h := &pub.holders[i]
		p.ask(&pub.call.errand, h.Contact, &wire.Store{Record: pub.record}, func(reply *wire.Packet) {
			pub.pending--
			p.collect(pub, h, reply)
			p.count(pub)
		})
	}
}

func (p *Peer) collect(pub *publishing, h *holder, reply *wire.Packet) {
	if pub.call.over {
		return
	}
	if h.failed = reply == nil || reply.From() != h.ID; h.failed {
		return
	}
	switch m := reply.Body.(type) {
	case *wire.Stored:
		p.counters.SignatureChecks++
		if receipt := (record.Receipt{Peer: h.Key, Signature: m.Receipt}); receipt.Covers(pub.record, p.network, p.keys.Verify) {
			h.receipt = &receipt
		}
	case *wire.Superseded:
		p.recall(pub, m.By)
	}
}

// count ends the publish if it is saved, or cannot be any more.
func (p *Peer) count(pub *publishing) {
	if pub.call.over {
		return
	}
	var receipts []record.Receipt
	reachable := 0
	for _, h := range pub.holders {
		if !h.failed {
			reachable++
		}
		if h.receipt != nil && reachable <= keyspace.K-margin && len(receipts) < record.Quorum {
			receipts = append(receipts, *h.receipt)
		}
	}
	switch {
	case len(receipts) == record.Quorum && pub.earlier == pub.record:
		p.end(pub.call, Result{Records: []record.Record{pub.record}, Receipts: receipts})
	case pub.pending > 0:
	case pub.tries < publishTries:
		p.after(p.jitter(time.Second), func() {
			if !pub.call.over {
				p.publish(pub.call, pub.own, pub.tries+1, pub.earlier)
			}
		})
	case reachable < record.Quorum:
		p.end(pub.call, Result{Err: fmt.Errorf("%w: it takes %d peers, and only %d answer, this one included",
			ErrNotSaved, record.Quorum, reachable)})
	default:
		p.end(pub.call, Result{Err: fmt.Errorf("%w: %d of the %d closest peers signed, and it takes %d",
			ErrNotSaved, len(receipts), reachable, record.Quorum)})
	}
}
