package publish

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A row from the disk may lack a later word. A version that is signed of it can outrank that, and once any reader has
// the version it is too late. So the holders are asked first, after any start, since an image of a whole disk does not
// show that it is a copy. copy.go has what more is asked of a folder that does.

var errUnconfirmed = errors.New("too few holders have said what this node published last")

// mustInquire reports whether a is about to sign, and has to hear from the holders before that.
func (a *attempt) mustInquire() bool {
	e := a.entry
	switch {
	case e.task >= ledger.Renew && (a.mayUndo() || a.seemsEnded()):
		return true
	case a.lot != nil && e.confirmation >= unconfirmed && !a.inquired:
		// The holders' replies to a lot show nothing. Most new rows are new to them too, and asking would be wasted.
		return e.task != ledger.Nothing && (e.confirmation == unconfirmed || a.p.refused)
	case a.call == 0:
		// A new row has only words that were given since the start. Those are the latest, unless they are of a name.
		mayGoOn := (a.inquired && a.lot == nil) || (e.confirmation == unasked && e.key.Kind != record.Name)
		return e.task >= ledger.Renew && e.mayHaveForgotten(sampled) && !mayGoOn
	case !a.isOnce() || a.isOvertaken():
		return false
	}
	// A failure has the row's word said again, or for a pointer cannot be undone. So the peer must know what stands, and
	// if it is cut off must find that out, before it signs.
	return !a.inquired && (e.mayHaveForgotten(confirmed) || a.replacesValue(&e.Row))
}

// forgottenFor returns for how much longer holders may keep a version from before the start, which the disk may lack.
func (p *Publisher) forgottenFor() time.Duration {
	longest := p.env.Rules.MaxLifetime
	return longest - min(max(p.env.Since(p.started), 0), longest)
}

// mayHaveForgotten reports whether holders may have a word that a version of e would undo, unless e has enough
// confirmation.
func (e *entry) mayHaveForgotten(enough confirmation) bool {
	switch {
	case e.Word(record.User).Fresh(), e.Word(record.Everyone).Fresh():
		return false // That is the user's last. Holders keep a program's that it displaces, and show it in their replies.
	case e.key.Kind == record.Address:
		return false // The peer is where it is now, whatever it has said.
	case e.key.Kind == record.Pointer:
		return e.confirmation != confirmed // A reader must not go back even for a moment.
	default:
		return e.confirmation > enough
	}
}

// inquire asks the holders, and then tries again. A lot asks a few of them about many rows at once.
func (a *attempt) inquire() {
	switch {
	case a.lot == nil:
		a.inquiring = true
		a.p.Finder.Endpoint.Admit(a.job, func() {
			if a.inquiring {
				a.ask(0)
			}
		})
	case a.inquired || a.entry.key.Kind == record.Pointer:
		a.inquired = true
		a.FallShort()
	default:
		a.inquired = true
		a.p.auditor.check(a.lot.job, a.entry.point, a.try)
	}
}

// ownVersion returns the question to which a holder shows its version of the peer's record, even while it catches up.
func (p *Publisher) ownVersion(point keyspace.Point) *wire.Get {
	return &wire.Get{Point: point, Have: []record.Version{{Owner: record.TagOf(p.env.Self.Key), Seq: 1}}}
}

// An inquiry asks all who are within reach in one of the key's homes for a later version.
type inquiry struct {
	*attempt
	home   record.Home
	lookup *lookup.Lookup
	// linked says that the peer's link was seen to work before it asked.
	linked bool
	// answered counts the other holders who have. catchingUp says that some cannot yet.
	answered   int
	catchingUp bool
	// sure counts the holders who have no doubt about what they hold.
	sure int
	// signers are those who have answered and would sign, with the peer itself and those just beyond the home.
	signers map[*lookup.Peer]bool
}

func (a *attempt) ask(home record.Home) {
	q := &inquiry{attempt: a, home: home, linked: a.p.Heard().After(a.began), signers: map[*lookup.Peer]bool{}}
	get := a.p.ownVersion(a.entry.key.Point(a.p.env.Network, home))
	q.lookup = a.p.Finder.Start(a.job, lookup.Plan{
		Point: get.Point, Question: func(*lookup.Peer, bool) wire.Request { return get }, Heard: q.heard, Done: q.ended,
	})
	a.stop = q.lookup.Stop
}

func (q *inquiry) heard(holder *lookup.Peer, _ wire.Request, reply wire.Body) {
	answer, ok := reply.(*wire.Answer)
	if !ok || (len(answer.Records) > 0 && !q.recall(answer.Records[0])) {
		return
	}
	if !holder.Replica && holder.Contact.Key != q.p.env.Self.Key {
		q.catchingUp = q.catchingUp || answer.Filling
		if answer.Replica {
			q.answered++
		}
	}
	inDoubt := (answer.Unsure && !answer.Current) || answer.Outdated || slices.ContainsFunc(answer.Sources, isNeeded)
	if answer.Replica && !inDoubt && !holder.Replica {
		q.sure++
	}
	if !answer.Filling {
		q.signers[holder] = true
	}
	holder.Outcome, holder.Replica = lookup.Routed, answer.Replica
}

func isNeeded(s wire.Source) bool { return s.Needed || s.Indispensable }

func (q *inquiry) ended(settled bool) {
	q.inquiring = false
	if next := 4*q.home + 1 + record.Home(q.p.env.Rand.IntN(4)); q.lookup.Crowded() && next <= record.MaxHome {
		q.ask(next) // Whatever a crowd says or keeps back, the records are at the next level of salted homes.
		return
	}
	enough, tried := q.weigh(settled)
	if q.seemsEnded() && 2*q.sure <= q.answered {
		enough = false // Holders who are in doubt cannot say that there is no renewal.
	}
	// If the edit stays, the user's later word still wins, and holders show a program's. A lapse would do more harm.
	harmless := !q.isOnce() && !q.entry.LiftsOffer(q.p.setting()) && !q.seemsEnded()
	if enough {
		q.entry.confirmation = confirmed
	}
	q.vouched = enough && q.p.doubts(q.entry) && q.vouches()
	switch {
	case enough && q.seemsEnded():
		q.p.setAside(q.entry)
	case tried && q.mayUndo():
		q.fail(ErrMayBeBackup)
		return
	case !enough && (!tried || !harmless):
		q.retry(fmt.Errorf("%w: %w", errUnconfirmed, q.p.TimedOut()))
		return
	}
	q.inquired, q.tries = true, 0
	q.try()
}

// weigh reports whether enough holders have answered to confirm the row, and whether those within reach were tried.
func (q *inquiry) weigh(settled bool) (enough, tried bool) {
	asked := 0
	for _, m := range q.lookup.Members() {
		if q.lookup.Shown(m) && !hasLeft(m) && m.Contact.Key != q.p.env.Self.Key {
			asked++
		}
	}
	// Silence says that no other holder is within reach only if the peer's link worked.
	linked := q.answered > 0 || q.linked || (settled && asked == 0)
	// Among few members it is usual that the others are off, and readers then ask the peer itself.
	if asked < record.Quorum-1 && q.p.Lists(q.entry.point) && q.lookup.Size() < record.Quorum {
		if q.isOnce() && q.answered == 0 && asked > 0 {
			return false, true // The call would fail, and have the row's word said above any that the others hold.
		}
		return linked && (q.answered >= witnesses || !q.catchingUp), true
	}
	// The later word may be beyond a partition. But silent IDs cost little, and must not stop what could be saved.
	plenty := len(q.signers) >= record.Quorum || float64(q.answered) >= threat.Plenty*float64(asked)
	return settled && plenty, linked
}

// hearsNetwork reports whether the members who answer can save a record, and those who are silent or have lately lapsed
// are too few to have saved one among themselves.
func (p *Publisher) hearsNetwork() bool {
	size := p.Finder.Directory.Size()
	lately, _ := p.Finder.Directory.LatelySize()
	return size >= record.Quorum && lately <= size && 1-p.Finder.Endpoint.Gauge.ResponseRate() < threat.Plenty
}
