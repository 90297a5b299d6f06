package peer

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/limit"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// An Intent is what an owner wants said under a key. The peer signs versions
// of it for as long as it stands.
type Intent struct {
	Key record.Key `json:"-"`
	// Label is the caller's name for the key, kept for Owned.
	Label []byte `json:"label,omitempty"`
	// Addresses are binary multiaddrs. An unspecified IP address in one stands
	// for the peer's public one, and none at all for the peer's own address.
	Addresses [][]byte      `json:"addresses,omitempty"`
	Lifetime  time.Duration `json:"lifetime,omitempty"`
	// Renew keeps the record alive until it is withdrawn.
	Renew bool `json:"renew,omitempty"`
	// Withdraw ends the record. The other fields do not matter then.
	Withdraw bool `json:"withdraw,omitempty"`
}

// Owned is an intent and the state of its last version.
type Owned struct {
	Intent
	// Record is zero until a version has been signed.
	Record record.Record
	Saved  bool
	// Attacked is as in the Result of its last publish.
	Attacked bool
}

const (
	// renewals is how many of its own records a peer renews at once.
	renewals = 8
	// A renewal that failed is tried again at intervals that double between these.
	minRenewal, maxRenewal = time.Second, 5 * time.Minute
)

// owned is everything that this peer publishes.
type owned struct {
	byKey    map[record.Key]*own
	due      []*own // for renewal, in order
	renewing int
	// located is the last walk, while renewals are waiting that may reuse it.
	located location
	// climbed is run up by writes up the ladder.
	climbed limit.Debt
}

type own struct {
	Intent
	// record is the last version that the peer signed, for a call made at signed.
	// newest is the same, unless a holder has shown one that the peer forgot.
	record, newest  record.Record
	signed          time.Time
	saved, attacked bool
	// latest is the last publish, while it lasts, and waiting are those that wait
	// for a walk.
	latest  *publishing
	waiting []*publishing
	timer   timer
	backoff time.Duration
	// isDue and unspread say that it is in the queues of those names.
	isDue, unspread bool
}

// Owned yields what the peer publishes, in order of key.
func (p *Peer) Owned() iter.Seq[Owned] {
	return func(yield func(Owned) bool) {
		for _, o := range p.owned.sorted() {
			if !yield(Owned{o.Intent, o.record, o.saved, o.attacked}) {
				return
			}
		}
	}
}

func (p *Peer) checkIntent(in Intent) error {
	switch {
	case in.Key.Kind != record.Provider:
		return errors.New("only provider records can be published")
	case !in.Withdraw && (in.Lifetime < time.Second || in.Lifetime > p.rules.MaxLifetime):
		return fmt.Errorf("a lifetime must be between 1s and %v", p.rules.MaxLifetime)
	}
	return record.Draft{Addresses: in.Addresses}.Check()
}

// draft returns the version of in that follows earlier, which may be zero.
func (p *Peer) draft(in Intent, earlier record.Record) record.Draft {
	d := record.Draft{Key: in.Key, Owner: p.self.Key, Seq: record.SeqAt(p.now), Withdrawn: in.Withdraw, Expires: p.now}
	if !in.Withdraw {
		d.Expires, d.Addresses = p.now.Add(in.Lifetime), p.fill(in.Addresses)
	}
	d.Keep = d.Expires
	if !earlier.IsZero() {
		d.Seq = max(d.Seq, earlier.Seq()+1)
		d.Keep = slices.MaxFunc([]time.Time{d.Keep, earlier.Keep()}, time.Time.Compare)
	}
	return d
}

func (p *Peer) ownedUnder(key record.Key) *own {
	o := p.owned.byKey[key]
	if o == nil {
		if p.owned.byKey == nil {
			p.owned.byKey = map[record.Key]*own{}
		}
		o = &own{Intent: Intent{Key: key}}
		o.timer.fire = func() { p.fallDue(o) }
		p.owned.byKey[key] = o
	}
	return o
}

// schedule sets when o next needs attention: at retry if it is not saved and
// should be, halfway through its life if it renews, or else to be forgotten.
func (p *Peer) schedule(o *own, retry time.Time) {
	at := retry
	switch {
	case o.record.IsZero():
	case !o.standing(p.now):
		at = o.record.Keep().Add(network.Skew)
	case o.saved:
		at = o.record.Expires().Add(-o.Lifetime/3 - p.jitter(o.Lifetime/6))
	}
	p.timers.set(&o.timer, at)
}

// standing reports whether o calls for another version, now or later.
func (o *own) standing(now time.Time) bool {
	if o.Withdraw {
		return !o.saved && !o.record.IsZero() && now.Before(o.record.Keep())
	}
	return o.Renew
}

func (p *Peer) fallDue(o *own) {
	switch {
	case !o.standing(p.now):
		delete(p.owned.byKey, o.Key)
		p.write(Entry{Shelf: ShelfOwned, Key: o.entry().Key})
	case !o.isDue:
		o.isDue, p.owned.due = true, append(p.owned.due, o)
		p.renewNext()
	}
}

// renewNext paces renewals, so that a peer with many does not send all at once.
func (p *Peer) renewNext() {
	for len(p.owned.due) > 0 && p.owned.renewing < renewals {
		o := p.owned.due[0]
		o.isDue, p.owned.due = false, p.owned.due[1:]
		if o.latest != nil || o.timer.running() {
			continue // It was published afresh while it waited.
		}
		p.owned.renewing++
		p.publish(p.newCall(wire.ForRenewal, PublishTime, func(Result) {
			p.owned.renewing--
			p.after(0, p.renewNext)
		}), o, o.Intent)
	}
	if len(p.owned.due) == 0 {
		p.owned.due, p.owned.located = nil, location{}
	}
}

// renewAddresses publishes the peer's address record, and every other record
// that names the peer's address, now that it is known or has changed.
func (p *Peer) renewAddresses() {
	self := p.ownedUnder(record.AddressOf(p.self.Key))
	self.Lifetime, self.Renew = min(p.rules.MaxLifetime, 24*time.Hour), true
	for _, o := range p.owned.sorted() {
		switch {
		case !o.Renew || o.Withdraw || !p.outOfDate(o):
		case o.latest == nil:
			p.timers.set(&o.timer, p.now)
		default:
			p.standing.unannounced = true // It may be signed already, so it is looked at again.
		}
	}
}

func (p *Peer) outOfDate(o *own) bool {
	return o.record.IsZero() || !slices.EqualFunc(o.record.Addresses(), p.fill(o.Addresses), bytes.Equal)
}

func (ow *owned) sorted() []*own {
	return slices.SortedFunc(maps.Values(ow.byKey), func(a, b *own) int {
		return cmp.Or(cmp.Compare(a.Key.Kind, b.Key.Kind), bytes.Compare(a.Key.Hash[:], b.Key.Hash[:]))
	})
}

// ownOnDisk is JSON because an operator may one day want to rescue the list.
type ownOnDisk struct {
	Intent
	Record []byte `json:"record,omitempty"`
	Saved  bool   `json:"saved,omitempty"`
}

func (o *own) entry() Entry {
	value, _ := json.Marshal(ownOnDisk{o.Intent, []byte(o.record.Signed()), o.saved}) // Plain data cannot fail.
	return Entry{ShelfOwned, string(o.Key.Append(nil)), string(value)}
}

func (p *Peer) restoreOwned(e Entry) (err error) {
	if len(e.Key) != record.KeySize {
		return errShort
	}
	var disk ownOnDisk
	if err := json.Unmarshal([]byte(e.Value), &disk); err != nil {
		return err
	}
	owned := Owned{Intent: disk.Intent, Saved: disk.Saved}
	owned.Key = record.KeyFrom([record.KeySize]byte([]byte(e.Key)))
	if len(disk.Record) > 0 {
		if owned.Record, err = record.Parse(string(disk.Record)); err != nil {
			return err
		}
	}
	p.adopt(owned)
	return nil
}

func (p *Peer) adopt(owned Owned) {
	o := p.ownedUnder(owned.Key)
	o.Intent, o.record, o.newest, o.saved = owned.Intent, owned.Record, owned.Record, owned.Saved
	p.schedule(o, p.now)
}
