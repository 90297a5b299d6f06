package tracker

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/lanternway/lanternway"
)

// A client checks what a peer sends by its hash, so a record that may be out of date is still worth a dial. The tracker
// gives out the peers of a lookup that has not settled, with a warning and a short interval.

// errLookup is the failure of an announce whose lookup has neither settled nor found a peer.
var errLookup = errors.New("the lookup failed")

// hintsOf returns the records of a lookup whether or not it has settled, and the doubt about them, if any.
// An answer that is cut short has a doubt too, since it may have only the client's own record.
func hintsOf(answer lanternway.Answer, err error) (records []lanternway.Record, doubt error) {
	switch {
	case errors.Is(err, lanternway.ErrNotFound):
		return nil, nil
	case err != nil:
		return lanternway.Unconfirmed(err), err
	case answer.Reason != "":
		return answer.Records, &lanternway.UnsettledError{Reason: answer.Reason, Err: lanternway.ErrTimedOut}
	}
	return answer.Records, nil
}

// unconfirmedWarning marks the peers of a lookup that has a doubt.
func unconfirmedWarning(doubt error) string {
	why := doubt.Error()
	if e, ok := errors.AsType[*lanternway.UnsettledError](doubt); ok {
		why = cmp.Or(e.Reason.Sentence(), why)
	}
	return "these peers are unconfirmed, and there may be more (" + strings.TrimSuffix(why, ".") + ")"
}

// mayBeFailed reports whether a is told of a failed lookup by a failure, and not by a warning. After some failures
// Transmission and libtorrent stay away for longer than a record lives, whatever they are asked. Transmission's
// downloads would have no peer for up to two hours, and a library's seeds are too many for [Tracker.review].
func (a announce) mayBeFailed() bool {
	return !strings.HasPrefix(a.program, transmission) && (a.downloading || !slices.Contains(onLibtorrent, a.program))
}
