package lease

import (
	"cmp"
	"fmt"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/ipns"
	"github.com/lanternway/lanternway/internal/record"
)

// longestName bounds the lease of an IPNS record, which may be valid for longer than a record can say.
const longestName = 10 * 365 * 24 * time.Hour

// FitName returns an IPNS record in a form that fits in a record, or says why there is none.
func FitName(name identity.Key, encoded string) (string, error) {
	version, err := ipns.Read(name, encoded, identity.Verify)
	if err != nil {
		return "", fmt.Errorf("%w: %w", lanternway.ErrInvalid, err)
	}
	if len(encoded) > record.MaxValue {
		encoded = version.Compact()
	}
	if len(encoded) > record.MaxValue {
		return "", fmt.Errorf("%w: the signed part of an IPNS record may have %d bytes, and this one has %d",
			lanternway.ErrInvalid, record.MaxValue, len(encoded))
	}
	return encoded, nil
}

// HoldName has an IPNS record from [FitName] published until it expires, in place of an older one. It is a lease
// through the router, whose row has no label. It fails with [ErrFull] or [lanternway.ErrSuperseded], and is otherwise
// like Hold.
func (t *Table) HoldName(name identity.Key, encoded, source string) (outcome *Outcome, err error) {
	key, version := record.NameOf(name), ipns.Reread(name, encoded)
	t.use(func(b ledger.Book, now time.Time) {
		row := b.Row(key)
		if err = cmp.Or(checkHeld(row, name, encoded, now), t.checkRoom(b, row, Router)); err != nil {
			return
		}
		offer := ledger.Offer{
			Addresses: record.Pieces(encoded), Lifetime: min(max(version.Expires.Sub(now), time.Second), longestName),
			Until: min(version.Expires.UnixMilli(), now.Add(longestName).UnixMilli()), Source: source,
		}
		err = asFull(b.Change(key, func(row *ledger.Row, date ledger.Date) { row.SayName(name, offer, date) }))
	})
	if err != nil {
		return nil, err
	}
	return &Outcome{table: t, key: key, lease: Lease{Door: Router}, name: encoded}, nil
}

// checkHeld is CheckNewer with the live record in a name's row for the rival, if there is one.
func checkHeld(row *ledger.Row, name identity.Key, encoded string, now time.Time) error {
	if held := row.Word(record.Router).Offers; len(held) > 0 && held[0].Live(now) {
		return CheckNewer(name, encoded, record.ValueIn(held[0].Addresses))
	}
	return nil
}

// superseded fails if o is for an IPNS record whose row has since taken a newer one, as from a holder after a restore.
func (o *Outcome) superseded() (err error) {
	if o.key.Kind == record.Name {
		o.table.use(func(b ledger.Book, now time.Time) { err = checkHeld(b.Row(o.key), o.key.Hash, o.name, now) })
	}
	return err
}

// SourceOfName returns that of a name's lease, or "" if it has none.
func (t *Table) SourceOfName(name identity.Key) (source string) {
	t.use(func(b ledger.Book, now time.Time) {
		for _, held := range b.Row(record.NameOf(name)).Word(record.Router).Offers {
			if held.Live(now) {
				source = held.Source
			}
		}
	})
	return source
}

// SavedName returns the IPNS record of a name's lease, if its program has given that since the start and it is saved.
func (t *Table) SavedName(name identity.Key) (saved ipns.Record) {
	key := record.NameOf(name)
	t.use(func(b ledger.Book, now time.Time) {
		word := b.Row(key).Word(record.Router)
		isLive := len(word.Offers) > 0 && word.Offers[0].Live(now)
		if isLive && word.Fresh() && b.Settled(key) {
			saved = ipns.Reread(name, record.ValueIn(word.Offers[0].Addresses))
		}
	})
	return saved
}

// CheckNewer fails with [lanternway.ErrSuperseded] if readers would prefer a rival IPNS record. The signatures of both
// must be known to be good.
func CheckNewer(name identity.Key, encoded, rival string) error {
	if other := ipns.Reread(name, rival); other.Compare(ipns.Reread(name, encoded)) > 0 {
		return fmt.Errorf("%w: that has the sequence number %d, and lasts until %s",
			lanternway.ErrSuperseded, other.Sequence, other.Expires.UTC().Format(time.RFC3339))
	}
	return nil
}
