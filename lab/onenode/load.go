//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// maxOpen is how many calls a load has open at most. One that is due beyond that counts as not sent.
const maxOpen = 16000

// arrivals makes calls at random times, whether or not the earlier ones have ended, and waits for all.
// It notes those that were due after warm.
func arrivals(rate float64, warm, d time.Duration, most int, call func() string) *tally {
	var calls sync.WaitGroup
	t, open, began := new(tally), make(chan struct{}, most), time.Now()
	for at := time.Duration(0); at < warm+d; at += time.Duration(rand.ExpFloat64() / rate * float64(time.Second)) {
		if wait := at - time.Since(began); wait > 0 {
			time.Sleep(max(wait, time.Millisecond))
		}
		due := at
		note := func(outcome string) {
			if due >= warm {
				t.note(outcome, time.Since(began)-due)
			}
		}
		select {
		case open <- struct{}{}:
			calls.Go(func() {
				note(call())
				<-open
			})
		default:
			note("not-sent")
		}
	}
	calls.Wait()
	return t
}

func (r *rig) load(s step) error {
	d, err := r.openDoor(s)
	if err != nil {
		return err
	}
	defer d.close()
	warm, lasts, draw := s.time("warm", 3*time.Second), s.time("for", 8*time.Second), r.drawer(s, "zipf")
	var answered atomic.Int64
	var rate float64
	var before, after sample
	var measuring, samples sync.WaitGroup
	measuring.Go(func() {
		// A sample may have to wait for the node, and must not make the count longer.
		time.Sleep(warm)
		first := answered.Load()
		samples.Go(func() { before = r.measure(d.pid) })
		defer r.profile(s, lasts)()
		time.Sleep(lasts)
		rate = float64(answered.Load()-first) / lasts.Seconds()
		after = r.measure(d.pid)
		samples.Wait()
	})
	t := arrivals(s.number("rate", 1000), warm, lasts, min(s.count("open", maxOpen/2), maxOpen), func() string {
		outcome := d.ask(draw())
		if outcome == right {
			answered.Add(1)
		}
		return outcome
	})
	measuring.Wait()
	if t.share() >= 0.99 && t.wait(0.99) < time.Second {
		r.mu.Lock()
		r.best = max(r.best, rate)
		r.mu.Unlock()
	}
	r.say(s, "%.0f/s, %s | %s", rate, t, before.until(after, rate))
	return nil
}

func (r *rig) list(s step) error {
	var t tally
	var lists sync.WaitGroup
	before, draw := r.measureNode(), r.drawer(s, "new")
	for range s.count("lists", 1) {
		questions := make([]question, s.count("n", 20000))
		for i := range questions {
			questions[i] = draw()
		}
		lists.Go(func() {
			for range len(questions) - r.askList(questions, &t, before.at) {
				t.note("missing", 0)
			}
		})
	}
	lists.Wait()
	after := r.measureNode()
	rate := float64(len(t.waits)) / after.at.Sub(before.at).Seconds()
	r.say(s, "%.0f/s, %s | %s", rate, &t, before.until(after, rate))
	return nil
}

// askList returns how many lines it has noted.
func (r *rig) askList(questions []question, t *tally, began time.Time) (lines int) {
	var list []string
	for _, q := range questions {
		list = append(list, q.key)
	}
	body, _ := json.Marshal(map[string]any{"keys": list}) // Plain data cannot fail.
	response, err := client.Post("http://"+r.subject.api+"/v1/lookups", "application/json", bytes.NewReader(body))
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	for in := json.NewDecoder(response.Body); lines < len(questions); lines++ {
		var a answer
		switch {
		case in.Decode(&a) != nil:
			return lines
		case a.Status != http.StatusOK && a.Status != http.StatusNotFound:
			t.note(fmt.Sprint("status-", a.Status), 0)
		default:
			t.note(r.judge(a.addresses(), questions[a.Index].port), time.Since(began))
		}
	}
	return lines
}

// watch reports how much the node's memory has grown for each watch, by the end of the step.
func (r *rig) watch(s step) error {
	const changed, port = 20, 9000
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Minute)
	defer cancel()
	n, kind, before := s.count("n", 1000), fmt.Sprint("watched", r.fresh.Add(1)), r.measureNode()
	r.owners = max(r.owners, 1)
	var first, shown tally
	var begun, ended sync.WaitGroup
	published := make([]atomic.Int64, n)
	begun.Add(n)
	for i := range n {
		ended.Go(func() {
			got := r.follow(ctx, r.keyOf(kind, i), func(outcome string) {
				first.note(outcome, time.Since(before.at))
				begun.Done()
			})
			switch took := time.Since(r.began) - time.Duration(published[i].Load()); {
			case len(got) == 1 && got[0] == addressAt(r.holders[1].ip, port) && i < changed:
				shown.note(right, took)
			case len(got) > 0:
				shown.note(r.judge(got, 0), took)
			case i < changed:
				shown.note("never", 0)
			}
		})
	}
	begun.Wait()
	lasts := s.time("for", 20*time.Second)
	for i := range min(changed, n) {
		published[i].Store(int64(time.Since(r.began)))
		offer := map[string]any{"addresses": []string{addressAt("0.0.0.0", port)}, "ttl_seconds": 600}
		go r.holders[1].call("PUT", "/v1/providers/"+r.keyOf(kind, i), offer, nil)
		time.Sleep(lasts / 2 / changed)
	}
	time.Sleep(lasts / 2)
	after := r.measureNode()
	cancel()
	ended.Wait()
	r.say(s, "%.0f kB each, %.0f MiB | first pages %s | changes %s",
		(after.memory-before.memory)*(1<<20)/1000/float64(n), after.memory, &first, &shown)
	return nil
}

// follow watches a key until it has a record or ctx ends. It tells began how the watch has begun.
func (r *rig) follow(ctx context.Context, key string, began func(outcome string)) (addresses []string) {
	url := "http://" + r.subject.api + "/v1/providers/" + key + "?watch=true"
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		began("broken")
		return nil
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		began(fmt.Sprint("http-", response.StatusCode))
		return nil
	}
	began(right)
	for in := json.NewDecoder(response.Body); len(addresses) == 0; {
		var a answer
		if in.Decode(&a) != nil {
			break
		}
		addresses = a.addresses()
	}
	return addresses
}
