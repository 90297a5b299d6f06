package wire

import (
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
)

// A Way says what stands between a peer and strangers, in one IP version.
type Way uint8

// The ways.
const (
	UnknownWay Way = iota
	// OpenWay lets strangers through.
	OpenWay
	// KeepsPorts is a router that turns strangers away, and leaves the source port of what goes out as it is.
	KeepsPorts
	// ChangesPorts is one that picks another, so that nobody can tell where a program behind it will be seen.
	ChangesPorts
)

// Ways are by IP version.
type Ways [2]Way

// PassRing asks a witness to send a Ring on to a peer. It is answered with a Seen.
type PassRing struct {
	Peer identity.Key
	Ring
}

// Ring asks a peer to send a CallBack to the caller. It is not answered, and proves nothing about the caller.
type Ring struct {
	Caller Contact
	// Ticket is drawn by the caller for each introduction.
	Ticket uint64
}

// CallBack asks a caller what it wants. It is shorter than the Ring that has caused it.
type CallBack struct {
	Ticket uint64
	// Proof is drawn by the sender. Whoever repeats it in a Wish is at the address that the CallBack went to.
	Proof uint64
}

// Wish answers a CallBack: the sender's program at a port is about to dial for a key.
type Wish struct {
	Proof uint64
	Key   record.Key
	Port  uint16
	// Identity is the program's own key, if it has one.
	Identity identity.Key
}

func (*PassRing) kind() kind { return kindPassRing }
func (*Ring) kind() kind     { return kindRing }
func (*CallBack) kind() kind { return kindCallBack }
func (*Wish) kind() kind     { return kindWish }

func (*PassRing) replySize() int { return seenSize }
func (*Ring) replySize() int     { return 0 }
func (*CallBack) replySize() int { return 0 }
func (*Wish) replySize() int     { return 0 }

func (m *PassRing) code(c *coder) {
	c.bytes(m.Peer[:])
	m.Ring.code(c)
}

func (m *Ring) code(c *coder) {
	c.contact(&m.Caller)
	number(c, &m.Ticket, 8)
}

func (m *CallBack) code(c *coder) {
	number(c, &m.Ticket, 8)
	number(c, &m.Proof, 8)
}

func (m *Wish) code(c *coder) {
	number(c, &m.Proof, 8)
	number(c, &m.Key.Kind, 1)
	c.bytes(m.Key.Hash[:])
	number(c, &m.Port, 2)
	c.bytes(m.Identity[:])
}
