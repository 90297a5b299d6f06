package lookup

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestTheSourcesOfMembersWhoCatchUpAreAskedOnlyIfTooFewVouch(t *testing.T) {
	for _, c := range []struct {
		name            string
		filling, silent int
		asked           bool
	}{
		{"a third are catching up", 8, 0, false},
		{"half are", 12, 0, true},
		{"all are", 24, 0, true},
		{"one is, and most are silent", 1, 17, true},
	} {
		s, asked := newScene(), false
		source := s.Add(2)
		source.Serve = func(q *rpc.Inquiry) {
			asked = true
			q.Reply(&wire.Answer{})
		}
		s.own = true
		named := []wire.Source{{Contact: source.Contact, Needed: true}}
		serve(s.members[:c.filling], rpctest.Always(&wire.Answer{Filling: true, Sources: named}))
		serve(s.members[c.filling:c.filling+c.silent], rpctest.Silent)
		if s.read(); asked != c.asked {
			t.Errorf("when %s, their source was asked: %t", c.name, asked)
		}
	}
}

func TestAReaderThatIsCrowdedOutDoesNotWaitForItsDeadline(t *testing.T) {
	net := rpctest.New(1)
	net.UploadCap = 100_000
	s := sceneIn(net)
	s.own = true
	serve(s.members, rpctest.Always(&wire.Refusal{Reason: wire.Busy}))
	// Other lookups keep the cap full, and have used up the retries.
	var call func()
	call = func() {
		job := new(rpc.Job)
		s.us.Endpoint.Admit(job, func() {
			for range 40 {
				s.us.Endpoint.Call(job, s.listers[0].Contact, &wire.Sync{}, time.Second, func(*wire.Packet) {})
			}
			s.us.Endpoint.MayRetry(job, true)
			call()
		})
	}
	for range 4 {
		call()
	}
	s.Advance(5 * time.Second)
	if r := s.read(); r.settled || r.took > readDeadline*2/3 {
		t.Errorf("it ended after %v, settled: %t", r.took, r.settled)
	}
}
