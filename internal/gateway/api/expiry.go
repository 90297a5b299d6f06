package api

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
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

// timeHeader has the time by the node's clock at which it took up a lookup. Records expire by that clock, and the
// caller's may be wrong, as it is wherever the node needs a clock offset.
const timeHeader = "Lanternway-Time"

func (h *handlers) tellTime(w http.ResponseWriter) {
	w.Header().Set(timeHeader, h.node.Now().UTC().Format(time.RFC3339Nano))
}

// learnTime takes a response that has just come, to a request that was sent at the given time.
func (c *Client) learnTime(response *http.Response, sent time.Time) {
	switch told, err := time.Parse(time.RFC3339Nano, response.Header.Get(timeHeader)); {
	case err != nil:
	case told.Before(sent) || told.After(time.Now()):
		c.nodeAhead.Store(int64(told.Sub(sent))) // If it errs, records expire a little early.
	default:
		c.nodeAhead.Store(0)
	}
}

// now returns the time by the node's clock.
func (c *Client) now() time.Time { return time.Now().Add(time.Duration(c.nodeAhead.Load())) }

// refresh is for a line that may have waited long in a socket, behind a slow reader. If a record has expired meanwhile,
// its owner may have renewed it, so the others must not pass for all.
func (c *Client) refresh(ctx context.Context, l *Lookup, q Query) {
	answer := Answer{Records: l.Records, Next: l.Next}
	dropped, err := answer.dropExpired(c.now())
	if !dropped {
		return
	}
	if err == nil {
		answer, err = c.lookUp(ctx, q.request("/v1/providers/"+url.PathEscape(l.Key)))
	}
	l.settle(answer.Records, answer.Next, err)
}
