package check

import (
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
)

// stories runs each story and holds it to the same verdict.
func stories(t *testing.T, want Violations, all map[string]func(*story)) {
	t.Helper()
	for name, plot := range all {
		t.Run(name, func(t *testing.T) {
			s := tell(t)
			plot(s)
			s.breaks(want)
		})
	}
}

func TestForged(t *testing.T) {
	stories(t, Violations{Forged: 1}, map[string]func(*story){
		"the signature is bad": func(s *story) {
			s.finds(bob, 20, seq(1)).Records[0].Forged = true
		},
		"the bytes are not those that were published": func(s *story) {
			s.aboutMisses = true
			s.saved(10, seq(1))
			s.finds(bob, 20, seq(1)).Records[0].Digest++
		},
		"a forged number makes no rollback of the true one": func(s *story) {
			s.aboutMisses = true
			s.saved(10, seq(1))
			s.finds(bob, 20, seq(9)).Records[0].Forged = true
			s.finds(bob, 30, seq(1))
		},
		"in a follow-up": func(s *story) {
			s.keepsFinding(20, seq(1))[3].Records = []history.Record{{Owner: history.Stranger, Forged: true}}
		},
	})
}

func TestNotForged(t *testing.T) {
	stories(t, Violations{}, map[string]func(*story){
		"a renewal that no call reported": func(s *story) {
			s.saved(10, seq(1)).Renew = true
			s.finds(bob, 200, seq(2))
		},
		"a publish that was not acknowledged": func(s *story) {
			s.notSaved(10, seq(1))
			s.finds(bob, 20, seq(1))
		},
	})
}

func TestExpired(t *testing.T) {
	stories(t, Violations{Expired: 1}, map[string]func(*story){
		"it expired during the call": func(s *story) {
			s.finds(bob, 99.5, expiring(seq(1), 100))
		},
		"by the client's fast clock": func(s *story) {
			s.peers[bob].Clock = at(5)
			s.finds(bob, 95, expiring(seq(1), 100))
		},
		"by more than a real driver's lag": func(s *story) {
			s.run.Lag = at(0.1)
			s.finds(bob, 99.2, expiring(seq(1), 100))
		},
		"a simulated client wakes from a pause and answers": func(s *story) {
			s.change(history.Paused, 90.5, bob)
			s.change(history.Resumed, 130, bob)
			s.finds(bob, 90, expiring(seq(1), 100)).End = at(130)
		},
	})
}

func TestNotExpired(t *testing.T) {
	stories(t, Violations{}, map[string]func(*story){
		"by the client's slow clock": func(s *story) {
			s.peers[bob].Clock = at(-5)
			s.finds(bob, 103, expiring(seq(1), 100))
		},
		"within a real driver's lag": func(s *story) {
			s.run.Lag = at(0.1)
			s.finds(bob, 99.05, expiring(seq(1), 100))
		},
		"a real client was frozen with its answer ready": func(s *story) {
			s.run.Lag = at(0.1)
			s.change(history.Paused, 90.5, bob)
			s.change(history.Resumed, 130, bob)
			s.finds(bob, 90, expiring(seq(1), 100)).End = at(130)
		},
	})
}

func TestRollback(t *testing.T) {
	stories(t, Violations{Rollback: 1}, map[string]func(*story){
		"below what it returned": func(s *story) {
			s.finds(bob, 20, seq(2))
			s.finds(bob, 30, seq(1))
		},
		"below what it published": func(s *story) {
			s.saved(10, seq(2))
			s.finds(alice, 11, seq(1))
		},
		"below what it withdrew": func(s *story) {
			s.saved(10, withdrawal(2))
			s.finds(alice, 11, seq(1))
		},
		"below a withdrawal that it saw": func(s *story) {
			s.finds(bob, 20).Dead = []history.Record{withdrawal(2)}
			s.finds(bob, 30, seq(1))
		},
		"below an expired update that it saw": func(s *story) {
			s.finds(bob, 20, by(carol, 1)).Dead = []history.Record{expiring(seq(2), 10)}
			s.finds(bob, 30, seq(1))
		},
		"an owner counts down": func(s *story) {
			s.saved(10, seq(2))
			s.saved(20, seq(1))
		},
		"a slow call ends after a quick one": func(s *story) {
			s.finds(bob, 20, seq(1)).End = at(25)
			s.finds(bob, 21, seq(2))
		},
		"across a restart on the same disk": func(s *story) {
			s.finds(bob, 60, seq(2))
			s.restarts(70, history.SameDisk, bob)
			s.finds(bob, 80, seq(1))
		},
		"on an old disk that had the number": func(s *story) {
			s.finds(bob, 20, seq(2))
			s.restarts(70, history.OldDisk, bob)
			s.finds(bob, 80, seq(1))
		},
		"after the newer version expired": func(s *story) {
			s.finds(bob, 20, expiring(seq(2), 30))
			s.finds(bob, 500, seq(1))
		},
		"during a partition": func(s *story) {
			s.fault(history.Partition, 5, 0, bob)
			s.finds(bob, 20, seq(2))
			s.finds(bob, 30, seq(1))
		},
	})
}

func TestNotRollback(t *testing.T) {
	stories(t, Violations{}, map[string]func(*story){
		"another client": func(s *story) {
			s.finds(bob, 20, seq(2))
			s.finds(carol, 30, seq(1))
		},
		"another owner": func(s *story) {
			s.finds(bob, 20, seq(2), by(history.Stranger, 2))
			s.finds(bob, 30, by(carol, 1), by(history.Stranger, 1))
		},
		"on an empty disk": func(s *story) {
			s.finds(bob, 20, seq(2))
			s.restarts(70, history.EmptyDisk, bob)
			s.finds(bob, 80, seq(1))
		},
		"on a disk older than the number": func(s *story) {
			s.finds(bob, 60, seq(2))
			s.restarts(70, history.OldDisk, bob)
			s.finds(bob, 80, seq(1))
		},
		"its own publish is still under way": func(s *story) {
			s.saved(10, seq(2))
			s.finds(alice, 8.5, seq(1))
		},
		"two of its publishes overlap": func(s *story) {
			s.saved(10, seq(2))
			s.saved(10.5, seq(1))
			s.finds(bob, 100, seq(2))
		},
		"a real driver may have seen two answers out of order": func(s *story) {
			s.run.Lag = at(0.1)
			s.finds(bob, 20, seq(2))
			s.finds(bob, 20.05, seq(1))
		},
	})
}

// updated has Alice save two versions, the second at 100 s.
func (s *story) updated() *history.Publish {
	s.saved(10, seq(1))
	return s.saved(100, seq(2))
}

func TestStale(t *testing.T) {
	stories(t, Violations{Stale: 1}, map[string]func(*story){
		"a minute after the update": func(s *story) {
			s.updated()
			s.finds(bob, 160, seq(1))
		},
		"a minute after the withdrawal": func(s *story) {
			s.saved(10, seq(1))
			s.saved(100, withdrawal(2))
			s.finds(bob, 160, seq(1))
		},
		"after the newer version expired": func(s *story) {
			s.updated().Record.Expires = at(120)
			s.finds(bob, 160, seq(1))
		},
		"a minute after the healing of the partition in which it was saved": func(s *story) {
			s.fault(history.Partition, 50, 200, append(peers(1, 8), alice)...)
			s.updated()
			s.finds(bob, 260, seq(1))
		},
		"a minute after some peers died for good": func(s *story) {
			s.updated()
			s.fault(history.Kill, 200, 0)
			s.finds(bob, 260, seq(1))
		},
		"in a crowd, a wave of joins and a burst of loss": func(s *story) {
			s.updated()
			s.fault(history.FlashCrowd, 150, 0)
			s.fault(history.JoinWave, 150, 180)
			s.fault(history.LossBurst, 150, 180).Share = 0.3
			s.finds(bob, 160, seq(1))
		},
		"while every peer is starved": func(s *story) {
			s.updated()
			s.throttle(5)
			s.finds(bob, 160, seq(1))
		},
		"one honest signer is left": func(s *story) {
			s.updated()
			s.change(history.Stopped, 110, peers(2, 8)...)
			s.finds(bob, 160, seq(1))
		},
		"only the renewing owner is left": func(s *story) {
			s.updated().Renew = true
			s.change(history.Stopped, 110, peers(1, 8)...)
			s.finds(bob, 160, seq(1))
		},
		"only attackers ever signed": func(s *story) {
			s.attackers(peers(1, 8)...)
			s.updated()
			s.finds(bob, 160, seq(1))
		},
		"the newest is gone, but not the one before": func(s *story) {
			s.updated()
			s.saved(110, seq(3)).Signers = peers(9, 16)
			s.change(history.Stopped, 120, peers(9, 16)...)
			s.finds(bob, 200, seq(1))
		},
		"an owner who lost her disk gave the update a lower number": func(s *story) {
			s.saved(10, seq(5))
			s.restarts(70, history.EmptyDisk, alice)
			s.saved(100, seq(1))
			s.finds(bob, 160, seq(5))
		},
	})
}

func TestTheLackOfAPathExplainsAViolationAndDoesNotExcuseIt(t *testing.T) {
	s := tell(t)
	s.updated()
	s.finds(bob, 160, seq(1))
	s.finds(bob, 170, seq(1)).CutOff = true
	stranded := s.finds(carol, 180, seq(1))
	stranded.CutOff, stranded.Stranded = true, true
	s.finds(carol, 190, seq(1)).Records[0].OwnerCutOff = true // The signers are up.
	r := s.breaks(Violations{Stale: 4})
	equal(t, "cut off", r.CutOff, Violations{Stale: 2})
	equal(t, "stranded", r.Stranded, Violations{Stale: 1})
}

func TestNotStale(t *testing.T) {
	stories(t, Violations{}, map[string]func(*story){
		"just within the minute": func(s *story) {
			s.updated()
			s.finds(bob, 159.999, seq(1))
		},
		"the update was not acknowledged": func(s *story) {
			s.saved(10, seq(1))
			s.notSaved(100, seq(2))
			s.finds(bob, 500, seq(1))
		},
		"just within a minute of the healing": func(s *story) {
			s.updated()
			s.fault(history.PowerLoss, 180, 200)
			s.finds(bob, 259.999, seq(1))
		},
		"a partition never heals": func(s *story) {
			s.fault(history.Partition, 50, 0, bob)
			s.updated()
			s.finds(bob, 500, seq(1))
		},
		"a partition falls during the call": func(s *story) {
			s.updated()
			s.fault(history.Partition, 200.1, 300, bob)
			s.finds(bob, 200, seq(1))
		},
		"nearly every packet is lost": func(s *story) {
			s.updated()
			s.fault(history.LossBurst, 90, 300).Share = 0.95
			s.finds(bob, 200, seq(1))
		},
		"every honest copy is down, wiped or older": func(s *story) {
			s.attackers(1, 2)
			s.updated()
			s.change(history.Stopped, 110, 3, 4)
			s.restarts(110, history.EmptyDisk, 5, 6)
			s.restarts(110, history.OldDisk, 7, 8)
			s.finds(bob, 200, seq(1))
		},
	})
}

func TestLost(t *testing.T) {
	stories(t, Violations{Lost: 1}, map[string]func(*story){
		"missed for a minute, and then for another": func(s *story) {
			s.saved(10, seq(1))
			s.keepsFinding(100)
			s.keepsFinding(170)
		},
		"with the owner gone and one signer back from a power cut": func(s *story) {
			s.saved(10, seq(1))
			s.change(history.Stopped, 20, append(peers(2, 8), alice)...)
			s.fault(history.PowerLoss, 90, 91)
			s.restarts(90, history.SameDisk, 1)
			s.keepsFinding(100)
		},
		"by timing out": func(s *story) {
			s.saved(10, seq(1))
			for _, l := range s.keepsFinding(100) {
				l.Outcome, l.End = history.TimedOut, l.Start+at(10)
			}
		},
		"while peers read ten packets a second": func(s *story) {
			s.saved(10, seq(1))
			s.throttle(10)
			s.keepsFinding(100)
		},
		"as soon as peers are no longer starved": func(s *story) {
			s.saved(10, seq(1))
			s.throttle(5)
			s.keepsFinding(300)
		},
		"one provider of three": func(s *story) {
			s.keepsFinding(100, s.providers(3)[:2]...)
		},
		"a key with several pages counts once": func(s *story) {
			s.providers(50)
			s.keepsFinding(100)
		},
		"it is buried in spam": func(s *story) {
			s.target(history.BySpam, 0)
			s.saved(10, seq(1))
			s.keepsFinding(100, slices.Repeat([]history.Record{by(history.Stranger, 1)}, 20)...)
		},
		"attackers fill the page of an ordinary key": func(s *story) {
			s.saved(10, seq(1))
			s.keepsFinding(100, s.decoys(20)...)
		},
		"it was there first, and has been updated since the attackers came": func(s *story) {
			s.finds(bob, 50, s.decoys(19, seq(1))...)
			s.updated()
			s.keepsFinding(200, s.decoys(20)...)
		},
		"attackers push out one provider of three": func(s *story) {
			s.keepsFinding(100, s.decoys(18, s.providers(3)[:2]...)...)
		},
		"attackers push out several pages, which count once": func(s *story) {
			s.providers(50)
			s.keepsFinding(100, s.decoys(20)...)
		},
		"it came after the attackers, but the page has room": func(s *story) {
			s.finds(bob, 5, s.decoys(19)...)
			s.saved(10, seq(1))
			s.keepsFinding(100, s.decoys(19)...)
		},
		"it is a senior, and only the cursor reaches it": func(s *story) {
			all := s.queue(15)
			s.walks(s.keepsFinding(100, s.planted(50, 11, all[1:10]...)...), all...)
		},
		"it is a junior, and the cursor skips it": func(s *story) {
			all := s.queue(15)
			s.walks(s.keepsFinding(100, s.planted(50, 10, all[:10]...)...), all[:14]...)
		},
		"it lies beyond the page, and there is no cursor": func(s *story) {
			s.keepsFinding(100, s.planted(50, 1, s.providers(50)[:19]...)...)
		},
		"it lies beyond the page, and the second times out": func(s *story) {
			all := s.providers(21)
			for _, l := range s.walks(s.keepsFinding(100, s.planted(50, 1, all[:19]...)...), all[19:]...) {
				l.Outcome, l.Records = history.TimedOut, nil
			}
		},
		"one of the askers is killed": func(s *story) {
			s.saved(10, seq(1))
			s.change(history.Stopped, 130.5, s.keepsFinding(100)[3].Peer)
		},
	})
}

func TestNotLost(t *testing.T) {
	stories(t, Violations{}, map[string]func(*story){
		"one follow-up finds it": func(s *story) {
			s.saved(10, seq(1))
			s.keepsFinding(100)[4].Records = []history.Record{seq(1)}
		},
		"misses that nobody followed up": func(s *story) {
			s.saved(10, seq(1))
			for _, l := range s.keepsFinding(100)[:6] {
				l.FollowUp = false
			}
		},
		"the partition healed less than a minute ago": func(s *story) {
			s.saved(10, seq(1))
			s.fault(history.Partition, 50, 105, bob)
			s.keepsFinding(100)
		},
		"peers read fewer than ten packets a second": func(s *story) {
			s.saved(10, seq(1))
			s.throttle(9)
			s.keepsFinding(100)
		},
		"the last honest signer leaves": func(s *story) {
			s.attackers(peers(2, 8)...)
			s.saved(10, seq(1))
			s.change(history.Stopped, 150, 1)
			s.keepsFinding(100)
		},
		"the signers lost their disks": func(s *story) {
			s.saved(10, seq(1))
			s.restarts(20, history.EmptyDisk, peers(1, 8)...)
			s.keepsFinding(100)
		},
		"some clocks show it expired": func(s *story) {
			s.run.ClockSkew = at(5)
			s.saved(10, expiring(seq(1), 164))
			s.keepsFinding(100)
		},
		"an unacknowledged withdrawal took effect": func(s *story) {
			s.saved(10, seq(1))
			s.notSaved(20, withdrawal(2))
			s.keepsFinding(100)
		},
		"an unacknowledged update expired first": func(s *story) {
			s.saved(10, seq(1))
			s.notSaved(20, expiring(seq(2), 50))
			s.keepsFinding(100)
		},
		"it lies beyond the page": func(s *story) {
			all := s.providers(50)
			s.walks(s.keepsFinding(100, all[:20]...), all...)
		},
		"it lies beyond a page that an attacker is on": func(s *story) {
			all := s.providers(50)
			s.walks(s.keepsFinding(100, s.planted(50, 1, all[:19]...)...), all...)
		},
		"the walks were cut short by the end of the run": func(s *story) {
			for _, l := range s.keepsFinding(100, s.planted(50, 1, s.providers(50)[:19]...)...)[1:] {
				l.More = true
			}
		},
		"it came after the attackers who fill the page": func(s *story) {
			s.saved(10, seq(1))
			s.walks(s.keepsFinding(100, s.planted(5, 20)...), seq(1))
		},
		"it shares the page with attackers": func(s *story) {
			s.saved(10, seq(1))
			s.keepsFinding(100, s.decoys(19, seq(1))...)
		},
		"a spam target shows one of its providers, and the cursor the others": func(s *story) {
			s.target(history.BySpam, 0)
			all := s.providers(3)
			s.walks(s.keepsFinding(100, s.decoys(19, all[0])...), all...)
		},
		"attackers have won the places of juniors, whom the cursor reaches": func(s *story) {
			all := s.queue(15)
			s.walks(s.keepsFinding(100, s.planted(50, 10, all[:10]...)...), all...)
		},
		"answers trail a record that is updated all the time": func(s *story) {
			s.saved(10, seq(1))
			for i, l := range s.keepsFinding(100, seq(1)) {
				s.saved(l.Start.Seconds()-1, seq(uint64(i)+2))
				l.Records = []history.Record{seq(uint64(i) + 1)}
			}
		},
	})
}

// savedTooFar has the 14th to the 21st closest peers sign, which is one place too far.
func (s *story) savedTooFar() *history.Publish {
	p := s.saved(100, seq(1))
	p.Signers = peers(14, 21)
	return p
}

func TestFalseSaved(t *testing.T) {
	stories(t, Violations{FalseSaved: 1}, map[string]func(*story){
		"seven receipts": func(s *story) {
			s.saved(10, seq(1)).Signers = peers(1, 7)
		},
		"the receipts are for a record under another key": func(s *story) {
			s.saved(10, seq(1)).Record.Forged = true
		},
		"one peer signs twice": func(s *story) {
			s.saved(10, seq(1)).Signers = append(peers(1, 7), 3)
		},
		"a signer that nobody knows": func(s *story) {
			s.saved(10, seq(1)).Signers = append(peers(1, 7), history.Stranger)
		},
		"the eighth signer is the 21st closest": func(s *story) {
			s.savedTooFar()
		},
		"a closer peer has served for just a minute": func(s *story) {
			s.restarts(38, history.SameDisk, 5)
			s.savedTooFar()
		},
		"the closer peers are starved": func(s *story) {
			s.throttle(5)
			s.savedTooFar()
		},
		"the partition healed just before": func(s *story) {
			s.fault(history.Partition, 50, 99, 5)
			s.savedTooFar()
		},
		"the closer peers are on the publisher's side": func(s *story) {
			s.fault(history.Partition, 50, 200, append(peers(1, 21), alice)...)
			s.savedTooFar()
		},
	})
}

func TestNotFalseSaved(t *testing.T) {
	stories(t, Violations{}, map[string]func(*story){
		"the eighth signer is the 20th closest": func(s *story) {
			s.saved(10, seq(1)).Signers = append(peers(13, 20), 60)
		},
		"attackers sign": func(s *story) {
			s.attackers(peers(1, 8)...)
			s.saved(10, seq(1))
		},
	})
	for name, plot := range map[string]func(*story){
		"an attacker":            func(s *story) { s.attackers(5) },
		"behind a NAT":           func(s *story) { s.peers[5].NAT = true },
		"only a client":          func(s *story) { s.change(history.Client, 1, 5) },
		"new":                    func(s *story) { s.restarts(39, history.SameDisk, 5) },
		"at a new address":       func(s *story) { s.change(history.Rebound, 50, 5) },
		"gone during the call":   func(s *story) { s.change(history.Stopped, 99.5, 5) },
		"across a partition":     func(s *story) { s.fault(history.Partition, 99.5, 200, 5) },
		"lately paused":          func(s *story) { s.change(history.Paused, 40, 5); s.change(history.Resumed, 50, 5) },
		"blocked from answering": func(s *story) { s.blockOneWay(5, alice) },
	} {
		t.Run("a closer peer is "+name, func(t *testing.T) {
			s := tell(t)
			plot(s)
			s.savedTooFar()
			s.breaksNothing()
		})
	}
}

// blockOneWay looks for links under which from cannot send to to, though to can send to all of the closest peers.
func (s *story) blockOneWay(from, to history.PeerID) {
	for s.run.Links = (history.Links{BlockedPairs: 0.05, OneWay: 1}); ; s.run.Links.Seed++ {
		blocks := plan.NewBlocks(s.run.Links)
		suits := blocks.Blocked(from, to)
		for _, id := range peers(1, 21) {
			suits = suits && !blocks.Blocked(to, id)
		}
		if suits {
			return
		}
	}
}

func TestRollAcceptsOnlyWhatJudgeWould(t *testing.T) {
	s := tell(t)
	var all []history.Peer
	for _, p := range s.peers {
		all = append(all, history.Peer{ID: p.ID, Position: p.Position})
	}
	roll := NewRoll(history.Links{}, all)
	equal(t, "saved by the closest", roll.SurelySaved(s.saved(10, seq(1))), true)
	equal(t, "saved too far out", roll.SurelySaved(s.savedTooFar()), false)
}

func TestEvidenceShowsTheCalls(t *testing.T) {
	s := tell(t)
	s.updated()
	s.finds(bob, 170, seq(1))
	evidence := s.breaks(Violations{Stale: 1}).Evidence[0]
	equal(t, "the evidence", evidence.Kind+": "+evidence.What+"\n"+strings.Join(evidence.Calls, "\n"),
		`stale: owner 91's seq 1 was returned 1m10s after seq 2 was acknowledged
99.000-100.000 s: peer 91 publishes key 7: ok, seq 2, signed by [1 2 3 4 5 6 7 8]
170.000-171.000 s: peer 92 looks up key 7: ok, owner 91 seq 1`)
}
