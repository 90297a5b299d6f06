// Package driver runs the protocol core against a real socket, disk and clock.
//
// The core is behind one lock. Whoever has something for it, be that the
// socket's reader, the timer, the disk's writer or a caller, takes the lock,
// hands it over, and carries out what the core wants before letting go. So a
// request is answered on the goroutine that read it, and an idle node sleeps
// until the core's next deadline. Lookups go through a queue (queue.go), and a
// busy node moves its cryptography and system calls off the lock (spread.go).
// A very busy one also starts further cores (shards.go).
package driver

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/intro"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/host/alarm"
	"github.com/lanternway/lanternway/internal/host/mdns"
	"github.com/lanternway/lanternway/internal/host/portmap"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/version"
	"github.com/lanternway/lanternway/internal/wire"
)

// Config is what a Driver starts with.
type Config struct {
	Rules     network.Rules
	Identity  files.Identity
	Newborn   bool
	Light     bool
	Bootstrap []files.Contact
	Founders  []identity.Key
	Members   int
	Counted   time.Time
	Inviter   identity.Key
	// Socket and Disk are the Driver's to close, if Start succeeds.
	Socket Socket
	Disk   Disk
	// SharesLink is as in dht.Config.
	SharesLink func(own, public netip.Addr) bool
	// Saved, if set, reads what Disk holds.
	Saved func(keep func(dht.Entry)) error
	// Settled, if set, takes the place of Saved and of joining. It is for benchmarks.
	Settled     *dht.Surroundings
	ClockOffset time.Duration
	UploadCap   int
	Home        Home
	Logger      *slog.Logger
	// Met, if set, is called once the peer has met any other.
	Met func()
	// OnSaved is as in dht.Config.
	OnSaved func(record.Record, []record.Receipt)
	// StoreSize is the quota if Disk can keep records out of memory, or 0 for dht.DefaultStoreSize.
	StoreSize int
	// Resident is as in dht.Config, or 0 for dht.DefaultResident.
	Resident int
	// QuietAlarm has deadlines kept by alarm.Quiet, which saves an idle process an eighth of its time. It is off for
	// tests on virtual time, and for a benchmark whose process never sleeps, where it costs as much.
	// See journal/waking.md.
	QuietAlarm bool
	// ListenShard, if set, opens a socket like Socket at any port, and so lets the node have shards.
	ListenShard func() (Socket, error)

	isShard bool
}

// A Socket is a udp.Socket, or a benchmark's that delays and loses datagrams.
type Socket interface {
	Addr() netip.AddrPort
	Local() []netip.AddrPort
	Serve(receive func(from netip.AddrPort, datagram []byte))
	Send(datagrams []dht.Datagram) (failed int)
	Close() error
}

// A Driver is a running peer. It is safe for concurrent use.
type Driver struct {
	socket Socket
	disk   Disk
	alarm  alarm.Alarm
	offset time.Duration
	home   Home
	logger logbook

	written chan struct{} // signals that the backlog has grown
	met     func()        // is Config.Met, until that has been called
	unsent  atomic.Uint64
	cancel  context.CancelFunc
	workers sync.WaitGroup
	close   func() error
	// ended is closed once the core has stopped, and has given each call its result.
	ended   chan struct{}
	inputs  chan input
	sending sync.Mutex
	spread  spread
	shards  shards
	// room is how many more lookups the core would take, and queued how many are on their way to it.
	room, queued atomic.Int64

	mu        sync.Mutex
	core      *dht.Peer
	out       dht.Output
	deadline  time.Time // that the alarm is set for
	calls     map[dht.Call]chan dht.Result
	watches   map[dht.Call]func(dht.Result)
	backlog   []dht.Entry      // not yet durable, the oldest first
	pressing  bool             // the backlog must not wait for more
	reads     chan queuedRead  // nil until there is one
	machine   []netip.AddrPort // its own addresses
	former    []netip.AddrPort // those that it or its router has had
	mapping   portmap.Mapping
	stopped   bool
	dropped   uint32 // by the socket, as the core last heard
	bootstrap bootstrap
	// listeners are told of introductions.
	listeners map[chan intro.Arrival]bool
	// progressed is when the disk last ended a write, well or badly, or had none to make. stepped is when the core last ran.
	progressed, stepped time.Time
}

// Start restores a peer and sets it running.
func Start(cfg Config) (_ *Driver, err error) {
	d := &Driver{
		socket: cfg.Socket, disk: cfg.Disk, offset: cfg.ClockOffset, met: cfg.Met,
		home: cfg.Home, machine: cfg.Socket.Local(),
		written: make(chan struct{}, 1), calls: map[dht.Call]chan dht.Result{}, watches: map[dht.Call]func(dht.Result){},
		listeners: map[chan intro.Arrival]bool{}, ended: make(chan struct{}), inputs: make(chan input, maxInputs),
	}
	d.shards.config, d.shards.network, d.shards.capped = cfg, cfg.Rules.ID(), cfg.UploadCap != 0
	d.shards.config.Saved = nil
	d.bootstrap.resolved = map[files.Contact][]wire.Contact{}
	d.bootstrap.set(cfg.Bootstrap)
	core := dht.Config{
		Rules: cfg.Rules, Self: cfg.Identity.ID(), Stamp: cfg.Identity.Stamp, Keys: identity.NewKeyring(cfg.Identity.Secret),
		Bootstrap: d.bootstrap.literal, Founders: cfg.Founders, Members: cfg.Members, Counted: cfg.Counted,
		Inviter: cfg.Inviter, Local: d.local(d.machine), UploadCap: cfg.UploadCap, Out: &d.out,
		Newborn: cfg.Newborn, Light: cfg.Light, OnSaved: cfg.OnSaved, SharesLink: d.throughRouter(cfg.SharesLink),
		Unused: cfg.Identity.Unused,
	}
	core.Shard, core.Release, core.Named = cfg.isShard, version.String(), d.bootstrap.namedKeys()
	if _, ok := cfg.Disk.(vault); ok {
		core.Quota, core.Resident = cmp.Or(cfg.StoreSize, dht.DefaultStoreSize), cmp.Or(cfg.Resident, dht.DefaultResident)
	}
	rand.Read(core.Seed[:])
	if cfg.Settled != nil {
		d.core = dht.NewSettled(d.Now(), core, *cfg.Settled)
	} else if d.core, err = restore(d.Now(), core, cfg.Saved); err != nil {
		return nil, err
	}

	ctx, cancel := context.WithCancel(context.Background())
	d.cancel, d.close = cancel, sync.OnceValue(d.shutDown)
	d.alarm, d.logger = alarm.Portable(), newLogbook(cfg.Logger)
	if cfg.QuietAlarm {
		d.alarm = alarm.Quiet()
	}
	d.wake()
	d.workers.Go(func() { d.alarm.Serve(d.wake) })
	d.workers.Go(func() { d.socket.Serve(d.receive) })
	d.workers.Go(func() { d.write(ctx) })
	d.workers.Go(func() { d.work(ctx) })
	lan := mdns.Config{Network: cfg.Rules.ID(), Key: core.Self.Key, Listen: d.socket.Addr(), Found: d.meet}
	d.workers.Go(func() { d.watch(ctx, lan) })
	d.bootstrap.resolve = sync.OnceFunc(func() { d.workers.Go(func() { d.resolve(ctx) }) })
	if len(core.Named) > 0 {
		d.bootstrap.resolve()
	}
	return d, nil
}

// Now returns the time by the peer's clock.
func (d *Driver) Now() time.Time { return time.Now().Add(d.offset) }

// SetUploadCap replaces Config.UploadCap.
func (d *Driver) SetUploadCap(limit int) {
	d.step(func(time.Time) { d.core.SetUploadCap(limit) })
	d.shards.setCapped(limit != 0)
}

// Inspect calls read, which must be quick and cause no output, with the core.
func (d *Driver) Inspect(read func(p *dht.Peer, now time.Time)) {
	d.mu.Lock()
	defer d.unlockOrDie()
	read(d.core, d.Now())
}

// Unsent counts the datagrams that the system would not take.
func (d *Driver) Unsent() uint64 { return d.unsent.Load() }

// Close stops the peer, writes what it has left, and closes its socket and disk. If the disk is stuck, it returns an
// error and leaves the last writes and the closing to go on. All that has been confirmed is durable either way.
func (d *Driver) Close() error { return d.close() }

func (d *Driver) shutDown() error {
	d.step(func(now time.Time) {
		d.core.Stop(now)
		d.stopped = true
	})
	close(d.ended)
	defer d.logger.close()
	d.alarm.Close()
	d.cancel()
	err := d.socket.Close()
	closed := make(chan error, 1)
	go func() {
		d.workers.Wait()
		closed <- errors.Join(d.flush(), d.disk.Close())
	}()
	select {
	case diskErr := <-closed:
		return errors.Join(err, diskErr)
	case <-time.After(closeWait):
		return errors.Join(err, errStuck)
	}
}

// An arrival is a datagram, with what the socket says of it.
type arrival struct {
	from     netip.AddrPort
	datagram []byte
	// These are zero if it does not say.
	arrived time.Time
	at      netip.Addr
	dropped uint32
}

func (d *Driver) receive(from netip.AddrPort, datagram []byte) {
	a := arrival{from: from, datagram: datagram}
	if s, ok := d.socket.(interface{ Arrived() time.Time }); ok {
		a.arrived = s.Arrived()
	}
	if s, ok := d.socket.(interface{ ArrivedAt() netip.Addr }); ok {
		a.at = s.ArrivedAt()
	}
	if s, ok := d.socket.(interface{ Dropped() uint32 }); ok {
		a.dropped = s.Dropped()
	}
	if d.spread.on.Load() {
		d.queueArrival(a)
	} else {
		d.step(func(now time.Time) { d.admit(now, a) })
	}
}

// admit gives the core a datagram.
func (d *Driver) admit(now time.Time, a arrival) {
	if int32(a.dropped-d.dropped) > 0 {
		d.dropped = a.dropped
		d.core.Overflowed()
	}
	d.core.ArrivingAt(a.at)
	if a.arrived.IsZero() {
		d.core.Receive(now, a.from, a.datagram)
	} else {
		// This includes the wait for the lock. If the clock is set meanwhile, a few datagrams seem late.
		d.core.ReceiveLate(now, max(now.Sub(a.arrived)-d.offset, 0), a.from, a.datagram)
	}
}

func (d *Driver) wake() {
	d.step(func(now time.Time) {
		d.deadline = time.Time{}
		d.core.Wake(now)
	})
}

// step is the only way in to the core. It reports false once that has stopped.
func (d *Driver) step(input func(now time.Time)) bool {
	d.mu.Lock()
	defer d.unlockOrDie()
	if d.stopped {
		return false
	}
	now := d.Now()
	input(now)
	d.queueWrites(now)
	d.queueReads()
	for _, flood := range d.out.Floods {
		if s, ok := d.socket.(interface{ Thin(dht.Flood) }); ok {
			s.Thin(flood)
		}
	}
	d.dispatch()
	d.room.Store(int64(d.core.Room()))
	for _, r := range d.out.Results {
		d.deliver(r)
	}
	d.tellListeners()
	for _, n := range d.out.Notices {
		d.logger.add(n)
	}
	d.out.Reset()
	d.reviewSpread(now)

	if deadline := d.core.Deadline(); !deadline.Equal(d.deadline) {
		d.deadline = deadline
		d.alarm.Set(deadline.Sub(d.Now()))
	}
	return true
}
