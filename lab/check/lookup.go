package check

import (
	"fmt"
	"slices"

	"github.com/lanternway/lanternway/lab/history"
)

// A failure is why a call did not succeed.
type failure uint8

const (
	right failure = iota
	notFound
	timedOut
	broken
	incomplete // It held records, but left out one that it should have held.
	buried     // It held attackers' records in place of one that it should have held.
	unsaved    // It was a publish, and was not acknowledged.
	wrong      // It was a violation.
)

func (f failure) String() string {
	return [...]string{"right", "not found", "timed out", "broken", "incomplete", "buried", "not saved", "wrong"}[f]
}

// judgeRecords looks for forged, expired and stale records. A lookup counts once under each rule that it breaks.
// An unconfirmed record may be stale, and is held to the rest.
func (k *key) judgeRecords(n *network, all owners, l *lookup) {
	var broke [rules]bool
	violates := func(r rule, what string, calls ...fmt.Stringer) {
		if !broke[r] {
			broke[r], l.failure = true, wrong
			k.violates(r, l.End, what, append(calls, l)...)
		}
	}
	clock := n.returned(l.Call) + n.peer(l.Peer).clockAt(n.returned(l.Call))
	healed := n.healed(l.Start-grace, l.End)
	for r, confirmed := range l.shown {
		o := all.find(r.Owner)
		if r.Forged {
			violates(forged, fmt.Sprintf("owner %d did not sign the seq %d returned for key %d", r.Owner, r.Seq, k.id))
			continue
		}
		if p, ok := o.issued[r.Seq]; ok && p.Record.Digest != r.Digest {
			r.Forged = true // So that the other rules believe nothing that it says.
			violates(forged, fmt.Sprintf("the seq %d returned is not the one that owner %d published", r.Seq, r.Owner), p)
			continue
		}
		if r.Value != 0 {
			o.judgeValue(r, l.Call, violates)
		}
		if clock >= r.Expires {
			violates(expired, fmt.Sprintf("owner %d's seq %d was returned %v after its expiry, by the client's clock",
				r.Owner, r.Seq, clock-r.Expires))
		}
		if !healed || !confirmed {
			continue
		}
		if v := o.revived(n, *r, l.Call); v != nil {
			violates(stale, fmt.Sprintf("owner %d's seq %d was returned %v after its withdrawal was acknowledged, and nobody had asked for a new offer",
				r.Owner, r.Seq, l.Start-v.End), v.publish)
		}
		for _, v := range slices.Backward(o.acknowledgedBy(l.Start - grace)) {
			if !o.newer(v.publish, *r) {
				break
			}
			if v.allCopiesGone(n, l.Call) {
				l.excused = true
				continue
			}
			first := !broke[stale]
			violates(stale, fmt.Sprintf("owner %d's seq %d was returned %v after seq %d was acknowledged",
				r.Owner, r.Seq, l.Start-v.End, v.Record.Seq), v.publish)
			if f := &k.findings[len(k.findings)-1]; first {
				f.lastCopyCutOff = r.OwnerCutOff && !v.signerUp(n, l.Start, l.End)
			}
			break
		}
	}
}

// allCopiesGone is the one excuse for a stale answer. The copies that a history knows of are those of the honest
// signers, and that of an owner who renews. If only attackers signed, nothing is known to have been destroyed.
func (v *version) allCopiesGone(n *network, during history.Call) bool {
	return v.hasHonestSigner(n) && !v.signerUp(n, during.Start, during.End) &&
		(!v.Renew || !n.peer(v.Peer).holds(v.Call, during.Start, during.End))
}

// judgeAnswer decides whether there was anything to find, and whether the lookup found it.
func (k *key) judgeAnswer(n *network, all owners, l *lookup) {
	if l.Page > 0 {
		return // It is judged with the rest of its walk.
	}
	l.live = slices.ContainsFunc(all, func(o *owner) bool { return o.liveAt(l.Start) })
	l.honestFirst = len(l.Records) > 0 && !l.Records[0].Forged && n.peer(l.Records[0].Owner).honest
	if l.Online {
		l.judgeOnline(n, all)
	}
	page := pageOf(n, l)
	switch {
	case l.failure == wrong:
	case l.Outcome == history.TimedOut:
		l.failure = timedOut
	case l.Outcome != history.OK && l.Outcome != history.NotFound:
		l.failure = broken
	case len(page.honest) == 0 && !slices.ContainsFunc(all, func(o *owner) bool { return o.findable(l.Call) != nil }):
		// A record that may have ended during the call need not be found. If it is not, the key was absent.
		l.live = false
	case len(page.honest)+len(page.attackers) == 0:
		l.failure = notFound
	case len(page.honest) == 0:
		l.failure = buried
	case !page.full():
		if slices.ContainsFunc(all, func(o *owner) bool { return o.due(l.Call) != nil && !page.has(o.id) }) {
			l.failure = incomplete
		}
	default:
		k.judgeFullPage(n, all, l, page)
	}
	l.showsAll = l.failure == timedOut && l.unconfirmedAll(n, all)
}
