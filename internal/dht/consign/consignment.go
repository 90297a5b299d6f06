package consign

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/quorum"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// heralds is how many delegates reserve a new record's place. It is lost only if they all lie.
	heralds = 3
	// firstTries is the most that the first round counts for. Each of its delegates has only a part of the home.
	firstTries = 2
	// maxRounds bounds a consignment's rounds. One that is not quorate after hopefulRounds ends there.
	maxRounds, hopefulRounds = 6, 4
	// A delegate that is busy is asked again up to busyTries times, after busyPause. To go to another at once would
	// favour liars, who are never busy.
	busyTries, busyPause = 4, time.Second
	// fewMembers is the size of network up to which delegates would save the owner little.
	fewMembers = 12
	// fewEntries is how many members a home's router can be expected to have room for.
	fewEntries = 400
)

// A consignment gets records that fit in one datagram signed for by their homes. In each round it divides the members
// who have not signed among delegates that it has not used before.
type consignment struct {
	s        *Sender
	job      *rpc.Job
	district *district
	// direct says that the owner is its own delegate.
	direct bool

	packer  wire.Packer
	items   []Item
	records []record.Record
	tallies []Tally

	rounds int
	used   []wire.Contact
	// tries counts the delegates who have answered, less those who have not. Liars are a minority of any that are drawn,
	// so they cannot run it up by keeping the honest from answering.
	tries int
}

func (s *Sender) newConsignment(job *rpc.Job, d *district) *consignment {
	limit := fewMembers
	if s.Finder.Endpoint.Takes(1) == 0 {
		limit = fewEntries // An owner without a cap need not spend that of others.
	}
	direct := d.own && s.Table.Size() <= float64(limit)
	return &consignment{
		s: s, job: job, district: d, direct: direct, packer: wire.Packer{Room: wire.LotRoom},
	}
}

// add takes an item, and reports whether there was room for it. There is for any first one.
func (c *consignment) add(item Item, home []wire.Prefix) bool {
	added := c.addRecord(item.Record(), item.Point(), home)
	if added {
		c.items = append(c.items, item)
	}
	return added
}

func (c *consignment) addRecord(r record.Record, point keyspace.Point, home []wire.Prefix) bool {
	if !c.packer.Add(wire.Store{Record: r}) {
		return false
	}
	c.records, c.tallies = append(c.records, r), append(c.tallies, newTally(point, home))
	return true
}

// write returns what has been found about the ith record so far.
func (c *consignment) write(i int) *quorum.Write {
	s, t := c.s, &c.tallies[i]
	w := &quorum.Write{
		Point: t.point, Withdrawal: c.records[i].Withdrawn(), Replicas: t.replicas(s.env.Self.Position),
		Size: s.Table.Size(), Unvouched: s.View().Unvouched, Delegated: true, Delegates: max(c.tries, 0),
	}
	there := s.Finder.Endpoint.Gauge.ResponseRate()
	w.MayAllBeSybils = threat.MayAllBeSybils(w.Signers(), s.Finder.Directory.Size(), there)
	return w
}

// start has the places of new records reserved before any delegate learns their keys.
func (c *consignment) start() {
	var commitments []uint64
	for i, r := range c.records {
		if c.items[i].IsNew() && !r.Key().HasOneOwner() {
			commitments = append(commitments, wire.CommitmentTo(r))
		}
	}
	if len(commitments) == 0 {
		c.next()
		return
	}
	var members []wire.Prefix
	for _, t := range c.unsigned() {
		members = append(members, t.Prefix)
	}
	told := env.Countdown{Then: func() { c.s.env.After(c.s.ReservationTime(), c.next) }}
	for part := range slices.Chunk(members, wire.MaxHeralded) {
		c.herald(&wire.Herald{To: part, Commitments: commitments}, &told)
	}
	told.Start()
}

func (c *consignment) herald(m *wire.Herald, told *env.Countdown) {
	if c.direct {
		c.s.Delegate.Reserve(c.job, m)
		return
	}
	drawn := env.Draw(c.s.env.Rand, slices.Clone(c.district.delegates.members), 2*heralds)
	var ask func(done func())
	ask = func(done func()) {
		if len(drawn) == 0 {
			done()
			return
		}
		delegate := drawn[0]
		drawn = drawn[1:]
		c.ask(delegate, m, c.patience(), func(reply *wire.Packet) {
			if _, ok := rpc.BodyOf[*wire.Pong](reply); ok {
				done()
			} else {
				ask(done)
			}
		})
	}
	for range heralds {
		ask(told.Add())
	}
}

func (c *consignment) patience() time.Duration { return c.s.Finder.Endpoint.Gauge.FullPatience() }

// unsigned returns the members who have yet to sign for some record, in random order.
func (c *consignment) unsigned() (targets []wire.Target) {
	for i, t := range c.tallies {
		for j, member := range t.home {
			if t.verdicts[j] != wire.NotHeld {
				continue
			}
			at := slices.IndexFunc(targets, func(t wire.Target) bool { return t.Prefix == member })
			if at < 0 {
				at, targets = len(targets), append(targets, wire.Target{Prefix: member})
			}
			targets[at].Records |= 1 << i
		}
	}
	return env.Draw(c.s.env.Rand, targets, len(targets))
}

// passesNeeded returns how many delegates are to try each of the unsigned in the next round, or 0 to end.
func (c *consignment) passesNeeded() (passes int) {
	switch {
	case c.rounds == maxRounds, !c.direct && !c.district.delegates.fair():
		return 0
	case c.rounds < 2:
		passes = 1 // The second round is for those whom the first has missed, by loss or a blocked pair.
	}
	for i := range c.tallies {
		w := c.write(i)
		w.Delegates = quorum.EnoughTries
		switch {
		case w.Shortfall() == nil:
			passes = max(passes, w.DelegatesNeeded()-c.tries)
		case c.rounds < hopefulRounds:
			passes = max(passes, 1)
		}
	}
	return passes
}

// next begins a round, or ends the consignment.
func (c *consignment) next() {
	targets, passes := c.unsigned(), c.passesNeeded()
	if len(targets) == 0 || passes == 0 || c.job.Over {
		c.callRoll()
		return
	}
	c.rounds++
	round := env.Countdown{Then: c.next}
	for range passes {
		c.pass(targets, round.Add())
	}
	round.Start()
}

// callRoll ends the consignment, after one call for all of its records that may count as saved.
func (c *consignment) callRoll() {
	// It has asked no fair sample itself, so the polls decide whether renewals need the call.
	needed, glance := false, 1.0
	for i, item := range c.items {
		if w := c.write(i); w.Verdict() == nil {
			needed = true
			if !item.Prolongs() && !c.s.Finder.IsWholeRoll(w.Signers()) {
				glance = 0
			}
		}
	}
	if needed && !c.job.Over {
		c.s.Finder.CallRoll(c.job, glance, 0, c.end)
	} else {
		c.end(false)
	}
}

// end tells each item how it has fared.
func (c *consignment) end(passed bool) {
	c.s.Cross(c.job, c.records, func(beyond [][]quorum.Replica) {
		for i, item := range c.items {
			w := c.write(i)
			w.Beyond, w.Outnumbered = beyond[i], !passed
			item.Consigned(&c.tallies[i], w)
		}
	})
}

// pass has each of targets tried once.
func (c *consignment) pass(targets []wire.Target, done func()) {
	parts, balance := (len(targets)+wire.MaxDelegated-1)/wire.MaxDelegated, 0
	pass := env.Countdown{Then: func() {
		switch {
		case c.direct:
			c.tries = quorum.EnoughTries
		case c.rounds == 1:
			c.tries += min(balance, firstTries)
		default:
			c.tries += min(balance, 1)
		}
		done()
	}}
	for part := range slices.Chunk(targets, (len(targets)+parts-1)/parts) {
		tried := pass.Add()
		c.delegate(part, func(answered bool) {
			if answered {
				balance++
			} else {
				balance--
			}
			tried()
		})
	}
	pass.Start()
}

// delegate has one more delegate try some members.
func (c *consignment) delegate(targets []wire.Target, done func(answered bool)) {
	m := &wire.Delegate{Wait: min(2*c.patience(), rpc.ReplyWait), To: targets, Copies: c.packer.Copies}
	if c.direct {
		c.s.Delegate.Store(c.job, m, 0, func(receipts []wire.LotReceipt) {
			c.take(targets, receipts)
			done(true)
		})
		return
	}
	panel := c.district.delegates
	isUsed := func(member wire.Contact) bool { return slices.Contains(c.used, member) }
	unused := slices.DeleteFunc(slices.Clone(panel.members), isUsed)
	if len(unused) == 0 {
		done(false)
		return
	}
	delegate, isFirst := unused[c.s.env.Rand.IntN(len(unused))], c.rounds == 1
	c.used = append(c.used, delegate)
	c.ask(delegate, m, m.Wait+2*c.patience(), func(reply *wire.Packet) {
		delegated, answered := rpc.BodyOf[*wire.Delegated](reply)
		fruitful := answered && c.take(targets, delegated.Receipts) > 0
		if fruitful || isFirst || !answered {
			panel.judge(delegate, fruitful)
		}
		done(answered)
	})
}

// ask calls done with a delegate's reply, or nil.
func (c *consignment) ask(delegate wire.Contact, m wire.Request, wait time.Duration, done func(*wire.Packet)) {
	var try func(left int)
	try = func(left int) {
		c.s.Finder.Endpoint.Call(c.job, delegate, m, wait, func(reply *wire.Packet) {
			refusal, refused := rpc.BodyOf[*wire.Refusal](reply)
			if refused && refusal.Reason == wire.Busy && left > 0 {
				c.s.env.After(c.s.env.Jitter(busyPause), func() { try(left - 1) })
				return
			}
			done(reply)
		})
	}
	try(busyTries)
}

// take enters the receipts that are good into the tallies, and returns how many those are.
func (c *consignment) take(targets []wire.Target, receipts []wire.LotReceipt) (good int) {
	e := c.s.env
	for _, target := range targets {
		isIts := func(r wire.LotReceipt) bool { return wire.PrefixOf(r.Signer.Position) == target.Prefix }
		at, records := slices.IndexFunc(receipts, isIts), wire.Pick(target, c.records)
		if at < 0 || len(receipts[at].Verdicts) != len(records) {
			continue
		}
		r := receipts[at]
		lot := record.LotOf(records, r.Verdicts)
		if e.Verify(r.Signer.Key, record.LotReceipt(e.Network, lot), r.Signature) && e.HasWorked(r.Signer) {
			c.enter(target, r.Verdicts, &record.Receipt{Peer: r.Signer.Key, Signature: r.Signature, Lot: lot})
			good++
		}
	}
	return good
}

func (c *consignment) enter(signer wire.Target, verdicts []byte, receipt *record.Receipt) {
	for i := range c.tallies {
		if signer.Records>>i&1 == 0 {
			continue
		}
		t := &c.tallies[i]
		at := slices.Index(t.home, signer.Prefix)
		if !t.verdicts[at].Held() {
			t.verdicts[at], t.receipts[at] = wire.Verdict(verdicts[0]), receipt
		}
		verdicts = verdicts[1:]
	}
}
