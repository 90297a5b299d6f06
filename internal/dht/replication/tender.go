package replication

import (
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
	// tendGap is the time between two keys, while there are any to tend.
	tendGap = time.Second
	// One holder in saltingShare copies a crowded key to its salted homes, which leaves about
	// six honest ones to do it. They wait for saltAfter, since the publisher may be at it.
	saltingShare, saltAfter = 3, 10 * time.Second
	// The holders of a salted home go through the key's homes again about once in revisit, each.
	// Between them all that is every few minutes.
	revisit = 90 * time.Minute
	// Writing a key's homes takes from a hundred packets to tens of thousands, and any owner can cause it with one
	// Store. So each owner's records get ownerRate bytes a second, which pays for the revisits of three keys, and may
	// be ownerBurst ahead of that, which is a first level for four. A record whose owner is in debt waits.
	ownerRate, ownerBurst = 20, 6 * time.Hour
	// debtors is how many owners' debts are kept.
	debtors = 4096
	// maxGlances bounds the search for a key to tend, which goes through the whole store for each that it passes over.
	maxGlances = 1 << 20
)

// A Tender copies records to where repair does not reach, for owners who may be long gone.
//
// A record in a crowded home goes to its salted homes. A salted
// replica goes back to home 0 every few minutes, so that home is up to date when the crowd leaves.
type Tender struct {
	*Repairer
	finder lookup.Finder
	timer  timer.Timer
	busy   bool
	debts  recent.Map[record.Tag, timer.Bucket]
	// crowded says that the peer stood in a crowd when it last looked.
	crowded bool
}

// NewTender starts a Tender.
func NewTender(r *Repairer, finder lookup.Finder) *Tender {
	t := &Tender{Repairer: r, finder: finder, debts: recent.New[record.Tag, timer.Bucket](debtors)}
	t.timer.Fire = t.next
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
	if !t.CaughtUp() || t.busy {
		return
	}
	var due []storage.Copy
	for c := range t.server.Salted() {
		if homes := int64(1) << (2 * lookup.LevelOf(c.Home)); t.env.Rand.Int64N(int64(revisit/repairGap)*homes) == 0 && t.solvent(&c) {
			due = append(due, c)
		}
	}
	if len(due) > 0 {
		t.rewrite(env.Draw(t.env.Rand, due, 1))
		return
	}
	if !t.timer.Running() {
		t.next()
	}
}

// next tends one key, and comes back for another.
func (t *Tender) next() {
	if !t.CaughtUp() || t.busy || t.ep.Defers() {
		return
	}
	now := t.env.Now()
	// Each holder goes in an order of its own, so that between them they are soon through.
	order := t.env.Rand.Uint64()
	for began := t.server.Glances(); t.crowded; {
		if t.server.Glances()-began > maxGlances {
			t.env.Reset(&t.timer, tendGap)
			return
		}
		copies := t.server.Untended(wire.MaxLimit,
			func(c *storage.Copy) bool {
				return now.Sub(c.Record.Issued()).Abs() > saltAfter && c.Record.Keep().After(now) && t.solvent(c)
			},
			func(a, b *storage.Copy) bool {
				return keyspace.Mix(uint64(a.Point)^order) < keyspace.Mix(uint64(b.Point)^order)
			})
		if len(copies) == 0 {
			return
		}
		holders := saltingShare << (2 * lookup.LevelOf(copies[0].Home))
		if t.env.Rand.IntN(holders) == 0 && t.table.Crowded(copies[0].Point) {
			t.rewrite(copies)
			return
		}
	}
}

// rewrite does for copies what their owners would: it writes home 0, and salted homes if that is crowded.
func (t *Tender) rewrite(copies []storage.Copy) {
	copier := &Copier{Finder: t.finder, Job: &rpc.Job{Purpose: wire.ForRepair}, Records: make([]record.Record, len(copies))}
	for i, c := range copies {
		copier.Records[i] = c.Record
	}
	done := func(error) {
		t.busy = false
		t.charge(copies, copier.Job.Sent)
		t.env.Reset(&t.timer, tendGap)
	}
	t.busy = true
	copier.To(0, func(result Copied) {
		if result.Crowded {
			copier.Salt(done)
		} else {
			done(nil)
		}
	})
}

func (t *Tender) solvent(c *storage.Copy) bool {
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
