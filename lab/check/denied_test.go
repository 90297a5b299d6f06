package check

import (
	"testing"

	"github.com/lanternway/lanternway/lab/history"
)

// missedAfter is a story in which a record that was saved at 10 s is not found at 100 s.
func missedAfter(meanwhile func(*story, *history.Publish)) func(*story) {
	return func(s *story) {
		meanwhile(s, s.saved(10, seq(1)))
		s.finds(bob, 100)
	}
}

func TestDenied(t *testing.T) {
	stories(t, Violations{Denied: 1}, map[string]func(*story){
		"one not-found": missedAfter(func(*story, *history.Publish) {}),
		"a short page":  func(s *story) { s.finds(bob, 100, s.providers(3)[:1]...) },
		"a walk that ends without an owner": func(s *story) {
			all := s.queue(30)
			first := s.finds(bob, 200, all[:20]...)
			first.FollowUp = true
			s.walks([]*history.Lookup{nil, first}, all[21:]...)
		},
		"saved before the partition": missedAfter(func(s *story, _ *history.Publish) { s.fault(history.Partition, 20, 200, bob) }),
		"saved beyond a partition that is over": missedAfter(func(s *story, _ *history.Publish) {
			s.fault(history.Partition, 1, 99, bob)
		}),
		"saved on the same side": missedAfter(func(s *story, _ *history.Publish) { s.fault(history.Partition, 1, 200, alice, bob) }),
		"the signers are paused": missedAfter(func(s *story, p *history.Publish) {
			s.change(history.Paused, 90, p.Signers...)
			s.change(history.Resumed, 200, p.Signers...)
		}),
		"one signer will be back": missedAfter(func(s *story, p *history.Publish) {
			s.change(history.Stopped, 90, p.Signers...)
			s.change(history.Started, 200, 1)
		}),
		"only its owner has it": missedAfter(func(s *story, p *history.Publish) {
			p.Renew = true
			s.change(history.Stopped, 90, p.Signers...)
		}),
		"only attackers signed": missedAfter(func(s *story, p *history.Publish) { s.attackers(p.Signers...) }),
		"it was copied before the signers left": func(s *story) {
			s.change(history.Stopped, 90, s.saved(10, seq(1)).Signers...)
			s.finds(bob, 100).Held = true
		},
	})
}

func TestNotDenied(t *testing.T) {
	for name, c := range map[string]struct {
		want Apart
		plot func(*story)
	}{
		"a time-out":       {plot: func(s *story) { s.providers(1); s.finds(bob, 100).Outcome = history.TimedOut }},
		"a cursor":         {plot: func(s *story) { s.finds(bob, 100, s.providers(3)[:1]...).Cursor = 1 }},
		"not a minute old": {plot: func(s *story) { s.providers(1); s.finds(bob, 69) }},
		"the signers have left": {Apart{DeniedNoCopy: 1}, missedAfter(func(s *story, p *history.Publish) {
			s.change(history.Stopped, 90, p.Signers...)
		})},
		"the signers have lost their disks": {Apart{DeniedNoCopy: 1}, missedAfter(func(s *story, p *history.Publish) {
			s.restarts(90, history.EmptyDisk, p.Signers...)
		})},
		"saved beyond a partition": {Apart{DeniedBeyondPartition: 1}, missedAfter(func(s *story, _ *history.Publish) {
			s.fault(history.Partition, 1, 200, bob)
		})},
		"renewed beyond a partition": {Apart{DeniedBeyondPartition: 1}, missedAfter(func(s *story, p *history.Publish) {
			p.Renew, p.Record = true, expiring(p.Record, 50)
			s.fault(history.Partition, 20, 200, bob)
		})},
	} {
		t.Run(name, func(t *testing.T) {
			s := tell(t)
			c.plot(s)
			equal(t, "what is counted apart", s.breaksNothing().Apart, c.want)
		})
	}
}
