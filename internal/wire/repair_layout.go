package wire

// A Pull is not padded. Its reply fills a datagram only if it shows a pass.
func (*Pull) replySize() int  { return EmptyPulledSize }
func (*Offer) replySize() int { return offeredSize }

func (m *Compare) replySize() int {
	if m.Naming {
		return MaxDatagram
	}
	return EmptyComparedSize + m.Parts*PartSize
}

func (m *Compare) code(c *coder) {
	c.scope(&m.Scope)
	number(c, &m.Parts, 1)
	c.flags(&m.Calling, &m.Naming)
}

func (m *Compared) code(c *coder) {
	c.flags(&m.CaughtUp, &m.Owing, &m.Rootless, &m.Unsettled, &m.More)
	number(c, &m.Radius, 8)
	list(c, &m.Parts, func(c *coder, p *Part) {
		c.place(&p.Last)
		number(c, &p.Sum, 8)
		number(c, &p.Count, 4)
	})
	list(c, &m.Listed, (*coder).listing)
}

func (m *Pull) code(c *coder) {
	c.scope(&m.Scope)
	c.flags(&m.CatchingUp)
	list(c, &m.Have, func(c *coder, print *uint32) { number(c, print, 4) })
	list(c, &m.Known, func(c *coder, k *Known) {
		number(c, &k.Place, 4)
		number(c, &k.Seq, 8)
	})
}

func (m *Pulled) code(c *coder) {
	c.flags(&m.More)
	c.batch(&m.Copies)
}

func (m *Offer) code(c *coder) {
	list(c, &m.Listed, (*coder).listing)
	c.batch(&m.Copies)
	c.bad = c.bad || len(m.Listed)+len(m.Copies) > MaxOffered
}

func (m *Offered) code(c *coder) {
	number(c, &m.Held, 8)
	number(c, &m.Wanted, 8)
}

func (c *coder) listing(l *Listing) {
	c.place(&l.Place)
	number(c, &l.Seq, 8)
}
