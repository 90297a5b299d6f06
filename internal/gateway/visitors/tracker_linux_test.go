package visitors

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anacrolix/torrent/bencode"
	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/internal/gateway/tracker"
	"github.com/lanternway/lanternway/internal/gateway/visitors/swarms"
	"github.com/lanternway/lanternway/internal/host/udp"
	"github.com/lanternway/lanternway/internal/record"
)

// patience is for a busy machine. Nothing is timed.
const patience = 2 * time.Minute

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A stub is a node whose lookups find nothing, and which counts them and its leases.
type stub struct {
	network         *lanternway.Network
	lookups, leases atomic.Int32
	// lifetime is that of the last lease.
	lifetime atomic.Int64
	// stall, if set, holds each lookup up.
	stall chan struct{}
}

func (*stub) Key() lanternway.PeerKey          { return lanternway.PeerKey{} }
func (s *stub) Network() *lanternway.Network   { return s.network }
func (*stub) Now() time.Time                   { return time.Now() }
func (*stub) BlockedTags() map[record.Tag]bool { return nil }

func (*stub) Status() lanternway.Status {
	return lanternway.Status{UploadCap: lanternway.DefaultUploadCap}
}

func (s *stub) Find(context.Context, lanternway.Key, lanternway.Query) (lanternway.Answer, error) {
	s.lookups.Add(1)
	if s.stall != nil {
		<-s.stall
	}
	return lanternway.Answer{}, lanternway.ErrNotFound
}

func (s *stub) Hold(_ lanternway.Key, l lease.Lease) (*lease.Outcome, time.Duration, error) {
	s.lifetime.Store(int64(l.Lifetime))
	s.leases.Add(1)
	return nil, 0, nil
}

func (*stub) Release(lanternway.Key, lease.Door, string) bool { return false }

func serve(t *testing.T, address string, node Node, leases Leases) *Tracker {
	tr, err := Listen(address, 2)
	check(t, err)
	done := make(chan struct{})
	go func() {
		defer close(done)
		tr.Serve(t.Context(), node, leases)
	}()
	t.Cleanup(func() { <-done })
	return tr
}

// unserved returns a tracker for calls of handleDatagram, which has no sweeps.
func unserved(t testing.TB, s *stub) *Tracker {
	tr, err := Listen("127.0.0.1:0", 1)
	check(t, err)
	t.Cleanup(tr.Close)
	tr.bridge = newBridge(t.Context(), s, s, tr.table)
	return tr
}

// A client announces from an address of its own.
type client struct {
	tracker, at netip.AddrPort
	left        uint64
	event       string
}

func clientOf(tr *Tracker, n int) client {
	return client{tracker: tr.Addr(), at: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 1, 0, byte(n)}), 6881), left: 1}
}

func peersIn(compact []byte, size int) (peers []netip.AddrPort) {
	for peer := range slices.Chunk(compact, size+2) {
		ip, _ := netip.AddrFromSlice(peer[:size])
		peers = append(peers, netip.AddrPortFrom(ip, binary.BigEndian.Uint16(peer[size:])))
	}
	return peers
}

func (c client) get(t *testing.T, target string, into any) {
	t.Helper()
	dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(c.at.Addr(), 0))}
	web := http.Client{Transport: &http.Transport{DialContext: dialer.DialContext}}
	response, err := web.Get("http://" + c.tracker.String() + target)
	check(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	check(t, err)
	check(t, bencode.Unmarshal(body, into))
}

// byHTTP claims another address in each way that there is.
func (c client) byHTTP(t *testing.T, hash swarms.Hash) []netip.AddrPort {
	t.Helper()
	var reply struct {
		Failure string `bencode:"failure reason"`
		Peers   []byte `bencode:"peers"`
		Peers6  []byte `bencode:"peers6"`
	}
	const format = "/announce?info_hash=%s&port=%d&left=%d&event=%s&ip=127.9.9.9&ipv4=127.9.9.9&ipv6=2a00::9"
	c.get(t, fmt.Sprintf(format, url.QueryEscape(string(hash[:])), c.at.Port(), c.left, c.event), &reply)
	if reply.Failure != "" {
		t.Fatal(reply.Failure)
	}
	return append(peersIn(reply.Peers, 4), peersIn(reply.Peers6, 16)...)
}

// These follow the tables of BEP 15, and share no constant with the tracker.
var connect = []byte("\x00\x00\x04\x17\x27\x10\x19\x80\x00\x00\x00\x00txid")

func (c client) datagram(ticket []byte, hash swarms.Hash) []byte {
	b, _ := binary.Append(slices.Clone(ticket), binary.BigEndian, struct {
		Action, Transaction        uint32
		Hash, PeerID               [20]byte
		Downloaded, Left, Uploaded uint64
		Event, IP, Key             uint32
		Want                       int32
		Port                       uint16
	}{
		Action: 1, Hash: hash, Left: c.left, Event: map[string]uint32{"completed": 1, "stopped": 3}[c.event],
		IP: 0x7f090909, Want: -1, Port: c.at.Port(),
	})
	return b
}

func (c client) exchange(t *testing.T, request []byte) []byte {
	t.Helper()
	from := net.UDPAddrFromAddrPort(netip.AddrPortFrom(c.at.Addr(), 0))
	conn, err := net.DialUDP("udp", from, net.UDPAddrFromAddrPort(c.tracker))
	check(t, err)
	defer conn.Close()
	check(t, conn.SetDeadline(time.Now().Add(patience)))
	_, err = conn.Write(request)
	check(t, err)
	reply := make([]byte, 1500)
	n, err := conn.Read(reply)
	check(t, err)
	if string(reply[:8]) != string(request[8:16]) {
		t.Fatalf("%q was answered with %q", request, reply[:n])
	}
	return reply[8:n]
}

func (c client) byUDP(t *testing.T, hash swarms.Hash) []netip.AddrPort {
	t.Helper()
	return peersIn(c.exchange(t, c.datagram(c.exchange(t, connect), hash))[12:], c.at.Addr().BitLen()/8)
}

var transports = map[string]func(client, *testing.T, swarms.Hash) []netip.AddrPort{"http": client.byHTTP, "udp": client.byUDP}

func TestFiftyVisitorsFindEachOtherAtTheAddressesThatTheyHaveProved(t *testing.T) {
	s := &stub{network: lanternway.NewDevnet()}
	tr, hash := serve(t, "127.0.0.1:0", s, s), swarms.Hash{1}
	var all []netip.AddrPort
	for n := range 50 {
		c := clientOf(tr, n+1)
		transports[[]string{"http", "udp"}[n%2]](c, t, hash)
		all = append(all, c.at)
	}
	for name, announce := range transports {
		for n := range 50 {
			c := clientOf(tr, n+1)
			if n < 10 {
				c.left, c.event = 0, "completed"
			}
			peers := append(announce(c, t, hash), c.at)
			if slices.SortFunc(peers, netip.AddrPort.Compare); !slices.Equal(peers, all) {
				t.Fatalf("by %s, %v got %v", name, c.at, peers)
			}
		}
	}

	c := clientOf(tr, 50)
	c.event = "stopped"
	c.byUDP(t, hash)
	var scraped struct {
		Files map[string]tracker.Counts `bencode:"files"`
	}
	c.get(t, "/scrape?info_hash="+url.QueryEscape(string(hash[:]))+"&info_hash="+strings.Repeat("x", 20), &scraped)
	want := tracker.Counts{Complete: 10, Downloaded: 10, Incomplete: 39}
	if len(scraped.Files) != 1 || scraped.Files[string(hash[:])] != want {
		t.Errorf("a scrape gave %v", scraped)
	}
	counts := c.exchange(t, slices.Concat(c.exchange(t, connect), []byte("\x00\x00\x00\x02txid"), hash[:]))
	if string(counts) != "\x00\x00\x00\x0a\x00\x00\x00\x0a\x00\x00\x00\x27" {
		t.Errorf("a scrape by UDP gave %x", counts)
	}
}

func TestAVisitorByIPv6(t *testing.T) {
	if l, err := net.Listen("tcp", "[::1]:0"); err != nil || l.Close() != nil {
		t.Skip("this machine has no IPv6")
	}
	s := &stub{network: lanternway.NewDevnet()}
	port := serve(t, ":0", s, s).Addr().Port()
	at := func(ip string, ownPort uint16) client {
		addr := netip.MustParseAddr(ip)
		return client{tracker: netip.AddrPortFrom(addr, port), at: netip.AddrPortFrom(addr, ownPort)}
	}
	four, six, asker := at("127.0.0.1", 1004), at("::1", 1006), at("::1", 1000)
	four.byUDP(t, swarms.Hash{})
	six.byUDP(t, swarms.Hash{})
	if peers := asker.byUDP(t, swarms.Hash{}); !slices.Equal(peers, []netip.AddrPort{six.at}) {
		t.Errorf("by UDP it got %v", peers)
	}
	if peers := asker.byHTTP(t, swarms.Hash{}); !slices.Equal(peers, []netip.AddrPort{four.at, six.at}) {
		t.Errorf("by HTTP it got %v", peers)
	}
}

func originAt(n int) udp.Origin {
	return udp.Origin{From: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 2, byte(n >> 8), byte(n)}), 6881)}
}

func TestATicketIsGoodOnlyAtItsOwnAddressAndForAWhile(t *testing.T) {
	tr := unserved(t, &stub{network: lanternway.NewDevnet()})
	request := client{at: originAt(1).From, event: "stopped"}.datagram(tr.handleDatagram(originAt(1), connect, nil)[8:], swarms.Hash{})
	isTaken := func(origin udp.Origin) bool { return tr.handleDatagram(origin, request, nil)[3] == 1 }
	tr.tickets.rotate()
	if !isTaken(originAt(1)) || isTaken(originAt(2)) {
		t.Error("a ticket does not go with its address")
	}
	tr.tickets.rotate()
	if isTaken(originAt(1)) {
		t.Error("an old ticket was taken")
	}
}

func FuzzDatagram(f *testing.F) {
	tr := unserved(f, &stub{network: lanternway.NewDevnet()})
	f.Add(connect)
	f.Add(client{at: originAt(1).From}.datagram(connect[:8], swarms.Hash{9}))
	f.Add([]byte("01234567\x00\x00\x00\x02txid01234567890123456789"))
	f.Fuzz(func(t *testing.T, request []byte) {
		if reply := tr.handleDatagram(originAt(1), request, nil); len(reply) > len(request) {
			t.Errorf("a forged address would get %d bytes for %d", len(reply), len(request))
		}
		if len(request) >= 8 {
			proved := slices.Concat(tr.handleDatagram(originAt(1), connect, nil)[8:], request[8:])
			tr.handleDatagram(originAt(1), proved, nil)
		}
	})
}

func TestAFloodOfNewTorrentsCostsTheNetworkLittleAndNobodyWaitsForAKnownOne(t *testing.T) {
	s := &stub{network: lanternway.NewDevnet(), stall: make(chan struct{})}
	defer close(s.stall)
	tr, began := unserved(t, s), time.Now()
	isAnsweredAtOnce := func(n int, hash swarms.Hash) bool {
		ticket := tr.handleDatagram(originAt(n), connect, nil)[8:]
		return len(tr.handleDatagram(originAt(n), client{at: originAt(n).From}.datagram(ticket, hash), nil)) > 0
	}
	waiting := 0
	for n := range 5000 {
		if !isAnsweredAtOnce(1, swarms.Hash{1, byte(n >> 8), byte(n)}) {
			waiting++
		}
	}
	if isAnsweredAtOnce(2, swarms.Hash{2}) {
		t.Error("the flood has taken a newcomer's first look")
	}
	if !isAnsweredAtOnce(3, swarms.Hash{2}) {
		t.Error("a visitor waits for the lookup of a known swarm")
	}
	for n := range 5000 {
		if !isAnsweredAtOnce(n, swarms.Hash{3, byte(n >> 8), byte(n)}) {
			waiting++
		}
	}
	tr.bridge.endRound()
	if allowed := firstBurst + 6 + int(2*time.Since(began).Seconds()); max(waiting, int(s.lookups.Load()), int(s.leases.Load())) > allowed {
		t.Errorf("%d wait, for %d lookups and %d leases", waiting, s.lookups.Load(), s.leases.Load())
	}
}

func TestASampleNeedsNoRenewalWhereRecordsAreBrief(t *testing.T) {
	s := &stub{network: lanternway.NewDevnet()}
	s.network.MaxLifetime = 2 * time.Minute
	tr := unserved(t, s)
	check(t, tr.table.Announce(&swarms.Announce{From: originAt(1).From}, new(swarms.Answer)))
	tr.bridge.sync(swarms.Hash{})
	waited := swarms.Round
	for len(tr.table.Sweep(1)) == 0 {
		waited += swarms.Round
	}
	if lifetime := time.Duration(s.lifetime.Load()); lifetime > s.network.MaxLifetime || waited >= lifetime {
		t.Errorf("a sample lasts for %v, and is replaced after %v", lifetime, waited)
	}
}

func TestAWebPageCannotAnnounceItsReader(t *testing.T) {
	tr := unserved(t, &stub{network: lanternway.NewDevnet()})
	request := httptest.NewRequest(http.MethodGet, "/announce?port=80&info_hash="+strings.Repeat("x", 20), nil)
	request.Header.Set("Sec-Fetch-Site", "cross-site")
	response := httptest.NewRecorder()
	tr.server.Handler.ServeHTTP(response, request)
	if _, known := tr.table.Scrape(swarms.Hash([]byte(strings.Repeat("x", 20))), true); known || response.Code != 403 {
		t.Errorf("got %d %s", response.Code, response.Body)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for end := time.Now().Add(patience); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("it never came true that", what)
		}
	}
}

func TestVisitorsAndMembersFindEachOther(t *testing.T) {
	network, err := lanternway.StartTestnet(t.Context(), 9)
	check(t, err)
	t.Cleanup(func() { network.Close() })
	host, member, hash := network.Nodes[0], network.Nodes[1], swarms.Hash{7}
	key, membersClient := tracker.KeyOf(hash), netip.MustParseAddrPort("127.3.0.1:51413")
	_, err = member.Provide(t.Context(), key, lanternway.Offer{Addresses: []multiaddr.Multiaddr{addressOf(membersClient)}})
	check(t, err)
	visitor := clientOf(serve(t, "127.0.0.1:0", host, lease.Of(host)), 1)
	eventually(t, "a visitor gets the member", func() bool {
		return slices.Equal(visitor.byUDP(t, hash), []netip.AddrPort{membersClient})
	})

	hostsRecord := func() (found lanternway.Record) {
		answer, err := member.Find(t.Context(), key, lanternway.Query{Online: true})
		for _, r := range answer.Records {
			if r.Owner == host.Key() {
				return r
			}
		}
		if err != nil {
			found.Owner = member.Key() // Neither there nor gone.
		}
		return found
	}
	var r lanternway.Record
	eventually(t, "the member finds the visitor", func() bool { r = hostsRecord(); return r.Owner == host.Key() })
	want := []multiaddr.Multiaddr{addressOf(visitor.at), lease.Downloading}
	if !slices.EqualFunc(r.Addresses, want, multiaddr.Multiaddr.Equal) || r.Presence != lanternway.Unknown {
		t.Errorf("the record has %v, and is shown as %q", r.Addresses, r.Presence)
	}
	if time.Until(r.Expires) > swarms.Interval {
		t.Errorf("the record lasts until %v", r.Expires)
	}

	// The tracker's own record, which is the briefer, must not cut the member's time short.
	members, _ := newBridge(t.Context(), host, nil, swarms.New(0)).lookUp(key)
	if left := members.Left[membersClient]; left < swarms.Interval {
		t.Errorf("the member is given out for %v", left)
	}

	visitor.event = "stopped"
	visitor.byHTTP(t, hash)
	eventually(t, "the visitor is withdrawn", func() bool { return hostsRecord().Owner == lanternway.PeerKey{} })
}

func TestASleepOfTheMachineCountsTowardsAVisitorsLife(t *testing.T) {
	for slept, want := range map[time.Duration]int{time.Minute: 1, swarms.Lifetime + time.Minute: 0, 1000 * time.Hour: 0} {
		tr := unserved(t, &stub{network: lanternway.NewNetwork("club")})
		a := swarms.Announce{From: netip.MustParseAddrPort("93.184.216.7:6881"), IsSeed: true}
		check(t, tr.table.Announce(&a, new(swarms.Answer)))
		tr.bridge.swept = tr.bridge.swept.Add(-slept)
		tr.bridge.endRound()
		if counts, _ := tr.table.Scrape(a.Hash, false); counts.Seeds != want {
			t.Errorf("after %v there are %d seeds", slept, counts.Seeds)
		}
	}
}
