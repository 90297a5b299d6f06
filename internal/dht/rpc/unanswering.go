package rpc

import (
	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/identity"
)

// A lost poll looks like a dead member. Where most datagrams are lost, a peer would conclude that most members are
// gone, settle for the few whom it hears, and send without a window, which loses more. But the dead send nothing.
// So a member whose poll had no reply counts as alive for as long as anything else comes from it.
//
// Only the members whom the peer has drawn for its polls count, so Sybils have their share and no more.

// losingRate is the share of polls that are answered at a loss of 55% each way. At 40%, lookups still work.
const losingRate = 0.2

// unanswering are the members who have not answered the latest Samples polls.
type unanswering struct {
	// members are the prefixes of their keys, or 0 for a vacant place. Every datagram is compared with them.
	members [Samples]uint64
	samples [Samples]int32
	// ticks is for how many more each counts as heard.
	ticks [Samples]int8
}

// Overdue takes the member whose reply to a poll has not come in time.
func (g *Gauge) Overdue(s Sample, member identity.Key) {
	u, i := &g.unanswering, s%Samples
	u.samples[i], u.members[i], u.ticks[i] = int32(s), member.Prefix(), 0
}

// Forgive forgets which members have not answered, for when they could not have. They then do not seem to be losing
// datagrams once they are heard.
func (g *Gauge) Forgive() {
	g.unanswering = unanswering{}
	g.update()
}

// heard takes the sender of any authentic datagram. It reports whether that member had passed for silent.
func (g *Gauge) heard(sender identity.Key) (news bool) {
	u, prefix := &g.unanswering, sender.Prefix()
	for i := range Samples {
		if u.members[i] == prefix && g.awaits(Sample(u.samples[i])) {
			news = news || u.ticks[i] == 0
			u.ticks[i] = int8(ripeAfter - 1)
		}
	}
	if news {
		g.update()
	}
	return news
}

// awaits reports whether s is one of the latest polls, and has had no reply.
func (g *Gauge) awaits(s Sample) bool {
	return g.taken-int(s) <= Samples && g.millis[s%History] == unanswered
}

// heardShare returns the share of the latest polls that had no reply, and whose members have lately been heard all
// the same.
func (g *Gauge) heardShare() float64 {
	n := 0
	for i, ticks := range g.unanswering.ticks {
		if ticks > 0 && g.awaits(Sample(g.unanswering.samples[i])) {
			n++
		}
	}
	return float64(n) / Samples
}

// Losing reports whether Plenty of the members are there and do not answer, and few do. Most datagrams are being lost.
func (g *Gauge) Losing() bool { return g.losing }

// hardlyAnyAnswer goes by twice the usual polls too, since chance alone takes so few from 36% to 20% once in 30 times.
func (g *Gauge) hardlyAnyAnswer() bool {
	return max(g.ResponseRate(), g.share(g.taken-2*Samples, g.taken)) < losingRate
}

func (u *unanswering) tick() {
	for i := range u.ticks {
		u.ticks[i] = max(u.ticks[i]-1, 0)
	}
}

// noteHeard takes the sender of an authentic datagram. If many of the silent turn out to be there, they may as well
// have just come back, which only new polls can show.
func (ep *Endpoint) noteHeard(sender identity.Key) {
	if _, unraised := ep.unraised.Get(sender.Prefix()); unraised {
		return // Its replies are not lost. It is no member any more, though it may still be listed.
	}
	if ep.Gauge.heard(sender) && ep.Gauge.heardShare() >= threat.Plenty/2 {
		ep.env.After(0, ep.Resample)
	}
}
