package presence

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// A Board remembers at least pinnedBeats heartbeats, and the last readers of readPoints keys.
	pinnedBeats, readPoints = 1024, 64
	// A key is in demand for so long after a second reader has asked about it. A holder is asked by one reader in four.
	demandLasts = 2 * latestFor
)

// A Board is where the readers of a popular key leave the heartbeats that they have found, at its holders or caches,
// for the readers after them. A heartbeat proves itself, and a reader who finds none asks the witnesses. So a liar
// can make a Board useless, and nothing worse.
type Board struct {
	env    *env.Env
	beats  recent.Map[record.Tag, wire.Heartbeat]
	demand recent.Map[keyspace.Point, demand]
}

// demand is the last reader who has asked about a key, when it did, and when another did before it.
type demand struct {
	reader      uint64
	last, other time.Time
}

// NewBoard returns an empty Board.
func NewBoard(e *env.Env) *Board {
	return &Board{e, recent.New[record.Tag, wire.Heartbeat](pinnedBeats), recent.New[keyspace.Point, demand](readPoints)}
}

// ServeGather shows the heartbeats that may still be their owners' latest.
func (b *Board) ServeGather(q *rpc.Inquiry, m *wire.Gather) {
	d, _ := b.demand.Get(m.Point)
	if d.reader != q.Sender.Prefix() {
		d.reader, d.other = q.Sender.Prefix(), d.last
	}
	d.last = b.env.Now()
	b.demand.Put(m.Point, d)

	reply := &wire.Gathered{Wanted: b.env.Since(d.other) < demandLasts, Beats: make([]wire.Seen, len(m.Owners))}
	room, now := q.Room-wire.EmptyGatheredSize-len(m.Owners), agreedNow(b.env)
	for i, owner := range m.Owners {
		if beat, _ := b.beats.Get(owner); mayBeLatest(beat, now) && beat.Size() <= room {
			reply.Beats[i].Heartbeat, room = beat, room-beat.Size()
		}
	}
	q.Reply(reply)
}

// ServePin keeps the heartbeats that are news. It verifies them, or a liar could push out the real ones.
func (b *Board) ServePin(m *wire.Pin) {
	now := agreedNow(b.env)
	for _, pinned := range m.Beats {
		owner := record.TagOf(pinned.Owner)
		if had, _ := b.beats.Get(owner); !mayBeLatest(pinned.Heartbeat, now) || !isNews(pinned.Heartbeat, had, now) {
			continue
		}
		if !Verify(b.env, pinned.Owner, pinned.Heartbeat) {
			return
		}
		b.beats.Put(owner, pinned.Heartbeat)
	}
}

func isNews(beat, had wire.Heartbeat, now time.Time) bool {
	return beat.At.After(had.At) || !mayBeLatest(had, now)
}
