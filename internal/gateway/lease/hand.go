package lease

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/record"
)

// entrustedAtOnce is how many keys with leases are handed to the node together, to share its writes.
const entrustedAtOnce = 64

// Provide is [lanternway.Node.Provide] for the user. It takes the place of the user's earlier offer, and of no lease.
func (t *Table) Provide(ctx context.Context, key lanternway.Key, offer lanternway.Offer) (s lanternway.Saved, err error) {
	err = t.byHand(ctx, []lanternway.Key{key}, &offer, false, func(ctx context.Context, _ []lanternway.Key, offer *lanternway.Offer) (err error) {
		s, err = t.node.Provide(ctx, key, *offer)
		return err
	})
	return s, err
}

// Withdraw is [lanternway.Node.Withdraw] for the user. It ends every claim that has been made on key.
func (t *Table) Withdraw(ctx context.Context, key lanternway.Key) (s lanternway.Saved, err error) {
	err = t.byHand(ctx, []lanternway.Key{key}, nil, false, func(ctx context.Context, _ []lanternway.Key, _ *lanternway.Offer) (err error) {
		s, err = t.node.Withdraw(ctx, key)
		return err
	})
	return s, err
}

// ProvideAll is to Provide as [lanternway.Node.ProvideAll] is.
func (t *Table) ProvideAll(ctx context.Context, keys []lanternway.Key, offer lanternway.Offer) error {
	return t.byHand(ctx, keys, &offer, true, func(ctx context.Context, keys []lanternway.Key, offer *lanternway.Offer) error {
		return t.node.ProvideAll(ctx, keys, *offer)
	})
}

// WithdrawAll is to Withdraw as [lanternway.Node.WithdrawAll] is.
func (t *Table) WithdrawAll(ctx context.Context, keys []lanternway.Key) error {
	return t.byHand(ctx, keys, nil, true, func(ctx context.Context, keys []lanternway.Key, _ *lanternway.Offer) error {
		return t.node.WithdrawAll(ctx, keys)
	})
}

// A turn is the part of a call by hand that is about a key which the table has taken.
type turn struct {
	*entry
	call int
	// alone says that no other call by hand was in progress under the key when this one began.
	alone bool
	offer *lanternway.Offer
	err   error
}

// byHand has say tell the node of an offer by hand, or of a withdrawal if that is nil. Under a key that the table has taken,
// it first writes the claim down, and tells the node what follows from all claims. Other keys are the node's own business.
func (t *Table) byHand(ctx context.Context, keys []lanternway.Key, offer *lanternway.Offer, entrust bool,
	say func(context.Context, []lanternway.Key, *lanternway.Offer) error) error {
	if err := t.check(keys, offer); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	// The node would not notice, since the record has the leases' addresses too.
	leased := slices.ContainsFunc(keys, func(key lanternway.Key) bool { return t.entries[key] != nil })
	if leased && offer != nil && unfillable(offer.Addresses, t.node.Status().Addresses) {
		return errNoAddress
	}
	plain, turns, change := t.begin(keys, offer == nil)
	defer t.end(keys)
	if len(turns) == 0 && change <= t.file.durable {
		t.mu.Unlock()
		defer t.mu.Lock()
		return say(ctx, keys, offer)
	}

	// As with any publish, it goes on if the caller leaves. Every step has a deadline of its own.
	ctx = context.WithoutCancel(ctx)
	now, public := t.now(), t.node.Status().Addresses
	claim := t.claimOf(offer, now, entrust)
	// An offer for once only takes the place of the earlier one when it is saved, and not before.
	onTrial := offer != nil && offer.Once && !entrust
	for _, u := range turns {
		if !onTrial {
			u.Hand, u.handCall = claim, u.call
		}
		u.offer, u.Asked, u.resumed = t.merge(claim, u.Leases, now, public), now, false
		t.unsend(u.entry, u.offer, public)
		t.promise(u.entry)
		change = u.change
	}
	if err := t.flush(ctx, change); err != nil {
		return err
	}

	t.mu.Unlock()
	var err error
	if offer == nil {
		err = say(ctx, keys, nil)
	} else if len(plain) > 0 {
		err = say(ctx, plain, offer)
	}
	var group errgroup.Group
	group.SetLimit(entrustedAtOnce)
	for _, u := range turns {
		if u.err = err; err == nil && offer != nil {
			group.Go(func() error {
				u.err = say(ctx, []lanternway.Key{u.key}, u.offer)
				return u.err
			})
		}
	}
	err = cmp.Or(err, group.Wait())
	t.mu.Lock()

	for _, u := range turns {
		if onTrial && u.call > u.handCall && (u.err == nil || errors.Is(u.err, lanternway.ErrFewHolders)) {
			u.Hand, u.handCall = claim, u.call
			t.promise(u.entry)
			change = u.change
		}
		// Of calls that overlap, the node may have heard either last. It is then told again what stands.
		if !u.alone || u.calls != u.call {
			t.publish(u.entry)
		} else if t.settle(u.entry, u.offer, now, public, u.err); u.Sent != nil {
			u.Sent.Entrusted = entrust
		}
	}
	t.writeSoon()
	return cmp.Or(t.flush(ctx, change), err)
}

// check refuses what the node would, before anything has changed.
func (t *Table) check(keys []lanternway.Key, offer *lanternway.Offer) error {
	if slices.Contains(keys, lanternway.Key{}) {
		return fmt.Errorf("%w: the key is empty", lanternway.ErrInvalid)
	}
	if offer == nil {
		return nil
	}
	if offer.Lifetime != 0 && (offer.Lifetime < time.Second || offer.Lifetime > t.maxLifetime) {
		return fmt.Errorf("%w: a lifetime must be between 1s and %v", lanternway.ErrInvalid, t.maxLifetime)
	}
	var draft record.Draft
	for _, a := range offer.Addresses {
		draft.Addresses = append(draft.Addresses, a.Bytes())
	}
	if err := draft.Check(); err != nil {
		return fmt.Errorf("%w: %w", lanternway.ErrInvalid, err)
	}
	return nil
}

func (t *Table) claimOf(offer *lanternway.Offer, now time.Time, entrust bool) *hand {
	if offer == nil {
		return nil
	}
	h := &hand{Addresses: offer.Addresses, Lifetime: cmp.Or(offer.Lifetime, min(lanternway.DefaultLifetime, t.maxLifetime))}
	if offer.Once {
		h.Until, h.Owed = now.Add(h.Lifetime), entrust
	}
	return h
}

// begin keeps the workers off keys until end, and waits for those that are at one to let go. Whatever they have said
// to the node then comes before the call by hand. For a withdrawal it ends all claims. It returns the last change that must
// be on disk first, or a restart would find claims that are older than the call, and put them in its place.
func (t *Table) begin(keys []lanternway.Key, withdraw bool) (plain []lanternway.Key, turns []*turn, change int) {
	var busy []chan struct{}
	for _, key := range keys {
		t.inHand[key]++
		if e := t.entries[key]; e != nil {
			if t.dequeue(e); e.busy != nil {
				e.interrupt()
				busy = append(busy, e.busy)
			}
		}
	}
	if len(busy) > 0 {
		t.mu.Unlock()
		for _, ended := range busy {
			<-ended
		}
		t.mu.Lock()
	}
	for _, key := range keys {
		e := t.entries[key]
		if e != nil {
			if t.heed(e); withdraw {
				t.clear(e)
				e.next = nil
			}
			change = max(change, e.change)
		}
		if e != nil && e.Taken {
			e.calls++
			turns = append(turns, &turn{entry: e, call: e.calls, alone: t.inHand[key] == 1})
			continue
		}
		if plain = append(plain, key); e != nil && len(e.Leases) == 0 {
			t.forget(e)
		}
		change = max(change, t.file.ends[key])
	}
	return plain, turns, change
}

func (t *Table) end(keys []lanternway.Key) {
	for _, key := range keys {
		if t.inHand[key]--; t.inHand[key] == 0 {
			delete(t.inHand, key)
		}
		if e := t.entries[key]; e != nil {
			t.enqueue(e)
		}
	}
}
