package publish

import (
	"errors"
	"time"

	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

// Two machines may run with one identity. Each would take the other's versions for ones that it has forgotten, and put
// its own words and addresses back above them. So a row whose version is the other's is left alone, until somebody here
// speaks under its key again or the other has stopped renewing it.

// ErrTwin means that a record is left to another machine.
var ErrTwin = errors.New("another machine runs with this node's identity, and has published this since")

// twinShownFor is the least time for which a Twin is reported.
const twinShownFor = time.Hour

// A Twin is another machine that signs with the peer's identity. The zero Twin is none.
type Twin struct {
	// Signed is the date of its latest version that the peer has seen, and IPs are the last that one has named.
	Signed time.Time
	IPs    record.IPs
	// until is when the last of those expires.
	until time.Time
}

// Twin returns the one that has lately been noticed, if any.
func (p *Publisher) Twin() Twin {
	if p.env.Now().After(p.twin.until) {
		return Twin{}
	}
	return p.twin
}

// isTwins reports whether a genuine version was signed elsewhere while the peer was running.
//
// A liar can only replay. The row accounts for all that the peer has signed in this run and that holders still keep,
// and what it signed before is dated before this run, unless its clock was fast then.
func (p *Publisher) isTwins(e *entry, r record.Record) bool {
	now, _ := p.env.AgreedNow()
	issued := r.Issued()
	meanwhile := !p.online.IsZero() && issued.After(p.onlineByPeers) && now.Before(r.Keep())
	switch {
	case !meanwhile, e.Accounts(r):
		return false
	case p.Twin() != Twin{}:
		return true
	case issued.After(now.Add(clockSlack)):
		return false
	}
	// A disk that is no copy has forgotten nothing. Otherwise r must be too late for a fast clock to explain it, or
	// later than a word or a version of this run that holders took without showing r.
	online := p.onlineByPeers.Truncate(time.Millisecond)
	follows := func(ours time.Time) bool { return !ours.Before(online) && issued.After(ours) }
	// A word has reached its holders even while its next renewal is on the way. The address is never owed.
	said := time.UnixMilli(int64(e.Word(e.LastWriter()).Edit))
	delivered := !e.Owed && e.key.Kind != record.Address
	followsOurs := (delivered && follows(said)) || (e.Stage >= ledger.Findable && follows(e.Version.Issued()))
	beyondSkew := issued.After(p.onlineByPeers.Add(2 * network.Skew))
	return !p.copy.inDoubt() || followsOurs || beyondSkew
}

// noticeTwin takes one of its versions.
func (p *Publisher) noticeTwin(r record.Record) {
	if p.Twin() == (Twin{}) {
		p.env.Warn("another machine is running with this node's identity; this node leaves that one's records alone; " +
			"stop one of the two, and restart the other")
	}
	p.twin.Signed = r.Issued()
	if r.IPs() != (record.IPs{}) {
		p.twin.IPs = r.IPs()
	}
	for _, t := range []time.Time{r.Expires(), p.env.Now().Add(twinShownFor)} {
		if t.After(p.twin.until) {
			p.twin.until = t
		}
	}
}

// learnFromTwin is [ledger.Row.Learn] for one of its versions. The later word wins, unless a caller here is waiting.
func (p *Publisher) learnFromTwin(e *entry, r record.Record) (news bool) {
	p.noticeTwin(r)
	called := e.trial != nil || (e.current != nil && e.current.call > 0)
	if !called {
		e.StopInsisting()
	}
	news = e.Learn(r, p.setting())
	hasNewerName := e.key.Kind == record.Name && e.Word(record.Router).Edit > r.Edits()[record.Router]
	if e.Version == r && !called && !hasNewerName {
		e.twins, e.Owed, e.Stage = true, false, ledger.Held // Audits then follow its renewals.
	}
	return news
}

// due is [ledger.Row.Due], but leaves a twin's version alone. One that is to be renewed is taken over when three
// quarters of its life have passed, which is well after its own renewal was due.
func (p *Publisher) due(e *entry, s ledger.Setting) (task ledger.Task, next time.Time) {
	if e.twins && !e.Owed {
		end := e.Version.Expires()
		end = end.Add(-e.Lifetime(s) / 4)
		if s.Now.Before(end) {
			return ledger.Nothing, end
		}
		e.confirmation = unconfirmed
	}
	e.twins = false
	return e.Due(s, p.phaseOf(e.point))
}
