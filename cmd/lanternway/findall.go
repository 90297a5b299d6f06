package main

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

const (
	// requestsAtOnce is how many parts of a list the node has. With one, it would idle during each part's last lookups.
	requestsAtOnce = 4
	// partSize is large, since the node saves datagrams by sorting a part. So many of the longest keys fit in a request.
	partSize = api.MaxLookups / 2
	// listedAhead is how many more items are read. The time left can be told once the list's end is among those.
	listedAhead = 100_000
	// maxBadStart is how many bad lines a list may begin with. Their messages come to about a megabyte.
	maxBadStart = 4000
	// A part waits gatherGap for each further item and gatherTime in all, so that a list that comes slowly is answered
	// as it comes.
	gatherGap, gatherTime = 20 * time.Millisecond, 500 * time.Millisecond
)

// A search is the looking up of a list. It goes on past whatever fails alone.
type search struct {
	*client
	query api.Query
	log   *logbook
	// gathering is held while a part is. listed counts the items to be looked up, and allListed says that no more will
	// come.
	gathering sync.Mutex
	listed    atomic.Int64
	allListed atomic.Bool

	// mu is held while anything is printed.
	mu sync.Mutex
	// outcomes counts the items by the exit code that each would have alone.
	outcomes map[int]int
	gravest  error
	// partial counts the answers that have a cursor.
	partial int
	// answered counts the lookups that have ended since began.
	answered int64
	began    time.Time
	bar      *progress
}

// findAll returns the gravest failure. It reads only so far ahead of the answers, so a list may be of any length.
func (c *client) findAll(ctx context.Context, args []string, q api.Query, resume string) (err error) {
	s := &search{client: c, query: q, outcomes: map[int]int{}, began: time.Now(), bar: newListProgress()}
	if resume != "" {
		s.log, err = openLogbook(resume, cmp.Or(q.Limit, lanternway.DefaultLimit))
		if err != nil {
			return err
		}
		defer s.log.Close()
	}
	requests, ctx := errgroup.WithContext(ctx)
	ready := s.keysOf(ctx, unlessNoList(expand(args)))
	for range requestsAtOnce {
		requests.Go(func() error {
			for part := s.nextPart(ctx, ready); len(part) > 0; part = s.nextPart(ctx, ready) {
				if err := s.find(ctx, part); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err = requests.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bar.clear()
	if err != nil {
		return s.print(nil, err, nil)
	}
	if s.partial > 0 && !s.json {
		fmt.Fprintf(os.Stderr, "lanternway: note: there may be more providers of %s\n", count(s.partial, "key"))
	}
	fmt.Fprintf(os.Stderr, "%d found, %d not found, %d timed out\n",
		s.outcomes[0], s.outcomes[exitNotFound], s.outcomes[exitFailed])
	return s.gravest
}

// unlessNoList ends items with an error if they begin with thousands of bad ones, as from a file that is no list.
func unlessNoList(items iter.Seq[item]) iter.Seq[item] {
	return func(yield func(item) bool) {
		seen, isList := 0, false
		for it := range items {
			seen, isList = seen+1, isList || it.err == nil
			if !isList && seen > maxBadStart {
				err := fmt.Errorf("%w: none of the first %d entries can be read, so the rest of the list is left out",
					lanternway.ErrInvalid, maxBadStart)
				yield(item{err: err})
				return
			}
			if !yield(it) {
				return
			}
		}
	}
}

// keysOf hashes the files among items, several at a time, and reports the items that have no key.
func (s *search) keysOf(ctx context.Context, items iter.Seq[item]) <-chan item {
	ready := make(chan item, listedAhead)
	go func() {
		defer close(ready)
		defer s.allListed.Store(true)
		for o := range eachOf(ctx, items, func(context.Context, *outcome) {}) {
			if o.err != nil {
				s.show(o.err, func() { complain(o.err) })
				continue
			}
			if settled, failure := s.log.outcome(o.keys()); settled {
				s.show(failure, func() {})
				continue
			}
			s.listed.Add(1)
			select {
			case ready <- o.item:
			case <-ctx.Done():
			}
		}
	}()
	return ready
}

// nextPart waits for one item, and takes those that come soon after it. It returns nothing at the end of the list.
func (s *search) nextPart(ctx context.Context, ready <-chan item) (part []item) {
	s.gathering.Lock()
	defer s.gathering.Unlock()
	var gathered, paused <-chan time.Time
	for len(part) < partSize {
		select {
		case it, more := <-ready:
			if !more {
				return part
			}
			if len(part) == 0 {
				gathered = time.After(gatherTime)
			}
			part, paused = append(part, it), time.After(gatherGap)
		case <-gathered:
			return part
		case <-paused:
			return part
		case <-ctx.Done():
			return nil
		}
	}
	return part
}

// find looks up one part of the list. Once any answer has come, it waits for a node that is restarting.
func (s *search) find(ctx context.Context, part []item) error {
	for advanced := time.Now(); len(part) > 0; {
		rest, err := s.ask(ctx, part)
		if len(rest) < len(part) {
			advanced = time.Now()
		}
		part = rest
		if err == nil {
			continue
		}
		s.mu.Lock()
		patient := s.answered > 0 && time.Since(advanced) < maxStall
		s.mu.Unlock()
		if !patient || !mayPass(err) {
			return err
		}
		time.Sleep(handOverPeriod)
	}
	return nil
}

// ask makes one request, and returns the items that need another.
func (s *search) ask(ctx context.Context, part []item) (rest []item, err error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	keys := make([]string, len(part))
	for i, it := range part {
		keys[i] = api.Spell(it.keys())
	}
	ended := make([]bool, len(part))
	err = s.FindAll(ctx, keys, s.query, func(l api.Lookup) {
		it := part[l.Index]
		if strings.Contains(l.Detail, lanternway.ErrClosed.Error()) {
			return
		}
		ended[l.Index] = true
		if it.timedOut != nil && l.Status == http.StatusNotFound {
			l = *it.timedOut
		}
		unsure := l.Status == http.StatusGatewayTimeout && !saysCutOff(l.Detail)
		empty := l.Status == http.StatusNotFound || (unsure && len(l.Unconfirmed) == 0)
		if key, ok := it.asInfoHash(); ok && !it.listed && empty {
			other := item{what: it.what, key: key, standsFor: it.key}
			if l.Status != http.StatusNotFound {
				other.timedOut = &l
			}
			rest = append(rest, other)
		} else if err := s.report(it, l); err != nil {
			stop(err)
		}
	})
	for i, it := range part {
		if !ended[i] {
			rest, err = append(rest, it), cmp.Or(err, lanternway.ErrClosed)
		}
	}
	return rest, cmp.Or(context.Cause(ctx), err)
}

// A foundLine is a line of the HTTP API's answer, for one thing that the user has named.
type foundLine struct {
	api.Lookup
	// Index hides the API's, which is the place in a part of the list.
	Index *int `json:"index,omitempty"`
	// Others are its further keys, such as a hybrid torrent's second.
	Others []lanternway.Key `json:"others,omitempty"`
	// What is the argument or the path, if that is not the key.
	What string `json:"what,omitempty"`
}

func (s *search) report(it item, l api.Lookup) (err error) {
	l.SecondsLeft = 0 // That is for one part.
	line := foundLine{Lookup: l, Others: it.others}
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
		s.noteFallback(l.Report)
		if l.Attacked {
			warnOfAttack(line.Key)
		}
		_ = s.print(line, nil, func() {
			for _, r := range l.Records {
				results.printf("%s  %s%s\n", line.Key, recordLine(r), suffix)
			}
			for _, r := range l.Unconfirmed {
				results.printf("%s  unconfirmed  %s%s\n", line.Key, recordLine(r), suffix)
			}
			if failure != nil {
				results.printf("%s  %v%s\n", line.Key, failure, suffix)
			}
		})
		s.answered++
		if l.Next != "" {
			s.partial++
		}
		if err = results.err(); err == nil { // Otherwise the next run must print it.
			err = s.log.add(line)
		}
		s.showProgress()
	})
	return err
}

func (s *search) showProgress() {
	listed, took := s.listed.Load(), time.Since(s.began)
	if took < time.Second {
		return
	}
	text := fmt.Sprintf("%d looked up so far", s.answered)
	if s.allListed.Load() {
		left := took.Seconds() * float64(listed-s.answered) / float64(s.answered)
		text = fmt.Sprintf("%d of %d looked up so far%s", s.answered, listed, timeLeft(left))
	}
	s.bar.show(float64(s.answered)/float64(listed), text)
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
