package marks

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/record"
)

// A diary is one peer's marks, on a disk that keeps every write.
type diary struct {
	*testing.T
	*Marks
	net    *rpctest.Network
	us     *rpctest.Node
	writes []disk.Entry
}

func newDiary(t *testing.T) *diary {
	d := &diary{T: t, net: rpctest.New(1)}
	d.us = d.net.Add(1)
	d.Marks = New(d.us.Env, disk.NewJournal(d.us.Env, &d.writes))
	return d
}

func keyOf(n int) record.Key { return record.ProvidersOf([]byte(strconv.Itoa(n))) }

// see does what a lookup or a publish does with a record, and reports whether a caller is shown it.
func (d *diary) see(r record.Record) (shown bool) {
	d.Raise([]record.Record{r}, func(err error) { shown = err == nil && len(d.Returnable([]record.Record{r})) == 1 })
	d.journal.Synced(d.journal.Written() - d.journal.Durable())
	return shown
}

// after returns the marks of a peer that lost its power when so many writes were durable.
func (d *diary) after(writes int) *Marks {
	saved := map[string]string{}
	for _, e := range d.writes[:writes] {
		if e.Shelf == disk.Marks {
			saved[e.Key] = e.Value
		}
	}
	m := New(d.us.Env, d.journal)
	for key, value := range saved {
		if value != "" && m.Restore(disk.Entry{Key: key, Value: value}) != nil {
			d.Fatal("a mark was not restored")
		}
	}
	return m
}

func TestLiarsCannotUseUpTheMarks(t *testing.T) {
	for _, ids := range []int{1, 100, 10_000} {
		d := newDiary(t)
		liars, honest := d.net.Scatter(ids, rpctest.Anywhere), d.net.Scatter(1000, rpctest.Anywhere)
		// The honest records are all older than the liars', so they would be the first to go by age.
		for i, owner := range honest {
			d.see(owner.Sign(keyOf(i), 20*time.Minute))
		}
		for i := range 3 * MaxInMemory {
			d.see(liars[i%ids].Sign(keyOf(i), time.Duration(i%1000)*time.Millisecond))
		}
		if n := len(d.Entries()); n > MaxInMemory+1 {
			t.Errorf("%d IDs made %d marks", ids, n)
		}
		for i, owner := range honest {
			if d.see(owner.Sign(keyOf(i), 21*time.Minute)) || !d.see(owner.Sign(keyOf(i), 20*time.Minute)) || !d.see(owner.Sign(keyOf(-1-i), 30*time.Minute)) {
				t.Fatalf("after %d IDs, an honest record is rolled back or is not shown", ids)
			}
		}
	}
}

func TestForgettingAllowsNoRollbackWheneverThePowerFails(t *testing.T) {
	for _, owners := range []int{50, 2 * maxOwners} {
		d := newDiary(t)
		pool := append(d.net.Scatter(owners, rpctest.Anywhere), d.us)
		sign := func(i int, earlier time.Duration) record.Record {
			return pool[i%len(pool)].Sign(keyOf(i), time.Duration(i*7919%1000)*time.Second+earlier)
		}
		seen := 0
		for ; len(d.writes) == seen; seen++ {
			d.see(sign(seen, 0))
		}
		// The last call made the first fold.
		for _, writes := range []int{seen, (seen + len(d.writes)) / 2, len(d.writes)} {
			m := d.after(writes)
			for i := 0; i < seen-1; i += 7 {
				if len(m.Returnable([]record.Record{sign(i, time.Millisecond)})) > 0 {
					t.Fatalf("with %d owners, record %d is rolled back after %d writes", owners, i, writes)
				}
			}
		}
		if n := len(d.Entries()) - d.set.own; n > MaxInMemory-MaxInMemory/foldPart+1 {
			t.Errorf("with %d owners, a fold left %d marks", owners, n)
		}
		if !d.see(sign(len(pool)-1, 0)) || !d.see(d.us.Sign(keyOf(-1), 0)) || !d.see(d.net.Add(2).Sign(keyOf(-1), 0)) {
			t.Errorf("with %d owners, a record of our own or a new one is not shown", owners)
		}
	}
}

func TestMarksOfTheFirstReleaseAreKeptOrFoldedLikeAnyOthers(t *testing.T) {
	d := newDiary(t)
	owner := d.net.Add(2)
	var older []record.Record
	for i := range MaxInMemory + 1000 {
		age := time.Duration(i) * time.Millisecond
		e := d.entry(markOf(owner.Sign(keyOf(i), age)))
		if e.Value = inProtocol2(e.Value, numberSize); d.Restore(e) != nil {
			t.Fatal("it was not restored")
		}
		if i%100 == 0 {
			older = append(older, owner.Sign(keyOf(i), age+time.Millisecond))
		}
	}
	if !d.see(owner.Sign(keyOf(-1), 0)) || len(d.Entries()) > MaxInMemory || slices.ContainsFunc(older, d.see) {
		t.Errorf("a new record is not shown, an old one is, or %d marks are too many", len(d.Entries()))
	}
}
