package lease

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/driver"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/record"
)

// diskWait is how long a caller waits for a write.
const diskWait = 10 * time.Second

var errSlowDisk = fmt.Errorf("%w: the leases have not been written in %v", lanternway.ErrDisk, diskWait)

// Node is what a Table needs of a [lanternway.Node].
type Node interface {
	Ledger() driver.Ledger
	Key() lanternway.PeerKey
}

// A Table is a node's leases. It is safe for concurrent use. Once the node has stopped, it has none.
type Table struct {
	// MaxKeys is how many keys may have leases through each door. Tests may change it before they use the table.
	MaxKeys map[Door]int

	keeper driver.Ledger
	census census
	// round counts those of EndSilent.
	round atomic.Int32
	// heard has the clients that have asked for a long lease since the start.
	heard sync.Map
	// ends has the places of the latest stops. It is used only within use.
	ends recent.Map[holder, uint64]
}

// Of returns node's leases.
func Of(node Node) *Table {
	return &Table{
		MaxKeys: map[Door]int{Tracker: MaxTorrents, Router: MaxPins}, keeper: node.Ledger(),
		ends: recent.New[holder, uint64](maxEnds),
	}
}

// Open is like Of, and first moves those of an earlier release into the ledger, from the file at path.
func Open(node Node, path string) (*Table, error) {
	t := Of(node)
	return t, t.migrate(node.Key(), path)
}

func (t *Table) use(f func(b ledger.Book, now time.Time)) {
	_ = t.keeper.Use(func(b ledger.Book) { f(b, b.Setting().Now) })
}

// Hold starts or extends a lease, and returns how long the client has held it. It fails only with [ErrFull],
// [ErrCrowded] or [ErrOvertaken]. Call Sync before telling the client. Nobody need wait for the Outcome.
func (t *Table) Hold(key lanternway.Key, l Lease) (outcome *Outcome, age time.Duration, err error) {
	return t.hold(key, l, func(b ledger.Book) bool { return !t.isOvertaken(b, key, l) })
}

// hold is Hold for a lease that is still the latest word of its program's.
func (t *Table) hold(
	key lanternway.Key, l Lease, isLatest func(ledger.Book) bool,
) (outcome *Outcome, age time.Duration, err error) {
	l.Addresses = ByUse(l.Addresses)
	outcome = &Outcome{table: t, key: recordKey(key), lease: l}
	t.use(func(b ledger.Book, now time.Time) {
		row, writer := b.Row(recordKey(key)), l.Door.writer()
		if !isLatest(b) {
			err = ErrOvertaken
			return
		}
		if err = t.checkRoom(b, row, l.Door); err != nil {
			return
		}
		leases, held := leasesIn(row, l.Door), Held{Lease: l, Key: key, Since: now, Until: b.Setting().EndOf(l.Lifetime)}
		held.round = t.round.Load()
		if at := slices.IndexFunc(leases, isClient(l.Client)); at >= 0 && leases[at].Until.After(now) {
			old := leases[at]
			old.Key = key // A row that is known only from a record has no label.
			if slices.Contains(l.Kept, old.Source) && sameAddresses(old.Addresses, l.Addresses) {
				held.Source = old.Source
			}
			age = max(now.Sub(old.Since), 0).Truncate(time.Millisecond)
			// A word from before the start will not do, since the user may have withdrawn the key after a backup.
			// That is too dear for a library, where the announce after the node has learned of it brings the key back.
			trusted := row.Word(writer).Fresh() || l.isLong()
			if old.willDo(held) && trusted {
				remember(row, old.Lease, memo{old.Standing, held.round, max(old.Place, l.Place)})
				if b.Settled(recordKey(key)) {
					outcome = nil
				}
				isNews := old.At != l.At || old.Program != l.Program || old.Public != l.Public || old.Mute != l.Mute
				isNews = isNews || old.OnLoopback != l.OnLoopback
				if isNews || old.stopped != 0 || old.quiet != 0 {
					amend(b, old, func(h *Held) {
						h.At, h.Program, h.Public, h.Mute, h.stopped, h.quiet = l.At, l.Program, l.Public, l.Mute, 0, 0
						h.OnLoopback = l.OnLoopback
					})
				}
				return
			}
			held = old.extendedBy(held)
		} else if limit := l.Door.maxClients(); len(running(leases, now)) >= limit {
			err = fmt.Errorf("%w: a node publishes it for at most %d of this kind", ErrCrowded, limit)
			return
		}
		err = say(b, key, l.Door, func(leases []Held) []Held { return with(leases, held) })
	})
	if err != nil {
		return nil, 0, err
	}
	t.census.note(l.Source)
	if l.isLong() {
		t.heard.Store(l.Client, true)
	}
	return outcome, age, nil
}

// checkRoom fails if a lease in row would be one key too many for a door.
func (t *Table) checkRoom(b ledger.Book, row *ledger.Row, d Door) error {
	most, isLimited := t.MaxKeys[d]
	if isLimited && !row.Leases(d.writer(), b.Setting().Now) && b.LeasedKeys(d.writer()) >= most {
		return fmt.Errorf("%w: a node publishes at most %d for this kind of program", ErrFull, t.MaxKeys[d])
	}
	return nil
}

// willDo reports whether h can stand in place of next.
func (h Held) willDo(next Held) bool {
	return next.Slack > 0 && h.same(next.Lease) && h.Carried == 0 && h.Until.After(next.Until.Add(-next.Slack))
}

func (h Held) extendedBy(next Held) Held {
	next.Since, next.Standing, next.Place = h.Since, h.Standing, max(h.Place, next.Place)
	next.Unanswered, next.Shaken = h.Unanswered, h.Shaken || next.Shaken
	if h.Lifetime == next.Lifetime && h.heard().After(next.heard()) {
		next.Until = h.Until // The clock may be slow. If it is right, the ledger sees to that.
	}
	return next
}

// with returns leases with h in the place of its client's, or else added. Readers of the router may ask for only a few
// providers, and the earlier ones may be this program's earlier runs, so there it comes first.
func with(leases []Held, h Held) []Held {
	if at := slices.IndexFunc(leases, isClient(h.Client)); at >= 0 {
		leases[at] = h
		return leases
	}
	if h.Door == Router {
		isGone := func(other Held) bool { return slices.Contains(h.Gone, other.Client) }
		gone := slices.DeleteFunc(slices.Clone(leases), func(other Held) bool { return !isGone(other) })
		return slices.Concat([]Held{h}, slices.DeleteFunc(leases, isGone), gone)
	}
	return append(leases, h)
}

func byHeard(a, b Held) int { return a.heard().Compare(b.heard()) }

// say gives a door's new word under key.
func say(b ledger.Book, key lanternway.Key, d Door, change func([]Held) []Held) error {
	return asFull(b.Change(recordKey(key), func(row *ledger.Row, date ledger.Date) {
		row.Label = key.Multihash()
		leases := leasesIn(row, d)
		if date.Agreed {
			leases = running(leases, b.Setting().Now)
		}
		row.Say(d.writer(), offersOf(change(leases)), date)
	}))
}

// amend changes what only the disk has of a lease, which takes no publish.
func amend(b ledger.Book, h Held, change func(*Held)) {
	_ = b.Change(recordKey(h.Key), func(row *ledger.Row, _ ledger.Date) { // The row is there.
		leases := leasesIn(row, h.Door)
		change(&leases[slices.IndexFunc(leases, isClient(h.Client))])
		row.Amend(h.Door.writer(), offersOf(leases))
	})
}

func asFull(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return nil
}

func running(leases []Held, now time.Time) []Held {
	return slices.DeleteFunc(leases, func(h Held) bool { return !h.Until.After(now) })
}

func remember(row *ledger.Row, l Lease, m memo) {
	offers := row.Word(l.Door.writer()).Offers
	if at := slices.IndexFunc(offers, func(o ledger.Offer) bool { return o.Client == l.Client }); at >= 0 {
		offers[at].Memo, offers[at].Earlier = m, false
	}
}

// Fits fails if key's record can have none of l's addresses: with [ErrLeftOut] if other claims leave no
// room, or because the node lacks their IP version. It is held all the same, and is published once that changes.
func (t *Table) Fits(key lanternway.Key, l Lease) (err error) {
	addresses := binaryOf(l.Addresses)
	t.use(func(b ledger.Book, now time.Time) {
		row, s := b.Row(recordKey(key)), b.Setting()
		isIts := func(o ledger.Offer) bool { return o.Client == l.Client && o.Live(now) }
		if !slices.ContainsFunc(row.Word(l.Door.writer()).Offers, isIts) || s.PermitOf(l.Source) != ledger.Permitted {
			return
		}
		var kept [][]byte
		for _, c := range row.Claims(s) {
			for _, a := range c.Addresses {
				if slices.ContainsFunc(addresses, func(own []byte) bool { return bytes.Equal(a, own) }) {
					kept = append(kept, a)
				}
			}
		}
		switch {
		case len(kept) == 0:
			err = ErrLeftOut
		case s.IPs != record.IPs{} && len(s.IPs.Fill(kept)) == 0:
			err = errNoAddress
		}
	})
	return err
}

// Sync returns once all that has been said to t is on disk, or fails with [lanternway.ErrDisk].
// The node then keeps trying.
func (t *Table) Sync(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, diskWait, errSlowDisk)
	defer cancel()
	if err := t.keeper.Sync(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// On returns the leases on key through a door that have not run out, first the one that was heard from longest ago.
func (t *Table) On(key lanternway.Key, d Door) (leases []Held) {
	t.use(func(b ledger.Book, now time.Time) { leases = running(leasesIn(b.Row(recordKey(key)), d), now) })
	for i := range leases {
		leases[i].Key = key // A row that is known only from a record has no label.
	}
	slices.SortStableFunc(leases, byHeard)
	return leases
}

// IsFresh reports whether any program has spoken of key through a door since the node started.
func (t *Table) IsFresh(key lanternway.Key, d Door) (fresh bool) {
	t.use(func(b ledger.Book, _ time.Time) { fresh = b.Row(recordKey(key)).Word(d.writer()).Fresh() })
	return fresh
}

// Note sets the standing of h, if it is still held.
func (t *Table) Note(h Held, s Standing) {
	t.use(func(b ledger.Book, _ time.Time) {
		row := b.Row(recordKey(h.Key))
		leases := leasesIn(row, h.Door)
		if at := slices.IndexFunc(leases, isClient(h.Client)); at >= 0 {
			remember(row, h.Lease, memo{s, leases[at].round, leases[at].Place})
		}
	})
}

// Permit has the leases of a source published while every public IP address of the node is among ips. At other times,
// and until the first word on a source after a start, they are undecided: neither published anew nor withdrawn.
func (t *Table) Permit(source string, ips []netip.Addr) {
	// An address that no node has keeps a permit without any from being a suspension.
	ips = append(slices.Clone(ips), netip.Addr{})
	t.use(func(b ledger.Book, _ time.Time) { b.Permit(source, ips) })
}

// Suspend withdraws the leases of a source from their records. They are kept, and a later Permit brings them back.
func (t *Table) Suspend(source string) {
	t.use(func(b ledger.Book, _ time.Time) { b.Permit(source, nil) })
}

// An Outcome is how the publish of a lease ends. It is nil for one that needed none.
type Outcome struct {
	table *Table
	key   record.Key
	lease Lease
	// name is the IPNS record that was given, if key is a name's.
	name string
}

// undecidedGap is the time between two looks at a lease whose source has yet to be decided on.
const undecidedGap = 200 * time.Millisecond

// Wait returns nil once the record is saved, or why the first try failed.
func (o *Outcome) Wait(ctx context.Context) error {
	if o == nil {
		return nil
	}
	for {
		err := o.table.keeper.Await(ctx, o.key)
		if newer := o.superseded(); newer != nil {
			return newer
		}
		held, permit := o.state()
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case !held && !errors.Is(err, lanternway.ErrClosed):
			return errEnded
		case permit == ledger.Suspended:
			return ErrSuspended
		case permit == ledger.Permitted:
			return err
		}
		select {
		case <-ctx.Done():
		case <-time.After(undecidedGap):
		}
	}
}

func (o *Outcome) state() (held bool, permit ledger.Permit) {
	permit = ledger.Permitted
	o.table.use(func(b ledger.Book, _ time.Time) {
		leases := leasesIn(b.Row(o.key), o.lease.Door)
		if offers := b.Row(o.key).Word(record.Router).Offers; o.key.Kind == record.Name && len(offers) > 0 {
			leases = []Held{{Lease: Lease{Source: offers[0].Source}}}
		}
		if at := slices.IndexFunc(leases, isClient(o.lease.Client)); at >= 0 {
			held, permit = true, b.Setting().PermitOf(leases[at].Source)
		}
	})
	return held, permit
}
