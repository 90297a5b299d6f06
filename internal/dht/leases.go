package dht

import (
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// UseLedger lends the ledger to a gateway, which must not keep it.
func (p *Peer) UseLedger(now time.Time, use func(ledger.Book)) {
	p.Wake(now)
	use(p.publisher)
	p.env.RunDue()
}

// openAmong returns where strangers reach the peer, or nowhere while it keeps a new IP from readers, who are told those
// given. Any member can read an announcement, and link it to a lease that is yet to be withdrawn.
func (p *Peer) openAmong(told record.IPs) [2]netip.AddrPort {
	if told != record.IPsOf(p.publisher.Addresses()) {
		return [2]netip.AddrPort{}
	}
	return p.nat.Open()
}

// Sync is a call that ends once all that the peer has been told is on disk.
func (p *Peer) Sync(now time.Time) Call {
	c := p.open(now, wire.ForPublish)
	c.stop = func() {}
	if err := p.journal.Err(); err != nil {
		p.calls.tell(c, Result{Err: err})
	} else {
		p.journal.WhenDurable(p.journal.Written(), func(err error) { p.calls.tell(c, Result{Err: err}) })
	}
	return c.id
}

// Await is a call that ends once the record under key is saved as the ledger now has it, or that has failed.
// It has no deadline, since the record may have to wait for its turn.
func (p *Peer) Await(now time.Time, key record.Key) Call {
	c := p.open(now, wire.ForPublish)
	stop := p.publisher.Await(key, func(err error) { p.calls.tell(c, Result{Err: err}) })
	if p.calls.open[c.id] == c {
		c.stop = stop
	}
	p.env.RunDue()
	return c.id
}

// memberAttendance is [publish.Needs.Attendance].
func (p *Peer) memberAttendance() (answering, known int) {
	live, lapsed := p.roll.Census()
	answering = p.table.CountContacts()
	if _, listed := p.roll.Get(p.env.Self.Position); listed {
		answering++
	}
	return answering, live + lapsed
}
