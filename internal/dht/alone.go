package dht

import (
	"slices"
	"strings"

	"github.com/lanternway/lanternway/internal/dht/disk"
)

// A store that remembers no other member may be a backup from before they came. They find its peer again only where
// it was. So a peer that is alone keeps its machine's addresses, and elsewhere counts as having no store.

// aloneAtKey is where those are, on the shelf disk.Peers.
const aloneAtKey = "alone-at"

// aloneAtEntry has no value if the peer knows others, or its machine has no address.
func (p *Peer) aloneAtEntry() Entry {
	e := Entry{Shelf: disk.Peers, Key: aloneAtKey}
	if p.roll.book.KnowsOthers() {
		return e
	}
	var addrs []string
	for _, local := range p.nat.Machine() {
		if local.Addr().IsGlobalUnicast() {
			addrs = append(addrs, local.Addr().String())
		}
	}
	e.Value = strings.Join(addrs, " ")
	return e
}

func (p *Peer) saveAloneAt() {
	if e := p.aloneAtEntry(); e.Value != "" && p.journal.Err() == nil {
		p.journal.Write(e)
	}
}

// movedAlone reports whether the peer knows no others, and has none of the addresses that its disk has.
func (p *Peer) movedAlone(saved string) bool {
	was, is := strings.Fields(saved), strings.Fields(p.aloneAtEntry().Value)
	kept := slices.ContainsFunc(is, func(addr string) bool { return slices.Contains(was, addr) })
	return len(was) > 0 && len(is) > 0 && !kept
}
