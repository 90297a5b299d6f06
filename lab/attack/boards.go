package attack

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/scenario"
)

// This file has the attacks on the short cuts of a check: samples of witnesses, and heartbeats that holders keep.

// serveWhoOrSample draws a sample from accomplices. Stallers and withholders give the honest list's digest with it, so
// that the asker may turn to them for that list, and not to an honest lister. Replayers each have a list fetched in
// vain.
func (a *Attacker) serveWhoOrSample(q inquiry, who *wire.Who) wire.Body {
	found := a.serveWho(q, who)
	if !who.Sample {
		return found
	}
	sampled := &wire.Sampled{Digest: presence.Digest(found)}
	switch q.behaviour {
	case scenario.Stall, scenario.Withhold:
		sampled.Digest = presence.Digest(a.trueWitnesses(who.Position))
	case scenario.Replay:
		sampled.Digest = a.rand.Uint64()
	}
	sampled.Contacts = env.Draw(a.rand, found.Contacts, wire.SampleSize)
	return sampled
}

// trueWitnesses returns the list of an honest lister who has missed no news.
func (a *Attacker) trueWitnesses(position keyspace.Point) *wire.Found {
	g := a.gang
	around := slices.Concat(
		g.honest.nearest(position, 0, presence.Witnesses, a.elapsed()),
		g.accomplices.nearest(position, 0, presence.Witnesses, a.elapsed()),
	)
	slices.SortFunc(around, func(x, y member) int { return position.Compare(x.position, y.position) })
	around = around[:min(len(around), presence.Witnesses)]
	return &wire.Found{Count: uint16(len(around)), Contacts: g.contacts(around)}
}

func (a *Attacker) servePin(pin *wire.Pin) { a.pinned = pin.Beats }

// serveGather shows one true heartbeat at most, which keeps the asker from trying another holder, and has it pin
// whatever it finds. Forgers say that everyone is online, and so do replayers as far as they can.
func (a *Attacker) serveGather(q inquiry, gather *wire.Gather) *wire.Gathered {
	gathered := &wire.Gathered{Wanted: true, Beats: make([]wire.Seen, len(gather.Owners))}
	for i, owner := range gather.Owners {
		j := slices.IndexFunc(a.pinned, func(p wire.Pinned) bool { return record.TagOf(p.Owner) == owner })
		switch {
		case q.behaviour == scenario.Forge:
			gathered.Beats[i].Heartbeat = wire.Heartbeat{At: a.now}
		case j >= 0:
			gathered.Beats[i].Heartbeat = a.pinned[j].Heartbeat
			if q.behaviour != scenario.Replay {
				return gathered
			}
		}
	}
	return gathered
}
