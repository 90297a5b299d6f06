//go:build !race

package dht

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// Each of these tests is an attack or an accident that an earlier release did not survive.

// A liar can have a peer ask it things without end: by Fetch, or by missing a request and then
// showing that it is alive. However many of its replies come too late, they are only its own.
func TestMembersThatAnswerTooLateCannotStopAPeer(t *testing.T) {
	t.Parallel()
	for name, count := range map[string]int{"one": 1, "a fifth": 8} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newGuardedWorld(t, 40)
			victim, liars, saved := w.nodes[1], w.nodes[40-count:], w.nodes[2].save(provide(0))
			w.intercept(liars, func(x *exchange) {
				if x.asker == victim {
					x.wait = rpc.ReplyWait + 50*time.Millisecond
					x.liar.later(rpc.ReplyWait, func() { x.liar.request(victim.contact, &wire.Ping{}) })
				}
			})
			w.repeat(200*time.Millisecond, func() {
				liars[0].request(victim.contact, &wire.Fetch{From: liars[0].contact.Position, Get: *w.get(content(99), 0)})
			})
			w.run(20 * time.Second)
			for range 30 {
				victim.expectWithin(time.Second, content(0), saved)
				w.run(10 * time.Second)
			}
			victim.save(provide(1))
		})
	}
}

// Each liar lists a page of versions that do not exist, under owners of its own, and is slow or
// silent when it is asked to show them.
func TestVersionsThatNobodyShowsCostAFewWaitsHoweverManyClaimThem(t *testing.T) {
	t.Parallel()
	for name, wait := range map[string]time.Duration{"slow": 200 * time.Millisecond, "silent": time.Hour} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 60)
			var saved []record.Record
			for i := range 20 {
				saved = append(saved, w.nodes[i].save(provide(i)))
			}
			w.intercept(w.nodes[40:], func(x *exchange) {
				get, ok := x.request.(*wire.Get)
				if !ok {
					return
				}
				bluff := &wire.Answer{Replica: true, Whole: true, More: true}
				for i := range record.Tag(wire.MaxLimit) {
					bluff.Page = append(bluff.Page, record.Version{Owner: record.Tag(x.liar.contact.Position) + i, Seq: 1})
				}
				if x.reply.Body = bluff; get.Limit == 0 {
					x.wait = wait
				}
			})
			for i, r := range saved {
				w.nodes[20+i].expectWithin(1500*time.Millisecond, content(i), r)
			}
		})
	}
}

// The liars are the closest 16 to the first key, so in its home and in those near it they are a quorum by themselves.
func TestAThirdOfMembersReplayingFromFastLinksSettleNoLookup(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 90)
	liars := w.closest(content(0))[:16]
	for _, n := range w.nodes[1:] {
		if len(liars) < 30 && !slices.Contains(liars, n) {
			liars = append(liars, n)
		}
	}
	honest := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return slices.Contains(liars, n) })
	reader := w.addBehindNAT()
	var old, newest []record.Record
	for i, owner := range honest[:40] {
		old, newest = append(old, owner.save(provide(i))), append(newest, owner.save(provide(i)))
	}
	// A liar's round trip is 40 ms, and an honest member's from 140 to 612.
	for i, n := range honest {
		n.delay = 50*time.Millisecond + time.Duration(i)*4*time.Millisecond
	}
	w.intercept(liars, replay(old...))
	w.run(5 * time.Minute)

	for _, reader := range []*node{reader, w.addBehindNAT()} {
		for _, want := range newest {
			r := reader.explain(want.Key())
			if !slices.Equal(r.Records, []record.Record{want}) {
				t.Fatalf("a lookup gave %d records and error %v, and not the newest version", len(r.Records), r.Err)
			}
			if !slices.ContainsFunc(honest, func(n *node) bool { return outcomeOf(n, r) == lookup.Held }) {
				t.Fatal("a lookup settled without an honest member")
			}
		}
	}
}

// An owner keeps a record dated as far ahead as the holders take, which is too far for a reader
// whose clock is a little behind theirs.
func TestARecordFromTheFutureDoesNotMakeLiarsOfItsHolders(t *testing.T) {
	t.Parallel()
	w := newGuardedWorld(t, 100)
	saved := w.nodes[2].save(provide(0))
	reader, holders := w.farthest(content(0))[0], w.closest(content(0))[:45]
	reader.kill()
	reader.offset = -2 * time.Second
	reader.start()
	w.run(2 * time.Minute)

	s := w.outsider()
	w.repeat(time.Second, func() {
		r := s.sign(func(d *record.Draft) { d.Seq = record.SeqAt(w.now.Add(network.Skew)) })
		for _, h := range holders {
			s.post(0, h, &wire.Store{Record: r})
		}
	})
	if w.run(2 * time.Second); len(holders[0].server.At(w.pointOf(content(0)))) != 2 {
		t.Fatal("the holders did not take the record")
	}
	for range 10 {
		r := reader.explain(content(0))
		if !slices.Contains(r.Records, saved) {
			t.Fatalf("the lookup gave %d records and error %v", len(r.Records), r.Err)
		}
		if slices.ContainsFunc(r.Steps, func(s lookup.Step) bool { return s.Outcome == lookup.Lied }) {
			t.Fatal("an honest holder was taken for a liar")
		}
		w.run(time.Second)
	}
}

// badger has liar make victim ask it 40 things a second.
func badger(victim, liar *node) {
	victim.w.repeat(200*time.Millisecond, func() {
		for range 8 {
			liar.request(victim.contact, &wire.Fetch{From: liar.contact.Position})
		}
	})
}

func TestOneMemberCannotWinTheClockVote(t *testing.T) {
	t.Parallel()
	w := newGuardedWorld(t, 40)
	victim, liar := w.nodes[1], w.nodes[2]
	w.rewrite([]*node{liar}, func(_ *node, reply *wire.Packet) {
		reply.Body, reply.Clock = &wire.Refusal{Reason: wire.BadClock}, w.now.Add(-3*time.Hour)
	})
	badger(victim, liar)
	for range 120 {
		if w.run(time.Second); victim.Status(w.now).ClockAhead.Abs() > time.Second {
			t.Fatalf("it believes that its clock is %v ahead", victim.Status(w.now).ClockAhead)
		}
	}
}

func TestOneMemberCannotMakeTheLinkLookLossyOrSlow(t *testing.T) {
	t.Parallel()
	w := newGuardedWorld(t, 40)
	victim, liar, saved := w.nodes[1], w.nodes[2], w.nodes[3].save(provide(0))
	patience, cost := victim.ep.Gauge.FullPatience(), victim.find(content(0)).Cost
	dice := rand.New(w.rand)
	w.intercept([]*node{liar}, func(x *exchange) {
		x.wait = []time.Duration{2 * time.Second, time.Hour}[dice.IntN(2)]
	})
	badger(victim, liar)
	for range 120 {
		w.run(time.Second)
		if g := &victim.ep.Gauge; g.FullPatience() != patience || g.ResponseRate() < 0.85 {
			t.Fatalf("its patience went from %v to %v, and it thinks that %.2f of peers answer", patience, g.FullPatience(), g.ResponseRate())
		}
	}
	if r := victim.find(content(0)); !slices.Contains(r.Records, saved) || r.Cost.Packets > cost.Packets {
		t.Errorf("a lookup went from %d packets to %d, with error %v", cost.Packets, r.Cost.Packets, r.Err)
	}
}

func TestOneNeighbourWithEndlessNewsCannotDrawOutARestart(t *testing.T) {
	t.Parallel()
	restart := func(attack bool, wait time.Duration) time.Duration {
		w := newGuardedWorld(t, 30)
		n, s, keys := w.nodes[5], w.outsider(), make([]record.Key, 400)
		for i := range keys {
			keys[i] = content(1000 + i)
		}
		slices.SortFunc(keys, func(a, b record.Key) int { return cmp.Compare(w.pointOf(a), w.pointOf(b)) })
		w.intercept(w.nodes[6:7], func(x *exchange) {
			if !attack {
				return
			}
			switch m := x.request.(type) {
			case *wire.Compare:
				x.reply.Body = &wire.Compared{CaughtUp: true, Radius: keyspace.Everywhere, Parts: []wire.Part{{Last: m.Scope.Last, Sum: 1}}}
			case *wire.Pull:
				i := slices.IndexFunc(keys, func(k record.Key) bool {
					return w.pointOf(k) > m.Scope.First.Point && n.repairer.Ball().Has(w.pointOf(k))
				})
				news := s.sign(func(d *record.Draft) { d.Key = keys[max(i, 0)] })
				x.reply.Body, x.wait = &wire.Pulled{More: true, Copies: []wire.Store{{Record: news}}}, wait
			}
		})
		n.kill()
		return n.start().awaitServing()
	}
	// A slow neighbour may be honest, so any one gets 1.2 s however quickly the rest are through.
	usual := restart(false, 0)
	for _, wait := range []time.Duration{0, 500 * time.Millisecond, 2500 * time.Millisecond} {
		if took := restart(true, wait); took > 2*time.Second || took > usual+1500*time.Millisecond {
			t.Errorf("with news every %v a restart took %v, and %v beside a neighbour that behaves", wait, took, usual)
		}
	}
}

func TestAStrangerWithoutWorkLearnsNothingOfAStore(t *testing.T) {
	t.Parallel()
	w := newGuardedWorld(t, 12)
	for i := range 100 {
		w.nodes[2+i%10].save(provide(i))
	}
	unminted, misplaced := w.outsider(), w.outsider()
	for valid := true; valid; {
		_, _ = w.rand.Read(unminted.secret[:])
		_, valid = w.rules.Puzzle.Try(unminted.secret.Key())
	}
	unminted.contact.Key, unminted.keyring = unminted.secret.Key(), identity.NewKeyring(unminted.secret)
	unminted.wire = wire.NewCodec(w.rules.ID(), unminted.keyring)

	target, scope := w.nodes[1], wire.Scope{Radius: keyspace.Everywhere, Span: wire.Everything}
	for _, s := range []*stranger{unminted, misplaced} {
		s.contact.Position = target.contact.Position ^ 1
		for _, body := range []wire.Request{&wire.Compare{Scope: scope, Parts: 47}, &wire.Pull{Scope: scope}, &wire.Recall{Limit: 1}} {
			if refusal, ok := s.ask(target, body).(*wire.Refusal); !ok || refusal.Reason != wire.BadWork {
				t.Errorf("a %T was not refused for its lack of work", body)
			}
		}
	}
}

// The clock is 9 minutes fast, which is within the skew allowed, and is then corrected.
func TestAClockThatIsSetBackDoesNotSilenceAPeer(t *testing.T) {
	t.Parallel()
	w := newGuardedWorld(t, 30)
	saved, n := w.nodes[1].save(provide(0)), w.add()
	n.contact.Addr, n.monotonic, n.offset = publicV4(99), true, 9*time.Minute
	n.start()
	w.run(3 * time.Minute)
	// A burst makes the peer keep an account for each source.
	for range 50 {
		w.outsider().post(0, n, &wire.Find{})
	}
	w.run(10 * time.Second)

	before := n.clock()
	if n.offset = 0; n.clock().Sub(before) != 0 || n.clock().Round(0).Sub(before.Round(0)) != -9*time.Minute {
		t.Fatal("the test cannot set the wall clock apart from the monotonic one")
	}
	for minute := range 11 {
		if _, answered := w.outsider().ask(n, &wire.Find{}).(*wire.Found); !answered || n.Role() != Serving {
			t.Fatalf("after %d minutes it is %v, and answers strangers: %t", minute, n.Role(), answered)
		}
		n.expect(content(0), saved)
		n.save(provide(1))
		w.run(time.Minute)
	}
}

func TestAPeerWhoseRememberedMembersAreGonePublishesThroughOneBootstrapPeer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 14)
	old, n := w.nodes[:13], w.nodes[13]
	w.run(40 * time.Minute)
	n.kill()
	for range 20 {
		w.add().start()
		w.run(time.Second)
	}
	w.run(2 * time.Minute)
	kill(old)
	w.run(30 * time.Minute)
	n.startWith(w.nodes[20].contact)
	w.run(time.Minute)
	w.nodes[21].expect(content(1), n.save(provide(1)))
}

// These round trips are where arithmetic on nanoseconds overflows 32 bits, and "make test" runs such a build too.
func TestALookupCostsTheSameHoweverLongTheRoundTrip(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 40)
	saved, reader := w.nodes[1].save(provide(0)), w.addBehindNAT()
	w.run(time.Minute)
	usual := reader.find(content(0)).Cost
	for _, ms := range []int{500, 550, 600, 700, 900} {
		trip := time.Duration(ms) * time.Millisecond
		reader.delay = trip/2 - oneWay
		w.run(5 * time.Minute)
		began := w.now
		r := reader.find(content(0))
		if !slices.Contains(r.Records, saved) || r.Cost.Packets != usual.Packets || w.now.Sub(began) > 2*trip {
			t.Errorf("with a round trip of %v it took %v and %d packets instead of %d, with error %v", trip, w.now.Sub(began), r.Cost.Packets, usual.Packets, r.Err)
		}
	}
}

func TestARequestThatOurOwnCapHoldsBackIsNeitherAnsweredNorMissed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	n, alive, dead := w.capped(func(Datagram, wire.Header) {}), w.nodes[1], w.nodes[2]
	dead.kill()
	n.Wake(n.clock())
	// These take about ten seconds at the cap, which is longer than any request is waited for.
	for range 500 {
		n.ep.Call(&rpc.Job{Purpose: wire.ForLookup}, w.nodes[3].contact, &wire.Sync{}, rpc.ReplyWait, func(*wire.Packet) {})
	}
	replies := map[*node]*wire.Packet{}
	for _, to := range []*node{alive, dead} {
		n.ep.Call(&rpc.Job{Purpose: wire.ForTable}, to.contact, &wire.Ping{}, rpc.ReplyWait, func(reply *wire.Packet) { replies[to] = reply })
	}
	n.drain()
	if w.run(rpc.ReplyWait + time.Second); len(replies) > 0 {
		t.Fatal("a request ended before it could have left")
	}
	w.run(time.Minute)
	if _, ok := rpc.BodyOf[*wire.Pong](replies[alive]); !ok || len(replies) != 2 || replies[dead] != nil {
		t.Errorf("the live peer's reply was %v, and the dead one's %v", replies[alive], replies[dead])
	}
}

// A driver calls these from wherever it must cause no output.
func TestLookingAtAPeerCausesNoOutput(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	n := w.nodes[1]
	saved := n.save(provide(0))
	n.paused = true
	w.run(time.Minute) // so that every kind of upkeep is overdue
	deadline := n.Deadline()
	if len(n.Returnable(n.clock(), []record.Record{saved})) != 1 || len(n.Returnable(saved.Expires().Add(time.Second), []record.Record{saved})) != 0 {
		t.Error("it does not go by the time that it is given")
	}
	n.Status(n.clock())
	if out := n.output; len(out.Datagrams)+len(out.Writes)+len(out.Results)+len(out.Notices) > 0 || !n.Deadline().Equal(deadline) {
		t.Errorf("there are %d datagrams, %d writes and the notices %v", len(out.Datagrams), len(out.Writes), out.Notices)
	}
}
