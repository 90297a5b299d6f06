package peer

import (
	"errors"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/lookup"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// maxLiars is more Sybils than it takes to play a small network.
const maxLiars = 128

// liars are the latest peers to have said what no honest one can, whatever it was told.
// Their word on a key counts for nothing, or a peer that an outage has left alone with
// them would believe them. They stay in the table, where they show how dense Sybils are.
type liars struct {
	tags []record.Tag
	// caught is when the last one was.
	caught time.Time
	// rife says that they are enough to crowd out the honest. Until then they are asked like
	// anyone, since what they replay may be all that crosses a partition.
	rife bool
}

// has reports whether key is a liar's who is to be shunned.
func (l *liars) has(key identity.Key) bool { return l.rife && l.knows(key) }

func (l *liars) knows(key identity.Key) bool { return slices.Contains(l.tags, record.TagOf(key)) }

// without returns the leads that are not to liars.
func (l *liars) without(leads []wire.Lead) []wire.Lead {
	return slices.DeleteFunc(leads, func(lead wire.Lead) bool { return l.has(lead.Key) })
}

// blame remembers a liar, if the network is small. In a large one they cannot be all that
// is left, and a walk that goes round them only takes longer.
func (p *Peer) blame(key identity.Key) {
	switch l := &p.liars; {
	case p.survey.size > 3*maxLiars:
		*l = liars{}
	case !l.knows(key):
		l.tags, l.caught = append(l.tags[max(len(l.tags)-maxLiars+1, 0):], record.TagOf(key)), p.now
		p.weighLiars()
	}
}

// weighLiars compares their number with that of the other contacts who answer.
func (p *Peer) weighLiars() {
	l := &p.liars
	if len(l.tags) == 0 {
		return
	}
	others := 0
	for c := range p.table.Outward(p.self.Position) {
		if !l.knows(c.Key) {
			others++
		}
	}
	l.rife = p.lying() >= others
}

// lying counts the liars that our walks start from. Seeds are among those, and a
// newcomer may have more of them than its table has room for.
func (p *Peer) lying() (n int) {
	for c := range p.table.All() {
		if p.liars.knows(c.Key) {
			n++
		}
	}
	for _, c := range p.joining.seeds {
		if _, counted := p.table.Has(c.ID); !counted && p.liars.knows(c.Key) {
			n++
		}
	}
	return n
}

// blameNamers takes a peer that does not stand where it was said to. Honest peers
// check that before they name anyone.
func (p *Peer) blameNamers(c *lookup.Candidate) {
	for _, namer := range c.Namers {
		if namer.Outcome.Answered() {
			p.blame(namer.Contact.Key)
		}
	}
}

// blameForger takes a reply that was no good. Only a false signature is proof, since an
// owner can date a record so that one honest clock takes it and another does not.
func (p *Peer) blameForger(key identity.Key, reply wire.Body) {
	answer, ok := reply.(*wire.Answer)
	if ok && slices.ContainsFunc(answer.Records, func(r record.Record) bool { return errors.Is(p.verify(r), record.ErrForged) }) {
		p.blame(key)
	}
}

// unmasking reports whether most of our contacts have turned out to be liars, and more
// still do. The rest may only not have been asked enough.
func (p *Peer) unmasking() bool {
	return p.now.Sub(p.liars.caught) < LookupTime && p.liars.rife && 2*p.lying() > p.table.Len()
}

// stranded reports whether only liars have answered since a restart. Nothing then shows
// how old our own copies are, and it is better to time out than to guess.
func (p *Peer) stranded() bool {
	return p.repairing.rusty && p.onlyLiarsAnswer()
}

func (p *Peer) onlyLiarsAnswer() bool {
	return p.shunned() > 0 && len(p.nearest(p.self.Position, 1)) == 0
}

// shunned returns how many peers are liars, in a network so small that we know them all.
func (p *Peer) shunned() int {
	if p.table.Neighbourhood() > 0 || !p.liars.rife {
		return 0
	}
	return p.lying()
}
