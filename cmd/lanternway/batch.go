package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

const (
	// The node is asked how much it has left at every tick. Asking after each key
	// is dear, and takes one part in askShare of the time.
	tick, askShare = 250 * time.Millisecond, 20
	// handOverPeriod is the longest that a known key waits to be handed to the node, and so the most that an interrupt can cost.
	handOverPeriod = time.Second
	// maxStall is longer than any one publish lasts.
	maxStall = 90 * time.Second
)

// A batch is a long list that the node publishes by itself.
type batch struct {
	*job
	// waiting has the items that are not saved yet, of which there are so many left. Each list fits in a request.
	waiting []waitlist
	left    int
	// taken counts the items that the node has been handed.
	taken int
	// queued is how much the node has left to do, and least the least that it has had.
	queued, least int
	secondsLeft   int
	// advanced is when that last fell, or a key of ours was saved.
	advanced time.Time
	// setback is why a publish last failed.
	setback string
	// stuck counts the items that wait only for the network to grow, as of the last time that all were asked after.
	stuck int
	// givingUp says that those are no longer to be waited for.
	givingUp bool
}

// await returns once all that was handed over is saved, or will not be.
func (b *batch) await(ctx context.Context) error {
	b.least, b.advanced = math.MaxInt, time.Now()
	for next := time.Now(); b.left > 0; {
		saved := b.saved
		if saved > 0 && b.setback == "" { // Otherwise what has left the node's queue need not be saved.
			saved += max(b.left-b.queued, 0)
		}
		b.showProgress(saved, float64(b.secondsLeft))
		time.Sleep(tick)
		began := time.Now()
		thorough := b.queued == 0 || began.After(next) || time.Since(b.advanced) > maxStall
		if err := b.ask(ctx, thorough); err != nil {
			return hintedError{err, "the node has the list, and goes on with it when it runs; repeat this command to see how far it is"}
		}
		if !thorough {
			continue
		}
		if b.stuck == b.left && b.stuck > 0 {
			return b.endUnsaved(ctx)
		}
		next = began.Add(askShare * time.Since(began))
		if time.Since(b.advanced) > maxStall {
			why := cmp.Or(b.setback, "the node is busy")
			return notSaved(fmt.Sprintf("%s left, and none saved for %v: %s", count(b.left, "key"), maxStall, why))
		}
	}
	return nil
}

// endUnsaved is for when all keys that are left wait only for the network to grow.
func (b *batch) endUnsaved(ctx context.Context) error {
	why := strings.TrimPrefix(b.setback, "not saved: ")
	b.shortage = notSaved(fmt.Sprintf("%s not saved yet: %s", count(b.stuck, "key"), why))
	if !b.findable {
		return nil
	}
	b.givingUp = true
	return b.ask(ctx, true)
}

// handOver passes keys to the node as they become known, since files take long to hash.
func (b *batch) handOver(ctx context.Context, list []item) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var ready []item
	hashed := eachOf(ctx, slices.Values(list), func(context.Context, *outcome) {})
	ticks := time.Tick(handOverPeriod)
	for more := true; more; {
		var o outcome
		select {
		case <-ticks:
		case o, more = <-hashed:
			if o.err != nil {
				b.fail(o.err)
			} else if more {
				ready = append(ready, o.item)
			}
			if more && len(ready) < api.MaxBatch {
				continue
			}
		}
		if len(ready) > 0 {
			if err := b.entrust(ctx, ready, b.taken > 0); err != nil {
				return b.print(nil, err, nil)
			}
		}
		b.taken, ready = b.taken+len(ready), nil
		b.bar.show(float64(b.taken)/float64(b.total), fmt.Sprintf("%d of %d handed to the node", b.taken, b.total))
	}
	return nil
}

// entrust hands items to the node. If it is patient, it waits for a node that is busy or restarting.
func (b *batch) entrust(ctx context.Context, items []item, patient bool) error {
	progress, err := persist(patient, func() (api.Progress, error) { return b.entrustKeys(ctx, keysIn(items)) })
	if err != nil {
		return err
	}
	_, err = persist(true, func() (api.Progress, error) { return api.Progress{}, b.name(ctx, items...) })
	if err != nil {
		b.fail(err)
	}
	b.left += len(items)
	b.waiting = append(b.waiting, b.take(items, progress))
	return nil
}

// persist makes a call. If it is patient, it repeats that while the node is busy or restarting.
func persist(patient bool, call func() (api.Progress, error)) (api.Progress, error) {
	for began := time.Now(); ; time.Sleep(handOverPeriod) {
		progress, err := call()
		if !patient || !mayPass(err) || time.Since(began) > maxStall {
			return progress, err
		}
	}
}

// mayPass reports whether err is from a node that is busy, stopping, off or starting.
func mayPass(err error) bool {
	if problem, fromNode := errors.AsType[*api.Problem](err); fromNode {
		return problem.Status >= http.StatusInternalServerError
	}
	return errors.Is(err, api.ErrNoNode) || errors.Is(err, lanternway.ErrClosed)
}

// ask asks after every item that is waiting, or else only how much the node has left.
func (b *batch) ask(ctx context.Context, every bool) error {
	b.waiting = slices.DeleteFunc(b.waiting, func(w waitlist) bool { return len(w) == 0 })
	progressOf := func(items []item) (api.Progress, error) {
		return persist(true, func() (api.Progress, error) { return b.Progress(ctx, keysIn(items)) })
	}
	if !every {
		progress, err := progressOf(b.waiting[0].items()[:1])
		b.take(nil, progress)
		return err
	}
	b.stuck = 0
	for i, w := range b.waiting {
		items := w.items()
		progress, err := progressOf(items)
		if err != nil {
			return err
		}
		b.waiting[i] = b.take(items, progress)
	}
	return nil
}

// take reports those of items that are saved and those that will not be, and returns the rest.
func (b *batch) take(items []item, progress api.Progress) waitlist {
	if progress.Queued < b.least {
		b.least, b.advanced = progress.Queued, time.Now()
	}
	b.queued, b.secondsLeft = progress.Queued, progress.SecondsLeft
	states := map[lanternway.Key]api.Publication{}
	for _, p := range progress.Publications {
		states[p.Key] = p
	}
	var rest []item
	for _, it := range items {
		var err error
		switch p, known := states[it.key]; {
		case !known || p.Withdrawn != b.order.Withdraw:
			err = notSaved(it.what + ": another call has changed what the node says about it")
		case p.Saved:
			err = b.report(outcome{item: it}, p, "", p.Attacked)
		case progress.Queued == 0 && hasRunOut(p):
			err = notSaved(it.what + ": its lifetime ended before it was seen to be saved")
		case p.Findable && b.givingUp:
			b.bar.clear()
			b.reportUnsaved(outcome{item: it})
			err = b.print(p, nil, func() {})
		default:
			b.setback, rest = cmp.Or(p.Error, b.setback), append(rest, it)
			if p.Findable {
				b.stuck++
			}
			continue
		}
		if err != nil {
			b.fail(err)
		}
		b.left, b.advanced = b.left-1, time.Now()
	}
	return waitlistOf(rest)
}

// hasRunOut reports whether p is an offer for once that has ended without any failure.
func hasRunOut(p api.Publication) bool {
	forOnce := !p.Renew && !p.Withdrawn
	expired := !p.Expires.IsZero() && p.Expires.Before(time.Now())
	return forOnce && expired && p.Error == ""
}

func notSaved(why string) error {
	p := api.ProblemOf(lanternway.ErrNotSaved)
	p.Detail, p.Hint = why, `"lanternway status" may say why; the node keeps trying, and this command can be repeated`
	return p
}
