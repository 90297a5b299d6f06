package tracker

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/egress"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

// A slowNode's lookups take a set time.
type slowNode struct {
	*fakeNode
	takes time.Duration
}

func (n slowNode) Find(ctx context.Context, key lanternway.Key, q lanternway.Query) (lanternway.Answer, error) {
	select {
	case <-ctx.Done():
		return lanternway.Answer{}, ctx.Err()
	case <-time.After(n.takes):
		return n.fakeNode.Find(ctx, key, q)
	}
}

// A slowGate stands for all that a lease can wait for: the system's tables, a handshake and the disk.
type slowGate struct {
	openGate
	takes time.Duration
}

func (g slowGate) Admit(context.Context, egress.Call) (string, error) {
	time.Sleep(g.takes)
	return "", nil
}

func TestAnAnnounceIsAnsweredWithinEightSecondsAndStillPublished(t *testing.T) {
	const download, peer = hash + "&port=6881&left=5&event=started&key=a", "\xc6\x33\x64\x07\x1a\xe1"
	for name, c := range map[string]struct {
		lease, lookup time.Duration
		failure       error
		want          []string
	}{
		"a slow lookup":   {lookup: time.Minute, want: []string{"the lookup failed"}},
		"a busy node":     {failure: lanternway.ErrBusy, want: []string{"the lookup failed"}},
		"a slow lease":    {lease: 30 * time.Second, lookup: time.Second, want: []string{peer, "still at work"}},
		"both are slow":   {lease: 30 * time.Second, lookup: time.Minute, want: []string{"the lookup failed"}},
		"both are nearly": {lease: 6 * time.Second, lookup: 2 * time.Second, want: []string{peer + "6:peers60:e"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			node := &fakeNode{published: make(chan string, 100), failure: c.failure}
			node.knows(1, "/ip4/198.51.100.7/tcp/6881")
			tracker := newTracker(t, node)
			tracker.node, tracker.gate = slowNode{node, c.lookup}, slowGate{takes: c.lease}
			tracker.rules.Private = true
			began := time.Now()
			answer := get(tracker, download).Body.String()
			if took := time.Since(began); took >= 8*time.Second {
				t.Errorf("%s: the answer took %v", name, took)
			}
			for _, want := range c.want {
				if !strings.Contains(answer, want) || strings.Contains(answer, "failure reason") != (want == "the lookup failed") {
					t.Errorf("%s: the answer is %q, want %q in it", name, answer, want)
				}
			}
			time.Sleep(c.lease)
			if a, _ := parseAnnounce(httptest.NewRequest(http.MethodGet, "/?"+download, nil)); tracker.leases.On(a.key(), lease.Tracker) == nil {
				t.Errorf("%s: there is no lease", name)
			}
			time.Sleep(2 * lifetime)
		})
	}
}

func TestAnnouncesBeyondTheBoundAreToldToComeBackAndNoErrorGoesToTransmission(t *testing.T) {
	roomStory(t, func(t *testing.T, tracker *Tracker) {
		const download = hash + "&port=6881&left=5&key=a"
		tracker.open.Add(maxOpen)
		if answer := get(tracker, download).Body.String(); !strings.Contains(answer, "retry in") {
			t.Errorf("a download got %q", answer)
		}
		answer := get(tracker, download, "User-Agent", "Transmission/3.00").Body.String()
		if !strings.Contains(answer, "too busy") || strings.Contains(answer, "failure reason") {
			t.Errorf("Transmission got %q", answer)
		}
		if answer := get(tracker, download+"&event=stopped").Body.String(); strings.Contains(answer, "too busy") {
			t.Errorf("a stop got %q", answer)
		}
		time.Sleep(time.Minute)
	})
}

func TestAClientThatIsMuteOverHandshakesIsAnsweredWithinEightSeconds(t *testing.T) {
	roomStory(t, func(t *testing.T, tracker *Tracker) {
		seed(tracker, 0, 6881, "User-Agent", "Transmission/3.00")
		tracker.room.has = func(context.Context, netip.AddrPort, string) bool {
			time.Sleep(proofTime - time.Millisecond)
			return false
		}
		tracker.node = slowNode{&fakeNode{}, time.Minute}
		began := time.Now()
		seed(tracker, 1, 6881, "User-Agent", "Transmission/3.00")
		if took := time.Since(began); took >= 8*time.Second {
			t.Errorf("the answer took %v", took)
		}
		time.Sleep(time.Minute)
	})
}

func TestLibtorrentIsKnownInAnonymousMode(t *testing.T) {
	const its = "&key=1A2B3C4D&corrupt=0&no_peer_id=1"
	for _, c := range []struct{ agent, query, want string }{
		{"curl/7.81.0", its + "&peer_id=-qB4520-", "qbittorrent"},
		{"", its + "&peer_id=anything", "libtorrent"},
		{"curl/7.81.0", "&key=1&peer_id=-qB4520-", "curl"},
		{"Transmission/3.00", its + "&peer_id=-qB4520-", "transmission"},
	} {
		r := httptest.NewRequest(http.MethodGet, "/?"+hash+"&port=6881"+c.query, nil)
		r.Header.Set("User-Agent", c.agent)
		if a, _ := parseAnnounce(r); a.program != c.want {
			t.Errorf("%q with %s is taken for %q", c.agent, c.query, a.program)
		}
	}
}
