package dht

import (
	"fmt"
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file connects the parts by which a small community outlives its members.

// A Link is what a running peer takes from a new one.
type Link struct {
	// Bootstrap and Named replace those of the Config. Peers are those of them that the link has.
	Bootstrap, Peers []wire.Contact
	Named            []identity.Key
	// Members is the link's count. It can only raise that of the Config.
	Members int
}

var errLinkSilent = fmt.Errorf("%w: none of the link's peers has answered yet; the node goes on trying them", ErrTimedOut)

// Join has a peer that is no light client join again through a link. The call ends once one of its peers has answered.
func (p *Peer) Join(now time.Time, link Link) Call {
	c := p.open(now, wire.ForPublish)
	p.roll.book.Name(link.Named)
	p.SetBootstrap(link.Bootstrap)
	p.repairer.TakeLink()
	p.roll.joiner.TakeLink(link.Peers, link.Members, func(answered bool) {
		var r Result
		if !answered {
			r.Err = errLinkSilent
		}
		p.calls.tell(c, r)
	})
	p.env.RunDue()
	return c.id
}

// wouldListenAt is that of membership.Clients. A router may change the port of what goes out, but one that is
// forwarded is nearly always the machine's own.
func (p *Peer) wouldListenAt() (at [2]netip.AddrPort) {
	for _, told := range p.publisher.PublicIPs() {
		if !told.IsValid() {
			continue
		}
		at[wire.IPOf(told)] = told
		if machine := p.nat.Machine(); len(machine) > 0 {
			at[wire.IPOf(told)] = netip.AddrPortFrom(told.Addr(), machine[0].Port())
		}
	}
	return at
}

// isFellowClient reports whether neither the peer nor c is a member of their small community. Such peers call on each
// other when the members are gone, which leaves both as cut off as they were.
func (p *Peer) isFellowClient(c wire.Contact) bool {
	size := p.roll.Size()
	return size > 0 && size < record.Quorum && p.Role() < CatchingUp && !p.roll.book.Remembers(c.ID)
}

// recallClients takes an absence. In a shorter one they would not have given the peer up.
func (p *Peer) recallClients(away time.Duration) {
	if p.roll.clients != nil && away >= rpc.RipeAfter {
		p.roll.clients.Recall()
	}
}

// startsElsewhere reports whether the machine has a public address, and none of those at which the peer was reached.
func (p *Peer) startsElsewhere() (elsewhere bool) {
	open := p.nat.Open()
	for _, local := range p.nat.Machine() {
		was := open[wire.IPOf(local)]
		if was.Addr() == local.Addr() {
			return false
		}
		elsewhere = elsewhere || (was.IsValid() && p.env.Rules.Allows(local))
	}
	return elsewhere
}

func (p *Peer) clientsEntry() (e Entry) {
	if p.roll.clients != nil {
		e = p.roll.clients.Entry()
	}
	return e
}

// writeIfAble is for an entry that is not worth queueing while the disk fails.
func (p *Peer) writeIfAble(e Entry) {
	if p.journal.Err() == nil {
		p.journal.Write(e)
	}
}

// holdOwn does for the only holder's own records what audits do for those of other owners.
func (p *Peer) holdOwn() {
	role, w := p.Role(), &p.watch
	w.wasClient = w.wasClient || role == Client
	if role != Serving || p.roll.Size() >= record.Quorum || !p.roll.joiner.Deserted() {
		return
	}
	p.publisher.SignAfresh(p.repairer.Returned())
	if w.wasClient {
		p.publisher.Reinforce(time.Time{})
	}
	w.wasClient = false
}
