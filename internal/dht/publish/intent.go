package publish

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/record"
)

// An Intent is what the user wants said under a key.
type Intent struct {
	Key record.Key
	// Label is the caller's name for the key, which is only kept for it.
	Label []byte
	// Addresses are binary multiaddrs. An unspecified IP address in one stands
	// for the peer's public one, and none at all for the peer's own address.
	Addresses [][]byte
	Lifetime  time.Duration
	// Renew keeps the record alive until it is withdrawn.
	Renew bool
	// Withdraw ends the record, with all leases. The other fields do not matter then.
	Withdraw bool
}

// Check returns why in cannot be published on a network with the given longest lifetime.
func (in Intent) Check(maxLifetime time.Duration) error {
	switch {
	case in.Key.Kind != record.Provider && in.Key.Kind != record.Pointer:
		return errors.New("only provider records and pointers can be published")
	case !in.Withdraw && (in.Lifetime < time.Second || in.Lifetime > maxLifetime):
		return fmt.Errorf("a lifetime must be between 1s and %v", maxLifetime)
	}
	return record.Draft{Addresses: in.Addresses}.Check()
}

// Once reports whether in is an offer that is not renewed.
func (in Intent) Once() bool { return !in.Renew && !in.Withdraw }

// word returns in as the ledger has it.
func (in Intent) word() (record.Writer, []ledger.Offer) {
	if in.Withdraw {
		return record.Everyone, nil
	}
	return record.User, []ledger.Offer{{Addresses: in.Addresses, Lifetime: in.Lifetime, Renew: in.Renew}}
}

// isSaidIn reports whether saying in again would change nothing. A word from the disk will not do, since that may be an
// old one. Nor will an offer for once, since each asks for a whole lifetime.
func (in Intent) isSaidIn(row *ledger.Row) bool {
	writer, offers := in.word()
	w := row.Word(writer)
	if in.Withdraw {
		return w.Fresh() && len(row.Words) == 1
	}
	return w.Fresh() && in.Renew && slices.EqualFunc(w.Offers, offers, ledger.Offer.SameAs)
}

// Owned is what the peer says under a key, and how far that has come.
type Owned struct {
	// Intent has the addresses of any leases after the user's own.
	Intent
	// Own is the user's own part of that, if there is one. If it is for once, its Lifetime is what is left of it.
	// Leased says that a program has a part.
	Own    *Intent
	Leased bool
	// ForVisitors says that a public tracker's visitors are all who do.
	ForVisitors bool
	// Record is zero until a version has been signed.
	Record record.Record
	// Saved says that holders have signed for that version, that it says what it should, and that it is live or a
	// withdrawal. After a start it is false until holders have shown that they have no later one.
	Saved bool
	// Ends is when the last offer runs out, or zero if one is renewed or has yet to begin.
	Ends time.Time
	// Owed says that a call has changed something, and that no version with that has reached its holders.
	Owed bool
	// Attacked and Err are as in the Outcome of its last publish.
	Attacked bool
	Err      error
}

// At returns o as it is at a later time, if nothing has been published meanwhile.
func (o Owned) At(now time.Time) Owned {
	if !o.Withdraw && !o.Record.IsZero() && !o.Record.Live(now) {
		o.Saved = false
		if errors.Is(o.Err, ErrFewHolders) {
			o.Err = nil
		}
	}
	return o
}

// Stands reports whether o says that the peer provides something, now or soon.
func (o Owned) Stands(now time.Time) bool {
	return !o.Withdraw && (o.Ends.IsZero() || now.Before(o.Ends))
}

func (e *entry) view(s ledger.Setting) Owned {
	o := Owned{
		Intent: Intent{Key: e.key, Label: e.Label, Withdraw: true}, Record: e.Version,
		Saved: e.isSaved(s.Now), Owed: e.Owed, Attacked: e.attacked, Err: e.err,
	}
	endless := false
	add := func(offer ledger.Offer) {
		o.Withdraw, o.Renew = false, o.Renew || offer.Renew
		o.Addresses = slices.Concat(o.Addresses, offer.Addresses)
		endless = endless || offer.Renew || offer.Until == 0
		if until := time.UnixMilli(offer.Until); until.After(o.Ends) {
			o.Ends = until
		}
		if o.Lifetime == 0 {
			o.Lifetime = offer.Lifetime
		}
	}
	for writer, offer := range e.Offers(s) {
		o.ForVisitors = writer == record.Visitors && (o.Withdraw || o.ForVisitors)
		add(offer)
		if writer != record.User {
			o.Leased = true
			continue
		}
		o.Own = &Intent{Addresses: offer.Addresses, Lifetime: offer.Lifetime, Renew: offer.Renew}
		if !offer.Renew && offer.Until != 0 {
			o.Own.Lifetime = min(max(time.UnixMilli(offer.Until).Sub(s.Now), time.Second), offer.Lifetime)
		}
	}
	if users := e.Word(record.User).Offers; o.Withdraw && len(users) > 0 {
		add(users[0]) // It has run out, which is no withdrawal.
	}
	if endless {
		o.Ends = time.Time{}
	}
	o = o.At(s.Now)
	switch {
	case e.twins:
		o.Err = ErrTwin
	case e.IsSetAside():
		o.Saved, o.Err = false, ErrMissing
	}
	if e.unsigned {
		o.Record = record.Record{}
	}
	return o
}
