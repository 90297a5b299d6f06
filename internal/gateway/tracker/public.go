package tracker

import (
	"net/http"
	"net/netip"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/internal/gateway/vet"
	"github.com/lanternway/lanternway/internal/network"
)

// This file has what the public tracker shares with this one: the messages of HTTP, and how records become peers.

// MaxPeers is the most that an announce is given.
const MaxPeers = maxPeers

// A Request is an announce by HTTP.
type Request struct {
	Hash   [hashSize]byte
	Port   uint16
	Event  string
	Want   int
	IsSeed bool
}

// ReadAnnounce parses a request to Path.
func ReadAnnounce(r *http.Request) (Request, error) {
	a, err := parseAnnounce(r)
	if err != nil {
		return Request{}, err
	}
	return Request{[hashSize]byte([]byte(a.hash)), a.port, a.event, a.want, !a.downloading}, nil
}

// ReadScrape returns the hashes in a request to ScrapePath.
func ReadScrape(r *http.Request) (hashes [][hashSize]byte, err error) {
	for _, hash := range r.URL.Query()["info_hash"] {
		if len(hash) != hashSize {
			return nil, errHash
		}
		hashes = append(hashes, [hashSize]byte([]byte(hash)))
	}
	if len(hashes) == 0 {
		return nil, errHash
	}
	return hashes, nil
}

// Counts are what a scrape says about one torrent.
type Counts = counts

// WritePeers answers an announce. The peers are in the compact form of IPv4 and of IPv6.
func WritePeers(w http.ResponseWriter, c Counts, peers [2][]byte, interval time.Duration, warning string) {
	send(w, http.StatusOK, reply{
		Complete: &c.Complete, Incomplete: &c.Incomplete, Interval: seconds(interval),
		Peers: peers[0], Peers6: peers[1], Warning: warning,
	})
}

// WriteCounts answers a scrape.
func WriteCounts(w http.ResponseWriter, byHash map[string]Counts) {
	send(w, http.StatusOK, map[string]any{"files": byHash})
}

// WriteFailure refuses a request. Clients show the reason only under the status 200.
func WriteFailure(w http.ResponseWriter, status int, reason string) { refuse(w, status, reason) }

// KeyOf returns the key of an info hash.
func KeyOf(hash [hashSize]byte) lanternway.Key { return keyOf(string(hash[:])) }

// PeersOf returns the clients that a lookup has found, as far as they are safe to dial, and its doubt if it has one.
// It passes over the leads that isWanted refuses.
func PeersOf(
	rules network.Rules, answer lanternway.Answer, err error, isWanted func(vet.Lead) bool,
) (seeds, downloaders []netip.AddrPort, doubt error) {
	found, doubt := hintsOf(answer, err)
	isClient := func(l vet.Lead) bool { return lease.Endpoint(l.Address).IsValid() && isWanted(l) }
	peersIn := func(records []lanternway.Record) (peers []netip.AddrPort) {
		for _, lead := range vet.Leads(rules, records, maxPerOwner, isClient) {
			peers = append(peers, lease.Endpoint(lead.Address))
		}
		return peers
	}
	s := swarmOf(found)
	return peersIn(s.seeders), peersIn(s.downloaders), doubt
}
