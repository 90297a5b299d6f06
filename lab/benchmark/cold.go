package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/devnet"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// In a network of full size nearly every peer of a call is a stranger. It costs a key exchange at both ends, and a
// puzzle check if a lister has named it. The cold case measures that with one real node among stand-ins, first as the
// caller and then as one who is asked. A call costs the caller's time, and that of serving each of its requests.

const (
	// coldCalls is how many lookups are made, and how many publishes. Each goes to a zone of its own.
	coldCalls = 50
	// The warm lookups are of warmKeys, whose members even a quiet node has room to remember. Rounds of them are
	// warmGap apart, or they would be spot checks.
	warmKeys, warmRounds, warmGap = 20, 4, 10 * time.Second
	// coldRequests is how many requests of each kind the node serves.
	coldRequests = 300
	// The gaps let the node fall asleep, as it does between the requests of a real network.
	callGap, requestGap = 100 * time.Millisecond, 10 * time.Millisecond
	// A node that receives fewer than idlePackets in idleTime has finished joining.
	idlePackets, idleTime = 30, 5 * time.Second
)

// A coldCase is the node, and what has been measured of it.
type coldCase struct {
	*target
	cast   *cast
	client *api.Client
	// idle is the share of a core that the node's upkeep takes. It is left out of all other figures.
	idle float64
	// serving is what it costs to answer a stranger.
	serving [requestKinds]time.Duration
}

// A requestKind groups the requests that cost about the same to serve.
type requestKind int

const (
	finds requestKind = iota
	gets
	stores
	others
	requestKinds
)

func kindOf(request wire.Body) requestKind {
	switch request.(type) {
	case *wire.Find:
		return finds
	case *wire.Get:
		return gets
	case *wire.Store:
		return stores
	}
	return others
}

// amongStrangers shows the processor time of a lookup and of a publish in a network of full size.
func amongStrangers(ctx context.Context, program, dir string) error {
	t, err := fullSizeTarget(ctx, program, dir)
	if err != nil {
		return err
	}
	keys, points := t.keysInOtherZones(2 * coldCalls)
	cast, err := t.standIns(ctx, points)
	if err != nil {
		return err
	}
	defer cast.close()
	stop, err := t.startAmong(ctx, cast)
	if err != nil {
		return err
	}
	defer stop()

	c := &coldCase{target: t, cast: cast, client: api.NewClient(t.API)}
	if err := c.join(ctx); err != nil {
		return err
	}
	if err := c.serve(); err != nil {
		return err
	}
	if err := c.lookUp(ctx, keys[:coldCalls]); err != nil {
		return err
	}
	if err := c.lookUpWarm(ctx, keys[:warmKeys]); err != nil {
		return err
	}
	err = c.call(ctx, "publish", func(i int) error {
		_, err := c.client.Provide(ctx, keys[coldCalls+i], api.Offer{})
		return err
	})
	if err != nil {
		return err
	}
	return c.tryDoors(ctx, &doors{program: program, client: c.client.HTTP})
}

// tryDoors shows the node's own time for a call through each interface. It must not grow with the node's lists.
// The keys are absent, and in the node's own zone. An announce to the tracker is a publish too.
func (c *coldCase) tryDoors(ctx context.Context, d *doors) error {
	status := func(ctx context.Context, _ devnet.Node, _ string) (int, error) {
		_, err := c.client.Status(ctx)
		return 0, err
	}
	var times []any
	for _, find := range []finder{d.findByHTTP, d.findByRouter, d.findByTracker, status} {
		own, err := c.each(coldCalls/2, callGap, func(int) error {
			return expect(0, 0)(find(ctx, c.Node, c.hashInOwnZone()))
		})
		if err != nil {
			return err
		}
		times = append(times, ms(own))
	}
	show("doors", "%.1f ms at the caller by HTTP, %.1f by the router, %.1f by the tracker; %.1f for a status", times...)
	return nil
}

func (t *target) hashInOwnZone() string {
	for zone := t.position().Subtree(fullShape.ZoneBits); ; {
		hash := hexKeys(1)[0]
		key, _ := lanternway.ParseKey(hash) // It is well formed.
		if zone.Has(record.ProvidersOf(key.Multihash()).Point(t.rules.ID(), 0)) {
			return hash
		}
	}
}

// keysInOtherZones returns the same n keys in every run, and their points. No two of them share a zone.
func (t *target) keysInOtherZones(n int) (keys []lanternway.Key, points []keyspace.Point) {
	taken := map[keyspace.Range]bool{t.position().Subtree(fullShape.ZoneBits): true}
	for i := 0; len(keys) < n; i++ {
		key, _ := lanternway.KeyOf(strings.NewReader(fmt.Sprint(i)))
		point := record.ProvidersOf(key.Multihash()).Point(t.rules.ID(), 0)
		zone := point.Subtree(fullShape.ZoneBits)
		if !taken[zone] {
			taken[zone] = true
			keys, points = append(keys, key), append(points, point)
		}
	}
	return keys, points
}

// join waits until the node has its lists and has fallen quiet, and measures its upkeep.
func (c *coldCase) join(ctx context.Context) error {
	status, err := c.awaitLists(ctx, len(c.cast.members))
	for began := time.Now(); err == nil && time.Since(began) < joinTime; {
		before, received := runTime(c.PID), status.Received.Packets
		time.Sleep(idleTime)
		c.idle = float64(runTime(c.PID)-before) / float64(idleTime)
		status, err = c.client.Status(ctx)
		if err == nil && status.Received.Packets-received < idlePackets {
			show("joining", "%.1f CPU-seconds to list %d members; then %.2f ms a second",
				before.Seconds(), status.Contacts, 1000*c.idle)
			return nil
		}
	}
	return errors.Join(errors.New("the node has not finished joining"), err)
}

// serve has strangers ask the node, each one once.
func (c *coldCase) serve() (err error) {
	var held []record.Key
	for range coldRequests / 10 {
		held = append(held, c.keyNearby())
	}
	point := func(i int) keyspace.Point { return held[i%len(held)].Point(c.rules.ID(), 0) }
	for _, kind := range []requestKind{stores, finds, gets, others} {
		c.serving[kind], err = c.each(coldRequests, requestGap, func(i int) error {
			s := c.speaker()
			request := [requestKinds]wire.Request{
				finds:  &wire.Find{Point: point(i)},
				gets:   &wire.Get{Point: point(i), Page: wire.Page{Limit: wire.MaxLimit}},
				stores: s.storeUnder(held[i%len(held)], someAddress),
				others: &wire.Ping{},
			}[kind]
			reply, err := s.ask(netip.AddrFrom4([4]byte{127, 3, byte(i >> 8), byte(i)}), request, 10*time.Second)
			if _, refused := reply.(*wire.Refusal); refused || reply == nil {
				return errors.Join(fmt.Errorf("a stranger's %T got %#v", request, reply), err)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	show("serving", "%.2f ms for a stranger's Find, %.2f for a Get, %.2f for a Store and %.2f for a Ping",
		ms(c.serving[finds]), ms(c.serving[gets]), ms(c.serving[stores]), ms(c.serving[others]))
	return nil
}

// lookUp has the node find one stranger's record under each key.
func (c *coldCase) lookUp(ctx context.Context, keys []lanternway.Key) error {
	return c.call(ctx, "lookup", func(i int) error {
		owner := c.speaker()
		c.cast.hold(owner.storeUnder(record.ProvidersOf(keys[i].Multihash()), someAddress).Record)
		a, err := c.client.Find(ctx, keys[i], api.Query{})
		if len(a.Records) != 1 || a.Records[0].Owner != owner.id.Key {
			return errors.Join(fmt.Errorf("a lookup gave %v", a.Records), err)
		}
		return nil
	})
}

// lookUpWarm shows what a lookup costs a busy reader, which has met the members before and makes many at once.
func (c *coldCase) lookUpWarm(ctx context.Context, keys []lanternway.Key) error {
	var times []time.Duration
	for range warmRounds {
		time.Sleep(warmGap)
		own, err := c.each(1, 0, func(int) error {
			errs := make([]error, len(keys))
			var calls sync.WaitGroup
			for i, key := range keys {
				calls.Go(func() {
					a, err := c.client.Find(ctx, key, api.Query{})
					if len(a.Records) != 1 {
						errs[i] = errors.Join(fmt.Errorf("a lookup gave %v", a.Records), err)
					}
				})
			}
			calls.Wait()
			return errors.Join(errs...)
		})
		if err != nil {
			return err
		}
		times = append(times, own/time.Duration(len(keys)))
	}
	times = times[1:] // The first round meets the listers that the cold lookups had not drawn.
	show("warm", "%.1f to %.1f ms of CPU at the caller for a lookup", ms(slices.Min(times)), ms(slices.Max(times)))
	return nil
}

// call makes coldCalls calls, and shows what one costs all peers together.
func (c *coldCase) call(ctx context.Context, name string, call func(i int) error) error {
	before, beforeErr := c.client.Status(ctx)
	c.cast.takeAsked()
	own, err := c.each(coldCalls, callGap, call)
	after, afterErr := c.client.Status(ctx)
	if err := errors.Join(beforeErr, err, afterErr); err != nil {
		return err
	}
	requests, theirs := 0, time.Duration(0)
	for kind, n := range c.cast.takeAsked() {
		requests += n
		theirs += c.serving[kind] * time.Duration(n) / coldCalls
	}
	show(name, "%.1f ms of CPU: %.1f at the caller, with %d puzzle checks, and %.1f to serve its %d requests",
		ms(own+theirs), ms(own), (after.PuzzleChecks-before.PuzzleChecks)/coldCalls, ms(theirs), requests/coldCalls)
	return nil
}

// each returns the node's processor time for one of n pieces of work, with whatever it does just after them.
func (c *coldCase) each(n int, gap time.Duration, work func(i int) error) (time.Duration, error) {
	before, began := runTime(c.PID), time.Now()
	for i := range n {
		if err := work(i); err != nil {
			return 0, err
		}
		time.Sleep(gap)
	}
	time.Sleep(time.Second)
	upkeep := time.Duration(c.idle * float64(time.Since(began)))
	return (runTime(c.PID) - before - upkeep) / time.Duration(n), nil
}
