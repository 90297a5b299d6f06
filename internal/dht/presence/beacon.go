package presence

import (
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

// spreadTime is how long a new announcement takes to reach a member's witnesses, at the worst.
const spreadTime = 5 * time.Minute

// A Beacon sends a peer's heartbeats to its witnesses, unless they can come and fetch them.
type Beacon struct {
	env     *env.Env
	ep      *rpc.Endpoint
	members *membership.Members

	// open is where strangers reach the peer, and has been since opened.
	open   [2]netip.AddrPort
	opened time.Time
	// told has when each of the present witnesses was last sent a heartbeat.
	told map[wire.Contact]time.Time
	last wire.Heartbeat
}

// NewBeacon returns a Beacon, which sends nothing until Pulse is called.
func NewBeacon(e *env.Env, ep *rpc.Endpoint, members *membership.Members) *Beacon {
	return &Beacon{env: e, ep: ep, members: members}
}

// Pulse sends the heartbeats that are due. It must be called every few seconds, with the addresses at which the peer serves.
func (b *Beacon) Pulse(open [2]netip.AddrPort) {
	now := b.env.Now()
	if open != b.open {
		b.open, b.opened = open, now
	}
	if b.served() >= spreadTime {
		b.told = nil
		return
	}
	told := make(map[wire.Contact]time.Time, wire.MaxWitnesses)
	for _, c := range witnessesOf(b.members, b.env.Self.Position, b.ep.Families).Contacts {
		if told[c] = b.told[c]; now.Sub(told[c]) >= Period && c.Key != b.env.Self.Key {
			told[c] = now
			b.ep.Tell(wire.ForTable, c, &wire.Beat{Heartbeat: b.heartbeat()})
		}
	}
	b.told = told
}

// Assume puts b in the state of a peer that has long served at open. It is for simulations.
func (b *Beacon) Assume(open [2]netip.AddrPort) {
	b.open, b.opened = open, b.env.Now().Add(-spreadTime)
}

// served returns for how long the peer has been a member at its present addresses.
func (b *Beacon) served() time.Duration {
	if b.open == [2]netip.AddrPort{} {
		return 0
	}
	return b.env.Since(b.opened)
}

// heartbeat signs at most once a second, however many ask.
func (b *Beacon) heartbeat() wire.Heartbeat {
	// Round drops the monotonic reading, since a heartbeat must follow a clock that has been set.
	if now := b.env.Now().Round(0); now.Sub(b.last.At).Abs() >= time.Second {
		b.last = Sign(b.env.Network, b.env.Keys, now)
	}
	return b.last
}
