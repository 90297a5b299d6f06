package dht

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/wire"
)

// Lost reports whether the peer may lack its community's records, and so never says that a key has nothing.
func (p *Peer) Lost() bool { return p.repairer.Lost() && p.Role() != Client }

// Missing returns the members whose silence keeps the peer in doubt, or makes its roll calls fail.
func (p *Peer) Missing() []identity.Key {
	missing := p.repairer.Missing()
	if !p.rollCall.Hinders() {
		return missing
	}
	for _, member := range p.repairer.Unaccounted() {
		if !slices.Contains(missing, member) {
			missing = append(missing, member)
		}
	}
	return missing
}

// Forget takes the operator's word that a member and its disk are gone for good. The call ends once that is on disk.
//
// The peer's own key stands for its earlier store and all the members in that, so the community then begins here. That
// ends a loss, at this peer and soon at all who have inherited it. It also takes all who have lapsed off the roll.
func (p *Peer) Forget(now time.Time, member identity.Key) Call {
	c := p.open(now, wire.ForPublish)
	var err error
	if member != p.env.Self.Key {
		err = p.forgetMember(member)
	} else {
		p.startAnew()
	}
	if err != nil {
		p.calls.tell(c, Result{Err: fmt.Errorf("%w: %w", ErrInvalid, err)})
	} else {
		p.journal.WhenDurable(p.journal.Written(), func(err error) { p.calls.tell(c, Result{Err: err}) })
	}
	p.env.RunDue()
	return c.id
}

func (p *Peer) forgetMember(member identity.Key) error {
	again := p.repairer.IsForgotten(member)
	err := p.repairer.Forget(member)
	if err == nil && !again {
		p.rollCall.Forget(len(p.repairer.Unaccounted()))
	}
	return err
}

func (p *Peer) startAnew() {
	if p.Lost() {
		p.repairer.Found()
	}
	p.rollCall.ForgetAll()
}

// A start is what a peer knows of its identity and its disk, beside the entries.
type start struct {
	// newborn and unused are as in Config.
	newborn, unused bool
	// inherited says that the disk was another identity's, and damaged that records are missing from it.
	inherited, damaged bool
}

// restoreLineage finds out whether the disk goes back to the community's founding. This must be written before anything
// else that would make the disk look used.
func (p *Peer) restoreLineage(peers map[string]string, s start) {
	book := p.roll.book
	known := p.repairer.RestoreLineage(peers)
	// An image of a disk has the unused identity too, so only the operator's word spares the check of the addresses.
	if !p.env.Founding {
		p.wasAloneAt = strings.Fields(peers[aloneAtKey])
		hasPast := s.inherited || book.KnowsOthers() || p.repairer.Lost()
		p.env.Founding = s.unused && !hasPast
	}
	// A copy from before the other members came is worth no more than no store. An earlier release's store, which has no
	// lineage, has no seal either that would show a copy.
	early := (p.env.Copied || !known) && !book.RemembersOthers()
	switch {
	case p.env.Founding:
		p.repairer.Found()
	case s.damaged, s.inherited, early:
		p.repairer.BreakLineage(!book.KnowsOthers())
	case known:
	case s.newborn, p.wasOnlyClient():
		p.repairer.BreakLineage(!book.KnowsOthers())
	default:
		p.repairer.Found()
	}
	for _, key := range []string{"lost-since", "lost-until"} {
		if peers[key] != "" {
			p.journal.Write(Entry{Shelf: disk.Peers, Key: key})
		}
	}
	p.noteAloneAt()
}

// wasOnlyClient reports whether a store that has just been loaded is that of a client, which has none of the records.
func (p *Peer) wasOnlyClient() bool {
	return p.roll.book.KnowsOthers() && !p.server.Loaded() && p.nat.Open() == [2]netip.AddrPort{}
}

// An image of a whole disk does not show that it is a copy. One that remembers no other member may be from before they
// came, and they find its peer again only where it was. So a peer that is alone keeps its machine's addresses on disk.
const aloneAtKey = "alone-at"

// noteAloneAt compares the machine's first addresses with the disk's, and replaces those after noting any doubt.
func (p *Peer) noteAloneAt() {
	is := p.machineAddrs()
	if len(is) == 0 || p.guide != nil {
		return
	}
	stayed := slices.ContainsFunc(is, func(addr string) bool { return slices.Contains(p.wasAloneAt, addr) })
	wasAlone := len(p.wasAloneAt) > 0
	if wasAlone && !stayed && !p.roll.book.KnowsOthers() {
		p.repairer.BreakLineage(true)
	}
	p.wasAloneAt = nil
	if e := p.aloneAtEntry(); (wasAlone || e.Value != "") && p.journal.Err() == nil {
		p.journal.Write(e)
	}
}

// aloneAtEntry has no value if the peer knows others, or has had no address.
func (p *Peer) aloneAtEntry() Entry {
	e, addrs := Entry{Shelf: disk.Peers, Key: aloneAtKey}, p.wasAloneAt
	if len(addrs) == 0 {
		addrs = p.machineAddrs()
	}
	if !p.roll.book.KnowsOthers() {
		e.Value = strings.Join(addrs, " ")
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
