package dht

import (
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// serve notes who has sent a request, and has it answered.
func (p *Peer) serve(q *rpc.Inquiry) {
	if p.serveIntroduction(q) {
		return
	}
	if q.Sender != p.env.Self.Key {
		p.noteClock()
		p.noteVisit(q.Asker())
		p.nat.Visited(q)
		p.knocker.Visited(q)
		// Nobody listens at the port that a knock comes from, so it is no place to call back.
		if _, knock := q.Body.(*wire.Knock); !knock {
			p.link.visited(q.Asker())
			p.warner.Visited(q)
			p.table.Visited(q.Asker())
			p.roll.joiner.Visited(q.Asker())
			p.roll.clients.Visited()
		}
		p.repairer.Heard()
		p.recheck(q.Asker())
	}
	if !p.server.Defers(q) {
		p.dispatch(q)
	}
}

// dispatch gives a request to the part that answers it.
func (p *Peer) dispatch(q *rpc.Inquiry) {
	switch m := q.Body.(type) {
	case *wire.Ping:
		q.Reply(p.rollCall.Pong())
	case *wire.Identify:
		q.Reply(&wire.Identified{Release: p.release})
	case *wire.Find:
		q.Reply(p.adviser.List(q, m, p.table))
	case *wire.Get:
		p.serveGet(q, m)
	case *wire.Store:
		p.server.ServeStore(p.asSigner(q), m, p.duty)
	case *wire.StoreLot:
		p.server.ServeStoreLot(p.asSigner(q), m, p.duty, p.table.Reach)
	case *wire.Locate:
		p.table.ServeLocate(q, m)
	case *wire.Herald:
		p.delegate.ServeHerald(q, m)
	case *wire.Delegate:
		p.delegate.ServeDelegate(q, m)
	case *wire.Audit:
		p.server.ServeAudit(q, m, p.duty)
	case *wire.Reserve:
		p.server.ServeReserve(m)
	case *wire.Overloaded:
		p.warner.ServeOverloaded(q)
	case *wire.Fetch:
		p.relay.Serve(q, m)
	case *wire.Forward:
		p.serveForward(q, m)
	case *wire.Sync:
		p.roll.ServeSync(q, m)
	case *wire.Clients:
		p.roll.clients.Serve(q, m)
	case *wire.Announce:
		p.roll.announcer.ServeAnnounce(q, m)
	case *wire.Compare:
		if p.repairer.ServeCompare(q, m); m.Parts == 1 { // That leaves room for a Ping.
			p.roll.joiner.Compared(q.Asker())
		}
	case *wire.Pull:
		p.repairer.ServePull(q, m)
	case *wire.Offer:
		p.repairer.ServeOffer(q, m)
	case *wire.Recall:
		p.repairer.ServeRecall(q, m)
	case *wire.Probe:
		p.knocker.ServeProbe(q, m)
	case *wire.Introduce:
		p.knocker.ServeIntroduce(m)
	case *wire.Beat:
		p.witness.ServeBeat(q, m)
	case *wire.Who:
		p.witness.ServeWho(q, m)
	case *wire.Seek:
		p.witness.ServeSeek(q, m)
	case *wire.Gather:
		p.board.ServeGather(q, m)
	case *wire.Pin:
		p.board.ServePin(m)
	case *wire.Notice:
		p.watches.courier.Serve(q, m)
	case *wire.PassRing:
		p.introducer.ServePassRing(q, m)
	}
}

// noteVisit takes the sender of a request. If that is a member and the first sign of anyone for long, the silence
// was the peer's own, and it must not answer as if it had missed nothing. A client shows no such thing.
func (p *Peer) noteVisit(c wire.Contact) {
	if !p.env.Outside(c.Addr) {
		return
	}
	w := &p.watch
	away := min(p.env.Since(w.heard), p.env.Since(w.visited))
	if w.visited = p.env.Now(); away <= offlineAfter {
		return
	}
	if e, listed := p.roll.Get(c.Position); listed && e.ID() == c.ID {
		p.repairer.FallBehind()
	} else {
		p.recallClients(away)
	}
}

// serveGet answers as a cache, or as a holder unless the key is hot and the reader can go to caches.
func (p *Peer) serveGet(q *rpc.Inquiry, get *wire.Get) {
	if get.ToCache() {
		p.cache.Serve(q, get)
	} else if advice := p.adviser.Asked(q, get); advice.Hot() {
		q.Reply(&wire.Answer{Advice: advice})
	} else {
		p.watches.register.Take(q, get)
		p.adviser.Answered(get.Point, p.server.ServeGet(q, get, p.duty(get.Point)))
	}
}

// asSigner has a client say why it does not sign, and returns what the store is to answer.
// The client may be listed for half an hour yet, and publishers must not wait for it.
// A peer whose clock most members refuse is no member to them either. Whoever asks it shares the error, and may not have noticed.
func (p *Peer) asSigner(q *rpc.Inquiry) *rpc.Inquiry {
	if p.Role() == Client || p.linkState() == view.Shunned {
		q.Refuse(wire.NoMember)
		unanswered := *q
		q, unanswered.Reply = &unanswered, func(wire.Body) {}
	}
	return q
}

// serveForward passes on only what the peer holds, and only for its owner, so that it lends its work to nobody.
func (p *Peer) serveForward(q *rpc.Inquiry, m *wire.Forward) {
	held, _ := p.server.Get(m.Record.Key().Point(p.env.Network, 0), m.Record.Version().Owner)
	if held.Record == m.Record && q.Sender == m.Record.Owner() {
		p.relay.Forward(q, m)
	}
}

// recheck pings a member that had fallen silent, now that it has asked us something from its listed
// address. Only its reply ends the silence, since a peer that can send may still hear nothing.
func (p *Peer) recheck(c wire.Contact) {
	if !p.table.Silent(c.Position) || p.ep.Congested() || p.watch.rechecks.Owed(p.env.Now()) >= recheckBurst*recheckGap {
		return
	}
	if e, listed := p.roll.Get(c.Position); listed && e.ID() == c.ID && e.Addrs()[wire.IPOf(c.Addr)] == c.Addr {
		p.watch.rechecks.Spend(p.env.Now(), recheckGap)
		p.ep.Call(&rpc.Job{Purpose: wire.ForTable}, c, &wire.Ping{}, rpc.ReplyWait, func(*wire.Packet) {})
	}
}

// duty returns what the peer owes for a point. One that is not open may still be listed and
// asked, and must then sign and vouch for nothing, as its role says. Nor may a founder that has yet to hear from its first callers.
func (p *Peer) duty(point keyspace.Point) storage.Duty {
	if p.Role() < CatchingUp || p.holding() == view.AskingBack {
		return min(p.repairer.Duty(point), storage.Behind)
	}
	return p.repairer.Duty(point)
}

// replied tells the parts that a peer has answered.
func (p *Peer) replied(from wire.Contact, reply *wire.Packet) {
	if refusal, ok := reply.Body.(*wire.Refusal); ok && refusal.Reason == wire.BadClock {
		p.nat.Clocks.Refused(from.ID)
		return // We cannot work together.
	}
	p.link.replied(from)
	p.noteClock()
	_, identified := reply.Body.(*wire.Identified)
	if _, listed := p.roll.Get(from.Position); (p.link.hails(from) || identified) && !listed {
		return // A client's sign of life does not end the absence from the members.
	}
	away := p.env.Since(p.watch.heard)
	// Nor does any other reply of a stranger's, if the link has worked all along. The peer is then the last member,
	// and has nobody to catch up with. A stranger that is a member after all is listed before its next reply.
	lastMember := away > offlineAfter && !p.link.upSince.After(p.watch.heard) && !p.roll.book.Remembers(from.ID)
	if p.env.Outside(from.Addr) && !lastMember && !p.isFellowClient(from) {
		if p.watch.heard = p.env.Now(); away > offlineAfter {
			p.comeBack(away)
		}
	}
	if w := &p.watch; !slices.Contains(w.answerers[:], from.Position) {
		w.answerers[copy(w.answerers[:], w.answerers[1:])] = from.Position
	}
	if reply.Busy {
		p.table.TurnedAway(from)
	} else {
		p.table.Visited(from)
		p.noteReply(from.Position)
	}
	silent := p.table.Silent(from.Position)
	if p.table.Replied(from); silent && !p.table.Silent(from.Position) {
		p.ep.Excuse(from)
		p.publisher.Returned(from)
	}
	from.Position = reply.Position
	if !reply.Busy { // That reply has no seal, so it may be from a liar who has named a bootstrap peer at its own address.
		p.roll.joiner.Heard(from)
	}
	if found, ok := reply.Body.(*wire.Found); ok {
		p.roll.book.Told(from.Key, float64(found.Size))
	}
	p.nat.Replied(from, reply)
	p.repairer.Heard()
}

// missed takes a peer that has let a request go unanswered. If it is a member that was also found on the LAN, it is
// tried there too.
func (p *Peer) missed(c wire.Contact) {
	p.table.Missed(c)
	nearby, found := p.roll.book.Nearby(c.Key)
	if !found || nearby == c.Addr {
		return
	}
	if listed, _ := p.roll.ContactAt(c.Position); listed == c {
		p.ep.Detour(c.Addr, nearby)
	}
}

// signed marks the peer's own new versions. Once they are on disk they replace any copies that it holds, since it
// may be outside their home and yet the last member left.
func (p *Peer) signed(versions []record.Record, done func(error)) {
	p.reader.Marks.Raise(versions, func(err error) {
		for _, r := range versions {
			if err == nil {
				p.server.Update(r)
			}
		}
		done(err)
	})
}

// lastHeard returns when another peer last answered this one, or asked it anything.
func (p *Peer) lastHeard() time.Time {
	if p.watch.visited.After(p.watch.heard) {
		return p.watch.visited
	}
	return p.watch.heard
}

// listed runs when the lists have become more complete.
func (p *Peer) listed() {
	if p.nat.Learning() || p.roll.Zone.Passes() < membership.FullPasses/4 {
		p.nat.Check()
	}
	p.takePlace()
	p.rollCall.Review()
}

// rescued runs when the peer has left an island. It may have caught up from Sybils, and saved records with them.
func (p *Peer) rescued(since time.Time) {
	p.repairer.FallBehind()
	p.publisher.Reinforce(since)
}

// moved runs when the peer's address has changed, or whether strangers reach it there.
func (p *Peer) moved() {
	if len(p.nat.Addresses()) > 0 {
		p.publisher.Moved()
	}
	p.takePlace()
}

// takePlace has a peer that strangers can reach listed and caught up, once it knows its zone.
// Every peer sends its heartbeats.
func (p *Peer) takePlace() {
	if p.isShard {
		p.roll.joiner.Trim(true)
		return
	}
	p.holdOwn()
	told := p.publisher.PublicIPs()
	open := p.openAmong(told)
	listedAt := open
	if p.nat.Outdated() || !p.roll.announcer.Listed() {
		listedAt = [2]netip.AddrPort{} // Nobody sends heartbeats to a witness that most members do not list, or list elsewhere.
	}
	p.witness.SetWays(p.nat.Ways())
	p.roll.joiner.Trim(p.Role() < CatchingUp)
	p.witness.Pulse(told, listedAt)
	if !p.roll.Knows(p.env.Self.Position) || p.roll.book.Outside() {
		p.repairer.FallBehind() // Those whom it has caught up with may have been an island.
		return
	}
	p.roll.announcer.Serve(open)
	if !p.repairer.CaughtUp() {
		p.repairer.Review()
	}
	// A peer that is killed soon after joining, or after the network has grown, should not have to fetch it all again.
	cameOfAge := p.roll.savedYoung && !p.roll.young()
	if cameOfAge || p.roll.outgrown(p.env.Now()) {
		p.roll.savedAt = p.env.Now()
		p.roll.save()
	}
}

const (
	// offlineAfter is how long without any reply means that the fault may be ours.
	offlineAfter = 30 * time.Second
	// pausedAfter is how late a wake-up must be to count as a pause.
	pausedAfter = 5 * time.Second
	// staleAfter is how long an absence leaves the lists too old to rely on.
	staleAfter = membership.Lifetime - membership.RenewalPeriod
	// Under heavy loss every member is silent and every request would cause a Ping. So after a burst, one in recheckGap does.
	recheckBurst, recheckGap = 64, 500 * time.Millisecond
	// savePeriod is how often the lists are written down.
	savePeriod = time.Hour
)

// watch is the state of noticing that the peer has been away, or that many others have gone.
type watch struct {
	// heard is when the last reply came, and visited the last request.
	heard, visited time.Time
	// answerers are the last peers who have replied.
	answerers [3]keyspace.Point
	// firstFelt and lastFelt are when AskedInVain has asked them, since that reply.
	firstFelt, lastFelt time.Time
	// rechecks is run up by pinging silent members.
	rechecks timer.Bucket
	// pulse is never far off, since a pause shows only in a timer that is late.
	pulse  timer.Timer
	outage outage
	// wasClient says that the peer has been one since it was last the only holder.
	wasClient bool
}

func (p *Peer) startWatch() {
	w := &p.watch
	w.heard, w.pulse.Fire = p.env.Now(), func() {
		p.env.Reset(&w.pulse, rpc.Tick)
		p.takePlace()
		p.keepInTouch()
		p.callBack()
		p.warner.Review()
		if p.ep.SilenceCounts() { // The silent may otherwise only be slow, and would be slower for more offers.
			w.outage.review(p.env, p.ep.Gauge.ResponseRate(), p.publisher)
		}
		p.publisher.Review(p.table.AnsweringSize)
		p.rollCall.Tick()
		p.ep.Gauge.Tick()
	}
	p.env.Reset(&w.pulse, rpc.Tick)
	p.env.Every(savePeriod, p.env.Rand, p.roll.save)
}

// keepInTouch asks those who last answered, when no reply has come for a while. Where few members are left, routine requests can all go
// to the dead for so long that the peer would take itself to have been away, and the last holder would stop serving until it had caught up.
func (p *Peer) keepInTouch() {
	if away := p.env.Since(p.watch.heard); away >= offlineAfter/3 && away <= offlineAfter {
		p.askAnswerers()
	}
}

func (p *Peer) askAnswerers() {
	self := keyspace.Range{First: p.env.Self.Position, Last: p.env.Self.Position}
	for _, position := range p.watch.answerers {
		// A Ping would look like a poll, and Sybils who play at being slow hold those back.
		if c, listed := p.roll.ContactAt(position); listed {
			p.ep.Call(&rpc.Job{Purpose: wire.ForTable}, c, &wire.Sync{Range: self}, rpc.ReplyWait, func(*wire.Packet) {})
		}
	}
}

// callBack tells a last member, whose clients answer, from one that hears requests and whose own datagrams do not get out.
func (p *Peer) callBack() {
	visited := p.env.Since(p.watch.visited) < rpc.Tick
	if p.Role() >= CatchingUp && visited && p.View().CutOff(p.env.Now().Add(-offlineAfter/3)) {
		p.link.Hail()
	}
}

// setClock notices if the peer was not running: stopped, suspended or starved.
func (p *Peer) setClock(now time.Time) {
	// The monotonic clock stands still while a laptop sleeps. The timers are made to count that time, so
	// a suspend is a pause like any other, and whatever was due at a date within it is due now.
	last := p.env.Now()
	slept := now.Round(0).Sub(last.Round(0)) - now.Sub(last)
	if slept > pausedAfter {
		p.env.Skip(slept)
		p.publisher.Slept(slept)
		p.repairer.Slept()
	}
	away := max(now.Sub(p.env.Next()), slept)
	if p.env.MoveTo(now); away > pausedAfter {
		p.watch.heard = now
		p.cache.Clear()
		p.repairer.Interrupted()
		p.warner.Woke()
		p.nat.Clocks.Jumped()
		p.comeBack(away)
	} else if away > p.ep.Backlog() {
		p.ep.SetBacklog(away) // Replies may have come in that time, and must be read before anyone is given up on.
	}
	if slept < -pausedAfter { // The clock has been set back.
		p.publisher.SetBack(-slept)
		p.nat.Clocks.Jumped()
		p.roll.announcer.Doubt()
	}
	if slept < -network.Skew { // Everyone has refused the peer meanwhile, and its members may all have seemed to lapse.
		p.comeBack(-slept)
	}
}

// comeBack runs after an absence, in which the peer may have missed anything.
func (p *Peer) comeBack(away time.Duration) {
	p.env.After(0, p.publisher.Resume)
	p.witness.Away()
	p.rollCall.Away()
	p.recallClients(away)
	if p.roll.Size() < record.Quorum {
		p.ep.Gauge.Forgive() // All its polls have gone to the few who are back, and take long to replace.
	}
	if p.roll.Size() == 0 || p.roll.Zone.Len() <= 1 && p.roll.Lapsed.Len() == 0 && away < staleAfter {
		return
	}
	p.env.Inform("back after an absence", "away", away.Round(time.Second))
	p.table.Forgive()
	p.repairer.FallBehind()
	p.roll.announcer.Doubt()
	if away > staleAfter {
		p.roll.joiner.Join()
	}
	p.env.After(0, func() {
		p.nat.Check()
		p.takePlace()
	})
}
