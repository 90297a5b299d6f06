package replication

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// A member cannot wait for every holder before it serves, or one liar could keep it from ever doing so. So it serves,
// and names in its answers the holders that may have more for it: its sources. Readers ask those too. A liar who poses
// as a source gets a request, like any member of the home.
//
// An honest source may be too busy to answer, and a time-out is then better than a false "not found". So a member
// calls a source needed, but only in the minutes after its own start, or for a ration of time while records come.

const (
	// maxSources bounds those that are kept track of.
	maxSources = 2 * maxCalled
	// A source is asked whether it still has more after firstPause, and after three times as long for each turn that
	// brings nothing. One that answers is asked at least once in longestPause.
	firstPause, longestPause = time.Second, 30 * time.Second
	// A source is not named once it has missed maxMisses calls in a row. It is forgotten after silence for forgetAfter.
	maxMisses, forgetAfter = 4, 10 * time.Minute
	// A source counts as giving for givingFor after its last record.
	givingFor = 3 * time.Minute
	// Giving sources can be needed for ration at a stretch, which takes rationRest times as long to earn back.
	ration, rationRest = 20 * time.Minute, 16
	// One source uses up at most fairPart of that, so that a liar leaves some for an honest holder.
	fairPart = ration / 2
	// The sources that a peer has in its first settlingTime of serving are needed for that long. One that has shown
	// more than its word is for neededFor, which is time enough to hand over a full store at the least cap.
	settlingTime, neededFor = time.Minute, 10 * time.Minute
	// A peer that has kept its store lacks far less than a newcomer, and goes by a mere word only for briefly.
	briefly = 15 * time.Second
)

// A footing is how a peer stood among its neighbours when it last began to serve.
type footing uint8

const (
	// amongSettled says that most had long had everything. Readers hear those, so the peer needs no source.
	amongSettled footing = iota
	// amongNewcomers says that most were new or had been away too, so any one holder may be all who has a record.
	amongNewcomers
	// outvoted says that most had more than it could get.
	outvoted
)

// sources are the holders that may have records which the peer lacks. It asks each in turn until that has no more.
type sources struct {
	r   *Repairer
	all []*source
	// caughtUp is when the peer last did.
	caughtUp time.Time
	footing  footing
	// lastNews is the latest of any source's.
	lastNews time.Time
	// rationed is run up while a source is giving, and so is its own in used. Those outlast the source, since a liar
	// could have itself dropped.
	rationed timer.Bucket
	used     recent.Map[keyspace.Point, timer.Bucket]
	// newUntil is on disk. A newcomer that restarts in the middle of a hand-over is a newcomer still.
	newUntil time.Time
	// corrections are those that anyone has brought, and mended is where the peer has had them all. See debts.go.
	corrections edits
	mended      []keyspace.Ball
	// savedDebts is as the disk has it.
	savedDebts string
}

type source struct {
	position keyspace.Point
	// owes says that it may have copies to hand over. shares says that it may have more to pull, within radius.
	owes, shares bool
	radius       keyspace.Distance
	// count is how many it had to pull, as far from the peer as counted. hadMore is set when it misses a call.
	count   int
	counted keyspace.Distance
	hadMore bool
	// origin is explained at noteOrigin.
	origin bool
	// owed are some of the versions that it last said it had to hand over.
	owed []wire.Listing
	// where passes the points of all of them, as far from the peer as it was asked about.
	where wire.Filter
	asked keyspace.Distance
	// offered says that it has listed versions that the peer lacked, and bootstrap that the peer has joined through it.
	offered, bootstrap bool
	// added is when it was, firstOffer when offered was set, and lastNews when it last gave a version
	// that the peer had missed.
	added, firstOffer, lastNews time.Time
	// filler says that it had records which the peer had missed when the last round ended, and has had ever since.
	filler bool
	// heard is when it last spoke, or else when it was added, and misses counts the calls that it has missed since.
	heard  time.Time
	misses int
	// absent is for how long it has been missing calls, in all.
	absent time.Duration
	// corrections are those that it has brought itself.
	corrections edits
	// busy says that it has refused the last one.
	busy bool
	// given counts the records that it has given and the peer lacked, and gave is when another owner's last came.
	given int
	gave  time.Time
	pause time.Duration
	turn  timer.Timer
}

// name returns the sources that a reader of point should ask: the likeliest, the first to have offered copies, and one
// of the rest at random. So the members of a home mostly agree, and yet liars cannot take all the places.
func (ss *sources) name(point keyspace.Point) (named []wire.Source) {
	r := ss.r
	var relevant []*source
	for _, s := range ss.all {
		if ss.covers(s, point) {
			relevant = append(relevant, s)
		}
	}
	if len(relevant) == 0 {
		return nil
	}
	relevant = env.Draw(r.env.Rand, relevant, len(relevant))
	slices.SortStableFunc(relevant, func(a, b *source) int { return ss.byMerit(b, a) })
	ss.putOriginFirst(relevant[1:])
	if last := wire.MaxSources - 1; len(relevant) > last {
		drawn := last + r.env.Rand.IntN(len(relevant)-last)
		relevant[last], relevant[drawn] = relevant[drawn], relevant[last]
	}
	for _, s := range relevant {
		// A holder that has just come on is ahead of its announcement, and has no address that can be trusted.
		if member, listed := r.contactAt(s.position); listed && len(named) < wire.MaxSources {
			outdates := ss.outdates(s, point)
			needed, indispensable := outdates || ss.needed(s), outdates || ss.indispensable(s)
			named = append(named, wire.Source{Contact: member, Needed: needed, Indispensable: indispensable})
		}
	}
	return named
}

// putOriginFirst moves the needed source that was the first to offer copies to the front. Members pass on what a holder
// has dealt to them, and soon give more than it does. It is still the only one who has the rest.
func (ss *sources) putOriginFirst(list []*source) {
	origin := -1
	for i, s := range list {
		if !s.offered || !ss.needed(s) {
			continue
		}
		if origin < 0 || s.firstOffer.Before(list[origin].firstOffer) {
			origin = i
		}
	}
	if origin > 0 {
		list[0], list[origin] = list[origin], list[0]
	}
}

// needed reports whether the peer should not say that a key has nothing unless the reader has heard a source.
func (ss *sources) needed(s *source) bool {
	own, _ := ss.used.Get(s.position)
	left := max(ss.spent(ss.rationed), ss.spent(own)) < ration
	return ss.missed(s) || ss.neededSinceStart(s) || (left && ss.handsOver(s))
}

// spent returns how much of a ration has yet to be earned back.
func (ss *sources) spent(b timer.Bucket) time.Duration { return b.Owed(ss.r.env.Now()) / rationRest }

func (ss *sources) spend(b *timer.Bucket) {
	now := ss.r.env.Now()
	b.Spend(now, (rationRest+1)*repairGap)
	b.Forgive(now, (ration+time.Minute)*rationRest)
}

// handsOver reports whether a member has copies to hand over, and had lately given one when it was last heard.
func (ss *sources) handsOver(s *source) bool {
	return s.owes && s.heard.Sub(s.gave) < givingFor && ss.listed(s) && (!ss.silent(s) || ss.undelivered(s))
}

func (ss *sources) listed(s *source) bool {
	_, listed := ss.r.contactAt(s.position)
	return listed
}

// tick books the time in which a source is needed for its records' sake. Any liar can sign records, so once the ration
// is used up the time is booked all the same, and a liar who goes on gains nothing more.
func (ss *sources) tick() {
	shared := false
	for _, s := range ss.all {
		if s.misses > 0 {
			s.absent += repairGap
		}
		if !ss.handsOver(s) {
			continue
		}
		own, _ := ss.used.Get(s.position)
		shared = shared || ss.spent(own) < fairPart
		ss.spend(&own)
		ss.used.Put(s.position, own)
	}
	if shared {
		ss.spend(&ss.rationed)
	}
	ss.settleDebts()
}

// neededSinceStart reports whether an original source is still believed for the sake of the peer's start.
func (ss *sources) neededSinceStart(s *source) bool {
	lagsFor := ss.r.lags() && ss.fills(s)
	if !ss.r.catchUp.done || lagsFor {
		return true
	}
	if !ss.original(s) {
		return false
	}
	lasts, newcomer := briefly, ss.caughtUp.Before(ss.newUntil)
	switch {
	case s.given > 0, newcomer && s.offered, ss.footing == outvoted, newcomer && s.bootstrap:
		lasts = neededFor
	case len(ss.corrections) > 0 && ss.inDebt(s):
		lasts = neededFor
	case newcomer:
		lasts = settlingTime
	}
	return ss.r.env.Since(ss.caughtUp) < lasts
}

// byMerit orders sources by how likely they are to have what nobody else does, and then by what they have given.
func (ss *sources) byMerit(a, b *source) int {
	rank := func(s *source) int {
		switch {
		case s.offered:
			return 3
		case s.owes && (s.bootstrap || s.busy):
			return 2 // The holder that all need is the likeliest to be overloaded.
		case s.owes:
			return 1
		}
		return 0 // What it shares, other neighbours have too or soon will.
	}
	// Members who lag pass records on to each other, and soon give more than the holder who has them all.
	rest := func(s *source) int {
		switch {
		case s.origin && ss.missed(s):
			return math.MaxInt
		case s.origin && ss.inDebt(s), ss.silent(s) && ss.missed(s):
			return math.MaxInt - 1
		case !ss.r.lags() || !ss.fills(s):
			return 0
		case s.offered || s.count == 0: // It is handing over, or has been too busy to say how many it has.
			return math.MaxInt - 2
		}
		return s.count
	}
	return cmp.Or(cmp.Compare(rest(a), rest(b)), cmp.Compare(rank(a), rank(b)), cmp.Compare(ss.lately(a), ss.lately(b)))
}

// lately returns how many records a source has given, or 0 if it has stopped.
func (ss *sources) lately(s *source) int {
	if ss.r.env.Since(s.gave) >= givingFor {
		return 0
	}
	return s.given
}

// covers reports whether a source may have a record at point, and is worth a reader's request.
func (ss *sources) covers(s *source, point keyspace.Point) bool {
	shared, owed := s.shares && s.position.To(point) <= s.radius, ss.mayOwe(s, point)
	if ss.silent(s) {
		// After an accident many have died as sources, so each is missed only for what it has shown to have.
		shared, owed = shared && ss.unpulled(s), s.owes && s.where.Passes(point)
	}
	if !shared && !owed {
		return false
	}
	return ss.there(s)
}

// mayOwe reports whether a source may have a copy to hand over at point. In a busy network most holders have a few.
func (ss *sources) mayOwe(s *source, point keyspace.Point) bool {
	return s.owes && (s.where.Passes(point) || ss.r.env.Self.Position.To(point) > s.asked)
}

// silent reports whether a source has missed too many requests in a row. Calls alone take half a minute to show that.
func (ss *sources) silent(s *source) bool {
	if s.misses == 0 {
		return false
	}
	missed, _ := ss.r.table.Misses(s.position)
	return s.misses >= maxMisses || missed > maxMisses
}

// there reports whether a source answers, or may only be paused and have records that nobody else has brought.
func (ss *sources) there(s *source) bool {
	if !ss.silent(s) || ss.missed(s) {
		return true
	}
	return s.given > 0 && ss.undelivered(s) && ss.needed(s)
}

// undelivered reports whether the peer still lacks something of what a silent source last had for it.
func (ss *sources) undelivered(s *source) bool {
	spoke := s.offered || (s.busy && s.given > 0)
	untold := s.owes && spoke && len(s.owed) == 0
	return untold || ss.unpulled(s) || slices.ContainsFunc(s.owed, ss.r.wants)
}

// unpulled is undelivered for what was left to pull. A count does not show later versions.
func (ss *sources) unpulled(s *source) bool {
	return s.shares && (s.hadMore || ss.corrects(s, ss.r.env.Self.Position))
}

// need reports whether the peer needs some source for a point.
func (ss *sources) need(point keyspace.Point) bool {
	return slices.ContainsFunc(ss.all, func(s *source) bool { return ss.covers(s, point) && ss.needed(s) })
}

// complete reports whether the peer has all that there is at a point, as far as it knows.
func (r *Repairer) complete(point keyspace.Point) bool {
	return r.fullDuty(point) == storage.Replica && !r.sources.need(point)
}

// unsettled reports whether the peer needs any source.
func (ss *sources) unsettled() bool {
	return slices.ContainsFunc(ss.all, func(s *source) bool {
		return ss.there(s) && (ss.needed(s) || ss.corrects(s, ss.r.env.Self.Position))
	})
}
