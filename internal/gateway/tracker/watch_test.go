package tracker

import (
	"context"
	"fmt"
	"iter"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lanternway"
)

// A watchingNode shows an empty page, and then the seeder as it comes.
type watchingNode struct{ swarmNode }

func (n *watchingNode) Watch(ctx context.Context, _ lanternway.Key, _ lanternway.Query) iter.Seq2[lanternway.Answer, error] {
	return func(yield func(lanternway.Answer, error) bool) {
		yield(lanternway.Answer{}, nil)
		time.Sleep(time.Until(n.seederComes))
		yield(n.answer, nil)
		<-ctx.Done()
	}
}

func TestADownloadWaitsForItsSeederWithoutLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &watchingNode{}
		node.published, node.seederComes = make(chan string, 100), time.Now().Add(time.Hour+time.Second)
		node.knows(1, "/ip4/192.0.2.2/tcp/6881")
		tracker, told := newTracker(t, node), make(chan time.Time, 100)
		tracker.starved.introduce = func(context.Context, netip.AddrPort, string, []netip.AddrPort) error {
			told <- time.Now()
			return nil
		}
		ask(t, tracker, 0, starved+"&event=started")
		for range time.Hour / minInterval {
			time.Sleep(minInterval)
			ask(t, tracker, 0, starved)
		}
		if node.lookups.Load() > 1+int32(settleTime/minInterval) {
			t.Errorf("an hour's wait took %d lookups", node.lookups.Load())
		}
		if at := <-told; !at.Equal(node.seederComes) || len(ask(t, tracker, 0, starved).Peers) == 0 {
			t.Errorf("the client heard of the seeder %v after it came", at.Sub(node.seederComes))
		}
		time.Sleep(2 * lifetime)
	})
}

// A lateNode hears of the seeder some seconds later under a hybrid's second hash.
type lateNode struct {
	watchingNode
	lag time.Duration
}

func (n *lateNode) Watch(ctx context.Context, key lanternway.Key, q lanternway.Query) iter.Seq2[lanternway.Answer, error] {
	return func(yield func(lanternway.Answer, error) bool) {
		for page, err := range n.watchingNode.Watch(ctx, key, q) {
			if key == numbered(1) && len(page.Records) > 0 {
				time.Sleep(n.lag)
			}
			yield(page, err)
		}
	}
}

func TestLibtorrentHearsOfASeederAtOnceAndIsLeftTheTimeToTryTCP(t *testing.T) {
	for comes := time.Second; comes < 2*watchPeriod; comes += time.Second {
		synctest.Test(t, func(t *testing.T) {
			node := &lateNode{lag: comes % (9 * time.Second)}
			node.published, node.seederComes = make(chan string, 100), time.Now().Add(comes)
			node.knows(1, "/ip4/192.0.2.2/tcp/6881")
			var mu sync.Mutex
			var told []time.Duration
			tracker := newTracker(t, node)
			tracker.starved.introduce = func(context.Context, netip.AddrPort, string, []netip.AddrPort) error {
				mu.Lock()
				defer mu.Unlock()
				told = append(told, time.Since(node.seederComes))
				return nil
			}
			for hash := range 2 {
				query := fmt.Sprintf("info_hash=%020d&port=6881&key=C0FFEE00&event=started&%s", hash, starved)
				get(tracker, query, "User-Agent", "qBittorrent/4.5.2")
			}
			time.Sleep(2 * lifetime)
			mu.Lock()
			defer mu.Unlock()
			if len(told) < 2 || told[0] != 0 {
				t.Fatalf("of a seeder that came after %v, the client was told after %v", comes, told)
			}
			for i, at := range told[1:] {
				if gap := at - told[i]; gap < 10*time.Second || gap > time.Minute {
					t.Errorf("of a seeder that came after %v, the client was told again after %v", comes, gap)
				}
			}
		})
	}
}

func TestALookupThatFailsDoesNotCostADownloadAWholePeriod(t *testing.T) {
	swarmStory(t, time.Second, func(t *testing.T, node *swarmNode, tracker *Tracker, introduced <-chan time.Time) {
		began, find := time.Now(), tracker.starved.find
		tracker.starved.find = func(ctx context.Context, a announce) (swarm, error) {
			if time.Since(began) <= watchPeriod {
				return swarm{}, lanternway.ErrBusy
			}
			return find(ctx, a)
		}
		ask(t, tracker, 0, starved+"&event=started")
		if waited := (<-introduced).Sub(began); waited > watchPeriod+fallbackTime {
			t.Errorf("the client heard of the seeder after %v", waited)
		}
	})
}
