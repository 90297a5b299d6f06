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
	// waiting has what the user called each key that is not saved yet.
	waiting map[lanternway.Key][]string
	// queued is how much the node has left to do, and least the least that it has had.
	queued, least int
	secondsLeft   int
	// advanced is when that last fell, or a key of ours was saved.
	advanced time.Time
	// setback is why a publish last failed.
	setback string
	// findable has the keys that are waiting only for the network to grow, as of the last time that all were asked after.
	findable []api.Publication
}

func (j *job) inBatches(ctx context.Context, list []item) error {
	b := &batch{job: j, waiting: map[lanternway.Key][]string{}}
	if err := b.handOver(ctx, list); err != nil {
		return err
	}
	b.least, b.advanced = math.MaxInt, time.Now()
	for next := time.Now(); len(b.waiting) > 0; {
		b.showProgress(b.saved+max(len(b.waiting)-b.queued, 0), float64(b.secondsLeft))
		time.Sleep(tick)
		began := time.Now()
		thorough := b.queued == 0 || began.After(next)
		if err := b.ask(ctx, thorough); err != nil {
			return hintedError{err, "the node has the list, and goes on with it when it runs; repeat this command to see how far it is"}
		}
		if !thorough {
			continue
		}
		if len(b.findable) == len(b.waiting) && len(b.findable) > 0 {
			b.endUnsaved()
			return nil
		}
		if next = began.Add(min(askShare*time.Since(began), maxStall)); time.Since(b.advanced) > maxStall {
			return notSaved(fmt.Sprintf("%s left, and none saved for %v: %s", count(len(b.waiting), "key"), maxStall, cmp.Or(b.setback, "the node is busy")))
		}
	}
	return nil
}

// endUnsaved is for when all keys that are left wait only for the network to grow.
func (b *batch) endUnsaved() {
	why := strings.TrimPrefix(b.setback, "not saved: ")
	b.shortage = notSaved(fmt.Sprintf("%s not saved yet: %s", count(len(b.findable), "key"), why))
	if !b.client.findable {
		return
	}
	b.bar.clear()
	for _, p := range b.findable {
		for _, what := range b.waiting[p.Key] {
			b.reportUnsaved(outcome{item: item{what: what, key: p.Key}})
			if err := b.print(p, nil, func() {}); err != nil {
				b.fail(err)
			}
		}
	}
}

// handOver passes keys to the node as they become known, since files take long to hash.
func (b *batch) handOver(ctx context.Context, list []item) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var ready []item
	hashed := eachOf(ctx, slices.Values(list), func(context.Context, *outcome) {})
	ticks := time.Tick(handOverPeriod)
	for taken, more := 0, true; more; {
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
			if err := b.entrust(ctx, ready, taken > 0); err != nil {
				return b.print(nil, err, nil)
			}
		}
		taken, ready = taken+len(ready), nil
		b.bar.show(float64(taken)/float64(b.total), fmt.Sprintf("%d of %d handed to the node", taken, b.total))
	}
	return nil
}

// entrust hands items to the node. If it is patient, it waits for a node that is busy or restarting.
func (b *batch) entrust(ctx context.Context, items []item, patient bool) error {
	order := b.order
	for _, it := range items {
		order.Keys, b.waiting[it.key] = append(order.Keys, it.key), append(b.waiting[it.key], it.what)
	}
	progress, err := persist(patient, func() (api.Progress, error) { return b.Entrust(ctx, order) })
	if err != nil {
		return err
	}
	if !order.Withdraw {
		b.name(ctx, items...)
	}
	b.take(order.Keys, progress)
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

// ask asks after every key that is waiting, or else after any one.
func (b *batch) ask(ctx context.Context, every bool) error {
	var all []lanternway.Key
	b.findable = nil
	for key := range b.waiting {
		if all = append(all, key); !every {
			break
		}
	}
	for keys := range slices.Chunk(all, api.MaxBatch) {
		progress, err := persist(true, func() (api.Progress, error) { return b.Progress(ctx, keys) })
		if err != nil {
			return err
		}
		b.take(keys, progress)
	}
	return nil
}

// take reports those of keys that are saved, and those that will not be.
func (b *batch) take(keys []lanternway.Key, progress api.Progress) {
	if progress.Queued < b.least {
		b.least, b.advanced = progress.Queued, time.Now()
	}
	b.queued, b.secondsLeft = progress.Queued, progress.SecondsLeft
	states := map[lanternway.Key]api.Publication{}
	for _, p := range progress.Publications {
		states[p.Key] = p
	}
	for _, key := range keys {
		p, known := states[key]
		ours := known && p.Withdrawn == b.order.Withdraw
		if ours && !p.Saved {
			if b.setback = cmp.Or(p.Error, b.setback); p.Findable {
				b.findable = append(b.findable, p)
			}
			continue
		}
		for _, what := range b.waiting[key] {
			if !ours {
				b.fail(notSaved(what + ": another call has changed what the node says about it"))
			} else if err := b.report(outcome{item: item{what: what, key: key}}, p, "", p.Attacked); err != nil {
				b.fail(err)
			}
		}
		delete(b.waiting, key)
		b.advanced = time.Now()
	}
}

func notSaved(why string) error {
	p := api.ProblemOf(lanternway.ErrNotSaved)
	p.Detail, p.Hint = why, `"lanternway status" may say why; the node keeps trying, and this command can be repeated`
	return p
}
