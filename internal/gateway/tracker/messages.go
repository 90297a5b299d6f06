package tracker

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/netip"
	"strconv"
	"strings"

	"github.com/anacrolix/torrent/bencode"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/door"
)

// An announce is the part of a client's request that matters here. "ip" is not the client's to say.
type announce struct {
	// place is as from door.PlaceOf.
	place uint64
	hash  string
	port  uint16
	// torrent is the same under both hashes of a hybrid, where libtorrent sends its "key", which is one for each torrent.
	torrent string
	// client tells it from others, and program is what it calls itself.
	client, program string
	// isUnknownClient says that it behaves like a client, though its user agent is none of theirs.
	isUnknownClient bool
	// at is where the node can reach it, and is zero if the port is not the client's own.
	at netip.AddrPort
	// proofAt is set if it also listens on loopback, where it can be called from many addresses.
	proofAt netip.AddrPort
	// beside is its machine's address, if the node's own may not lead there.
	beside netip.Addr
	event  string
	want   int
	// downloading says that the client lacks something, and starved that it has also received nothing.
	downloading, starved bool
	// repeatsStart says that an earlier start of rtorrent's has been published, and has had no answer.
	repeatsStart bool
	// isUnanswered says that it has had a failure, or has hung up.
	isUnanswered bool
	// isShaken says that it has shaken hands for the hash before, which is then that of a real torrent.
	isShaken bool
	// idle says that it has neither received nor sent anything.
	idle bool
	// unread says that the URL has the parameter Unread, and mayBePrivate that the client has since got the metadata.
	unread, mayBePrivate bool
}

func (a announce) key() lanternway.Key { return keyOf(a.hash) }

// listensNowhere reports whether the client takes no connections. Behind a proxy, libtorrent names port 1 or 0.
func (a announce) listensNowhere() bool { return a.port <= 1 }

// clientOf goes by the port, since a client takes a new peer ID at each start. On this machine it may come from any address.
func clientOf(c door.Caller, port uint16) string {
	if c.Here {
		return strconv.Itoa(int(port))
	}
	return netip.AddrPortFrom(c.From, port).String()
}

func portOf(client string) string { return client[strings.LastIndex(client, ":")+1:] }

// hashSize is that of a version 1 info hash. Clients cut one of version 2 down to it (BEP 52).
const hashSize = 20

// What clients say that they lack while they have no metadata: libtorrent one block, and Transmission at least this.
const libtorrentUnknown, transmissionUnknown = 16 << 10, math.MaxInt64

var errHash = errors.New("info_hash must be 20 bytes")

func keyOf(hash string) lanternway.Key {
	key, _ := lanternway.ParseKey(hex.EncodeToString([]byte(hash))) // Any 20 bytes are a key.
	return key
}

func hashOf(key lanternway.Key) string {
	hash, _ := hex.DecodeString(key.String())
	return string(hash)
}

func parseAnnounce(r *http.Request) (a announce, err error) {
	query := r.URL.Query()
	if a.hash = query.Get("info_hash"); len(a.hash) != hashSize {
		return a, errHash
	}
	// A client adds its own to whatever a stranger's torrent has put in the URL.
	for _, name := range []string{"info_hash", "port"} {
		if len(query[name]) > 1 {
			return a, fmt.Errorf("%s must be given once", name)
		}
	}
	port, err := strconv.ParseUint(query.Get("port"), 10, 16)
	if err != nil {
		return a, errors.New("port must be between 0 and 65535")
	}
	a.port, a.event, a.want = uint16(port), query.Get("event"), maxPeers
	a.torrent = cmp.Or(fmt.Sprintf("%.32s", query.Get("key")), a.hash)
	a.program, _, _ = strings.Cut(strings.ToLower(fmt.Sprintf("%.32s", agentOf(r))), "/")
	if s := query.Get("numwant"); s != "" {
		want, err := strconv.Atoi(s)
		if err != nil {
			return a, errors.New("numwant must be a number")
		}
		if want >= 0 { // Some clients ask for the default with -1.
			a.want = min(want, maxPeers)
		}
	}
	// A client is a seed only if it says so. Its own word comes after whatever a stranger's URL has.
	own := func(name string) string { return append([]string{""}, query[name]...)[len(query[name])] }
	isZero := func(name string) bool { return strings.Trim(own(name), "0") == "" }
	left, err := strconv.ParseUint(own("left"), 10, 64)
	a.downloading = left > 0 || (err != nil && a.event != "completed")
	// A client that has all the files that it wants says "paused", and waits for nothing (BEP 21).
	a.starved = a.downloading && query.Has("left") && isZero("downloaded") && a.event != "paused"
	a.unread = query.Has(Unread)
	a.idle = isZero("downloaded") && isZero("uploaded")
	// A client counts what it has received anew at each start, so only what it lacks shows whether it knows the torrent's size.
	a.mayBePrivate = query.Has(Unread) && (!a.starved || left > libtorrentUnknown && left < transmissionUnknown)
	return a, nil
}

// A reply answers an announce. It has no counts if nothing was looked up.
type reply struct {
	Complete   *int   `bencode:"complete,omitempty"`
	Incomplete *int   `bencode:"incomplete,omitempty"`
	Interval   int    `bencode:"interval"`
	Peers      []byte `bencode:"peers"`
	Peers6     []byte `bencode:"peers6"`
	Warning    string `bencode:"warning message,omitempty"`

	unconfirmed bool
}

func (r *reply) describe(s swarm) {
	r.unconfirmed = s.doubt != nil
	if r.unconfirmed {
		r.warn(unconfirmedWarning(s.doubt))
	} else {
		r.Complete, r.Incomplete = new(len(s.seeders)), new(len(s.downloaders))
	}
	for _, p := range s.peers {
		if p.Addr().Is4() {
			r.Peers = appendCompact(r.Peers, p)
		} else {
			r.Peers6 = appendCompact(r.Peers6, p)
		}
	}
}

// warn adds to the one warning that a reply can have.
func (r *reply) warn(text string) {
	if r.Warning != "" {
		text = r.Warning + "; " + text
	}
	r.Warning = text
}

func appendCompact(b []byte, p netip.AddrPort) []byte {
	return binary.BigEndian.AppendUint16(append(b, p.Addr().AsSlice()...), p.Port())
}

// counts are what a scrape says about one torrent. Nobody counts finished downloads, so that is always 0.
type counts struct {
	Complete   int `bencode:"complete"`
	Downloaded int `bencode:"downloaded"`
	Incomplete int `bencode:"incomplete"`
}

func send(w http.ResponseWriter, status int, message any) {
	w.Header().Set("Content-Type", "text/plain")
	w.WriteHeader(status)
	_ = bencode.NewEncoder(w).Encode(message) // If the client has gone, there is nobody to tell.
}

func refuse(w http.ResponseWriter, status int, reason string) {
	send(w, status, map[string]string{"failure reason": reason})
}
