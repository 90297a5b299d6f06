package verdict

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/audit/history"
)

// offer is all that one owner was asked to say about one key.
type offer struct {
	key    string
	owner  int
	writes []*history.Call
	saved  []*history.Call // Those that were acknowledged, in that order.
	misses []*history.Call // The unbroken run of lookups that have missed it.
	lost   bool
	draws  draws
}

func (j *judge) enterWrite(c *history.Call) {
	key := keyOf(c)
	o := j.offer(key, j.h.Nodes[c.Node].Peer)
	if o == nil {
		o = &offer{key: key, owner: c.Node}
		j.offers[key] = append(j.offers[key], o)
	}
	o.writes = append(o.writes, c)
	if acknowledged(c) {
		o.saved = append(o.saved, c)
		slices.SortFunc(o.saved, func(a, b *history.Call) int { return cmp.Compare(a.End, b.End) })
	}
}

func (j *judge) offer(key, owner string) *offer {
	for _, o := range j.offers[key] {
		if j.h.Nodes[o.owner].Peer == owner {
			return o
		}
	}
	return nil
}

// origin is the call that asked for a record's content.
func (o *offer) origin(r history.Record) *history.Call {
	for _, c := range o.writes {
		if c.Op == history.Provide && slices.Equal(r.Addresses, []string{c.Address}) {
			return c
		}
	}
	return nil
}

// replaces reports whether the version that v saved is newer than r: it has a higher number, or was published after r
// had been acknowledged.
func (o *offer) replaces(v *history.Call, r history.Record) bool {
	return version(v).Seq > r.Seq || slices.ContainsFunc(o.saved, func(c *history.Call) bool {
		return version(c).Seq == r.Seq && c.End < v.Start
	})
}

// mayFollow reports whether another write can have made a newer version than the one that v saved.
func (o *offer) mayFollow(w, v *history.Call) bool {
	return w != v && w.End > v.Start && (!acknowledged(w) || o.replaces(w, version(v)))
}

func version(saved *history.Call) history.Record { return saved.Records[0] }

// standing is what may be expected of an offer during a call.
type standing struct {
	saved   *history.Call // The newest version acknowledged before the call.
	since   time.Duration // When the offer last became live.
	live    bool          // It is live, and not in doubt.
	renewed bool          // It is live only because its owner renews it.
}

func (j *judge) standing(o *offer, c *history.Call) (s standing) {
	for _, v := range o.saved {
		if v.End > c.Start || s.saved != nil && !o.replaces(v, version(s.saved)) {
			continue
		}
		if s.saved == nil || s.saved.Op == history.Withdraw || j.when(version(s.saved).Expires) < v.End {
			s.since = v.End
		}
		s.saved = v
	}
	if s.saved == nil || s.saved.Op == history.Withdraw || j.inDoubt(o, s.saved, c) {
		return s
	}
	s.renewed = j.when(version(s.saved).Expires)-j.skew < c.End
	s.live = !s.renewed || j.renews(s.saved, c)
	return s
}

// renews reports whether an owner must be keeping v alive: it has not stopped since, or has long been back with its disk.
func (j *judge) renews(v, c *history.Call) bool {
	up := j.up[v.Node]
	return v.Renew && (throughout(up, span{v.Start, c.End}) ||
		throughout(up, settled(c)) && j.healed(settled(c)) && j.remembers(v.Node, v.End, c.End))
}

// inDoubt reports whether the owner may have replaced v with a withdrawal, or with a version that has expired. An owner
// on an old disk takes up again whatever it was renewing or had not finished.
func (j *judge) inDoubt(o *offer, v, c *history.Call) bool {
	return slices.ContainsFunc(o.writes, func(w *history.Call) bool {
		resumed := (w.Renew || !acknowledged(w)) && !j.remembers(o.owner, v.End, c.End) && j.remembers(o.owner, w.Start, c.End)
		return w != v && w.Start < c.End && (o.mayFollow(w, v) || resumed) && (w.Op == history.Withdraw || w.Start+w.TTL-j.skew < c.End)
	})
}

// keepers are the signers of v that were up with their disks all the time.
func (j *judge) keepers(v *history.Call, s span) (nodes []int) {
	for _, receipt := range v.Receipts {
		if n, known := j.number[receipt.Peer]; known && j.keeps(n, v, s) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// withinReach reports whether one of v's keepers served all the time, where the asker could reach it.
func (j *judge) withinReach(asker int, v *history.Call, s span) bool {
	return slices.ContainsFunc(j.keepers(v, s), func(n int) bool { return throughout(j.serving[n], s) && j.reaches(asker, n, s) })
}

// keeps takes the write to be at either end of the call, since a disk may have been copied or lost in between.
func (j *judge) keeps(n int, v *history.Call, s span) bool {
	return throughout(j.up[n], s) && j.remembers(n, v.Start, s.to) && j.remembers(n, v.End, s.to)
}
