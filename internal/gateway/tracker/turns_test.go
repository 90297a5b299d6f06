package tracker

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/anacrolix/torrent/bencode"

	"github.com/lanternway/lanternway"
)

// A distantNode takes as many tenths of a second over an introduction as the first byte of the owner's key.
type distantNode struct {
	fakeNode
	wishes chan lanternway.Program
}

func (n *distantNode) Introduce(_ context.Context, o lanternway.PeerKey, _ lanternway.Key, p lanternway.Program) error {
	n.wishes <- p
	time.Sleep(time.Duration(o[0]) * time.Second / 10)
	return nil
}

func TestTransmissionGetsItsPeersOnceTheFirstSeederHasDialled(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		agent       string
		nearest     byte
		reach       lanternway.Reach
		least, most time.Duration
		peers       int
	}{
		"a near seeder":    {"Transmission/3.00", 3, lanternway.ByIntroduction, 700 * ms, 1000 * ms, 2},
		"only slow ones":   {"Transmission/3.00", 45, lanternway.ByIntroduction, 2000 * ms, 2000 * ms, 2},
		"one that is open": {"Transmission/3.00", 3, lanternway.Direct, 0, 0, 3},
		"another client":   {"BiglyBT/3", 3, lanternway.ByIntroduction, 0, 0, 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			node := &distantNode{fakeNode{published: make(chan string, 100)}, make(chan lanternway.Program, 100)}
			for i, owner := range []byte{c.nearest, 50, 60} {
				node.knows(owner, fmt.Sprintf("/ip4/192.0.2.%d/tcp/6881", owner))
				node.answer.Records[i].Presence, node.answer.Records[i].Reach = lanternway.Online, lanternway.ByIntroduction
			}
			node.answer.Records[0].Reach, node.answer.Records[2].Presence = c.reach, lanternway.Offline
			var r reply
			tracker, began := newTracker(t, node), time.Now()
			answer := get(tracker, hash+"&port=6881&event=started&"+starved, "User-Agent", c.agent)
			if err := bencode.Unmarshal(answer.Body.Bytes(), &r); err != nil {
				t.Fatal(err)
			}
			if took := time.Since(began); took < c.least || took > c.most || len(r.Peers) != 6*c.peers {
				t.Errorf("%s: %d peers came after %v", name, len(r.Peers)/6, took)
			}
			wish := <-node.wishes
			if wish.Late != (c.least > 0) {
				t.Errorf("%s: the seeder is told %+v", name, wish)
			}
			time.Sleep(2 * lifetime)
		})
	}
}

func TestOnlyTransmissionWaitsForACallerThatIsLate(t *testing.T) {
	for _, c := range []struct {
		agent string
		late  bool
		want  time.Duration
	}{{"qBittorrent/4.5.2", true, 0}, {"Transmission/3.00", false, 0}, {"Transmission/3.00", true, 2 * time.Second}} {
		story(t, func(t *testing.T, _ *fakeNode, tracker *Tracker) {
			told := make(chan time.Time, 10)
			tracker.starved.introduce = func(context.Context, netip.AddrPort, string, []netip.AddrPort) error {
				told <- time.Now()
				return nil
			}
			get(tracker, fmt.Sprintf("info_hash=%020d&port=6881&left=0", 0), "User-Agent", c.agent)
			began := time.Now()
			caller := lanternway.Caller{Key: numbered(0), Addr: netip.MustParseAddrPort("192.0.2.1:1"), Late: c.late}
			tracker.Answer(t.Context(), slices.Values([]lanternway.Caller{caller}))
			took := (<-told).Sub(began)
			if took != c.want {
				t.Errorf("%+v: it is told after %v", c, took)
			}
		})
	}
}

func TestASeedingTransmissionLetsAWaitingDownloaderGoFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &distantNode{fakeNode{published: make(chan string, 100)}, make(chan lanternway.Program, 100)}
		node.knows(3, "/ip4/192.0.2.3/tcp/6881", "/dns/downloading.invalid")
		node.answer.Records[0].Reach = lanternway.ByIntroduction
		tracker, began := newTracker(t, node), time.Now()
		get(tracker, started, "User-Agent", "Transmission/3.00")
		took, wish := time.Since(began), <-node.wishes
		if took < 700*time.Millisecond || took > time.Second || !wish.Late {
			t.Errorf("it is answered after %v, and the downloader is told %+v", took, wish)
		}
		time.Sleep(2 * lifetime)
	})
}
