package replication

import (
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
)

// The lists forget a member a few hours after it has lapsed. One that keeps other hours than the peer may come on
// every day all the same, so the peer remembers its lapsed neighbours for longer, and on disk.

// A lapse is a neighbour that has not been heard out since it lapsed.
type lapse struct {
	Position keyspace.Point `json:"position"`
	Key      identity.Key   `json:"key"`
	// Noticed is when the peer first ran without it, and Forgotten when the operator said that it is gone for good.
	Noticed   time.Time `json:"noticed"`
	Forgotten time.Time `json:"forgotten,omitzero"`
	// Announced is the date of its announcement at that time, which may have been in the future.
	Announced time.Time `json:"announced,omitzero"`
	// back says that it has been seen again.
	back bool
}

// The reasons why a member is not forgotten.
var (
	ErrStranger    = errors.New("this node knows no such member, and so does not wait for it")
	ErrHeardLately = errors.New("that member has lately answered this node, so it is not known to be gone")
)

// Missing returns the members whose silence keeps the peer in doubt.
func (r *Repairer) Missing() (keys []identity.Key) {
	if r.absence.ended() && !r.Lost() {
		return nil
	}
	for _, l := range r.lapsed {
		if l.Forgotten.IsZero() && !r.absence.reports[l.Position].compared && !r.answers(l.Position) {
			keys = append(keys, l.Key)
		}
	}
	for e := range r.lapsedIn(r.sharing()) {
		if _, isBack := r.members.Get(e.Position); !isBack && !r.hasLapsed(e.Position) {
			keys = append(keys, e.ID().Key) // It has only just lapsed.
		}
	}
	for _, s := range r.sources.all {
		e, _ := r.members.Get(s.position)
		if r.wouldAwait(s) >= isUnheard && !r.answers(s.position) && !slices.Contains(keys, e.ID().Key) {
			keys = append(keys, e.ID().Key)
		}
	}
	return keys
}

// Forget takes the operator's word that a member and its disk are gone for good, until it is heard of again.
func (r *Repairer) Forget(key identity.Key) error {
	l := lapse{Key: key, Noticed: r.env.Now()}
	i := slices.IndexFunc(r.lapsed, func(l lapse) bool { return l.Key == key })
	known := i >= 0
	if known {
		l = r.lapsed[i]
	}
	for e := range r.members.Zone.In(keyspace.All) {
		if e.ID().Key == key {
			l.Position, l.Announced, known = e.Position, e.Date(), true
		}
	}
	switch {
	case !known && slices.Contains(r.Vouchers, key) && r.succeeds():
		r.Found() // It has been gone for longer than the lists remember.
		return nil
	case !known:
		return ErrStranger
	case r.answers(l.Position), r.table.OnlyJustSilent(l.Position):
		return ErrHeardLately
	case i >= 0:
		r.lapsed = slices.Delete(r.lapsed, i, i+1)
	}
	l.Forgotten, l.back = r.env.Now(), false
	r.lapsed = append(r.lapsed, l)
	r.Save(r.lapsedEntry())
	if r.succeeds() {
		r.Found()
	}
	r.Review()
	return nil
}

// answers reports whether a member is listed, and has not missed the last request.
func (r *Repairer) answers(position keyspace.Point) bool {
	e, listed := r.members.Get(position)
	return listed && e.Live(r.env.Now()) && !r.table.Silent(position)
}

func (r *Repairer) forgotten(position keyspace.Point) bool {
	return slices.ContainsFunc(r.lapsed, func(l lapse) bool { return l.Position == position && !l.Forgotten.IsZero() })
}

// noteAlive takes a time at which a member has run.
func (r *Repairer) noteAlive(position keyspace.Point, at time.Time) {
	for i := range r.lapsed {
		if l := &r.lapsed[i]; l.Position == position && !l.Forgotten.IsZero() && !at.Before(l.Forgotten) {
			l.Forgotten = time.Time{}
			r.Save(r.lapsedEntry())
		}
	}
}

// noteLapsed brings Repairer.lapsed up to date. A member is forgotten once the peer has run for the longest lifetime
// without meeting it.
func (r *Repairer) noteLapsed() {
	before := len(r.lapsed)
	r.lapsedAt = r.env.Now()
	for _, l := range r.lapsed {
		if e, listed := r.members.Get(l.Position); listed && e.Date().After(l.Announced) {
			r.noteAlive(l.Position, e.Date())
		}
	}
	r.lapsed = slices.DeleteFunc(r.lapsed, func(l lapse) bool {
		isOver := r.isBack(l.Position) && l.Forgotten.IsZero()
		return isOver || r.env.Outlived(l.Noticed, l.Noticed.Add(r.env.Rules.MaxLifetime))
	})
	changed := r.rememberLapsed(r.sharing()) || len(r.lapsed) != before
	// Any 8 who are on by themselves hold every key.
	if (r.isSmall() && r.rememberLapsed(keyspace.All)) || changed {
		r.Save(r.lapsedEntry())
	}
}

// rememberLapsed adds the members in a range who have lapsed, and reports whether any was new. Under churn the room
// runs out, and those whom the lists have forgotten then give way, since the latest weigh most against a testimony.
func (r *Repairer) rememberLapsed(within keyspace.Range) (added bool) {
	a, now := &r.absence, r.env.Now()
	isOld := func(l lapse) bool {
		_, inLapsed := r.members.Lapsed.Get(l.Position)
		_, inZone := r.members.Zone.Get(l.Position)
		return !inLapsed && !inZone
	}
	for e := range r.lapsedIn(within) {
		if r.isBack(e.Position) || r.hasLapsed(e.Position) {
			continue
		}
		if len(r.lapsed) >= maxSources {
			i := slices.IndexFunc(r.lapsed, isOld)
			if i < 0 {
				return added
			}
			r.lapsed = slices.Delete(r.lapsed, i, i+1)
		}
		noticed := now
		if !e.Live(a.returned) && !a.ended() {
			noticed = a.returned
		}
		r.lapsed, added = append(r.lapsed, lapse{Position: e.Position, Key: e.ID().Key, Noticed: noticed}), true
	}
	return added
}

// lapsedIn returns the other members in a range whose announcements have run out, and whom the lists still have.
func (r *Repairer) lapsedIn(within keyspace.Range) iter.Seq[membership.Entry] {
	return func(yield func(membership.Entry) bool) {
		for _, roster := range []*membership.Roster{&r.members.Lapsed, &r.members.Zone.Roster} {
			for e := range roster.In(within) {
				isThere := e.Live(r.env.Now()) || e.Position == r.env.Self.Position
				if !isThere && !yield(e) {
					return
				}
			}
		}
	}
}

// isBack reports whether a member is listed, and has nothing that an absence is waiting for.
func (r *Repairer) isBack(position keyspace.Point) bool {
	a := &r.absence
	e, listed := r.members.Zone.Get(position)
	heardOut := a.current() && a.reports[position].compared && r.sources.find(position) == nil
	return listed && e.Live(r.env.Now()) && (a.ended() || heardOut)
}

// sharing returns where the members stand who hold any of the peer's keys. Under XOR, two balls of one radius overlap
// only if their centres lie in the same hull.
func (r *Repairer) sharing() keyspace.Range {
	return keyspace.Ball{Centre: r.env.Self.Position, Radius: r.members.Radius(heldSize)}.Hull()
}

// isSmall reports whether a roll call reaches every member.
func (r *Repairer) isSmall() bool { return r.around().Radius == keyspace.Everywhere }

func (r *Repairer) hasLapsed(position keyspace.Point) bool {
	return slices.ContainsFunc(r.lapsed, func(l lapse) bool { return l.Position == position })
}
