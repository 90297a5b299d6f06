package rpc_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A sender always has more to send, through an uplink with an endless buffer.
type sender struct {
	*rpctest.Node
	net     *rpctest.Network
	members []*rpctest.Node
	// queued is how long each datagram has waited at the uplink.
	queued []time.Duration
	sent   uint64
}

func newSender(bytesPerSecond int) *sender {
	net := rpctest.New(1)
	s := &sender{Node: answering(net, 0), net: net}
	for i := range rpc.Samples {
		member := answering(net, time.Duration(i)*5*time.Millisecond)
		s.members = append(s.members, member)
		s.Endpoint.Window.Enrol(member.Position, rpctest.RoundTrip+member.Lag, true)
	}
	s.Endpoint.Window.Member = func(position keyspace.Point) (wire.Contact, bool) {
		return s.members[slices.IndexFunc(s.members, func(n *rpctest.Node) bool { return n.Position == position })].Contact, true
	}
	var free time.Time
	s.Sent = func(netip.AddrPort) {
		before := s.sent
		s.sent = s.Endpoint.Counters.Sent[wire.ForRenewal].Bytes + s.Endpoint.Counters.Sent[wire.ForTable].Bytes
		s.Lag = max(free.Sub(net.Now()), 0) + time.Duration(s.sent-before)*time.Second/time.Duration(bytesPerSecond)
		free, s.queued = net.Now().Add(s.Lag), append(s.queued, s.Lag)
	}
	return s
}

// pour keeps so many requests waiting or out, to peers drawn from to, for a time. It returns the bytes a second that left.
func (s *sender) pour(requests int, to []*rpctest.Node, lasts time.Duration) int {
	job, before := &rpc.Job{Purpose: wire.ForRenewal}, s.sent
	var next func(*wire.Packet)
	next = func(*wire.Packet) {
		s.Endpoint.Call(job, to[s.net.Rand.IntN(len(to))].Contact, &wire.Find{}, rpc.ReplyWait, next)
	}
	for range requests {
		next(nil)
	}
	s.net.Advance(lasts)
	job.Over = true
	return int(float64(s.sent-before) / lasts.Seconds())
}

func TestAWindowFindsWhatTheUplinkCarriesAndKeepsItsQueueShort(t *testing.T) {
	for _, rate := range []int{12_500, 125_000, 1_250_000} {
		s := newSender(rate)
		s.pour(2000, s.members, 30*time.Second)
		s.queued = nil
		carried := s.pour(2000, s.members, 20*time.Second)
		slices.Sort(s.queued)
		median, worst := s.queued[len(s.queued)/2], s.queued[len(s.queued)*99/100]
		t.Logf("of %d bytes a second it sends %d, which queue for %v at the median and %v at the p99", rate, carried, median, worst)
		if carried < rate*3/4 || median > 150*time.Millisecond || worst > 400*time.Millisecond {
			t.Error("that is too little, or too long")
		}
		if overload := s.Endpoint.Overload(); overload != rpc.Link {
			t.Errorf("the overload is %q", overload)
		}
	}
}

func TestALastingRiseOfAllRoundTripsIsSoonToldFromAQueue(t *testing.T) {
	const requests, rise = 300, 120 * time.Millisecond
	s, fair := newSender(1<<30), newSender(1<<30)
	for i := range s.members {
		s.members[i].Lag += rise
		fair.members[i].Lag += rise
		fair.Endpoint.Window.Enrol(fair.members[i].Position, rpctest.RoundTrip+fair.members[i].Lag, true)
	}
	s.pour(requests, s.members, 8*time.Second)
	want := fair.pour(requests, fair.members, 10*time.Second)
	if got := s.pour(requests, s.members, 10*time.Second); got < want*9/10 {
		t.Errorf("%d bytes a second are sent instead of %d", got, want)
	}
}

func TestAFifthOfTheMembersCannotShrinkTheWindow(t *testing.T) {
	for name, lie := range map[string]func(*rpctest.Node){
		"late":   func(n *rpctest.Node) { n.Lag = 700 * time.Millisecond },
		"silent": func(n *rpctest.Node) { n.Serve = rpctest.Silent },
	} {
		s := newSender(1 << 30)
		liars, honest := s.members[:rpc.Samples/5+1], s.members[rpc.Samples/5+1:]
		for _, n := range liars {
			lie(n)
		}
		const requests = 300
		fair := newSender(1 << 30)
		want := fair.pour(requests, fair.members[len(liars):], 30*time.Second)
		if got := s.pour(requests, honest, 30*time.Second); got < want*9/10 {
			t.Errorf("with a fifth who are %s, %d bytes a second are sent instead of %d", name, got, want)
		}
	}
}

func TestPeersThatWeDidNotDrawHaveNoSayInTheWindow(t *testing.T) {
	s := newSender(1 << 30)
	before := s.Endpoint.Window.Limit()
	if s.pour(500, []*rpctest.Node{answering(s.net, 2*time.Second)}, time.Minute); s.Endpoint.Window.Limit() < before || s.Endpoint.Congested() {
		t.Errorf("one slow peer has taken the limit from %d to %d", before, s.Endpoint.Window.Limit())
	}
}

// fallBehind has a node read datagrams that have waited for so long, for a time.
func fallBehind(net *rpctest.Network, node *rpctest.Node, by, lasts time.Duration) {
	for at := time.Duration(0); at < lasts; at += 100 * time.Millisecond {
		net.After(at, func() { node.Endpoint.SetBacklog(by) })
	}
	net.Advance(0)
}

func TestAWaitLastsUntilAllThatArrivedWithinItHasBeenRead(t *testing.T) {
	net := rpctest.New(1)
	const backlog = 2 * time.Second
	us := answering(net, 0)
	fallBehind(net, us, backlog, time.Minute)
	f, replies := fanOut(us, func() {}, answering(net, backlog), answering(net, time.Hour))
	if took := net.Until(time.Minute, func() bool { return !f.Waiting() }); took != patience+backlog || !slices.Equal(*replies, []bool{true}) {
		t.Errorf("the wait was %v, and the replies were timely: %v", took, *replies)
	}
}

func TestAWaitThatABacklogHasRevivedEndsWithACall(t *testing.T) {
	net := rpctest.New(1)
	us, calls := answering(net, 0), 0
	f, _ := fanOut(us, func() { calls++ }, answering(net, time.Hour))
	net.Advance(patience + time.Millisecond)
	if us.Endpoint.SetBacklog(5 * time.Millisecond); calls != 1 || !f.Waiting() {
		t.Fatalf("after %d calls, waiting is %t", calls, f.Waiting())
	}
	if net.Advance(5 * time.Millisecond); calls != 2 || f.Waiting() {
		t.Errorf("after %d calls, waiting is %t", calls, f.Waiting())
	}
}

func TestAPeerThatIsFarBehindShedsLoadUntilItHasCaughtUp(t *testing.T) {
	net := rpctest.New(1)
	us, them, job := answering(net, 0), answering(net, 0), new(rpc.Job)
	us.Missed = func(wire.Contact) { t.Error("a peer was taken for silent") }
	fallBehind(net, us, 2*rpc.ReplyWait, time.Minute)
	if _, busy := them.Ask(us, &wire.Ping{}).(*wire.Refusal); !busy || us.Asked > 0 || us.Endpoint.Overload() != rpc.Processor {
		t.Errorf("busy is %t, and the overload %q", busy, us.Endpoint.Overload())
	}
	us.Ask(answering(net, time.Hour), &wire.Ping{})
	retries := 0
	for range 100 {
		us.Endpoint.Admit(&rpc.Job{Purpose: wire.ForPublish}, func() {})
		if net.Advance(time.Millisecond); us.Endpoint.MayRetry(job, false) {
			retries++
		}
	}
	if retries < 10 || retries > 13 {
		t.Errorf("100 jobs had %d retries", retries)
	}

	net.Advance(time.Minute + 10*time.Second)
	if _, served := them.Ask(us, &wire.Ping{}).(*wire.Pong); !served || us.Endpoint.Overload() != rpc.None || !us.Endpoint.MayRetry(job, false) {
		t.Errorf("afterwards served is %t, and the overload %q", served, us.Endpoint.Overload())
	}
}

func TestEndlessLookupsLeaveRenewalsATurnAndShowInTheDelay(t *testing.T) {
	s := newSender(125_000)
	var begun [wire.Purposes]int
	var admit func(wire.Purpose)
	admit = func(purpose wire.Purpose) {
		s.Endpoint.Admit(&rpc.Job{Purpose: purpose}, func() {
			begun[purpose]++
			for _, member := range s.members {
				s.Endpoint.Call(&rpc.Job{Purpose: wire.ForRenewal}, member.Contact, &wire.Find{}, patience, func(*wire.Packet) {})
			}
			admit(purpose)
		})
	}
	for range 24 {
		admit(wire.ForLookup)
		admit(wire.ForRenewal)
	}
	s.net.Advance(time.Minute)
	lookups, renewals := begun[wire.ForLookup], begun[wire.ForRenewal]
	if lookups < 2*renewals || lookups > 10*renewals {
		t.Errorf("%d lookups and %d renewals have begun", lookups, renewals)
	}
	if delay, truth := s.Endpoint.Delay(wire.ForLookup), 24*time.Minute/time.Duration(lookups); delay < truth/2 || delay > 2*truth {
		t.Errorf("a lookup is expected to wait for %v, and does for %v", delay, truth)
	}
}

// Requests to members that have left must not keep their room for as long as liars have said that the queue is.
func TestEchoesThatAreSecondsLateDoNotStallAFreeLink(t *testing.T) {
	s := newSender(1 << 30)
	liars, honest := s.members[:rpc.Samples*2/5], s.members[rpc.Samples*2/5:]
	for _, n := range liars {
		n.Lag = rpc.ReplyWait
	}
	asked := slices.Concat(honest, honest, s.net.Scatter(len(honest), rpctest.Anywhere))
	s.net.Rand.Shuffle(len(asked), func(i, j int) { asked[i], asked[j] = asked[j], asked[i] })
	var worst time.Duration
	for range 300 {
		f := s.Endpoint.Fanout(new(rpc.Job), func() {})
		for _, n := range asked {
			f.Ask(n.Contact, &wire.Find{}, patience, func(*wire.Packet, bool) {})
		}
		took := s.net.Until(time.Minute, func() bool { return !f.Waiting() })
		f.Close()
		worst = max(worst, took)
		s.net.Advance(time.Second - min(took, time.Second))
	}
	if t.Log(worst); worst > 2*time.Second {
		t.Errorf("one round of requests took %v", worst)
	}
}

func TestKnownLiarsCannotShrinkTheWindowThoughTheyAreMostOfThoseWhoAnswer(t *testing.T) {
	s, fair := newSender(1<<30), newSender(1<<30)
	liars, honest := s.members[:rpc.Samples*2/3], s.members[rpc.Samples*2/3:]
	for _, n := range liars {
		n.Lag = 700 * time.Millisecond
	}
	s.Endpoint.Liar = func(position keyspace.Point) bool {
		return slices.ContainsFunc(liars, func(n *rpctest.Node) bool { return n.Position == position })
	}
	const requests = 300
	want := fair.pour(requests, fair.members[len(liars):], 30*time.Second)
	if got := s.pour(requests, honest, 30*time.Second); got < want*9/10 {
		t.Errorf("%d bytes a second are sent instead of %d", got, want)
	}
}

func TestOnceMostMembersAreGoneALookupDoesNotWaitForUpkeepThatTheWindowHoldsBack(t *testing.T) {
	s := newSender(1 << 30)
	for range rpc.Samples {
		s.Endpoint.Gauge.Begin()
	}
	s.Endpoint.Gauge.Assume()
	for _, n := range s.members {
		n.Serve = rpctest.Silent
	}
	const lookups = 8
	renewal, begun := &rpc.Job{Purpose: wire.ForRenewal}, 0
	for range 2000 {
		s.Endpoint.Call(renewal, s.members[0].Contact, &wire.Find{}, rpc.ReplyWait, func(*wire.Packet) {})
	}
	for range lookups {
		s.Endpoint.Admit(&rpc.Job{Purpose: wire.ForLookup}, func() { begun++ })
	}
	if s.net.Advance(100 * time.Millisecond); begun < lookups {
		t.Errorf("%d of %d have begun", begun, lookups)
	}
}

func TestMembersWhoSayBusyAtOnceDoNotPassForAQueue(t *testing.T) {
	s := newSender(1 << 30)
	for range 20 {
		for _, member := range s.members {
			member.Endpoint.SetBacklog(2 * rpc.ReplyWait) // It then turns requests away as it does under a full cap.
		}
		s.pour(100, s.members, time.Second)
		if !s.Endpoint.SilenceCounts() {
			t.Fatalf("the window has been cut to %d bytes", s.Endpoint.Window.Limit())
		}
	}
}
