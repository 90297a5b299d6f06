package lease

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/gateway/lease/leasetest"
	"github.com/lanternway/lanternway/internal/record"
)

// These tests are of what the doors ask of the ledger. Those of internal/dht show what readers then get.

const server = "/ip4/192.0.2.9/tcp/80"

// A story is a table on a ledger whose publishes take a second each.
type story struct {
	*testing.T
	*Table
	book *leasetest.Ledger
	path string

	mu      sync.Mutex
	log     []string
	failure error
}

func tell(t *testing.T, steps func(*story)) {
	synctest.Test(t, func(t *testing.T) {
		s := &story{T: t, path: filepath.Join(t.TempDir(), "leases.jsonl")}
		s.book = leasetest.New(t, s)
		s.open()
		steps(s)
	})
}

func (s *story) open() {
	s.Helper()
	var err error
	if s.Table, err = Open(s.book, s.path); err != nil {
		s.Fatal(err)
	}
	for source := range s.Sources() { // The rule of evidence does this where there is no VPN.
		if strings.HasPrefix(source, EarlierSource) {
			s.Permit(source, []netip.Addr{leasetest.Home.Addr()})
		}
	}
}

func (s *story) Provide(_ context.Context, _ lanternway.Key, o lanternway.Offer) (lanternway.Saved, error) {
	return s.publish(fmt.Sprint(o.Addresses, " ", o.Lifetime))
}

func (s *story) Withdraw(context.Context, lanternway.Key) (lanternway.Saved, error) {
	return s.publish("withdraw")
}

func (s *story) publish(what string) (lanternway.Saved, error) {
	s.mu.Lock()
	s.log = append(s.log, what)
	s.mu.Unlock()
	time.Sleep(time.Second)
	return lanternway.Saved{}, s.failure
}

// expect lets time pass, and checks what has been published since the last call.
func (s *story) expect(wait time.Duration, want ...string) {
	s.Helper()
	time.Sleep(wait)
	synctest.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Equal(s.log, want) {
		s.Fatalf("published %q, want %q", s.log, want)
	}
	s.log = nil
}

// says checks the addresses under the first key.
func (s *story) says(want ...string) {
	s.Helper()
	if got := s.book.Says(key(0)); got != fmt.Sprint(want) {
		s.Fatalf("the node says %s, want %s", got, want)
	}
}

// change has the ledger itself change the row under the first key.
func (s *story) change(change func(*ledger.Row, ledger.Date)) {
	s.book.Use(func(b ledger.Book) { b.Change(record.ProvidersOf(key(0).Multihash()), change) })
}

func (s *story) userWithdraws() {
	s.change(func(row *ledger.Row, date ledger.Date) { row.Say(record.Everyone, nil, date) })
}

func key(i int) lanternway.Key {
	k, _ := lanternway.KeyOf(strings.NewReader(fmt.Sprint(i)))
	return k
}

func addresses(texts ...string) (all []multiaddr.Multiaddr) {
	for _, text := range texts {
		all = append(all, multiaddr.StringCast(text))
	}
	return all
}

func port(number string) string { return "/ip4/0.0.0.0/tcp/" + number }

func onPort(number string) Lease {
	return Lease{Door: Tracker, Client: number, Addresses: addresses(port(number)), Lifetime: time.Hour}
}

func TestClientsShareARecordAndEachEndsOnlyItsOwnLease(t *testing.T) {
	tell(t, func(s *story) {
		s.Hold(key(0), onPort("1"))
		s.expect(30*time.Minute, "[/ip4/0.0.0.0/tcp/1] 1h0m0s")
		s.Hold(key(0), onPort("2"))
		s.expect(time.Minute, "[/ip4/0.0.0.0/tcp/1 /ip4/0.0.0.0/tcp/2] 1h0m0s")
		if s.Release(key(0), Tracker, "3") || s.Release(key(0), Router, "2") {
			s.Error("a stranger has ended a lease")
		}
		s.Release(key(0), Tracker, "2")
		s.expect(time.Minute, "[/ip4/0.0.0.0/tcp/1] 29m0s")
		s.Release(key(0), Tracker, "1")
		s.expect(time.Minute, "withdraw")
	})
}

func TestSlackSparesOnlyARecordThatWillDo(t *testing.T) {
	tell(t, func(s *story) {
		l := onPort("1")
		l.Slack = 10 * time.Minute
		s.Hold(key(0), l)
		s.expect(9*time.Minute, "[/ip4/0.0.0.0/tcp/1] 1h0m0s")
		if outcome, age, _ := s.Hold(key(0), l); age != 9*time.Minute || outcome.Wait(s.Context()) != nil {
			s.Errorf("it has been held for %v", age)
		}
		s.expect(2 * time.Minute)
		if _, age, _ := s.Hold(key(0), l); age != 11*time.Minute {
			s.Errorf("it has been held for %v", age)
		}
		s.expect(time.Minute, "[/ip4/0.0.0.0/tcp/1] 1h0m0s")
		l.Addresses = onPort("2").Addresses
		s.Hold(key(0), l)
		s.expect(time.Minute, "[/ip4/0.0.0.0/tcp/2] 1h0m0s")

		// After a withdrawal, and after a start, an announce is a new word.
		s.userWithdraws()
		s.expect(time.Minute, "withdraw")
		s.Hold(key(0), l)
		s.expect(time.Minute, "[/ip4/0.0.0.0/tcp/2] 1h0m0s")
		s.change(func(row *ledger.Row, _ ledger.Date) { *row, _, _ = ledger.Decode(row.Encode(false)) })
		s.Hold(key(0), l)
		s.expect(time.Minute, "[/ip4/0.0.0.0/tcp/2] 1h0m0s")
	})
}

func TestAnOutcomeSaysWhyALeaseIsNotPublished(t *testing.T) {
	tell(t, func(s *story) {
		s.failure = lanternway.ErrBusy
		outcome, _, _ := s.Hold(key(1), onPort("1"))
		if err := outcome.Wait(s.Context()); !errors.Is(err, lanternway.ErrBusy) {
			s.Errorf("a failure gave %v", err)
		}
		s.failure = nil
		outcome, _, _ = s.Hold(key(0), onPort("1"))
		s.userWithdraws()
		if err := outcome.Wait(s.Context()); !errors.Is(err, lanternway.ErrNotSaved) {
			s.Errorf("a withdrawal gave %v", err)
		}
		inIPv6 := Lease{Door: Router, Addresses: addresses("/ip6/::/tcp/80"), Lifetime: time.Minute}
		s.Hold(key(0), onPort("1"))
		if s.Hold(key(0), inIPv6); !errors.Is(s.Fits(key(0), inIPv6), lanternway.ErrNotSaved) {
			s.Error("a lease that cannot be filled in hides behind another")
		}
	})
}

func TestADoorHasBoundedRoomAndAWithdrawalFreesSome(t *testing.T) {
	tell(t, func(s *story) {
		const maxKeys = 1000
		s.MaxKeys = map[Door]int{Tracker: maxKeys, Router: maxKeys}
		for i := range maxKeys + 10 {
			if _, _, err := s.Hold(key(i), onPort("1")); errors.Is(err, ErrFull) != (i >= maxKeys) {
				s.Fatalf("key %d: %v", i, err)
			}
		}
		for number := range 100 {
			want := map[bool]error{true: ErrCrowded}[number >= MaxClients]
			if _, _, err := s.Hold(key(0), onPort(fmt.Sprint(number))); !errors.Is(err, want) {
				s.Fatalf("a full table must still extend its leases, and push none out: %v", err)
			}
			time.Sleep(time.Millisecond)
		}
		if s.says(port("1"), port("0"), port("2"), port("3")); len(s.ByKey(Tracker)) != maxKeys {
			s.Errorf("the crowd has %d keys", len(s.ByKey(Tracker)))
		}
		if _, _, err := s.Hold(key(-1), Lease{Door: Router, Addresses: addresses(server), Lifetime: time.Hour}); err != nil {
			s.Errorf("the tracker has taken the router's room: %v", err)
		}
		s.userWithdraws()
		if _, _, err := s.Hold(key(-2), onPort("1")); err != nil {
			s.Error(err)
		}
	})
}

func TestARecordGivesUpTheTrackersAddressesFirstAndThenTheLeastUseful(t *testing.T) {
	tell(t, func(s *story) {
		s.book.Users = addresses(server)
		long := func(c string) string { return "/dns4/" + strings.Repeat(c, 235) }
		forged := onPort("1")
		forged.Addresses = addresses(long("t"))
		s.Hold(key(0), forged)
		given := []string{"/ip4/127.0.0.1/tcp/1", long("a"), long("b"), long("c"), long("d"), "/ip4/172.17.0.1/tcp/1", port("1")}
		s.Hold(key(0), Lease{Door: Router, Addresses: addresses(given...), Lifetime: time.Hour})
		s.says(server, port("1"), long("a"), long("b"), long("c"), "/ip4/172.17.0.1/tcp/1", "/ip4/127.0.0.1/tcp/1")
		if err := s.Fits(key(0), forged); !errors.Is(err, ErrLeftOut) {
			s.Errorf("the lease that is left out gets %v", err)
		}
	})
}

func TestARecordIsMarkedOnlyIfNobodySeeds(t *testing.T) {
	tell(t, func(s *story) {
		fetching := onPort("1")
		fetching.Partial = true
		s.Hold(key(0), fetching)
		s.says(port("1"), "/dns/downloading.invalid")
		s.Hold(key(0), onPort("2"))
		s.says(port("1"), port("2"))
		s.Release(key(0), Tracker, "2")
		s.change(func(row *ledger.Row, date ledger.Date) {
			row.Say(record.User, []ledger.Offer{{Addresses: [][]byte{addresses(server)[0].Bytes()}, Lifetime: time.Hour}}, date)
		})
		s.says(server, port("1"))
	})
}

func TestALeaseThatIsKnownOnlyFromARecordCanBeStoppedByItsClient(t *testing.T) {
	tell(t, func(s *story) {
		s.Hold(key(1), onPort("1"))
		s.Hold(key(1), onPort("2"))
		time.Sleep(time.Minute)
		var forgotten record.Record
		s.book.Use(func(b ledger.Book) { forgotten = b.Row(record.ProvidersOf(key(1).Multihash())).Version })
		s.change(func(row *ledger.Row, _ ledger.Date) {
			row.Label = key(0).Multihash()
			row.Learn(forgotten, s.book.Setting())
		})
		s.says(port("1"), port("2"))
		s.Release(key(0), Tracker, "1")
		s.says(port("2"))
	})
}

func TestALeaseHasItsLifetimeThoughTheClockIsSlow(t *testing.T) {
	tell(t, func(s *story) {
		s.book.Ahead = -8 * time.Minute
		brief := onPort("1")
		brief.Lifetime = 5 * time.Minute
		s.Hold(key(0), brief)
		if left := s.On(key(0), Tracker)[0].Until.Sub(time.Now().Add(8 * time.Minute)); left != brief.Lifetime {
			s.Errorf("by the readers' clocks it has %v left", left)
		}
		s.expect(time.Minute, "[/ip4/0.0.0.0/tcp/1] 13m0s")
	})
}

func TestCarryingALeaseOutranksNothing(t *testing.T) {
	tell(t, func(s *story) {
		edit := func() (edit uint64) {
			s.book.Use(func(b ledger.Book) { edit = b.Row(record.ProvidersOf(key(0).Multihash())).Word(record.Tracker).Edit })
			return edit
		}
		s.Hold(key(0), onPort("1"))
		before := edit()
		time.Sleep(50 * time.Minute)
		s.Carry(Tracker, "1", 0)
		s.ExcuseOneRound(Tracker, time.Hour)
		time.Sleep(69 * time.Minute)
		if s.says(port("1")); edit() != before || time.Since(s.On(key(0), Tracker)[0].heard()) != 119*time.Minute {
			s.Error("it counts as a call")
		}
		time.Sleep(time.Minute)
		s.says()
	})
}

func fromSource(number, source string) Lease {
	l := onPort(number)
	l.Source = source
	return l
}

var atHome = []netip.Addr{leasetest.Home.Addr()}

func TestASuspendedLeaseIsWithdrawnAndComesBackWithoutItsProgram(t *testing.T) {
	tell(t, func(s *story) {
		s.Permit("vpn", atHome)
		s.Hold(key(0), fromSource("1", "vpn"))
		s.expect(time.Minute, "[/ip4/0.0.0.0/tcp/1] 1h0m0s")
		s.Suspend("vpn")
		s.expect(time.Minute, "withdraw")
		s.Hold(key(0), onPort("2"))
		s.expect(time.Minute, "[/ip4/0.0.0.0/tcp/2] 1h0m0s")
		s.Permit("vpn", atHome)
		s.expect(time.Minute, "[/ip4/0.0.0.0/tcp/1 /ip4/0.0.0.0/tcp/2] 59m0s")
	})
}

func TestNothingIsSentForALeaseThatIsSuspendedOrUndecided(t *testing.T) {
	tell(t, func(s *story) {
		s.Suspend("vpn")
		s.Permit("moved", []netip.Addr{netip.MustParseAddr("203.0.113.9")})
		outcome, _, _ := s.Hold(key(0), fromSource("1", "vpn"))
		s.Hold(key(1), fromSource("1", "moved"))
		s.Hold(key(2), fromSource("1", "unheard of"))
		if err := outcome.Wait(s.Context()); !errors.Is(err, ErrSuspended) {
			s.Errorf("the outcome is %v", err)
		}
		if s.expect(time.Minute); len(s.Sources()) != 3 {
			s.Errorf("the sources are %v", s.Sources())
		}
	})
}

func TestAWithdrawalByTheUserEndsASuspendedLease(t *testing.T) {
	tell(t, func(s *story) {
		s.Suspend("vpn")
		s.Hold(key(0), fromSource("1", "vpn"))
		s.userWithdraws()
		s.Permit("vpn", atHome)
		s.says()
	})
}

func TestALibrarysStopOutlastsARestart(t *testing.T) {
	tell(t, func(s *story) {
		s.Hold(key(0), onPort("1").Long())
		s.expect(time.Minute, "[/ip4/0.0.0.0/tcp/1] 24h0m0s")
		s.ReleaseSoon(key(0), "1", 0)
		s.change(func(row *ledger.Row, _ ledger.Date) { row.Word(record.Tracker).Offers[0].Memo = nil })
		s.open()
		go s.EndSilent(s.Context())
		s.expect(restartTime+2*roundTime, "withdraw")
	})
}

func TestALeaseFollowsItsClientOnTheLANWithoutAPublish(t *testing.T) {
	tell(t, func(s *story) {
		l := onPort("1").Long()
		for _, at := range []string{"192.168.1.2:1", "192.168.1.3:1"} {
			l.At = netip.MustParseAddrPort(at)
			s.Hold(key(0), l)
			time.Sleep(time.Minute)
		}
		s.expect(0, "[/ip4/0.0.0.0/tcp/1] 24h0m0s")
		if got := s.On(key(0), Tracker)[0].At; got != l.At {
			s.Errorf("introductions go to %v", got)
		}
	})
}
