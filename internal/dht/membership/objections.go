package membership

import (
	"slices"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/wire"
)

// Objections counts the bootstrap peers who say that we do not belong with them. They are only for the
// operator to read: none can be proved, so the peer acts on none, and goes on trying to join.
type Objections struct {
	// Asked is how many bootstrap peers there are.
	Asked int
	// Network is how many say that they are of another network.
	Network int
	// Older and Newer are how many say that they speak an earlier or a later version of the protocol.
	Older, Newer int
}

// Mismatched takes a peer's word that it is of another network, or speaks the given version if that is not ours. Only
// bootstrap peers count, and each once. A stranger can get itself asked, under any number of keys, but cannot become one of those.
func (b *Book) Mismatched(c wire.Contact, version uint8) {
	if !slices.ContainsFunc(b.given, func(given wire.Contact) bool { return given.Key == c.Key && given.Addr == c.Addr }) {
		return
	}
	if b.mismatched == nil {
		b.mismatched = map[identity.Key]uint8{}
	}
	switch _, said := b.mismatched[c.Key]; {
	case said:
	case version == wire.Version:
		b.env.Warn("a bootstrap peer says that it is of another network", "peer", c.Addr)
	default:
		b.env.Warn("a bootstrap peer says that it speaks another version of the protocol", "peer", c.Addr, "theirs", version, "ours", wire.Version)
	}
	b.mismatched[c.Key] = version
}

// Objections returns what the bootstrap peers have said since each last answered.
func (b *Book) Objections() (o Objections) {
	counted := map[identity.Key]bool{}
	for _, c := range b.given {
		switch version, objects := b.mismatched[c.Key]; {
		case counted[c.Key] || !objects:
		case version < wire.Version:
			o.Older++
		case version > wire.Version:
			o.Newer++
		default:
			o.Network++
		}
		counted[c.Key] = true
	}
	o.Asked = len(counted)
	return o
}
