package check

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

// This file tells the losses that no node could have prevented from all others. They are violations all the same.

const (
	// toTellTheDead is how long a reader needs to tell dead members from slow ones, once under a third are left.
	toTellTheDead = 30 * time.Second
	// listedFor is how long a member stays on the lists for certain after it has stopped.
	listedFor = 12 * time.Minute
)

// helpless reports whether l was right to time out: its peer had no path to an honest one, or could not yet know that the silent were dead.
// An answer is never helpless, since the peer could have withheld it.
func (n *network) helpless(l answer) bool {
	since := l.Start - toTellTheDead
	tooSoon := func() bool {
		return n.deserted(l.Start) && (!n.deserted(since) || !n.peer(l.Peer).awakeThroughout(since, l.Start))
	}
	return l.Outcome == history.TimedOut && (l.CutOff || tooSoon())
}

// deserted reports whether under a third of the listed members were up at t. All attackers count as up.
func (n *network) deserted(t time.Duration) bool {
	listed, up := len(n.liars), len(n.liars)
	for _, p := range n.servers {
		if slices.ContainsFunc(p.serving, func(s span) bool { return s.touches(t-listedFor, t) }) {
			if listed++; p.awakeThroughout(t, t) {
				up++
			}
		}
	}
	return 3*up < listed
}

// anyAble reports whether any lookup of s was not helpless.
func (s streak) anyAble(n *network) bool {
	return slices.ContainsFunc(s, func(l answer) bool { return !n.helpless(l) })
}
