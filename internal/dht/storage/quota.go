package storage

import (
	"errors"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// Nothing is ever evicted, so room is rationed as it is given out. Every copy is charged, at the memory
// that it takes when it is read, to the identity that caused it. That is its owner, whose signature says so however the
// copy came and however often the peer restarts. Only a salted copy is charged to its sender, since anyone
// can replay an honest record to 340 salted homes. An identity may take more only while its total stays
// within the share, which is the same for all, and halves with each step by which the store fills. In the
// last part of the store the share is one short record, and that may still grow to the greatest size. So those who hold
// much run out first, and it takes over 10,000 identities to fill a store of the default size. journal/room.md has the arithmetic.
const (
	// A record is charged in whole grains. That is how Go allocates it, and it lets most records gain an address for nothing.
	grain = 64
	// overhead is the memory that a copy takes beside its record: the Copy, its run's spare room, and an account.
	overhead = 96
	// leastShare is the cost of a record with an address in each IP version.
	leastShare = 4*grain + overhead
	// greatest is the cost of the longest record that there is room for in the reserve.
	greatest = record.LongSize + overhead
	// The quota has so many steps. The share is leastShare while no more than reserve of them are free, and doubles with each further one.
	reserve, steps = 32, 93
	// A large store needs no larger reserve, so a step is at most maxStep. That makes the reserve enough for
	// 10,000 identities with two parties each.
	maxStep = 704 << 10
	// partyCost is the surcharge for each party in a vault. With its account, one takes the memory of up to two stubs.
	partyCost = 2 * leastShare
	// MaxQuota is the greatest quota. Accounts, and the numbers of parties, have no room for more.
	MaxQuota = 2000 << 20
)

// accounting is how many glances it costs to look up an account.
const accounting = 8

// A payer is an account that copies are charged to. An identity has one as an owner and one as a
// sender, so that what an honest peer passes on takes no room from its own records.
type payer uint32

// shortTag is long enough, since a key that shares an honest one's must also solve the puzzle.
func shortTag(tag record.Tag) uint32 { return uint32(tag >> 32) }

// CameFrom reports whether a peer was the first to send c. At a key's first home, that is not kept on disk.
func (c *Copy) CameFrom(peer identity.Key) bool { return c.Sender == shortTag(record.TagOf(peer)) }

func (c *Copy) payer() payer  { return party{owner: c.owner, sender: c.Sender, home: c.Home}.payer() }
func (b *Brief) payer() payer { return party{owner: b.owner, sender: b.sender, home: b.Home}.payer() }

func (p party) payer() payer {
	if p.home > 0 {
		return payer(^p.sender)
	}
	return payer(shortTag(p.owner))
}

func (c *Copy) cost() int { return costOf(len(c.Record.Signed()) + int(c.displaced.size())) }

// costOf returns what is charged for a record of the given length.
func costOf(length int) int { return (length+grain-1)/grain*grain + overhead }

// shortfall returns by how much a stub's record costs less than a usual one.
func (st *stub) shortfall() int { return max(leastShare-costOf(st.size()), 0) }

// surcharge is what a vault takes of the quota beyond its copies' costs, and is in nobody's account. With it, a stub
// takes at least leastShare, and so the quota bounds the memory too.
func (x *stubIndex) surcharge() int { return x.shortfall + x.parties.len()*partyCost }

// A ledger says how much of the quota is used, and by whom.
type ledger struct {
	quota, used int
	// surcharge is the part of used that is in no account.
	surcharge int
	// accounts is nil until it is first needed, which in most stores is never.
	accounts map[payer]int32
	// declined counts the copies that there was no room for, and lastDeclined is when the last one came.
	declined     uint64
	lastDeclined time.Time
}

// noteOutcome takes what came of trying to hold a copy.
func (l *ledger) noteOutcome(now time.Time, err error) {
	if errors.Is(err, ErrFull) {
		l.declined, l.lastDeclined = l.declined+1, now
	}
}

// Declined returns how many copies there was no room for since the peer started, and whether there was one lately.
func (s *Store) Declined(now time.Time) (total uint64, lately bool) {
	return s.ledger.declined, s.ledger.declined > 0 && now.Sub(s.ledger.lastDeclined) < declinedFor
}

func (l *ledger) book(p payer, cost int) {
	if l.used += cost; l.accounts == nil {
		return
	}
	if l.accounts[p] += int32(cost); l.accounts[p] == 0 {
		delete(l.accounts, p)
	}
}

func (l *ledger) setSurcharge(to int) { l.used, l.surcharge = l.used+to-l.surcharge, to }

// share returns the most that one payer may hold, if it takes so much more.
func (l *ledger) share(more int) int64 {
	free := int64(l.quota - l.used - more)
	if free < 0 {
		return 0
	}
	freeSteps := max(free*steps/int64(l.quota), free/maxStep)
	return leastShare << min(max(freeSteps-reserve, 0), 32)
}

// Tight reports whether the store is so full that the share may matter. Neighbours then
// hold different parts of a hoard, and their stores never become equal.
func (s *Store) Tight() bool { return int64(s.ledger.used) > s.ledger.share(0) }

// admits reports whether there is room for a new copy. A popular key has many owners who each
// hold little, so it also must leave as much room as it takes, or it could shut out the keys around it.
func (s *Store) admits(c *Copy) bool {
	if s.vault != nil && !s.vault.admitsOwner(c.Point) {
		return false
	}
	return len(s.At(c.Point))*c.cost() <= s.ledger.quota-s.ledger.used && s.affords(c, c.cost())
}

// affords reports whether c's payer may take so much more for it: all of its cost, or what it has grown by.
//
// In the reserve, an identity has room for the longest record in both of its accounts together, and can use it for updates
// beyond the share. An account that has more than that got it before the reserve, as only few can, and does not count.
func (s *Store) affords(c *Copy, more int) bool {
	share := s.ledger.share(more)
	if int64(s.ledger.used+more) <= share {
		return true
	}
	total, other := s.account(c.payer())+more, s.account(^c.payer())
	little := total+other <= greatest || other > greatest && total <= greatest
	if int64(total) <= share {
		return share > leastShare || little
	}
	return share > 0 && more < c.cost() && little
}

// Tiers returns how many tiers it takes to cover every owner that there is room for, and at least leastTiers. Higher
// ones would have the hoards in them.
func (s *Store) Tiers() int {
	const leastTiers = 5
	tier := uint8(leastTiers)
	for tier < wire.Tiers && int64(wire.TierBytes(tier)) < s.ledger.share(0) {
		tier++
	}
	return int(tier)
}

// inTier reports whether p holds little enough for a tier of a wire.Scope.
func (s *Store) inTier(p payer, tier uint8) bool {
	return tier == 0 || s.holdsAtMost(p, tier)
}

func (s *Store) holdsAtMost(p payer, tier uint8) bool {
	s.glances += accounting
	return s.account(p) <= wire.TierBytes(tier)
}

// account returns the cost of all that is charged to p.
func (s *Store) account(p payer) int {
	if s.ledger.accounts == nil {
		s.ledger.accounts = map[payer]int32{}
		for b := range s.Briefs(wire.Everything) {
			s.ledger.accounts[b.payer()] += int32(costOf(b.size()))
		}
	}
	return int(s.ledger.accounts[p])
}
