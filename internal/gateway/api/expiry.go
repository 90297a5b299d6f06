package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

var errExpired = &lanternway.UnsettledError{
	Reason: lanternway.Reason(lookup.JustExpired.String()),
	Err:    fmt.Errorf("%w: the records expired before they could be delivered, and may have been renewed", lanternway.ErrTimedOut),
}

// liveAt returns records without those that have expired, and reuses the slice.
func liveAt(now time.Time, records []Record) []Record {
	return slices.DeleteFunc(records, func(r Record) bool { return !r.Expires.After(now) })
}

// unsettled returns the problem of a lookup, as it stands when nothing is left to do but write.
func (h *handlers) unsettled(report Report, err error) *Problem {
	p := report.problem(err)
	if len(p.Unconfirmed) > 0 {
		p.Unconfirmed = liveAt(h.node.Now(), p.Unconfirmed)
	}
	return p
}

// dropExpiredFrom takes the error of a call that has just ended.
func (c *Client) dropExpiredFrom(err error) {
	if p, ok := errors.AsType[*Problem](err); ok {
		p.Unconfirmed = liveAt(c.now(), p.Unconfirmed)
	}
}

// dropExpired reports whether it has left out any record. That may have been renewed, so an answer without a cursor
// must not pass for whole. It then fails, and the others are the problem's unconfirmed records.
func (a *Answer) dropExpired(now time.Time) (dropped bool, err error) {
	n := len(a.Records)
	a.Records = liveAt(now, a.Records)
	dropped = len(a.Records) < n
	if !dropped || a.Next != "" {
		return dropped, nil
	}
	p := a.problem(errExpired)
	p.Unconfirmed = a.Records[:min(len(a.Records), wire.MaxLimit)]
	*a = Answer{Report: a.Report}
	return true, p
}

// sendLine is sendLive for a line of a list. A record that has expired may have been renewed, so the others are then
// unconfirmed.
func sendLine(w io.Writer, l Lookup, now func() time.Time) {
	for {
		body, _ := json.Marshal(l)
		shown := slices.Concat(l.Records, l.Unconfirmed)
		live := liveAt(now(), shown)
		if len(live) == len(shown) {
			_, _ = w.Write(append(body, '\n')) // If the caller has gone, there is nobody to tell.
			return
		}
		if l.Status == http.StatusOK {
			l.settle(Answer{}, errExpired)
		}
		l.Unconfirmed = live[:min(len(live), wire.MaxLimit)]
	}
}

// timeHeader has the time by the node's clock at which it took up a lookup. Records expire by that clock, and the
// caller's may be wrong, as it is wherever the node needs a clock offset.
const timeHeader = "Lanternway-Time"

func (h *handlers) tellTime(w http.ResponseWriter) {
	w.Header().Set(NetworkHeader, h.network())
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
func (c *Client) refresh(ctx context.Context, l *Lookup, q Query, keys []record.Key) {
	l.Unconfirmed = liveAt(c.now(), l.Unconfirmed)
	if len(liveAt(c.now(), l.Records)) < len(l.Records) {
		l.settle(c.lookUp(ctx, q.request("/v1/providers/"+url.PathEscape(l.Key)), keys))
	}
}
