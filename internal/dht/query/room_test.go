package query

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// sized returns records of n new owners that come as near to the given size as they may, and little in common.
func (s *scene) sized(n, size int) (records []record.Record) {
	for _, owner := range s.Scatter(n, rpctest.Anywhere) {
		ends := s.Now().Add(time.Hour)
		d := record.Draft{Key: key, Owner: owner.Key, Seq: record.SeqAt(s.Now()), Expires: ends, Keep: ends}
		d.Addresses = [][]byte{{101}, {102}, {103}, {104}, {105}, {106}, {107}, {108}}
		r, _ := d.Sign(owner.Env.Network, owner.Env.Keys)
		for i := range size - len(r.Signed()) {
			a := d.Addresses[i%8]
			if d.Addresses[i%8] = append(a, byte(s.Rand.Uint32())); d.Check() != nil {
				d.Addresses[i%8] = a
			}
		}
		r, _ = d.Sign(owner.Env.Network, owner.Env.Keys)
		records = append(records, r)
	}
	return records
}

// holdAndName has every node hold records, and name so many of the others as sources.
func (s *scene) holdAndName(sources int, records []record.Record) {
	for _, node := range s.nodes {
		server := storage.NewServer(node.Env, node.Endpoint, disk.NewJournal(node.Env, new([]disk.Entry)), 1<<30)
		server.Sources = func(keyspace.Point) (named []wire.Source) {
			for _, source := range s.nodes[:sources] {
				named = append(named, wire.Source{Contact: source.Contact})
			}
			return named
		}
		for _, r := range records {
			server.Put(s.Now(), storage.Copy{Record: r, Point: key.Point(node.Env.Network, 0)})
		}
		node.Serve = func(q *rpc.Inquiry) {
			if get, ok := q.Body.(*wire.Get); ok {
				server.ServeGet(q, get, storage.Replica)
			} else {
				q.Reply(&wire.Found{})
			}
		}
	}
}

func TestNoHonestAnswerCountsAsALieAtAnySizeOfRecord(t *testing.T) {
	for _, size := range []int{500, 850, 950, record.MaxSize} {
		for _, c := range []struct{ long, short, sources int }{{1, 0, 3}, {19, 0, 0}, {3, 12, 0}, {40, 0, 0}, {20, 30, 3}} {
			s := newScene(24)
			records := slices.Concat(s.sized(c.short, 200), s.sized(c.long, size))
			s.holdAndName(c.sources, records)
			for range 5 {
				a, _ := s.read(Query{})
				framed := slices.ContainsFunc(s.nodes, func(n *rpctest.Node) bool { return s.Finder.Directory.Liar(n.Position) })
				if framed || len(a.Records) != min(len(records), wire.MaxLimit) {
					t.Errorf("%+v of %d bytes: %d came (%v), and a holder is taken for a liar: %t", c, size, len(a.Records), a.Err, framed)
					break
				}
			}
		}
	}
}

func TestALiarCannotPleadLackOfRoomToKeepAnOwnerOffThePage(t *testing.T) {
	s := newScene(24)
	records, _ := s.versions(15)
	s.hold(s.nodes, records...)
	tamper(s.nodes[:4], func(get *wire.Get, a *wire.Answer) bool {
		bluff := record.Version{Owner: records[0].Version().Owner, Seq: records[0].Seq() + 1<<40}
		*a = wire.Answer{Replica: true, More: true, Sources: []wire.Source{{Contact: s.nodes[0].Contact}}}
		if get.Limit > 0 {
			a.Page = []record.Version{bluff}
		}
		for _, have := range get.Have {
			a.Others = append(a.Others, record.Version{Owner: have.Owner, Seq: bluff.Seq})
		}
		return true
	})
	if a, _ := s.read(Query{}); len(a.Records) != len(records) {
		t.Errorf("%d records came (%v)", len(a.Records), a.Err)
	}
}

func TestAForgerIsDistrustedOnlyForAWhile(t *testing.T) {
	s := newScene(24)
	table, forger := s.Finder.Directory, s.nodes[0].Position
	table.Caught(forger)
	if s.Advance(15 * time.Minute); !table.Liar(forger) {
		t.Error("it is trusted again at once")
	}
	if s.Advance(10 * time.Minute); table.Liar(forger) {
		t.Error("the verdict never lapses")
	}
}
