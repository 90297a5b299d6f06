package driver

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/host/udp"
	"github.com/lanternway/lanternway/internal/network"
)

// A slowDisk shows the test each Write, and waits to be told how it ends.
type slowDisk struct {
	began chan []dht.Entry
	ends  chan error
}

func (d slowDisk) Write(entries []dht.Entry) error {
	d.began <- slices.Clone(entries)
	return <-d.ends
}

func (slowDisk) Tidy() error  { return nil }
func (slowDisk) Close() error { return nil }

func TestWritesAreGroupedKeptAndRetriedInOrder(t *testing.T) {
	socket, err := udp.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	disk := slowDisk{make(chan []dht.Entry), make(chan error)}
	d, err := Start(Config{
		Rules:  network.Rules{MaxLifetime: time.Hour},
		Socket: socket, Disk: disk, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	write := func(entries ...dht.Entry) {
		d.step(func(time.Time) { d.out.Writes = append(d.out.Writes, entries...) })
	}
	expect := func(diskErr error, entries ...dht.Entry) {
		t.Helper()
		if entries != nil && !slices.Equal(<-disk.began, entries) {
			t.Fatalf("the next write is not of %v", entries)
		}
		d.Inspect(func(p *dht.Peer, now time.Time) {
			if err := p.Status(now).DiskErr; !errors.Is(err, diskErr) {
				t.Errorf("the core knows of %v, want %v", err, diskErr)
			}
		})
	}
	a, b, c, full := dht.Entry{Key: "a"}, dht.Entry{Key: "b"}, dht.Entry{Key: "c"}, errors.New("full")

	<-disk.began // A new store first says whose it is.
	disk.ends <- nil
	write(a)
	expect(nil, a)
	write(b)
	disk.ends <- full
	expect(full, a, b)
	write(c)
	write(a)
	disk.ends <- nil
	expect(nil, c, a)

	// A disk that hangs counts as failed before its backlog fills the memory.
	flood := make([]dht.Entry, maxBacklog)
	write(flood...)
	write(b)
	expect(errSlow)

	// Closing writes what is left, and nothing twice.
	closed := make(chan error)
	go func() { closed <- d.Close() }()
	for d.step(func(time.Time) {}) {
		time.Sleep(time.Millisecond)
	}
	disk.ends <- nil
	if !slices.Equal(<-disk.began, append(flood, b)) {
		t.Error("the last write is not of what was left")
	}
	disk.ends <- nil
	if err := <-closed; err != nil {
		t.Fatal(err)
	}
}
