package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// A node under a flood must serve this share of the others at their first try,
	// each within patience, and never have more than memoryBound MiB.
	servedBound, patience, memoryBound = 0.99, time.Second, 64
	// visitGap is the time between two requests of others.
	visitGap = 20 * time.Millisecond
	// hoard is far more records than a node's quota lets one owner have. At the pace
	// that one source is allowed, it takes hoardTime to get them all in.
	hoard, hoardTime = 250_000, 210 * time.Second
)

// flooder is the one address that floods come from, on many ports.
var flooder = netip.MustParseAddr("127.1.0.1")

// A flood is well-formed requests, sent over and over as fast as one core can.
type flood struct {
	name  string
	lasts time.Duration
	// The node turns most away unread, so they are still new to it in the next round.
	requests int
	request  func(i int) []byte
}

// besiege sends one flood after another to the same node, so that each meets what
// the earlier ones have left in it.
func besiege(ctx context.Context, program, dir string) error {
	// With a subnet limit, a node tells sources apart as it does on the internet.
	d, t, err := startTarget(ctx, program, dir, strainNodes, strainNodes)
	if err != nil {
		return err
	}
	defer d.Close()
	held, err := t.fill(ctx, d.Nodes)
	if err != nil {
		return err
	}
	s, long := t.speaker(), slices.Repeat([][]byte{make([]byte, 200)}, 3)
	everything := wire.Scope{Radius: keyspace.Everywhere, Span: wire.Everything}
	for _, f := range []flood{
		{name: "no flood", lasts: floodTime},
		{"one identity's lookups", floodTime, 200_000, func(i int) []byte { return s.seal(0, t.get(held[i%len(held)])) }},
		{"fresh identities' lookups", floodTime, 30_000, func(i int) []byte { return t.speaker().seal(0, t.get(held[i%len(held)])) }},
		{"fresh identities' records", floodTime, 10_000, func(int) []byte { s := t.speaker(); return s.seal(0, s.store(0)) }},
		{"one identity's records", hoardTime, hoard, func(i int) []byte { return s.seal(0, s.store(i)) }},
		{"longer versions of those", 6 * floodTime, hoard, func(i int) []byte { return s.seal(0, s.store(i, long...)) }},
		{"comparisons of all it holds", floodTime, 200_000, func(int) []byte { return s.seal(0, &wire.Compare{Scope: everything, Parts: 16}) }},
	} {
		if failure := t.withstand(ctx, f, held); failure != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", f.name, failure))
		}
	}
	return err
}

func (t *target) get(key record.Key) *wire.Get {
	return &wire.Get{Point: key.Point(t.rules.ID(), 0), Page: wire.Page{Limit: wire.MaxLimit}}
}

func (t *target) withstand(ctx context.Context, f flood, held []record.Key) error {
	requests := make([][]byte, f.requests)
	for i := range requests {
		requests[i] = f.request(i)
	}
	var sent int
	waits := make([]time.Duration, f.lasts/visitGap)
	group, running := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		sent, err = t.pour(running, requests, f.lasts)
		return err
	})
	for i, ticks := 0, time.Tick(visitGap); i < len(waits) && running.Err() == nil; i++ {
		<-ticks
		group.Go(func() (err error) {
			waits[i], err = t.visit(i, held[i%len(held)])
			return err
		})
	}
	err := group.Wait()
	status, statusErr := api.NewClient(t.API).Status(ctx)
	peak, peakErr := peakMiB(t.PID)
	if err := cmp.Or(err, statusErr, peakErr); err != nil {
		return err
	}

	slices.Sort(waits)
	n := len(waits)
	served, _ := slices.BinarySearch(waits, patience)
	fmt.Printf("%-28s%7.0f a second; %d of %d others served, p50 %.1f ms, p99 %.1f ms; %d records held, %.1f MiB at the peak\n",
		f.name, float64(sent)/f.lasts.Seconds(), served, n, 1000*waits[n/2].Seconds(), 1000*waits[n*99/100].Seconds(), status.Held, peak)
	if float64(served) < servedBound*float64(n) || peak > memoryBound {
		return fmt.Errorf("the node must serve %.0f%% of the others, within %d MiB", 100*servedBound, memoryBound)
	}
	return nil
}

// pour sends requests round and round, and returns how many it sent.
func (t *target) pour(ctx context.Context, requests [][]byte, lasts time.Duration) (sent int, err error) {
	conns := make([]*net.UDPConn, 4*sources)
	for i := range conns {
		if conns[i], err = t.dial(flooder); err != nil {
			return 0, err
		}
		defer conns[i].Close()
	}
	for end := time.Now().Add(lasts); len(requests) > 0 && err == nil && time.Now().Before(end); sent++ {
		_, err = conns[sent%len(conns)].Write(requests[sent%len(requests)])
		err = cmp.Or(err, ctx.Err())
	}
	return sent, err
}

// visit makes the ith request of others, and returns how long it took to be served,
// or patience. Each is a stranger. One in ten brings a record, and one in nine
// shares the flooder's subnet.
func (t *target) visit(i int, key record.Key) (time.Duration, error) {
	s, from := t.speaker(), netip.AddrFrom4([4]byte{127, 1, byte(i % 9), 2})
	var request wire.Request = t.get(key)
	if i%10 == 0 {
		request = s.store(0)
	}
	began := time.Now()
	reply, err := s.ask(from, request, patience)
	answer, answered := reply.(*wire.Answer)
	if _, stored := reply.(*wire.Stored); stored || answered && len(answer.Records) > 0 {
		return min(time.Since(began), patience), nil
	}
	return patience, err
}
