package api

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lanternway"
)

var errExpired = fmt.Errorf("%w: the records expired before they could be delivered, and may have been renewed", lanternway.ErrTimedOut)

// dropExpired reports whether it has left out any record. If that leaves nothing, it fails.
func (a *Answer) dropExpired(now time.Time) (dropped bool, err error) {
	n := len(a.Records)
	a.Records = slices.DeleteFunc(a.Records, func(r Record) bool { return !r.Expires.After(now) })
	dropped = len(a.Records) < n
	if dropped && len(a.Records) == 0 && a.Next == "" {
		return true, errExpired
	}
	return dropped, nil
}
