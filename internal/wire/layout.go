package wire

import "github.com/lanternway/lanternway/internal/record"

type kind uint8

const (
	kindRefusal kind = iota
	kindFind
	kindFound
	kindGet
	kindAnswer
	kindStore
	kindStored
	kindProbe
	kindIntroduce
	kindFetch
	kindCompare
	kindCompared
	kindPull
	kindPulled
	kindKnock
)

var bodies = [...]func() Body{
	kindRefusal:   func() Body { return new(Refusal) },
	kindFind:      func() Body { return new(Find) },
	kindFound:     func() Body { return new(Found) },
	kindGet:       func() Body { return new(Get) },
	kindAnswer:    func() Body { return new(Answer) },
	kindStore:     func() Body { return new(Store) },
	kindStored:    func() Body { return new(Stored) },
	kindProbe:     func() Body { return new(Probe) },
	kindIntroduce: func() Body { return new(Introduce) },
	kindFetch:     func() Body { return new(Fetch) },
	kindCompare:   func() Body { return new(Compare) },
	kindCompared:  func() Body { return new(Compared) },
	kindPull:      func() Body { return new(Pull) },
	kindPulled:    func() Body { return new(Pulled) },
	kindKnock:     func() Body { return new(Knock) },
}

func (*Refusal) kind() kind   { return kindRefusal }
func (*Find) kind() kind      { return kindFind }
func (*Found) kind() kind     { return kindFound }
func (*Get) kind() kind       { return kindGet }
func (*Answer) kind() kind    { return kindAnswer }
func (*Store) kind() kind     { return kindStore }
func (*Stored) kind() kind    { return kindStored }
func (*Probe) kind() kind     { return kindProbe }
func (*Introduce) kind() kind { return kindIntroduce }
func (*Fetch) kind() kind     { return kindFetch }
func (*Compare) kind() kind   { return kindCompare }
func (*Compared) kind() kind  { return kindCompared }
func (*Pull) kind() kind      { return kindPull }
func (*Pulled) kind() kind    { return kindPulled }
func (*Knock) kind() kind     { return kindKnock }

func (m *Find) replySize(addr int) int { return EmptyFoundSize + AlsoSize + m.Want*(leadSize+addr) }
func (*Get) replySize(int) int         { return MaxDatagram }
func (*Store) replySize(int) int       { return EmptyStoredSize + record.MaxSize }
func (*Fetch) replySize(int) int       { return MaxDatagram }
func (*Pull) replySize(int) int        { return MaxDatagram }
func (*Introduce) replySize(int) int   { return EmptyFoundSize + PingSize }
func (*Probe) replySize(addr int) int  { return EmptyFoundSize + leadSize + addr + 2*PingSize }
func (*Knock) replySize(int) int       { return 0 }
func (m *Compare) replySize(int) int   { return EmptyComparedSize + m.Parts*PartSize }

// preambleSize is what Packet.code puts before a body, less the address.
const preambleSize = 1 + 1 + 1 + 8 + 6

func (p *Packet) code(c *coder) {
	var k kind
	if !c.reading {
		k = p.Body.kind()
	}
	number(c, &k, 1)
	number(c, &p.Purpose, 1)
	c.flags(&p.Serving, &p.BothIPs)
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

func (m *Found) code(c *coder) {
	also := m.Also.IsValid()
	c.flags(&m.Home, &also)
	if list(c, &m.Leads, (*coder).lead); also {
		c.addr(&m.Also)
	}
}

func (*Probe) code(*coder) {}

func (*Knock) code(*coder) {}

func (m *Introduce) code(c *coder) { c.contact(&m.Contact) }

func (m *Get) code(c *coder) {
	c.key(&m.Key)
	number(c, &m.Home, 2)
	c.flags(&m.Hot)
	number(c, &m.Want, 1)
	number(c, &m.Limit, 1)
	number(c, &m.From, 8)
	list(c, &m.Have, (*coder).version)
	c.bad = c.bad || m.Limit > MaxLimit || len(m.Have) > MaxLimit
}

func (m *Answer) code(c *coder) {
	c.flags(&m.Whole, &m.More, &m.Home, &m.Crowded, &m.Cached, &m.Hot)
	number(c, &m.Age, 1)
	list(c, &m.Page, (*coder).version)
	list(c, &m.Others, (*coder).version)
	number(c, &m.SamePage, 3)
	number(c, &m.SameOthers, 3)
	list(c, &m.Records, (*coder).record)
	list(c, &m.Leads, (*coder).lead)
}

func (m *Fetch) code(c *coder) {
	c.id(&m.From)
	m.Get.code(c)
}

func (m *Store) code(c *coder) {
	number(c, &m.Home, 2)
	c.record(&m.Record)
}

func (m *Stored) code(c *coder) {
	c.bytes(m.Receipt[:])
	superseded := !m.Newer.IsZero()
	if c.flags(&superseded); superseded {
		c.record(&m.Newer)
	}
}

func (m *Refusal) code(c *coder) { number(c, &m.Reason, 1) }

func (m *Compare) code(c *coder) {
	c.scope(&m.Scope)
	number(c, &m.Parts, 1)
}

func (m *Compared) code(c *coder) {
	c.flags(&m.CaughtUp)
	number(c, &m.Radius, 8)
	list(c, &m.Parts, func(c *coder, p *Part) {
		c.place(&p.Last)
		number(c, &p.Sum, 8)
	})
}

func (m *Pull) code(c *coder) {
	c.scope(&m.Scope)
	list(c, &m.Have, func(c *coder, print *uint32) { number(c, print, 4) })
}

func (m *Pulled) code(c *coder) {
	c.flags(&m.More)
	list(c, &m.Copies, func(c *coder, s *Store) { s.code(c) })
}
