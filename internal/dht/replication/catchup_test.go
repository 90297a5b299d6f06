package replication

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// shelve gives n records that h should hold to all the others who should.
func (s *scene) shelve(n int, h holder, others []holder) (records []record.Record) {
	owner, ball := s.Add(3), keyspace.Ball{Centre: h.Position, Radius: h.members.Radius(keyspace.K)}
	for i := 0; len(records) < n; i++ {
		if point := keyOf(i).Point(h.env.Network, 0); ball.Has(point) {
			records = append(records, owner.Sign(keyOf(i), 0))
			for _, other := range others {
				if other.Ball().Has(point) {
					other.give(records[len(records)-1])
				}
			}
		}
	}
	return records
}

// lacksOnServing returns how many of the records h lacks at the moment at which it has caught up.
func (s *scene) lacksOnServing(t *testing.T, h holder, records []record.Record) int {
	h.Review()
	if took := s.Until(5*time.Minute, h.CaughtUp); !h.CaughtUp() {
		t.Fatalf("it has not caught up after %v", took)
	}
	return missing([]holder{h}, records)
}

func TestNeighboursWhoShareNoKeysDoNotEndARound(t *testing.T) {
	t.Parallel()
	s := newCappedScene(200)
	others, h := s.settle(s.nodes[1:]), s.start(s.nodes[0])
	for _, other := range others {
		if other.Ball().Hull().Has(h.Position) {
			other.Lag = 200 * time.Millisecond // Those who have something to send are slower.
		}
	}
	if n := s.lacksOnServing(t, h, s.shelve(10_000, h, others)); n > 0 {
		t.Errorf("it serves without %d of 10,000 records", n)
	}
}

func TestAStrainedMemberDoesNotServeWithoutTheKeysOfTheDead(t *testing.T) {
	t.Parallel()
	s := newScene(200)
	others, h := s.settle(s.nodes[41:]), s.start(s.nodes[40]) // The 40 closest to the point are gone.
	h.ep.SetBacklog(2 * time.Second)
	s.Every(5*time.Second, s.Rand, func() { h.ep.SetBacklog(2 * time.Second) })
	if s.lacksOnServing(t, h, nil); !h.ep.Strained() || h.Duty(s.point) < storage.Unsure {
		t.Errorf("it is the closest of %d living members to a point, and has duty %d there", len(others)+1, h.Duty(s.point))
	}
}

func TestAMemberThatLosesItsDiskAgainAndAgainIsFilledEachTime(t *testing.T) {
	t.Parallel()
	s := newCappedScene(60)
	holders := s.settle(s.nodes)
	h := holders[0]
	records := s.shelve(1000, h, holders)
	for i := range 12 {
		h.server.Restore(nil)
		if h.FallBehind(); s.lacksOnServing(t, h, records) > 0 {
			t.Fatalf("at start %d it serves without %d records", i, missing([]holder{h}, records))
		}
	}
}

// refusePulls has holders refuse every Pull for as long as refusing says so.
func refusePulls(holders []holder, refusing *bool) {
	for _, h := range holders {
		serve := h.Serve
		h.Serve = func(q *rpc.Inquiry) {
			if _, pull := q.Body.(*wire.Pull); pull && *refusing {
				q.Refuse(wire.Busy)
			} else {
				serve(q)
			}
		}
	}
}

func TestAMemberThatIsRefusedItsRecordsDoesNotServe(t *testing.T) {
	t.Parallel()
	s := newScene(60)
	others, h, refusing := s.settle(s.nodes[1:]), s.start(s.nodes[0]), true
	records := s.shelve(200, h, others)
	refusePulls(others, &refusing)
	if s.Until(5*time.Minute, h.CaughtUp); h.CaughtUp() {
		t.Fatal("it has caught up on nothing")
	}
	if refusing = false; s.lacksOnServing(t, h, records) > 0 {
		t.Error("it serves without its records")
	}
}

func TestLiarsWhoAreAllItsNeighboursCannotKeepAMemberFromServing(t *testing.T) {
	t.Parallel()
	for served, limit := range map[bool]time.Duration{true: time.Minute, false: longestWait + time.Minute} {
		s := newScene(20)
		liars, h, refusing := s.settle(s.nodes[1:]), s.start(s.nodes[0]), true
		s.shelve(10, h, liars)
		if refusePulls(liars, &refusing); served {
			h.Assume()
			h.FallBehind()
		}
		if s.Until(limit, h.CaughtUp); h.Duty(s.point) < storage.Unsure || !h.needs(s.point) {
			t.Errorf("after %v it has duty %d, and needs them: %t", limit, h.Duty(s.point), h.needs(s.point))
		}
	}
}

func TestAMemberNamesItsOneBusyNeighbourUntilItHasWhatThatHad(t *testing.T) {
	t.Parallel()
	s := newScene(20)
	others, h, refusing := s.settle(s.nodes[1:]), s.start(s.nodes[0]), true
	others[0].give(s.record)
	refusePulls(others[:1], &refusing)
	for range 9 {
		if s.Advance(time.Minute); !h.names(others[0], s.point) {
			t.Fatal("it lacks the record, and does not name its holder")
		}
	}
	refusing = false
	if s.Advance(2 * longestPause); h.names(others[0], s.point) || !h.has(s.record) {
		t.Errorf("in the end it names a source: %t, and has the record: %t", h.names(others[0], s.point), h.has(s.record))
	}
}

func TestJunkThatIsNewerThanTheNeighboursKeepsNoRecordFromAMember(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{true, false} {
		s := newCappedScene(20)
		holders, stranger := s.settle(s.nodes), s.Add(2)
		junk := func(holders ...holder) {
			for n := range 3000 {
				r := stranger.Sign(keyOf(n), 0)
				for _, h := range holders {
					h.give(r)
				}
			}
		}
		junk(holders...)
		h, records := holders[0], s.few(40)
		s.Every(time.Second, s.Rand, func() { junk(h) })
		serve := h.Serve
		h.Serve = func(q *rpc.Inquiry) { // Its neighbours cannot keep up with the junk.
			if _, pull := q.Body.(*wire.Pull); pull {
				q.Refuse(wire.Busy)
			} else {
				serve(q)
			}
		}
		s.Advance(2 * time.Second)
		for _, r := range records {
			for _, other := range holders[1:] {
				other.give(r)
			}
		}
		if restarts {
			h.FallBehind()
		} else {
			s.Advance(time.Minute / 2)
		}
		if n := s.lacksOnServing(t, h, records); n > 0 {
			t.Errorf("it serves without %d of 40 records (restarted: %t)", n, restarts)
		}
	}
}

func TestThoseWhoTakeOverASilentHomeAreUnsureUntilItHasLapsed(t *testing.T) {
	t.Parallel()
	for _, survivors := range []int{0, 1} {
		s := newScene(200)
		heirs := s.settle(s.nodes[45:])
		alive := append(s.settle(s.nodes[:survivors]), heirs...)
		count := func(duty storage.Duty) int {
			return len(slices.DeleteFunc(slices.Clone(heirs), func(h holder) bool { return h.Duty(s.point) != duty }))
		}
		s.Advance(15 * time.Minute)
		if sure, unsure := count(storage.Replica), count(storage.Unsure); sure+unsure == 0 || (unsure > sure) != (survivors == 0) {
			t.Errorf("with %d survivors to copy from, %d are sure and %d are not", survivors, sure, unsure)
		}
		s.Advance(5 * time.Minute)
		for _, h := range alive {
			renewed := membershiptest.Announce(h.Node)
			for _, other := range alive {
				other.members.Admit(renewed)
			}
		}
		if s.Advance(15 * time.Minute); count(storage.Unsure) > 0 || count(storage.Replica) == 0 {
			t.Errorf("once the dead have lapsed, %d are sure and %d are not", count(storage.Replica), count(storage.Unsure))
		}
	}
}

func TestNewcomersInASilentHomeDoNotVouchForEachOther(t *testing.T) {
	t.Parallel()
	s := newScene(200)
	s.settle(s.nodes[70:])
	newcomers := []holder{s.start(s.nodes[0]), s.start(s.nodes[1]), s.start(s.nodes[2])}
	s.Advance(3 * time.Minute)
	for _, h := range newcomers {
		if h.Duty(s.point) != storage.Unsure {
			t.Errorf("it has duty %d", h.Duty(s.point))
		}
	}
}

func TestANewcomerVouchesOnlyForTheKeysThatTheLastSurvivorHeld(t *testing.T) {
	t.Parallel()
	s := newScene(36)
	survivor, newcomer := s.settle(s.nodes[35:])[0], s.start(s.nodes[20])
	if survivor.Ball().Has(s.point) || !survivor.Ball().Has(newcomer.Position) {
		t.Fatal("the survivor must have some of the newcomer's keys, and not the one in question")
	}
	began := s.Now()
	s.Advance(3 * time.Minute)
	if newcomer.orphaned(newcomer.Position) || newcomer.Duty(newcomer.Position) < storage.Unsure {
		t.Errorf("the newcomer has duty %d for a key that it has copied", newcomer.Duty(newcomer.Position))
	}
	expectUnsure := func() {
		if newcomer.Duty(s.point) != storage.Unsure || survivor.Duty(s.point) == storage.Replica {
			t.Errorf("for a key that neither has ever held, the newcomer has duty %d and the survivor %d", newcomer.Duty(s.point), survivor.Duty(s.point))
		}
	}
	expectUnsure()
	// The survivor may be a liar, so its word counts against the silent only once they could have lapsed.
	s.outwait([]holder{survivor, newcomer}, began)
	if newcomer.Duty(newcomer.Position) != storage.Replica {
		t.Errorf("in the end the newcomer has duty %d for a key that it has copied", newcomer.Duty(newcomer.Position))
	}
	expectUnsure()
}

func TestSilenceAloneGivesAMemberNoMoreKeys(t *testing.T) {
	t.Parallel()
	s := newScene(100)
	h := s.settle(s.nodes[2*membership.HomeSize:])[0]
	h.Admits = func(netip.AddrPort) bool { return false }
	s.Every(time.Second, s.Rand, h.Heard) // Requests still come in.
	for _, c := range rpctest.Contacts(s.nodes) {
		if c != h.Contact {
			h.table.Missed(c)
		}
	}
	if s.Advance(5 * time.Minute); h.Duty(s.point) > storage.Nearby {
		t.Errorf("it has duty %d for a key that it has compared with nobody", h.Duty(s.point))
	}
}

func TestALiarCannotRenewADoubtWhenARadiusGrows(t *testing.T) {
	t.Parallel()
	s := newScene(100)
	h := s.settle(slices.Concat(s.nodes[:1], s.nodes[12:]))[0]
	s.nodes[1].Serve = rpctest.Always(&wire.Refusal{Reason: wire.Busy})
	h.catchUp.radius /= 2
	if s.Until(time.Minute, func() bool { return h.Duty(h.Position) != storage.Replica }); h.Duty(h.Position) != storage.Replica || h.catchUp.radius < h.members.Radius(heldSize) {
		t.Errorf("it has duty %d for a key that it has held all along, or has not caught up on the rest", h.Duty(h.Position))
	}
}

func TestANeighbourWhoPosesAsCatchingUpLeavesRefillsForThoseWhoAre(t *testing.T) {
	t.Parallel()
	s := newScene(20)
	h, liar, honest := s.settle(s.nodes[:1])[0], s.nodes[1], s.nodes[2]
	for _, node := range s.nodes[1:] {
		node.Serve = rpctest.Always(&wire.Compared{CaughtUp: true})
	}
	s.library(100, h)
	// allowances pulls for as long as anything comes, and returns how many allowances that was.
	allowances := func(asker *rpctest.Node) int {
		pull, pulled := &wire.Pull{Scope: wire.Scope{Radius: keyspace.Everywhere, Span: wire.Everything}, CatchingUp: true}, 0
		for range 1000 {
			if reply, ok := asker.Ask(h.Node, pull).(*wire.Pulled); ok {
				pulled += len(reply.Copies) * len(s.record.Signed())
			}
		}
		return pulled / minAllowance
	}
	if taken, left := allowances(liar), allowances(honest); left < 5 {
		t.Errorf("the liar got %d allowances, and a member who is catching up then got %d", taken, left)
	}
}

func TestAHomeThatHasLostItsDisksGetsTheWholeStoreOfItsLastHolder(t *testing.T) {
	t.Parallel()
	s := newCappedScene(24)
	last, home := s.settle(s.nodes[:1])[0], s.startAll(s.nodes[1:])
	records := s.library(3000, last)
	if s.Advance(3 * time.Minute); missing(home, records) > 0 || naming(home, s.point) > 0 || !home[0].CaughtUp() {
		t.Errorf("%d copies are missing, and %d members name a source", missing(home, records), naming(home, s.point))
	}
}

func TestAMemberCatchesUpOnTheKeysOfThoseWhoDieWhileItDoes(t *testing.T) {
	t.Parallel()
	s := newCappedScene(200)
	beyond := slices.IndexFunc(s.nodes, func(n *rpctest.Node) bool { return s.point.Depth(n.Position) < 2 })
	s.settle(s.nodes[:12])[0].give(s.record)
	dying, others := s.settle(s.nodes[12:beyond]), s.settle(s.nodes[beyond+1:])
	h := s.start(s.nodes[beyond])
	s.shelve(2000, h, others[:1])
	others[0].Lag = 200 * time.Millisecond // That makes one round last.
	h.Review()
	s.Advance(2 * time.Second)
	for _, gone := range dying {
		gone.Admits = func(netip.AddrPort) bool { return false }
	}
	if took := s.Until(time.Minute, h.CaughtUp); !h.has(s.record) || !h.CaughtUp() {
		t.Errorf("after %v the 13th closest has duty %d, and the record: %t", took, h.Duty(s.point), h.has(s.record))
	}
}
