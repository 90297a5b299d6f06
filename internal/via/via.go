// Package via looks up records through public gateways, and trusts none of them. It checks each record as a node does,
// and asks all gateways at once, so one honest gateway is enough for each owner's newest version.
//
// It stands in for the reading of single pages. Limits, cursors and blocks are left to package paging, and the
// high-water marks to the node. docs/protocol/gateways.md has the rules.
package via

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/paging"
	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/driver"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

// maxSearches bounds those in progress. With many more, a long list would only be refused by the gateways.
const maxSearches = 32

// bulkTries is how often a key of a list is searched for while gateways are only too busy.
const bulkTries = 4

// A Reader has the clock and the high-water marks. It is a driver.Driver.
type Reader interface {
	Now() time.Time
	Accept(context.Context, []record.Record) ([]record.Record, error)
	Returnable([]record.Record) []record.Record
}

// A Client asks the same gateways for every lookup. It is safe for concurrent use.
type Client struct {
	gateways []string
	rules    network.Rules
	reader   Reader
	http     *http.Client
	turns    chan struct{}

	// checker remembers the signatures and the work that it has checked, so each gateway's copy costs little more.
	checking sync.Mutex
	checker  *env.Env
}

// New returns a client of the gateways at some URLs. device, if set, names the only network interface to use.
func New(gateways []string, rules network.Rules, reader Reader, device string) *Client {
	c := &Client{
		gateways: gateways, rules: rules, reader: reader, http: newHTTP(device), turns: make(chan struct{}, maxSearches),
	}
	c.checker = c.newEnv(identity.NewKeyring(identity.Secret{}))
	return c
}

// Close ends the connections that are idle.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Find answers a search as a driver does, but has no early records and cannot tell who is online.
func (c *Client) Find(ctx context.Context, s dht.Search) dht.Result {
	if err := c.takeTurn(ctx); err != nil {
		return dht.Result{Err: err}
	}
	defer func() { <-c.turns }()
	a := c.search(ctx, s)
	// A list asks as fast as the gateways allow, so some of its keys are refused every time by chance.
	for try := 1; try < bulkTries && driver.IsInBulk(ctx) && errors.Is(a.Err, errRefused); try++ {
		a = c.search(ctx, s)
	}
	return dht.Result{
		Err: a.Err, Records: a.Records, Unconfirmed: a.Unconfirmed, Reason: a.Reason, Dead: a.Dead, Cursor: a.Cursor,
	}
}

// takeTurn has the keys of a list wait for as long as it takes.
func (c *Client) takeTurn(ctx context.Context) error {
	var tooLong <-chan time.Time
	if !driver.IsInBulk(ctx) {
		tooLong = time.After(dht.LookupTime / 5)
	}
	select {
	case c.turns <- struct{}{}:
		return nil
	case <-tooLong:
		return dht.ErrBusy
	case <-ctx.Done():
		return ended(ctx)
	}
}

// search runs a paging.Search on this goroutine, and each of its pages on another.
func (c *Client) search(ctx context.Context, s dht.Search) (answer paging.Answer) {
	s.Early, s.Within = false, dht.LookupTime
	if deadline, has := ctx.Deadline(); has {
		s.Within = max(min(time.Until(deadline), s.Within), 1)
	}
	e, pages, over := c.newEnv(nil), make(chan func()), make(chan struct{})
	defer close(over)
	// A page ends in time to have its marks written before the search gives it up.
	deadline := time.Now().Add(s.Within - min(2*paging.Margin, s.Within/4))
	source := paging.Source{
		Env: e, Marks: judge{c.reader}, Busy: dht.ErrBusy,
		Held: func(_ query.Query, then func([]record.Record)) { then(nil) },
	}
	source.Read = func(q query.Query, _ func([]record.Record), done func(query.Answer, presence.Findings)) paging.Reading {
		pageCtx, cancel := context.WithCancel(ctx)
		r := &reading{cancel: cancel}
		go func() {
			defer cancel()
			page := c.readPage(pageCtx, q, deadline)
			deliver := func() {
				if !r.stopped {
					done(page, presence.Findings{})
				}
			}
			select {
			case pages <- deliver:
			case <-over:
			}
		}()
		return r
	}
	answered := false
	search, err := source.Start(s, nil, func(a paging.Answer) { answer, answered = a, true })
	if err != nil {
		return paging.Answer{Err: fmt.Errorf("%w: %w", dht.ErrInvalid, err)}
	}
	for !answered {
		var due <-chan time.Time
		if e.Len() > 0 {
			due = time.After(e.Next().Sub(c.reader.Now()))
		}
		step := e.RunDue
		select {
		case step = <-pages:
		case <-due:
		case <-ctx.Done():
			step = func() { search.Abort(ended(ctx)) }
		}
		e.MoveTo(c.reader.Now())
		step()
	}
	return answer
}

func (c *Client) newEnv(keys identity.Keyring) *env.Env {
	var seed [32]byte
	rand.Read(seed[:])
	return env.New(c.reader.Now(), c.rules, identity.ID{}, keys, seed, nil)
}

// verify checks a record's signature, its dates and its owner's work.
func (c *Client) verify(r record.Record) error {
	c.checking.Lock()
	defer c.checking.Unlock()
	c.checker.MoveTo(c.reader.Now())
	return c.checker.VerifyHeld(r)
}

func ended(ctx context.Context) error {
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("%w: %w", dht.ErrTimedOut, ctx.Err())
	}
	return ctx.Err()
}

// A reading is a page on its way. It has a deadline of its own, so there is nothing to give up.
type reading struct {
	cancel  context.CancelFunc
	stopped bool
}

func (*reading) GiveUp() {}

func (r *reading) Stop() {
	r.stopped = true
	r.cancel()
}

// A judge is a paging.Marks. Its Returnable waits for any marks that have to be recalled.
type judge struct{ Reader }

func (judge) Recall(_ []record.Record, then func(error)) { then(nil) }
