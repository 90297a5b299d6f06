package presence

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

var (
	oldHome = record.IPs{netip.MustParseAddrPort("192.0.2.1:7500")}
	newHome = record.IPs{netip.MustParseAddrPort("192.0.2.2:7501"), netip.MustParseAddrPort("[2001:db8::2]:7500")}
)

// locate returns where a lookup would put the owner, by a verdict that is still good or else by a new one.
func (s *scene) locate() record.IPs {
	if s.checker.Known(s.owner.Key) == Unknown {
		s.checker.Check(new(rpc.Job), s.owner.Key, func(State) {})
	}
	s.Advance(Limit)
	return s.checker.lastHeartbeat(s.owner.Key).IPs
}

// move returns a heartbeat from the last moment at the old address.
func (s *scene) move() wire.Heartbeat {
	s.ips = oldHome
	s.Advance(time.Minute)
	s.ips = newHome
	return Sign(s.owner.Env.Network, s.owner.Env.Keys, s.Now(), oldHome)
}

func TestWitnessesAreToldOfAMoveAtOnce(t *testing.T) {
	s := newScene(300, 0, false)
	s.move()
	if s.Advance(4 * time.Second); s.locate() != newHome {
		t.Error("the reader gets the old address")
	}
}

func TestLiarsWhoAnswerFirstCannotHideAMoveForAMinute(t *testing.T) {
	for phase := time.Duration(0); phase < verdictLifetime+Limit; phase += time.Second {
		s := newScene(300, 0, false)
		last := s.move()
		for _, liar := range s.members[1:] {
			liar.Serve = rpctest.Always(&wire.Seen{Heartbeat: last})
		}
		s.members[0].Lag = 200 * time.Millisecond
		for s.Advance(phase); s.Since(last.At) < 2*time.Minute; {
			if asked := s.Since(last.At); s.locate() != newHome && asked > latestFor+verdictLifetime {
				t.Fatalf("%v after the move the reader gets the old address", asked)
			}
		}
	}
}

func TestAReplayDoesNotTakeBackAMoveThatTheReaderHasSeen(t *testing.T) {
	s := newScene(300, 0, false)
	last := s.move()
	s.Advance(4 * time.Second)
	s.locate()
	for _, liar := range s.members {
		liar.Serve = rpctest.Always(&wire.Seen{Heartbeat: last})
	}
	if s.Advance(verdictLifetime); s.locate() != newHome {
		t.Error("the reader has gone back to the old address")
	}
}

func TestAReplayDoesNotTakeBackAMoveAfterARestart(t *testing.T) {
	s := newScene(300, 0, false)
	last := s.move()
	s.Advance(4 * time.Second)
	if s.locate() != newHome {
		t.Fatal("the reader has not seen the move")
	}
	s.checker = NewChecker(s.checker.own, s.checker.table)
	for _, liar := range s.members[1:] {
		liar.Serve = rpctest.Always(&wire.Seen{Heartbeat: last})
	}
	s.members[0].Lag = 200 * time.Millisecond
	if s.locate() != newHome {
		t.Error("the reader has gone back to the old address")
	}
}

func TestAWitnessCannotPutAnAddressIntoAHeartbeat(t *testing.T) {
	s := newScene(300, 0, false)
	forged := s.move()
	forged.IPs = record.IPs{netip.MustParseAddrPort("198.51.100.7:80")}
	for _, liar := range s.members {
		liar.Serve = rpctest.Always(&wire.Seen{Heartbeat: forged})
	}
	if got := s.locate(); got != (record.IPs{}) {
		t.Errorf("the reader believes %v", got)
	}
}

func TestAddressesAreAtTheIPsThatWereSignedLast(t *testing.T) {
	s := newScene(1, 0, false)
	now, fixed := s.Now(), []byte{0x04, 203, 0, 113, 9}
	for name, c := range map[string]struct {
		issued, beat time.Duration
		ips, want    record.IPs
	}{
		"the heartbeat is newer":           {-time.Hour, -time.Second, newHome, newHome},
		"the record is newer":              {-time.Second, -time.Minute, newHome, oldHome},
		"the heartbeat has no IPs":         {-time.Hour, -time.Second, record.IPs{}, oldHome},
		"a fast clock has dated the other": {5 * time.Hour, -time.Second, newHome, newHome},
	} {
		issued := now.Add(c.issued)
		r, err := record.Draft{
			Key: record.AddressOf(s.owner.Key), Owner: s.owner.Key, Seq: record.SeqAt(issued), IPs: oldHome,
			Expires: issued.Add(2 * time.Hour), Keep: issued.Add(2 * time.Hour), Addresses: [][]byte{{0x04, 0, 0, 0, 0}, fixed},
		}.Sign(s.owner.Env.Network, s.owner.Env.Keys)
		if err != nil {
			t.Fatal(err)
		}
		got := Heartbeats{s.owner.Key: {At: now.Add(c.beat), IPs: c.ips}}.AddressesOf(r, now)
		want := [][]byte{append([]byte{0x04}, c.want[0].Addr().AsSlice()...), fixed}
		if !slices.EqualFunc(got, want, slices.Equal) {
			t.Errorf("when %s, the addresses are %v", name, got)
		}
	}
}

func TestAReplayDoesNotTakeBackAMoveAfterManyOtherChecks(t *testing.T) {
	s := newScene(300, 0, false)
	last := s.move()
	r, err := record.Draft{
		Key: record.AddressOf(s.owner.Key), Owner: s.owner.Key, Seq: record.SeqAt(last.At), IPs: oldHome,
		Expires: last.At.Add(time.Hour), Keep: last.At.Add(time.Hour), Addresses: [][]byte{{0x04, 0, 0, 0, 0}},
	}.Sign(s.owner.Env.Network, s.owner.Env.Keys)
	if err != nil {
		t.Fatal(err)
	}
	s.Advance(4 * time.Second)
	s.locate()
	s.checker.noteMove(r, s.checker.lastHeartbeat(s.owner.Key))
	for _, other := range s.Scatter(3*verdicts, rpctest.Anywhere) {
		s.checker.conclude(other.Key, Gone, wire.Heartbeat{})
	}
	for _, liar := range s.members {
		liar.Serve = rpctest.Always(&wire.Seen{Heartbeat: last})
	}
	if s.locate() != newHome {
		t.Error("the reader has gone back to the old address")
	}
}

func TestALateHeartbeatDoesNotReplaceANewerOne(t *testing.T) {
	s := newScene(300, 0, false)
	last := s.move()
	s.Advance(4 * time.Second)
	for _, witness := range s.members[:2*Witnesses] {
		s.owner.Endpoint.Tell(wire.ForTable, witness.Contact, &wire.Beat{Heartbeat: last})
	}
	if s.Advance(time.Second); s.locate() != newHome {
		t.Error("the reader gets the old address")
	}
}
