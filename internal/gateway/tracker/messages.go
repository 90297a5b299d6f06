package tracker

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"time"

	"github.com/lanternway/lanternway"
)

// An announce is the part of a client's request that matters here. Clients
// disagree on what "left" means for a magnet link, and "ip" is not theirs to say.
type announce struct {
	key   lanternway.Key
	port  uint16
	event string
	want  int
}

// client goes by the port, since a client takes a new peer ID at each start.
func (a announce) client() string { return strconv.Itoa(int(a.port)) }

func parseAnnounce(query url.Values) (a announce, err error) {
	hash := query.Get("info_hash")
	if len(hash) != 20 {
		return a, errors.New("info_hash must be 20 bytes")
	}
	// A client adds its own to whatever a stranger's torrent has put in the URL.
	if len(query["info_hash"]) > 1 {
		return a, errors.New("info_hash must be given once")
	}
	port, err := strconv.ParseUint(query.Get("port"), 10, 16)
	if err != nil || port == 0 {
		return a, errors.New("port must be between 1 and 65535")
	}
	a.port, a.event, a.want = uint16(port), query.Get("event"), maxPeers
	if s := query.Get("numwant"); s != "" {
		want, err := strconv.Atoi(s)
		if err != nil {
			return a, errors.New("numwant must be a number")
		}
		if want >= 0 { // Some clients ask for the default with -1.
			a.want = min(want, maxPeers)
		}
	}
	a.key, err = lanternway.ParseKey(hex.EncodeToString([]byte(hash)))
	return a, err
}

type reply struct {
	interval time.Duration
	peers    []netip.AddrPort
	warning  string
}

// write bencodes r, with its keys in the order that the format demands.
func (r reply) write(w io.Writer) {
	var peers4, peers6 []byte
	for _, p := range r.peers {
		list := &peers6
		if p.Addr().Is4() {
			list = &peers4
		}
		*list = binary.BigEndian.AppendUint16(append(*list, p.Addr().AsSlice()...), p.Port())
	}
	fmt.Fprintf(w, "d8:intervali%de", max(r.interval/time.Second, 1))
	fmt.Fprintf(w, "5:peers%d:%s6:peers6%d:%s", len(peers4), peers4, len(peers6), peers6)
	if r.warning != "" {
		fmt.Fprintf(w, "15:warning message%d:%s", len(r.warning), r.warning)
	}
	fmt.Fprint(w, "e")
}

func refuse(w http.ResponseWriter, status int, reason string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "d14:failure reason%d:%se", len(reason), reason)
}
