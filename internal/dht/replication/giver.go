package replication

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file is for a key whose order too few know for a poll. A holder that gives up goes by the order in which repair
// brought the owners. If one member brought them all, that member has chosen this order already, since it could have
// sent them in any other. So to ask it for the true order gives a liar nothing new.

// giver returns the member among some that has brought the peer all of a key's owners, but for those who came after its
// last.
func giver(copies []storage.Copy, among []wire.Contact) (_ wire.Contact, ok bool) {
	var last *storage.Copy
	for i := range copies {
		if copies[i].Arrival == storage.Handed && (last == nil || copies[i].Since > last.Since) {
			last = &copies[i]
		}
	}
	if last == nil {
		return wire.Contact{}, false
	}
	cameOtherwise := func(c storage.Copy) bool {
		return c.Since <= last.Since && (c.Arrival != storage.Handed || c.Sender != last.Sender)
	}
	i := slices.IndexFunc(among, func(c wire.Contact) bool { return last.CameFrom(c.Key) })
	if i < 0 || slices.ContainsFunc(copies, cameOtherwise) {
		return wire.Contact{}, false
	}
	return among[i], true
}

// fallBack takes a poll that has had too few voters. Where the peer would give up, it asks the key's giver alone.
// Without a giver that votes it waits longer, since those who have one are about to become voters. None of this is for
// a key whose owners are all seniors.
func (h *heir) fallBack(p *poll, voters []wire.Contact) {
	key, _ := h.keys.Get(p.point)
	copies := h.server.At(p.point)
	ordering := p.tracing == nil && p.from == 0 && p.giver == nil
	p.waits = ordering && len(voters) > 0 && len(copies) > wire.MaxLimit/2
	if from, ok := giver(copies, voters); ok && p.waits && key.failures+1 >= maxFailures {
		p.giver = &from
		h.ask(p)
		return
	}
	h.end(p, false)
}
