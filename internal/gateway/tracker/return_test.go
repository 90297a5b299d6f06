package tracker

import (
	"testing"
	"time"
)

// A full torrent of rtorrent's and an IP filter of libtorrent's both look like a stop, and refuse later handshakes too.
func TestATorrentThatWasTakenForStoppedIsPublishedAtItsNextAnnounce(t *testing.T) {
	const seeding = hash + "&port=6881&left=0&key="
	for _, c := range []struct {
		agent, next string
		want        int
	}{
		{qBittorrent, "secret", 1},
		{"rtorrent/0.9.8", "secret", 1},
		{qBittorrent, "forged&key=secret", 0},
		{qBittorrent, "secret&event=started", 0}, // It may have been paused again, and would send no stop.
		{"Transmission/3.00", "secret", 0},       // It tells every tracker the same key.
	} {
		story(t, func(t *testing.T, _ *fakeNode, tracker *Tracker) {
			runs := switchable(tracker)
			get(tracker, seeding+"secret&event=started", "User-Agent", c.agent)
			runs.Store(false)
			if time.Sleep(2 * time.Minute); leased(tracker) > 0 {
				t.Fatalf("%+v is not taken for stopped", c)
			}
			get(tracker, seeding+c.next, "User-Agent", c.agent)
			if time.Sleep(5 * time.Minute); leased(tracker) != c.want {
				t.Errorf("%+v has %d leases", c, leased(tracker))
			}
		})
	}
}

// The torrent's other trackers know its key, and could redirect the client.
func TestTheKeyOfAStartPublishesNothingAfterAStop(t *testing.T) {
	story(t, func(t *testing.T, _ *fakeNode, tracker *Tracker) {
		runs := switchable(tracker)
		for _, event := range []string{"started", "stopped", ""} {
			get(tracker, hash+"&port=6881&left=0&key=secret&event="+event, "User-Agent", "rtorrent/0.9.8")
			runs.Store(false)
		}
		if leased(tracker) > 0 {
			t.Error("the stopped torrent is published")
		}
	})
}
