package paging

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
)

// queued is how long a reading of a crowd's waits to begin.
const queued = 10 * time.Millisecond

// A crowd is a scene whose searches go through a Sharer. A page is as it was when its reading began.
type crowd struct {
	*scene
	sharer Sharer
	begun  int
}

func newCrowd(t *testing.T) *crowd {
	c := &crowd{scene: newScene(t)}
	c.sharer = Sharer{Env: c.source.Env, Admits: func(record.Key, bool, bool) bool { return true }}
	c.sharer.Read = func(job *rpc.Job, q query.Query, _ func([]record.Record), done Done) Reading {
		r := new(fakeReading)
		r.giveUp = func() {
			r.stopped = true
			done(query.Answer{Err: query.ErrTimedOut}, presence.Findings{})
		}
		c.source.Env.After(queued, func() {
			if r.stopped {
				return
			}
			job.Begun, c.begun = true, c.begun+1
			r.giveUp = c.read(q, nil, func(a query.Answer, found presence.Findings) {
				if !r.stopped {
					done(a, found)
				}
			}).GiveUp
		})
		return r
	}
	return c
}

type outcome struct {
	Answer
	search *Search
	took   time.Duration
}

func (c *crowd) ask(r Request) *outcome {
	o, source, began := new(outcome), c.source, c.Now()
	deadline := began.Add(query.Deadline)
	if r.Within != 0 {
		deadline = began.Add(r.Within)
	}
	source.Read = func(q query.Query, early func([]record.Record), done Done) Reading {
		reading, _ := c.sharer.Ask(q, Caller{Deadline: deadline, Early: early, Done: done})
		return reading
	}
	var err error
	r.Keys = []record.Key{keyA}
	o.search, err = source.Start(r, nil, func(a Answer) { o.Answer, o.took = a, c.Now().Sub(began) })
	check(c.t, err)
	return o
}

func TestAHotKeyIsReadTwentyTimesASecondAndNobodyGetsAPageFromBeforeItsCall(t *testing.T) {
	c := newCrowd(t)
	var outcomes []*outcome
	var newest []record.Record
	for i := range 1000 {
		c.held[keyA] = nil
		c.provide(keyA, i, i+1, 1)
		outcomes, newest = append(outcomes, c.ask(Request{})), append(newest, c.held[keyA][0])
		c.Advance(time.Millisecond)
	}
	c.Advance(time.Second)
	for i, o := range outcomes {
		if len(o.Records) != 1 || slices.Index(newest, o.Records[0]) < i {
			t.Fatalf("call %d got %d records, or an earlier one (%v)", i, len(o.Records), o.Err)
		}
		if o.took > shareGap+queued+100*time.Millisecond {
			t.Fatalf("call %d took %v", i, o.took)
		}
	}
	if c.begun > 21 || c.sharer.latest != nil {
		t.Errorf("%d readings began, and %d are left", c.begun, len(c.sharer.latest))
	}
}

func TestEachCallerOfASharedPageHasItsOwnBlocksAndMayLeave(t *testing.T) {
	c := newCrowd(t)
	c.provide(keyA, 0, 3, 1)
	all := c.held[keyA]
	leaver := c.ask(Request{})
	blocker := c.ask(Request{Blocked: func(owner identity.Key) bool { return owner == all[0].Owner() }})
	plain := c.ask(Request{})
	leaver.search.Stop()
	c.Advance(time.Second)
	if !slices.Equal(blocker.Records, all[1:]) || !slices.Equal(plain.Records, all) || leaver.took != 0 || c.begun != 1 {
		t.Errorf("%d readings gave %d, %d and %d records", c.begun, len(leaver.Records), len(blocker.Records), len(plain.Records))
	}
	c.ask(Request{}).search.Stop()
	if c.Advance(time.Second); c.begun != 1 || c.sharer.latest != nil {
		t.Error("a reading has outlived its last caller")
	}
}

func TestAHurriedCallerCutsNoOtherCallShortAndAHeldOneEndsInTime(t *testing.T) {
	c := newCrowd(t)
	c.provide(keyA, 0, 1, 1)
	c.silent[keyA] = true
	withins := []time.Duration{400 * time.Millisecond, 100 * time.Millisecond, 0, 0}
	var outcomes []*outcome
	for i, within := range withins {
		if i == len(withins)-1 {
			c.Advance(2 * queued)
		}
		outcomes = append(outcomes, c.ask(Request{Within: within}))
	}
	c.Advance(2 * query.Deadline)
	for i, o := range outcomes {
		within := withins[i]
		if within == 0 {
			within = query.Deadline
		}
		if !errors.Is(o.Err, query.ErrTimedOut) || len(o.Unconfirmed) != 1 || o.took > within || o.took < within*3/4 {
			t.Errorf("a call with %v got %d records and %v after %v", within, len(o.Unconfirmed), o.Err, o.took)
		}
	}
}

// A field that is added to Query must be added to likeness too, or keep a query from being shared.
func TestQueriesThatDifferInAnyWayShareNoReading(t *testing.T) {
	for field := range reflect.TypeFor[query.Query]().Fields() {
		var q query.Query
		switch value := reflect.ValueOf(&q).Elem().FieldByIndex(field.Index); value.Interface().(type) {
		case bool:
			value.SetBool(true)
		case int:
			value.SetInt(1)
		case record.Key:
			value.Set(reflect.ValueOf(keyA))
		case query.Cursor:
			value.Set(reflect.ValueOf(query.Cursor{After: 1}))
		case []record.Tag:
			value.Set(reflect.ValueOf([]record.Tag{1}))
		default:
			if field.Name == "Blocked" || field.Name == "Token" { // Each Search applies the first, and only a watch has the second.
				continue
			}
		}
		if mayShare(q) && likenessOf(q, false) == likenessOf(query.Query{}, false) {
			t.Errorf("queries that differ in %s share a reading", field.Name)
		}
	}
}
