package lookup

import "github.com/lanternway/lanternway/internal/dht/rollcall"

// This part of the verdict keeps a reader that hears only a small part of the network from calling a record the newest.
// It looks like a last survivor, so it still finds the record. But the rest may have saved an update. The lookup's own
// requests nearly always show that enough members answer, and it calls the roll only if they do not.

// A side is what a reader knows of how many members are on its own.
type side struct {
	// roll is the number of all members, or 0 if the reader cannot call them.
	roll float64
	// stage is that of its call for rollcall.ToSettle, which has no stages between calling and its outcome.
	stage stage
	// crowded says that placed IDs could be all whom the lookup has heard, in a network that is hardly more than a home.
	crowded bool
}

// Outnumbered reports whether l has yet to end, or has done so without hearing enough of the network.
func (l *Lookup) Outnumbered() bool { return !l.heardMany }

func (e *evidence) outnumbered() bool {
	if e.side.roll == 0 || e.side.stage == passed || e.roll.stage >= counted {
		return false
	}
	heard, asked := e.ownSample()
	return e.side.crowded || !rollcall.SampleClears(heard, asked, e.size, rollcall.ToSettle(e.side.roll))
}

func (l *Lookup) ownSide() side {
	s := side{stage: l.sideStage}
	switch {
	case l.Panel != nil:
		s.roll = max(l.Panel.Linked(), l.Size())
	case l.Roll == nil:
	// A large network's list takes longer to come than a lookup has. Its newcomer goes by the density of the home.
	case l.Roll.Ready() || l.Size() <= fewToCall:
		s.roll, s.crowded = max(l.Roll.Number(), l.Size()), l.Roll.Ready() && !l.Roll.Large() && l.Roll.Crowded()
	}
	return s
}

// callSide calls the roll for rollcall.ToSettle, unless that has been done. It shares the pings of any other call.
func (l *Lookup) callSide() {
	if l.sideStage != uncalled {
		return
	}
	l.sideStage = calling
	l.leaveSide = l.call(rollcall.Call{Bar: rollcall.ToSettle}, func(enough bool, wave int) {
		l.sideStage = failed
		if enough {
			l.sideStage = passed
			l.askSilentSince(wave)
		}
		l.advance()
	})
}
