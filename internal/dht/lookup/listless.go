package lookup

import "slices"

// A peer without a list draws its controls from those who have answered it before, so they cannot show that the silent
// are only slow. Its lookups need a majority of the home. One that lacks it goes on with fair controls once the list
// has come, which takes a second or two.

// watchForList forgets the controls that the peer drew before it had a list, and ends their round, once it has one.
func (l *Lookup) watchForList() {
	t := &l.trail
	switch {
	case !t.unfair:
	case !l.Link.Listless():
		t.controls, t.unfair, t.listed = nil, false, l.Env.Now()
		if !l.plan.Thorough {
			l.Env.Stop(&l.last.timer)
		}
	case l.last.timer.Running():
		l.Env.Reset(&l.last.listCheck, l.Endpoint.Gauge.Patience()/2)
	}
}

// lacksFairControls reports whether the lookup has been without a list, and has drawn no controls from one since.
func (l *Lookup) lacksFairControls() bool {
	if l.Link != nil && l.Link.Listless() {
		return true
	}
	noneDrawn := l.trail.unfair || len(l.trail.controls) == 0
	return l.trail.listless && noneDrawn
}

// unfairMinority reports whether it has neither such controls nor a majority of the home.
func (l *Lookup) unfairMinority() bool {
	return l.lacksFairControls() && l.countNear(isReplica) < l.majority()
}

// voucherHolds reports whether a member that is taken to be honest holds the key, and the rest have had their tries.
// A majority would only have shown that some such member was heard.
func (l *Lookup) voucherHolds() bool {
	vouches := func(p *Peer) bool { return p.vouches() && slices.Contains(l.Vouchers, p.Contact.Key) }
	return l.last.round >= minRounds && !l.othersAnswerLate() && l.countNear(vouches) > 0
}

// justListed reports whether the list has come during the lookup, a moment ago. The silent have had their time by then.
func (l *Lookup) justListed() bool {
	return !l.plan.Thorough && l.Env.Since(l.trail.listed) < l.Endpoint.Gauge.Patience()
}
