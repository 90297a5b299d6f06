package wire

import (
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

// A Body is one of the messages in this file.
type Body interface {
	kind() kind
	code(*coder)
}

// A Request is a Body that asks for a reply. Any request may be answered with
// a Refusal.
type Request interface {
	Body
	// replySize is the longest body that the reply may need, given the size
	// of an address.
	replySize(addr int) int
}

// Find asks for the contacts closest to a point. With Want 0 it is a ping.
type Find struct {
	Point keyspace.Point
	Want  int
}

// Found answers Find.
type Found struct{ Contacts []Contact }

// Get asks what a peer holds under a key, and for the contacts closest to it.
type Get struct {
	Key  record.Key
	Home record.Home
	// Want is how many contacts to name.
	Want int
	// Limit is how many owners make a page.
	Limit int
	// From picks the page. Zero is the first page, in an order of the holder's
	// choosing. Otherwise it is the owners from this tag upwards.
	From record.Tag
	// Have lists owners to report on whether or not they are on the page, each
	// with the version that the asker has already, or 0.
	Have []record.Version
}

// MaxLimit is the longest page that a Get may ask for. An Answer has room for
// the versions of two pages, or for those of one and the largest record.
const MaxLimit = keyspace.K

// Answer answers Get.
type Answer struct {
	// Whole says that the holder has no version beyond those listed.
	Whole bool
	// More says that it has live records beyond the page.
	More bool
	// Page lists its live records for the page asked, the best first.
	Page []record.Version
	// Others lists its versions for the rest of Get.Have, and any more that fit.
	Others []record.Version
	// Records are as many as fit of the listed versions that the asker lacks.
	Records  []record.Record
	Contacts []Contact
}

// The sizes that a holder needs in order to fill an Answer.
const (
	EmptyAnswerSize = 5
	VersionSize     = 14
)

// RecordSize returns the bytes that r takes in a message.
func RecordSize(r record.Record) int { return 2 + len(r.Signed()) }

// Store asks a peer to hold a record.
type Store struct {
	Record record.Record
	Home   record.Home
}

// Stored answers Store with a receipt, once the record is on disk.
type Stored struct{ Receipt identity.Signature }

// Superseded answers Store with the newer version that the peer holds.
type Superseded struct{ By record.Record }

// Refusal says that the peer is alive and will not do what was asked.
type Refusal struct{ Reason Reason }

// A Reason is why a request was refused.
type Reason uint8

// Reasons that a later release adds are to be taken as Busy.
const (
	Busy       Reason = iota // overloaded; try others
	BadClock                 // the request is dated too far from the peer's clock
	BadRecord                // the record fails verification, or is over
	BadWork                  // the asker's or the owner's identity has no valid work
	Full                     // no room on disk
	TooFar                   // the key does not belong on this peer
	CatchingUp               // not yet fit to speak for a key
)

func (r Reason) String() string {
	names := [...]string{"busy", "clocks disagree", "bad record", "bad work", "disk full", "too far", "catching up"}
	if int(r) >= len(names) {
		r = Busy
	}
	return names[r]
}

type kind uint8

const (
	kindRefusal kind = iota
	kindFind
	kindFound
	kindGet
	kindAnswer
	kindStore
	kindStored
	kindSuperseded
)

var bodies = [...]func() Body{
	kindRefusal:    func() Body { return new(Refusal) },
	kindFind:       func() Body { return new(Find) },
	kindFound:      func() Body { return new(Found) },
	kindGet:        func() Body { return new(Get) },
	kindAnswer:     func() Body { return new(Answer) },
	kindStore:      func() Body { return new(Store) },
	kindStored:     func() Body { return new(Stored) },
	kindSuperseded: func() Body { return new(Superseded) },
}

func (*Refusal) kind() kind    { return kindRefusal }
func (*Find) kind() kind       { return kindFind }
func (*Found) kind() kind      { return kindFound }
func (*Get) kind() kind        { return kindGet }
func (*Answer) kind() kind     { return kindAnswer }
func (*Store) kind() kind      { return kindStore }
func (*Stored) kind() kind     { return kindStored }
func (*Superseded) kind() kind { return kindSuperseded }

func (m *Find) replySize(addr int) int { return 1 + m.Want*(idSize+addr) }
func (*Get) replySize(int) int         { return MaxDatagram }
func (*Store) replySize(int) int       { return 2 + record.MaxSize }

// preambleSize is what Packet.code puts before a body, less the address.
const preambleSize = 1 + 1 + 1 + 8 + 6

func (p *Packet) code(c *coder) {
	var k kind
	if !c.reading {
		k = p.Body.kind()
	}
	number(c, &k, 1)
	number(c, &p.Purpose, 1)
	c.flags(&p.Serving)
	number(c, &p.Position, 8)
	c.time(&p.Clock)
	c.addr(&p.To)
	if int(k) >= len(bodies) || p.Purpose >= Purposes {
		c.bad = true
		return
	}
	if c.reading {
		p.Body = bodies[k]()
	}
	p.Body.code(c)
}

func (m *Find) code(c *coder) {
	number(c, &m.Point, 8)
	number(c, &m.Want, 1)
}

func (m *Found) code(c *coder) { list(c, &m.Contacts, (*coder).contact) }

func (m *Get) code(c *coder) {
	c.key(&m.Key)
	number(c, &m.Home, 2)
	number(c, &m.Want, 1)
	number(c, &m.Limit, 1)
	number(c, &m.From, 8)
	list(c, &m.Have, (*coder).version)
	c.bad = c.bad || m.Limit > MaxLimit || len(m.Have) > MaxLimit
}

func (m *Answer) code(c *coder) {
	c.flags(&m.Whole, &m.More)
	list(c, &m.Page, (*coder).version)
	list(c, &m.Others, (*coder).version)
	list(c, &m.Records, (*coder).record)
	list(c, &m.Contacts, (*coder).contact)
}

func (m *Store) code(c *coder) {
	number(c, &m.Home, 2)
	c.record(&m.Record)
}

func (m *Stored) code(c *coder)     { c.bytes(m.Receipt[:]) }
func (m *Superseded) code(c *coder) { c.record(&m.By) }
func (m *Refusal) code(c *coder)    { number(c, &m.Reason, 1) }
