package dht

// A peer is one state machine, and so uses one processor. A busy one can have shards: further peers in its process that
// only look up, each for a part of the keys. To the network a shard is an ordinary client, with a key of its own that
// has done no work. It starts from its parent's lists as a client would after a restart, and from then on keeps them
// and judges its lookups by itself, with its parent's Experience.
//
// The marks stay with the parent. No caller sees a shard's answer before the parent has adopted it, which the parent
// declines whenever it may know better. docs/busy.md has the rules.

import (
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// leastToShard is how many members a network must have. In a smaller one, readers go by whom they remember.
	leastToShard = 65
	// maxAdoptedDead bounds the marks that liars can cause with ended versions. The parent's readings bound theirs.
	maxAdoptedDead = 2 * wire.MaxLimit
)

// ErrNotAdopted says that a peer must make a search itself, in place of its shard.
var ErrNotAdopted = errors.New("a shard's answer will not do")

// ShardPosition returns where the shards of the peer at a position stand, which is in the same zone and column.
func ShardPosition(parent keyspace.Point) keyspace.Point { return parent ^ 1<<32 }

// ShardEntries returns what a shard of p starts from.
func (p *Peer) ShardEntries() []Entry {
	return append(p.roll.book.Entries(), p.uptimeEntry(), p.rollCall.Entry())
}

// Experience is what a peer has learned over time that makes it slower to say that a key has nothing: who lies.
// It also has the roll, if an operator has lowered that.
type Experience struct {
	liars    func(keyspace.Point) bool
	declared uint32
}

// Experience returns the peer's, which any number of shards may share.
func (p *Peer) Experience() Experience { return Experience{p.table.Liars(), p.rollCall.Declared()} }

// Inherit has a shard go by its parent's Experience. It must be called before the first search, and regularly after.
func (p *Peer) Inherit(e Experience) {
	p.table.Denounced = e.liars
	p.rollCall.Follow(e.declared)
}

// newShard is New for a shard.
func newShard(now time.Time, cfg Config, saved iter.Seq[Entry]) (*Peer, error) {
	cfg.LastLife = true
	p := assemble(now, cfg)
	p.isShard, p.reader.Marks.Forgetful = true, true
	p.env.RememberPart()
	// Nobody's knock is heard, so it stays a client. It has no address record, since it is not told of its address.
	p.ep.Serve, p.nat.Changed = func(*rpc.Inquiry) {}, func() {}
	peers := map[string]string{}
	for e := range saved {
		if e.Shelf == disk.Peers {
			peers[e.Key] = e.Value
		}
	}
	p.env.RestoreUptime(peers[uptimeKey])
	if err := p.roll.book.Restore(peers); err != nil {
		return nil, err
	}
	p.rollCall.Restore(peers, p.roll.book.ReturnedWith())
	p.roll.joiner.Join()
	p.env.RunDue()
	return p, nil
}

// Untroubled reports whether the peer has no reason to doubt what it sees of a network that is large enough for shards.
// Both a shard and its parent must be so.
func (p *Peer) Untroubled() bool {
	if p.guide != nil || p.roll.Size() < leastToShard {
		return false
	}
	v := p.View()
	sound := view.View{Expects: true, Answered: v.Answered}
	return v == sound && p.Role() != Joining && p.env.Since(p.watch.heard) < offlineAfter
}

// Ball returns the points for which the peer holds records.
func (p *Peer) Ball() keyspace.Ball {
	if p.Role() < CatchingUp {
		return keyspace.Ball{}
	}
	return p.repairer.Ball()
}

// MayShard reports whether a search is of a kind that a shard can make. The others need what only the parent knows, or
// show records before they could be adopted.
func MayShard(s Search) bool {
	plain := !s.Watched && !s.Explain && !s.Early
	return plain && len(s.Keys) > 0
}

// Adopt takes a shard's result for a search. The call ends once the marks of its versions are on disk, and its records
// must then be revised like any that have waited. It fails with ErrNotAdopted if the peer may know better.
func (p *Peer) Adopt(now time.Time, s Search, r Result) Call {
	p.Wake(now)
	c := p.calls.add(wire.ForLookup)
	done := func(err error) { p.calls.tell(c, Result{Err: err}) }
	knowsMore := func(key record.Key) bool { return p.Holds(key) || p.ownIsMissing(key, r) }
	raise := p.reader.Marks.RaiseAndKeep
	if s.Guest {
		raise = p.reader.Marks.RaiseForGuest
	}
	// Unconfirmed records claim nothing that the peer could know better.
	isDoubted := !errors.Is(r.Err, ErrTimedOut) && (!p.Untroubled() || slices.ContainsFunc(s.Keys, knowsMore))
	shown := slices.Concat(r.Records, r.Unconfirmed)
	if r.found != nil {
		shown = append(shown, r.found.Reserves()...)
	}
	isDoubted = isDoubted || (s.Online && !p.checker.Adopt(shown, r.Presence))
	if isDoubted || len(r.Dead) > maxAdoptedDead {
		done(ErrNotAdopted)
	} else {
		raise(append(shown, r.Dead...), r.unsaved, done)
	}
	return c.id
}

// ownIsMissing reports whether a result claims to have all records, and lacks the peer's own under key.
func (p *Peer) ownIsMissing(key record.Key, r Result) bool {
	own := p.publisher.Latest(key)
	isLive := !own.IsZero() && own.Live(p.env.Now())
	return isLive && r.Cursor == "" && !slices.Contains(r.Records, own)
}
