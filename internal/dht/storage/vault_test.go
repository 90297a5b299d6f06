package storage

import (
	"cmp"
	"errors"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"
	"unsafe"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// defaultStoreSize is dht.DefaultStoreSize.
const defaultStoreSize = 372 << 20

// A pager is a Server with a disk that the test drives.
type pager struct {
	*Server
	net    *rpctest.Network
	saved  map[disk.Entry]string // by an entry without its value
	writes []disk.Entry
	reads  []disk.Read
	// away, if set, is the error of every read, or only of that at the address scratch if there is one.
	away    error
	scratch uint64
}

// newPager returns one whose copies leave memory when they cost more than above.
func newPager(quota, above int) *pager {
	p := &pager{saved: map[disk.Entry]string{}}
	p.boot(start, quota, above)
	return p
}

func (p *pager) boot(now time.Time, quota, above int) {
	p.net, p.writes, p.reads = rpctest.New(1), nil, nil
	p.net.Clock = timer.NewClock(now)
	node := p.net.Add(1)
	node.Env.Network = network.ID{}
	p.Server = NewServer(node.Env, node.Endpoint, disk.NewJournal(node.Env, &p.writes), quota)
	p.Paging = &Paging{Above: above, Reads: &p.reads}
	p.Paging.Serve = func(q *rpc.Inquiry) { p.ServeGet(q, q.Body.(*wire.Get), Replica) }
	inOrder := func(a, b disk.Entry) int { return cmp.Or(cmp.Compare(a.Shelf, b.Shelf), cmp.Compare(a.Key, b.Key)) }
	for _, e := range slices.SortedFunc(maps.Keys(p.saved), inOrder) {
		e.Value = p.saved[e]
		if e.Shelf == disk.Peers {
			continue
		}
		if err := p.Load(network.ID{}, e); err != nil {
			panic(err)
		}
	}
	p.Resume()
}

// cutPower loses the writes that are not synced.
func (p *pager) cutPower() { p.boot(p.net.Now(), p.ledger.quota, p.Paging.Above) }

// sync makes the first n outstanding writes durable.
func (p *pager) sync(n int) {
	for _, e := range p.writes[:n] {
		switch {
		case e.Value != "":
			p.saved[disk.Entry{Shelf: e.Shelf, Key: e.Key}] = e.Value
		case e.Shelf == disk.Vault:
			maps.DeleteFunc(p.saved, func(old disk.Entry, _ string) bool {
				return old.Shelf == e.Shelf && old.Address() < e.Address() && !e.Spares(old.Address()/disk.SegmentSize)
			})
		default:
			delete(p.saved, e)
		}
	}
	p.writes = p.writes[n:]
	p.journal.Synced(n)
	p.net.Advance(0)
}

func (p *pager) read() {
	for len(p.reads) > 0 {
		r := p.reads[len(p.reads)-1]
		p.reads = p.reads[:len(p.reads)-1]
		reading := disk.Reading{ID: r.ID, Err: p.away}
		for i, extent := range r.Extents {
			value := p.saved[disk.InVault(extent.Address, "")]
			if p.away != nil && cmp.Or(p.scratch, extent.Address) == extent.Address {
				value, reading.Unread = "", append(reading.Unread, i)
			}
			reading.Values = append(reading.Values, value)
		}
		p.Fetched(reading)
		p.net.Advance(0)
	}
}

// settle runs the disk until it has nothing left to do.
func (p *pager) settle() {
	for p.net.Advance(0); len(p.writes)+len(p.reads) > 0; p.read() {
		p.sync(len(p.writes))
	}
	if p.vault != nil {
		p.trim()
	}
}

// offer is hold without the checks. What it reports is final only if the key did not have to be read.
func (p *pager) offer(c Copy) (taken bool) {
	p.With([]keyspace.Point{c.Point}, func(error) {
		var held Copy
		held, taken, _ = p.Put(p.net.Now(), c)
		if taken {
			p.save(&held)
		}
	})
	return taken
}

// get returns where the reply to a Get will be.
func (p *pager) get(point keyspace.Point) *wire.Body {
	reply := new(wire.Body)
	packet := &wire.Packet{Body: &wire.Get{Point: point, Page: wire.Page{Limit: wire.MaxLimit}}}
	q := &rpc.Inquiry{Packet: packet, Room: wire.MaxDatagram, Reply: func(body wire.Body) { *reply = body }}
	if !p.Defers(q) {
		p.Paging.Serve(q)
	}
	return reply
}

func (p *pager) answer(point keyspace.Point) *wire.Answer {
	reply := p.get(point)
	p.read()
	return (*reply).(*wire.Answer)
}

func (p *pager) serves(c Copy) bool { return slices.Contains(p.answer(c.Point).Records, c.Record) }

func (p *pager) view() View {
	return View{Store: p.Store, Ours: rpctest.Anywhere, Theirs: rpctest.Anywhere, Clock: p.net.Now(), Salt: 7}
}

// library returns a pager with the keys from 0 up to n of one owner.
func library(n, above int) *pager {
	p := newPager(defaultStoreSize, above)
	for i := range n {
		p.offer(fresh(i, 0))
		if i%1000 == 0 {
			p.settle()
		}
	}
	p.settle()
	return p
}

func TestAStubTakesWhatTheQuotaAllowsFor(t *testing.T) {
	if size := unsafe.Sizeof(stub{}); size != stubSize {
		t.Errorf("it takes %d bytes", size)
	}
}

func TestAStoreOnDiskAnswersAsOneInMemoryDoes(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	paged, model := newPager(defaultStoreSize, 20_000), newPager(defaultStoreSize, defaultStoreSize)
	draw := func() Copy {
		key, owner := dice.IntN(1500), dice.IntN(3)
		if dice.IntN(5) == 0 {
			key, owner = 0, dice.IntN(600) // This key outgrows a run, and an ordinary read.
		}
		issued := paged.net.Since(start) - time.Duration(dice.IntN(60_000))*time.Millisecond
		ends := issued + time.Duration(dice.Int64N(int64(3*time.Hour))).Round(time.Millisecond)
		c := version(key, owner, issued, ends, make([]byte, 1+dice.IntN(200)))
		if dice.IntN(10) == 0 {
			return salted(c, 1, dice.IntN(3))
		}
		return c
	}
	for step := range 12_000 {
		c, pause := draw(), time.Duration(dice.IntN(3000))*time.Millisecond
		for _, p := range []*pager{paged, model} {
			p.offer(c)
			p.settle()
			p.net.Advance(pause)
			p.settle()
			if step%1500 == 1499 {
				p.cutPower()
			}
		}
		if step%10 > 0 {
			continue
		}
		// The sweeps of the two may be a second apart, so they are compared when both have just swept.
		for _, p := range []*pager{paged, model} {
			p.net.Advance(p.net.Now().Truncate(time.Second).Add(time.Second).Sub(p.net.Now()))
			p.sweep()
			p.settle()
		}
		asked, span := draw(), wire.Span{First: spanOf(draw().Point).First, Last: spanOf(draw().Point).Last}
		tell := func(p *pager) []any {
			v := p.view()
			var pulled *wire.Pulled
			p.With(v.Wanted(span, nil, 1200), func(error) { pulled, _ = v.Lacking(span, nil, 1200) })
			answer := p.answer(asked.Point)
			return []any{answer, pulled, v.Split(wire.Everything, 1), v.Split(span, 16), v.Versions(span), p.Bytes(), p.salted}
		}
		if got, want := tell(paged), tell(model); !reflect.DeepEqual(got, want) {
			t.Fatalf("they differ after %d steps", step)
		}
		now := paged.net.Now()
		if live := paged.Live(now); live < model.Live(now) || live > model.Live(now.Add(-time.Minute-time.Second)) {
			t.Fatalf("after %d steps it counts %d as live, and %d are", step, live, model.Live(now))
		}
	}
	paged.net.Advance(4 * time.Hour)
	paged.settle()
	paged.cutPower()
	if paged.vault == nil || paged.ledger.used != 0 {
		t.Errorf("%d bytes are still charged for", paged.ledger.used)
	}
}

func TestAPowerCutAtAnyMomentOfTheMoveToDiskLosesNothing(t *testing.T) {
	const keys = 600
	before := library(keys, defaultStoreSize)
	for durable := 0; durable <= 2*keys; durable += 37 {
		p := &pager{saved: maps.Clone(before.saved)}
		p.boot(start, defaultStoreSize, 1)
		for p.net.Advance(0); p.journal.Durable() < durable; {
			p.sync(1)
		}
		p.cutPower()
		update := version(keys-1, 0, time.Second, time.Hour)
		p.offer(update)
		p.settle()
		p.cutPower()
		for i := range keys - 1 {
			if !p.serves(fresh(i, 0)) {
				t.Fatalf("key %d is lost after %d writes", i, durable)
			}
		}
		if !p.serves(update) || p.Bytes() != before.Bytes() || len(p.InPieces()()) > 0 {
			t.Fatalf("after %d writes an update is lost, or copies are left behind", durable)
		}
	}
}

func TestTheVaultStaysShortHoweverOftenRecordsAreUpdated(t *testing.T) {
	const keys = 3000
	p := library(keys, 1<<16)
	for i := range 120_000 {
		p.offer(long(-1-i%20, 1, time.Duration(i)*time.Millisecond))
		if i%20 == 0 {
			p.settle()
		}
		if length := p.vault.end - p.vault.start; length > 3*disk.SegmentSize+1<<20 {
			t.Fatalf("it has grown to %d bytes", length)
		}
	}
	p.cutPower()
	for i := range keys {
		if !p.serves(fresh(i, 0)) {
			t.Fatalf("key %d is lost", i)
		}
	}
}

func TestASlowDiskHoldsUpOnlyTheRequestsThatNeedIt(t *testing.T) {
	p := library(2*MaxReads, 1<<12)
	p.answer(fresh(0, 0).Point)
	var waiting []*wire.Body
	for i := 1; i <= MaxReads+1; i++ {
		waiting = append(waiting, p.get(fresh(i, 0).Point))
	}
	if *p.get(fresh(0, 0).Point) == nil || *p.get(fresh(-1, 0).Point) == nil || !p.offer(fresh(-2, 0)) {
		t.Error("a key in memory, one without records or a new one has to wait")
	}
	if *waiting[0] != nil || !refused(*waiting[MaxReads], wire.Busy) || len(p.reads) > MaxReads {
		t.Errorf("with %d reads out, the first request got %v and the last %v", len(p.reads), *waiting[0], *waiting[MaxReads])
	}
	p.read()
	for i, reply := range waiting[:MaxReads] {
		if records := (*reply).(*wire.Answer).Records; len(records) != 1 || records[0] != fresh(i+1, 0).Record {
			t.Fatalf("request %d got %d records", i, len(records))
		}
	}
}

func TestRecordsAreTurnedAwayWhileTheDiskIsFarBehind(t *testing.T) {
	p := library(1, 1)
	for i := range maxUnsynced + 1 {
		p.offer(fresh(1+i, 0))
	}
	var reply wire.Body
	sender := &wire.Packet{Header: wire.Header{Sender: p.env.Self.Key}, Position: p.env.Self.Position}
	q := &rpc.Inquiry{Packet: sender, Reply: func(body wire.Body) { reply = body }}
	if p.AdmitsOffer(q) || !refused(reply, wire.Busy) {
		t.Errorf("a sender got %v", reply)
	}
	p.settle()
	if !p.AdmitsOffer(q) {
		t.Errorf("once the disk had caught up, a sender got %v", reply)
	}
}

func TestADiskThatIsAwayDeniesNoKeyAndLosesNone(t *testing.T) {
	p, c := library(100, 1), fresh(5, 0)
	p.away = errors.New("no such device")
	reply := p.get(c.Point)
	p.offer(version(5, 0, -time.Minute, time.Hour))
	p.settle()
	if !refused(*reply, wire.Busy) {
		t.Errorf("a reader got %v", *reply)
	}
	p.away = nil
	if !p.serves(c) {
		t.Error("the record is gone, or an older one has taken its place")
	}
}

func TestABadSectorCostsOnlyItsKeyAndIsReportedUntilItCanBeRead(t *testing.T) {
	p, bad, other := library(100, 1), fresh(5, 0), fresh(6, 0)
	bad.owner = bad.Record.Version().Owner
	p.away, p.scratch = errors.New("input/output error"), p.vault.address(p.vault.stubs.find(bad.Place()).at)
	p.With([]keyspace.Point{bad.Point, other.Point}, func(err error) {
		if !errors.Is(err, ErrUnread) || len(p.At(other.Point)) != 1 {
			t.Errorf("reading both ends with %v, and gives %d copies of the other key", err, len(p.At(other.Point)))
		}
	})
	for _, away := range []error{p.away, p.away, nil} {
		p.away = away
		p.net.Advance(time.Minute)
		p.settle()
		if !errors.Is(p.journal.ReadErr(), away) || !p.serves(other) {
			t.Errorf("it reports %v and not %v, or does not serve the other key", p.journal.ReadErr(), away)
		}
	}
	if !p.serves(bad) {
		t.Error("the record is gone")
	}
}

func TestAPullGetsPastABadSector(t *testing.T) {
	p, first := library(100, 1), uint64(0)
	for st := range p.vault.stubs.each(wire.Everything) {
		first = cmp.Or(first, p.vault.address(st.at))
	}
	p.away, p.scratch = errors.New("input/output error"), first
	v, pulled := p.view(), new(wire.Pulled)
	v.Tried = v.Wanted(wire.Everything, nil, 1200)
	p.With(v.Tried, func(error) { pulled, _ = v.Lacking(wire.Everything, nil, 1200) })
	p.read()
	if len(pulled.Copies) == 0 || !pulled.More {
		t.Errorf("it gets %+v", pulled)
	}
}

func TestOnlyASignedVersionThatIsAsNewTakesThePlaceOfOneInABadSector(t *testing.T) {
	p := library(100, 1)
	owner, key := p.net.Add(2), fresh(-1, 0).Record.Key()
	owner.Env.Network = network.ID{}
	point, held := key.Point(network.ID{}, 0), owner.Sign(key, time.Minute)
	signs := func(r record.Record) (signed bool) {
		m := &wire.Store{Record: r}
		p.withSpares([]keyspace.Point{point}, []wire.Store{*m}, func(error) {
			_, err := p.Hold(m, point, owner.Contact)
			signed = err == nil
		})
		p.settle()
		p.answer(fresh(0, 0).Point) // That takes the key's place in memory.
		p.settle()
		return signed
	}
	if !signs(held) {
		t.Fatal("the record is not taken")
	}
	place := wire.Place{Point: point, Owner: held.Version().Owner}
	p.away, p.scratch = errors.New("input/output error"), p.vault.address(p.vault.stubs.find(place).at)
	newer, used := owner.Sign(key, 0), p.ledger.used
	owner.Env.Network = network.ID{1}
	if signs(owner.Sign(key, 0)) {
		t.Error("a record with a wrong signature is taken")
	}
	owner.Env.Network = network.ID{}
	if signs(owner.Sign(key, 2*time.Minute)) || !signs(newer) {
		t.Error("an older version is taken, or a newer one is not")
	}
	p.net.Advance(time.Minute)
	p.settle()
	if !p.serves(Copy{Record: newer, Point: point}) || p.journal.ReadErr() != nil || p.ledger.used != used {
		t.Errorf("it does not serve the update, reports %v, or has miscounted", p.journal.ReadErr())
	}
}

func TestARecordThatTheDiskHasLostIsMissedByRepairAndNotDenied(t *testing.T) {
	p, c := library(100, 1), fresh(5, 0)
	c.owner = c.Record.Version().Owner
	delete(p.saved, disk.InVault(p.vault.address(p.vault.stubs.find(c.Place()).at), ""))
	if a := p.answer(c.Point); len(a.Records) > 0 || !a.Outgrown {
		t.Errorf("a reader got %+v", a)
	}
	if _, n := p.view().Sum(wire.Everything); n != 99 {
		t.Errorf("its fingerprint is of %d copies", n)
	}
	p.offer(c)
	p.settle()
	p.cutPower()
	if !p.serves(c) {
		t.Error("it has not taken the record back")
	}
}

func TestHandoversStayWithTheirStubs(t *testing.T) {
	p := library(300, 1)
	lots := func(b *Brief) Handover { return Handover{Held: uint16(b.Point) | 1} }
	for b := range p.Strays(keyspace.Ball{}, wire.Everything) {
		b.Handover = lots(b)
	}
	for i := range 1000 {
		p.offer(version(i, 1, 0, time.Minute))
		p.settle()
	}
	p.net.Advance(30 * time.Minute)
	p.settle()
	strays := 0
	for b := range p.Strays(keyspace.Ball{}, wire.Everything) {
		strays++
		if b.Handover != lots(b) || *p.Handover(b.Listing()) != lots(b) {
			t.Fatalf("a stray has %v, and not %v", b.Handover, lots(b))
		}
	}
	if strays != 300 {
		t.Errorf("there are %d strays", strays)
	}
}

func TestEveryKeyInAVaultIsTendedOnceAndNoSearchGoesThroughAll(t *testing.T) {
	const keys, oneIn = 3 * tendStride, 2048
	p := library(keys, 1)
	needs, tended, want := func(b *Brief) bool { return b.Point%oneIn == 0 }, 0, 0
	for b := range p.Briefs(wire.Everything) {
		if needs(b) {
			want++
		}
	}
	for range want + 10 {
		before := p.Glances()
		point, found := p.Neediest(needs, func(a, b keyspace.Point) bool { return a > b })
		if glances := p.Glances() - before; glances > keys/2 {
			t.Fatalf("a search went through %d copies", glances)
		}
		if found {
			p.With([]keyspace.Point{point}, func(error) { tended += len(p.Untended(point, 1, needs)) })
			p.settle()
		}
	}
	if tended != want {
		t.Errorf("%d copies were tended, and not %d", tended, want)
	}
}

// fillForgetfully fills a store without the memory for a disk. It offers only keys that are new, so nothing is read.
func (p *pager) fillForgetfully(offer func(i int) Copy) (taken int) {
	for ; p.offer(offer(taken)); taken++ {
		p.journal.Synced(len(p.writes))
		p.writes = p.writes[:0]
		p.net.Advance(0)
	}
	return taken
}

func TestALibraryOfAMillionAndTenThousandIDsLeaveRoomForOthers(t *testing.T) {
	p := library(1, 1)
	if got := p.fillForgetfully(func(i int) Copy { return fresh(1+i, 0) }); got < 1_000_000 {
		t.Errorf("an archivist had room for %d records", got)
	}
	for id := 1; id <= 10_000; id++ {
		first := -id << 16
		own := p.fillForgetfully(func(i int) Copy { return fresh(first+i, id) })
		// Each of these is of another owner, and so takes a party.
		p.fillForgetfully(func(i int) Copy { return salted(fresh(first+i, first+i), 1, id) })
		if want := map[int]int{1: 1000, 10: 64, 100: 8, 1000: 1, 10_000: 1}[id]; own < want {
			t.Errorf("ID %d had room for %d records, and not %d", id, own, want)
		} else if want > 0 {
			t.Logf("ID %d has room for %d records", id, own)
		}
	}
	for owner := -300; owner < 0; owner++ {
		if !p.offer(fresh(owner, owner)) || !p.offer(long(owner, owner, time.Minute)) {
			t.Fatalf("only %d owners could store a record and add addresses to it", owner+300)
		}
	}
}

// benchmarkBoth runs f on a store that is all in memory, and on one of a million records in a vault.
func benchmarkBoth(b *testing.B, f func(b *testing.B, p *pager, keys int)) {
	b.Run("memory", func(b *testing.B) { f(b, library(47_000, defaultStoreSize), 47_000) })
	b.Run("vault", func(b *testing.B) { f(b, library(1_000_000, 1<<20), 1_000_000) })
}

func BenchmarkFingerprint(b *testing.B) {
	benchmarkBoth(b, func(b *testing.B, p *pager, keys int) {
		for name, parts := range map[string]int{"whole": 1, "parts": 16} {
			b.Run(name, func(b *testing.B) {
				for b.Loop() {
					p.view().Split(wire.Everything, parts)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*keys), "ns/copy")
			})
		}
	})
}
