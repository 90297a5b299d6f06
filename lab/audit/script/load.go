package script

import (
	"encoding/hex"
	"fmt"
	"iter"
	"math/rand/v2"
	"time"

	"github.com/lanternway/lanternway/lab/audit/history"
)

// Keys are numbered by popularity. The old ones are published at the start, and the new ones all through the run.
const (
	oldKeys = 320
	newKeys = 300
)

type offer struct{ key, owner int }

func (s *Script) drawKeys() {
	for i := range oldKeys + newKeys {
		size := 32
		if i%5 == 3 {
			size = 20
		}
		s.keys = append(s.keys, hex.EncodeToString(s.bytes(size)))
	}
}

// load draws the calls. None waits for another.
func (s *Script) load() {
	s.writes()
	zipf := rand.NewZipf(s.rand, 1.1, 1, oldKeys-1)
	for at := range s.arrivals(10*second, s.Length, 35) {
		s.find(at, s.rand.IntN(len(s.Nodes)), int(zipf.Uint64()), "skewed")
	}
	for at := range s.arrivals(10*second, s.Length, 35) {
		s.find(at, s.rand.IntN(len(s.Nodes)), s.rand.IntN(len(s.keys)), "even")
	}
	for at := range s.arrivals(stormsEnd-90*second, stormsEnd-20*second, 60) {
		s.find(at, s.rand.IntN(len(s.Nodes)), 12, "flash")
	}
	for at := range s.arrivals(10*second, s.Length, 1) {
		s.call(at, s.rand.IntN(len(s.Nodes)), history.Browse, s.keys[s.rand.IntN(8)], "paged").Limit = 5 + s.rand.IntN(16)
	}
	for at := range s.arrivals(10*second, s.Length, 4) {
		s.call(at, s.rand.IntN(len(s.Nodes)), history.Locate, s.Nodes[s.rand.IntN(s.members)].Peer, "peer").Limit = 20
	}
	for _, misuse := range []string{"host", "origin", "key", "body", "short", "long", "limit"} {
		s.call(s.between(10*second, 60*second), s.rand.IntN(s.members), history.Misuse, s.keys[0], misuse)
	}
}

// writes gives the most popular key 70 providers, and the least up to three. Of the old keys, a quarter change all
// the time and a quarter only in storms, so that what was written in a storm is still the newest when it is judged.
func (s *Script) writes() {
	var restless, stormy []offer
	for key := range oldKeys {
		for _, owner := range s.some(max(70/(key+1), 1+s.rand.IntN(3))) {
			s.provide(s.between(8*second, 35*second), offer{key, owner}, time.Hour, false)
			switch key % 4 {
			case 0:
				restless = append(restless, offer{key, owner})
			case 2:
				stormy = append(stormy, offer{key, owner})
			}
		}
	}
	for key := oldKeys; key < len(s.keys); key++ {
		s.provide(s.between(35*second, s.Length-60*second), offer{key, s.rand.IntN(s.members)}, time.Hour, false)
	}
	for at := range s.arrivals(35*second, s.Length, 4) {
		s.change(at, restless)
	}
	for _, storm := range storms {
		for at := range s.arrivals(storm[0], storm[1]+8*second, 8) {
			s.change(at, stormy)
		}
	}
}

// change is an update, a withdrawal, a short life or a short life that is renewed. Some have another hard behind.
func (s *Script) change(at time.Duration, offers []offer) {
	o := offers[s.rand.IntN(len(offers))]
	for ; ; at += s.between(0, 300*time.Millisecond) {
		switch n := s.rand.IntN(100); {
		case n < 50:
			s.provide(at, o, time.Hour, n < 10)
		case n < 70:
			s.call(at, o.owner, history.Withdraw, s.keys[o.key], "")
		case n < 88:
			s.provide(at, o, s.between(5*second, 30*second).Truncate(second), false)
		default:
			s.provide(at, o, s.between(30*second, 60*second).Truncate(second), true)
		}
		if s.rand.IntN(10) > 0 {
			return
		}
	}
}

func (s *Script) provide(at time.Duration, o offer, ttl time.Duration, renew bool) *history.Call {
	c := s.call(at, o.owner, history.Provide, s.keys[o.key], "")
	c.Address, c.TTL, c.Renew = fmt.Sprintf("/ip4/192.0.2.%d/tcp/%d", uint8(o.owner), uint16(len(s.Calls))), ttl, renew
	return c
}

func (s *Script) find(at time.Duration, node, key int, draw string) {
	c := s.call(at, node, history.Find, s.keys[key], draw)
	c.Limit, c.Early = []int{3, 100, 20, 20, 20, 20, 20, 20}[s.rand.IntN(8)], s.rand.IntN(6) == 0
}

func (s *Script) call(at time.Duration, node int, op history.Op, key, draw string) *history.Call {
	c := &history.Call{Due: at, Node: node, Op: op, Key: key, Draw: draw}
	s.Calls = append(s.Calls, c)
	return c
}

// arrivals is a Poisson process.
func (s *Script) arrivals(from, to time.Duration, perSecond float64) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		for at := from; at < to && yield(at); {
			at += time.Duration(s.rand.ExpFloat64() / perSecond * float64(second))
		}
	}
}
