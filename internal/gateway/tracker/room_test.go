package tracker

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

func numbered(torrent int) lanternway.Key { return keyOf(fmt.Sprintf("%020d", torrent)) }

// seed announces a torrent, and reports whether it is published.
func seed(tracker *Tracker, torrent, port int, header ...string) bool {
	w := get(tracker, fmt.Sprintf("info_hash=%020d&port=%d&numwant=0", torrent, port), header...)
	synctest.Wait()
	return !strings.Contains(w.Body.String(), "cannot find you")
}

func clientsOn(tracker *Tracker, torrent int) string {
	var clients []string
	for _, h := range tracker.leases.On(numbered(torrent), lease.Tracker) {
		clients = append(clients, portOf(h.Client))
	}
	return strings.Join(clients, " ")
}

// roomStory has a client at port 6881 that shakes hands for the torrents with numbers below 2,000.
func roomStory(t *testing.T, tell func(*testing.T, *Tracker)) {
	swarmStory(t, 0, func(t *testing.T, _ *swarmNode, tracker *Tracker, _ <-chan time.Time) {
		tracker.room.has = func(_ context.Context, at netip.AddrPort, hash string) bool {
			return at.Port() == 6881 && hash < fmt.Sprintf("%020d", 2000)
		}
		tell(t, tracker)
	})
}

func TestAStrangersAnnouncesGiveWayToRealOnes(t *testing.T) {
	for name, port := range map[string]func(int) int{
		"one port": func(int) int { return 1 }, "many ports": func(i int) int { return i }, "the client's port": func(int) int { return 6881 },
	} {
		roomStory(t, func(t *testing.T, tracker *Tracker) {
			seed(tracker, 0, 6881)
			for forged := 2000; forged < 2020+maxKeys; forged++ {
				seed(tracker, forged, port(forged))
			}
			for torrent := 1; torrent < 20; torrent++ {
				seed(tracker, torrent, 6881)
				seed(tracker, 5000+torrent, port(5000+torrent))
			}
			for torrent := range 20 {
				if clientsOn(tracker, torrent) != "6881" {
					t.Fatalf("with %s, the user's torrent %d is not published", name, torrent)
				}
			}
			if name == "one port" && !seed(tracker, 9000, 7000) {
				t.Error("a client that allows no encryption has no room")
			}
		})
	}
}

func TestRealAnnouncesDoNotPushEachOtherOut(t *testing.T) {
	roomStory(t, func(t *testing.T, tracker *Tracker) {
		for torrent := range maxKeys + 20 {
			if seed(tracker, torrent, 6881) != (torrent < maxKeys) {
				t.Fatalf("torrent %d", torrent)
			}
		}
	})
}

func TestDeadPortsGoBeforeALiveClient(t *testing.T) {
	roomStory(t, func(t *testing.T, tracker *Tracker) {
		for _, port := range []int{6881, 1, 2, 3, 4, 5} {
			seed(tracker, 0, port)
		}
		if got := clientsOn(tracker, 0); got != "6881 3 4 5" {
			t.Errorf("the record has %s", got)
		}
	})
}

func TestAMagnetLinkThatMayBePrivateIsNotPublishedAsASeed(t *testing.T) {
	roomStory(t, func(t *testing.T, tracker *Tracker) {
		if ask(t, tracker, 0, Unread+"=1&"+starved); clientsOn(tracker, 0) != "6881" {
			t.Error("a seeder cannot find the download")
		}
		if r := ask(t, tracker, 0, Unread+"=1&left=0"); clientsOn(tracker, 0) != "" || len(r.Peers) == 0 || r.Warning == "" {
			t.Errorf("it is published for %q, and was told %+v", clientsOn(tracker, 0), r)
		}
	})
}

func TestReleaseEndsOneClientsLeases(t *testing.T) {
	roomStory(t, func(t *testing.T, tracker *Tracker) {
		tracker.room.has = func(context.Context, netip.AddrPort, string) bool { return true }
		seed(tracker, 0, 6881, "User-Agent", "qBittorrent/4.5.2")
		seed(tracker, 0, 51413, "User-Agent", "Transmission/3.00")
		tracker.leases.Hold(numbered(0), lease.Lease{Door: lease.Tracker, Client: "40000", Program: "qbittorrent", Lifetime: time.Hour})
		if n, err := tracker.Release(t.Context(), []lanternway.Key{numbered(0)}, "qbittorrent", 6881); n != 2 || err != nil || clientsOn(tracker, 0) != "51413" {
			t.Errorf("released %d (%v), and left %s", n, err, clientsOn(tracker, 0))
		}
	})
}

func TestReleaseLeavesTheSameClientOnAnotherMachine(t *testing.T) {
	for from, left := range map[string]string{"127.0.0.1": "192.0.2.99:51413", "192.0.2.99": "51413"} {
		roomStory(t, func(t *testing.T, tracker *Tracker) {
			for _, client := range []string{"51413", "192.0.2.99:51413"} {
				tracker.leases.Hold(numbered(0), lease.Lease{Door: lease.Tracker, Client: client, Program: "transmission", Lifetime: time.Hour})
			}
			tracker.Release(t.Context(), []lanternway.Key{numbered(0)}, "transmission", 51413, netip.MustParseAddr(from))
			if on := tracker.leases.On(numbered(0), lease.Tracker); len(on) != 1 || on[0].Client != left {
				t.Errorf("a release for %s has left %v", from, on)
			}
		})
	}
}

// A client in a container is reached on this machine and announces from an address that attach cannot learn.
func TestReleasingAClientInAContainerLeavesTheSameOnAnotherMachine(t *testing.T) {
	roomStory(t, func(t *testing.T, tracker *Tracker) {
		tracker.isGone = func(context.Context, netip.AddrPort) bool { return false }
		hold := func(key int, client string) {
			tracker.leases.Hold(numbered(key), lease.Lease{Door: lease.Tracker, Client: client, At: netip.MustParseAddrPort(client), Program: "transmission", Lifetime: time.Hour})
		}
		hold(0, "172.17.0.2:51413")
		hold(0, "192.0.2.99:51413")
		hold(1, "172.17.0.2:51413")
		tracker.Release(t.Context(), []lanternway.Key{numbered(0), numbered(1)}, "transmission", 51413)
		if !slices.ContainsFunc(tracker.leases.On(numbered(0), lease.Tracker), isClient("192.0.2.99:51413")) || clientsOn(tracker, 1) != "" {
			t.Errorf("the shared torrent is left with %q, and the container's own with %q", clientsOn(tracker, 0), clientsOn(tracker, 1))
		}
	})
}

func TestAClientThatChangesItsPortLeavesNoLeaseBehind(t *testing.T) {
	roomStory(t, func(t *testing.T, tracker *Tracker) {
		at := func(port uint16) netip.AddrPort { return netip.AddrPortFrom(netip.IPv6Loopback(), port) }
		for client, l := range map[string]lease.Lease{
			"1": {Program: "transmission", At: at(1)}, "2": {Program: "aria2", At: at(2)},
			"7000": {Program: "transmission", At: at(7000)}, "16881": {Program: "transmission", At: at(6881)},
		} {
			l.Door, l.Client, l.Lifetime = lease.Tracker, client, time.Hour
			tracker.leases.Hold(numbered(0), l)
		}
		tracker.endEarlier(t.Context(), announce{hash: hashOf(numbered(0)), client: "6881", program: "transmission", at: at(6881), event: "stopped"})
		if got := clientsOn(tracker, 0); got != "2 7000" && got != "7000 2" {
			t.Errorf("the record has %s", got)
		}
	})
}

func TestClientsOnTwoMachinesMayHaveOnePort(t *testing.T) {
	roomStory(t, func(t *testing.T, tracker *Tracker) {
		seed(tracker, 0, 6881)
		r := httptest.NewRequest(http.MethodGet, fmt.Sprintf("%s?info_hash=%020d&port=6881&event=stopped", Path, 0), nil)
		r.RemoteAddr = "192.0.2.99:50000"
		if tracker.ServeHTTP(httptest.NewRecorder(), r); clientsOn(tracker, 0) != "6881" {
			t.Error("one's stop has ended the other's lease")
		}
	})
}

func TestAPageThatHasReboundItsNameCannotAnnounce(t *testing.T) {
	story(t, func(t *testing.T, node *fakeNode, tracker *Tracker) {
		for host, want := range map[string]int{"evil.example:7500": 403, "192.0.2.7:7500": 403, "0.0.0.0:7500": 200, "127.0.0.1:7500": 200} {
			w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "http://"+host+Path+"?"+hash+"&port=1&event=stopped", nil)
			r.RemoteAddr = "127.0.0.1:50000"
			r.Header.Set("User-Agent", "x")
			tracker.serveBound(w, r.WithContext(context.WithValue(r.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 7500})))
			if w.Code != want {
				t.Errorf("%s got %d %s", host, w.Code, w.Body)
			}
		}
		if synctest.Wait(); len(node.published) > 0 {
			t.Errorf("a stop without a lease published %s", <-node.published)
		}
	})
}

func TestACopyThatQuitsDoesNotEndAnothersLease(t *testing.T) {
	for torrent, want := range map[int]string{0: "6881", 2000: ""} {
		roomStory(t, func(t *testing.T, tracker *Tracker) {
			at := netip.MustParseAddrPort("192.168.1.2:6881")
			tracker.leases.Hold(numbered(torrent), lease.Lease{Door: lease.Tracker, Client: "6881", Program: "qbittorrent", At: at, Lifetime: time.Hour})
			tracker.endEarlier(t.Context(), announce{hash: hashOf(numbered(torrent)), client: "6882", program: "qbittorrent", at: at, event: "stopped"})
			if got := clientsOn(tracker, torrent); got != want {
				t.Errorf("the record has %q, want %q", got, want)
			}
		})
	}
}

func TestClientsWithOnePortOnTwoMachinesAreGivenEachOther(t *testing.T) {
	story(t, func(t *testing.T, node *fakeNode, tracker *Tracker) {
		here := announce{hash: hashOf(numbered(0)), port: 6881, client: "6881", want: maxPeers}
		beside := announce{hash: here.hash, port: 6881, client: "192.0.2.2:6881", want: maxPeers, beside: netip.MustParseAddr("192.0.2.2")}
		tracker.leases.Hold(here.key(), tracker.leaseFor(beside))
		node.knows(0, "/ip4/192.0.2.1/tcp/6881", "/ip4/192.0.2.2/tcp/6881")
		for a, want := range map[announce]string{here: "[192.0.2.2:6881]", beside: "[192.0.2.1:6881]"} {
			if s, _ := tracker.find(t.Context(), a); fmt.Sprint(s.peers) != want {
				t.Errorf("%s is given %v", a.client, s.peers)
			}
		}
	})
}

func TestATorrentThatMayBePrivateIsNotPublishedAgainWhenItIsResumed(t *testing.T) {
	roomStory(t, func(t *testing.T, tracker *Tracker) {
		for left, want := range map[string]string{"16384": "6881", "9223372036854775807": "6881", "18446744073709551615": "6881", "6000000": ""} {
			if ask(t, tracker, 0, Unread+"=1&event=started&downloaded=0&left="+left); clientsOn(tracker, 0) != want {
				t.Errorf("with %s bytes left, the record has %q", left, clientsOn(tracker, 0))
			}
		}
	})
}
