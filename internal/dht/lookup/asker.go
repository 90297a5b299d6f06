package lookup

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// An asker puts the question to the members whom a discovery has found, and keeps each one's latest answer.
type asker struct {
	*run
	discovery *discovery
	requests  *rpc.Fanout
	// shown is as in the evidence.
	shown    []keyspace.Point
	sources  []*source
	crossing crossing
	// anyDeclined says that a member has sent us to caches.
	anyDeclined bool
	// bridgesPaused counts the requests to bridges that are about to be made again.
	bridgesPaused int
	// resends counts the bursts that were repeated. answeredAtResend is how many members had answered by the latest.
	resends, answeredAtResend int
	// elderTries counts the retries beside a Sybil cluster.
	elderTries   int
	nextElderTry time.Time
}

// askNamed puts the question to those in the lists who are within reach and have not been asked.
func (a *asker) askNamed() {
	d, ls := a.discovery, &a.discovery.lists
	waiting := d.waiting()
	anyToAsk, tooEarly := ls.fresh || (ls.deferred && !waiting), waiting && !ls.enough()
	if !anyToAsk || tooEarly {
		return
	}
	if waiting && !d.crowded && d.attacked() {
		return // The proof is on its way, and may make the questions needless.
	}
	ls.fresh, ls.deferred = false, waiting
	reach, budget := d.reach(), ls.budget(a.plan.Goal == Write || a.round > 0, d.crowded, waiting)
	for _, list := range ls.all {
		a.askFrom(list, reach, budget)
		list.used = true
	}
	if !ls.opened {
		d.askNeighbours()
	}
	ls.opened = true
}

// A budget bounds the members who are asked because several lists have them, and then on each list's word alone.
type budget struct{ shared, each int }

func (ls *lists) budget(thorough, crowded, waiting bool) budget {
	switch {
	case thorough:
		return budget{maxShared, membership.HomeSize}
	case crowded && ls.count() > vastCount:
		// Every writer has seen this cluster too, so the salted replicas have the records.
		return budget{crowdSample, ownNames / 2}
	case waiting:
		return budget{maxShared, ownNames}
	}
	return budget{maxShared, ls.allowance()}
}

func (a *asker) askFrom(list *list, reach keyspace.Distance, b budget) {
	// Without a size of our own we go by the listers', and most of them may lie. So each list counts as far as its own
	// says.
	if list.from != nil && a.Directory.Size() == 0 && list.Size > 0 {
		reach = max(reach, keyspace.Radius(membership.HomeSize, float64(list.Size)))
	}
	for _, p := range list.names {
		if list.late || list.lied {
			return
		}
		// Our own list has exactly the replica set, or the ring that we asked it for.
		if p.Outcome == Unasked && (list.from == nil || a.plan.Point.To(p.Contact.Position) <= reach) {
			a.askWithin(b, list, p)
		}
		if p.Outcome == Impostor && list.from != nil {
			list.lied = true // No honest list has such a member, so nothing more is spent on this one.
			a.discovery.caught(list.from)
		}
	}
}

// askWithin asks a member on the word of a list, if there is a budget for it.
func (a *asker) askWithin(b budget, list *list, p *Peer) {
	ls := &a.discovery.lists
	if list.sample && list.spent >= b.each && b.each >= ownNames {
		// An early sample spends its allowance on names that later ones bear out.
		list.spent = count(list.names, func(p *Peer) bool { return p.Outcome != Unasked && p.namers == 1 })
	}
	switch {
	case a.members.answeredElsewhere(p), a.members.addressTaken(p):
		return
	case list.from == nil || list.entrance:
	case p.namers > 1 && ls.shared < b.shared:
		ls.shared++
	case list.spent < b.each:
		list.spent++
	default:
		return
	}
	if list.from != nil && !a.Env.HasWorked(p.Contact.ID) {
		a.note(a.Env.Now(), p)
		p.Outcome = Impostor
		return
	}
	// A name that was passed over before is asked now because the latest sample has borne it out.
	lister, sampling := list.from, a.round == 0 && list.used && ls.deferred
	partial := list.sample || list.asked != nil
	if partial && sampling && !a.honestMayComeLate() {
		lister = ls.all[len(ls.all)-1].from
	}
	a.ask(p, a.timeout(lister))
}

// honestMayComeLate reports whether the only honest holders may be asked later than usual. They are named later in a
// dense replica set, and held back while a cluster's proof is awaited. A source is named only by those who answer.
func (a *asker) honestMayComeLate() bool {
	if a.discovery.lists.fresh || a.discovery.attacked() {
		return true
	}
	awaited := func(s *source) bool { return len(s.namers) > 2 && s.unheard() }
	dense := denseCount * (1 + a.rings)
	return (len(a.members) > dense && countIDs(a.members, anyone) > dense) || slices.ContainsFunc(a.sources, awaited)
}

// ask puts the question to a member, and waits for it for as long as given.
func (a *asker) ask(p *Peer, wait time.Duration) {
	again := p.Outcome != Unasked
	if len(a.members) == 0 && a.plan.Preface != nil {
		a.requests.Delay(min(cmp.Or(a.plan.PrefaceTime, a.Endpoint.Gauge.Flight()), a.timeout(nil)/2))
	}
	if !again {
		a.members = a.members.with(p)
		p.missedBefore, _ = a.Directory.Misses(p.Contact.Position)
		p.wasGone = a.Directory.Gone(p.Contact)
	}
	if a.requests.Delayed() && p.Contact.Key != a.Env.Self.Key {
		a.requests.Tell(p.Contact, a.plan.Preface)
	}
	p.overruled = p.advice.Hot()
	a.note(a.Env.Now(), p)
	if a.mayAsk(p) {
		a.send(p, wait, again)
	}
}

// askAgain is ask for a member that must not be spared.
func (a *asker) askAgain(p *Peer, wait time.Duration) {
	a.note(a.Env.Now(), p)
	a.send(p, wait, true)
}

func (a *asker) send(p *Peer, wait time.Duration, again bool) {
	if a.Roll != nil && wait > 0 {
		p.afterWave = a.Roll.Waves()
	}
	question := a.plan.Question(p, again)
	a.requests.Ask(p.Contact, question, wait, func(reply *wire.Packet, _ bool) {
		// Anyone can send a bare "busy" from an address, so it shows the member alive only if the address is surely its.
		if reply.Busy && p.By >= 0 && !a.discovery.mostName(p) {
			return
		}
		p.Took, p.RoundTrip = cmp.Or(p.Took, a.Env.Since(p.Asked)), a.requests.Took
		p.answeredFirstTry = p.answeredFirstTry || !again
		a.take(p, question, reply)
	})
}

// take notes a member's reply.
func (a *asker) take(p *Peer, question wire.Request, reply *wire.Packet) {
	get, read := question.(*wire.Get)
	answer, answered := reply.Body.(*wire.Answer)
	declined := read && get.Optional && answered && answer.Advice.Hot()
	switch refusal, refused := reply.Body.(*wire.Refusal); {
	case refused:
		why := refusal.Reason
		p.Outcome, p.CatchingUp, p.busy = max(p.Outcome, Refused), why == wire.CatchingUp, why == wire.Busy
		p.Left, p.Full = why == wire.NoMember, why == wire.Full && !p.Replica
		return
	case declined:
		p.Outcome, p.advice = max(p.Outcome, Refused), answer.Advice
		a.anyDeclined = true
		return
	case a.members.answeredElsewhere(p):
		return
	}
	p.seesUs = reply.To
	a.plan.Heard(p, question, reply.Body)
	if read && p.Outcome == Lied {
		a.Directory.Caught(p.Contact.Position)
	}
	p.filling = answered && answer.Filling
	if !answered {
		return
	}
	p.outgrown = p.outgrown || answer.Outgrown
	if !p.Replica {
		a.noteShown(p.Contact.Position, answer)
	}
	if !p.Outcome.Answered() {
		return
	}
	// One that is catching up may hold its records back, and a first question has room for only a short one.
	holdsBack := (answer.Filling && answer.Unsure) || len(answer.Records) < len(answer.Page)+len(answer.Others)
	p.toldAll = p.toldAll || !holdsBack
	p.hasPage = a.plan.Goal.reads() && len(answer.Page) > 0
	if a.plan.Goal == Read {
		a.noteSources(p, answer)
	}
}

// noteShown takes the answer of a member that is no replica. One that is catching up may be on a disk of any age, so it
// can only correct others.
func (a *asker) noteShown(position keyspace.Point, answer *wire.Answer) {
	if len(answer.Records) > 0 && !answer.Filling {
		a.shown = append(a.shown, position)
	}
}
