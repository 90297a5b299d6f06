package publish

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A poll puts one of a visit's questions to several holders. It asks one of them, and two more for each that does not
// agree, so the questions die out unless most have lost something.
type poll struct {
	question *wire.Audit
	unasked  []holder
	waiting  int
	// fewMembers says that the network is too small to save anything.
	fewMembers bool
	// agree and differ count the answers for each part.
	agree, differ []int
	// agreeing counts those who agree in all parts, and differing are the others who have answered.
	agreeing  int
	differing []dissent
	// present and absent count those who were expected to answer, and unready those who cannot say yet.
	present, absent, unready int
	// doubting counts those who can confirm no version from before their return. returned is the earliest date of that.
	doubting int
	returned time.Time
	// cost is what it has sent. fruitful says that a row has been confirmed or mended because of it.
	cost     int
	fruitful bool
}

// A dissent is a holder, and a bit for each part in which it differs.
type dissent struct {
	wire.Contact
	parts uint32
}

// A division returns how many rows each part of a question is to have.
type division func(rows int) int

// evenly is the division into at most so many parts.
func evenly(parts int) division { return func(rows int) int { return (rows + parts - 1) / parts } }

// fully is the division after which all further questions have as many parts as fit, so that the fewest are needed.
func fully(rows int) int {
	each := 1
	for each*wire.MaxAuditParts < rows {
		each *= wire.MaxAuditParts
	}
	return each
}

// question divides the wanted rows in a range into parts. The sums also have the rows between those, as a holder's do.
func (a *auditor) question(r keyspace.Range, wanted func(traits) bool, divide division) *wire.Audit {
	shelf, now, m := &a.p.shelf, a.p.env.Now(), &wire.Audit{Salt: a.p.env.Rand.Uint32()}
	rows := 0
	for range shelf.in(r, now, wanted) {
		rows++
	}
	each, i := divide(rows), 0
	for row := range shelf.in(r, now, wanted) {
		n := len(m.Parts)
		if n == 0 || (i >= n*each && row.point > m.Parts[n-1].Last) {
			m.Parts, n = append(m.Parts, wire.AuditPart{Range: keyspace.Range{First: row.point}}), n+1
		}
		m.Parts[n-1].Last = row.point
		i++
	}
	for i, part := range m.Parts {
		for row := range shelf.in(part.Range, now, isHeld) {
			m.Parts[i].Sum += m.Print(row.stamp())
		}
	}
	return m
}

// poll asks about a range, and judges the answers once polled has seen them.
func (v *visit) poll(r keyspace.Range, divide division, polled func(*poll)) {
	q := &poll{question: v.question(r, v.wants, divide), unasked: slices.Clone(v.holders)}
	q.fewMembers = v.p.Finder.Directory.Size() < record.Quorum
	q.agree, q.differ = make([]int, len(q.question.Parts)), make([]int, len(q.question.Parts))
	if len(q.question.Parts) == 0 {
		q.unasked = nil
	}
	first, before := 1, v.job.Sent
	for range v.p.shelf.in(r, v.p.env.Now(), isUnconfirmed) {
		first = witnesses
		break
	}
	v.ask(q, first, func() {
		q.cost = v.job.Sent - before
		polled(q)
		v.p.answerDoubts(q)
		v.judge(q)
	})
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
		if refusal, refused := rpc.BodyOf[*wire.Refusal](reply); refused && refusal.Reason != wire.TooFar {
			q.unready++
		}
		return 1
	}
	if shown := audited.Displaced; !shown.IsZero() {
		if e, ok := v.p.find(shown.Key()); ok {
			v.learn(e, shown)
			v.p.reconsider(e)
		}
	}
	for i := range q.question.Parts {
		if audited.Differs>>i&1 == 1 {
			q.differ[i]++
		} else {
			q.agree[i]++
		}
	}
	if !audited.Returned.IsZero() && q.fewMembers {
		if q.doubting == 0 || audited.Returned.Before(q.returned) {
			q.returned = audited.Returned
		}
		q.doubting, more = q.doubting+1, 2
	}
	if audited.Differs == 0 {
		q.agreeing++
		return more
	}
	q.differing = append(q.differing, dissent{h.Contact, audited.Differs})
	return 2
}

func (q *poll) answered() int { return q.agreeing + len(q.differing) }

// deserted reports whether so few of the holders are left that all of those may be Sybils.
func (q *poll) deserted() bool {
	return len(q.unasked) == 0 && float64(q.present) < threat.Plenty*float64(max(q.present+q.absent, 1))
}

// conclusive reports whether enough have answered to confirm a row from the disk, or all that a small network has.
func (q *poll) conclusive() bool {
	allOfFew := q.fewMembers && len(q.unasked) == 0 && q.unready == 0
	return q.answered() >= witnesses || (allOfFew && !q.deserted())
}

// differingAt returns a few of the holders who differ in the part that has a point.
func (q *poll) differingAt(point keyspace.Point) (holders []wire.Contact) {
	part := slices.IndexFunc(q.question.Parts, func(part wire.AuditPart) bool { return part.Has(point) })
	for _, d := range q.differing {
		if d.parts>>part&1 == 1 && len(holders) < witnesses {
			holders = append(holders, d.Contact)
		}
	}
	return holders
}
