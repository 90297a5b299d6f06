package lookup

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
)

// A thin uplink drops most of a burst, until the window has found its size. The last phase would answer that with
// three times as many requests. So a reader that has heard few first repeats only what it has asked, while that helps.

// A reader resends maxResends times at most, and again only if its link is full, or so many more members have answered.
const maxResends, worthResending = 4, 2

// A full queue lets fewer than thinEnd of the last requests of a burst through.
const thinEnd = 0.25

// resends counts how often a reader has. answered is how many members had answered by the latest.
type resends struct{ count, answered int }

func (l *Lookup) shouldResend() bool {
	if !l.readsAsUsual() || l.last.round > 0 || l.last.timer.Running() {
		return false
	}
	if l.resends.count == maxResends || len(l.members) < Quorum || !slices.ContainsFunc(l.members, l.unheard) {
		return false
	}
	answered := l.members.answered()
	switch {
	case l.Endpoint.Strained():
		return false // Retries are rationed then, and the last phase needs them.
	case l.Endpoint.Overload() == rpc.Link:
		return l.resends.count < 2 || answered > l.resends.answered
	case l.Quorate() && l.mostAnswered():
		return false
	case l.resends.count > 0:
		return answered >= l.resends.answered+worthResending
	}
	end := lastThird(l.members)
	// If the end of each burst has fared well enough, no queue was full, and the silent are more likely gone.
	endThin := answerRate(end) < thinEnd || l.listersEndThin()
	few := endThin && float64(answered) < rpc.Plenty*membership.HomeSize
	endDropped := countAnswers(end) == 0 && !l.lists.sampled
	// Once polls show that most members are gone, the silence needs no other explanation.
	if l.Endpoint.Gauge.ResponseRate() < 0.5 {
		return false
	}
	return few || endDropped
}

func (l *Lookup) listersEndThin() bool {
	return len(l.trail.controls) > 0 && answerRate(lastThird(l.trail.controls)) < thinEnd
}

func lastThird(peers []*Peer) []*Peer { return peers[len(peers)*2/3:] }

// resend asks the silent again, the last first. A full queue drops the end of a burst.
func (l *Lookup) resend() {
	l.resends = resends{count: l.resends.count + 1, answered: l.members.answered()}
	for _, p := range slices.Backward(l.members) {
		if l.unheard(p) {
			l.ask(p, l.patience(nil))
		}
	}
}

func (l *Lookup) unheard(p *Peer) bool { return !p.Replied() && !l.members.answeredElsewhere(p) }
