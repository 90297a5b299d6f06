// Package delegate stores records on the members of a peer's zone for their owner, and brings back the receipts. That
// spares the owner of a library most of the upload, and all contact with its holders.
//
// A delegate is trusted with nothing: the owner names the members, and checks what they have signed.
// docs/design/libraries.md has the whole exchange.
package delegate

import (
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// Work for others takes at most one part in allShare of the upload cap, and one in hostShare for any one host.
	allShare, hostShare = 4, 8
	// burst is how far ahead of those shares it may get.
	burst = 2 * time.Second
	// leastByteTime stands for the cap of a peer that has none. It is a megabyte a second.
	leastByteTime = time.Microsecond
	// hostsKept is for how many hosts the share is remembered, at least.
	hostsKept = 64
)

// A Delegate works for the owners of libraries.
type Delegate struct {
	env   *env.Env
	ep    *rpc.Endpoint
	table *routing.Table

	all   timer.Bucket
	hosts recent.Map[netip.AddrPort, timer.Bucket]
}

// New returns a Delegate that reaches the members in table.
func New(e *env.Env, ep *rpc.Endpoint, table *routing.Table) Delegate {
	return Delegate{env: e, ep: ep, table: table, hosts: recent.New[netip.AddrPort, timer.Bucket](hostsKept)}
}

// ServeHerald answers a Herald.
func (d *Delegate) ServeHerald(q *rpc.Inquiry, m *wire.Herald) {
	if d.admits(q) {
		d.Reserve(d.jobFor(q), m)
		q.Reply(&wire.Pong{})
	}
}

// ServeDelegate answers a Delegate.
func (d *Delegate) ServeDelegate(q *rpc.Inquiry, m *wire.Delegate) {
	if slices.ContainsFunc(m.Copies, func(c wire.Store) bool { return c.Record.Owner() != q.Sender }) {
		q.Refuse(wire.BadRecord)
		return
	}
	if !d.admits(q) {
		return
	}
	d.Store(d.jobFor(q), m, uint16(storage.SourceOf(d.env.Rules, q.Addr)), func(receipts []wire.LotReceipt) {
		room := q.Room - 1
		q.Reply(&wire.Delegated{Receipts: wire.Fit(receipts, &room, wire.LotReceiptSize)})
	})
}

// admits reports whether the peer will work for the sender of q now, and refuses q if not.
func (d *Delegate) admits(q *rpc.Inquiry) bool {
	host, _ := d.hosts.Get(d.ep.Source(q.Addr))
	ahead := max(d.all.Forgive(d.env.Now(), 2*burst), host.Forgive(d.env.Now(), 2*burst))
	switch {
	case ahead > burst || d.ep.Congested():
		q.Refuse(wire.Busy)
	case !d.env.HasWorked(q.From()):
		q.Refuse(wire.BadWork)
	default:
		return true
	}
	return false
}

func (d *Delegate) jobFor(q *rpc.Inquiry) *rpc.Job {
	source := d.ep.Source(q.Addr)
	return &rpc.Job{Purpose: wire.ForRenewal, Sending: func(bytes int) {
		takes := max(d.ep.Takes(bytes), time.Duration(bytes)*leastByteTime)
		host, _ := d.hosts.Get(source)
		host.Spend(d.env.Now(), hostShare*takes)
		d.hosts.Put(source, host)
		d.all.Spend(d.env.Now(), allShare*takes)
	}}
}

// Reserve does what m asks, as part of job.
func (d *Delegate) Reserve(job *rpc.Job, m *wire.Herald) {
	out, sent := d.ep.Fanout(job, func() {}), d.newRecipients()
	reserve := &wire.Reserve{Commitment: m.Commitments[0], More: m.Commitments[1:]}
	for _, prefix := range m.To {
		member, ok := sent.add(prefix)
		switch {
		case !ok:
		case member.Key == d.env.Self.Key:
			out.Ask(member, reserve, 0, nil)
		default:
			out.Tell(member, reserve)
		}
	}
	out.Close()
}

// Store does what m asks, as part of job, and calls done once with the replies that came in time.
// It has not checked them.
func (d *Delegate) Store(job *rpc.Job, m *wire.Delegate, source uint16, done func([]wire.LotReceipt)) {
	var receipts []wire.LotReceipt
	var out *rpc.Fanout
	over := false
	review := func() {
		if !over && !out.Waiting() {
			over = true
			out.Close()
			done(receipts)
		}
	}
	out = d.ep.Fanout(job, review)
	sent := d.newRecipients()
	for _, target := range m.To {
		member, ok := sent.add(target.Prefix)
		copies := wire.Pick(target, m.Copies)
		if !ok || len(copies) == 0 {
			continue
		}
		wait := min(m.Wait, rpc.ReplyWait)
		if d.table.Silent(member.Position) {
			wait /= 2
		}
		out.Ask(member, &wire.StoreLot{Source: source, Copies: copies}, wait, func(reply *wire.Packet, _ bool) {
			stored, ok := rpc.BodyOf[*wire.StoredLot](reply)
			if ok && len(stored.Verdicts) == len(copies) {
				receipts = append(receipts, wire.LotReceipt{Signer: member.ID, StoredLot: *stored})
			}
		})
	}
	d.env.After(0, review)
}

// recipients are those to whom one request has been passed on. Each host gets it once at most, however many IDs a liar
// has announced there. So no host is sent more than the asker could have sent it.
type recipients struct {
	*Delegate
	addresses []netip.AddrPort
	subnets   network.SubnetCount
}

func (d *Delegate) newRecipients() *recipients { return &recipients{Delegate: d} }

func (r *recipients) add(prefix wire.Prefix) (member wire.Contact, ok bool) {
	member, listed := r.table.At(prefix)
	if !listed || slices.Contains(r.addresses, r.ep.Source(member.Addr)) {
		return member, false
	}
	r.addresses = append(r.addresses, r.ep.Source(member.Addr))
	return member, r.subnets.Admit(member.Addr, r.env.Rules.SubnetLimit) && r.table.MayAsk(member)
}
