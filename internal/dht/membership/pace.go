package membership

import (
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file decides how quickly gossip goes: in haste while a list is young, and then no faster than news needs.

const (
	// gossipGap is the time between two slices of one list. Three in four have only what is
	// recent, and the fourth has everything, which mends whatever the others missed.
	gossipGap, wholeEvery = 3 * time.Second, 4
	// newsFor is about as long as news takes to reach a whole zone.
	newsFor = 5 * time.Minute
	// One slice has all the recent news of a shortList. A full zone takes shortTurns slices for one lap of its own.
	shortList, shortTurns = int(sliceSize * RenewalPeriod / newsFor), 4
	// lapTurns is about the most turns that a lap may take, which is what the fullest zone needs. News moves one step in
	// a lap, and all the IDs of a new crowd are recent. With one slice to a turn, they would hold back all other news.
	lapTurns = 6

	// Until a list has had FullPasses, up to hurried slices of it are compared at once.
	hurried = 4
	// pagesPerSecond bounds all requests. It brings unhurriedList members in 15 s.
	pagesPerSecond, unhurriedList = 25, 3000
	// maxHaste multiplies both for a full zone and column, which then take 15 s at 190 kB/s.
	maxHaste = 6
	// syncSize is about the bytes that the request for a page takes, with its headers.
	syncSize = wire.MaxDatagram/wire.Amplification + 60
)

// haste returns by how much to hurry lists of their expected length. It leaves a third of the upload cap alone.
func (g *Gossip) haste() float64 {
	m := g.members
	members := m.expectedIn(&m.Zone)
	if m.shape.ZoneBits > 0 {
		members += m.expectedIn(&m.Column)
	}
	haste := min(members/unhurriedList, maxHaste)
	if share := g.ep.Takes(pagesPerSecond * syncSize).Seconds(); share > 0 {
		haste = min(haste, 2.0/3/share)
	}
	return max(haste, 1)
}

// turnTime returns how long one partner may keep a slice of a pass to itself.
func (g *Gossip) turnTime() time.Duration { return time.Duration(float64(sessionTime) / g.haste()) }

func (g *Gossip) tick() {
	// A few members' list costs next to nothing, and their peer serves nobody without it.
	if m := g.members; (m.complete || m.size >= record.Quorum) && g.ep.Defers() {
		return
	}
	for i := range g.sweeps {
		s := &g.sweeps[i]
		switch {
		case !g.active(s):
		case s.list.passes < FullPasses:
			g.hurry()
		default:
			g.takeTurn(s)
		}
		s.turns++
	}
}

// takeTurn compares the next slice of a list that is of age, if one is due. A short list of a large network
// gets as many laps as a full one. A small network has only one list, in which every member matters, so that misses
// no turn.
func (g *Gossip) takeTurn(s *sweep) {
	turn, alone := s.turns, g.members.shape.ZoneBits == 0
	if !alone && s.list.Len() <= shortList {
		if turn%shortTurns != 0 {
			return
		}
		turn /= shortTurns
	}
	oneSlice := alone && s.list.Len() <= sliceSize
	if oneSlice || turn%wholeEvery == 0 {
		g.compareWhole(s)
		return
	}
	for range 1 + max(s.lap, s.lastLap)/(lapTurns+1) {
		g.compareRecent(s)
		if s.lap == 0 {
			break
		}
	}
}

// compareRecent asks for what is new in the next slice. The smaller the list, the further back that goes.
func (g *Gossip) compareRecent(s *sweep) {
	l := s.list
	since := unixOf(g.env.Now().Add(-max(newsFor, RenewalPeriod*sliceSize/time.Duration(max(l.Len(), sliceSize)))))
	if !l.within.Has(s.next) {
		s.next = l.within.First
	}
	slice := cut(l, keyspace.Range{First: s.next, Last: l.within.Last}, since)
	s.next, s.lap = slice.Last+1, s.lap+1
	if slice.Last == l.within.Last {
		s.lap, s.lastLap = 0, s.lap
	}
	partner, ok := g.companion(s)
	if !ok {
		return
	}
	s.companion = partner
	if slice.Last == l.within.Last {
		s.companion = wire.Contact{}
	}
	recent := session{list: l, partner: partner, rest: slice, since: since, deadline: g.env.Now().Add(gossipGap)}
	g.pull(recent, func(p pulled) { s.heard(partner, p) })
}

// companion returns the partner for this lap of the list, or draws one. Each member is still compared with a fresh
// partner each time, and both ends have a fourth as many addresses for their routers to remember.
func (g *Gossip) companion(s *sweep) (wire.Contact, bool) {
	if s.companion.Addr.IsValid() && s.list.passes == FullPasses {
		return s.companion, true
	}
	return g.partner(s.list)
}

// heard takes the end of a session. A companion that does not answer is not waited for again.
func (s *sweep) heard(partner wire.Contact, p pulled) {
	if !p.finished && partner == s.companion {
		s.companion = wire.Contact{}
	}
}
