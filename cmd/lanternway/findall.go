package main

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"net/http"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

const (
	// requestsAtOnce is how many parts of a list the node has. With one, it would idle during each part's last lookups.
	requestsAtOnce = 4
	// gatherTime is how long a part waits for more items, so that a list that comes slowly is answered as it comes.
	gatherTime = 20 * time.Millisecond
)

// A search is the looking up of a list. It goes on past whatever fails alone.
type search struct {
	*client
	query api.Query

	// mu is held while anything is printed.
	mu sync.Mutex
	// outcomes counts the items by the exit code that each would have alone.
	outcomes map[int]int
	gravest  error
}

// findAll returns the gravest failure. It reads only a little ahead of the answers, so a list may be of any length.
func (c *client) findAll(ctx context.Context, args []string, q api.Query) error {
	s := &search{client: c, query: q, outcomes: map[int]int{}}
	requests, ctx := errgroup.WithContext(ctx)
	ready := s.keysOf(ctx, expand(args))
	for range requestsAtOnce {
		requests.Go(func() error {
			for part := nextPart(ctx, ready); len(part) > 0; part = nextPart(ctx, ready) {
				if err := s.find(ctx, part); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := requests.Wait(); err != nil {
		return s.print(nil, err, nil)
	}
	fmt.Fprintf(os.Stderr, "%d found, %d not found, %d timed out\n",
		s.outcomes[0], s.outcomes[exitNotFound], s.outcomes[exitFailed])
	return s.gravest
}

// keysOf hashes the files among items, several at a time, and reports the items that have no key.
func (s *search) keysOf(ctx context.Context, items iter.Seq[item]) <-chan item {
	ready := make(chan item, api.MaxBatch)
	go func() {
		defer close(ready)
		for o := range eachOf(ctx, items, func(context.Context, *outcome) {}) {
			if o.err != nil {
				s.show(o.err, func() { complain(o.err) })
				continue
			}
			select {
			case ready <- o.item:
			case <-ctx.Done():
			}
		}
	}()
	return ready
}

// nextPart waits for one item, and takes those that come soon after it. It returns nothing at the end of the list.
func nextPart(ctx context.Context, ready <-chan item) (part []item) {
	var gathered <-chan time.Time
	for len(part) < api.MaxBatch {
		select {
		case it, more := <-ready:
			if !more {
				return part
			}
			if len(part) == 0 {
				gathered = time.After(gatherTime)
			}
			part = append(part, it)
		case <-gathered:
			return part
		case <-ctx.Done():
			return nil
		}
	}
	return part
}

// find looks up one part of the list.
func (s *search) find(ctx context.Context, part []item) error {
	keys := make([]string, len(part))
	for i, it := range part {
		keys[i] = api.Spell(it.keys())
	}
	var torrents []item
	err := s.FindAll(ctx, keys, s.query, func(l api.Lookup) {
		it := part[l.Index]
		if key, ok := it.asInfoHash(); ok && !it.listed && l.Status == http.StatusNotFound {
			torrents = append(torrents, item{what: it.what, key: key, standsFor: it.key})
		} else {
			s.report(it, l)
		}
	})
	if err != nil || len(torrents) == 0 {
		return err
	}
	return s.find(ctx, torrents)
}

// A foundLine is a line of the HTTP API's answer, for one thing that the user has named.
type foundLine struct {
	api.Lookup
	// Index hides the API's, which is the place in a part of the list.
	Index *int `json:"index,omitempty"`
	// What is the argument or the path, if that is not the key.
	What string `json:"what,omitempty"`
}

func (s *search) report(it item, l api.Lookup) {
	line := foundLine{Lookup: l}
	line.Key = cmp.Or(it.standsFor, it.key).String()
	var suffix string
	if it.what != line.Key {
		line.What = withoutSecrets(it.what)
		suffix = "  " + printable(line.What)
	}
	var failure error
	switch l.Status {
	case http.StatusOK:
	case http.StatusNotFound:
		failure = lanternway.ErrNotFound
	default:
		failure = api.ProblemOf(lanternway.ErrTimedOut)
	}
	s.show(failure, func() {
		if l.Attacked {
			warnOfAttack(line.Key)
		}
		_ = s.print(line, nil, func() {
			for _, r := range l.Records {
				fmt.Printf("%s  %s%s\n", line.Key, recordLine(r), suffix)
			}
			if failure != nil {
				fmt.Printf("%s  %v%s\n", line.Key, failure, suffix)
			}
		})
	})
}

// show prints what came of an item, and counts it.
func (s *search) show(failure error, printIt func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	printIt()
	if failure == nil {
		s.outcomes[0]++
		return
	}
	s.outcomes[exitCode(failure)]++
	if s.gravest == nil || exitCode(failure) > exitCode(s.gravest) {
		s.gravest = toldError{failure}
	}
}
