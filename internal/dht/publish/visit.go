package publish

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// witnesses is how many holders must agree to confirm a row from the disk, and the most that one visit mends.
	// Repair takes it from there, and one honest holder is enough for readers.
	witnesses = 3
	// firstParts is how many parts the first question has. Usually nothing differs, so it is kept short.
	firstParts = 4
	// maxMended bounds the rows that one visit sends, and so what holders who claim to differ can cost.
	// mendWindow is how many of those are under way at once.
	maxMended, mendWindow = 256, 4
	// mendShare is one over the part of the upload cap that mending may take.
	mendShare = 2
	// rescueGap is the least time between two offers of a block's updates. It grows by rescueFactor each time, until
	// there is a new version, since liars can sign and then ignore audits. They could hide a loss by agreeing anyway.
	rescueGap, rescueFactor = time.Minute, 4
)

// A visit compares one block with its holders.
//
// It asks one of them, and two more for each that does not agree, so the questions die out unless most have lost
// something. A part in which as many differ as agree is split and asked about again, down to single rows. Those go
// to the holders that differ, whose replies show any version that the owner has forgotten.
type visit struct {
	*auditor
	job     *rpc.Job
	block   keyspace.Range
	holders []holder
	began   time.Time
	done    func()

	// differing are the holders that are mended. suspect are the ranges still to be asked about, and wrong the rows
	// still to be sent.
	differing []holder
	suspect   []keyspace.Range
	wrong     []record.Key
	mended    int
	sending   int
}

func newVisit(a *auditor, job *rpc.Job, block keyspace.Range, holders []holder, done func()) *visit {
	return &visit{auditor: a, job: job, block: block, holders: holders, began: a.p.env.Now(), done: done}
}

func (v *visit) begin() {
	first := 1
	for range v.p.shelf.in(v.block, v.began, isUnconfirmed) {
		first = witnesses
		break
	}
	v.poll(v.block, firstParts, v.holders, first, func(q *poll) {
		v.differing = q.differing[:min(len(q.differing), witnesses)]
		v.rescue(q)
	})
}

// beginAlone is begin for a visit to one holder. polled is told whether that has answered.
func (v *visit) beginAlone(polled func(answered bool)) {
	v.poll(v.block, firstParts, v.holders, 1, func(q *poll) {
		v.differing = q.differing
		polled(q.agreeing+len(q.differing) > 0 || len(q.question.Parts) == 0)
	})
}

// next takes the next step, or ends the visit.
func (v *visit) next() {
	for len(v.wrong) > 0 && v.sending < mendWindow {
		e, ok := v.p.find(v.wrong[0])
		v.wrong = v.wrong[1:]
		if ok {
			v.mend(e)
		}
	}
	switch {
	case v.sending > 0:
	case len(v.suspect) == 0 || v.mended >= maxMended:
		v.done()
	default:
		// Going by chance gets to every difference, though some never go away.
		i := v.p.env.Rand.IntN(len(v.suspect))
		r := v.suspect[i]
		v.suspect = slices.Delete(v.suspect, i, i+1)
		v.mended++
		v.poll(r, wire.MaxAuditParts, v.differing, len(v.differing), func(*poll) {})
	}
}

// A poll puts one question to several holders.
type poll struct {
	question *wire.Audit
	unasked  []holder
	waiting  int
	// agree and differ count the answers for each part.
	agree, differ []int
	// agreeing counts those who agree in all parts, and differing are the others who have answered.
	agreeing  int
	differing []holder
	// present and absent count those who were expected to answer.
	present, absent int
}

// poll asks about a range in at most so many parts, beginning with some of holders.
func (v *visit) poll(r keyspace.Range, parts int, holders []holder, first int, polled func(*poll)) {
	q := &poll{question: v.question(r, parts), unasked: holders}
	q.agree, q.differ = make([]int, len(q.question.Parts)), make([]int, len(q.question.Parts))
	if len(q.question.Parts) == 0 {
		q.unasked = nil
	}
	v.ask(q, first, func() {
		polled(q)
		v.judge(q)
		v.next()
	})
}

// question divides the rows in a range evenly into parts.
func (a *auditor) question(r keyspace.Range, parts int) *wire.Audit {
	now, m := a.p.env.Now(), &wire.Audit{Salt: a.p.env.Rand.Uint32()}
	held := a.p.shelf.in(r, now, func(t traits) bool { return t.held })
	rows, i := 0, 0
	for range held {
		rows++
	}
	for e := range held {
		n := len(m.Parts)
		if n == 0 || (i*parts >= n*rows && e.point > m.Parts[n-1].Last) {
			m.Parts, n = append(m.Parts, wire.AuditPart{Range: keyspace.Range{First: e.point}}), n+1
		}
		m.Parts[n-1].Last = e.point
		m.Parts[n-1].Sum += m.Print(e.stamp())
		i++
	}
	return m
}

// ask puts the question to up to n more holders, and calls done once nobody is left to wait for.
func (v *visit) ask(q *poll, n int, done func()) {
	ep := v.p.Finder.Endpoint
	asked := q.unasked[:min(n, len(q.unasked))]
	q.unasked, q.waiting = q.unasked[len(asked):], q.waiting+len(asked)
	if q.waiting == 0 {
		done()
	}
	for _, h := range asked {
		ep.Call(v.job, h.Contact, q.question, 2*ep.Gauge.FullPatience(), func(reply *wire.Packet) {
			more := v.heard(q, h, reply)
			if len(q.differing) >= q.agreeing+witnesses {
				more = 0
			}
			q.waiting--
			v.ask(q, more, done)
		})
	}
}

// heard takes a holder's reply, or nil, and returns how many more to ask because of it.
func (v *visit) heard(q *poll, h holder, reply *wire.Packet) (more int) {
	if h.expected && reply == nil {
		q.absent++
		return 2
	}
	if h.expected {
		q.present++
	}
	audited, ok := rpc.BodyOf[*wire.Audited](reply)
	if !ok {
		return 1
	}
	if !audited.Displaced.IsZero() {
		v.shown(audited.Displaced)
	}
	for i := range q.question.Parts {
		if audited.Differs>>i&1 == 1 {
			q.differ[i]++
		} else {
			q.agree[i]++
		}
	}
	if audited.Differs == 0 {
		q.agreeing++
		return 0
	}
	q.differing = append(q.differing, h)
	return 2
}

func (v *visit) shown(r record.Record) {
	if e, ok := v.p.find(r.Key()); ok {
		v.p.learn(e, r)
		v.p.reconsider(e)
	}
}

// judge confirms the rows in the parts that are agreed on, and takes up the others.
func (v *visit) judge(q *poll) {
	for i, part := range q.question.Parts {
		switch {
		case q.agree[i]+q.differ[i] == 0:
		case q.differ[i] < q.agree[i]:
			v.confirm(part.Range)
		case part.First < part.Last:
			v.suspect = append(v.suspect, part.Range)
		default:
			for r := range v.p.shelf.in(part.Range, v.began, nil) {
				v.wrong = append(v.wrong, r.entry().key)
			}
		}
	}
}

func (v *visit) confirm(r keyspace.Range) {
	v.p.visit(r, isUnconfirmed, func(e *entry) {
		e.confirmation = confirmed
		v.p.reconsider(e)
	})
}

func isUnconfirmed(t traits) bool { return t.unconfirmed }

// mend sends a row's version to the holders that differ. One from the disk is then saved again in the usual way.
func (v *visit) mend(e *entry) {
	p, ep := v.p, v.p.Finder.Endpoint
	if !e.Guards(p.env.Now()) || e.attempts > 0 {
		return
	}
	store, sent := &wire.Store{Record: e.Version}, 0
	job := &rpc.Job{Purpose: wire.ForRepair, Sending: func(bytes int) { sent += bytes }}
	v.mended, v.sending = v.mended+1, v.sending+1
	waiting := len(v.differing)
	for _, h := range v.differing {
		ep.Call(job, h.Contact, store, 2*ep.Gauge.FullPatience(), func(reply *wire.Packet) {
			v.stored(e.key, reply)
			waiting--
			if waiting > 0 {
				return
			}
			p.env.After(mendShare*mendWindow*ep.Takes(sent), func() {
				v.sending--
				v.next()
			})
		})
	}
}

func (v *visit) stored(key record.Key, reply *wire.Packet) {
	e, ok := v.p.find(key)
	if !ok {
		return
	}
	if stored, ok := rpc.BodyOf[*wire.Stored](reply); ok && !stored.Missed.IsZero() {
		v.p.learn(e, stored.Missed)
	}
	if e.isUnconfirmed(v.began) {
		e.Stage = ledger.Signed
	}
	v.p.reconsider(e)
}

// rescue has a block's updates, and its rows from the disk, offered again if so few of its holders are left that all
// of those may be Sybils.
func (v *visit) rescue(q *poll) {
	p, expected := v.p, q.present+q.absent
	deserted := len(q.unasked) == 0 && float64(q.present) < rpc.Plenty*float64(max(expected, 1))
	// Silence says nothing while our own link may be down.
	connected := len(v.holders) == 0 || (p.Heard().After(v.began.Add(-urgentRound)) && p.Finder.Endpoint.SilenceCounts())
	if !deserted || !connected || len(q.question.Parts) == 0 {
		return
	}
	h, remembered := v.homes.Get(v.block.First)
	again := remembered && q.absent > 0 && p.env.Since(h.rescued) >= h.gap
	if again {
		h.rescued, h.gap = p.env.Now(), max(rescueFactor*h.gap, rescueGap)
	}
	p.visit(v.block, v.urgent.wants, func(e *entry) {
		switch {
		case e.isUnconfirmed(v.began) && q.agreeing+len(q.differing) < witnesses:
			e.Stage = ledger.Signed
		case again && e.isContested(v.began):
			e.again = rescue
		default:
			return
		}
		p.reconsider(e)
	})
}
