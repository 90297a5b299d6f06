package storage

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A scene is one holder and one owner.
type scene struct {
	*rpctest.Network
	*Server
	holder, owner *rpctest.Node
	duty          Duty
	writes        []disk.Entry
	// stalled stops the holder's disk.
	stalled bool
}

func newScene() *scene {
	net := rpctest.New(1)
	s := &scene{Network: net, holder: net.Add(1), owner: net.Add(2), duty: Replica}
	s.Server = NewServer(s.holder.Env, s.holder.Endpoint, disk.NewJournal(s.holder.Env, &s.writes), 1<<20)
	s.holder.Serve = func(q *rpc.Inquiry) {
		switch request := q.Body.(type) {
		case *wire.Get:
			s.ServeGet(q, request, s.duty)
		case *wire.Store:
			s.ServeStore(q, request, func(keyspace.Point) Duty { return s.duty })
		}
		if !s.stalled {
			s.journal.Synced(s.journal.Written() - s.journal.Durable())
		}
	}
	return s
}

func (s *scene) store(r record.Record) wire.Body {
	return s.owner.Ask(s.holder, &wire.Store{Record: r})
}

func refused(reply wire.Body, reason wire.Reason) bool {
	return reflect.DeepEqual(reply, &wire.Refusal{Reason: reason})
}

func TestAReceiptIsSignedOnlyOnceTheRecordIsOnDisk(t *testing.T) {
	s := newScene()
	r := s.owner.Sign(keyOf(0), 0)
	s.stalled = true
	// The second time, the record is held already, and still not on disk.
	for range 2 {
		if s.store(r) != nil {
			t.Error("there was a reply before the write had ended")
		}
	}
	if s.journal.Failed(errors.New("no space left")); !refused(s.store(r), wire.Full) {
		t.Error("a failing disk is not refused for")
	}
	s.journal.Synced(1)
	stored, ok := s.store(r).(*wire.Stored)
	if !ok || !(record.Receipt{Peer: s.holder.Key, Signature: stored.Receipt}).Covers(r, s.env.Network, s.env.Verify) || len(s.writes) != 1 {
		t.Errorf("the reply is %+v, after %d writes", stored, len(s.writes))
	}
}

func TestAnOwnerWhoSendsAnOldVersionIsShownTheNewOne(t *testing.T) {
	s := newScene()
	older, newer := s.owner.Sign(keyOf(0), time.Minute), s.owner.Sign(keyOf(0), 0)
	for _, step := range []struct{ sent, missed record.Record }{{sent: older}, {sent: newer}, {older, newer}, {sent: newer}} {
		if stored := s.store(step.sent).(*wire.Stored); stored.Missed != step.missed {
			t.Errorf("version %d was answered with %q", step.sent.Seq(), stored.Missed.Signed())
		}
	}
}

func TestWhatFailsVerificationIsNeitherHeldNorSignedFor(t *testing.T) {
	s := newScene()
	good := s.owner.Sign(keyOf(0), 0)
	forged, _ := record.Parse(good.Signed()[:len(good.Signed())-1] + "!")
	for name, c := range map[string]struct {
		store wire.Store
		want  wire.Reason
	}{
		"a forgery":              {wire.Store{Record: forged}, wire.BadRecord},
		"one from the future":    {wire.Store{Record: s.owner.Sign(keyOf(0), -s.owner.Env.Rules.MaxLifetime)}, wire.BadRecord},
		"one that is long over":  {wire.Store{Record: s.owner.Sign(keyOf(0), 2*time.Hour)}, wire.BadRecord},
		"a home beyond the last": {wire.Store{Record: good, Home: record.MaxHome + 1}, wire.BadRecord},
		"an owner without work":  {wire.Store{Record: rpctest.New(2).Add(3).Sign(keyOf(0), 0)}, wire.BadWork},
	} {
		if reply := s.owner.Ask(s.holder, &c.store); !refused(reply, c.want) || s.Bytes() > 0 {
			t.Errorf("%s got %+v", name, reply)
		}
	}
}

func TestAPeerSaysAndSignsNoMoreThanItsDutyAllows(t *testing.T) {
	type does struct{ keeps, signs, corrects, lists, vouches bool }
	for duty, want := range map[Duty]does{
		None:    {corrects: true, lists: true},
		Behind:  {keeps: true, corrects: true},
		Nearby:  {true, true, true, true, false},
		Replica: {true, true, true, true, true},
	} {
		s := newScene()
		older, newer := s.owner.Sign(keyOf(0), time.Minute), s.owner.Sign(keyOf(0), 0)
		s.store(newer)
		s.store(s.holder.Sign(keyOf(0), 0))
		s.duty = duty
		_, signed := s.store(s.owner.Sign(keyOf(1), 0)).(*wire.Stored)
		get := &wire.Get{Point: keyOf(0).Point(s.env.Network, 0), Page: wire.Page{Limit: 20}, Have: []record.Version{older.Version()}}
		a := s.owner.Ask(s.holder, get).(*wire.Answer)
		if got := (does{len(s.writes) == 3, signed, slices.Contains(a.Records, newer), len(a.Page) > 0, a.Replica}); got != want {
			t.Errorf("with duty %d it %+v", duty, got)
		}
	}
}

func TestAPeerThatIsBehindShowsAKeysOnlyRecordAndDoesNotVouchForIt(t *testing.T) {
	s := newScene()
	only := s.owner.Sign(keyOf(0), 0)
	s.store(only)
	s.duty = Behind
	get := &wire.Get{Point: keyOf(0).Point(s.env.Network, 0), Page: wire.Page{Limit: 20}}
	if a := s.owner.Ask(s.holder, get).(*wire.Answer); !slices.Contains(a.Records, only) || a.Replica || !a.Filling {
		t.Errorf("it answers %+v", a)
	}
}

func TestAnAnswerKeepsTheDoubtOfASourceThatItHasNoRoomToName(t *testing.T) {
	s := newScene()
	for _, source := range []wire.Source{{}, {Needed: true}, {Needed: true, Indispensable: true}} {
		var a wire.Answer
		if s.addDoubts(&a, 0, []wire.Source{source}); a.Unsure != source.Needed || a.Outdated != source.Indispensable {
			t.Errorf("without %+v it answers %+v", source, a)
		}
	}
}

func TestTheDiskGivesBackEachCopyUntilItIsOver(t *testing.T) {
	s := newScene()
	s.owner.Ask(s.holder, &wire.Store{Record: s.owner.Sign(keyOf(0), 0), Home: 7})
	held := slices.Collect(s.All())[0]
	c, err := ParseEntry(s.env.Network, s.writes[0])
	if err != nil || c.Record != held.Record || c.Point != held.Point || c.Home != 7 || c.Since != held.Since || c.Until != held.Until {
		t.Errorf("%+v came back as %+v, %v", held, c, err)
	}
	s.Advance(90 * time.Minute)
	if want := (disk.Entry{Shelf: disk.Held, Key: s.writes[0].Key}); len(s.writes) != 2 || s.writes[1] != want || s.Bytes() > 0 {
		t.Errorf("the writes are %v", s.writes)
	}
}

func TestACopysSourceIsWhereItsOwnerLastSentFrom(t *testing.T) {
	s := newScene()
	source := func() uint32 { return s.At(keyOf(0).Point(s.env.Network, 0))[0].Source }
	relay := s.Add(3)
	if relay.Ask(s.holder, &wire.Store{Record: s.owner.Sign(keyOf(0), 2*time.Minute)}); source() != 0 {
		t.Error("the record counts as coming from the peer that passed it on")
	}
	s.store(s.owner.Sign(keyOf(0), time.Minute))
	own := source()
	if relay.Ask(s.holder, &wire.Store{Record: s.owner.Sign(keyOf(0), 0)}); own == 0 || source() != own {
		t.Errorf("the source was %d, and is %d after an update that was passed on", own, source())
	}
}
