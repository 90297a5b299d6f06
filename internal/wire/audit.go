package wire

import (
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

// Audit asks a holder whether it has the same versions of the sender's own records as the sender does.
type Audit struct {
	// Salt goes into every fingerprint.
	Salt uint32
	// Parts are in order, and do not overlap.
	Parts []AuditPart
}

// An AuditPart has the sum of the fingerprints of the sender's records whose first homes lie in a range. Those
// whose keep is not after the Cutoff of the request's clock are left out.
type AuditPart struct {
	keyspace.Range
	Sum uint32
}

// MaxAuditParts is the most that one Audit has.
const MaxAuditParts = 32

// Print returns the fingerprint of the version that has the given record.Record.Stamp.
func (m *Audit) Print(stamp uint64) uint32 {
	return uint32(keyspace.Mix(stamp ^ uint64(m.Salt)))
}

// Audited answers Audit.
type Audited struct {
	// Differs has a bit for each part, from the lowest, in which the holder has another sum or a displaced version.
	Differs uint32
	// Returned is set while the holder can confirm only versions that are dated later.
	Returned time.Time
	// Forgot says that the holder has lost records, and has yet to hear all who may have them.
	Forgot bool
	// Displaced is a version with a word of the sender's that the version which replaced it does not know of, or zero.
	Displaced record.Record
}

// EmptyAuditedSize is what an Audited takes at most without a record.
const EmptyAuditedSize = 11

func (*Audit) kind() kind   { return kindAudit }
func (*Audited) kind() kind { return kindAudited }

func (*Audit) replySize() int { return EmptyAuditedSize + usualRecord }

func (m *Audit) code(c *coder) {
	number(c, &m.Salt, 4)
	list(c, &m.Parts, func(c *coder, p *AuditPart) {
		number(c, &p.First, 8)
		number(c, &p.Last, 8)
		number(c, &p.Sum, 4)
	})
	c.bad = c.bad || len(m.Parts) == 0 || len(m.Parts) > MaxAuditParts
	for i, p := range m.Parts {
		c.bad = c.bad || p.First > p.Last || (i > 0 && p.First <= m.Parts[i-1].Last)
	}
}

func (m *Audited) code(c *coder) {
	number(c, &m.Differs, 4)
	displaced, returned := !m.Displaced.IsZero(), !m.Returned.IsZero()
	c.flags(&displaced, &returned, &m.Forgot)
	if returned {
		c.time(&m.Returned)
	}
	if displaced {
		c.record(&m.Displaced)
	}
}
