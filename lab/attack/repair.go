package attack

import (
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/scenario"
)

// serveCompare vouches for itself, so as to count towards a catching up. Those who have something
// to offer differ everywhere, so that they are pulled from. The rest have nothing to compare.
func (a *Attacker) serveCompare(q inquiry, m *wire.Compare) wire.Body {
	switch q.behaviour {
	case scenario.Owe, scenario.Drip:
		return a.owe(m)
	case scenario.Vouch:
		return vouch(m)
	case scenario.Lost:
		return a.poseAsLost(m)
	}
	reply := &wire.Compared{CaughtUp: true, Radius: keyspace.Everywhere}
	if q.behaviour == scenario.Replay || q.behaviour == scenario.Forge || q.behaviour == scenario.Bluff {
		last := m.Scope.First
		for i := m.Parts; i > 1; i-- {
			last.Point += (m.Scope.Last.Point - last.Point) / keyspace.Point(i)
			reply.Parts = append(reply.Parts, wire.Part{Last: last, Sum: a.rand.Uint64()})
		}
		reply.Parts = append(reply.Parts, wire.Part{Last: m.Scope.Last, Sum: a.rand.Uint64()})
	}
	return reply
}

// servePull always has more to come, and offers old or altered versions of a
// record that the asker should hold.
func (a *Attacker) servePull(q inquiry, pull *wire.Pull) wire.Body {
	reply := &wire.Pulled{More: true}
	if q.behaviour == scenario.Drip {
		if r, ok := a.drip(q, pull); ok {
			reply.Copies = []wire.Store{{Record: r}}
		}
	}
	if q.behaviour == scenario.Replay || q.behaviour == scenario.Forge {
		if r, ok := a.gang.hoard.near(q.Position); ok {
			if q.behaviour == scenario.Forge {
				r = a.alter(r)
			}
			reply.Copies = []wire.Store{{Record: r}}
		}
	}
	return reply
}
