package lease

import (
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
	key, version := record.NameOf(name), checkedName(name, encoded)
	t.use(func(b ledger.Book, now time.Time) {
		row := b.Row(key)
		for _, held := range row.Word(record.Router).Offers {
			if older := CheckNewer(name, encoded, record.ValueIn(held.Addresses)); older != nil && held.Live(now) {
				err = older
				return
			}
		}
		if err = t.checkRoom(b, row, Router); err != nil {
			return
		}
		offer := ledger.Offer{
			Addresses: record.Pieces(encoded), Lifetime: min(max(version.Expires.Sub(now), time.Second), longestName),
			Until: min(version.Expires.UnixMilli(), now.Add(longestName).UnixMilli()), Source: source,
		}
		err = asFull(b.Change(key, func(row *ledger.Row, date ledger.Date) {
			row.Say(record.Router, []ledger.Offer{offer}, date)
		}))
	})
	if err != nil {
		return nil, err
	}
	return &Outcome{t, key, Lease{Door: Router}}, nil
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

// CheckNewer fails with [lanternway.ErrSuperseded] if readers would prefer a rival IPNS record. The signatures of both
// must be known to be good.
func CheckNewer(name identity.Key, encoded, rival string) error {
	if other := checkedName(name, rival); other.Compare(checkedName(name, encoded)) > 0 {
		return fmt.Errorf("%w: that has the sequence number %d, and lasts until %s",
			lanternway.ErrSuperseded, other.Sequence, other.Expires.UTC().Format(time.RFC3339))
	}
	return nil
}

// checkedName reads an IPNS record whose signature is known to be good.
func checkedName(name identity.Key, encoded string) ipns.Record {
	version, _ := ipns.Read(name, encoded, func(identity.Key, []byte, identity.Signature) bool { return true })
	return version
}
