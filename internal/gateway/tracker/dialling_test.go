package tracker

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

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
