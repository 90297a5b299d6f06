package lanternway

import (
	"errors"
	"strings"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/lookup"
)

// An UnsettledError is the error of a lookup that has timed out, which means that the evidence did not settle it.
// It is [ErrTimedOut] to [errors.Is].
type UnsettledError struct {
	Reason Reason
	// Unconfirmed are the records that the lookup has verified, at most 20 for each key. They keep every promise but
	// freshness: each is signed, live, and no older than any that the node has seen. But its owner may have updated or
	// withdrawn it since, and other owners may be missing.
	Unconfirmed []Record
	Err         error
}

func (e *UnsettledError) Error() string {
	sentence := e.Reason.Sentence()
	if e.Err != ErrTimedOut || sentence == "" { //nolint:errorlint // One that is wrapped says why itself.
		return e.Err.Error()
	}
	return e.Err.Error() + ": " + strings.ToLower(sentence[:1]) + strings.TrimSuffix(sentence[1:], ".")
}

func (e *UnsettledError) Unwrap() error { return e.Err }

// Unconfirmed returns the records in the [UnsettledError] that err is or wraps, if any.
func Unconfirmed(err error) []Record {
	if e, ok := errors.AsType[*UnsettledError](err); ok {
		return e.Unconfirmed
	}
	return nil
}

// A Reason names why a lookup could not be settled, such as "holders_silent". docs/unconfirmed.md lists them.
// Names never change, and later releases may add some.
type Reason string

// Sentence explains r to a user. It is empty for a name that this release does not know.
func (r Reason) Sentence() string {
	for _, known := range lookup.Reasons() {
		if reasonFrom(known) == r {
			return known.Sentence()
		}
	}
	return ""
}

func reasonFrom(r dht.Reason) Reason { return Reason(r.String()) }

// unsettled returns err, which must be a time-out, with a reason unless it has one.
func unsettled(err error, reason dht.Reason) error {
	if _, has := errors.AsType[*UnsettledError](err); has {
		return err
	}
	return &UnsettledError{Reason: reasonFrom(reason), Err: err}
}
