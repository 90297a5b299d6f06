package lease

import (
	"bytes"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/internal/record"
)

func TestAKillDoesNotUndoACallThatFollowsTheLastLease(t *testing.T) {
	for _, before := range []string{"stop", "withdrawal", "offer and stop"} {
		story(t, func(t *testing.T, node *slowNode, table *Table) {
			if before == "offer and stop" {
				table.Provide(t.Context(), key(0), atServer())
			}
			table.Hold(key(0), onPort("1"))
			if time.Sleep(sweepPeriod + time.Second); before == "withdrawal" {
				table.Withdraw(t.Context(), key(0))
			} else {
				table.Release(key(0), Tracker, "1")
			}
			time.Sleep(2 * time.Second)
			want := "[" + server + "] false"
			if before == "offer and stop" {
				table.Withdraw(t.Context(), key(0))
				want = "nothing"
			} else {
				table.Provide(t.Context(), key(0), atServer())
			}
			crash(t, node, table)
			node.settles(t, want)
		})
	}
}

func TestAnOfferThatTheNodeHasForgottenComesBackOnlyIfItCannotHaveBeenWithdrawn(t *testing.T) {
	for gone, want := range map[time.Duration]string{0: "[" + server + " /ip4/0.0.0.0/tcp/1] false", 3 * time.Hour: "nothing"} {
		for _, c := range []struct{ lifetime, maxLifetime time.Duration }{{onPort("1").Lifetime, 48 * time.Hour}, {4 * time.Hour, 2 * time.Hour}} {
			storyWithin(t, c.maxLifetime, func(t *testing.T, node *slowNode, table *Table) {
				claim := onPort("1")
				claim.Lifetime = c.lifetime
				table.Provide(t.Context(), key(0), atServer())
				table.Hold(key(0), claim)
				time.Sleep(time.Minute)
				table.Close()
				time.Sleep(gone)
				node.with(func() { clear(node.offers) })
				crash(t, node, table)
				node.settles(t, want)
			})
		}
	}
}

// learn has the node take up a later version from its holders, as after a restore.
func (n *slowNode) learn(later ...string) {
	n.with(func() {
		p := n.offers[key(0)]
		p.Learned, p.Former, p.Offer.Addresses = true, p.Offer.Addresses, addresses(later...)
		n.offers[key(0)] = p
	})
}

func TestAClientsPortInALearnedVersionIsNotTheUsers(t *testing.T) {
	const first, second = "/ip4/0.0.0.0/tcp/1", "/ip4/0.0.0.0/tcp/2"
	for _, c := range []struct {
		name, hand, want string
		leasedBefore     bool
		later            []string
	}{
		{name: "announced since", hand: server, later: []string{server, first, Downloading.String()}, want: "[" + server + "] false"},
		{name: "not blanked", hand: server, later: []string{server, "/ip4/192.0.2.1/tcp/1"}, want: "[" + server + "] false"},
		{name: "withdrawn since", hand: server, later: []string{first}, want: "nothing"},
		{name: "changed since", hand: server, leasedBefore: true, later: []string{"/dns/new", second}, want: "[/dns/new] false"},
		{name: "the user's port too", hand: first, later: []string{first, "/dns/new"}, want: "[" + first + " /dns/new] false"},
		{name: "another machine's port", hand: server, later: []string{"/ip4/192.0.2.9/tcp/1"}, want: "[/ip4/192.0.2.9/tcp/1] false"},
	} {
		t.Run(c.name, func(t *testing.T) {
			story(t, func(t *testing.T, node *slowNode, table *Table) {
				if table.Provide(t.Context(), key(0), lanternway.Offer{Addresses: addresses(c.hand)}); c.leasedBefore {
					table.Hold(key(0), onPort("2"))
				}
				time.Sleep(time.Minute)
				node.learn(c.later...)
				table = crash(t, node, table)
				table.Release(key(0), Tracker, "2")
				table.Hold(key(0), onPort("1"))
				time.Sleep(time.Minute)
				table.Release(key(0), Tracker, "1")
				node.settles(t, c.want)
			})
		})
	}
}

func TestAClientThatNeverReturnsAfterARestoreIsForgotten(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		table.Provide(t.Context(), key(0), atServer())
		node.learn(server, "/ip4/0.0.0.0/tcp/1")
		crash(t, node, table)
		time.Sleep(48 * time.Hour)
		knownbug.Shows(t, "G4", node.says(key(0)) == "["+server+" /ip4/0.0.0.0/tcp/1] false", "the client's port is renewed with the user's offer")
	})
}

func TestAnEarlierReleasesProvideGivesWayToTheSamePeers(t *testing.T) {
	const kubo, other = "/p2p/12D3KooWD3eckifWpRn9wQpMG9R9hX3sD158z7EqHWmweQAJU5SA", "/p2p/QmYyQSo1c1Ym7orWxLYvCrM2EmxFTANf8wXmmE7DWjhx5N"
	for once, want := range map[bool]string{
		true:  "[/dns/b" + other + " /dns/new" + kubo + "] true",
		false: "[/dns/old" + kubo + " /dns/b" + other + " /dns/new" + kubo + "] false",
	} {
		story(t, func(t *testing.T, node *slowNode, table *Table) {
			node.Provide(t.Context(), key(0), lanternway.Offer{Addresses: addresses("/dns/old"+kubo, "/dns/b"+other), Lifetime: time.Hour, Once: once})
			table.Close()
			table, _ = Open(node, filepath.Join(t.TempDir(), "leases"))
			defer table.Close()
			table.Hold(key(0), Lease{Door: Router, Client: path.Base(kubo), Addresses: addresses("/dns/new" + kubo), Lifetime: time.Hour})
			node.settles(t, want)
		})
	}
}

func TestAProgramsProvideSparesAnAddressOfItsOwnThatTheUserGave(t *testing.T) {
	const kubo = "/p2p/12D3KooWD3eckifWpRn9wQpMG9R9hX3sD158z7EqHWmweQAJU5SA"
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		table.Provide(t.Context(), key(0), lanternway.Offer{Addresses: addresses("/dns/users" + kubo), Lifetime: time.Hour, Once: true})
		table.Hold(key(0), Lease{Door: Router, Client: path.Base(kubo), Addresses: addresses("/dns/new" + kubo), Lifetime: time.Hour})
		node.settles(t, "[/dns/users"+kubo+" /dns/new"+kubo+"] true")
	})
}

func TestAStopFromABackupSparesALaterOffer(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		confirm := func(done bool) {
			node.with(func() {
				p := node.offers[key(0)]
				p.Unconfirmed = !done
				node.offers[key(0)] = p
			})
		}
		table.Hold(key(0), onPort("1"))
		time.Sleep(time.Minute)
		confirm(false)
		crash(t, node, table).Release(key(0), Tracker, "1")
		time.Sleep(time.Second)
		node.learn(server)
		confirm(true)
		node.settles(t, "["+server+"] true")
	})
}

func TestAFileThatIsCopiedJustAfterAPublishGivesWayToALaterWithdrawal(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		table.Provide(t.Context(), key(0), atServer())
		table.Hold(key(0), onPort("1"))
		time.Sleep(2 * time.Second)
		node.Withdraw(t.Context(), key(0))
		crash(t, node, table)
		node.settles(t, "nothing")
	})
}

func TestADamagedLineDoesNotLetAnEarlierOneUndoACall(t *testing.T) {
	for _, withdrawn := range []bool{false, true} {
		story(t, func(t *testing.T, node *slowNode, table *Table) {
			want := "[/dns/later] false"
			table.Provide(t.Context(), key(0), atServer())
			table.Hold(key(0), onPort("1"))
			time.Sleep(time.Minute)
			table.Release(key(0), Tracker, "1")
			if time.Sleep(time.Minute); withdrawn {
				table.Withdraw(t.Context(), key(0))
				want = "nothing"
			} else {
				table.Provide(t.Context(), key(0), lanternway.Offer{Addresses: addresses("/dns/later")})
			}
			table.Close()
			text, _ := os.ReadFile(table.file.path)
			text[bytes.LastIndexByte(text, '}')] = 0
			path := filepath.Join(t.TempDir(), "leases")
			os.WriteFile(path, text, 0o600)
			table, _ = Open(node, path)
			defer table.Close()
			node.settles(t, want)
		})
	}
}

func TestAClockThatIsFastAtAStartEndsNoClaim(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		once := lanternway.Offer{Addresses: addresses(server), Lifetime: 90 * time.Minute, Once: true}
		table.Provide(t.Context(), key(0), once)
		table.Provide(t.Context(), key(2), once)
		table.Hold(key(0), onPort("1"))
		table.Hold(key(1), onPort("1"))
		time.Sleep(time.Minute)
		table.Close()
		node.with(func() { node.slept, node.doubted = 2*time.Hour, true })
		table = crash(t, node, table)
		table.Hold(key(0), onPort("1"))
		table.Hold(key(2), onPort("1"))
		time.Sleep(time.Minute)
		table.Close()
		node.with(func() { node.slept, node.doubted = 0, false })
		table = crash(t, node, table)
		table.Hold(key(1), onPort("1"))
		time.Sleep(time.Minute)
		for i := range 3 {
			table.Release(key(i), Tracker, "1")
		}
		time.Sleep(time.Minute)
		for i, want := range []string{"[" + server + "] true", "nothing", "[" + server + "] true"} {
			if got := node.says(key(i)); got != want {
				t.Errorf("under key %d the node says %s", i, got)
			}
		}
	})
}

func TestARestartJustAfterALongSleepKeepsTheLeases(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		for i := range 200 {
			table.Hold(key(i), onPort("1"))
		}
		time.Sleep(time.Minute)
		node.with(func() { node.slept = 30 * time.Hour; clear(node.offers) })
		time.Sleep(sweepPeriod + time.Second)
		table.Close()
		crash(t, node, table)
		if time.Sleep(time.Minute); len(node.Published()) != 200 {
			t.Errorf("%d of 200 are published", len(node.Published()))
		}
	})
}

func TestAClockThatIsWrongAtAStartShortensNoLease(t *testing.T) {
	for _, c := range []struct {
		off     time.Duration
		restart bool
	}{{-30 * time.Hour, true}, {-30 * time.Hour, false}, {30 * time.Hour, false}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			story(t, func(t *testing.T, node *slowNode, table *Table) {
				table.Hold(key(0), onPort("1"))
				table.Hold(key(1), onPort("1"))
				time.Sleep(time.Minute)
				table.Close()
				node.with(func() { node.slept, node.doubted, node.failure = c.off, true, lanternway.ErrBusy })
				table = crash(t, node, table)
				table.Hold(key(1), onPort("1"))
				if time.Sleep(time.Minute); c.restart {
					table.Close()
				}
				if node.with(func() { node.slept, node.failure = 0, nil }); c.restart {
					crash(t, node, table)
				}
				time.Sleep(sweepPeriod)
				node.with(func() { node.doubted = false })
				for _, want := range []string{"[/ip4/0.0.0.0/tcp/1] true", "nothing"} {
					if time.Sleep(onPort("1").Lifetime * 2 / 3); node.says(key(0)) != want || node.says(key(1)) != want {
						t.Errorf("the node says %s and %s, want %s", node.says(key(0)), node.says(key(1)), want)
					}
				}
			})
		})
	}
}

func TestALeaseOutlastsAStepOfTheClockAndARestart(t *testing.T) {
	for name, c := range map[string]struct {
		atStart, stepped, atRestart time.Duration
		noticed                     bool
	}{
		"set back, and corrected by the restart": {stepped: -30 * time.Hour, noticed: true},
		"stopped on waking":                      {stepped: 30 * time.Hour, atRestart: 30 * time.Hour},
		"made before a slow clock is set":        {atStart: -30 * time.Hour, noticed: true},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, func(t *testing.T, node *slowNode, table *Table) {
				table.Close()
				node.with(func() { node.slept, node.doubted = c.atStart, c.atStart != 0 })
				table = crash(t, node, table)
				table.Hold(key(0), onPort("1"))
				time.Sleep(time.Minute + time.Second)
				if node.with(func() { node.slept, node.doubted = c.stepped, true }); c.noticed {
					time.Sleep(time.Minute)
				}
				table.Close()
				node.with(func() { node.slept, node.doubted = c.atRestart, false })
				crash(t, node, table)
				node.settles(t, "[/ip4/0.0.0.0/tcp/1] true")
			})
		})
	}
}

func TestAnAnnounceDoesNotPublishAnOfferForOnceThatHasFailed(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		node.with(func() {
			node.offers[key(0)] = lanternway.Publication{Offer: lanternway.Offer{Addresses: addresses(server), Lifetime: time.Hour, Once: true}}
		})
		table.Hold(key(0), onPort("1"))
		node.settles(t, "[/ip4/0.0.0.0/tcp/1] true")
	})
}

func TestAFailedCallDoesNotChangeWhenAnOfferForOnceEnds(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		offer := lanternway.Offer{Addresses: addresses(server), Lifetime: time.Hour, Once: true}
		failed := lanternway.Record{Signed: []byte("failed"), Expires: node.Now()}
		node.with(func() {
			node.offers[key(0)] = lanternway.Publication{Offer: offer, Record: failed, Lapses: failed.Expires.Add(time.Hour)}
		})
		table.Hold(key(0), onPort("1"))
		node.settles(t, "["+server+" /ip4/0.0.0.0/tcp/1] true")
	})
}

func TestAClockThatIsSetBackNeitherProlongsARecordNorShortensACarry(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		table.Hold(key(0), onPort("1"))
		time.Sleep(10 * time.Minute)
		node.with(func() { node.slept, node.doubted = -8*time.Hour, true })
		time.Sleep(time.Minute)
		if p, _ := table.offered(key(0)); p.Offer.Lifetime > time.Hour {
			t.Errorf("the record is to live for %v", p.Offer.Lifetime)
		}
		table.Carry(Tracker, "1", 0)
		node.with(func() { node.doubted = false })
		time.Sleep(55 * time.Minute)
		if len(table.On(key(0), Tracker)) == 0 {
			t.Error("the lease has ended within a lifetime of being carried")
		}
	})
}

func TestAnInheritedLeaseIsNeverCarried(t *testing.T) {
	story(t, func(t *testing.T, _ *slowNode, table *Table) {
		table.Hold(key(0), onPort("1"))
		time.Sleep(10 * time.Minute)
		table.mu.Lock()
		table.entries[key(0)].Leases[0].Inherited = true
		table.mu.Unlock()
		if table.Carry(Tracker, "1", 0); table.On(key(0), Tracker)[0].Carried > 0 {
			t.Error("what may be the user's offer for once is prolonged")
		}
	})
}

func TestACarryUnderAClockThatIsSetBackOutlastsItsCorrection(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		table.Hold(key(0), onPort("1"))
		time.Sleep(50 * time.Minute)
		node.with(func() { node.slept, node.doubted = -30*time.Hour, true })
		table.Carry(Tracker, "1", 0)
		time.Sleep(time.Minute)
		table.Close()
		node.with(func() { node.slept, node.doubted = 0, false })
		crash(t, node, table)
		time.Sleep(50 * time.Minute)
		node.settles(t, "[/ip4/0.0.0.0/tcp/1] true")
	})
}

func TestASleepBeforeAnyPeerWasHeardDoesNotCountAgainstALease(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		table.Hold(key(0), onPort("1"))
		time.Sleep(time.Minute)
		node.with(func() { node.doubted = true })
		crash(t, node, table)
		time.Sleep(time.Minute)
		node.with(func() { node.slept = 30 * time.Hour })
		time.Sleep(time.Minute)
		node.with(func() { node.doubted = false })
		time.Sleep(time.Minute)
		node.settles(t, "[/ip4/0.0.0.0/tcp/1] true")
		time.Sleep(time.Hour)
		node.settles(t, "nothing")
	})
}

func TestALeaseThatWasUnpublishedAtAStopGivesWayToWhatWasSaidSince(t *testing.T) {
	const lease = "/ip4/0.0.0.0/tcp/1"
	for since, want := range map[string]string{
		"nothing":            "[" + server + " " + lease + "] false",
		"withdrawal":         "nothing",
		"offer":              "[/dns/new " + lease + "] false",
		"learned offer":      "[/dns/new " + lease + "] false",
		"learned withdrawal": "nothing",
	} {
		t.Run(since, func(t *testing.T) {
			story(t, func(t *testing.T, node *slowNode, table *Table) {
				table.Provide(t.Context(), key(0), atServer())
				node.with(func() { node.failure = lanternway.ErrNotSaved })
				table.Hold(key(0), onPort("1"))
				time.Sleep(time.Minute)
				table.Close()
				switch node.with(func() { node.failure = nil }); since {
				case "withdrawal":
					node.Withdraw(t.Context(), key(0))
				case "offer":
					node.Provide(t.Context(), key(0), lanternway.Offer{Addresses: addresses("/dns/new")})
				case "learned offer":
					node.learn("/dns/new")
				case "learned withdrawal":
					node.Withdraw(t.Context(), key(0))
					node.learn()
				}
				crash(t, node, table)
				node.settles(t, want)
			})
		})
	}
}

func TestALeaseThatWasUnpublishedAtAStopKeepsItsDate(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		node.with(func() { node.failure = lanternway.ErrBusy })
		asked := node.Now()
		table.Hold(key(0), onPort("1"))
		time.Sleep(time.Minute)
		table.Close()
		node.with(func() { node.failure = nil })
		table = crash(t, node, table)
		for _, want := range []time.Time{asked, {}} {
			time.Sleep(time.Minute)
			if p, _ := table.offered(key(0)); !p.Offer.Asked.Equal(want) {
				t.Errorf("the node is told that it was asked for at %v, want %v", p.Offer.Asked, want)
			}
			table.Hold(key(0), onPort("2"))
		}
	})
}

func TestARestartKeepsACarriedLeaseBesideARenewedOffer(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		offer, kubo := atServer(), onPort("1")
		offer.Lifetime, kubo.Door = time.Hour, Router
		table.Provide(t.Context(), key(0), offer)
		table.Hold(key(0), kubo)
		for range 2 {
			time.Sleep(40 * time.Minute)
			table = crash(t, node, table)
			table.ExcuseOneRound(Router, time.Hour)
		}
		node.settles(t, "["+server+" /ip4/0.0.0.0/tcp/1] false")
	})
}

func TestAWithdrawalThatIsSignedLateDoesNotEndALaterLeaseAtARestart(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		last := key(maxWorkers)
		table.WithdrawAll(t.Context(), []lanternway.Key{last})
		for i := range maxWorkers + 1 {
			table.Hold(key(i), onPort("1")) // The last waits for a worker.
		}
		table.Sync(t.Context())
		node.with(func() {
			p := node.offers[last]
			p.Saved, p.Record.Seq = true, record.SeqAt(time.Now())+1
			node.offers[last] = p
		})
		crash(t, node, table)
		if time.Sleep(time.Minute); node.says(last) != "[/ip4/0.0.0.0/tcp/1] true" {
			t.Errorf("the node says %s", node.says(last))
		}
	})
}

// The holders' version is the same whether the offer was for ten seconds or for an hour, since it must last as long as the lease.
func TestAnOfferForOnceBesideALeaseEndsInTimeAfterARestore(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		table.Hold(key(0), onPort("1"))
		time.Sleep(time.Minute)
		backup, _ := os.ReadFile(table.file.path)
		table.Provide(t.Context(), key(0), lanternway.Offer{Addresses: addresses(server), Lifetime: 10 * time.Second, Once: true})
		table.Close()
		node.learn(server, "/ip4/0.0.0.0/tcp/1")
		os.WriteFile(table.file.path, backup, 0o600)
		table, _ = Open(node, table.file.path)
		defer table.Close()
		time.Sleep(2 * time.Minute)
		knownbug.Shows(t, "G4", strings.Contains(node.says(key(0)), server), "an offer of ten seconds is still published after two minutes")
	})
}
