//go:build linux

package main

import (
	"crypto/sha1"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// Keys are saved in batches, and those of each have a port of their own.
	batch = 1000
	// hotKeys is how many saved keys are hot, and how many absent ones. Zipf's law goes over absentKeys of those.
	hotKeys, absentKeys = 10, 1_000_000
)

// keys are those of one run, which are new to every run.
type keys struct {
	salt string
	// The latest save was of so many keys of a kind, by so many owners.
	kind          string
	saved, owners int
	turn, fresh   atomic.Int64
}

// A question is a key, and the port in its records, or 0 if it has none.
type question struct {
	key  string
	port int
}

func (ks *keys) keyOf(kind string, i int) string {
	sum := sha1.Sum(fmt.Appendf(nil, "%s %s %d", ks.salt, kind, i))
	return hex.EncodeToString(sum[:])
}

func portOf(i int) int { return 10000 + i/batch }

func addressAt(ip string, port int) string { return fmt.Sprintf("/ip4/%s/tcp/%d", ip, port) }

// zipf draws from n ranks with an exponent of about 1.
func zipf(n int) int { return int(math.Pow(float64(n+1), rand.Float64())) - 1 }

// drawer returns what draws the questions of a step. The saved keys come round again after the last.
func (ks *keys) drawer(s step, usual string) func() question {
	pattern, absent := s.word("keys", usual), s.number("absent", 0.5)
	return func() question {
		var i int
		isAbsent := ks.saved == 0 || rand.Float64() < absent
		switch {
		case pattern == "hot":
			i = rand.N(hotKeys)
		case pattern == "zipf" && isAbsent:
			i = zipf(absentKeys)
		case pattern == "zipf":
			i = zipf(ks.saved)
		case isAbsent:
			i = absentKeys + int(ks.fresh.Add(1))
		default:
			i = ks.saved - 1 - int(ks.turn.Add(1))%ks.saved
		}
		if isAbsent {
			return question{key: ks.keyOf("absent", i)}
		}
		return question{ks.keyOf(ks.kind, i), portOf(i)}
	}
}

// ownersOf returns the nodes that save the keys with a port. Each batch has others, so that many work at once.
func (r *rig) ownersOf(port int) (owners []*node) {
	for i := range r.owners {
		owners = append(owners, r.holders[(port*r.owners+i)%len(r.holders)])
	}
	return owners
}

func (r *rig) save(s step) error {
	r.kind, r.saved, r.owners = fmt.Sprint("saved", r.fresh.Add(1)), s.count("keys", 20000), s.count("owners", 1)
	began := time.Now()
	for first := 0; first < r.saved; first += batch {
		var list []string
		for i := first; i < min(first+batch, r.saved); i++ {
			list = append(list, r.keyOf(r.kind, i))
		}
		body := map[string]any{"keys": list, "addresses": []string{addressAt("0.0.0.0", portOf(first))}}
		for _, owner := range r.ownersOf(portOf(first)) {
			if code := owner.call("POST", "/v1/batch", body, nil); code != http.StatusAccepted {
				return fmt.Errorf("a batch got %d", code)
			}
		}
	}
	for _, n := range r.holders {
		isDone := func() bool { s := n.status(); return s.Role != "" && s.Unsaved == 0 }
		if err := await("the keys to be saved", 10*time.Minute, isDone); err != nil {
			return err
		}
	}
	r.say(s, "%.0f records a second", float64(r.saved*r.owners)/time.Since(began).Seconds())
	return nil
}

// An answer is that of /v1/providers, /v1/lookups or /routing/v1.
type answer struct {
	Index, Status int
	Records       []struct {
		Addresses []string
		Expires   time.Time
	}
	Providers []struct {
		Addrs       []string
		Unconfirmed bool
	}
}

func (a answer) addresses() (all []string) {
	for _, r := range a.Records {
		all = append(all, r.Addresses...)
		if time.Since(r.Expires) > time.Second {
			all = append(all, "expired")
		}
	}
	for _, p := range a.Providers {
		all = append(all, p.Addrs...)
	}
	return all
}

// judgeAnswer is judge for an answer that may say that it is unconfirmed, and may then lack some addresses.
func (r *rig) judgeAnswer(a answer, port int) string {
	got := a.addresses()
	if len(a.Providers) == 0 || !a.Providers[0].Unconfirmed {
		return r.judge(got, port)
	}
	isForeign := func(address string) bool { return !slices.Contains(r.addressesOf(port), address) }
	if slices.ContainsFunc(got, isForeign) {
		return r.judge(got, port)
	}
	return "unconfirmed"
}

func (r *rig) addressesOf(port int) (addresses []string) {
	if port == 0 {
		return nil
	}
	for _, owner := range r.ownersOf(port) {
		addresses = append(addresses, addressAt(owner.ip, port))
	}
	return addresses
}

// judge returns the outcome of an answer that has some addresses. It leaves out what the announces have published.
func (r *rig) judge(got []string, port int) string {
	got = slices.DeleteFunc(got, func(a string) bool {
		return strings.HasSuffix(a, fmt.Sprint("/", clientPort)) || a == "/dns/downloading.invalid"
	})
	want := r.addressesOf(port)
	slices.Sort(got)
	slices.Sort(want)
	if slices.Equal(got, want) {
		return right
	}
	if r.wrongs.Add(1) <= 5 {
		r.say(step{text: "WRONG"}, "wanted %d addresses with port %d, got %v", len(want), port, got)
	}
	return "WRONG"
}
