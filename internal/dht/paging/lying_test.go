package paging

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/marks"
	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A home is 20 members, who are the holders of keyA and everybody's witnesses, and a reader with all of its layers.
type home struct {
	*rpctest.Network
	source  Source
	members []*rpctest.Node
	// honest is what honest holders have. lying has older versions of the same owners, and owners of the liars' own.
	honest, lying *storage.Store
	// offline has the records of the owners who are. If it has any and short is set, all first pages come from there and
	// say that there is more, as a cache's do when the others have left and come back.
	offline *storage.Store
	short   bool
	// newest has the latest version of every owner, and saved are those that honest holders have.
	newest map[identity.Key]record.Record
	saved  []record.Record
	online map[identity.Key]*rpctest.Node
}

func newHome() *home {
	h := &home{
		Network: rpctest.New(1), honest: storage.NewStore(1 << 30), lying: storage.NewStore(1 << 30),
		offline: storage.NewStore(1 << 30),
		newest:  map[identity.Key]record.Record{}, online: map[identity.Key]*rpctest.Node{},
	}
	us := h.Add(1)
	h.members = h.Scatter(20, rpctest.Anywhere)
	members, book := membershiptest.NewGrid(h.members).Settle(us)
	table, journal := routing.NewTable(us.Env, members, book), disk.NewJournal(us.Env, new([]disk.Entry))
	h.Every(20*time.Millisecond, h.Rand, func() { journal.Synced(journal.Written() - journal.Durable()) })
	reader := &query.Reader{
		Finder: lookup.Finder{Env: us.Env, Endpoint: us.Endpoint, Directory: table},
		Marks:  marks.New(us.Env, journal), Own: func(record.Key) record.Record { return record.Record{} },
	}
	checker := presence.NewChecker(presence.NewBeacon(us.Env, us.Endpoint, members), table)
	checker.AssumeNewborn()
	h.source = Source{Env: us.Env, Marks: reader.Marks, Busy: errBusy}
	h.source.Held = func(_ query.Query, then func([]record.Record)) { then(nil) }
	h.source.Read = func(q query.Query, early func([]record.Record), done Done) Reading {
		if q.Online {
			return checker.Search(reader, new(rpc.Job), q, early, done)
		}
		return reader.Read(new(rpc.Job), q, early, func(a query.Answer) { done(a, presence.Findings{}) })
	}
	return h
}

// provide adds owners, of whom the last few are online. Unless they are real, only the liars have their records.
func (h *home) provide(owners, online int, real bool) {
	point := keyA.Point(h.source.Env.Network, 0)
	for i, owner := range h.Scatter(owners, rpctest.Anywhere) {
		r, since := owner.Sign(keyA, time.Minute), h.Now().Add(time.Duration(len(h.newest))*time.Millisecond)
		h.newest[owner.Key] = r
		if i >= owners-online {
			h.online[owner.Key] = owner
		} else if real {
			h.offline.Put(since, storage.Copy{Record: r, Point: point})
		}
		if real {
			h.honest.Put(since, storage.Copy{Record: r, Point: point})
			h.saved, r = append(h.saved, r), owner.Sign(keyA, 2*time.Minute)
		}
		h.lying.Put(since, storage.Copy{Record: r, Point: point})
	}
}

// serve has a member answer from a store. alter may change each answer, or keep it back by returning false.
func (h *home) serve(member *rpctest.Node, store *storage.Store, alter func(*wire.Answer) bool) {
	member.Serve = func(q *rpc.Inquiry) {
		switch m := q.Body.(type) {
		case *wire.Get:
			a, ok := store.Answer(h.Now(), m, q.Room)
			if isFirst := m.After == 0 && m.Limit > 0; isFirst && h.short && h.offline.Bytes() > 0 {
				a, ok = h.offline.Answer(h.Now(), m, q.Room)
				if ok {
					a.More, a.Whole = true, false
				}
			}
			if !ok {
				q.Refuse(wire.Busy)
				return
			}
			a.Replica = true
			if alter(a) && a.Size() <= q.Room {
				q.Reply(a)
			}
		case *wire.Seek:
			if owner := h.online[m.Peer.Key]; owner != nil {
				q.Reply(&wire.Seen{Heartbeat: presence.Sign(owner.Env.Network, owner.Env.Keys, h.Now(), record.IPs{})})
			} else if member != h.members[len(h.members)-1] { // One silent witness makes the others' checks outlast these.
				q.Reply(&wire.Seen{})
			}
		case *wire.Gather:
			q.Reply(&wire.Gathered{})
		case *wire.Ping:
			q.Reply(&wire.Pong{})
		default:
			q.Reply(&wire.Found{})
		}
	}
}

// lie changes an answer in the way that a byte chooses, and reports whether to send it.
func lie(how byte, a *wire.Answer) bool {
	switch n := int(how >> 3); how & 7 {
	case 1:
		a.Page, a.More, a.Whole = a.Page[:min(n, len(a.Page))], true, false
	case 2:
		a.More, a.Whole, a.Unsure, a.Outgrown, a.Filling = n&1 > 0, n&2 > 0, n&4 > 0, n&8 > 0, n&16 > 0
	case 3:
		a.Records = a.Records[:min(n, len(a.Records))]
	case 4:
		slices.Reverse(a.Page)
	case 5:
		for i := range a.Page {
			a.Page[i].Seq += uint64(n)
		}
	case 6:
		for i := range a.Page {
			a.Page[i] = a.Page[i%(n+1)]
		}
	case 7:
		return false
	}
	return true
}

// walk follows the cursor to its end, or to an error. It fails the test if any answer breaks a promise.
func (h *home) walk(t *testing.T, r Request) (came []record.Record, err error) {
	t.Helper()
	check := func(records []record.Record) {
		for _, each := range records {
			if each.IsZero() {
				t.Fatal("a zero record came")
			}
		}
	}
	for calls := 0; calls == 0 || r.Cursor != ""; calls++ {
		var answers []Answer
		if _, err := h.source.Start(r, check, func(a Answer) { answers = append(answers, a) }); err != nil {
			t.Fatal(err)
		}
		h.Until(query.Deadline+presence.Limit, func() bool { return len(answers) > 0 })
		if len(answers) != 1 || calls > 2*len(h.newest)+2 {
			t.Fatalf("call %d has had %d answers by its deadline", calls, len(answers))
		}
		a := answers[0].Revise(h.source.Marks.Returnable)
		check(slices.Concat(a.Records, a.Unconfirmed, a.Dead, a.Reserves()))
		if len(a.Records) > r.Limit {
			t.Fatalf("%d records came, with a limit of %d", len(a.Records), r.Limit)
		}
		for _, each := range a.Records {
			if each != h.newest[each.Owner()] || slices.Contains(came, each) {
				t.Fatalf("call %d has an old version, or an owner that has come before", calls)
			}
			came = append(came, each)
		}
		if a.Err != nil {
			return came, a.Err
		}
		r.Cursor = a.Cursor
	}
	return came, nil
}

// FuzzMergingPages has up to 7 of a key's 20 holders lie, as the script says in turn.
func FuzzMergingPages(f *testing.F) {
	f.Add(uint8(24), uint8(8), uint8(0), uint8(0), uint8(19), true, true, []byte{})
	f.Add(uint8(12), uint8(4), uint8(0), uint8(0), uint8(8), true, true, []byte{})
	f.Add(uint8(0), uint8(5), uint8(21), uint8(1), uint8(19), false, true, []byte{16<<3 | 1, 0, 0})
	f.Add(uint8(70), uint8(14), uint8(9), uint8(4), uint8(19), false, true, []byte{0, 9, 26, 3, 4, 13, 14, 7})
	f.Add(uint8(45), uint8(0), uint8(30), uint8(7), uint8(6), false, false, []byte{10, 3, 5 << 3, 22})
	f.Fuzz(func(t *testing.T, owners, online, fakes, liars, limit uint8, short, askOnline bool, script []byte) {
		h, lies := newHome(), 0
		h.short = short
		h.provide(int(owners%80), int(online%16), true)
		h.provide(int(fakes%40), int(online%16), false)
		for _, member := range h.members[liars%8:] {
			h.serve(member, h.honest, func(*wire.Answer) bool { return true })
		}
		for _, member := range h.members[:liars%8] {
			h.serve(member, h.lying, func(a *wire.Answer) bool {
				lies++
				return len(script) == 0 || lie(script[lies%len(script)], a)
			})
		}
		for range 2 { // The second walk knows who is online.
			came, err := h.walk(t, Request{Keys: []record.Key{keyA}, Limit: 1 + int(limit%50), Online: askOnline, Early: true})
			isMissing := func(r record.Record) bool { return !slices.Contains(came, r) }
			switch {
			case errors.Is(err, query.ErrTimedOut) && liars%8 > 0:
			case err != nil && !errors.Is(err, query.ErrNotFound):
				t.Errorf("the walk ended with %v", err)
			case slices.ContainsFunc(h.saved, isMissing):
				t.Errorf("the walk ended after %d records, without some of the %d saved ones (%v)", len(came), len(h.saved), err)
			}
		}
	})
}
