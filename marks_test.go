package lanternway

import (
	"crypto/rand"
	"encoding/binary"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/marks"
	"github.com/lanternway/lanternway/internal/host/store"
	"github.com/lanternway/lanternway/internal/record"
)

func TestANodeThatHasSeenMoreThanItHasMemoryForStillFindsOlderRecords(t *testing.T) {
	t.Parallel()
	net := testnet(t, 8)
	seen, unseen := keyNamed("seen"), keyNamed("unseen")
	provide(t, net.Nodes[0], seen)
	provide(t, net.Nodes[0], unseen)
	cfg := Config{Network: net.Network, Dir: t.TempDir()}
	reader := start(t, cfg)
	held, err := record.Parse(string(find(t, reader, seen, Query{}).Records[0].Signed))
	check(t, err)
	check(t, reader.Close())

	s, err := store.Open(cfg.Dir)
	check(t, err)
	// They are in the form of protocol 2, so this is also a test of an upgrade.
	now, marks := record.Millis(time.Now()), make([]dht.Entry, marks.MaxInMemory+1)
	for i := range marks {
		value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, now+uint64(i/100)), uint64(i+1))
		marks[i] = dht.Entry{Shelf: disk.Marks, Key: rand.Text()[:16], Value: string(value)}
	}
	check(t, s.Write(marks))
	check(t, s.Close())

	// The first life folds the marks, and the second has the archive from the disk.
	for _, key := range []Key{unseen, seen} {
		reader = start(t, cfg)
		eventually(t, "it has joined", func() bool { return ready(reader.Status(), 9) })
		if answer := find(t, reader, key, Query{}); len(answer.Records) != 1 {
			t.Errorf("it found %d records", len(answer.Records))
		}
		// A call that reads many pages holds its first records for so long that their marks may be folded.
		if key == unseen && len(reader.driver.Returnable([]record.Record{held})) != 1 {
			t.Error("a record that was on its way to a caller is dropped")
		}
		check(t, reader.Close())
	}
}
