package check

import (
	"slices"
	"sort"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

// An owner is all that one peer was told it had saved under one key.
type owner struct {
	id       history.PeerID
	versions []version          // In the order of their acknowledgements, each newer than the one before.
	issued   map[uint64]publish // By sequence number.
	offers   []publish          // All that were not withdrawals, acknowledged or not.
}

// A version is an acknowledged record, with the times at which a lookup must find it.
type version struct {
	publish
	// The owner has had a live record, this one or an earlier, without a break from since, and has one up to until.
	since, until time.Duration
	// began is the start of the publish that was acknowledged at since.
	began time.Duration
	// From doubtful on, a lookup may rightly miss it: some clock may show it expired, or a later publish, even an
	// unacknowledged one, may have ended it.
	doubtful time.Duration
}

// owners are the owners of one key's records, in order of ID.
type owners []*owner

// ownersOf sorts out a key's publishes, which are in the order in which they ended.
func ownersOf(n *network, publishes []publish) owners {
	byOwner := map[history.PeerID][]publish{}
	for _, p := range publishes {
		byOwner[p.Peer] = append(byOwner[p.Peer], p)
	}
	all := make(owners, 0, len(byOwner))
	for id, publishes := range byOwner {
		all = append(all, newOwner(n, id, publishes))
	}
	slices.SortFunc(all, func(a, b *owner) int { return int(a.id - b.id) })
	return all
}

func (all owners) find(id history.PeerID) *owner {
	if i, ok := slices.BinarySearchFunc(all, id, func(o *owner, id history.PeerID) int { return int(o.id - id) }); ok {
		return all[i]
	}
	return &owner{id: id}
}

func newOwner(n *network, id history.PeerID, publishes []publish) *owner {
	o := &owner{id: id, issued: map[uint64]publish{}}
	var unacknowledged []publish
	for _, p := range publishes {
		if !p.Record.Withdrawn {
			o.offers = append(o.offers, p)
		}
		if p.Outcome != history.OK {
			unacknowledged = append(unacknowledged, p)
			continue
		}
		v := version{publish: p, since: p.End, began: p.Start}
		v.until, v.doubtful = n.lifeOf(p)
		last := o.at(p.End)
		if last != nil && last.until >= p.End {
			v.since, v.began = last.since, last.began
		}
		// Of two publishes that overlap, the one with the lower number may be acknowledged last. It replaces nothing.
		if last == nil || o.newer(p, last.Record) {
			o.versions = append(o.versions, v)
		}
		o.issued[p.Record.Seq] = p
	}

	// Whatever may end a version may end all those before it.
	doubtful := history.Forever
	for i := len(o.versions) - 1; i >= 0; i-- {
		v := &o.versions[i]
		for len(unacknowledged) > 0 && unacknowledged[len(unacknowledged)-1].End >= v.Start {
			_, ends := n.lifeOf(unacknowledged[len(unacknowledged)-1])
			doubtful, unacknowledged = min(doubtful, ends), unacknowledged[:len(unacknowledged)-1]
		}
		doubtful = min(doubtful, v.doubtful)
		v.doubtful = doubtful
	}
	return o
}

// lifeOf returns when the record of a publish stops being live, and when it may first seem so to somebody.
func (n *network) lifeOf(p publish) (until, doubtful time.Duration) {
	if p.Record.Withdrawn {
		return longAgo, p.Start
	}
	renewed := p.Start
	if p.Renew && p.Outcome == history.OK {
		renewed = n.peer(p.Peer).awakeUntil(max(p.End, 0))
	}
	return max(renewed, p.Record.Expires), max(renewed, p.Record.Expires-n.skew-n.lag)
}

// newer reports whether the record of p should take the place of r. The later of two publishes is the newer even if
// the owner, having lost its disk, gave it the lower number.
func (o *owner) newer(p publish, r history.Record) bool {
	earlier, known := o.issued[r.Seq]
	return p.Record.Seq > r.Seq || known && earlier.End < p.Start && p.Record.Seq != r.Seq
}

// revived returns the withdrawal that r has undone, if the owner's node signed r by itself, as one that is back on an old disk may.
// It could have known better while the offer before the withdrawal would have lasted, and an honest signer was within its reach.
func (o *owner) revived(n *network, r history.Record, during history.Call) *version {
	versions := o.acknowledgedBy(during.Start - grace)
	if len(versions) < 2 {
		return nil
	}
	offer, v := versions[len(versions)-2], &versions[len(versions)-1]
	if !v.Record.Withdrawn || r.Seq <= v.Record.Seq || during.End >= offer.Record.Expires ||
		slices.ContainsFunc(o.offers, func(p publish) bool { return p.End >= v.Start && p.Start <= during.End }) {
		return nil
	}
	if !slices.ContainsFunc(v.Signers, func(id history.PeerID) bool {
		return n.peer(id).holds(v.Call, v.End, during.End) && n.connected(o.id, id, v.End, during.End)
	}) {
		return nil
	}
	return v
}

// acknowledgedBy returns the versions that had been acknowledged by t.
func (o *owner) acknowledgedBy(t time.Duration) []version {
	return o.versions[:sort.Search(len(o.versions), func(i int) bool { return o.versions[i].End > t })]
}

// at returns the newest version acknowledged by t, or nil.
func (o *owner) at(t time.Duration) *version {
	if versions := o.acknowledgedBy(t); len(versions) > 0 {
		return &versions[len(versions)-1]
	}
	return nil
}

// liveAt reports whether the owner had a live record at t.
func (o *owner) liveAt(t time.Duration) bool {
	v := o.at(t)
	return v != nil && t < v.until
}

// findable returns the version that was live when a call began, if it was beyond doubt live until the call ended.
func (o *owner) findable(c history.Call) *version {
	if v := o.at(c.Start); v != nil && c.Start < v.until && c.End < v.doubtful {
		return v
	}
	return nil
}

// due returns the findable version, if the owner has been live for long enough that a right answer must have it.
func (o *owner) due(c history.Call) *version {
	if v := o.findable(c); v != nil && v.since <= c.Start-grace {
		return v
	}
	return nil
}

// signerUp reports whether one of v's honest signers was up with its disk from start to end.
func (v *version) signerUp(n *network, start, end time.Duration) bool {
	return slices.ContainsFunc(v.Signers, func(id history.PeerID) bool { return n.peer(id).holds(v.Call, start, end) })
}

func (v *version) hasHonestSigner(n *network) bool {
	return slices.ContainsFunc(v.Signers, func(id history.PeerID) bool { return n.peer(id).honest })
}
