package driver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/host/store"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

// A lan joins sockets in memory, so that drivers can run in virtual time.
type lan struct{ sockets sync.Map }

type socket struct {
	lan   *lan
	addr  netip.AddrPort
	inbox chan dht.Datagram // with the sender in To
	done  chan struct{}
	// behindNAT admits only those in sentTo.
	behindNAT bool
	sentTo    sync.Map
}

func (l *lan) listen(addr string, behindNAT bool) *socket {
	s := &socket{lan: l, addr: netip.MustParseAddrPort(addr), inbox: make(chan dht.Datagram, 1000), done: make(chan struct{}), behindNAT: behindNAT}
	l.sockets.Store(s.addr, s)
	return s
}

func (s *socket) Addr() netip.AddrPort    { return s.addr }
func (s *socket) Local() []netip.AddrPort { return []netip.AddrPort{s.addr} }

func (s *socket) Close() error {
	s.lan.sockets.Delete(s.addr)
	close(s.done)
	return nil
}

func (s *socket) Serve(receive func(netip.AddrPort, []byte)) {
	for {
		select {
		case d := <-s.inbox:
			if _, known := s.sentTo.Load(d.To); known || !s.behindNAT {
				time.Sleep(time.Millisecond)
				receive(d.To, d.Data)
			}
		case <-s.done:
			return
		}
	}
}

func (s *socket) Send(datagrams []dht.Datagram) int {
	for _, d := range datagrams {
		from := s.addr
		if s.sentTo.Store(d.To, true); d.Aside {
			from = netip.AddrPortFrom(from.Addr(), 40000)
		}
		if to, ok := s.lan.sockets.Load(d.To); ok {
			select {
			case to.(*socket).inbox <- dht.Datagram{To: from, Data: slices.Clone(d.Data)}:
			default:
			}
		}
	}
	return 0
}

// A gatedDisk keeps nothing, and stalls while its gate is set.
type gatedDisk struct{ gate atomic.Pointer[chan struct{}] }

func (d *gatedDisk) Write([]dht.Entry) error {
	if gate := d.gate.Load(); gate != nil {
		<-*gate
	}
	return nil
}

func (*gatedDisk) Tidy() error  { return nil }
func (*gatedDisk) Close() error { return nil }

func identityOf(i byte) files.Identity { return files.Identity{Secret: identity.Secret{i}} }

func start(t *testing.T, cfg Config) *Driver {
	t.Helper()
	cfg.Rules, cfg.Logger = network.Rules{MaxLifetime: time.Hour, Private: true}, cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	cfg.Identity.Position = func() identity.ID { id, _ := cfg.Rules.Puzzle.Try(cfg.Identity.Secret.Key()); return id }().Position
	d, err := Start(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { d.Close() })
	return d
}

func status(d *Driver) (s dht.Status) {
	d.Inspect(func(p *dht.Peer, now time.Time) { s = p.Status(now) })
	return s
}

func offers(names ...string) (intents []dht.Intent) {
	for _, name := range names {
		intents = append(intents, dht.Intent{Key: record.ProvidersOf([]byte(name)), Lifetime: time.Hour, Renew: true})
	}
	return intents
}

func TestAStalledDiskEndsCallsAndIsReportedUntilItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, gate := new(gatedDisk), make(chan struct{})
		d := start(t, Config{Identity: identityOf(1), Socket: new(lan).listen("10.0.0.1:7500", false), Disk: disk})
		disk.gate.Store(&gate)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		if err := d.Entrust(ctx, offers("a")); !errors.Is(err, dht.ErrDisk) || status(d).DiskErr == nil {
			t.Errorf("the call ended with %v, and the status has %v", err, status(d).DiskErr)
		}
		close(gate)
		time.Sleep(time.Second)
		if err := d.Entrust(t.Context(), offers("b")); err != nil || status(d).DiskErr != nil {
			t.Errorf("afterwards a call ends with %v, and the status has %v", err, status(d).DiskErr)
		}
	})
}

func TestAStuckDiskDoesNotHoldUpClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, gate := new(gatedDisk), make(chan struct{})
		disk.gate.Store(&gate)
		d := start(t, Config{Identity: identityOf(1), Socket: new(lan).listen("10.0.0.1:7500", false), Disk: disk})
		time.AfterFunc(time.Hour, func() { close(gate) })
		began := time.Now()
		if err := d.Close(); err == nil || time.Since(began) > time.Minute {
			t.Errorf("it ends after %v with %v", time.Since(began), err)
		}
		<-gate
	})
}

func TestADamagedLogIsWrittenAnewFromMemory(t *testing.T) {
	for name, after := range map[string]func(*Driver){
		"when it is compacted": func(d *Driver) {
			d.step(func(time.Time) {
				d.out.Writes = append(d.out.Writes, dht.Entry{Shelf: 200, Key: "padding", Value: strings.Repeat("x", 1<<20)})
			})
		},
		"within the hour":     func(*Driver) { time.Sleep(checkPeriod) },
		"when the node stops": nil,
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				open := func(dir string) *Driver {
					disk, err := store.Open(dir)
					if err != nil {
						t.Fatal(err)
					}
					return start(t, Config{Identity: identityOf(1), Socket: new(lan).listen("10.0.0.1:7500", false), Disk: disk, Saved: disk.Read})
				}
				d, path := open(dir), filepath.Join(dir, store.Name)
				first := d.Entrust(t.Context(), offers("a", "b"))
				synctest.Wait()
				log, err := os.OpenFile(path, os.O_WRONLY, 0)
				if err != nil {
					t.Fatal(err)
				}
				log.WriteAt([]byte("rot"), 4096+10)
				log.Close()
				if after != nil {
					after(d)
					time.Sleep(time.Second)
				}
				if err := errors.Join(first, d.Entrust(t.Context(), offers("c"))); err != nil {
					t.Fatal(err)
				}
				if after == nil {
					d.Close()
				}
				// A copy of the log is what a power cut would leave.
				synctest.Wait()
				left, image := t.TempDir(), must(os.ReadFile(path))
				os.WriteFile(filepath.Join(left, store.Name), image, 0o600)
				if owned := status(open(left)).Owned; owned != status(d).Owned || owned < 3 {
					t.Errorf("%d offers are left", owned)
				}
			})
		})
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestAClientFollowsItsOnlyMembersNameToANewAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var named atomic.Value
		defer func(real func(context.Context, string, string) ([]netip.Addr, error)) { lookUpIPs = real }(lookUpIPs)
		lookUpIPs = func(context.Context, string, string) ([]netip.Addr, error) {
			return []netip.Addr{named.Load().(netip.Addr)}, nil
		}
		net := new(lan)
		found := func(addr string) *Driver {
			s := net.listen(addr, false)
			named.Store(s.addr.Addr())
			return start(t, Config{Identity: identityOf(1), Socket: s, Disk: new(gatedDisk)})
		}
		founder := found("10.0.0.1:7500")
		client := start(t, Config{
			Identity: identityOf(2), Socket: net.listen("10.0.1.1:7500", true), Disk: new(gatedDisk),
			Bootstrap: []files.Contact{{Key: identityOf(1).Secret.Key(), Host: "founder.test", Port: 7500}},
		})
		defer client.Close()
		if time.Sleep(2 * time.Minute); status(client).Role != dht.Client {
			t.Fatalf("it is %v", status(client).Role)
		}
		founder.Close()
		found("10.0.2.1:7500")
		time.Sleep(2 * time.Minute)
		if s := status(client); s.Unheard > 15*time.Second {
			t.Errorf("it has heard from nobody for %v", s.Unheard)
		}
	})
}

func TestALogThatNobodyReadsDoesNotStopTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := new(lan)
		unread, log := io.Pipe()
		defer unread.Close()
		start(t, Config{Identity: identityOf(1), Socket: net.listen("10.0.0.1:7500", false), Disk: new(gatedDisk)})
		d := start(t, Config{
			Identity: identityOf(2), Socket: net.listen("10.0.1.1:7500", false), Disk: new(gatedDisk), Logger: slog.New(slog.NewTextHandler(log, nil)),
			Bootstrap: []files.Contact{{Key: identityOf(1).Secret.Key(), Host: "10.0.0.1", Port: 7500}},
		})
		if time.Sleep(2 * time.Minute); status(d).Role != dht.Serving {
			t.Errorf("it is %v", status(d).Role)
		}
	})
}

func TestAMemberWithoutItsStoreIsNoFounderWhileItsBootstrapNameDoesNotResolve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var resolves atomic.Bool
		defer func(real func(context.Context, string, string) ([]netip.Addr, error)) { lookUpIPs = real }(lookUpIPs)
		lookUpIPs = func(context.Context, string, string) ([]netip.Addr, error) {
			if !resolves.Load() {
				return nil, errors.New("no name server yet")
			}
			return []netip.Addr{netip.MustParseAddr("10.0.0.1")}, nil
		}
		net := new(lan)
		start(t, Config{Identity: identityOf(1), Socket: net.listen("10.0.0.1:7500", false), Disk: new(gatedDisk)})
		d := start(t, Config{
			Identity: identityOf(2), Socket: net.listen("10.0.1.1:7500", false), Disk: new(gatedDisk),
			Bootstrap: []files.Contact{{Key: identityOf(1).Secret.Key(), Host: "founder.test", Port: 7500}},
		})
		defer d.Close()
		if time.Sleep(5 * time.Second); !status(d).KnowsOthers {
			t.Error("it takes itself for the only member")
		}
		resolves.Store(true)
		if time.Sleep(10 * time.Second); status(d).Contacts == 0 {
			t.Error("it has not joined 10 s after the name has come to resolve")
		}
	})
}

func TestAnOfferThatIsMadeAfterTheFolderWasEmptiedOutlastsAKill(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		open := func(dir string) *Driver {
			disk := must(store.Open(dir))
			return start(t, Config{Identity: identityOf(1), Socket: new(lan).listen("10.0.0.1:7500", false), Disk: disk, Saved: disk.Read})
		}
		d, path := open(dir), filepath.Join(dir, store.Name)
		first := d.Entrust(t.Context(), offers("a", "b"))
		if synctest.Wait(); os.Remove(path) != nil || os.Remove(filepath.Join(dir, "lock")) != nil {
			t.Skip("this system does not delete an open file")
		}
		if err := errors.Join(first, d.Entrust(t.Context(), offers("c"))); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		left := t.TempDir()
		image, _ := os.ReadFile(path)
		os.WriteFile(filepath.Join(left, store.Name), image, 0o600)
		if owned := status(open(left)).Owned; owned < 3 {
			t.Errorf("%d offers are left", owned)
		}
	})
}

func TestAPublishThatIsLateToReachTheCoreEndsByItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		off := files.Contact{Key: identityOf(2).Secret.Key(), Host: "10.0.0.2", Port: 7500}
		d := start(t, Config{Identity: identityOf(1), Socket: new(lan).listen("10.0.0.1:7500", false), Disk: new(gatedDisk), Bootstrap: []files.Contact{off}})
		ctx, began := Asked(t.Context()), time.Now()
		time.Sleep(10 * time.Second)
		if r := d.Publish(ctx, offers("a")[0]); !errors.Is(r.Err, dht.ErrTimedOut) || time.Since(began) != dht.PublishTime {
			t.Errorf("it ended after %v with %v", time.Since(began), r.Err)
		}
	})
}

// A brokenDisk is damaged until it is replaced, which fails while it is away.
type brokenDisk struct {
	gatedDisk
	damaged, away atomic.Bool
}

func (*brokenDisk) Check()          {}
func (d *brokenDisk) Damaged() bool { return d.damaged.Load() }

func (d *brokenDisk) Replace(iter.Seq[dht.Entry]) error {
	if d.away.Load() {
		return errors.New("too many open files")
	}
	d.damaged.Store(false)
	return nil
}

func TestAStoreThatIsMendedWhileNoWriteWaitsIsUsedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := new(brokenDisk)
		d := start(t, Config{Identity: identityOf(1), Socket: new(lan).listen("10.0.0.1:7500", false), Disk: disk})
		time.Sleep(time.Minute)
		disk.away.Store(true)
		disk.damaged.Store(true)
		d.written <- struct{}{}
		if time.Sleep(3 * time.Second); status(d).DiskErr == nil {
			t.Fatal("the failure is not reported")
		}
		disk.away.Store(false)
		time.Sleep(3 * time.Second)
		if err := d.Entrust(t.Context(), offers("a")); err != nil {
			t.Error(err)
		}
	})
}

func TestAFounderThatIsMovedWithOnlyItsIdentityDoesNotDenySavedKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var named atomic.Value
		defer func(real func(context.Context, string, string) ([]netip.Addr, error)) { lookUpIPs = real }(lookUpIPs)
		lookUpIPs = func(context.Context, string, string) ([]netip.Addr, error) {
			return []netip.Addr{named.Load().(netip.Addr)}, nil
		}
		net := new(lan)
		found := func(addr string) *Driver {
			s := net.listen(addr, false)
			named.Store(s.addr.Addr())
			return start(t, Config{Identity: identityOf(1), Socket: s, Disk: new(gatedDisk)})
		}
		founder, offer := found("10.0.0.1:7500"), offers("a")[0]
		var member *Driver
		for i := range byte(9) {
			member = start(t, Config{
				Identity: identityOf(2 + i), Socket: net.listen(fmt.Sprintf("10.0.1.%d:7500", 1+i), false), Disk: new(gatedDisk),
				Bootstrap: []files.Contact{{Key: identityOf(1).Secret.Key(), Host: "founder.test", Port: 7500}},
			})
			defer member.Close()
		}
		time.Sleep(3 * time.Minute)
		if err := member.Publish(t.Context(), offer).Err; err != nil {
			t.Fatal(err)
		}
		founder.Close()
		founder = found("10.0.2.1:7500")
		var r dht.Result
		for began := time.Now(); time.Since(began) < 2*time.Minute; time.Sleep(time.Second) {
			if r = founder.Lookup(t.Context(), dht.Query{Key: offer.Key}, nil); errors.Is(r.Err, dht.ErrNotFound) {
				t.Fatalf("after %v it says that a saved key has nothing", time.Since(began))
			}
		}
		if len(r.Records) != 1 {
			t.Errorf("after two minutes a lookup gives %v", r.Err)
		}
	})
}
