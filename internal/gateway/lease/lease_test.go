package lease

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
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
	mu          sync.Mutex
	log         []string
	open, peak  int
	members     int
	failure     error
	public      string
	maxLifetime time.Duration
	// slept is how far its clock is ahead of the monotonic one.
	slept   time.Duration
	doubted bool
	// hurried is the last key that it was asked to confirm first.
	hurried lanternway.Key
	offers  map[lanternway.Key]lanternway.Publication
}

func (n *slowNode) Provide(ctx context.Context, key lanternway.Key, o lanternway.Offer) (lanternway.Saved, error) {
	return n.publish(ctx, key, &o)
}

func (n *slowNode) Withdraw(ctx context.Context, key lanternway.Key) (lanternway.Saved, error) {
	return n.publish(ctx, key, nil)
}

func (n *slowNode) ProvideAll(_ context.Context, keys []lanternway.Key, o lanternway.Offer) (err error) {
	for _, key := range keys {
		err = n.intend(key, &o)
	}
	return err
}

func (n *slowNode) WithdrawAll(_ context.Context, keys []lanternway.Key) (err error) {
	for _, key := range keys {
		err = n.intend(key, nil)
	}
	return err
}

func (n *slowNode) intend(key lanternway.Key, o *lanternway.Offer) (err error) {
	p, what := lanternway.Publication{Key: key, Withdrawn: o == nil}, "withdraw"
	if o != nil {
		p.Offer, what = *o, fmt.Sprint(o.Addresses, " ", o.Lifetime, " ", o.Once)
		p.Saved, p.Record = true, lanternway.Record{Signed: []byte(what), Expires: n.Now().Add(o.Lifetime)}
	}
	n.with(func() {
		onTrial := p.Offer.Once && errors.Is(n.failure, lanternway.ErrNotSaved) && n.offers[key].Offer.Lifetime > 0 && !n.offers[key].Offer.Once
		if n.log, err = append(n.log, what), n.failure; !errors.Is(err, lanternway.ErrBusy) && !onTrial {
			n.offers[key] = p
		}
	})
	return err
}

func (n *slowNode) publish(ctx context.Context, key lanternway.Key, o *lanternway.Offer) (lanternway.Saved, error) {
	if ctx.Err() != nil {
		return lanternway.Saved{}, ctx.Err()
	}
	err := n.intend(key, o)
	n.with(func() { n.open, n.peak = n.open+1, max(n.peak, n.open+1) })
	select {
	case <-time.After(time.Second):
	case <-ctx.Done():
		err = ctx.Err()
	}
	n.with(func() { n.open-- })
	return lanternway.Saved{}, err
}

func (n *slowNode) Progress(keys []lanternway.Key) (known []lanternway.Publication, queued int) {
	n.with(func() {
		if p, ok := n.offers[keys[0]]; ok {
			known = append(known, p)
		}
	})
	return known, 0
}

func (n *slowNode) Hurry(key lanternway.Key) { n.with(func() { n.hurried = key }) }

func (n *slowNode) lastHurried() (key lanternway.Key) {
	n.with(func() { key = n.hurried })
	return key
}

func (n *slowNode) Published() (all []lanternway.Publication) {
	n.with(func() { all = slices.Collect(maps.Values(n.offers)) })
	return all
}

func (n *slowNode) Status() (s lanternway.Status) {
	n.with(func() { s.Addresses = []netip.AddrPort{netip.MustParseAddrPort(n.public + ":7500")} })
	n.with(func() { s.NetworkSize, s.ClockDoubted = n.members, n.doubted })
	return s
}

func (n *slowNode) Network() *lanternway.Network {
	return &lanternway.Network{MaxLifetime: n.maxLifetime}
}
func (n *slowNode) Key() lanternway.PeerKey { return lanternway.PeerKey{1} }

func (n *slowNode) Addr() netip.AddrPort { return netip.MustParseAddrPort("127.0.0.1:7500") }

func (n *slowNode) Now() (now time.Time) {
	n.with(func() { now = time.Now().Add(n.slept) })
	return now
}

// says returns what the node offers under a key, less its lifetime.
func (n *slowNode) says(key lanternway.Key) string {
	known, _ := n.Progress([]lanternway.Key{key})
	if len(known) == 0 || known[0].Withdrawn || known[0].Offer.Once && !known[0].Record.Expires.After(n.Now()) {
		return "nothing"
	}
	return fmt.Sprint(known[0].Offer.Addresses, " ", known[0].Offer.Once)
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
	storyWithin(t, 48*time.Hour, tell)
}

func storyWithin(t *testing.T, maxLifetime time.Duration, tell func(*testing.T, *slowNode, *Table)) {
	synctest.Test(t, func(t *testing.T) {
		node := &slowNode{public: "192.0.2.1", maxLifetime: maxLifetime, offers: map[lanternway.Key]lanternway.Publication{}}
		table, err := Open(node, filepath.Join(t.TempDir(), "leases"))
		if err != nil {
			t.Fatal(err)
		}
		tell(t, node, table)
		time.Sleep(2 * time.Hour)
		table.mu.Lock()
		defer table.mu.Unlock()
		workers := table.lanes[Router].workers + table.lanes[Tracker].workers
		if !table.closed && (len(table.entries) > 0 || workers > 0 || table.sweeper != nil || len(table.inHand) > 0 || table.leased[Router]+table.leased[Tracker] != 0) {
			t.Errorf("%d entries and %d workers are left", len(table.entries), workers)
		}
	})
}

// crash ends a table without a last write, and returns the one that the node has after a restart.
func crash(t *testing.T, node *slowNode, table *Table) *Table {
	synctest.Wait()
	text, _ := os.ReadFile(table.file.path)
	table.Close()
	path := filepath.Join(t.TempDir(), "leases")
	os.WriteFile(path, append(text, `{"owner":"torn`...), 0o600)
	table, err := Open(node, path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { table.Close() })
	return table
}

func key(i int) lanternway.Key {
	k, _ := lanternway.KeyOf(strings.NewReader(fmt.Sprint(i)))
	return k
}

func onPort(port string) Lease {
	return Lease{Door: Tracker, Client: port, Addresses: []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/0.0.0.0/tcp/" + port)}, Lifetime: time.Hour}
}

func TestVanishedClientIsNotRenewed(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		table.Hold(key(0), onPort("1"))
		node.expect(t, 48*time.Hour, "[/ip4/0.0.0.0/tcp/1] 1h0m0s true")
	})
}

func TestLastCallWins(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		table.Hold(key(0), onPort("1"))
		node.expect(t, time.Second, "[/ip4/0.0.0.0/tcp/1] 1h0m0s true")
		table.Release(key(0), Tracker, "1")
		node.expect(t, 0, "withdraw")
		for range 1000 {
			table.Release(key(0), Tracker, "1")
			table.Hold(key(0), onPort("1"))
		}
		node.expect(t, time.Second, "[/ip4/0.0.0.0/tcp/1] 59m59s true")
		table.Release(key(0), Tracker, "1")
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
		table.Release(key(0), Tracker, "3")
		node.expect(t, time.Minute)
		table.Release(key(0), Tracker, "2")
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
	for _, tableIsTold := range []bool{true, false} {
		story(t, func(t *testing.T, node *slowNode, table *Table) {
			node.failure, node.members = lanternway.ErrFewHolders, 7
			table.Hold(key(0), onPort("1"))
			node.expect(t, 0, "[/ip4/0.0.0.0/tcp/1] 1h0m0s true")
			table.Hold(key(1), onPort("2"))
			node.expect(t, 20*time.Minute-time.Second, "[/ip4/0.0.0.0/tcp/2] 1h0m0s true")
			// The first is withdrawn by hand, and must stay so.
			if tableIsTold {
				table.WithdrawAll(t.Context(), []lanternway.Key{key(0)})
			} else {
				node.WithdrawAll(t.Context(), []lanternway.Key{key(0)})
			}
			node.with(func() { node.failure, node.members = nil, 8 })
			node.expect(t, time.Hour, "withdraw", "[/ip4/0.0.0.0/tcp/2] 40m0s true")
		})
	}
}

func TestRecordFollowsTheNodeButLivesNoLonger(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		table.Hold(key(0), Lease{Door: Router, Addresses: []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/192.0.2.9/tcp/1")}, Lifetime: time.Hour})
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
		// The table is not told, as if an earlier release had been running.
		node.Withdraw(t.Context(), key(0))
		node.with(func() { node.public = "192.0.2.2" })
		node.expect(t, time.Hour, "withdraw")
	})
}

func TestBounds(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		for i := range 2 * MaxKeys {
			if _, _, err := table.Hold(key(i), onPort("1")); errors.Is(err, ErrFull) != (i >= MaxKeys) {
				t.Fatalf("key %d: %v", i, err)
			}
		}
		time.Sleep(MaxKeys / maxWorkers * time.Second)
		node.with(func() {
			if len(node.log) != MaxKeys || node.peak != maxWorkers {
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
		if holders := table.entries[key(0)].Leases; len(holders) != MaxClients {
			t.Errorf("%d holders", len(holders))
		}
	})
}

func TestFitGivesUpTheLongest(t *testing.T) {
	long, short := multiaddr.StringCast("/dns4/"+strings.Repeat("x", 200)), multiaddr.StringCast("/ip4/192.0.2.1/tcp/1")
	if got := fit(nil, append(slices.Repeat([]multiaddr.Multiaddr{long}, 30), short)); len(got) != 21 || !got[0].Equal(short) {
		t.Errorf("kept %v", got)
	}
}

func TestFitPutsFirstWhatReachesFarthest(t *testing.T) {
	given := addresses("/ip4/127.0.0.1/tcp/1", "/ip4/172.17.0.1/tcp/1", "/ip4/0.0.0.0/udp/1/quic-v1", "/ip4/0.0.0.0/tcp/1")
	if got := fmt.Sprint(fit(nil, given)); got != "[/ip4/0.0.0.0/tcp/1 /ip4/0.0.0.0/udp/1/quic-v1 /ip4/172.17.0.1/tcp/1 /ip4/127.0.0.1/tcp/1]" {
		t.Errorf("got %s", got)
	}
}

func TestSlackSparesARecordInANetworkTooSmallToSaveIt(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		node.failure, node.members = lanternway.ErrFewHolders, 7
		again := onPort("1")
		again.Slack = 10 * time.Minute
		table.Hold(key(0), again)
		node.expect(t, time.Minute, "[/ip4/0.0.0.0/tcp/1] 1h0m0s true")
		table.Hold(key(0), again)
		node.expect(t, time.Minute)
	})
}
