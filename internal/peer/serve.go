package peer

import (
	"errors"
	"net/netip"

	"github.com/lanternway/lanternway/internal/keeper"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/ladder"
	"github.com/lanternway/lanternway/internal/limit"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// An inquiry is a request that is being served.
type inquiry struct {
	*wire.Packet
	from  netip.AddrPort
	room  int // for the reply's body
	reply func(wire.Body)
}

func (q inquiry) refuse(reason wire.Reason) { q.reply(&wire.Refusal{Reason: reason}) }

func (q inquiry) asker() wire.Contact { return wire.Contact{ID: q.From(), Addr: q.from} }

var (
	errBadClock  = errors.New("dated too far from our clock")
	errBadWork   = errors.New("no valid work")
	errOverLimit = errors.New("over its source's share")
	errOverCap   = errors.New("no room under the upload cap")
)

func (p *Peer) receiveRequest(h wire.Header, from netip.AddrPort, datagram []byte) error {
	if !p.gate.Admits(p.now, from) {
		p.turnAway(h, from)
		return errOverLimit
	}
	if !p.pacing.uplink.Admits(p.now, p.gate.Source(from), wire.Amplification*len(datagram)) {
		p.turnAway(h, from)
		return errOverCap
	}
	request, err := p.codec.Open(h, datagram)
	if err != nil {
		p.gate.Charge(p.now, from, 0, limit.Request)
		return err
	}
	p.counters.Received.add(from, len(datagram))
	p.visitedFrom(from, request.Body)

	before := p.work()
	err = p.answer(request, from, len(datagram))
	if p.gate.Charge(p.now, from, uint64(record.TagOf(h.Sender)), limit.Request+p.work()-before) {
		p.noteFlood(from)
	}
	return err
}

func (p *Peer) noteFlood(from netip.AddrPort) {
	p.out.Floods = append(p.out.Floods, p.gate.Source(from).Addr())
}

func (p *Peer) turnAway(h wire.Header, from netip.AddrPort) {
	if p.gate.Floods(p.now, from) {
		p.noteFlood(from)
	}
	if busy := p.codec.Busy(p.out.Spare(), h); p.gate.Notifies(p.now) && p.pacing.uplink.Notifies(p.now, onWire(from, len(busy))) {
		p.emit(Datagram{To: from, Data: busy, Purpose: wire.ForTable})
	}
}

// work returns what serving others has cost so far, but for the requests' own handshakes.
func (p *Peer) work() limit.Work {
	return limit.Work(p.counters.SignatureChecks)*limit.Signature + limit.Work(p.counters.PuzzleChecks)*limit.Puzzle +
		limit.Work(p.keeper.Glances())*limit.Glance + limit.Work(p.favours.introductions)*limit.Handshake
}

func (p *Peer) answer(request *wire.Packet, from netip.AddrPort, size int) error {
	q := inquiry{Packet: request, from: from, room: wire.Room(size, from)}
	// Anyone can name us at an address of their own, and pass the datagrams on. Neither
	// end may then take that address for the other's.
	relayed := p.isForeign(request.To)
	request.Serving = request.Serving && !relayed
	q.reply = func(body wire.Body) {
		reply := &wire.Packet{Header: wire.Header{ID: request.ID}, Purpose: request.Purpose, To: from, Body: body}
		reply.Serving = p.standing.face(from).open && !relayed
		// Whatever we send for this request comes out of one allowance, since its
		// source address may be a victim's.
		spare := wire.Amplification*size - p.send(reply, request.Sender)
		if request.Serving && spare >= wire.PingSize {
			p.consider(wire.Contact{ID: request.From(), Addr: from})
		}
	}
	if request.Clock.Sub(p.now).Abs() > network.Skew {
		request.Serving = false
		q.refuse(wire.BadClock)
		return errBadClock
	}
	p.serve(q)
	return nil
}

func (p *Peer) serve(q inquiry) {
	switch m := q.Body.(type) {
	case *wire.Find:
		q.reply(p.serveFind(q, m))
	case *wire.Get:
		p.serveGet(q, m)
	case *wire.Store:
		p.serveStore(q, m)
	case *wire.Fetch:
		p.serveFetch(q, m)
	case *wire.Probe:
		p.serveProbe(q)
	case *wire.Introduce:
		p.serveIntroduce(q, m)
	case *wire.Compare:
		p.serveCompare(q, m)
	case *wire.Pull:
		p.servePull(q, m)
	}
}

func (p *Peer) serveFind(q inquiry, m *wire.Find) *wire.Found {
	room := q.room - wire.EmptyFoundSize - wire.AlsoSize
	if !q.Serving && room >= wire.PingSize && p.askNewcomer(q.asker()) {
		room -= wire.PingSize
	}
	return &wire.Found{
		Home: p.standing.reachable && p.ball().Has(m.Point), Leads: wire.Fit(p.leadsFor(q, m.Point, 0, m.Want), &room, wire.LeadSize),
		Also: p.standing.address(wire.IPOf(q.from).Other()),
	}
}

func (p *Peer) serveGet(q inquiry, get *wire.Get) {
	point := get.Key.Point(p.network, get.Home)
	home, serving := p.ball().Has(point), p.Role() == Serving
	hot, onTheWay := p.hotRequest(q, get, point), serving && !home && get.Home == 0
	var leads []wire.Lead
	switch {
	case !onTheWay:
		leads = p.leadsFor(q, point, p.survey.radius, get.Want)
	case p.serveHot(q, hot):
		return
	default:
		leads = p.leadsOnward(q, hot)
	}
	if !serving {
		q.reply(p.abstention(get, point, leads, q.room))
		return
	}
	answer := p.keeper.Answer(p.now, get, point, leads, q.room)
	answer.Home = answer.Home && home
	answer.Crowded = home && p.now.Before(p.tending.waryUntil)
	answer.Abridge(get)
	if home && get.Home == 0 {
		answer = p.heat.Ration(p.now, hot, answer)
	}
	q.reply(answer)
}

// abstention is the answer of a peer that does not speak for keys. One that has only fallen
// behind may be an update's last signer, and a correction can mislead nobody.
func (p *Peer) abstention(get *wire.Get, point keyspace.Point, leads []wire.Lead, room int) *wire.Answer {
	answer := &wire.Answer{Whole: true}
	if room -= wire.EmptyAnswerSize; p.repairing.veteran && !p.repairing.rusty {
		answer.Records = wire.Fit(p.keeper.Corrections(get, point), &room, wire.RecordSize)
	}
	answer.Leads = wire.Fit(leads, &room, wire.LeadSize)
	return answer
}

// tooFar is how many times its radius from a peer a record is still taken,
// since a publisher may know of nobody closer.
const tooFar = 4

func (p *Peer) serveStore(q inquiry, m *wire.Store) {
	point := m.Record.Key().Point(p.network, m.Home)
	switch {
	case !p.standing.reachable || p.joining.joined && p.self.Position.To(point)/tooFar > p.ball().Radius:
		q.refuse(wire.TooFar)
		return
	case len(p.disk.waiters) >= maxWaiters:
		q.refuse(wire.Busy)
		return
	case !p.hasWorked(q.From()):
		q.refuse(wire.BadWork)
		return
	}
	held, _, err := p.hold(m, point, q.from)
	switch {
	case errors.Is(err, errBadWork):
		q.refuse(wire.BadWork)
	case errors.Is(err, keeper.ErrFull) || errors.Is(err, ErrDisk):
		q.refuse(wire.Full)
	case p.Role() != Serving:
		// The record is kept all the same, or catching up would never end.
		q.refuse(wire.CatchingUp)
	case err != nil || held.Record != m.Record && wire.EmptyStoredSize+len(held.Record.Signed()) > q.room:
		q.refuse(wire.BadRecord)
	default:
		p.whenSynced(p.disk.written, func(err error) {
			if err != nil {
				q.refuse(wire.Full)
				return
			}
			stored := &wire.Stored{Receipt: m.Record.Acknowledge(p.network, p.keys)}
			if held.Record != m.Record {
				stored.Newer = held.Record
			}
			q.reply(stored)
		})
	}
}

var errOver = errors.New("the record and all before it have expired")

// hold verifies a copy and keeps it, as Keeper.Put does.
func (p *Peer) hold(m *wire.Store, point keyspace.Point, from netip.AddrPort) (held keeper.Copy, changed bool, err error) {
	switch {
	case p.disk.failure != nil:
		err = p.disk.failure
	case ladder.LevelOf(m.Home) > ladder.Levels:
		err = record.ErrMalformed
	case m.Record.Keep().Add(network.Skew).Before(p.now):
		err = errOver
	case !p.keeper.Has(m.Record, point):
		err = p.verify(m.Record)
	}
	if err != nil {
		return held, false, err
	}
	source := uint32(network.SubnetOf(from.Addr()) * 0x9e3779b97f4a7c15 >> 32)
	if p.rules.SubnetLimit == 0 {
		source += uint32(from.Port())
	}
	ip := p.gate.Source(from).Addr().As16()
	host := ip[6] ^ ip[7] ^ ip[15] // What is left of a source beside its subnet, in either IP version.
	held, changed, err = p.keeper.Put(p.now, keeper.Copy{Record: m.Record, Point: point, Home: m.Home, Source: source, Host: host})
	if changed {
		p.write(heldEntry(held))
	}
	return held, changed, err
}

// verify checks that r was signed by a peer of this network, so that owners cost
// as much to throw away as any other identity.
func (p *Peer) verify(r record.Record) error {
	p.counters.SignatureChecks++
	if err := r.Verify(p.now, p.network, p.rules.MaxLifetime, p.keys); err != nil {
		return err
	}
	if !p.workOf(r.Owner()).valid {
		return errBadWork
	}
	return nil
}
