// Package peer is the protocol core: one peer as a state machine, with no
// sockets, clocks, goroutines, disks or randomness of its own.
//
// Datagrams, finished writes, calls and the time go in. Datagrams, writes and
// results collect in an Output, and Deadline says when to call Wake. The daemon
// and the simulator drive the same code, so what is learned about two million
// simulated peers holds for the real one.
//
// A Peer is not safe for concurrent use.
package peer

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keeper"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/table"
	"github.com/lanternway/lanternway/internal/wire"
)

// DefaultQuota is room for about 200,000 records, which is 300 times a peer's
// share at full size.
const DefaultQuota = 32 << 20

// Config is what a peer starts with.
type Config struct {
	Rules network.Rules
	Self  identity.ID
	Keys  identity.Keyring
	// Seed is the source of all the peer's randomness. It must be secret, and
	// new at every start.
	Seed [32]byte
	// Bootstrap is whom to ask first. Their positions need not be known.
	Bootstrap []wire.Contact
	// Quota is how many bytes of records to hold for others, or 0 for DefaultQuota.
	Quota int
	// Out receives everything that the peer wants done. Peers that are driven
	// by one goroutine may share it.
	Out *Output
}

// A Peer is one member of a network.
type Peer struct {
	rules   network.Rules
	network network.ID
	self    identity.ID
	keys    identity.Keyring
	codec   wire.Codec
	rand    *rand.Rand
	out     *Output

	now      time.Time
	timers   timers
	requests requests
	disk     disk
	calls    calls
	counters Counters

	table   *table.Table
	worked  recent.Map[identity.ID, bool]
	joining joining
	address address

	keeper *keeper.Keeper
	owned  owned
	marks  marks
}

// New starts a peer from what an earlier life saved, which may be nothing.
func New(now time.Time, cfg Config, saved iter.Seq[Entry]) (*Peer, error) {
	p := newPeer(now, cfg)
	if err := p.restore(saved); err != nil {
		return nil, err
	}
	p.join()
	p.startUpkeep()
	return p, nil
}

func newPeer(now time.Time, cfg Config) *Peer {
	net := cfg.Rules.ID()
	p := &Peer{
		rules: cfg.Rules, network: net, self: cfg.Self, keys: cfg.Keys, codec: wire.NewCodec(net, cfg.Keys),
		rand: rand.New(rand.NewChaCha8(cfg.Seed)), out: cfg.Out, now: now,
		table:  table.New(cfg.Self.Position, cfg.Rules.SubnetLimit),
		worked: recent.New[identity.ID, bool](checkedWork),
		keeper: keeper.New(cmp.Or(cfg.Quota, DefaultQuota)),
	}
	p.joining.bootstrap = cfg.Bootstrap
	return p
}

// Receive takes a datagram, which it does not keep.
func (p *Peer) Receive(now time.Time, from netip.AddrPort, datagram []byte) {
	p.Wake(now)
	h, err := p.codec.Peek(datagram)
	switch {
	case err != nil:
	case h.Reply:
		err = p.receiveReply(h, from, datagram)
	default:
		err = p.receiveRequest(h, from, datagram)
	}
	if err != nil {
		p.counters.Dropped[dropFor(err)]++
	}
	p.timers.run(now)
}

// Deadline returns when Wake must next be called. Any other call may move it.
func (p *Peer) Deadline() time.Time { return p.timers.next() }

// Wake does whatever is due. Calling it early or late is harmless.
func (p *Peer) Wake(now time.Time) {
	p.now = now
	p.timers.run(now)
}

// Stop ends every call and writes what is worth having at the next start.
// Nothing depends on it: a peer may as well be killed.
func (p *Peer) Stop(now time.Time) {
	p.now = now
	p.endAll(ErrStopped)
	p.savePeers()
}

// checkedWork is how many puzzle verdicts are remembered.
const checkedWork = 2048

// hasWorked reports whether id solves the network's puzzle. It is the dearest
// thing that a peer does, so it is put off until id is to be asked or admitted.
func (p *Peer) hasWorked(id identity.ID) bool {
	if p.rules.Puzzle.Free() {
		return true
	}
	ok, known := p.worked.Get(id)
	if !known {
		ok = p.rules.Puzzle.Check(id)
		p.counters.PuzzleChecks++
	}
	p.worked.Put(id, ok)
	return ok
}

// jitter returns between half of d and one and a half, so that peers that
// started together do not stay in step.
func (p *Peer) jitter(d time.Duration) time.Duration {
	return d/2 + time.Duration(p.rand.Int64N(int64(d)+1))
}
