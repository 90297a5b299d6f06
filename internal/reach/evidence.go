package reach

import "time"

// Probing is repeated at intervals that double between these.
const (
	minProbe = 4 * time.Second
	MaxProbe = 10 * time.Minute
)

// shutAfter is how many rounds in a row must bring no stranger for a peer to be shut.
const shutAfter = 2

// A Barrier is what was last found to keep strangers out.
type Barrier string

// The kinds of barrier. Their values are kept on disk.
const (
	Unknown  Barrier = ""
	None     Barrier = "none"
	NAT      Barrier = "nat"
	Firewall Barrier = "firewall"
)

// BarrierOf returns the barrier of a peer that is open or not, and direct as in Local.Direct.
func BarrierOf(open, direct bool) Barrier {
	switch {
	case open:
		return None
	case direct:
		return Firewall
	}
	return NAT
}

// Evidence is what a peer knows of whether strangers get through to it in one IP
// version. A visit proves that they do. To show that they do not takes rounds of
// probes, in which peers are asked to have a stranger ping us. The zero value knows nothing.
type Evidence struct {
	// assumed says that the peer is taken to be open, though no stranger has shown it.
	assumed bool
	// shut counts the rounds in a row that no stranger came of, and era the events
	// that made earlier rounds meaningless.
	shut, era uint8
	// visited is when a stranger last came, and knocked when a Knock did.
	visited, knocked time.Time
	nextRound        time.Time
	backoff          time.Duration
}

// A Round of probes is filled in by the caller.
type Round struct {
	// Answered counts the peers that did, and Strangers those of the peers they
	// introduced that we have not sent to.
	Answered, Strangers int
	// Veteran says that the peer has served, in a network so small that it knows everyone.
	Veteran bool

	era   uint8
	began time.Time
}

// Shut returns the evidence of a peer that has long been shut, and probes again at next.
func Shut(next time.Time) Evidence {
	return Evidence{shut: shutAfter, backoff: MaxProbe, nextRound: next}
}

// Visit takes a request from a stranger.
func (e *Evidence) Visit(now time.Time) { e.visited, e.shut, e.backoff, e.assumed = now, 0, 0, false }

// Knock takes a request from a new port of a host that we have probed.
func (e *Evidence) Knock(now time.Time) { e.knocked = now }

// Knocked reports whether one has come since the last Restart.
func (e *Evidence) Knocked() bool { return !e.knocked.IsZero() }

// Restart discards the rounds so far, and the visits too if the peer may have moved.
func (e *Evidence) Restart(now time.Time, moved bool) {
	e.shut, e.backoff, e.nextRound, e.knocked = 0, 0, now, time.Time{}
	e.era++
	if moved {
		e.visited = time.Time{}
	}
}

// Clear forgets everything, and any round that is out.
func (e *Evidence) Clear() { *e = Evidence{era: e.era + 1} }

// Due reports whether it is time for a round.
func (e *Evidence) Due(now time.Time) bool {
	return now.Sub(e.visited) > Memory && !now.Before(e.nextRound)
}

// Begin starts a round.
func (e *Evidence) Begin(now time.Time) Round {
	e.backoff = min(max(2*e.backoff, minProbe), MaxProbe)
	e.nextRound = now.Add(e.backoff)
	return Round{era: e.era, began: now}
}

// Judge returns whether a peer is open after r, if r tells anything that a Visit has not.
// direct is as in Local.Direct.
func (e *Evidence) Judge(now time.Time, r Round, wasOpen, direct bool) (open, tells bool) {
	// There only Sybils have strangers to promise, and they may be all who are left to ask.
	if r.Veteran && direct && e.knocked.After(r.began) {
		r.Strangers, e.shut = 0, 0
	}
	switch {
	case r.era != e.era || r.Answered == 0 || now.Sub(e.visited) < Memory:
	case 2*r.Strangers > r.Answered:
		e.shut = min(e.shut+1, shutAfter)
		return false, e.shut == shutAfter
	case e.shut == 0 && (!wasOpen || e.assumed):
		// The network is too small to have a stranger in it, so it goes by the knocks. Some
		// NATs let those in from a host that they know, so there must be none in sight.
		e.assumed = direct && now.Sub(e.knocked) < 3*MaxProbe
		return e.assumed, true
	}
	return false, false
}
