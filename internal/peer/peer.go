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
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/arrears"
	"github.com/lanternway/lanternway/internal/heat"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/introduction"
	"github.com/lanternway/lanternway/internal/keeper"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/limit"
	"github.com/lanternway/lanternway/internal/link"
	"github.com/lanternway/lanternway/internal/marks"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/outage"
	"github.com/lanternway/lanternway/internal/reach"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/table"
	"github.com/lanternway/lanternway/internal/timer"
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
	// Founders are the bootstrap peers that the whole community vouches for. Unlike
	// other peers, each is taken to be honest.
	Founders []identity.Key
	// Local are the machine's own addresses, with the port that the peer listens
	// on. A peer that is seen at one of them is not behind a NAT, or behind
	// one that forwards the port. The unspecified address stands for any.
	Local []netip.AddrPort
	// Quota is how many bytes of records to hold for others, or 0 for DefaultQuota.
	Quota int
	// UploadCap is how many bytes a second the peer may send, with their IP and
	// UDP headers. It is at least limit.MinCap, or 0 for no cap.
	UploadCap int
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
	// dice and source are what rand points to, close at hand for every datagram.
	dice   rand.Rand
	source rand.ChaCha8

	now      time.Time
	timers   timer.Heap
	requests requests
	disk     disk
	calls    calls
	counters Counters

	gate    limit.Gate
	pacing  pacing
	favours favours
	worked  recent.Map[identity.Key, work]

	table        *table.Table
	joining      joining
	survey       survey
	courting     courting
	heard        time.Time // of the last reply
	link         link.Gauge
	outage       outage.Memory
	reunion      reunion
	introduction introduction.Introduction
	standing     standing
	liars        liars
	company      company

	keeper    *keeper.Keeper
	repairing repairing
	tending   tending
	heat      heat.Watch
	readings  map[record.Key][]*reading
	owned     owned
	backlog   renewing
	arrears   arrears.Book
	marks     marks.Set
}

// New starts a peer from what an earlier life saved, which may be nothing.
func New(now time.Time, cfg Config, saved iter.Seq[Entry]) (*Peer, error) {
	p := newPeer(now, cfg)
	p.standing.porous = now.Add(reach.Memory)
	if err := p.restore(saved); err != nil {
		return nil, err
	}
	p.standing.inherited = p.standing.barriers
	p.introduction = introduction.New(cfg.Founders, slices.Concat(cfg.Bootstrap, p.joining.remembered))
	p.join()
	return p, nil
}

func newPeer(now time.Time, cfg Config) *Peer {
	net := cfg.Rules.ID()
	p := &Peer{
		rules: cfg.Rules, network: net, self: cfg.Self, keys: cfg.Keys, codec: wire.NewCodec(net, cfg.Keys),
		out: cfg.Out, now: now, heard: now,
		gate: limit.NewGate(cfg.Rules.SubnetLimit > 0), worked: recent.New[identity.Key, work](checkedWork),
		keeper: keeper.New(cmp.Or(cfg.Quota, DefaultQuota)),
	}
	p.source.Seed(cfg.Seed)
	p.dice, p.rand = *rand.New(&p.source), &p.dice
	p.table = table.New(cfg.Self.Position, cfg.Rules.SubnetLimit, p.rand)
	p.joining.bootstrap, p.joining.timer.Fire = cfg.Bootstrap, p.join
	p.pacing.uplink, p.pacing.timer.Fire = limit.NewUplink(cfg.UploadCap), p.release
	p.survey.timer.Fire, p.tending.timer.Fire = p.searchCells, p.tendNext
	p.backlog.timer.Fire = p.publishNext
	p.courting.tried = recent.New[wire.Contact, time.Time](maxCourting)
	p.repairing.partners = recent.New[identity.Key, partner](remembered)
	p.favours.pinged = recent.New[netip.AddrPort, limit.Debt](pingedHosts)
	p.standing.local = reach.NewLocal(cfg.Local, p.rules.Allows)
	p.standing.faces = [2]face{{ip: wire.IPv4}, {ip: wire.IPv6}}
	p.pulse()
	p.every(table.Tick, p.tick)
	p.every(savePeriod, p.savePeers)
	p.every(sweepPeriod, p.sweep)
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
	p.timers.Run(now)
}

// Deadline returns when Wake must next be called. Any other call may move it.
// There is always one, since upkeep never stops.
func (p *Peer) Deadline() time.Time { return p.timers.Next() }

// Wake does whatever is due. Calling it early or late is harmless.
func (p *Peer) Wake(now time.Time) {
	p.setClock(now)
	p.timers.Run(now)
}

// Stop ends every call and writes what is worth having at the next start.
// Nothing depends on it: a peer may as well be killed.
func (p *Peer) Stop(now time.Time) {
	p.now = now
	p.endAll(ErrStopped)
	p.savePeers()
}

// tick does the upkeep that is due. One timer serves for all of it, so that an
// idle peer wakes its machine as seldom as it can.
func (p *Peer) tick() {
	p.checkLink()
	p.checkIntroduction()
	p.weighLiars()
	if len(p.requests) == 0 && len(p.readings) == 0 && len(p.calls.open) == 0 {
		p.requests, p.readings, p.calls.open = nil, nil, nil // A map never shrinks.
	}
	p.checkStanding()
	if p.joining.joined && !p.strained() {
		p.checkTable()
		p.checkCompany()
		p.checkRecords()
	}
}

// checkedWork is how many puzzle verdicts are remembered.
const checkedWork = 2048

type work struct {
	position keyspace.Point
	valid    bool
}

// workOf tries key against the network's puzzle. It is the dearest thing that a
// peer does, so it is put off until the key is to be asked, admitted or believed.
func (p *Peer) workOf(key identity.Key) work {
	if p.rules.Puzzle.Free() {
		return work{valid: true}
	}
	w, known := p.worked.Get(key)
	if !known {
		id, valid := p.rules.Puzzle.Try(key)
		w = work{id.Position, valid}
		p.counters.PuzzleChecks++
	}
	p.worked.Put(key, w)
	return w
}

// hasWorked reports whether id has solved the puzzle, and stands where that put it.
func (p *Peer) hasWorked(id identity.ID) bool {
	return p.rules.Puzzle.Free() || p.workOf(id.Key) == work{id.Position, true}
}

// jitter returns between half of d and one and a half, so that peers that
// started together do not stay in step.
func (p *Peer) jitter(d time.Duration) time.Duration {
	return d/2 + time.Duration(p.rand.Int64N(int64(d)+1))
}

// after runs fire once, d from now.
func (p *Peer) after(d time.Duration, fire func()) {
	p.timers.Set(&timer.Timer{Fire: fire}, p.now.Add(d))
}

// every runs fire for ever, about period apart.
func (p *Peer) every(period time.Duration, fire func()) {
	t := new(timer.Timer)
	t.Fire = func() {
		p.timers.Set(t, p.now.Add(p.jitter(period)))
		fire()
	}
	p.timers.Set(t, p.now.Add(1+time.Duration(p.rand.Int64N(int64(period)))))
}
