package main

import (
	"cmp"
	"context"
	"iter"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/driver"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/host/store"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/peers/report"
)

// rules are those of a network on the open internet, but that loopback is allowed
// and every key is valid. Checking a key costs the same at any difficulty.
var rules = func() network.Rules {
	n := lanternway.NewNetwork("bench")
	return network.Rules{
		Name: n.Name, Puzzle: identity.Puzzle{MemoryKiB: n.Puzzle.MemoryKiB},
		MaxLifetime: n.MaxLifetime, SubnetLimit: n.SubnetLimit, Private: true,
	}
}()

var networkID = rules.ID()

var lanternwaySpace = space{
	node: func(s seed) uint64 {
		id, _ := rules.Puzzle.Try(identity.Secret(s).Key())
		return uint64(id.Position)
	},
	key: func(s seed) uint64 { return uint64(recordKey(s).Point(networkID, 0)) },
}

func recordKey(s seed) record.Key { return record.ProvidersOf(s[:]) }

// lanterns is a network of Lanternway nodes: the daemon's core, driver and store.
type lanterns struct {
	*world
	contacts []wire.Contact
	chains   []membership.Chain
	members  []wire.Announcement // in order of position
	drivers  []*driver.Driver    // nil for Sybils
	liars    []*sybil            // nil for the honest

	exchanges atomic.Int64
	calls     traffic

	mu sync.Mutex
	// shown and saved are the results that have yet to be audited.
	shown map[shownRecord]bool
	saved []dht.Result
}

func startLanterns(w *world) dhtNetwork {
	l := &lanterns{world: w, drivers: make([]*driver.Driver, w.n), liars: make([]*sybil, w.n), shown: map[shownRecord]bool{}}
	for i, s := range w.seeds {
		id := identity.ID{Key: identity.Secret(s).Key(), Position: keyspace.Point(w.pos[i])}
		l.contacts = append(l.contacts, wire.Contact{ID: id, Addr: nodeAddr(i)})
	}
	l.announce()
	for _, i := range w.sybils {
		l.liars[i] = startSybil(l, i)
	}
	dir, err := os.MkdirTemp("", "lanternway-bench")
	check(err)
	// Everything is opened beforehand, or the first nodes would take the last for dead.
	sockets, disks := make([]socket, w.n), make([]driver.Disk, w.n)
	parallel(w.honest, func(i int) { sockets[i], disks[i] = l.listen(i), openStore(filepath.Join(dir, strconv.Itoa(i))) })
	parallel(w.honest, func(i int) { l.startNode(i, sockets[i], disks[i]) })
	return l
}

func openStore(dir string) driver.Disk {
	check(files.MakeFolder(dir))
	disk, err := store.Open(dir)
	check(err)
	return disk
}

func (l *lanterns) startNode(i int, s socket, disk driver.Disk) {
	var err error
	l.drivers[i], err = driver.Start(driver.Config{
		Rules: rules, Identity: files.Identity{Secret: identity.Secret(l.seeds[i]), Position: l.contacts[i].Position},
		Socket: s, Disk: disk, Settled: l.surroundings(i),
		UploadCap: lanternway.DefaultUploadCap, Logger: slog.New(slog.DiscardHandler),
	})
	check(err)
}

// announce signs every node's announcement: those of the dead and of the Sybils too.
func (l *lanterns) announce() {
	now := time.Now()
	for i, c := range l.contacts {
		keys := identity.NewKeyring(identity.Secret(l.seeds[i]))
		l.chains = append(l.chains, membership.NewChain(networkID, keys, c.ID, [2]netip.AddrPort{c.Addr}, membership.EpochAt(c.Position, now)))
		a, _ := l.chains[i].At(now)
		l.members = append(l.members, a)
	}
	slices.SortFunc(l.members, func(a, b wire.Announcement) int { return cmp.Compare(a.Position, b.Position) })
}

// surroundings give a node the lists that gossip would have. Unlike the other
// systems' tables, they also have the peers that it is blocked from.
func (l *lanterns) surroundings(self int) *dht.Surroundings {
	position, shape := l.contacts[self].Position, membership.ShapeFor(float64(l.n))
	var zone, column []wire.Announcement
	for _, a := range l.members {
		if position.Depth(a.Position) >= shape.ZoneBits {
			zone = append(zone, a)
		}
		if shape.ZoneBits > 0 && membership.SameColumn(position, a.Position, shape.ColumnBits) {
			column = append(column, a)
		}
	}
	return &dht.Surroundings{
		Address: nodeAddr(self), Chain: &l.chains[self],
		Size: float64(l.n), Zone: membership.NewRoster(zone), Column: membership.NewRoster(column),
		RoundTrip: func(c wire.Contact) (time.Duration, bool) {
			other := l.nodeOf(c.Key)
			return 2 * l.oneWay[self*l.n+other], !l.blocked(self, other)
		},
		Records: func(_, _ keyspace.Point) iter.Seq2[keyspace.Point, record.Record] {
			return func(func(keyspace.Point, record.Record) bool) {}
		},
	}
}

func (l *lanterns) nodeOf(key identity.Key) int {
	return slices.IndexFunc(l.contacts, func(c wire.Contact) bool { return c.Key == key })
}

func (l *lanterns) publish(ctx context.Context, node int, key seed) error {
	result := l.drivers[node].Publish(ctx, dht.Intent{Key: recordKey(key), Lifetime: lanternway.DefaultLifetime, Renew: true})
	if result.Err == nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.saved = append(l.saved, result)
	}
	return result.Err
}

// lookup reads every page, since the other systems return every provider.
func (l *lanterns) lookup(ctx context.Context, node int, key seed, saw func(int)) (providers []int, _ error) {
	for q := (dht.Query{Key: recordKey(key), Early: true}); ; {
		page := l.drivers[node].Lookup(ctx, q, func(r record.Record) { saw(l.show(q.Key, r)) })
		for _, r := range page.Records {
			providers = append(providers, l.show(q.Key, r))
			saw(providers[len(providers)-1])
		}
		if q.From = page.Next; q.From.After == 0 {
			return providers, page.Err
		}
	}
}

func (l *lanterns) holds(node int, key seed, provider int) (held bool) {
	under := recordKey(key)
	l.drivers[node].Inspect(func(p *dht.Peer, _ time.Time) {
		held = p.HoldsFrom(under, l.contacts[provider].Key)
	})
	return held
}

// chill has a node forget every shared key and puzzle verdict, even those of the
// members that it lists. Those whom it asks forgot it when the phase began.
func (l *lanterns) chill(node int) (after func()) {
	l.drivers[node].Inspect(func(p *dht.Peer, _ time.Time) { p.Estrange(l.newKeyring(node)) })
	return func() {}
}

func (l *lanterns) estrangeAll() {
	for _, i := range l.honest {
		l.chill(i)
	}
	for _, i := range l.sybils {
		l.liars[i].estrange()
	}
}

// counters returns the costs that only Lanternway has a count of.
func (l *lanterns) counters() report.Cost {
	c := report.Cost{Exchanges: float64(l.exchanges.Load()), CallPackets: float64(l.calls.packets.Load()), CallKB: float64(l.calls.bytes.Load()) / 1e3}
	for _, i := range l.honest {
		l.drivers[i].Inspect(func(p *dht.Peer, _ time.Time) { c.Puzzles += float64(p.Counters().PuzzleChecks) })
	}
	return c
}

// A keyring counts the peers that it meets for the first time, each of which costs
// a key exchange. The count shows how cold the operations really were.
type keyring struct {
	identity.Keyring
	met       map[identity.Key]bool
	exchanges *atomic.Int64
}

func (l *lanterns) newKeyring(node int) identity.Keyring {
	return keyring{identity.NewKeyring(identity.Secret(l.seeds[node])), map[identity.Key]bool{}, &l.exchanges}
}

func (k keyring) Seal(dst, message, header []byte, to identity.Key) ([]byte, error) {
	k.meet(to)
	return k.Keyring.Seal(dst, message, header, to)
}

func (k keyring) Open(dst, box, header []byte, from identity.Key) ([]byte, error) {
	k.meet(from)
	return k.Keyring.Open(dst, box, header, from)
}

func (k keyring) meet(peer identity.Key) {
	if !k.met[peer] {
		k.met[peer] = true
		k.exchanges.Add(1)
	}
}

func (l *lanterns) listen(node int) socket {
	return socket{l.fabric.listen(node), nodeAddr(node), &l.calls}
}

// A socket puts a driver on the fabric.
type socket struct {
	net.PacketConn
	addr netip.AddrPort
	// calls is what is sent for lookups and publishes, and not for upkeep.
	calls *traffic
}

type traffic struct{ packets, bytes atomic.Int64 }

func (s socket) Addr() netip.AddrPort    { return s.addr }
func (s socket) Local() []netip.AddrPort { return []netip.AddrPort{s.addr} }

func (s socket) Serve(receive func(from netip.AddrPort, datagram []byte)) {
	for buf := make([]byte, wire.MaxDatagram+1); ; {
		n, from, err := s.ReadFrom(buf)
		if err != nil {
			return
		}
		receive(from.(*net.UDPAddr).AddrPort(), buf[:n])
	}
}

func (s socket) Send(datagrams []dht.Datagram) (failed int) {
	for _, d := range datagrams {
		if _, err := s.WriteTo(d.Data, net.UDPAddrFromAddrPort(d.To)); err != nil {
			failed++
		} else if d.Purpose == wire.ForLookup || d.Purpose == wire.ForPublish {
			s.calls.packets.Add(1)
			s.calls.bytes.Add(int64(len(d.Data)))
		}
	}
	return failed
}
