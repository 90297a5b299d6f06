package lease

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
)

const server = "/ip4/192.0.2.9/tcp/80"

func addresses(texts ...string) (all []multiaddr.Multiaddr) {
	for _, text := range texts {
		all = append(all, multiaddr.StringCast(text))
	}
	return all
}

func atServer() lanternway.Offer {
	return lanternway.Offer{Addresses: addresses(server), Lifetime: 2 * time.Hour}
}

// settles lets a minute pass, and checks what the node then offers under the first key.
func (n *slowNode) settles(t *testing.T, want string) {
	t.Helper()
	if time.Sleep(time.Minute); n.says(key(0)) != want {
		t.Fatalf("the node says %s, want %s", n.says(key(0)), want)
	}
}

func TestAnOfferByHandAndALeaseAreSeparateClaims(t *testing.T) {
	for _, handFirst := range []bool{true, false} {
		story(t, func(t *testing.T, node *slowNode, table *Table) {
			if handFirst {
				table.Provide(t.Context(), key(0), atServer())
			}
			if table.Hold(key(0), onPort("1")); !handFirst {
				time.Sleep(time.Minute)
				table.Provide(t.Context(), key(0), atServer())
			}
			node.settles(t, "["+server+" /ip4/0.0.0.0/tcp/1] false")
			table.Release(key(0), Tracker, "1")
			node.settles(t, "["+server+"] false")
			table.Release(key(0), Tracker, "1")
			table.Hold(key(0), onPort("2"))
			time.Sleep(time.Hour)
			node.settles(t, "["+server+"] false")
		})
	}
}

func TestAnOfferWithoutAddressesStillNamesTheNode(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		table.Provide(t.Context(), key(0), lanternway.Offer{})
		table.Hold(key(0), onPort("1"))
		node.settles(t, "[/ip4/0.0.0.0/udp/7500 /ip4/0.0.0.0/tcp/1] false")
		table.Release(key(0), Tracker, "1")
		node.settles(t, "[] false")
	})
}

func TestAnOfferForOnceEndsInItsOwnTime(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		once := lanternway.Offer{Addresses: addresses(server), Lifetime: 10 * time.Minute, Once: true}
		table.Provide(t.Context(), key(0), once)
		table.Hold(key(0), onPort("1"))
		node.settles(t, "["+server+" /ip4/0.0.0.0/tcp/1] true")
		time.Sleep(9 * time.Minute)
		node.settles(t, "[/ip4/0.0.0.0/tcp/1] true")

		// One that fails leaves the earlier offer standing.
		table.Provide(t.Context(), key(0), lanternway.Offer{Addresses: addresses("/dns/earlier")})
		node.with(func() { node.failure = lanternway.ErrNotSaved })
		table.Provide(t.Context(), key(0), once)
		node.with(func() { node.failure = nil })
		node.settles(t, "[/dns/earlier /ip4/0.0.0.0/tcp/1] false")
	})
}

func TestCallsByHandHaveTheLastWordOverQueuedAndFailedLeases(t *testing.T) {
	for _, failure := range []error{nil, lanternway.ErrNotSaved} {
		story(t, func(t *testing.T, node *slowNode, table *Table) {
			node.failure = failure
			var keys []lanternway.Key
			for i := range MaxKeys {
				table.Hold(key(i), onPort("1"))
				keys = append(keys, key(i))
			}
			time.Sleep(2500 * time.Millisecond)
			node.with(func() { node.failure = nil })
			table.WithdrawAll(t.Context(), keys)
			table.ProvideAll(t.Context(), keys[:100], atServer())
			if _, _, err := table.Hold(key(MaxKeys), onPort("1")); err != nil {
				t.Errorf("withdrawals have freed no room: %v", err)
			}
			time.Sleep(10 * time.Minute)
			for i, key := range keys {
				if got := node.says(key); i < 100 && got != "["+server+"] false" || i >= 100 && got != "nothing" {
					t.Fatalf("under key %d the node says %s", i, got)
				}
			}
		})
	}
}

func TestAnAnnounceAfterAWithdrawalIsANewClaim(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		l := onPort("1")
		l.Slack = 10 * time.Minute
		table.Hold(key(0), l)
		table.Hold(key(0), onPort("2"))
		node.settles(t, "[/ip4/0.0.0.0/tcp/1 /ip4/0.0.0.0/tcp/2] true")
		table.Withdraw(t.Context(), key(0))
		table.Hold(key(0), l)
		node.settles(t, "[/ip4/0.0.0.0/tcp/1] true")
	})
}

func TestABadCallChangesNothing(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		table.Hold(key(0), onPort("1"))
		node.expect(t, time.Minute, "[/ip4/0.0.0.0/tcp/1] 1h0m0s true")
		for _, err := range []error{
			table.WithdrawAll(t.Context(), []lanternway.Key{key(0), {}}),
			table.ProvideAll(t.Context(), []lanternway.Key{key(0)}, lanternway.Offer{Lifetime: 1000 * time.Hour}),
			table.ProvideAll(t.Context(), []lanternway.Key{key(0)}, lanternway.Offer{Addresses: slices.Repeat(addresses(server), 1000)}),
		} {
			if !errors.Is(err, lanternway.ErrInvalid) {
				t.Errorf("got %v", err)
			}
		}
		node.expect(t, time.Minute)
	})
}

func TestTheTrackerCannotCrowdOutOtherClaims(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		table.Provide(t.Context(), key(0), atServer())
		table.Hold(key(0), Lease{Door: Router, Client: "1", Addresses: addresses("/dns/kubo"), Lifetime: time.Hour})
		for i := range 2 * MaxKeys {
			forged := onPort(fmt.Sprint(i + 1))
			forged.Partial = true
			table.Hold(key(0), forged)
			table.Hold(key(i+2), forged)
		}
		table.Release(key(0), Tracker, "1")
		began := time.Now()
		outcome, _, err := table.Hold(key(1), Lease{Door: Router, Lifetime: time.Hour})
		if err != nil || outcome.Wait(t.Context()) != nil || time.Since(began) > 2*time.Second {
			t.Errorf("the router got %v after %v", err, time.Since(began))
		}
		time.Sleep(5 * time.Minute)
		if got := node.says(key(0)); !strings.HasPrefix(got, "["+server+" /dns/kubo /ip4") || strings.Contains(got, "downloading") {
			t.Errorf("the node says %s", got)
		}
	})
}

func TestARecordIsMarkedOnlyIfNoClientSeeds(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		fetching := onPort("1")
		fetching.Partial = true
		table.Hold(key(0), fetching)
		node.settles(t, "[/ip4/0.0.0.0/tcp/1 /dns/downloading.invalid] true")
		table.Hold(key(0), onPort("2"))
		node.settles(t, "[/ip4/0.0.0.0/tcp/1 /ip4/0.0.0.0/tcp/2] true")
	})
}

func TestAStopOutlastsABusyNodeAndARestart(t *testing.T) {
	for _, restart := range []bool{false, true} {
		story(t, func(t *testing.T, node *slowNode, table *Table) {
			table.Hold(key(0), onPort("1"))
			node.settles(t, "[/ip4/0.0.0.0/tcp/1] true")
			node.with(func() { node.failure = lanternway.ErrBusy })
			table.Release(key(0), Tracker, "1")
			if table.Sync(t.Context()); restart {
				crash(t, node, table)
			}
			node.settles(t, "[/ip4/0.0.0.0/tcp/1] true")
			node.with(func() { node.failure = nil })
			node.settles(t, "nothing")
		})
	}
}

func TestAStopIsHeardInAFullTableAfterARestart(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		table.Hold(key(0), onPort("1"))
		node.settles(t, "[/ip4/0.0.0.0/tcp/1] true")
		table = crash(t, node, table)
		for i := range MaxKeys {
			table.Hold(key(1+i), onPort("1"))
		}
		table.Release(key(0), Tracker, "1")
		time.Sleep(MaxKeys / maxWorkers * time.Second)
		node.settles(t, "nothing")
	})
}

func TestLeasesOutlastARestart(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		table.Hold(key(0), onPort("1"))
		node.expect(t, time.Minute, "[/ip4/0.0.0.0/tcp/1] 1h0m0s true")
		table = crash(t, node, table)
		node.expect(t, time.Minute-time.Second)
		node.with(func() { node.public = "192.0.2.2" })
		node.expect(t, time.Minute+time.Second, "[/ip4/0.0.0.0/tcp/1] 58m0s true")
		table.Hold(key(0), onPort("2"))
		node.expect(t, time.Minute, "[/ip4/0.0.0.0/tcp/1 /ip4/0.0.0.0/tcp/2] 1h0m0s true")
	})
}

func TestLeasesOutlastTheDeletionOfTheirFile(t *testing.T) {
	for _, next := range []string{"an announce", "a stop"} {
		story(t, func(t *testing.T, node *slowNode, table *Table) {
			table.Hold(key(0), onPort("1"))
			time.Sleep(10 * time.Minute)
			os.Remove(table.file.path)
			var err error
			if next == "a stop" {
				err = table.Close()
			} else {
				table.Hold(key(1), onPort("1"))
				err = table.Sync(t.Context())
			}
			if text, _ := os.ReadFile(table.file.path); err != nil || !strings.Contains(string(text), key(0).String()) {
				t.Errorf("%s gave %v, and left %q", next, err, text)
			}
		})
	}
}

func TestAnOfferFromABackupIsNotRepeatedUntilTheHoldersHaveBeenHeard(t *testing.T) {
	for _, leasedBefore := range []bool{false, true} {
		story(t, func(t *testing.T, node *slowNode, table *Table) {
			if table.Provide(t.Context(), key(0), atServer()); leasedBefore {
				table.Hold(key(0), onPort("1"))
			}
			time.Sleep(time.Minute)
			node.with(func() {
				p := node.offers[key(0)]
				p.Saved, p.Unconfirmed = false, true
				node.offers[key(0)], node.log = p, nil
			})
			table = crash(t, node, table)
			table.Hold(key(0), onPort("2"))
			if node.expect(t, 10*time.Minute); node.lastHurried() != key(0) {
				t.Error("the key waits for its turn among the whole library")
			}
			node.Withdraw(t.Context(), key(0)) // The holders show a later version.
			time.Sleep(time.Minute)
			table.Hold(key(0), onPort("2"))
			node.settles(t, "[/ip4/0.0.0.0/tcp/2] true")
		})
	}
}

func TestAnEarlierReleasesAnnouncesCanBeStopped(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, _ *Table) {
		node.Provide(t.Context(), key(0), lanternway.Offer{Addresses: AtPort(1), Lifetime: AnnounceLifetime, Once: true})
		node.Provide(t.Context(), key(1), lanternway.Offer{Addresses: AtPort(1)[:1], Lifetime: AnnounceLifetime, Once: true})
		table, _ := Open(node, filepath.Join(t.TempDir(), "leases"))
		defer table.Close()
		table.Release(key(0), Tracker, "1")
		table.Release(key(1), Tracker, "1")
		if node.settles(t, "nothing"); node.says(key(1)) == "nothing" {
			t.Error("a stop has ended an offer by hand")
		}
	})
}

func TestLeasesSleepWithTheirPrograms(t *testing.T) {
	for _, leap := range []time.Duration{8 * time.Hour, 20 * time.Minute, -8 * time.Hour} {
		story(t, func(t *testing.T, node *slowNode, table *Table) {
			table.Hold(key(0), onPort("1"))
			time.Sleep(10 * time.Minute)
			node.with(func() { node.slept = leap })
			for minute := 11; minute < 60; minute++ {
				if node.settles(t, "[/ip4/0.0.0.0/tcp/1] true"); minute == 30 {
					table = crash(t, node, table)
				}
			}
			time.Sleep(time.Minute)
			node.settles(t, "nothing")
		})
	}
}

func TestALeaseMayOutliveItsRecords(t *testing.T) {
	storyWithin(t, 20*time.Second, func(t *testing.T, node *slowNode, table *Table) {
		table.Hold(key(0), onPort("1"))
		for began := time.Now(); time.Since(began) < time.Hour-time.Second; {
			if time.Sleep(time.Second); node.says(key(0)) == "nothing" {
				t.Fatalf("the record is gone after %v", time.Since(began))
			}
		}
		node.settles(t, "nothing")
	})
}

func TestAFailingDiskIsReportedAndMadeUpFor(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		folder := filepath.Dir(table.file.path)
		os.RemoveAll(folder)
		table.Hold(key(0), onPort("1"))
		if err := table.Sync(t.Context()); !errors.Is(err, lanternway.ErrDisk) {
			t.Errorf("got %v", err)
		}
		node.settles(t, "nothing")
		os.Mkdir(folder, 0o700)
		node.settles(t, "[/ip4/0.0.0.0/tcp/1] true")
	})
}

// TestTheRecordFollowsFromTheClaims compares a table with a plain list of claims, among faults and restarts.
func TestTheRecordFollowsFromTheClaims(t *testing.T) {
	for seed := range uint64(40) {
		story(t, func(t *testing.T, node *slowNode, table *Table) {
			dice, ports, byHand := rand.New(rand.NewPCG(seed, 0)), map[string]bool{}, ""
			for step := range 40 {
				port, offer := fmt.Sprint(1+dice.IntN(3)), lanternway.Offer{Addresses: addresses(fmt.Sprint("/dns/", step)), Lifetime: time.Hour}
				switch dice.IntN(9) {
				case 0, 1, 2:
					table.Hold(key(0), onPort(port))
					ports["/ip4/0.0.0.0/tcp/"+port] = true
				case 3, 4:
					table.Release(key(0), Tracker, port)
					delete(ports, "/ip4/0.0.0.0/tcp/"+port)
				case 5:
					go table.Provide(t.Context(), key(0), offer)
					byHand = offer.Addresses[0].String()
				case 6:
					table.ProvideAll(t.Context(), []lanternway.Key{key(0)}, offer)
					byHand = offer.Addresses[0].String()
				case 7:
					go table.Withdraw(t.Context(), key(0))
					byHand, ports = "", map[string]bool{}
				case 8:
					table.Sync(t.Context())
					table = crash(t, node, table)
				}
				synctest.Wait()
				if time.Sleep(time.Duration(dice.IntN(3)) * 400 * time.Millisecond); dice.IntN(4) > 0 {
					continue
				}
				time.Sleep(2 * sweepPeriod)
				want := slices.Sorted(maps.Keys(ports))
				if byHand != "" {
					want = slices.Insert(want, 0, byHand)
				}
				got := strings.FieldsFunc(node.says(key(0)), func(r rune) bool { return strings.ContainsRune("[] ", r) })
				slices.Sort(got[:len(got)-1])
				if len(want) == 0 {
					want = []string{"nothing"}
				} else {
					want = append(want, fmt.Sprint(byHand == ""))
				}
				if !slices.Equal(got, want) {
					t.Fatalf("seed %d, step %d: the node says %v, want %v", seed, step, got, want)
				}
			}
			table.Close()
		})
	}
}

func TestAListsOfferForOnceHasItsWholeLifetimeFromWhenItIsSaved(t *testing.T) {
	for _, leasedFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("leased first: ", leasedFirst), func(t *testing.T) {
			story(t, func(t *testing.T, node *slowNode, table *Table) {
				offer := lanternway.Offer{Addresses: addresses(server), Lifetime: 5 * time.Minute, Once: true}
				if table.Provide(t.Context(), key(0), offer); leasedFirst {
					table.Hold(key(0), onPort("1"))
				}
				time.Sleep(4 * time.Minute)
				known, _ := node.Progress([]lanternway.Key{key(0)})
				table.ProvideAll(t.Context(), []lanternway.Key{key(0)}, offer)
				node.with(func() {
					p := node.offers[key(0)]
					p.Owed, p.Saved, p.Record = true, false, known[0].Record
					node.offers[key(0)], node.failure = p, lanternway.ErrBusy
				})
				table.Hold(key(0), onPort("1"))
				time.Sleep(10 * time.Minute)
				node.with(func() { node.failure = nil })
				time.Sleep(4 * time.Minute)
				if got := node.says(key(0)); !strings.Contains(got, server) {
					t.Errorf("within its lifetime the node says %s", got)
				}
				time.Sleep(2 * time.Minute)
				node.settles(t, "[/ip4/0.0.0.0/tcp/1] true")
			})
		})
	}
}

func TestAClaimThatCannotBeFilledInDoesNotHideBehindAnother(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		inIPv6 := addresses("/ip6/::/tcp/80")
		table.Hold(key(0), onPort("1"))
		time.Sleep(time.Minute)
		if _, err := table.Provide(t.Context(), key(0), lanternway.Offer{Addresses: inIPv6}); !errors.Is(err, lanternway.ErrNotSaved) {
			t.Errorf("an offer got %v", err)
		}
		kubo := Lease{Door: Router, Addresses: inIPv6, Lifetime: time.Minute}
		if table.Hold(key(0), kubo); !errors.Is(table.Fits(key(0), kubo), lanternway.ErrNotSaved) {
			t.Error("a lease passes for published")
		}
	})
}

func TestAStopTakesEffectThoughTheOfferByHandCannotBeFilledIn(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		table.Provide(t.Context(), key(0), lanternway.Offer{Addresses: addresses("/ip6/::/tcp/80"), Lifetime: time.Hour})
		table.Hold(key(0), onPort("1"))
		node.expect(t, time.Minute, "[/ip6/::/tcp/80] 1h0m0s false", "[/ip6/::/tcp/80 /ip4/0.0.0.0/tcp/1] 1h0m0s false")
		table.Release(key(0), Tracker, "1")
		node.expect(t, time.Minute, "withdraw", "[/ip6/::/tcp/80] 1h0m0s false")
	})
}

// A hurriedNode notes every key that it is asked to confirm first.
type hurriedNode struct {
	*slowNode
	keys map[lanternway.Key]bool
}

func (n hurriedNode) Hurry(key lanternway.Key) { n.with(func() { n.keys[key] = true }) }

func TestADoorHurriesOnlyAFewKeysAtATime(t *testing.T) {
	const keys = 4 * maxWorkers
	story(t, func(t *testing.T, slow *slowNode, _ *Table) {
		node := hurriedNode{slow, map[lanternway.Key]bool{}}
		table, _ := Open(node, filepath.Join(t.TempDir(), "leases"))
		defer table.Close()
		for i := range keys + 1 {
			node.with(func() {
				node.offers[key(i)] = lanternway.Publication{Key: key(i), Offer: atServer(), Unconfirmed: true}
			})
			l := onPort("1")
			if i == keys {
				l.Door = Router
			}
			table.Hold(key(i), l)
		}
		// A key makes room for the next when it is confirmed, and also when that fails.
		for round, err := range []error{nil, lanternway.ErrNotSaved, nil} {
			time.Sleep(time.Minute)
			node.with(func() {
				if want := (round+1)*maxWorkers + 1; len(node.keys) != want || !node.keys[key(keys)] {
					t.Errorf("%d keys have been hurried, want %d with the router's", len(node.keys), want)
				}
				for k := range node.keys {
					if p := node.offers[k]; p.Unconfirmed && p.Err == nil {
						p.Unconfirmed, p.Err = err != nil, err
						node.offers[k] = p
					}
				}
			})
		}
	})
}
