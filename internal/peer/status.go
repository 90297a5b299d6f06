package peer

import (
	"cmp"
	"errors"
	"iter"
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keeper"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// Status is how a peer is doing.
type Status struct {
	Role Role
	// Addresses are how other peers see this one, at most one for each IP version.
	Addresses []netip.AddrPort
	// Contacts is the size of the routing table.
	Contacts int
	// NetworkSize estimates the serving peers, or is 0 if that is not known yet.
	NetworkSize int
	// Held counts the live records held for others. HeldBytes also has those that
	// are over and are kept to contradict older versions.
	Held, HeldBytes int
	// Owned counts the records that the peer publishes, and Unsaved those of
	// them whose last version is not saved.
	Owned, Unsaved int
	// Queued counts the records and withdrawals that the peer has yet to save or to
	// renew, and is at work on.
	Queued int
	// Attacked counts those whose keys are under attack. Crowded says that the
	// peer's own neighbourhood is, or lately was.
	Attacked int
	Crowded  bool
	// ClockAhead is how far the peer's clock is ahead of most others'.
	ClockAhead time.Duration
	// DiskErr is why writes fail, if they do.
	DiskErr error
	Counters
}

// A Role is the part that a peer plays.
type Role uint8

// The roles.
const (
	Joining    Role = iota // has no contacts yet
	Client                 // publishes and looks up, but strangers cannot reach it
	CatchingUp             // routes, but does not yet speak for any key
	Serving                // routes, holds records and signs for them
)

func (r Role) String() string { return [...]string{"joining", "client", "catching-up", "serving"}[r] }

// Counters only ever grow.
type Counters struct {
	Sent [wire.Purposes]Traffic
	// Received has only the datagrams that were not dropped unopened.
	Received                      Traffic
	Dropped                       [Drops]uint64
	PuzzleChecks, SignatureChecks uint64
}

// Traffic counts datagrams, and their bytes with IP and UDP headers.
type Traffic struct{ Packets, Bytes uint64 }

func (t *Traffic) add(addr netip.AddrPort, payload int) {
	t.Packets++
	t.Bytes += uint64(onWire(addr, payload))
}

// onWire returns the size of a datagram with its IP and UDP headers.
func onWire(addr netip.AddrPort, payload int) int {
	if addr.Addr().Is6() {
		return 40 + 8 + payload
	}
	return 20 + 8 + payload
}

func (t Traffic) plus(u Traffic) Traffic { return Traffic{t.Packets + u.Packets, t.Bytes + u.Bytes} }

// A Drop is a reason for dropping a datagram.
type Drop uint8

var drops = [...]struct {
	name string
	err  error
}{
	{"malformed", wire.ErrMalformed},
	{"other_version", wire.ErrVersion},
	{"other_network", wire.ErrNetwork},
	{"bad_key", identity.ErrBadKey},
	{"forged", identity.ErrForged},
	{"replayed", identity.ErrReplayed},
	{"unasked", errUnasked},
	{"bad_clock", errBadClock},
	{"bad_work", errBadWork},
	{"over_limit", errOverLimit},
	{"over_cap", errOverCap},
}

// Drops is how many reasons there are.
const Drops = len(drops)

func (d Drop) String() string { return drops[d].name }

func dropFor(err error) Drop {
	for d := range drops {
		if errors.Is(err, drops[d].err) {
			return Drop(d)
		}
	}
	return 0
}

// Role returns the part that the peer plays now. Unlike Status it is cheap.
func (p *Peer) Role() Role {
	switch {
	case !p.joining.joined:
		return Joining
	case !p.standing.reachable:
		return Client
	case !p.repairing.caughtUp:
		return CatchingUp
	}
	return Serving
}

// Counters returns the peer's counters. Unlike Status it is cheap.
func (p *Peer) Counters() Counters { return p.counters }

// Status returns how the peer is doing.
func (p *Peer) Status(now time.Time) Status {
	s := Status{
		Role: p.Role(), Contacts: p.table.Len(), NetworkSize: int(p.survey.size + 0.5),
		Addresses: p.standing.addresses(), ClockAhead: p.standing.clockAhead(), Crowded: now.Before(p.tending.waryUntil),
		HeldBytes: p.keeper.Bytes(), DiskErr: cmp.Or(p.disk.failure, p.disk.low), Counters: p.counters,
		Owned: p.owned.totals[isStanding], Unsaved: p.owned.totals[isUnsaved], Attacked: p.owned.totals[isAttacked], Queued: p.Queued(),
	}
	for c := range p.keeper.All() {
		if c.Record.Live(now) {
			s.Held++
		}
	}
	return s
}

// Contacts yields the routing table.
func (p *Peer) Contacts() iter.Seq[wire.Contact] { return p.table.All() }

// Held yields the copies that the peer holds for others.
func (p *Peer) Held() iter.Seq[keeper.Copy] { return p.keeper.All() }

// Holds reports whether the peer holds any record of key.
func (p *Peer) Holds(key record.Key) bool { return len(p.keeper.At(key.Point(p.network, 0))) > 0 }
