package storage

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// defaultQuota is dht.DefaultQuota, which this package cannot import.
const defaultQuota = 25 << 20

// long returns a version of nearly the greatest size.
func long(key, owner int, issued time.Duration) Copy {
	return version(key, owner, issued, time.Hour, bytes.Repeat([]byte{1}, 190), bytes.Repeat([]byte{2}, 190), bytes.Repeat([]byte{3}, 190))
}

// salted returns c as a sender would offer it for a salted home.
func salted(c Copy, home record.Home, sender int) Copy {
	c.Home, c.Point, c.Sender = home, c.Record.Key().Point(network.ID{}, home), uint32(sender)
	return c
}

// fill offers copies until one is declined, and returns how many were taken.
func fill(k *Store, offer func(i int) Copy) (taken int) {
	for takes(k, offer(taken)) {
		taken++
	}
	return taken
}

// restart returns a store with what k has on disk.
func restart(t *testing.T, k *Store) *Store {
	t.Helper()
	after := NewStore(k.ledger.quota)
	for c := range k.All() {
		if err := after.Load(network.ID{}, c.Entry()); err != nil {
			t.Fatal(err)
		}
	}
	return after
}

// hoard has each ID in turn take all that it can in both of its accounts, which is the order that leaves least.
func hoard(k *Store, ids int) {
	for id := 1; id <= ids; id++ {
		fill(k, func(i int) Copy { return fresh(id<<16|i, id) })
		fill(k, func(i int) Copy { return salted(fresh(id<<16|i, -2-i), 1, id) })
	}
}

func TestHoardersLeaveRoomForAnOwnerWhoHoldsLittle(t *testing.T) {
	for ids, want := range map[int]int{1: 1000, 10: 64, 100: 8, 1000: 1, 10_000: 1} {
		k := NewStore(defaultQuota)
		hoard(k, ids)
		used := k.ledger.used
		got := fill(k, func(i int) Copy { return fresh(-1-i, -1) })
		t.Logf("%d IDs take %d%%, and leave a newcomer %d records", ids, 100*int64(used)/defaultQuota, got)
		if got < want {
			t.Errorf("after %d IDs, a new owner had room for %d records, and not %d", ids, got, want)
		}
	}
}

func TestThrowAwayOwnersLeaveRoomForRealOnes(t *testing.T) {
	const quota, real = 1 << 20, 1000
	for name, junk := range map[string]func(i int) Copy{
		"many owners under one key": func(i int) Copy { return fresh(0, i) },
		"one owner from everywhere": func(i int) Copy { c := fresh(i, 0); c.Source, c.Sender = uint32(i), uint32(i); return c },
		"one sender's replays":      func(i int) Copy { return salted(fresh(i, i), 1, 0) },
	} {
		k := NewStore(quota)
		for i := range 20_000 {
			takes(k, junk(i))
		}
		for i := range real {
			if !takes(k, fresh(-1-i, -1-i)) {
				t.Fatalf("after %s, there was room for only %d real records", name, i)
			}
		}
	}
}

// Shares go by identity, so what these owners take depends on their number and the quota, and not on their networks.
func TestManyOwnersFromAFewNetworksLeaveRoomForRealOnes(t *testing.T) {
	k := NewStore(defaultQuota)
	for i := range 20_000 {
		c := fresh(i, i)
		c.Source = uint32(i % 16)
		takes(k, c)
	}
	if got := fill(k, func(i int) Copy { return fresh(-1-i, -1-i) }); got < 1000 {
		t.Errorf("there was room for only %d real records", got)
	}
}

func TestAnArchiveAndAPopularKeyFitSideBySide(t *testing.T) {
	k := NewStore(defaultQuota)
	for owner := range 10_000 {
		if !takes(k, fresh(0, 1+owner)) {
			t.Fatalf("a key had room for %d providers", owner)
		}
	}
	if got := fill(k, func(i int) Copy { return fresh(1+i, 0) }); got < 30_000 {
		t.Errorf("an archivist had room for %d records", got)
	}
}

func TestReplaysAreNotChargedToTheOwner(t *testing.T) {
	k := NewStore(1 << 20)
	for sender := range 4 {
		fill(k, func(i int) Copy { return salted(fresh(sender<<16|i/340, 0), record.Home(1+i%340), 1+sender) })
	}
	if !takes(k, fresh(-1, 0)) {
		t.Error("the owner was declined")
	}
}

func TestARestartForgivesNothing(t *testing.T) {
	k := NewStore(1 << 20)
	hoard(k, 3)
	after := restart(t, k)
	if takes(after, fresh(-1, 3)) || takes(after, salted(fresh(-1, -1), 1, 3)) || after.ledger.used != k.ledger.used {
		t.Errorf("a hoarder got more, or %d bytes in use became %d", k.ledger.used, after.ledger.used)
	}
}

func TestLongerVersionsAreNoWayRoundTheQuota(t *testing.T) {
	const quota = 1 << 20
	grow := func(owners int) *Store {
		k := NewStore(quota)
		for i := range 10_000 {
			takes(k, fresh(i, i%owners))
		}
		for i := range 10_000 {
			takes(k, long(i, i%owners, time.Second))
		}
		return k
	}
	for owners, most := range map[int]int{1: quota * 6 / 10, 43: quota * 3 / 4} {
		if k := grow(owners); k.ledger.used > most || !takes(k, fresh(-1, -1)) || !takes(k, long(-1, -1, time.Second)) {
			t.Errorf("%d owners use %d bytes of %d, or left others no room", owners, k.ledger.used, quota)
		}
	}
	if k := grow(10_000); k.ledger.used > quota || !takes(k, version(3000, 3000, time.Minute, time.Hour)) {
		t.Errorf("many owners use %d bytes of %d, or an update that is no longer was declined", k.ledger.used, quota)
	}
}

// The update may be declined everywhere. The version before it is then still the saved one.
func TestAnUpdateThatIsDeclinedLeavesTheSavedVersion(t *testing.T) {
	k := NewStore(1 << 20)
	hoard(k, 2)
	saved, longer := fresh(1<<16, 1), long(1<<16, 1, time.Minute)
	if _, changed, err := k.Put(start, longer); changed || !errors.Is(err, ErrFull) {
		t.Fatalf("changed: %t, %v", changed, err)
	}
	for _, k := range []*Store{restart(t, k), k} {
		if !holds(k, saved) {
			t.Error("the saved version is gone")
		}
		if shorter := version(1<<16, 1, time.Hour, time.Hour); !takes(k, shorter) || !holds(k, shorter) {
			t.Error("a later version that fits was declined")
		}
	}
	takes(k, long(1<<16|1, 1, time.Minute))
	if k.expire(start.Add(2 * time.Hour)); k.ledger.used != 0 || len(k.ledger.accounts) > 0 || len(k.InPieces()()) > 0 {
		t.Errorf("%d bytes are still charged for", k.ledger.used)
	}
}

func TestAnArchivistAloneGetsOverHalfOfAStore(t *testing.T) {
	if got := fill(NewStore(defaultQuota), func(i int) Copy { return fresh(i, 0) }); got < 44_000 {
		t.Errorf("it had room for %d records", got)
	}
}

func TestASenderWhoseAccountIsFullCannotBlockTheUpdatesOfWhatItSent(t *testing.T) {
	k := NewStore(1 << 20)
	takes(k, salted(fresh(0, -1), 1, 1))
	hoard(k, 1)
	if update := salted(long(0, -1, time.Second), 1, 2); !takes(k, update) || !holds(restart(t, k), update) {
		t.Error("an update of a replayed record was declined")
	}
}

func TestAHolderThatHasDeclinedAnUpdateSaysSoUntilItTakesOne(t *testing.T) {
	k := NewStore(1 << 20)
	hoard(k, 2)
	longer := long(1<<16, 1, time.Minute)
	outgrown := func(k *Store) bool {
		a, _ := k.Answer(start, &wire.Get{Point: longer.Point, Page: wire.Page{Limit: 1}}, wire.MaxDatagram)
		return a.Outgrown
	}
	if outgrown(k) || takes(k, longer) || !outgrown(k) || !outgrown(restart(t, k)) {
		t.Error("it vouches for the version before the one that it declined")
	}
	if !takes(k, version(1<<16, 1, time.Hour, time.Hour)) || outgrown(k) {
		t.Error("it does not vouch for a later version that fits")
	}
}

func TestAnOwnerWhoCameBeforeTenThousandIDsHasRoomForALongerUpdate(t *testing.T) {
	k := NewStore(defaultQuota)
	if !takes(k, fresh(-1, -1)) {
		t.Fatal("an empty store declined a record")
	}
	if hoard(k, 10_000); !takes(k, long(-1, -1, time.Minute)) {
		t.Error("an owner with one record cannot add addresses to it")
	}
}

func TestTenThousandIDsLeaveRoomForALongerUpdate(t *testing.T) {
	const ids, honest = 10_000, 300
	own := func(k *Store, id int) { fill(k, func(i int) Copy { return fresh(id<<16|i, id) }) }
	grow := func(k *Store, id int) { fill(k, func(i int) Copy { return long(id<<16|i, id, time.Second) }) }
	salt := func(k *Store, id int) {
		sender := int(shortTag(fresh(0, id).Record.Version().Owner))
		fill(k, func(i int) Copy { return salted(fresh(id<<16|i, -2-i), 1, sender) })
		fill(k, func(i int) Copy { return salted(long(id<<16|i, -2-i, time.Second), 1, sender) })
	}
	for name, moves := range map[string][]func(*Store, int){
		"grow and then salt": {own, grow, salt}, "salt and then grow": {own, salt, grow}, "salt first": {salt, own, grow},
	} {
		for _, inTurn := range []bool{true, false} {
			k := NewStore(defaultQuota)
			for i := range ids * len(moves) {
				if inTurn {
					moves[i%len(moves)](k, 1+i/len(moves))
				} else {
					moves[i/ids](k, 1+i%ids)
				}
			}
			t.Logf("IDs that %s take %d%%", name, 100*int64(k.ledger.used)/defaultQuota)
			for i := -honest; i < 0; i++ {
				if !takes(k, fresh(i, i-ids)) || !takes(k, long(i, i-ids, time.Minute)) {
					t.Fatalf("after IDs that %s, only %d owners could store a record and add addresses to it", name, i+honest)
				}
			}
		}
	}
}
