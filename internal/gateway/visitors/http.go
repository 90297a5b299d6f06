package visitors

import (
	"io"
	"log"
	"net/http"
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/tracker"
	"github.com/lanternway/lanternway/internal/gateway/visitors/swarms"
)

const (
	// maxConnections is how many one host may have open. libtorrent makes up to 50 announces at once.
	maxConnections = 64
	// maxRequest has room for a scrape of 100 torrents.
	maxRequest = 8 << 10
	// requestTime is how long a visitor may take over its request.
	requestTime = 10 * time.Second

	withoutMembers = "this torrent's members with nodes of their own have yet to be looked up, so there may be more peers"
)

var events = map[string]swarms.Event{"completed": swarms.Completed, "stopped": swarms.Stopped}

func newServer(t *Tracker) *http.Server {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+tracker.Path, t.serveAnnounce)
	mux.HandleFunc("GET "+tracker.ScrapePath, t.serveScrape)
	server := &http.Server{
		Handler: mux, ReadTimeout: requestTime, WriteTimeout: requestTime + firstWait, MaxHeaderBytes: maxRequest,
		ErrorLog: log.New(io.Discard, "", 0), // Strangers would choose what is in the log.
	}
	server.SetKeepAlivesEnabled(false) // A client's next request is minutes away.
	return server
}

func (t *Tracker) serveHTTP() {
	// It retries whatever can pass, and ends when it is closed.
	_ = t.server.Serve(door.ForStrangers(t.tcp, maxConnections, netip.Addr.IsLoopback))
}

// visitorOf returns the address that a request's handshake has proved.
func visitorOf(r *http.Request) netip.Addr {
	from, _ := netip.ParseAddrPort(r.RemoteAddr) // A TCP connection has one.
	return from.Addr().Unmap().WithZone("")
}

func (t *Tracker) serveAnnounce(w http.ResponseWriter, r *http.Request) {
	if door.FromBrowser(r) { // An image on any site would put its readers into a swarm.
		const reason = "this address is for a BitTorrent client, and a web page may not announce"
		tracker.WriteFailure(w, http.StatusForbidden, reason)
		return
	}
	request, err := tracker.ReadAnnounce(r)
	if err != nil {
		tracker.WriteFailure(w, http.StatusOK, err.Error())
		return
	}
	a := swarms.Announce{
		Hash: request.Hash, From: netip.AddrPortFrom(visitorOf(r), request.Port),
		IsSeed: request.IsSeed, Event: events[request.Event], Want: [2]int{request.Want, request.Want},
	}
	var answer swarms.Answer
	looked, err := t.announce(&a, &answer)
	if err != nil {
		tracker.WriteFailure(w, http.StatusOK, err.Error())
		return
	}
	if looked != nil {
		t.answerAfter(looked, a, &answer)
	}
	warning, isAlone := "", len(answer.Peers[0])+len(answer.Peers[1]) == 0
	if isAlone && a.Want[0] > 0 && !answer.HasMembers {
		warning = withoutMembers
	}
	peers := atMost(request.Want, answer.Peers, a.From.Addr())
	tracker.WritePeers(w, countsOf(answer.Counts), peers, intervalFor(&a, &answer), warning)
}

// atMost cuts the peers of both IP versions to so many in all. The version that a visitor has used keeps most places,
// since it may lack the other.
func atMost(want int, peers [2][]byte, visitor netip.Addr) [2][]byte {
	own := swarms.VersionOf(visitor)
	ownSize, otherSize := swarms.PeerSizes[own], swarms.PeerSizes[1-own]
	others := min(len(peers[1-own])/otherSize, max(want/4, want-len(peers[own])/ownSize))
	peers[1-own] = peers[1-own][:others*otherSize]
	peers[own] = peers[own][:min(len(peers[own]), (want-others)*ownSize)]
	return peers
}

// serveScrape leaves out the torrents that no visitor has announced, and looks nothing up.
func (t *Tracker) serveScrape(w http.ResponseWriter, r *http.Request) {
	hashes, err := tracker.ReadScrape(r)
	if err != nil {
		tracker.WriteFailure(w, http.StatusOK, err.Error())
		return
	}
	byHash, isLocal := map[string]tracker.Counts{}, t.isLocal(visitorOf(r))
	for _, hash := range hashes {
		if counts, known := t.table.Scrape(hash, isLocal); known {
			byHash[string(hash[:])] = countsOf(counts)
		}
	}
	tracker.WriteCounts(w, byHash)
}

func countsOf(c swarms.Counts) tracker.Counts {
	return tracker.Counts{Complete: c.Seeds, Incomplete: c.Downloaders, Downloaded: c.Completed}
}
