package offer

import (
	"iter"
	"math"
	"slices"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/lookup"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A Home is all that a publisher knows of the peers around a key.
type Home struct {
	Point  keyspace.Point
	Radius keyspace.Distance
	Size   float64 // of the network

	// Walked, Cramped and Alarmed are what the lookup.Walk to it found.
	Walked           []*lookup.Candidate
	Cramped, Alarmed bool
	// Canvassed are more peers there, whom the walk did not hear of.
	Canvassed []wire.Lead
	// Contacts are the publisher's own. A walk leaves out those that have just been silent.
	Contacts iter.Seq[wire.Contact]
	// Self is the publisher if it would hold the record, or else nil.
	Self *identity.ID

	// Knows reports whether a peer is one of Contacts, and Credible whether it has solved
	// the puzzle and is no known liar. That is dear, so it is asked of as few as can be.
	Knows, Credible func(identity.ID) bool
}

// A Holder is a peer that may be among the closest to a key.
type Holder struct {
	wire.Contact
	// met says that it answered the walk, answered that it has answered the offer,
	// and liar that it forged that answer.
	met, answered, liar bool
	untried             bool // by the walk
	// known says that it is in our table, vouched that several peers named it, and
	// crowded that one said it stands in a pack.
	known, vouched, crowded bool
	// asked says that it was in this round, and missed counts the rounds that it
	// has let pass.
	asked   bool
	missed  int
	receipt *record.Receipt
}

// Signed takes a receipt that has been verified.
func (h *Holder) Signed(r record.Receipt) { h.answered, h.receipt = true, &r }

// Declined takes an answer without a receipt.
func (h *Holder) Declined() { h.answered = true }

// Lied takes a forged answer. A liar is not among the closest, wherever it stands.
func (h *Holder) Lied() { h.answered, h.liar = true, true }

// Decided reports whether h has signed or lied, so that its further answers are to be ignored.
func (h *Holder) Decided() bool { return h.receipt != nil || h.liar }

// reachable returns the chance that h is, or rather twice that, since loss is a
// guess. Silence means little where most packets are lost.
func (h *Holder) reachable(loss float64) float64 {
	if h.met || h.answered {
		return 1
	}
	chance := min(2*math.Pow(loss, float64(h.missed)), 1)
	if h.vouched && h.missed < maxRounds/2 {
		// Its own uplink may be what loses them.
		return max(chance, 0.5)
	}
	return chance
}

// holders returns the peers that may be the closest, with nobody left out who
// lies nearer than the last of them.
func (home *Home) holders() (holders []Holder) {
	near, met := home.named()
	sure, likely := 0, 0
	packs := huddles{spacing: keyspace.Radius(1, home.Size), most: 2 * wire.Packed}
	for _, h := range near {
		plenty := sure >= keyspace.K/2 && likely >= keyspace.K
		if len(holders) == maxNamed || plenty && !home.has(h.Position) {
			break
		}
		// A pack must not take up the places of the honest peers around it.
		if packs.add(h.Position, 1) == 0 && len(holders) >= 2*keyspace.K {
			continue
		}
		h.known = home.Knows(h.ID)
		// A peer that has answered at one address is not at the others.
		if h.met || !met[h.Key] && home.Credible(h.ID) {
			holders = append(holders, h)
		}
		if h.met {
			sure++
		}
		if h.met || h.untried {
			likely++
		}
	}
	return holders
}

// named returns everyone who was heard of, the closest first, and which of their
// keys the walk met.
func (home *Home) named() (near []Holder, met map[identity.Key]bool) {
	met = map[identity.Key]bool{}
	for _, c := range home.Walked {
		h := Holder{
			Contact: c.Contact,
			met:     c.Outcome.Answered() || c.Outcome == lookup.Refused,
			untried: c.Outcome == lookup.Unasked,
			vouched: c.Namers[0] != c.Namers[1],
			crowded: c.Crowd >= wire.Packed,
		}
		near = append(near, h)
		met[h.Key] = met[h.Key] || h.met
	}
	for _, l := range home.Canvassed {
		if _, named := met[l.Key]; !named {
			near = append(near, Holder{Contact: l.Contact, crowded: l.Crowd >= wire.Packed})
			met[l.Key] = false
		}
	}
	// A thin home's last signers stand beyond it, where the walk has heard of only a few.
	for c := range home.Contacts {
		if _, named := met[c.Key]; !named && home.Point.To(c.Position)/2 < home.Radius {
			near = append(near, Holder{Contact: c, untried: !home.has(c.Position)})
		}
	}
	if home.Self != nil {
		near = append(near, Holder{Contact: wire.Contact{ID: *home.Self}, met: true})
	}
	slices.SortStableFunc(near, func(a, b Holder) int { return home.Point.Compare(a.Position, b.Position) })
	return near, met
}

func (home *Home) has(position keyspace.Point) bool { return home.Point.To(position) < home.Radius }
