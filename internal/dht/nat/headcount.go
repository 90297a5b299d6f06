package nat

import (
	"maps"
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
	// A count pings so many at a time, and at most maxCountPings in all.
	countBatch, maxCountPings = 32, 256
	// countTries is how often one member is pinged in a count, so that loss does not decide a close one.
	countTries = 3
	// voteLifetime is how long the word of a member stands that no longer answers.
	voteLifetime = 10 * time.Minute
	// After a count that was clearly won, objections are ignored for settledFor.
	// After any other, the next waits for minCountGap, and for countGapPerPing for each of its pings.
	settledFor, minCountGap, countGapPerPing = 5 * time.Minute, 10 * time.Second, time.Second / 2
)

// A headCount has the last word of the peers who have been asked whether they share our time.
type headCount struct {
	votes map[identity.Key]clockVote
	// outcome is that of the last count in which anyone voted.
	outcome env.ClockState
	// next is the earliest time for another count.
	next time.Time
	// round is nil between counts.
	round *countRound
}

type clockVote struct {
	agrees bool
	at     time.Time
}

// A countRound is one count in progress.
type countRound struct {
	// queue has each peer that has not answered as often as it may yet be pinged.
	queue   []wire.Contact
	unheard map[identity.Key]bool
	pings   int
}

func (h *headCount) running() bool { return h.round != nil }

func (h *headCount) due(now time.Time) bool { return !h.running() && !now.Before(h.next) }

// tally counts the votes. A few visitors count too, since the other half of a small community may be clients.
func (c *clockCheck) tally() (agree, refuse int) {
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

// recountIfOff lets a peer that is outvoted see when those who outvoted it have left or set their clocks.
func (m *Monitor) recountIfOff() {
	if m.env.ClockIsOff() && m.clock.count.due(m.env.Now()) {
		m.countHeads()
	}
}

func (m *Monitor) countHeads() {
	h, voters := &m.clock.count, m.book.Remembered(maxCountPings)
	if h.votes == nil {
		h.votes = map[identity.Key]clockVote{}
	}
	maps.DeleteFunc(h.votes, func(_ identity.Key, v clockVote) bool { return m.env.Since(v.at) > voteLifetime })
	h.round = &countRound{queue: slices.Repeat(voters, countTries), unheard: map[identity.Key]bool{}}
	for _, voter := range voters {
		h.round.unheard[voter.Key] = true
	}
	m.judgeClock()
	m.pingVoters(m.clock)
}

// pingVoters asks the next batch. Votes are weighed only when all of it have had their time, since liars answer first.
func (m *Monitor) pingVoters(c *clockCheck) {
	r, sent := c.count.round, m.env.Now()
	batch := map[identity.Key]bool{}
	for len(r.queue) > 0 && len(batch) < countBatch && !batch[r.queue[0].Key] {
		voter := r.queue[0]
		r.queue, batch[voter.Key] = r.queue[1:], true
		m.ep.Poll(voter, rpc.ReplyWait, func(reply *wire.Packet) {
			if m.clock == c && reply != nil && !reply.Busy {
				delete(r.unheard, voter.Key)
				c.count.votes[voter.Key] = clockVote{m.compareClocks(reply.Clock, m.env.Since(sent)), m.env.Now()}
			}
		})
	}
	r.pings += len(batch)
	m.env.After(m.ep.Gauge.Patience(), func() {
		if m.clock == c {
			m.weighVotes(c)
		}
	})
}

// weighVotes ends the count if one side leads by more than chance or the unheard could undo, or nobody is left to ask.
func (m *Monitor) weighVotes(c *clockCheck) {
	h, r := &c.count, c.count.round
	r.queue = slices.DeleteFunc(r.queue, func(voter wire.Contact) bool { return !r.unheard[voter.Key] })
	agree, refuse := c.tally()
	margin := max(agree-refuse, refuse-agree)
	decided := margin >= lead || margin > len(r.unheard)
	if !decided && len(r.queue) > 0 && r.pings < maxCountPings {
		m.pingVoters(c)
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
	h.round, h.next = nil, m.env.Now().Add(gap)
	m.judgeClock()
}
