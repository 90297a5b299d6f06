package publish

import (
	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A row from the disk may be from a backup. A version that is signed of it can outrank a later word that the peer has
// forgotten, and once any reader has that version it is too late. So the holders are asked first.

// mustInquire reports whether a is about to sign, and has to hear from the holders before that.
func (a *attempt) mustInquire() bool {
	e := a.entry
	switch {
	case a.call == 0:
		return e.task >= ledger.Renew && e.mayHaveForgotten()
	case !a.isOnce() || a.isOvertaken():
		return false
	}
	// A failure has the row's word said again, or for a pointer cannot be undone. So a peer that is cut off must find
	// that out before it signs.
	return e.mayHaveForgotten() || (!a.inquired && a.replacesValue(&e.Row))
}

// mayHaveForgotten reports whether holders may have a word that a version of e would undo.
func (e *entry) mayHaveForgotten() bool {
	switch {
	case e.Word(record.User).Fresh(), e.Word(record.Everyone).Fresh():
		return false // That is the user's last. Holders keep a program's that it displaces, and show it in their replies.
	case e.key.Kind == record.Address:
		return false // The peer is where it is now, whatever it has said.
	case e.key.Kind == record.Pointer:
		return e.confirmation != confirmed // A reader must not go back even for a moment.
	default:
		return e.confirmation == unconfirmed
	}
}

// inquire asks the holders, and then tries again. A lot asks a few of them about many rows at once.
func (a *attempt) inquire() {
	switch {
	case a.lot == nil:
		a.p.Finder.Endpoint.Admit(a.job, a.askHome)
	case a.inquired || a.entry.key.Kind == record.Pointer:
		a.fallShort()
	default:
		a.inquired = true
		a.p.auditor.check(a.lot.job, a.entry.point, a.try)
	}
}

// laterVersion returns the question to which a holder shows any version above e's.
func (p *Publisher) laterVersion(e *entry) *wire.Get {
	mine := record.Version{Owner: record.TagOf(p.env.Self.Key), Seq: 1}
	if !e.Version.IsZero() {
		mine.Seq = e.Version.Seq()
	}
	return &wire.Get{Point: e.point, Have: []record.Version{mine}}
}

// askHome asks all holders within reach.
func (a *attempt) askHome() {
	p, get := a.p, a.p.laterVersion(a.entry)
	connected, answered, catchingUp := p.Heard().After(a.began), 0, false
	var l *lookup.Lookup
	heard := func(holder *lookup.Peer, _ wire.Request, reply wire.Body) {
		answer, ok := reply.(*wire.Answer)
		if !ok || (len(answer.Records) > 0 && !a.recall(answer.Records[0])) {
			return
		}
		counts := !holder.Replica && holder.Contact.Key != p.env.Self.Key
		holder.Outcome, holder.Replica = lookup.Routed, answer.Replica
		if counts {
			catchingUp = catchingUp || answer.Filling
			if answer.Replica {
				answered++
			}
		}
	}
	done := func(settled bool) {
		// Silence says that no other holder is there only if the peer's link worked while it asked.
		linked := answered > 0 || connected || len(l.Members()) == 1
		enough := answered >= witnesses || (linked && !catchingUp)
		if !settled || !enough {
			a.retry(p.TimedOut())
			return
		}
		a.inquired, a.entry.confirmation = true, confirmed
		a.try()
	}
	l = p.Finder.Start(a.job, lookup.Plan{
		Point: get.Point, Question: func(*lookup.Peer, bool) wire.Request { return get }, Heard: heard, Done: done,
	})
	a.stop = l.Stop
}
