package check

import (
	"slices"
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

// readBy has so many readers find nothing wrong with the key within a second, in a network of the given size.
func (s *story) readBy(readers int, members history.PeerID, when float64) {
	for _, id := range peers(100, members) {
		s.add(history.Line{Peer: &history.Peer{ID: id, Position: uint64(id) << 32, Settled: true}})
	}
	for range readers {
		s.finds(carol, when).Outcome = history.TimedOut
	}
}

// cutOff parts Alice and the signers from the rest, and so many of the closest peers with them.
func (s *story) cutOff(from float64, with history.PeerID) {
	s.fault(history.Partition, from, 3000, append(peers(1, with), alice)...)
}

// partOf200 cuts so many off from a network of 200, of whom 38 are attackers.
func (s *story) partOf200(beyond history.PeerID) {
	s.readBy(0, 200, 0)
	s.attackers(peers(10, 47)...)
	s.fault(history.Partition, 1, 3000, slices.Concat(peers(1, 8), peers(100, 90+beyond), []history.PeerID{alice})...)
}

// shrinkTo leaves only so many members, from before the story begins. The last nine stay, since they make its calls.
func (s *story) shrinkTo(members history.PeerID) {
	s.change(history.Stopped, -1000, peers(members-8, 90)...)
}

func TestDenied(t *testing.T) {
	stories(t, Violations{Denied: 1}, map[string]func(*story){
		"one not-found":                                missedAfter(func(*story, *history.Publish) {}),
		"as it is saved":                               func(s *story) { s.providers(1); s.finds(bob, 10) },
		"a short page in the first minute":             func(s *story) { s.finds(bob, 20, s.providers(3)[:1]...) },
		"a key that is too quiet for caches":           func(s *story) { s.providers(1); s.readBy(29, 200, 15); s.finds(bob, 20) },
		"a network that is too small for them":         func(s *story) { s.providers(1); s.readBy(30, 191, 15); s.finds(bob, 20) },
		"a hot key after a minute":                     func(s *story) { s.providers(1); s.readBy(30, 200, 65); s.finds(bob, 70) },
		"saved among over a third of the members":      missedAfter(func(s *story, _ *history.Publish) { s.cutOff(1, 33) }),
		"saved by a third that had no attacker's help": missedAfter(func(s *story, _ *history.Publish) { s.cutOff(1, 32) }),
		"saved by eight of a small community": missedAfter(func(s *story, _ *history.Publish) {
			s.shrinkTo(29)
			s.cutOff(1, 8)
		}),
		"saved by eight of a small community, for a reader that has just started": missedAfter(func(s *story, _ *history.Publish) {
			s.shrinkTo(29)
			s.cutOff(1, 8)
			s.restarts(50, history.SameDisk, bob)
		}),
		"saved with the help of under a fifth of attackers": missedAfter(func(s *story, _ *history.Publish) {
			s.attackers(peers(60, 78)...)
			s.cutOff(1, 32)
		}),
		"saved by too few of a large network":      missedAfter(func(s *story, _ *history.Publish) { s.partOf200(48) }),
		"saved by more of it than may be off":      missedAfter(func(s *story, _ *history.Publish) { s.partOf200(63) }),
		"signed on the reader's side as it parted": missedAfter(func(s *story, _ *history.Publish) { s.cutOff(9.5, 7) }),
		"renewed before the partition": missedAfter(func(s *story, p *history.Publish) {
			p.Renew, p.Record = true, expiring(p.Record, 70)
			s.cutOff(90, 8)
		}),
		"a renewal was seen before the partition": missedAfter(func(s *story, p *history.Publish) {
			p.Renew, p.Record = true, expiring(p.Record, 70)
			s.finds(carol, 55, expiring(seq(2), 110))
			s.cutOff(60, 8)
		}),
		"saved beyond a partition with over a fifth of attackers": missedAfter(func(s *story, _ *history.Publish) {
			s.attackers(peers(60, 79)...)
			s.cutOff(1, 32)
		}),
		"saved by as many of a large network as may be off": missedAfter(func(s *story, _ *history.Publish) {
			s.partOf200(56)
		}),
		"the larger side has lapsed": func(s *story) {
			s.saved(10, seq(1))
			s.cutOff(1, 80)
			s.finds(bob, 730)
		},
		"renewed beyond a partition": missedAfter(func(s *story, p *history.Publish) {
			p.Renew, p.Record = true, expiring(p.Record, 50)
			s.attackers(peers(60, 79)...)
			s.cutOff(20, 30)
		}),
		"a short page": func(s *story) { s.finds(bob, 100, s.providers(3)[:1]...) },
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
		"a time-out":                    {plot: func(s *story) { s.providers(1); s.finds(bob, 100).Outcome = history.TimedOut }},
		"a cursor":                      {plot: func(s *story) { s.finds(bob, 100, s.providers(3)[:1]...).Cursor = 1 }},
		"not yet saved":                 {plot: func(s *story) { s.providers(1); s.finds(bob, 9.9) }},
		"a hot key in its first minute": {Apart{DeniedCached: 1}, func(s *story) { s.providers(1); s.readBy(30, 192, 15); s.finds(bob, 69) }},
		"the signers have left": {Apart{DeniedNoCopy: 1}, missedAfter(func(s *story, p *history.Publish) {
			s.change(history.Stopped, 90, p.Signers...)
		})},
		"the signers have lost their disks": {Apart{DeniedNoCopy: 1}, missedAfter(func(s *story, p *history.Publish) {
			s.restarts(90, history.EmptyDisk, p.Signers...)
		})},
	} {
		t.Run(name, func(t *testing.T) {
			s := tell(t)
			c.plot(s)
			equal(t, "what is counted apart", s.breaksNothing().Apart, c.want)
		})
	}
}

func TestADenialIsPutDownToLiarsOnlyWhileNoHonestHolderIsUp(t *testing.T) {
	s := tell(t)
	s.attackers(50)
	p := s.saved(10, seq(1))
	s.change(history.Paused, 90, p.Signers...)
	s.change(history.Resumed, 200, p.Signers[0])
	s.finds(bob, 100)
	s.finds(bob, 110).Holders = peers(9, 9)
	s.finds(bob, 210)
	equal(t, "the denials by liars alone", s.breaks(Violations{Denied: 3}).OnlyLiars, 1)
}
