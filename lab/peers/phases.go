package main

import (
	"context"
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/peers/report"
)

// A trial is one record: published once, then looked for in each later phase.
type trial struct {
	key       seed
	publisher int
}

// measure runs every phase.
func (b *bench) measure() {
	time.Sleep(warmUp)
	b.reportIdle()
	trials := b.plan()
	b.publishAll(trials)
	b.lookUpAll(report.Lookup, trials)
	if b.target == nil {
		b.lookUpAll(report.First, trials)
	}
}

// plan draws the trials. Under an eclipse all have the same key, and each one's
// reader looks for that trial's publisher.
func (b *bench) plan() []trial {
	trials := make([]trial, b.ops)
	for i := range trials {
		if trials[i] = (trial{newSeed(b.rng), b.live[i%len(b.live)]}); b.target != nil {
			trials[i].key = *b.target
		}
	}
	return trials
}

func (b *bench) publishAll(trials []trial) {
	ops := make([]op, len(trials))
	for i, t := range trials {
		ops[i] = op{t.publisher, func(ctx context.Context, o *outcome) {
			o.ok = b.dht.publish(ctx, t.publisher, t.key) == nil
		}}
	}
	row, used := b.runAll(report.Publish, ops)
	for _, t := range trials {
		replicas := 0
		for _, node := range b.live {
			if node != t.publisher && b.dht.holds(node, t.key, t.publisher) {
				replicas++
			}
		}
		row.Replicas = append(row.Replicas, float64(replicas))
	}
	b.report(row, used)
}

func (b *bench) lookUpAll(phase string, trials []trial) {
	ops := make([]op, len(trials))
	for i, reader := range b.readers(trials) {
		ops[i] = op{reader, func(ctx context.Context, o *outcome) {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			t := trials[i]
			invented := func(provider int) bool { return !slices.Contains(trials, trial{t.key, provider}) }
			answer, err := b.dht.lookup(ctx, reader, t.key, func(provider int) {
				if provider != t.publisher {
					o.wrong = o.wrong || invented(provider)
				} else if o.sawFirst(); phase == report.First {
					cancel()
				}
			})
			o.wrong = o.wrong || slices.ContainsFunc(answer, invented)
			if o.ok = err == nil && slices.Contains(answer, t.publisher); o.ok {
				o.sawFirst()
			}
			o.ok = o.ok || phase == report.First && o.first > 0
		}}
	}
	b.report(b.runAll(phase, ops))
}

// readers picks for each trial a node that is not among the holders of its key's home.
func (b *bench) readers(trials []trial) (readers []int) {
	order, next := b.rng.Perm(len(b.live)), 0
	for i, t := range trials {
		near := b.closest(b.live, b.space.key(t.key), 30)
		for ; len(readers) == i; next++ {
			if r := b.live[order[next%len(order)]]; r != t.publisher && !slices.Contains(near, r) {
				readers = append(readers, r)
			}
		}
	}
	return readers
}
