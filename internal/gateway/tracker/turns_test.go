package tracker

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/anacrolix/torrent/bencode"

	"github.com/lanternway/lanternway"
)

// A distantNode takes as many tenths of a second over an introduction as the first byte of the owner's key.
type distantNode struct{ fakeNode }

func (n *distantNode) Introduce(_ context.Context, o lanternway.PeerKey, _ lanternway.Key, _ lanternway.Program) error {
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
			node := &distantNode{fakeNode{published: make(chan string, 100)}}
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
			time.Sleep(2 * lifetime)
		})
	}
}

func TestASeedingTransmissionLetsAWaitingDownloaderGoFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &distantNode{fakeNode{published: make(chan string, 100)}}
		node.knows(3, "/ip4/192.0.2.3/tcp/6881", "/dns/downloading.invalid")
		node.answer.Records[0].Reach = lanternway.ByIntroduction
		tracker, began := newTracker(t, node), time.Now()
		get(tracker, started, "User-Agent", "Transmission/3.00")
		took := time.Since(began)
		if took < 700*time.Millisecond || took > time.Second {
			t.Errorf("it is answered after %v", took)
		}
		time.Sleep(2 * lifetime)
	})
}
