package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/devnet"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/host/child"
)

// An upkeep measures an owner whose whole library has fallen due for renewal, at the default upload cap. There are as
// many members as a home has, so each holds every record.
type upkeep struct {
	keys int
	// named gives each key a path for a name, as providing a folder does.
	named bool
	lasts time.Duration
}

// libraryBound is the most memory that the owner may take, in MiB.
const libraryBound = 128

func (u *upkeep) run(ctx context.Context, program, dir string) error {
	d, t, err := startTarget(ctx, program, dir, membership.HomeSize, 0)
	if err != nil {
		return err
	}
	nodes := d.Nodes
	if err := errors.Join(d.Close(), u.stock(t.rules, nodes)); err != nil {
		return err
	}
	for i := 1; i < len(nodes); i++ {
		stop, err := restart(ctx, &nodes[i])
		defer stop()
		if err != nil {
			return err
		}
	}
	serves := func(s api.Status) bool { return s.Role == lanternway.Serving }
	if err := awaitStatus(ctx, nodes[len(nodes)-1], serves); err != nil {
		return err
	}

	began := time.Now()
	stop, err := restart(ctx, &nodes[0])
	defer stop()
	if err != nil {
		return err
	}
	took := stopwatch{nodes[0].PID, began, 0}
	show("start", "the owner of %d keys answers after %v", u.keys, took)
	// Some keys are always being renewed, and are not saved meanwhile.
	confirmed := func(s api.Status) bool { return serves(s) && s.Published > u.keys && s.Unsaved < 1000 }
	if err := awaitStatus(ctx, nodes[0], confirmed); err != nil {
		return err
	}
	show("confirmed", "it serves, and shows them saved, after %v", took)
	return errors.Join(u.renew(ctx, nodes), u.list(ctx, program, nodes[0]), u.lookUp(ctx, nodes), u.weigh(nodes))
}

// A stopwatch prints the time since it began, and the processor time that a process has used meanwhile.
type stopwatch struct {
	pid   int
	began time.Time
	ran   time.Duration
}

func watchOver(n devnet.Node) stopwatch { return stopwatch{n.PID, time.Now(), runTime(n.PID)} }

func (w stopwatch) String() string {
	return fmt.Sprintf("%.1f s, and %.1f s of its CPU", time.Since(w.began).Seconds(), (runTime(w.pid) - w.ran).Seconds())
}

// restart runs a node again with the default cap, and waits until it answers.
func restart(ctx context.Context, n *devnet.Node) (stop func(), err error) {
	uploadCap := fmt.Sprint(lanternway.DefaultUploadCap / 1000)
	p, err := child.Start(exec.Command(n.Command[0], append(n.Command[1:], "--upload-cap", uploadCap)...), "")
	if err != nil {
		return func() {}, err
	}
	n.PID = p.Pid
	return p.Kill, awaitStatus(ctx, *n, func(api.Status) bool { return true })
}

func awaitStatus(ctx context.Context, n devnet.Node, ready func(api.Status) bool) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	for client := api.NewClient(n.API); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if s, err := client.Status(ctx); err == nil && ready(s) {
			break
		}
	}
	return ctx.Err()
}

// A reading has an owner's counters at one time.
type reading struct {
	at            time.Time
	left          int
	sent, written float64
	owner, holder time.Duration
}

func read(ctx context.Context, nodes []devnet.Node) (reading, error) {
	s, statusErr := api.NewClient(nodes[0].API).Status(ctx)
	written, err := writtenBytes(nodes[0].PID)
	r := reading{time.Now(), s.Queued, 0, written, runTime(nodes[0].PID), runTime(nodes[1].PID)}
	for _, traffic := range s.Sent {
		r.sent += float64(traffic.Bytes)
	}
	return r, errors.Join(statusErr, err)
}

// renew fails unless the owner would get through its library in half of a lifetime.
func (u *upkeep) renew(ctx context.Context, nodes []devnet.Node) error {
	const warmUp = 20 * time.Second
	var readings [2]reading
	for i, wait := range []time.Duration{warmUp, u.lasts} {
		select {
		case <-ctx.Done():
		case <-time.After(wait):
		}
		r, err := read(ctx, nodes)
		if err != nil {
			return err
		}
		readings[i] = r
	}
	from, to := readings[0], readings[1]
	keys := float64(from.left - to.left)
	rate, sent := keys/to.at.Sub(from.at).Seconds(), (to.sent-from.sent)/keys
	needed := float64(u.keys) / (lanternway.DefaultLifetime / 2).Seconds()
	show("renewals", "%.0f in %v, or %.1f a second; all take %.1f h", keys, u.lasts, rate, float64(u.keys)/rate/3600)
	show("each", "%.0f bytes sent, %.0f written; %.2f ms of the owner's CPU, and %.2f of a holder's",
		sent, (to.written-from.written)/keys,
		1000*(to.owner-from.owner).Seconds()/keys, 1000*(to.holder-from.holder).Seconds()/keys)
	show("upkeep", "%.1f renewals and %.1f kB a second, over a day", needed, needed*sent/1000)
	if rate < needed {
		return errors.New("the library would expire")
	}
	return nil
}

func (u *upkeep) list(ctx context.Context, program string, owner devnet.Node) error {
	took := watchOver(owner)
	page, err := api.NewClient(owner.API).Library(ctx, "")
	if err != nil {
		return err
	}
	show("first page", "%d of %d keys in %v", len(page.Publications), page.Total, took)

	took = watchOver(owner)
	lines, err := exec.CommandContext(ctx, program, "list", "--api", owner.API).Output()
	if err != nil {
		return err
	}
	show("list", "%v", took)
	listed, count := map[string]bool{}, 0
	for line := range bytes.Lines(lines) {
		key, _, _ := bytes.Cut(line, []byte(" "))
		listed[string(key)], count = true, count+1
	}
	for i := range u.keys {
		if !listed[stockKey(i).String()] || count != u.keys {
			return fmt.Errorf("the list has %d lines, and not one for each key", count)
		}
	}
	return nil
}

func (u *upkeep) lookUp(ctx context.Context, nodes []devnet.Node) error {
	const lookups = 1000
	for range lookups {
		key, reader := stockKey(rand.IntN(u.keys)), nodes[1+rand.IntN(len(nodes)-1)]
		answer, err := api.NewClient(reader.API).Find(ctx, key, api.Query{})
		if err != nil {
			return fmt.Errorf("looking up %v: %w", key, err)
		}
		if len(answer.Records) != 1 || answer.Records[0].Owner != nodes[0].Peer {
			return fmt.Errorf("%v has the providers %v", key, answer.Records)
		}
	}
	show("lookups", "%d, all right", lookups)
	return nil
}

func (u *upkeep) weigh(nodes []devnet.Node) error {
	owner, ownerErr := peakMiB(nodes[0].PID)
	holder, err := peakMiB(nodes[1].PID)
	show("memory", "the owner has had %.0f MiB at its peak, and a holder %.0f", owner, holder)
	if owner > libraryBound {
		return fmt.Errorf("the owner must stay within %d MiB", libraryBound)
	}
	return errors.Join(ownerErr, err)
}
