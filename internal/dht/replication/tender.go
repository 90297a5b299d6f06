package replication

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// tendGap is the time between two keys, while there are any to tend.
	tendGap = time.Second
	// A stray is handed to so many members of its home, who spread it among the rest.
	handedTo = 3
	// One holder in saltingShare copies a crowded key to its salted homes, which leaves about
	// six honest ones to do it. They wait for saltAfter, since the publisher may be at it.
	saltingShare, saltAfter = 3, 10 * time.Second
	// The holders of a salted home go through the key's homes again about once in revisit, each.
	// Between them all that is every few minutes.
	revisit = 90 * time.Minute
)

// A Tender copies records to where repair does not reach, for owners who may be long gone.
//
// A stray goes back to its home. A record in a crowded home goes to its salted homes. A salted
// replica goes back to home 0 every few minutes, so that home is up to date when the crowd leaves.
type Tender struct {
	*Repairer
	finder lookup.Finder
	timer  timer.Timer
	busy   bool
	// crowded says that the peer stood in a crowd when it last looked.
	crowded bool
}

// NewTender starts a Tender.
func NewTender(r *Repairer, finder lookup.Finder) *Tender {
	t := &Tender{Repairer: r, finder: finder}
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
	for c := range t.server.Salted() {
		if homes := len(lookup.Level(lookup.LevelOf(c.Home))); t.env.Rand.Int64N(int64(revisit/repairGap)*int64(homes)) == 0 {
			t.rewrite([]storage.Copy{c})
			return
		}
	}
	if !t.timer.Running() {
		t.next()
	}
}

// next tends one key, and comes back for another.
func (t *Tender) next() {
	if !t.CaughtUp() || t.busy || t.ep.Congested() {
		return
	}
	now, wide := t.env.Now(), keyspace.Ball{Centre: t.env.Self.Position, Radius: t.radius.Times(1.5)}
	if t.server.HasStrays(wide) {
		// The newest is the likeliest to be missing from its home.
		t.handOff(t.server.Untended(wire.MaxLimit, func(c *storage.Copy) bool { return !wide.Has(c.Point) },
			func(a, b *storage.Copy) bool { return a.Record.Seq() > b.Record.Seq() }))
		t.env.Reset(&t.timer, tendGap)
		return
	}
	// Each holder goes in an order of its own, so that between them they are soon through.
	order := t.env.Rand.Uint64()
	for t.crowded {
		copies := t.server.Untended(wire.MaxLimit,
			func(c *storage.Copy) bool {
				return now.Sub(c.Record.Issued()).Abs() > saltAfter && c.Record.Keep().After(now)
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

func (t *Tender) handOff(copies []storage.Copy) {
	home := t.table.Home(copies[0].Point)
	for _, e := range env.Draw(t.env.Rand, home, handedTo) {
		to, ok := t.members.Contact(e)
		for _, c := range copies {
			if ok && c.Record.Keep().After(t.env.Now()) {
				t.ep.Call(&t.job, to, &wire.Store{Record: c.Record, Home: c.Home}, rpc.ReplyWait, func(*wire.Packet) {})
			}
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
