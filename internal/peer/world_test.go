package peer

import (
	"cmp"
	"container/heap"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A world runs a few peers with real cryptography in virtual time. The lab's
// simulator does crowds; this is for tests that need to touch single packets
// and single writes.
type world struct {
	*testing.T
	rules  network.Rules
	rand   *rand.ChaCha8
	now    time.Time
	events events
	nodes  []*node
	// tap sees every datagram, and drops it by returning false.
	tap func(from *node, d Datagram) bool
}

type node struct {
	*Peer
	w       *world
	secret  identity.Secret
	contact wire.Contact
	offset  time.Duration
	// also is its address in the other IP version, if it has one.
	also netip.AddrPort
	// lets, if set, says from where datagrams get through to it.
	lets func(from netip.AddrPort) bool
	// adjust, if set, changes the Config at each start.
	adjust  func(*Config)
	output  Output
	wake    time.Time
	results map[Call][]Result
	paused  bool
	// sentTo, if set, collects the addresses that it has sent to.
	sentTo map[netip.AddrPort]bool

	saved    map[Entry]string // by an entry without its value
	unsynced []Entry
	full     bool
}

const (
	oneWay   = 20 * time.Millisecond
	syncTime = 5 * time.Millisecond
)

// newWorld returns n peers that have had a minute to find each other.
func newWorld(t *testing.T, n int) *world {
	w := &world{
		T: t, rand: rand.NewChaCha8([32]byte{byte(n)}), now: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC),
		rules: network.Rules{Name: "test", MaxLifetime: 48 * time.Hour, Private: true, Puzzle: identity.Puzzle{MemoryKiB: 8, Difficulty: 1}},
	}
	for range n {
		w.add().start()
		w.run(50 * time.Millisecond)
	}
	w.run(time.Minute)
	return w
}

// add mints a node, without starting it.
func (w *world) add() *node {
	n := &node{w: w, saved: map[Entry]string{}}
	for valid := false; !valid; {
		_, _ = w.rand.Read(n.secret[:])
		n.contact.ID, valid = w.rules.Puzzle.Try(n.secret.Key())
	}
	i := len(w.nodes)
	n.contact.Addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(i >> 8), byte(i), 1}), 7500)
	w.nodes = append(w.nodes, n)
	return n
}

func (n *node) start() *node { return n.startWith(n.w.nodes[0].contact) }

func (n *node) startWith(bootstrap ...wire.Contact) *node {
	cfg := Config{Rules: n.w.rules, Self: n.contact.ID, Keys: identity.NewKeyring(n.secret), Bootstrap: bootstrap, Local: []netip.AddrPort{n.contact.Addr}, Out: &n.output}
	_, _ = n.w.rand.Read(cfg.Seed[:])
	if n.also.IsValid() {
		cfg.Local = append(cfg.Local, n.also)
	}
	if n.adjust != nil {
		n.adjust(&cfg)
	}
	var entries []Entry
	for e, value := range n.saved {
		entries = append(entries, Entry{e.Shelf, e.Key, value})
	}
	var err error
	if n.Peer, err = New(n.clock(), cfg, slices.Values(sorted(entries))); err != nil {
		n.w.Fatal(err)
	}
	n.results, n.wake = map[Call][]Result{}, time.Time{}
	n.drain()
	return n
}

// kill cuts the power.
func (n *node) kill() { n.Peer, n.unsynced = nil, nil }

// resume ends a pause.
func (n *node) resume() {
	n.paused, n.wake = false, time.Time{}
	n.sync()
	n.drain()
}

func (n *node) backup() map[Entry]string { return maps.Clone(n.saved) }

func (n *node) clock() time.Time { return n.w.now.Add(n.offset) }

// later runs f after d, if the node is still in the same life.
func (n *node) later(d time.Duration, f func()) {
	life := n.Peer
	n.w.after(d, func() {
		if n.Peer == life && !n.paused {
			f()
			n.drain()
		}
	})
}

// addressFor returns n's address in the IP version of to, which is invalid if it has none.
func (n *node) addressFor(to netip.AddrPort) netip.AddrPort {
	if wire.IPOf(to) == wire.IPOf(n.contact.Addr) {
		return n.contact.Addr
	}
	return n.also
}

func (n *node) drain() {
	for _, d := range n.output.Datagrams {
		if n.sentTo != nil {
			n.sentTo[d.To] = true
		}
		if d.Data = slices.Clone(d.Data); n.w.tap == nil || n.w.tap(n, d) {
			from := n.addressFor(d.To)
			if d.Aside {
				from = netip.AddrPortFrom(from.Addr(), uint16(32768+n.w.events.count%32768))
			}
			n.w.deliver(from, d.To, d.Data)
		}
	}
	if len(n.unsynced) == 0 && len(n.output.Writes) > 0 {
		n.later(syncTime, n.sync)
	}
	n.unsynced = append(n.unsynced, n.output.Writes...)
	for _, r := range n.output.Results {
		n.results[r.Call] = append(n.results[r.Call], r)
	}
	for _, notice := range n.output.Notices {
		n.w.Log(n.w.now.Format(time.StampMilli), n.contact.Addr, notice.Message, notice.Details)
	}
	n.output.Reset()
	if at := n.Deadline(); n.wake.IsZero() || at.Before(n.wake) {
		n.wake = at
		n.later(at.Sub(n.clock()), func() {
			if n.wake.Equal(at) {
				n.wake = time.Time{}
				n.Wake(n.clock())
			}
		})
	}
}

func (n *node) sync() {
	if n.full {
		n.DiskFailed(n.clock(), errors.New("no space left on device"))
		n.later(time.Second, n.sync)
		return
	}
	for _, e := range n.unsynced {
		if n.saved[Entry{Shelf: e.Shelf, Key: e.Key}] = e.Value; e.Value == "" {
			delete(n.saved, e)
		}
	}
	count := len(n.unsynced)
	n.unsynced = nil
	n.Synced(n.clock(), count)
}

// await runs the world until the call has its last result.
func (n *node) await(c Call) Result {
	n.w.Helper()
	n.drain()
	for start := n.w.now; !n.w.now.After(start.Add(PublishTime)); n.w.step() {
		if rs := n.results[c]; len(rs) > 0 && !rs[len(rs)-1].Early {
			return rs[len(rs)-1]
		}
	}
	n.w.Fatal("a call outlived its deadline")
	return Result{}
}

func (n *node) find(key record.Key) Result { return n.await(n.Lookup(n.clock(), Query{Key: key})) }

// save publishes in, which must succeed, and lets it reach every holder.
func (n *node) save(in Intent) record.Record {
	n.w.Helper()
	r := n.await(n.Publish(n.clock(), in))
	if r.Err != nil {
		n.w.Fatalf("publish: %v", r.Err)
	}
	n.w.run(time.Second)
	return r.Records[0]
}

// expect fails the test unless a lookup gives exactly these records.
func (n *node) expect(key record.Key, want ...record.Record) {
	n.w.Helper()
	r := n.find(key)
	if len(want) == 0 && !errors.Is(r.Err, ErrNotFound) || !slices.Equal(r.Records, want) {
		n.w.Fatalf("lookup gave %d records and error %v, want %d particular records", len(r.Records), r.Err, len(want))
	}
}

func (w *world) deliver(from, to netip.AddrPort, datagram []byte) {
	w.after(oneWay, func() {
		for _, n := range w.nodes {
			if n.addressFor(to) == to && from.IsValid() && n.Peer != nil && !n.paused && (n.lets == nil || n.lets(from)) {
				n.Receive(n.clock(), from, datagram)
				n.drain()
			}
		}
	})
}

// cut drops the datagrams between the nodes that apart says are.
func (w *world) cut(apart func(a, b *node) bool) {
	w.tap = func(from *node, d Datagram) bool {
		i := slices.IndexFunc(w.nodes, func(n *node) bool { return n.contact.Addr == d.To })
		return i < 0 || !apart(from, w.nodes[i]) && !apart(w.nodes[i], from)
	}
}

// rewrite has edit change the replies of the liars before they are sent. Only the
// one who asked can open a box, so it takes both keys.
func (w *world) rewrite(liars []*node, edit func(to *node, reply *wire.Packet)) {
	codecs := map[*node]wire.Codec{}
	for _, n := range w.nodes {
		codecs[n] = wire.NewCodec(w.rules.ID(), identity.NewKeyring(n.secret))
	}
	w.tap = func(from *node, d Datagram) bool {
		i := slices.IndexFunc(w.nodes, func(n *node) bool { return n.contact.Addr == d.To })
		theirs, ours := codecs[from], codecs[w.nodes[max(i, 0)]]
		h, _ := ours.Peek(d.Data)
		if i < 0 || !h.Reply || h.Busy || !slices.Contains(liars, from) {
			return true
		}
		h.Sender = from.contact.Key
		reply, err := ours.Open(h, d.Data)
		if err != nil {
			w.Fatal(err)
		}
		edit(w.nodes[i], reply)
		if lie, err := theirs.Seal(nil, reply, w.nodes[i].contact.Key); err == nil {
			w.deliver(from.contact.Addr, d.To, lie)
		}
		return false
	}
}

// holders returns the running nodes that hold key.
func (w *world) holders(key record.Key) (holders []*node) {
	for _, n := range w.nodes {
		if n.Peer != nil && n.Holds(key) {
			holders = append(holders, n)
		}
	}
	return holders
}

// farthest returns the nodes in order of distance from key, the farthest first.
func (w *world) farthest(key record.Key) []*node {
	point := key.Point(w.rules.ID(), 0)
	return slices.SortedFunc(slices.Values(w.nodes), func(a, b *node) int { return point.Compare(b.contact.Position, a.contact.Position) })
}

func (w *world) closest(key record.Key) []*node {
	nodes := w.farthest(key)
	slices.Reverse(nodes)
	return nodes
}

// has reports whether n holds exactly r.
func (n *node) has(r record.Record) bool { return n.keeper.Has(r, r.Key().Point(n.network, 0)) }

func content(i int) record.Key {
	return record.ProvidersOf(binary.BigEndian.AppendUint64(nil, uint64(i)))
}

func provide(i int) Intent { return Intent{Key: content(i), Lifetime: time.Hour} }

func (w *world) after(d time.Duration, f func()) {
	w.events.count++
	heap.Push(&w.events, event{w.now.Add(max(d, 0)), w.events.count, f})
}

func (w *world) step() {
	e := heap.Pop(&w.events).(event)
	w.now = e.at
	e.run()
}

func (w *world) run(d time.Duration) {
	over := false
	for w.after(d, func() { over = true }); !over; {
		w.step()
	}
}

type event struct {
	at    time.Time
	order int
	run   func()
}

type events struct {
	heap  []event
	count int
}

func (q *events) Len() int      { return len(q.heap) }
func (q *events) Swap(i, j int) { q.heap[i], q.heap[j] = q.heap[j], q.heap[i] }
func (q *events) Push(x any)    { q.heap = append(q.heap, x.(event)) }

func (q *events) Less(i, j int) bool {
	a, b := q.heap[i], q.heap[j]
	return a.at.Before(b.at) || a.at.Equal(b.at) && a.order < b.order
}

func (q *events) Pop() any {
	e := q.heap[len(q.heap)-1]
	q.heap = q.heap[:len(q.heap)-1]
	return e
}

// sorted keeps the order of a map out of a test, so that it can be replayed.
func sorted(entries []Entry) []Entry {
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Key, b.Key) })
	return entries
}

// ip4 returns the start of a multiaddr.
func ip4(ip netip.Addr) []byte { return append([]byte{0x04}, ip.AsSlice()...) }

// multiaddr returns the first address that n would publish now, if it were given none.
func (n *node) multiaddr() []byte {
	return Intent{}.Draft(n.now, n.self.Key, n.standing.addresses(), record.Record{}).Addresses[0]
}
