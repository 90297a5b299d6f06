package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// tendGap is the time between two keys, while there are any to tend, and keysAtOnce how many are tended side by side.
	tendGap, keysAtOnce = 500 * time.Millisecond, 3
	// One holder in saltingShare copies a key to its salted homes, which leaves about
	// six honest ones to do it.
	saltingShare = 3
	// A holder takes on up to maxTended of a key's owners at a time.
	// The first inOrder are written in the order in which they came.
	maxTended, inOrder = 1024, 2 * wire.MaxLimit
	// The holders of a salted home go through the key's homes again about once in revisit, each.
	// Between them all that is every few minutes.
	revisit = 90 * time.Minute
	// Writing a key's homes takes from a hundred packets to tens of thousands, and any owner can cause it with one
	// Store. So each owner's records get ownerRate bytes a second, which pays for the revisits of three keys, and may
	// be ownerBurst ahead of that, which is a first level for four. A record whose owner is in debt waits.
	ownerRate, ownerBurst = 20, 6 * time.Hour
	// debtors is how many owners' debts are kept.
	debtors = 4096
)

// A Tender copies records to where repair does not reach, for owners who may be long gone.
//
// A key with more owners than its home can be trusted with goes to its salted homes. A salted
// replica goes back to home 0 every few minutes, so that home is up to date when the crowd leaves.
type Tender struct {
	*Repairer
	finder lookup.Finder
	timer  timer.Timer
	// busy are the points whose copies are being written.
	busy  []keyspace.Point
	debts recent.Map[record.Tag, timer.Bucket]
	// salt picks the keys that fall to this holder.
	salt uint64
	// crowded says that the peer stood in a crowd when it last looked.
	crowded bool
	origins *origins
}

// NewTender starts a Tender.
func NewTender(r *Repairer, finder lookup.Finder) *Tender {
	t := &Tender{Repairer: r, finder: finder, debts: recent.New[record.Tag, timer.Bucket](debtors)}
	t.timer.Fire, t.salt, t.origins = t.next, keyspace.Mix(uint64(r.env.Self.Position)), newOrigins(r, finder)
	r.env.Every(repairGap, r.env.Rand, t.tick)
	return t
}

// Crowded reports whether a key near the peer is under attack.
func (t *Tender) Crowded() bool { return t.crowded }

func (t *Tender) tick() {
	was := t.crowded
	// A home is narrower than what the peer holds, so the crowd may be at either end.
	t.crowded = t.table.Crowded(t.env.Self.Position) || t.table.Crowded(t.env.Self.Position^keyspace.Point(t.radius))
	if t.crowded && !was {
		t.env.Warn("far too many peers stand near this node: a key here is under attack, and its records are being copied elsewhere")
	}
	if !t.CaughtUp() {
		return
	}
	t.origins.tick()
	if len(t.busy) > 0 {
		return
	}
	var due []wire.Place
	for c := range t.server.Salted() {
		homes := int64(1) << (2 * record.LevelOf(c.Home))
		if t.env.Rand.Int64N(int64(revisit/repairGap)*homes) == 0 && t.solvent(c) {
			due = append(due, c.Place())
		}
	}
	if len(due) > 0 {
		t.revisit(env.Draw(t.env.Rand, due, 1)[0])
	}
	if !t.timer.Running() {
		t.next()
	}
}

// revisit tends the salted copy at a place once more.
func (t *Tender) revisit(place wire.Place) {
	t.server.With([]keyspace.Point{place.Point}, func(error) {
		if c, held := t.server.Get(place.Point, place.Owner); held {
			t.tend([]storage.Copy{c})
		}
	})
}

// next begins on the key with the most owners that needs it, since its page is the first that liars can take.
// Among equals each holder goes in an order of its own, so that between them they are soon through.
func (t *Tender) next() {
	if !t.CaughtUp() || len(t.busy) >= keysAtOnce || t.ep.Defers() {
		return
	}
	t.server.Charge(func() {
		point, ok := t.due()
		if !ok {
			return
		}
		t.server.With([]keyspace.Point{point}, func(error) {
			if copies := t.server.Untended(point, maxTended, t.needs()); len(copies) > 0 {
				t.tend(copies)
				t.env.Reset(&t.timer, tendGap)
			}
		})
	})
}

// due returns the key to tend next, if any.
func (t *Tender) due() (keyspace.Point, bool) {
	if !t.anyMayExceed() {
		return 0, false
	}
	return t.server.Neediest(t.needs(), func(a, b keyspace.Point) bool {
		return cmp.Or(cmp.Compare(t.server.Owners(b), t.server.Owners(a)), cmp.Compare(t.lot(a), t.lot(b))) < 0
	})
}

// needs returns a function that reports whether the peer should tend a copy now.
func (t *Tender) needs() func(*storage.Brief) bool {
	// A key's copies come one after another, so its home is measured once.
	var last keyspace.Point
	measured, exceeds, now := false, false, t.env.Now()
	return func(c *storage.Brief) bool {
		if !t.fallsToUs(c.Point, c.Home) {
			return false
		}
		if !measured || last != c.Point {
			measured, last, exceeds = true, c.Point, t.table.Exceeds(c.Point, t.server.Owners(c.Point))
			// Repair brings owners in any order, and the salted homes would take that for the true one.
			exceeds = exceeds && (!unordered(t.server.At(c.Point)) || t.heir.knows(c.Point))
		}
		return exceeds && c.Keep().After(now) && t.solvent(c)
	}
}

// anyMayExceed spares most holders a search of their stores.
func (t *Tender) anyMayExceed() bool {
	if t.table.MayExceed(t.Ball(), 1) {
		return true
	}
	for copies := range t.server.Shared() {
		if t.fallsToUs(copies[0].Point, copies[0].Home) && t.table.Exceeds(copies[0].Point, len(copies)) {
			return true
		}
	}
	return false
}

// fallsToUs reports whether the peer is one of those who tend a key, and is not at it already.
func (t *Tender) fallsToUs(point keyspace.Point, home record.Home) bool {
	holders := uint64(saltingShare) << (2 * record.LevelOf(home))
	return t.lot(point)%holders == 0 && t.Ball().Has(point) && !slices.Contains(t.busy, point)
}

func (t *Tender) lot(point keyspace.Point) uint64 { return keyspace.Mix(uint64(point) ^ t.salt) }

// tend writes copies of one key, which are the oldest first. After the first few each
// holder goes in an order of its own, so that they share the work on a key with many owners.
//
// That can take minutes, and an owner who sees no crowd writes its update to home 0 alone. So updates take turns
// with the rest.
func (t *Tender) tend(copies []storage.Copy) {
	point, batches := copies[0].Point, slices.Collect(slices.Chunk(copies, wire.MaxLimit))
	rest := batches[min(len(batches), inOrder/wire.MaxLimit):]
	env.Draw(t.env.Rand, rest, len(rest))
	t.busy = append(t.busy, point)
	owners := map[record.Tag]bool{}
	for _, c := range t.server.At(point) {
		owners[c.Place().Owner] = true
	}
	var next func()
	next = func() {
		if len(batches) == 0 {
			t.busy = slices.DeleteFunc(t.busy, func(busy keyspace.Point) bool { return busy == point })
			t.env.Reset(&t.timer, tendGap)
			return
		}
		batch, salt := batches[0], (*Copier).SaltOnce
		if len(rest) > 0 && batch[0].Record == copies[0].Record {
			// Another holder may have the seniors at only one home so far, and our later batches must not overtake them.
			salt = (*Copier).Salt
		}
		batches = batches[1:]
		t.rewrite(batch, salt, func() { t.rewriteUpdates(point, owners, next) })
	}
	next()
}

// rewriteUpdates writes one batch of the new versions that the given owners have at point, the oldest owners first.
func (t *Tender) rewriteUpdates(point keyspace.Point, owners map[record.Tag]bool, done func()) {
	exceeds := t.table.Exceeds(point, len(owners))
	updated := func(c *storage.Brief) bool { return exceeds && owners[c.Place().Owner] && t.solvent(c) }
	if updates := t.server.Untended(point, wire.MaxLimit, updated); len(updates) > 0 {
		t.rewrite(updates, (*Copier).SaltOnce, done)
	} else {
		done()
	}
}

// rewrite does for copies what their owners would: it writes home 0, and salted homes if that is not ample.
// A holder at home 0 leaves that to repair.
func (t *Tender) rewrite(copies []storage.Copy, salt func(*Copier, func(error)), done func()) {
	copier := &Copier{Finder: t.finder, Job: &rpc.Job{Purpose: wire.ForRepair}}
	for _, c := range copies {
		copier.Records = append(copier.Records, c.Record)
	}
	copier.Owners = max(len(t.server.At(copies[0].Point))-len(copies), 0)
	finish := func(error) {
		t.charge(copies, copier.Job.Sent+copier.Job.Spared) // The replies are as long without padding.
		done()
	}
	if copies[0].Home == 0 {
		salt(copier, finish)
		return
	}
	copier.To(0, func(result Copied) {
		if result.Ample {
			finish(nil)
		} else {
			salt(copier, finish)
		}
	})
}

func (t *Tender) solvent(c *storage.Brief) bool {
	debt, _ := t.debts.Get(c.Place().Owner)
	return debt.Owed(t.env.Now()) < ownerBurst
}

// charge divides the bytes that were sent for copies among their owners.
func (t *Tender) charge(copies []storage.Copy, sent int) {
	for _, c := range copies {
		debt, _ := t.debts.Get(c.Place().Owner)
		debt.Spend(t.env.Now(), time.Duration(sent/len(copies))*time.Second/ownerRate)
		t.debts.Put(c.Place().Owner, debt)
	}
}
