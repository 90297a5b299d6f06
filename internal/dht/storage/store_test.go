package storage

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

var start = time.Unix(1<<30, 0)

// unsigned spares the tests the signatures, which a store does not look at.
type unsigned struct{ identity.Keyring }

func (unsigned) Sign([]byte) (s identity.Signature) { return s }

func keyOf(n int) record.Key {
	return record.ProvidersOf(binary.BigEndian.AppendUint64(nil, uint64(n)))
}

// version returns a copy that is issued and ends at the given times after start.
func version(key, owner int, issued, ends time.Duration, addresses ...[]byte) Copy {
	d := record.Draft{Key: keyOf(key), Seq: record.SeqAt(start.Add(issued)), Expires: start.Add(ends), Keep: start.Add(ends), Addresses: addresses}
	binary.BigEndian.PutUint64(d.Owner[:], rand.NewPCG(uint64(owner), 0).Uint64())
	r, err := d.Sign(network.ID{}, unsigned{})
	if err != nil {
		panic(err)
	}
	return Copy{Record: r, Point: d.Key.Point(network.ID{}, 0), Source: uint32(owner), Sender: uint32(owner)}
}

func fresh(key, owner int) Copy { return version(key, owner, 0, time.Hour) }

func takes(k *Store, c Copy) bool {
	_, changed, err := k.Put(start, c)
	return changed && err == nil
}

func holds(k *Store, c Copy) bool {
	held, _ := k.Get(c.Point, c.Record.Version().Owner)
	return held.Record == c.Record
}

func TestTheNewestVersionIsKeptUntilAllOlderOnesAreOver(t *testing.T) {
	k, older, newer := NewStore(1<<20), version(0, 0, 0, 10*time.Hour), version(0, 0, time.Second, time.Minute)
	if !takes(k, older) || !takes(k, newer) {
		t.Fatal("an update was not taken")
	}
	if gone := k.expire(start.Add(10 * time.Hour)); len(gone) > 0 {
		t.Fatal("the newer version was forgotten while the older could be replayed")
	}
	if held, changed, _ := k.Put(start, older); changed || held.Record != newer.Record {
		t.Error("the older version came back")
	}
	if gone := k.expire(start.Add(10*time.Hour + network.Skew)); len(gone) != 1 || k.Bytes() != 0 {
		t.Errorf("%d copies were removed, and %d bytes are left", len(gone), k.Bytes())
	}
}

func TestAFullStoreDeclinesAndNeverEvicts(t *testing.T) {
	const quota = 1 << 20
	k := NewStore(quota)
	var taken []Copy
	for i := range 20_000 {
		if c := fresh(i, i); takes(k, c) {
			taken = append(taken, c)
		}
	}
	if used := k.ledger.used; used > quota || used < quota*9/10 {
		t.Errorf("%d bytes are used, of a quota of %d", used, quota)
	}
	if _, _, err := k.Put(start, fresh(-1, -1)); !errors.Is(err, ErrFull) {
		t.Errorf("a new owner got %v", err)
	}
	if slices.ContainsFunc(taken, func(c Copy) bool { return !holds(k, c) }) {
		t.Error("a record was evicted")
	}
	if k.Full = true; !takes(k, version(0, 0, time.Second, time.Hour)) {
		t.Error("an update was declined")
	}
	k.expire(start.Add(2 * time.Hour))
	if k.Full = false; !takes(k, fresh(-1, -1)) {
		t.Error("expiry made no room")
	}
}

func TestStraysAreExactlyTheCopiesBeyondTheRadius(t *testing.T) {
	k, centre := NewStore(1<<20), fresh(0, 0).Point
	for i := range 600 {
		takes(k, fresh(i, i))
	}
	for edge := range k.All() {
		for _, radius := range []keyspace.Distance{centre.To(edge.Point), max(centre.To(edge.Point), 1) - 1} {
			ball := keyspace.Ball{Centre: centre, Radius: radius}
			var got []Copy
			for c := range k.Strays(ball, wire.Everything) {
				got = append(got, *k.find(c.Place()))
			}
			if want := slices.DeleteFunc(slices.Collect(k.All()), func(c Copy) bool { return ball.Has(c.Point) }); !slices.Equal(got, want) {
				t.Fatalf("beyond %v there are %d strays, and not %d", radius, len(got), len(want))
			}
		}
	}
}
