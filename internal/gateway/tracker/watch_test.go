package tracker

import (
	"context"
	"iter"
	"net/netip"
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
