package presence

import (
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// noticeTime is how long a member must have served before every peer that it witnesses has sent it a heartbeat.
	noticeTime = Period + Period/2
	// opinions is how many members a peer in a crowd asks who its witnesses are, in each Period.
	opinions = 4
)

// A Beacon sends a peer's heartbeats to its witnesses.
type Beacon struct {
	env     *env.Env
	ep      *rpc.Endpoint
	members *membership.Members

	// open is where strangers reach the peer, and has been since opened.
	open   [2]netip.AddrPort
	opened time.Time
	// ips are how others see the peer.
	ips record.IPs
	// ways are from SetWays.
	ways wire.Ways
	// told has when each of the present witnesses was last sent a heartbeat.
	told tellings
	last wire.Heartbeat
	// consulted is when others were last asked who the witnesses are.
	consulted time.Time
}

// A telling is the last heartbeat that a member was sent at one address.
type telling struct {
	position keyspace.Point
	// addr is a hash. A member who makes two of its addresses collide only has its own heartbeat come later.
	addr uint64
	at   time.Time
}

// tellings are few, and as a map they would take three times the memory.
type tellings []telling

// when returns the time of c's, or zero.
func (ts tellings) when(c wire.Contact) time.Time {
	for _, t := range ts {
		if t.position == c.Position && t.addr == rpc.HashOf(c.Addr) {
			return t.at
		}
	}
	return time.Time{}
}

func (ts tellings) has(c wire.Contact) bool { return !ts.when(c).IsZero() }

// NewBeacon returns a Beacon, which sends nothing until Pulse is called.
func NewBeacon(e *env.Env, ep *rpc.Endpoint, members *membership.Members) *Beacon {
	return &Beacon{env: e, ep: ep, members: members}
}

// Pulse sends the heartbeats that are due, which after a move is all of them. It must be called every
// few seconds, with how others see the peer and with the addresses at which it serves.
func (b *Beacon) Pulse(ips record.IPs, open [2]netip.AddrPort) {
	now := b.env.Now()
	if ips != b.ips {
		b.ips, b.told, b.consulted = ips, nil, time.Time{}
	}
	if open != b.open {
		b.open, b.opened = open, now
	}
	witnesses := WitnessesOf(b.members, b.env.Self.Position, b.ep.Families)
	told := make(tellings, 0, wire.MaxWitnesses)
	for _, c := range append(witnesses.Contacts, b.bridges(witnesses)...) {
		if told.has(c) {
			continue
		}
		last := b.told.when(c)
		if b.env.Since(last) >= Period {
			last = now
			b.beat(c)
		}
		told = append(told, telling{c.Position, rpc.HashOf(c.Addr), last})
	}
	b.told = append(b.told[:0], told...)
	if witnesses.Count > wire.MaxWitnesses && b.env.Since(b.consulted) >= Period {
		b.consulted = now
		b.consult()
	}
}

// bridges returns the peer's bridges, in each of its IP versions in which it does not send to all of its witnesses. A reader
// may be able to ask only those whom the peer cannot reach, and it takes longer than a Lifetime to notice that a version has stopped working.
func (b *Beacon) bridges(witnesses *wire.Found) (contacts []wire.Contact) {
	for v, usable := range b.ep.Families.Usable {
		other := func(c wire.Contact) bool { return wire.IPOf(c.Addr) != wire.IP(v) }
		if !usable || len(witnesses.Contacts) == min(int(witnesses.Count), wire.MaxWitnesses) && !slices.ContainsFunc(witnesses.Contacts, other) {
			continue
		}
		for _, e := range bridgesOf(b.members, b.env.Self.Position) {
			contacts = append(contacts, wire.Contact{ID: e.ID(), Addr: b.members.Addrs(e)[v]})
		}
	}
	return contacts
}

// consult sends heartbeats to those whom readers will be sent to. A crowd in our own list may have been
// shown to us alone, so as to keep the heartbeats from the witnesses that everyone else knows.
func (b *Beacon) consult() {
	told := slices.Clone(b.told)
	for range opinions {
		e, drawn := b.members.Draw(&b.members.Zone.Roster)
		if !drawn {
			return
		}
		lister, _ := b.members.Contact(e)
		b.ep.Call(&rpc.Job{Purpose: wire.ForTable}, lister, &wire.Who{Position: b.env.Self.Position}, rpc.ReplyWait, func(reply *wire.Packet) {
			found, ok := rpc.BodyOf[*wire.Found](reply)
			for i := 0; ok && i < min(len(found.Contacts), wire.MaxWitnesses); i++ {
				// Only members get one, at their announced addresses, so a liar cannot aim them.
				e, listed := b.members.Get(found.Contacts[i].Position)
				if !listed {
					continue
				}
				if c, usable := b.members.Contact(e); usable && !told.has(c) {
					told = append(told, telling{c.Position, rpc.HashOf(c.Addr), b.env.Now()})
					b.beat(c)
				}
			}
		})
	}
}

func (b *Beacon) beat(witness wire.Contact) {
	if witness.Key != b.env.Self.Key {
		b.ep.Tell(wire.ForTable, witness, &wire.Beat{Heartbeat: b.Heartbeat()})
	}
}

// Assume puts b in the state of a peer that has long served at open. It is for simulations.
func (b *Beacon) Assume(open [2]netip.AddrPort) {
	b.open, b.opened = open, b.env.Now().Add(-Lifetime)
}

// Away takes an absence that has just ended. The peer may have missed any heartbeat, and its own may all have been lost.
func (b *Beacon) Away() { b.opened, b.told = b.env.Now(), nil }

// served returns for how long the peer has been a member at its present addresses, without an absence.
func (b *Beacon) served() time.Duration {
	if b.open == [2]netip.AddrPort{} {
		return 0
	}
	return b.env.Since(b.opened)
}

// Heartbeat returns the peer's own. It signs at most once a second while the peer stays put, however many ask.
func (b *Beacon) Heartbeat() wire.Heartbeat {
	now := agreedNow(b.env)
	if now.Sub(b.last.At).Abs() >= time.Second || b.last.IPs != b.ips || b.last.Ways != b.ways {
		b.last = signed(b.env.Network, b.env.Keys, wire.Heartbeat{At: now, IPs: b.ips, Ways: b.ways})
	}
	return b.last
}
