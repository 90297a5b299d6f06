package presence

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file is a Search's side of the Boards. It asks a holder for the heartbeats of a first page's owners before it
// asks their witnesses, and afterwards leaves those that were missing with all the holders.

const (
	// boardsAsked is how many are asked about one owner at most.
	boardsAsked = 2
	// An owner of a popular key is likely to be on the page once so many holders list it. Until then it may be one that
	// only a liar shows, so only the first few are checked, for the sake of a caller who needs just one.
	likelyListers, firstFew = 3, 2
)

// gathering is what a Search knows of the Boards.
type gathering struct {
	// deferred are the records whose owners nobody has been asked about, and released counts the others.
	deferred []record.Record
	released int
	// empty are the holders who have lacked most of what they were asked for.
	empty []*lookup.Peer
	// missed are the owners whom no Board has had, and wanted says that other readers could use their heartbeats.
	missed []identity.Key
	wanted bool
}

// release begins to find out about the owners who are worth it by now.
func (s *Search) release() {
	var due []record.Record
	s.boards.deferred = slices.DeleteFunc(s.boards.deferred, func(r record.Record) bool {
		listers := len(s.first.Keepers(r))
		unlikely := listers > 0 && listers < likelyListers && s.boards.released >= firstFew
		if unlikely && !hasOwner(s.shown(), r) && len(s.jobs) == 1 {
			return false
		}
		due, s.boards.released = append(due, r), s.boards.released+1
		return true
	})
	s.gather(due, boardsAsked)
	if len(s.boards.deferred) > 0 && s.settled.IsZero() {
		s.env.Reset(&s.timer, s.ep.Gauge.Patience()/15)
	}
}

func hasOwner(records []record.Record, of record.Record) bool {
	return slices.ContainsFunc(records, func(r record.Record) bool { return r.Owner() == of.Owner() })
}

// gather finds out about the owners of records, from Boards if the key has any. An owner whom one lacks is checked,
// unless it has lacked most and tries remain: its holder may be new, or a liar.
func (s *Search) gather(records []record.Record, tries int) {
	for len(records) > 0 {
		keepers := s.first.Keepers(records[0])
		i := slices.IndexFunc(keepers, func(p *lookup.Peer) bool { return !slices.Contains(s.boards.empty, p) })
		if i < 0 && tries == boardsAsked {
			i = len(keepers) - 1
		}
		if i < 0 || tries == 0 {
			s.enqueue(records[0].Owner())
			records = records[1:]
			continue
		}
		n := min(len(records), wire.MaxGathered)
		s.askBoard(keepers[i], records[:n], tries-1)
		records = records[n:]
	}
}

// askBoard gives a holder about as long as it has just taken to answer.
func (s *Search) askBoard(keeper *lookup.Peer, records []record.Record, tries int) {
	request := &wire.Gather{Point: s.query.Key.Point(s.env.Network, 0)}
	for _, r := range records {
		request.Owners = append(request.Owners, r.Version().Owner)
	}
	var asking *rpc.Fanout
	lacked := records
	asking = s.ep.Fanout(s.jobs[0], func() {
		if asking.Waiting() {
			return
		}
		asking.Close()
		if 2*len(lacked) > len(records) {
			s.boards.empty = append(s.boards.empty, keeper)
		} else {
			tries = 0
		}
		s.gather(lacked, tries)
	})
	s.stops = append(s.stops, asking.Close)
	patience := s.ep.Gauge.Patience()
	asking.Ask(keeper.Contact, request, min(keeper.Took*5/4+patience/10, patience/2), func(reply *wire.Packet, _ bool) {
		if gathered, ok := rpc.BodyOf[*wire.Gathered](reply); ok {
			lacked = s.takeGathered(records, gathered)
		}
	})
}

// takeGathered returns the records whose owners are still to be found out about.
func (s *Search) takeGathered(records []record.Record, gathered *wire.Gathered) (lacked []record.Record) {
	s.boards.wanted = s.boards.wanted || gathered.Wanted
	for i, r := range records {
		var beat wire.Heartbeat
		if i < len(gathered.Beats) {
			beat = gathered.Beats[i].Heartbeat
		}
		if s.suffices(beat) && Verify(s.env, r.Owner(), beat) {
			s.conclude(r.Owner(), Online, beat)
			s.learn(r.Owner(), Online)
		} else {
			lacked = append(lacked, r)
		}
	}
	return lacked
}

// pin leaves the heartbeats that had to be fetched from witnesses with the holders of their owners' records.
func (s *Search) pin() {
	if !s.boards.wanted {
		return
	}
	var keepers []*lookup.Peer
	beats := map[*lookup.Peer][]wire.Pinned{}
	for _, r := range s.page.Records {
		pinned := wire.Pinned{Owner: r.Owner(), Heartbeat: s.beats[r.Owner()]}
		if !slices.Contains(s.boards.missed, pinned.Owner) || !mayBeLatest(pinned.Heartbeat, agreedNow(s.env)) {
			continue
		}
		for _, keeper := range s.first.Keepers(r) {
			if beats[keeper] == nil {
				keepers = append(keepers, keeper)
			}
			beats[keeper] = append(beats[keeper], pinned)
		}
	}
	telling := s.ep.Fanout(s.jobs[0], func() {})
	for _, keeper := range keepers {
		for some := range slices.Chunk(beats[keeper], wire.MaxPinned) {
			if !s.ep.Congested() && keeper.Contact.Key != s.env.Self.Key {
				telling.Tell(keeper.Contact, &wire.Pin{Beats: some})
			}
		}
	}
}
