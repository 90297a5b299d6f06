package lease

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
)

// A slowNode takes a second over each publish, and notes them as they begin.
type slowNode struct {
	mu         sync.Mutex
	log        []string
	open, peak int
	members    int
	failure    error
	public     string
	standing   []lanternway.Publication
}

func (n *slowNode) Provide(_ context.Context, key lanternway.Key, o lanternway.Offer) (lanternway.Saved, error) {
	n.with(func() { n.standing = append(n.standing, lanternway.Publication{Key: key, Offer: o}) })
	return n.publish(fmt.Sprint(o.Addresses, " ", o.Lifetime, " ", o.Once))
}

func (n *slowNode) Withdraw(context.Context, lanternway.Key) (lanternway.Saved, error) {
	return n.publish("withdraw")
}

func (n *slowNode) publish(what string) (_ lanternway.Saved, err error) {
	n.with(func() { n.log, n.open, n.peak, err = append(n.log, what), n.open+1, max(n.peak, n.open+1), n.failure })
	time.Sleep(time.Second)
	n.with(func() { n.open-- })
	return lanternway.Saved{}, err
}

func (n *slowNode) Status() (s lanternway.Status) {
	n.with(func() { s.Addresses = []netip.AddrPort{netip.MustParseAddrPort(n.public + ":7500")} })
	n.with(func() { s.NetworkSize = n.members })
	return s
}

func (n *slowNode) Published() (p []lanternway.Publication) {
	n.with(func() { p = n.standing })
	return p
}

func (n *slowNode) with(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
}

// expect lets time pass, and checks what has been published since the last call.
func (n *slowNode) expect(t *testing.T, wait time.Duration, want ...string) {
	t.Helper()
	time.Sleep(wait)
	synctest.Wait()
	var got []string
	if n.with(func() { got, n.log = n.log, nil }); !slices.Equal(got, want) {
		t.Fatalf("published %q, want %q", got, want)
	}
}

// story runs in virtual time, and ends by checking that nothing is kept for ever.
func story(t *testing.T, tell func(*testing.T, *slowNode, *Table)) {
	synctest.Test(t, func(t *testing.T) {
		node := &slowNode{public: "192.0.2.1"}
		table := NewTable(node, 100)
		tell(t, node, table)
		time.Sleep(2 * time.Hour)
		table.mu.Lock()
		defer table.mu.Unlock()
		if len(table.entries) > 0 || table.workers > 0 || table.sweeping {
			t.Errorf("%d entries and %d workers are left", len(table.entries), table.workers)
		}
	})
}

func key(i int) lanternway.Key {
	k, _ := lanternway.KeyOf(strings.NewReader(fmt.Sprint(i)))
	return k
}

func onPort(port string) Lease {
	return Lease{Client: port, Addresses: []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/0.0.0.0/tcp/" + port)}, Lifetime: time.Hour}
}

func TestVanishedClientIsNotRenewed(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		table.Hold(key(0), onPort("1"))
		node.expect(t, 48*time.Hour, "[/ip4/0.0.0.0/tcp/1] 1h0m0s true")
	})
}

func TestLastCallWins(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		table.Release(key(0), "1")
		node.expect(t, 0, "withdraw")
		for range 1000 {
			table.Release(key(0), "1")
			table.Hold(key(0), onPort("1"))
		}
		node.expect(t, time.Second, "[/ip4/0.0.0.0/tcp/1] 59m59s true")
		table.Release(key(0), "1")
		node.expect(t, time.Minute, "withdraw")
		if node.peak != 1 {
			t.Errorf("%d publishes raced under one key", node.peak)
		}
	})
}

func TestClientsShareARecord(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		table.Hold(key(0), onPort("1"))
		node.expect(t, 30*time.Minute+time.Second, "[/ip4/0.0.0.0/tcp/1] 1h0m0s true")
		table.Hold(key(0), onPort("2"))
		node.expect(t, time.Minute, "[/ip4/0.0.0.0/tcp/1 /ip4/0.0.0.0/tcp/2] 1h0m0s true")
		node.expect(t, 30*time.Minute, "[/ip4/0.0.0.0/tcp/2] 30m1s true")
		table.Release(key(0), "3")
		node.expect(t, time.Minute, "[/ip4/0.0.0.0/tcp/2] 29m0s true")
		table.Release(key(0), "2")
		node.expect(t, time.Minute, "withdraw")
	})
}

func TestSlackSparesOnlyARecordThatWillDo(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		l := onPort("1")
		l.Slack = 10 * time.Minute
		table.Hold(key(0), l)
		node.expect(t, 9*time.Minute, "[/ip4/0.0.0.0/tcp/1] 1h0m0s true")
		if outcome, held, _ := table.Hold(key(0), l); held != 9*time.Minute || outcome.Wait(t.Context()) != nil {
			t.Errorf("held for %v, with outcome %v", held, outcome.err)
		}
		node.expect(t, 2*time.Minute)
		table.Hold(key(0), l)
		node.expect(t, time.Minute, "[/ip4/0.0.0.0/tcp/1] 1h0m0s true")
		l.Addresses = onPort("2").Addresses
		table.Hold(key(0), l)
		node.expect(t, time.Minute, "[/ip4/0.0.0.0/tcp/2] 1h0m0s true")
	})
}

func TestFailureIsReportedAndTriedAgain(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		node.failure = lanternway.ErrNotSaved
		outcome, _, _ := table.Hold(key(0), onPort("1"))
		if err := outcome.Wait(t.Context()); !errors.Is(err, lanternway.ErrNotSaved) {
			t.Errorf("got %v", err)
		}
		node.with(func() { node.failure = nil })
		node.expect(t, time.Minute, "[/ip4/0.0.0.0/tcp/1] 1h0m0s true", "[/ip4/0.0.0.0/tcp/1] 59m45s true")
	})
}

func TestASmallNetworkIsAskedAgainOnlyWhenItHasGrown(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		node.failure, node.members = lanternway.ErrFewHolders, 7
		table.Hold(key(0), onPort("1"))
		node.expect(t, 0, "[/ip4/0.0.0.0/tcp/1] 1h0m0s true")
		table.Hold(key(1), onPort("2"))
		node.expect(t, 20*time.Minute-time.Second, "[/ip4/0.0.0.0/tcp/2] 1h0m0s true")
		// The first is withdrawn by hand, and must stay so.
		node.with(func() { node.standing, node.failure, node.members = node.standing[1:], nil, 8 })
		node.expect(t, time.Hour, "[/ip4/0.0.0.0/tcp/2] 40m0s true")
	})
}

func TestRecordFollowsTheNodeButLivesNoLonger(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		table.Hold(key(0), Lease{Addresses: []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/192.0.2.9/tcp/1")}, Lifetime: time.Hour})
		node.expect(t, 0, "[/ip4/192.0.2.9/tcp/1] 1h0m0s true")
		table.Hold(key(1), onPort("1"))
		node.expect(t, 20*time.Minute-time.Second, "[/ip4/0.0.0.0/tcp/1] 1h0m0s true")
		node.with(func() { node.public = "192.0.2.2" })
		node.expect(t, time.Hour, "[/ip4/0.0.0.0/tcp/1] 40m0s true")
	})
}

func TestNewAddressDoesNotUndoAWithdrawalByHand(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		table.Hold(key(0), onPort("1"))
		node.expect(t, time.Minute, "[/ip4/0.0.0.0/tcp/1] 1h0m0s true")
		node.with(func() { node.standing, node.public = nil, "192.0.2.2" })
		node.expect(t, time.Hour)
	})
}

func TestBounds(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		for i := range 200 {
			if _, _, err := table.Hold(key(i), onPort("1")); errors.Is(err, ErrFull) != (i >= 100) {
				t.Fatalf("key %d: %v", i, err)
			}
		}
		time.Sleep(time.Minute)
		node.with(func() {
			if len(node.log) != 100 || node.peak != maxWorkers {
				t.Errorf("%d publishes, %d at once", len(node.log), node.peak)
			}
		})
		for port := range 100 {
			if _, _, err := table.Hold(key(0), onPort(fmt.Sprint(port))); err != nil {
				t.Fatalf("a full table must still extend its leases: %v", err)
			}
		}
		table.mu.Lock()
		defer table.mu.Unlock()
		if holders := table.entries[key(0)].holders; len(holders) != maxClients {
			t.Errorf("%d holders", len(holders))
		}
	})
}

func TestFitGivesUpTheLongest(t *testing.T) {
	long, short := multiaddr.StringCast("/dns4/"+strings.Repeat("x", 200)), multiaddr.StringCast("/ip4/192.0.2.1/tcp/1")
	if got := fit([]multiaddr.Multiaddr{long, long, long, long, short}); len(got) != 3 || !got[0].Equal(short) {
		t.Errorf("kept %v", got)
	}
}
