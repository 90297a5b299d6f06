package publish

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// witnesses is how many holders must answer to confirm a row from the disk, and the most that a row is sent to.
	// Repair takes it from there, and one honest holder is enough for readers.
	witnesses = 3
	// firstParts is how many parts the first question has. Usually nothing differs, so it is kept short.
	firstParts = 4
	// maxPolls bounds one visit, so that its list of holders stays fresh. The next goes on from where it has ended.
	maxPolls = 32
	// mendWindow is how many rows are under way at once.
	mendWindow = 8
	// mendShare is one over the part of the upload cap that a visit may take.
	mendShare = 2
	// rescueGap is the least time between two offers of a block's updates. It grows by rescueFactor each time, until
	// there is a new version, since liars can sign and then ignore audits. They could hide a loss by agreeing anyway.
	rescueGap, rescueFactor = time.Minute, 4
)

// A visit compares some of the rows in a block with its holders.
//
// A part in which as many differ as agree is split and asked about again, down to single rows, in order of point. Those
// go to the holders that differ, whose replies show any version that the owner has forgotten. Each question is put to
// holders who are drawn anew, so liars who have won one poll by chance do not win the next.
type visit struct {
	*auditor
	// job is for its questions, and mending for the rows that it sends.
	job, mending *rpc.Job
	// refund gives back the cost of questions that have led to something.
	refund func(bytes int)
	// It is for the wanted rows in span, which lies in block.
	block, span keyspace.Range
	wants       func(traits) bool
	holders     []holder
	began       time.Time
	// done is told the last point that the visit has dealt with.
	done func(reached keyspace.Point)

	// suspect are the ranges still to be asked about, the lowest last. polls is how many more it may ask about.
	suspect []keyspace.Range
	polls   int
}

func (a *auditor) newVisit(span keyspace.Range, wants func(traits) bool, done func(keyspace.Point)) *visit {
	return &visit{
		auditor: a, mending: &rpc.Job{Purpose: wire.ForRepair}, refund: func(int) {}, block: a.blockOf(span.First),
		span: span, wants: wants, began: a.p.env.Now(), done: done, polls: maxPolls,
	}
}

// begin puts the first question to holders, who are in random order. polled sees the answers.
func (v *visit) begin(holders []holder, polled func(*poll)) {
	v.holders = holders
	v.poll(v.span, evenly(firstParts), polled)
}

// beginAlone is begin for a visit to one holder. polled is told whether that has answered.
// Nobody outvotes it if it lies, so the visit is a short one.
func (v *visit) beginAlone(c wire.Contact, polled func(answered bool)) {
	v.polls, v.wants = maxPolls/3, func(t traits) bool { return t.guards && !t.unconfirmed }
	v.begin([]holder{{Contact: c}}, func(q *poll) { polled(q.answered() > 0 || len(q.question.Parts) == 0) })
}

// next asks about the lowest suspect range, or ends the visit.
func (v *visit) next() {
	if len(v.suspect) == 0 {
		v.done(v.span.Last)
		return
	}
	r := v.suspect[len(v.suspect)-1]
	if v.polls == 0 {
		v.done(r.First - 1)
		return
	}
	v.suspect, v.polls = v.suspect[:len(v.suspect)-1], v.polls-1
	v.p.env.Rand.Shuffle(len(v.holders), func(i, j int) { v.holders[i], v.holders[j] = v.holders[j], v.holders[i] })
	v.poll(r, fully, func(*poll) {})
}

// judge confirms the rows in the parts that are agreed on, takes up the others, and then goes on.
func (v *visit) judge(q *poll) {
	p := v.p
	var wrong []record.Key
	judged := env.Countdown{Then: func() {
		if q.fruitful {
			v.refund(2 * q.cost) // It pays for the questions that have led to it, too.
		}
		if len(v.suspect) == 0 {
			v.next()
		} else {
			p.env.After(mendShare*p.Finder.Endpoint.Takes(q.cost), v.next)
		}
	}}
	for i, part := range slices.Backward(q.question.Parts) {
		switch {
		case q.agree[i]+q.differ[i] == 0:
		case q.differ[i] < q.agree[i]:
			v.confirm(q, part.Range, judged.Add())
		case part.First < part.Last:
			v.suspect = append(v.suspect, part.Range)
		default:
			for r := range p.shelf.in(part.Range, p.env.Now(), v.wants) {
				wrong = append(wrong, r.entry().key)
			}
		}
	}
	for lane := range slices.Chunk(wrong, max((len(wrong)+mendWindow-1)/mendWindow, 1)) {
		v.mendEach(q, lane, judged.Add())
	}
	judged.Start()
}

func (v *visit) confirm(q *poll, r keyspace.Range, done func()) {
	if !q.conclusive() {
		done()
		return
	}
	v.p.visitThen(r, isUnconfirmed, done, func(e *entry) {
		e.confirmation, q.fruitful = sampled, true
		v.p.reconsider(e)
	})
}

func isUnconfirmed(t traits) bool { return t.unconfirmed }

func isHeld(t traits) bool { return t.held }

// mendEach mends some rows, one after another.
func (v *visit) mendEach(q *poll, keys []record.Key, done func()) {
	if len(keys) == 0 {
		done()
		return
	}
	v.mend(q, keys[0], func() { v.mendEach(q, keys[1:], done) })
}

// mend sends a row's version to the holders that differ. If it is from the disk, they are asked for theirs instead.
func (v *visit) mend(q *poll, key record.Key, done func()) {
	p, ep := v.p, v.p.Finder.Endpoint
	var request wire.Request
	switch e, ok := p.find(key); {
	case ok && e.confirmation >= unconfirmed:
		request = p.ownVersion(e.point)
	case ok && e.Guards(p.env.Now()) && e.attempts == 0:
		request = &wire.Store{Record: e.Version}
	default:
		done()
		return
	}
	job := &rpc.Job{Purpose: v.mending.Purpose, Sending: v.mending.Sending}
	asked := q.differingAt(key.Point(p.env.Network, 0))
	p.Finder.Endpoint.CallAll(job, asked, request, func(replies map[wire.Contact]*wire.Packet) {
		if e, ok := p.find(key); ok {
			v.mended(q, e, asked, replies)
		}
		p.env.After(mendShare*mendWindow*ep.Takes(job.Sent), done)
	})
}

// mended takes the replies. A row from the disk that most holders lack is then saved again in the usual way.
func (v *visit) mended(q *poll, e *entry, asked []wire.Contact, replies map[wire.Contact]*wire.Packet) {
	answered, stored := 0, 0
	for _, c := range asked {
		if reply, ok := rpc.BodyOf[*wire.Stored](replies[c]); ok {
			stored++
			v.learn(e, reply.Missed)
		}
		if reply, ok := rpc.BodyOf[*wire.Answer](replies[c]); ok {
			answered++
			v.learn(e, reply.Records...)
		}
	}
	q.fruitful = q.fruitful || 2*(stored+answered) > len(asked)
	if e.isUnconfirmed(v.p.env.Now()) {
		e.Stage = ledger.Signed
	}
	if e.confirmation >= unconfirmed && answered == len(asked) && q.conclusive() {
		e.confirmation = sampled
	}
	v.p.reconsider(e)
}

// learn takes the first of the versions that a holder has shown, if there is any.
func (v *visit) learn(e *entry, shown ...record.Record) {
	if len(shown) > 0 && !shown[0].IsZero() {
		v.p.learn(e, shown[0])
	}
}

// rescue has a block's updates, and its rows from the disk, offered again if so few of its holders are left that all
// of those may be Sybils.
func (v *visit) rescue(q *poll) {
	p := v.p
	// Silence says nothing while our own link may be down.
	connected := len(v.holders) == 0 || (p.Heard().After(v.began.Add(-urgentRound)) && p.Finder.Endpoint.SilenceCounts())
	if !q.deserted() || !connected || len(q.question.Parts) == 0 {
		return
	}
	h, remembered := v.homes.Get(v.block.First)
	again := remembered && q.absent > 0 && p.env.Since(h.rescued) >= h.gap
	if again {
		h.rescued, h.gap = p.env.Now(), max(rescueFactor*h.gap, rescueGap)
	}
	p.visit(v.block, v.urgent.wants, func(e *entry) {
		switch {
		case e.isUnconfirmed(v.began) && e.Stage > ledger.Held && q.answered() < witnesses:
			e.Stage = ledger.Signed
		case again && e.isContested(v.began):
			e.again = rescue
		default:
			return
		}
		p.reconsider(e)
	})
}
