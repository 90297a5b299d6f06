package clocks

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/wire"
)

// By a clock that is hours fast, all members with the right time have lapsed, and those who share the error look
// like the whole network. So a disputed clock is put to all whom the peer remembers, live or lapsed, one vote each.

const (
	// A count draws up to maxVoters, pings countBatch of them at a time, and ends after maxCountPings.
	maxVoters, countBatch, maxCountPings = 256, 32, 512
	// The unheard are pinged again until so many passes in a row bring no vote, so that loss decides nothing. Votes
	// that keep coming for longer show heavy loss, and the quiet must then last as long as they have.
	leastQuietPasses = 3
	// voteLifetime is how long the word of a member stands that no longer answers.
	voteLifetime = 10 * time.Minute
	// After a count that was clearly won, objections are ignored for settledFor.
	// After any other, the next waits for minCountGap, and for countGapPerPing for each of its pings.
	settledFor, minCountGap, countGapPerPing = 5 * time.Minute, 10 * time.Second, time.Second / 2
)

// A headCount has the last word of the peers who have been asked whether they share our time.
type headCount struct {
	votes map[identity.Key]vote
	// outcome is that of the last count in which anyone voted.
	outcome env.ClockState
	// next is the earliest time for another count.
	next time.Time
	// round is nil between counts.
	round *countRound
}

type vote struct {
	agrees bool
	at     time.Time
}

// A countRound is one count in progress.
type countRound struct {
	// unheard have not answered in this count, and queue are those of them who are yet to be pinged in this pass.
	unheard, queue []wire.Contact
	// quietPasses are those of the passes that have begun since the last answer.
	passes, quietPasses int
	pings               int
}

func (h *headCount) running() bool { return h.round != nil }

func (h *headCount) due(now time.Time) bool { return !h.running() && !now.Before(h.next) }

// tally counts the votes. A few visitors count too, since the other half of a small community may be clients.
func (c *check) tally() (agree, refuse int) {
	for _, v := range c.count.votes {
		if v.agrees {
			agree++
		} else {
			refuse++
		}
	}
	for _, key := range c.visitors {
		if _, voted := c.count.votes[key]; !voted {
			agree++
		}
	}
	return agree, refuse
}

// RecountIfOff lets a peer that is outvoted see when those who outvoted it have left or set their clocks.
func (k *Checker) RecountIfOff() {
	if k.env.ClockIsOff() && k.check.count.due(k.env.Now()) {
		k.countHeads()
	}
}

func (k *Checker) countHeads() {
	h, voters := &k.check.count, k.book.Remembered(maxVoters)
	if h.votes == nil {
		h.votes = map[identity.Key]vote{}
	}
	maps.DeleteFunc(h.votes, func(_ identity.Key, v vote) bool { return k.env.Since(v.at) > voteLifetime })
	h.round = &countRound{unheard: voters}
	k.judgeClock()
	k.pingVoters(k.check)
}

// pingVoters asks the next batch. Votes are weighed only when all of it have had their time, since liars answer first.
func (k *Checker) pingVoters(c *check) {
	r, sent := c.count.round, k.env.Now()
	if len(r.queue) == 0 {
		r.queue = slices.Clone(r.unheard)
		r.passes, r.quietPasses = r.passes+1, r.quietPasses+1
	}
	batch := r.queue[:min(len(r.queue), countBatch)]
	r.queue = r.queue[len(batch):]
	for _, voter := range batch {
		k.ep.Poll(voter, rpc.ReplyWait, func(reply *wire.Packet) {
			if k.check == c && reply != nil && !reply.Busy {
				r.unheard = slices.DeleteFunc(r.unheard, func(other wire.Contact) bool { return other == voter })
				r.quietPasses = 0
				agrees := k.Compare(reply.Position, reply.Clock, k.env.Since(sent))
				c.count.votes[voter.Key] = vote{agrees, k.env.Now()}
			}
		})
	}
	r.pings += len(batch)
	k.env.After(k.ep.Gauge.Patience(), func() {
		if k.check == c {
			k.weighVotes(c)
		}
	})
}

// weighVotes ends the count if one side leads by more than chance or the unheard could undo, or nobody is left to ask.
func (k *Checker) weighVotes(c *check) {
	h, r := &c.count, c.count.round
	agree, refuse := c.tally()
	margin := max(agree-refuse, refuse-agree)
	decided := margin > len(r.unheard) || float64(margin) > 3*math.Sqrt(float64(agree+refuse))
	quiet := len(r.queue) == 0 && r.quietPasses >= max(leastQuietPasses, r.passes-r.quietPasses)
	exhausted := r.pings >= maxCountPings || quiet
	if !decided && !exhausted {
		k.pingVoters(c)
		return
	}
	gap := max(time.Duration(r.pings)*countGapPerPing, minCountGap)
	switch {
	case refuse > agree:
		h.outcome = env.ClockOff
	case agree > 0: // A tie is broken by our own clock.
		h.outcome = env.ClockAgreed
		if decided {
			gap = settledFor
		}
	}
	h.round, h.next = nil, k.env.Now().Add(gap)
	k.judgeClock()
}
