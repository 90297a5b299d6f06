package wire

import (
	"math/bits"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

// These messages publish a library through delegates. docs/design/libraries.md says how they are used.

const (
	// MaxLot is the most records that travel together, and MaxDelegated the most members that one Delegate names.
	// The receipts of so many for so many fill a datagram.
	MaxLot, MaxDelegated = 8, 10
	// MaxHeralded is the most members that one Herald names.
	MaxHeralded = 48
	// DistrictBlockBits divides a district into as many blocks as Located.Crowded has bits.
	DistrictBlockBits = 5
	// LotRoom is the bytes that the records of a Delegate may take, as a Packer counts them.
	LotRoom = 1060
	// EmptyLocatedSize and PrefixSize are what it takes to fill a Located.
	EmptyLocatedSize, PrefixSize = 6, 4
)

// A Prefix is the upper half of a position. To match another member's would take minting billions of IDs.
type Prefix uint32

// PrefixOf returns the prefix of a position.
func PrefixOf(position keyspace.Point) Prefix { return Prefix(position >> 32) }

// Range returns the positions that begin with p.
func (p Prefix) Range() keyspace.Range { return (keyspace.Point(p) << 32).Subtree(32) }

// Locate asks where the members of a district stand. A district is the subtree of some depth around a point.
type Locate struct {
	Point keyspace.Point
	Depth int
	// Room is for how many members the asker pays. The peer sees only the padding.
	Room int
}

// District returns the points that m asks about.
func (m *Locate) District() keyspace.Range { return m.Point.Subtree(m.Depth) }

// Block returns the bit that stands for a point's block in Located.Crowded.
func (m *Locate) Block(point keyspace.Point) uint32 {
	return 1 << (point << m.Depth >> (64 - DistrictBlockBits))
}

// Located answers Locate.
type Located struct {
	// Crowded has a bit for each block that has a crowd or lately had one. Its members are left out.
	Crowded uint32
	// Members are in ascending order.
	Members []Prefix
}

// Herald asks a peer to send a Reserve to members of its zone. It is answered with a Pong.
type Herald struct {
	To          []Prefix
	Commitments []uint64
}

// Delegate asks a peer to store the sender's own records on members of its zone.
type Delegate struct {
	// Wait is how long to wait for their receipts.
	Wait   time.Duration
	To     []Target
	Copies []Store
}

// A Target is a member that is to hold some of a lot.
type Target struct {
	Prefix Prefix
	// Records has a bit for each of those, from the lowest.
	Records uint8
}

// Pick returns the items of a lot that are for t.
func Pick[T any](t Target, lot []T) (picked []T) {
	for i, item := range lot {
		if t.Records>>i&1 == 1 {
			picked = append(picked, item)
		}
	}
	return picked
}

// Delegated answers Delegate with the replies of those who signed in time.
type Delegated struct{ Receipts []LotReceipt }

// A LotReceipt is a holder's answer to a StoreLot.
type LotReceipt struct {
	Signer identity.ID
	StoredLot
}

// LotReceiptSize returns the bytes that r takes in a Delegated.
func LotReceiptSize(r LotReceipt) int { return emptyLotReceiptSize + len(r.Verdicts) }

const emptyLotReceiptSize = len(identity.Key{}) + 8 + len(identity.Signature{}) + 1

// StoreLot asks a peer to hold several records at their first homes.
type StoreLot struct {
	// Source stands for the subnet from which the sender had them.
	Source uint16
	Copies []Store
}

// StoredLot answers StoreLot with one signature, once the records are on disk.
type StoredLot struct {
	// Verdicts has a Verdict for each record.
	Verdicts  []byte
	Signature identity.Signature
}

// A Verdict is what a holder signs about one record of a lot. Any above NoRoom is a receipt. It also gives the distance
// from the record's key within which the holder lists no more than keyspace.K members, as a number with four
// significant bits.
type Verdict byte

// The verdicts that are no receipts, and the least and greatest that are.
const (
	NotHeld Verdict = iota
	NoRoom
	heldInCrowd  Verdict = record.LeastHeld
	heldAmongFew Verdict = 240
)

// HeldWithin returns the receipt that gives a distance, or the nearest less.
func HeldWithin(reach keyspace.Distance) Verdict {
	upper := uint32(reach >> 32)
	shift := bits.Len32(upper) - 4
	switch {
	case reach == keyspace.Everywhere:
		return heldAmongFew
	case shift < 0:
		return heldInCrowd
	}
	return Verdict(uint32(shift)<<3 + upper>>shift)
}

// Held reports whether v is a receipt.
func (v Verdict) Held() bool { return v > NoRoom }

// Reach returns the distance that v gives, or 0.
func (v Verdict) Reach() keyspace.Distance {
	switch {
	case v >= heldAmongFew:
		return keyspace.Everywhere
	case v < 8:
		return 0
	}
	return keyspace.Distance(8+v&7) << (32 + v>>3 - 1)
}

func (*Locate) kind() kind    { return kindLocate }
func (*Located) kind() kind   { return kindLocated }
func (*Herald) kind() kind    { return kindHerald }
func (*Delegate) kind() kind  { return kindDelegate }
func (*Delegated) kind() kind { return kindDelegated }
func (*StoreLot) kind() kind  { return kindStoreLot }
func (*StoredLot) kind() kind { return kindStoredLot }

func (m *Locate) replySize() int   { return EmptyLocatedSize + m.Room*PrefixSize }
func (*Herald) replySize() int     { return 0 }
func (m *Delegate) replySize() int { return 1 + len(m.To)*(emptyLotReceiptSize+len(m.Copies)) }
func (m *StoreLot) replySize() int { return emptyLotReceiptSize + len(m.Copies) }

func (m *Locate) code(c *coder) {
	number(c, &m.Point, 8)
	number(c, &m.Depth, 1)
	c.bad = c.bad || m.Depth > 32-DistrictBlockBits
}

func (m *Located) code(c *coder) {
	n := len(m.Members)
	number(c, &m.Crowded, 4)
	number(c, &n, 2)
	if c.reading && n*PrefixSize > len(c.buf) {
		c.bad = true
		return
	}
	if c.reading && n > 0 {
		m.Members = make([]Prefix, n)
	}
	for i := range m.Members {
		c.prefix(&m.Members[i])
		if i > 0 && m.Members[i] <= m.Members[i-1] {
			c.bad = true
		}
	}
}

func (m *Herald) code(c *coder) {
	list(c, &m.To, (*coder).prefix)
	c.commitments(&m.Commitments)
	c.bad = c.bad || len(m.To) > MaxHeralded || len(m.Commitments) == 0
}

func (m *Delegate) code(c *coder) {
	wait := int(m.Wait.Milliseconds())
	number(c, &wait, 2)
	if c.reading {
		m.Wait = time.Duration(wait) * time.Millisecond
	}
	list(c, &m.To, func(c *coder, t *Target) {
		c.prefix(&t.Prefix)
		number(c, &t.Records, 1)
	})
	c.lot(&m.Copies)
	c.bad = c.bad || len(m.To) > MaxDelegated
}

func (m *Delegated) code(c *coder) {
	list(c, &m.Receipts, func(c *coder, r *LotReceipt) {
		c.id(&r.Signer)
		r.code(c)
	})
}

func (m *StoreLot) code(c *coder) {
	number(c, &m.Source, 2)
	c.lot(&m.Copies)
}

func (m *StoredLot) code(c *coder) {
	list(c, &m.Verdicts, func(c *coder, v *byte) { number(c, v, 1) })
	c.bytes(m.Signature[:])
	c.bad = c.bad || len(m.Verdicts) > MaxLot
}

func (c *coder) prefix(p *Prefix) { number(c, p, PrefixSize) }

func (c *coder) commitments(commitments *[]uint64) {
	list(c, commitments, func(c *coder, commitment *uint64) { number(c, commitment, 8) })
	c.bad = c.bad || len(*commitments) > MaxLot
}

func (c *coder) lot(copies *[]Store) {
	c.batch(copies)
	c.bad = c.bad || len(*copies) == 0 || len(*copies) > MaxLot
	for _, s := range *copies {
		c.bad = c.bad || s.Home != 0
	}
}
