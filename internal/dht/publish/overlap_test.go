package publish

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// overlapping makes calls 30 ms apart, of which so many come while the owner's address is in doubt.
func (s *scene) overlapping(inDoubt int, intents ...Intent) []Outcome {
	outcomes, doubt := make([]Outcome, len(intents)), true
	s.AddressInDoubt = func() bool { return doubt }
	for i, in := range intents {
		doubt = i < inDoubt
		s.Publish(&rpc.Job{Purpose: wire.ForPublish}, in, func(o Outcome) { outcomes[i] = o })
		s.Advance(30 * time.Millisecond)
	}
	doubt = false
	s.Advance(Deadline)
	return outcomes
}

func TestCallsThatWaitUnderOneKeyAreEachSavedAndTheLastStands(t *testing.T) {
	const calls = 6
	for _, renewed := range []int{calls, calls / 2, 0} {
		for inDoubt := 1; inDoubt <= calls; inDoubt++ {
			s, intents := newScene(), make([]Intent, calls)
			for i := range intents {
				intents[i] = Intent{Key: offering().Key, Lifetime: time.Duration(calls-i) * time.Hour, Renew: i < renewed}
			}
			var last record.Record
			for i, o := range s.overlapping(inDoubt, intents...) {
				if o.Err != nil || len(o.Receipts) != record.Quorum {
					t.Fatalf("with %d renewed and %d in doubt, call %d has ended with %v", renewed, inDoubt, i, o.Err)
				}
				for _, receipt := range o.Receipts {
					if !receipt.Covers(o.Record, s.env.Network, s.env.Verify) {
						t.Errorf("call %d has a receipt for another record", i)
					}
				}
				lifetime := o.Record.Expires().Sub(o.Record.Issued()).Round(time.Minute)
				if lifetime != intents[i].Lifetime || !o.Record.Supersedes(last) {
					t.Errorf("the record of call %d lives for %v, or does not outrank the one before", i, lifetime)
				}
				last = o.Record
			}
			if s.holding(s.holders, last) != 24 || s.Totals() != (Totals{Standing: 1}) {
				t.Errorf("%d hold the last word, and the totals are %+v", s.holding(s.holders, last), s.Totals())
			}
		}
	}
}

func TestAnOfferThatIsWithdrawnWhileItWaitsIsNeverSigned(t *testing.T) {
	s := newScene()
	outcomes := s.overlapping(2, offering(), Intent{Key: offering().Key, Withdraw: true})
	if !errors.Is(outcomes[0].Err, errOvertaken) || s.holding(s.holders, outcomes[1].Record) != 24 {
		t.Errorf("the offer has ended with %v, and the withdrawal with %v", outcomes[0].Err, outcomes[1].Err)
	}
}

func TestAnOfferKeepsItsRowThoughTheCallBeforeItFailsAsItComes(t *testing.T) {
	s, unfillable := newScene(), offering()
	unfillable.Renew, unfillable.Addresses = false, [][]byte{append([]byte{0x29}, make([]byte, 16)...)}
	s.online = s.Now().Add(-time.Hour)
	outcomes := s.overlapping(1, unfillable, offering())
	if !errors.Is(outcomes[0].Err, ErrNoAddress) || outcomes[1].Err != nil {
		t.Fatalf("the calls have ended with %v and %v", outcomes[0].Err, outcomes[1].Err)
	}
	if o, _ := s.Owns(offering().Key); !o.Saved {
		t.Error("the saved offer is not in the ledger")
	}
}
