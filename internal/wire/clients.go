package wire

import "net/netip"

// Clients asks a member of a small community where its clients are. It is answered with a Found, whose contacts have
// no positions.
type Clients struct {
	// At, if set, is where the asker would listen if its port were open. It lets the member name the asker to others.
	At netip.AddrPort
}

func (*Clients) kind() kind     { return kindClients }
func (*Clients) replySize() int { return MaxDatagram }

func (m *Clients) code(c *coder) {
	given := m.At.IsValid()
	c.flags(&given)
	if given {
		c.addr(&m.At)
	}
}
