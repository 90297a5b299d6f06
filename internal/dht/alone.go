package dht

import (
	"cmp"
	"slices"
	"strings"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A store that remembers no other member may be a backup from before they came. They find its peer again only where
// it was. So a peer that is alone keeps its machine's addresses, and elsewhere counts as having no store.

// aloneAtKey is where those are, on the shelf disk.Peers.
const aloneAtKey = "alone-at"

// aloneAtEntry has no value if the peer knows others, or has had no address.
func (p *Peer) aloneAtEntry() Entry {
	e := Entry{Shelf: disk.Peers, Key: aloneAtKey}
	if !p.roll.book.KnowsOthers() {
		e.Value = cmp.Or(p.wasAloneAt, strings.Join(p.machineAddrs(), " "))
	}
	return e
}

func (p *Peer) machineAddrs() (addrs []string) {
	for _, local := range p.nat.Machine() {
		if local.Addr().IsGlobalUnicast() {
			addrs = append(addrs, local.Addr().String())
		}
	}
	return addrs
}

// restoreAloneAt takes the addresses on the disk. A store with another's live record is that of a community in use,
// whose other peers are behind routers. Those can never end a doubt, so such a store is trusted.
func (p *Peer) restoreAloneAt(saved string) {
	if saved != "" && !p.roll.book.KnowsOthers() && !p.holdsForOthers() {
		p.wasAloneAt = saved
	}
}

func (p *Peer) holdsForOthers() bool {
	self := record.TagOf(p.env.Self.Key)
	for b := range p.server.Briefs(wire.Everything) {
		if b.Place().Owner != self && b.Live(p.env.Now()) {
			return true
		}
	}
	return false
}

// noteAloneAt compares the machine's first addresses with the disk's, and replaces those after noting any doubt.
func (p *Peer) noteAloneAt() {
	if is := p.machineAddrs(); p.wasAloneAt != "" && len(is) > 0 {
		was := strings.Fields(p.wasAloneAt)
		kept := slices.ContainsFunc(is, func(addr string) bool { return slices.Contains(was, addr) })
		p.wasAloneAt = ""
		p.repairer.Placed(!kept && !p.roll.book.KnowsOthers())
	}
	if e := p.aloneAtEntry(); e.Value != "" && p.journal.Err() == nil {
		p.journal.Write(e)
	}
}
