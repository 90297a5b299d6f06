package publish

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// The members of a small community are seldom all on at once. But a word that a copy lacks is from before the copy's
// start, so whoever had it then still has it. A copy therefore asks the members one by one, as each comes on.

// roundKey is where round.cleared is, on the shelf disk.Peers.
const roundKey = "round-of-copy"

type round struct {
	// cleared has every other member that the copy has known of. It is true for those who have shown that they hold
	// no version of any row whose own is no longer kept. It stops growing once they are too many to hold every key each.
	cleared map[keyspace.Point]bool
	// next is the earliest time for another question.
	next time.Time
}

func (r *round) entry() disk.Entry {
	if len(r.cleared) == 0 {
		return disk.Entry{Shelf: disk.Peers, Key: roundKey}
	}
	return noteEntry(roundKey, r.cleared)
}

func (r *round) isTooLarge() bool { return len(r.cleared) > membership.HomeSize }

// beginRound takes a start on a copy. What members have shown to an earlier copy says nothing of later words.
func (p *Publisher) beginRound() {
	r := &p.copy.round
	for member := range r.cleared {
		r.cleared[member] = false
	}
	if len(r.cleared) > 0 {
		p.Journal.Write(r.entry())
	}
}

// reviewRound notes the members, and asks those who are on if any row waits.
func (p *Publisher) reviewRound() {
	r, before := &p.copy.round, len(p.copy.round.cleared)
	if r.cleared == nil {
		r.cleared = map[keyspace.Point]bool{}
	}
	for member := range p.Known {
		if r.isTooLarge() {
			break
		}
		if _, noted := r.cleared[member]; !noted && member != p.env.Self.Position {
			r.cleared[member] = false
		}
	}
	if !p.copy.inDoubt() {
		clear(r.cleared)
	}
	if len(r.cleared) != before {
		p.Journal.Write(r.entry())
	}
	isDue := p.shelf.totals.Waiting > 0 && !p.env.Now().Before(r.next)
	if isDue && !r.isTooLarge() && p.View().Lists == view.Mature {
		p.askUncleared()
	}
}

func (p *Publisher) askUncleared() {
	r := &p.copy.round
	var due []wire.Contact
	for _, member := range slices.Sorted(maps.Keys(r.cleared)) {
		if c, listed := p.Member(member); listed && !r.cleared[member] && !p.Finder.Directory.Silent(member) {
			due = append(due, c)
		}
	}
	if len(due) == 0 {
		return
	}
	// A member that differs may have records from after the backup for two days, so this is paced like any audit.
	r.next = p.env.Now().Add(time.Duration(len(due)) * hurryGap).Add(urgentRound)
	question := p.auditor.question(keyspace.All, func(t traits) bool { return !t.held }, evenly(wire.MaxAuditParts))
	if len(question.Parts) == 0 {
		return
	}
	job := &rpc.Job{Purpose: wire.ForRepair}
	p.Finder.Endpoint.CallAll(job, due, question, func(replies map[wire.Contact]*wire.Packet) {
		news := false
		for _, c := range due {
			// One that has lost its disk may have passed the word on before that, to one that was already cleared.
			reply, ok := rpc.BodyOf[*wire.Audited](replies[c])
			if hasNone := ok && reply.Differs == 0 && !reply.Forgot; hasNone && p.copy.inDoubt() {
				r.cleared[c.Position], news = true, true
			}
		}
		if news {
			p.Journal.Write(r.entry())
		}
		if news && p.roundIsOver() {
			p.Resume()
		}
	})
}

func (p *Publisher) roundIsOver() bool {
	r := &p.copy.round
	members := len(r.cleared)
	if _, listed := p.Member(p.env.Self.Position); listed {
		members++
	}
	for _, cleared := range r.cleared {
		if !cleared {
			return false
		}
	}
	// An earlier release kept only their number.
	return len(r.cleared) > 0 && !r.isTooLarge() && members >= p.copy.Members
}

// roundClears reports whether every member has shown that it has no later version of e.
func (p *Publisher) roundClears(e *entry) bool {
	return !e.isHeld(time.UnixMilli(p.copy.Online)) && p.roundIsOver()
}
