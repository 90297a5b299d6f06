package presence

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const place = keyspace.Point(0x9e3779b97f4a7c15)

// A scene is an owner at place, the members who witness it, and a reader far away.
type scene struct {
	*rpctest.Network
	owner, reader *rpctest.Node
	// members are the closest to the owner first, without the owner itself.
	members []*rpctest.Node
	checker *Checker
	// known is the owner's list.
	known *membership.Members
	gone  bool
	// ips are where the owner says that it is.
	ips record.IPs
}

// newScene makes the owner a member, or else puts it behind a NAT. extra more members stand right beside it.
func newScene(size, extra int, member bool) *scene {
	net := rpctest.New(1)
	s := &scene{Network: net, owner: net.Add(place), reader: net.Add(^place)}
	s.members = rpctest.Closest(place, slices.Concat(net.Scatter(size, rpctest.Anywhere), net.Scatter(extra, keyspace.Ball{Centre: place, Radius: 1 << 30})))
	listed := s.members
	if member {
		listed = append(slices.Clone(listed), s.owner)
	}
	grid := membershiptest.NewGrid(listed)
	for _, node := range listed {
		var w *Witness // Few of a large network are ever asked.
		node.Serve = func(q *rpc.Inquiry) {
			if w == nil {
				m, _ := grid.Settle(node)
				w = NewWitness(NewBeacon(node.Env, node.Endpoint, m))
				w.Assume([2]netip.AddrPort{node.Addr})
			}
			serve(w, q)
		}
	}
	s.known, _ = grid.Settle(s.owner)
	beacon := NewBeacon(s.owner.Env, s.owner.Endpoint, s.known)
	var pulse func()
	pulse = func() {
		if net.After(3*time.Second, pulse); !s.gone {
			beacon.Pulse(s.ips, [2]netip.AddrPort{})
		}
	}
	net.After(time.Duration(net.Rand.Int64N(int64(3*time.Second))), pulse)
	if !member {
		var sentTo []netip.AddrPort
		s.owner.Sent = func(to netip.AddrPort) { sentTo = append(sentTo, to) }
		s.owner.Admits = func(from netip.AddrPort) bool { return slices.Contains(sentTo, from) }
	}
	m, book := grid.Settle(s.reader)
	s.checker = NewChecker(NewBeacon(s.reader.Env, s.reader.Endpoint, m), routing.NewTable(s.reader.Env, m, book))
	net.Advance(10 * time.Second)
	return s
}

func serve(w *Witness, q *rpc.Inquiry) {
	switch m := q.Body.(type) {
	case *wire.Beat:
		w.ServeBeat(q, m)
	case *wire.Who:
		w.ServeWho(q, m)
	case *wire.Ping:
		q.Reply(&wire.Pong{})
	case *wire.Seek:
		w.ServeSeek(q, m)
	}
}

func (s *scene) kill() { s.gone, s.owner.Serve = true, rpctest.Silent }

func (s *scene) expect(t *testing.T, want State) {
	t.Helper()
	var got []State
	s.checker.Check(new(rpc.Job), s.owner.Key, func(state State) { got = append(got, state) })
	if s.Advance(Limit); !slices.Equal(got, []State{want}) {
		t.Errorf("the states are %v, want %v", got, want)
	}
}

// deny has nodes say at once that they have heard nothing.
func deny(nodes []*rpctest.Node) {
	for _, node := range nodes {
		node.Serve = rpctest.Always(&wire.Seen{})
	}
}

func TestAnOwnerIsOnlineUntilALifetimeAfterItHasGone(t *testing.T) {
	for _, size := range []int{1, 300, 12_000} {
		for _, member := range []bool{false, true} {
			s := newScene(size, 0, member)
			s.Advance(time.Minute)
			s.expect(t, Online)
			s.kill()
			s.Advance(Lifetime)
			s.expect(t, Gone)
		}
	}
}

func TestOneHonestWitnessIsEnoughThoughTheLiarsAreFaster(t *testing.T) {
	s := newScene(300, 0, false)
	deny(s.members[:Witnesses-1])
	s.members[Witnesses-1].Lag = 200 * time.Millisecond
	s.expect(t, Online)

	// The reader is blocked from this member, and its link is slow.
	s = newScene(300, 0, true)
	deny(s.members[1:])
	s.owner.Admits, s.owner.Lag = func(from netip.AddrPort) bool { return from != s.reader.Addr }, 800*time.Millisecond
	s.expect(t, Online)
}

func TestOneHonestListerIsEnough(t *testing.T) {
	s := newScene(12_000, 0, false)
	accomplices, asked := s.members[wire.MaxWitnesses:][:Witnesses], 0
	for _, node := range s.members {
		honest, lies := node.Serve, false
		node.Serve = func(q *rpc.Inquiry) {
			who, ok := q.Body.(*wire.Who)
			if ok && who.Sample {
				asked++
				lies = asked < listers
			}
			found := &wire.Found{Whole: true, Count: Witnesses, Contacts: rpctest.Contacts(accomplices)}
			switch {
			case !ok || !lies:
				honest(q)
			case who.Sample:
				q.Reply(&wire.Sampled{Digest: Digest(found), Contacts: found.Contacts[:wire.SampleSize]})
			default:
				q.Reply(found)
			}
		}
	}
	if s.expect(t, Online); asked != listers {
		t.Errorf("%d listers were asked", asked)
	}
}

func TestIDsThatArePlacedBesideAnOwnerCannotMakeItLookGone(t *testing.T) {
	for extra, want := range map[int]State{nearest: Online, 500: Unknown} {
		s := newScene(300, extra, false)
		deny(s.members[:extra])
		s.expect(t, want)
	}
}

// In one history the owner has stopped, and all its witnesses say so. In the other it runs behind its NAT, and they
// are all liars who say the same. The reader gets the same datagrams, and the first history needs the answer "offline".
// So that answer must cost an owner nothing but its place, and must end as soon as one witness is honest.
// TestAnOwnerWhoIsCalledOfflineIsStillReturned in package dht shows the first half.
func TestAnOwnerWithNoHonestWitnessIsGoneOnlyUntilItHasOne(t *testing.T) {
	for _, stopped := range []bool{true, false} {
		s := newScene(300, 0, false)
		honest := s.members[0].Serve
		if stopped {
			s.kill()
			s.Advance(Lifetime)
		} else {
			deny(s.members[:wire.MaxWitnesses])
		}
		s.expect(t, Gone)
		s.gone, s.members[0].Serve = false, honest
		s.Advance(latestFor)
		s.expect(t, Online)
	}
}

func TestACrowdThatOnlyTheOwnerIsShownDoesNotSwallowItsHeartbeats(t *testing.T) {
	s := newScene(300, 0, false)
	for _, sybil := range s.Scatter(100, keyspace.Ball{Centre: place, Radius: 1 << 30}) {
		if _, err := s.known.Admit(membershiptest.Announce(sybil)); err != nil {
			t.Fatal(err)
		}
	}
	s.Advance(3 * Lifetime)
	s.expect(t, Online)
}

func TestLiarsCannotKeepAnOwnerOnline(t *testing.T) {
	s := newScene(300, 0, false)
	last := Sign(s.owner.Env.Network, s.owner.Env.Keys, s.Now(), s.ips)
	s.kill()
	s.Advance(Lifetime + time.Second)
	s.members[0].Serve = rpctest.Always(&wire.Seen{Heartbeat: last})
	s.members[1].Serve = rpctest.Always(&wire.Seen{Heartbeat: wire.Heartbeat{At: s.Now(), Signature: last.Signature}})
	s.members[2].Serve = rpctest.Always(&wire.Seen{Heartbeat: Sign(s.owner.Env.Network, s.members[2].Env.Keys, s.Now(), s.ips)})
	s.expect(t, Gone)
}

func TestOneHonestWitnessKeepsAReplayedHeartbeatFromCounting(t *testing.T) {
	s := newScene(300, 0, false)
	last := Sign(s.owner.Env.Network, s.owner.Env.Keys, s.Now(), s.ips)
	s.kill()
	s.Advance(Lifetime + time.Second)
	for _, liar := range s.members[1:] {
		liar.Serve = rpctest.Always(&wire.Seen{Heartbeat: last})
	}
	s.expect(t, Unknown)
}

func TestWitnessesWhoAllReplayDoNotKeepAnOwnerOnline(t *testing.T) {
	s := newScene(300, 0, false)
	last := Sign(s.owner.Env.Network, s.owner.Env.Keys, s.Now(), s.ips)
	s.kill()
	s.Advance(5 * time.Minute)
	for _, liar := range s.members {
		liar.Serve = rpctest.Always(&wire.Seen{Heartbeat: last})
	}
	s.expect(t, Unknown)
}

// The witnesses show just what the replayers above do.
func TestAnOwnerWhoseClockIsWrongIsNeitherOnlineNorGone(t *testing.T) {
	for _, off := range []time.Duration{-5 * time.Minute, 5 * time.Minute} {
		s := newScene(300, 0, false)
		s.kill()
		s.Advance(Lifetime)
		s.owner.Env.Clock = timer.NewClock(s.Now().Add(off))
		for _, witness := range s.members[:wire.MaxWitnesses] {
			s.owner.Endpoint.Tell(wire.ForTable, witness.Contact, &wire.Beat{Heartbeat: Sign(s.owner.Env.Network, s.owner.Env.Keys, s.Now().Add(off), s.ips)})
		}
		s.Advance(time.Second)
		s.expect(t, Unknown)
	}
}

// Each is within ten minutes of the witnesses' clocks, so neither is told that its own is wrong.
func TestAnOwnerIsNotCalledGoneByAReaderWhoseClockIsFarFromItsOwn(t *testing.T) {
	for _, off := range []time.Duration{-18 * time.Minute, 18 * time.Minute} {
		s := newScene(300, 0, false)
		s.kill()
		s.Advance(Lifetime + time.Second)
		for _, witness := range s.members[:wire.MaxWitnesses] {
			s.owner.Endpoint.Tell(wire.ForTable, witness.Contact, &wire.Beat{Heartbeat: Sign(s.owner.Env.Network, s.owner.Env.Keys, s.Now().Add(off), s.ips)})
		}
		s.Advance(time.Second)
		s.expect(t, Unknown)
	}
}

func TestSilenceIsNoVerdict(t *testing.T) {
	s := newScene(300, 0, false)
	deny(s.members[:2])
	for _, node := range s.members[2:] {
		node.Serve = rpctest.Silent
	}
	s.expect(t, Unknown)
}

func TestSeeksCauseNoTrafficToTheirPeer(t *testing.T) {
	for _, gone := range []bool{false, true} {
		s := newScene(300, 0, true)
		if gone {
			s.kill()
		}
		for range 200 {
			for _, node := range s.members {
				s.reader.Endpoint.Tell(wire.ForLookup, node.Contact, &wire.Seek{Peer: s.owner.ID})
			}
			s.Advance(Period / 201)
		}
		if s.owner.Asked > 0 {
			t.Errorf("the member was sent %d requests", s.owner.Asked)
		}
	}
}

func TestAFullWitnessDeniesNobody(t *testing.T) {
	s := newScene(1, 0, false)
	witness := s.members[0]
	for _, flooder := range s.Scatter(maxWatched, rpctest.Anywhere) {
		flooder.Endpoint.Tell(wire.ForTable, witness.Contact, &wire.Beat{Heartbeat: wire.Heartbeat{At: s.Now()}})
		s.Advance(time.Millisecond)
	}
	s.Advance(time.Second)
	s.expect(t, Online)
	if _, refused := s.reader.Ask(witness, &wire.Seek{Peer: s.reader.ID}).(*wire.Refusal); !refused {
		t.Error("it speaks of a peer for whom it may have had no room")
	}
}

// The liars name witnesses who deny the owner, and the one who has heard it is unlikely to be in the honest sample.
func TestListersWhoCopyTheHonestDigestCannotKeepItsListFromAReader(t *testing.T) {
	for _, sendsAnother := range []bool{false, true} {
		s := newScene(12_000, 0, false)
		deny(s.members[1 : 2*Witnesses])
		truth := Digest(listOf(s.known, place, s.reader.Endpoint.Families))
		another := &wire.Found{Whole: true, Count: Witnesses, Contacts: rpctest.Contacts(s.members[1:][:Witnesses])}
		asked := 0
		for _, node := range s.members[2*Witnesses:] {
			honest, lies := node.Serve, false
			node.Serve = func(q *rpc.Inquiry) {
				sample := q.Body.(*wire.Who).Sample
				if sample {
					asked++
					lies = asked < listers
				}
				switch {
				case sample:
					q.Reply(&wire.Sampled{Digest: truth, Contacts: another.Contacts[:wire.SampleSize]})
				case !lies:
					honest(q)
				case sendsAnother:
					q.Reply(another)
				}
			}
		}
		s.expect(t, Online)
	}
}

func TestAReaderThatMayHearOnlyLiarsCallsNobodyOffline(t *testing.T) {
	s := newScene(300, 0, false)
	deny(s.members[:2*Witnesses])
	s.checker.View = func() view.View { return view.View{Lists: view.Young} }
	s.expect(t, Unknown)

	// Its list grows while the check goes on, which has taken its witnesses from the earlier one.
	s = newScene(300, 0, false)
	deny(s.members[:2*Witnesses])
	began := s.checker.env.Now()
	s.checker.View = func() view.View {
		if s.checker.env.Now().After(began) {
			return view.Sound()
		}
		return view.View{Lists: view.Young}
	}
	s.expect(t, Unknown)

	s = newScene(300, 0, false)
	around := s.members[:2*Witnesses]
	deny(around)
	for _, silent := range around[Witnesses/2-1:] {
		silent.Serve = rpctest.Silent
	}
	for i := range rpc.History {
		s.reader.Endpoint.Gauge.AssumePoll(rpctest.RoundTrip, i%4 == 0)
	}
	s.reader.Endpoint.Gauge.Assume()
	s.expect(t, Unknown)
}

// The polls know nothing yet in the first seconds of an overload.
func TestAMinorityOfQuickWitnessesMakesNobodyOffline(t *testing.T) {
	s := newScene(300, 0, false)
	deny(s.members[:Witnesses/2-1])
	for _, honest := range s.members[Witnesses/2-1:] {
		honest.Lag = 3 * time.Second
	}
	s.expect(t, Unknown)
}

func TestAnOwnerBeyondAPartitionIsNotOffline(t *testing.T) {
	s := newScene(300, 0, false)
	for i, member := range s.members {
		if i < 2*Witnesses {
			member.Serve = rpctest.Always(&wire.Seen{})
		}
		if i%5 >= 3 {
			member.Serve = rpctest.Silent
		}
	}
	gauge := &s.reader.Endpoint.Gauge
	for i := range rpc.History {
		gauge.AssumePoll(rpctest.RoundTrip, i%5 < 3)
	}
	gauge.Assume()
	s.expect(t, Unknown)
}

// withSilent returns a scene whose witnesses deny the owner, in which some of those and of the other members are silent.
func withSilent(size, witnesses, others, pollsAnswered int) *scene {
	s := newScene(size, 0, false)
	deny(s.members)
	for _, silent := range s.members[Witnesses-witnesses:][:witnesses+others] {
		silent.Serve = rpctest.Silent
	}
	for i := range rpc.Samples {
		s.reader.Endpoint.Gauge.AssumePoll(rpctest.RoundTrip, i < pollsAnswered)
	}
	s.reader.Endpoint.Gauge.Assume()
	return s
}

func TestASmallCommunityTellsAPartitionFromAQuarterThatHasStopped(t *testing.T) {
	for _, c := range []struct {
		size, silentWitnesses, silentOthers int
		want                                State
	}{
		{20, 6, 2, Unknown}, {20, 7, 1, Unknown}, {20, 6, 1, Gone},
		{40, 4, 8, Gone}, {40, 7, 5, Gone}, {40, 1, 15, Unknown}, {40, 0, 16, Unknown},
		{60, 4, 15, Gone}, {60, 4, 19, Unknown},
	} {
		for _, pollsAnswered := range []int{18, 21, 23, rpc.Samples} {
			withSilent(c.size, c.silentWitnesses, c.silentOthers, pollsAnswered).expect(t, c.want)
		}
	}
}

func TestChecksShareOneCensus(t *testing.T) {
	s := withSilent(40, 2, 2, rpc.Samples)
	pings, far := 0, s.members[39]
	far.Serve = func(q *rpc.Inquiry) {
		if _, isPing := q.Body.(*wire.Ping); isPing {
			pings++
		}
		q.Reply(&wire.Seen{})
	}
	gone := 0
	for _, stranger := range s.Scatter(20, rpctest.Anywhere) {
		s.checker.Check(new(rpc.Job), stranger.Key, func(state State) { gone += int(state) })
	}
	if s.Advance(Limit); gone != 20 || pings != 1 {
		t.Errorf("%d of 20 are gone, and a member was pinged %d times", gone, pings)
	}
}

// In one history a quarter of the members have stopped, and the owner too. In the others two fifths are cut off with
// the owner, and by chance may be only a quarter of its witnesses and of those polled.
func TestALuckySampleOfALargeNetworkMakesNoOwnerOffline(t *testing.T) {
	withSilent(300, 4, 71, rpc.Samples*3/4).expect(t, Gone)
	withSilent(300, 4, 116, rpc.Samples*3/5).expect(t, Unknown)
	withSilent(300, 4, 116, rpc.Samples*3/4).expect(t, Unknown)
}

// Two fifths are cut off with the owner, and by chance are only a fifth of the sample.
func TestAVeryLuckySampleOfALargeNetworkMakesNoOwnerOffline(t *testing.T) {
	withSilent(300, 3, 117, rpc.Samples*13/16).expect(t, Unknown)
}

// Two fifths are cut off with the owner, and by chance only one of the sample.
func TestTheLuckiestSampleOfALargeNetworkMakesNoOwnerOffline(t *testing.T) {
	withSilent(100, 1, 39, rpc.Samples).expect(t, Unknown)
}

// Sixteen of 40 members are cut off with the owner. By chance they are only 4 of its witnesses, and 11 of 32 polled.
func TestLuckySamplesMakeNoOwnerBeyondALargePartitionOffline(t *testing.T) {
	s := newScene(40, 0, false)
	deny(s.members)
	for _, beyond := range s.members[Witnesses-4:][:16] {
		beyond.Serve = rpctest.Silent
	}
	for i := range rpc.Samples {
		s.reader.Endpoint.Gauge.AssumePoll(rpctest.RoundTrip, i >= 11)
	}
	s.reader.Endpoint.Gauge.Assume()
	s.expect(t, Unknown)
}
