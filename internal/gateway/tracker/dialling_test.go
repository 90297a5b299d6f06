package tracker

import (
	"fmt"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/anacrolix/torrent/bencode"

	"github.com/lanternway/lanternway"
)

func TestLibtorrentsTriesAtAnOpenSeederAreKeptForNews(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var node fakeNode
		node.knows(1, "/ip4/192.0.2.2/tcp/6881")
		d, a := newDialling(), announce{program: "qbittorrent", hash: "hash", torrent: "key"}
		const on, off, open, closed = lanternway.Online, lanternway.Offline, lanternway.Direct, lanternway.ByIntroduction
		for i, step := range []struct {
			presence lanternway.Presence
			reach    lanternway.Reach
			seq      uint64
			named    bool
		}{
			{on, open, 1, true},
			{on, open, 1, false},
			{on, open, 1, false},
			{on, open, 1, true},
			{on, open, 2, true}, // Its client has started again.
			{off, open, 2, false},
			{on, open, 2, true},
			{on, closed, 2, true},
			{on, closed, 2, true},
		} {
			s := swarmOf(node.answer.Records)
			s.peers = []netip.AddrPort{netip.MustParseAddrPort("192.0.2.2:6881")}
			s.seeders[0].Presence, s.seeders[0].Reach, s.seeders[0].Seq = step.presence, step.reach, step.seq
			due := d.claim(a, s)
			if (len(due) > 0) != step.named {
				t.Errorf("in period %d the client is told of %v", i, due)
			}
			time.Sleep(watchPeriod)
		}
	})
}

func TestManyWaitingDownloadsGetFewDownloadersEachButAllSeeders(t *testing.T) {
	story(t, func(t *testing.T, node *fakeNode, tracker *Tracker) {
		peersFor := func(torrent int) int {
			var r reply
			query := fmt.Sprintf("info_hash=%020d&port=6881&%s", torrent, starved)
			err := bencode.Unmarshal(get(tracker, query, "User-Agent", "qBittorrent/4.5.2").Body.Bytes(), &r)
			if err != nil {
				t.Fatal(err)
			}
			return len(r.Peers) / 6
		}
		for i := range byte(40) {
			node.knows(1+i, fmt.Sprintf("/ip4/192.0.2.%d/tcp/6881", 1+i), "/dns/downloading.invalid")
		}
		var given []int
		for torrent := range 20 {
			given = append(given, peersFor(torrent))
		}
		for i := range byte(15) {
			node.knows(100+i, fmt.Sprintf("/ip4/192.0.2.%d/tcp/6881", 100+i))
		}
		withSeeders := peersFor(0)
		if given[0] != 40 || given[19] != 10 || withSeeders != 15 {
			t.Errorf("the downloads got %v peers, and one with 15 seeders got %d", given, withSeeders)
		}
	})
}

func TestADownloadThatEndsGetsFewDownloadersWhileAnotherWaits(t *testing.T) {
	story(t, func(t *testing.T, node *fakeNode, tracker *Tracker) {
		peersFor := func(torrent int, state string) int {
			var r reply
			query := fmt.Sprintf("info_hash=%020d&port=6881&%s", torrent, state)
			err := bencode.Unmarshal(get(tracker, query, "User-Agent", "qBittorrent/4.5.2").Body.Bytes(), &r)
			if err != nil {
				t.Fatal(err)
			}
			return len(r.Peers) / 6
		}
		for i := range byte(40) {
			node.knows(1+i, fmt.Sprintf("/ip4/192.0.2.%d/tcp/6881", 1+i), "/dns/downloading.invalid")
		}
		peersFor(0, starved)
		peersFor(1, starved)
		const completed = "left=0&downloaded=1&event=completed"
		first, last := peersFor(0, completed), peersFor(1, completed)
		if first != 10 || last != 40 {
			t.Errorf("the first to end got %d peers, and the last %d", first, last)
		}
	})
}

func TestLibtorrentIsLeftToTryTCPAtASeederThatHasComeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var node fakeNode
		node.knows(1, "/ip4/192.0.2.2/tcp/6881")
		d, a := newDialling(), announce{program: "qbittorrent", hash: "hash", torrent: "key"}
		s := swarmOf(node.answer.Records)
		s.peers, s.seeders[0].Reach = []netip.AddrPort{netip.MustParseAddrPort("192.0.2.2:6881")}, lanternway.Direct
		for i, step := range []struct {
			after time.Duration
			seq   uint64
			named bool
		}{{0, 1, true}, {time.Minute, 2, true}, {3 * time.Minute, 2, false}, {watchPeriod, 2, true}} {
			time.Sleep(step.after)
			s.seeders[0].Seq = step.seq
			if due := d.claim(a, s); (len(due) > 0) != step.named {
				t.Errorf("in step %d the client is told of %v", i, due)
			}
		}
	})
}
