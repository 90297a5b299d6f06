package cache

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/marks"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/dht/rollcall"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// size is the number of members. They make one zone, so it is the holders who advise readers.
const size = 600

var key = record.ProvidersOf([]byte("content"))

// A scene is a network of honest peers that can read, hold and cache. All holders share one store.
type scene struct {
	*rpctest.Network
	point keyspace.Point
	store *storage.Store
	// peers are the closest to the key first.
	peers []*peer
	// held counts the Gets that holders have answered, and declined those that they have not.
	held, declined int
	// unsure has the holders say that they are.
	unsure bool
	// weighed has them go by the real size of their answers. Otherwise they take the key for heavy, so that a
	// small crowd is enough to test the caches.
	weighed bool
}

type peer struct {
	*rpctest.Node
	reader  *query.Reader
	adviser *Adviser
	cache   *Cache
}

// callsRoll has p do so, as a whole peer does.
func (p *peer) callsRoll() {
	p.reader.Finder.Roll = rollcall.New(p.Env, p.Endpoint, p.cache.members)
	p.reader.Finder.Roll.Assume()
}

func newScene() *scene {
	s := &scene{Network: rpctest.New(1), store: storage.NewStore(1 << 30)}
	nodes := s.Scatter(size, rpctest.Anywhere)
	s.point = key.Point(nodes[0].Env.Network, 0)
	grid, journals := membershiptest.NewGrid(nodes), []*disk.Journal{}
	for _, node := range rpctest.Closest(s.point, nodes) {
		members, book := grid.Settle(node)
		table, journal := routing.NewTable(node.Env, members, book), disk.NewJournal(node.Env, new([]disk.Entry))
		p := &peer{Node: node, adviser: NewAdviser(node.Env, node.Endpoint, members)}
		p.reader = &query.Reader{
			Finder: lookup.Finder{Env: node.Env, Endpoint: node.Endpoint, Directory: table}, Marks: marks.New(node.Env, journal),
			Own: func(record.Key) record.Record { return record.Record{} }, Advice: p.adviser.Own,
		}
		p.cache, node.Serve = New(p.reader, members, table), func(q *rpc.Inquiry) { s.serve(p, q) }
		s.peers, journals = append(s.peers, p), append(journals, journal)
	}
	s.Every(50*time.Millisecond, s.Rand, func() {
		for _, j := range journals {
			j.Synced(j.Written() - j.Durable())
		}
	})
	return s
}

func (s *scene) serve(p *peer, q *rpc.Inquiry) {
	get, ok := q.Body.(*wire.Get)
	if !ok {
		q.Reply(&wire.Found{})
	} else if get.ToCache() {
		p.cache.Serve(q, get)
	} else if advice := p.adviser.Asked(q, get); advice.Hot() {
		s.declined++
		q.Reply(&wire.Answer{Advice: advice})
	} else {
		s.held++
		reply := q.Reply
		q.Reply = func(body wire.Body) {
			body.(*wire.Answer).Unsure = s.unsure
			if s.weighed {
				p.adviser.Answered(get.Point, body.(*wire.Answer).Size())
			} else if m := p.adviser.gets.at(p.adviser.env.Elapsed(), get.Point); m != nil {
				m.threshold = &heavy
			}
			reply(body)
		}
		answerFrom(s.store, s.Now(), q, *get)
	}
}

func answerFrom(store *storage.Store, now time.Time, q *rpc.Inquiry, get wire.Get) {
	answer, _ := store.Answer(now, &get, q.Room)
	answer.Replica = true
	q.Reply(answer)
}

// fill puts records in a store, the first for longest.
func (s *scene) fill(store *storage.Store, records ...record.Record) *storage.Store {
	for i, r := range records {
		store.Put(s.Now().Add(time.Duration(i)*time.Millisecond), storage.Copy{Record: r, Point: s.point})
	}
	return store
}

// provide has the holders hold a record from each of n new owners, and returns those and the versions before them.
func (s *scene) provide(n int) (older, newer []record.Record) {
	for _, owner := range s.Scatter(n, rpctest.Anywhere) {
		older, newer = append(older, owner.Sign(key, 10*time.Minute)), append(newer, owner.Sign(key, 5*time.Minute))
	}
	s.fill(s.store, newer...)
	return older, newer
}

// group returns the caches of a page, less any that are holders.
func (s *scene) group(page wire.Page) []*peer {
	point, others := query.GroupPoint(s.point, page, size), slices.Clone(s.peers[2*membership.HomeSize:])
	slices.SortFunc(others, func(a, b *peer) int { return point.Compare(a.Position, b.Position) })
	return others[:membership.HomeSize]
}

// crowd has the peers take turns to read the key, at a rate and for a time, and returns their answers.
func (s *scene) crowd(perSecond int, lasts time.Duration) (answers []query.Answer) {
	n := perSecond * int(lasts/time.Second)
	for i := range n {
		s.peers[s.Rand.IntN(size)].reader.Read(new(rpc.Job), query.Query{Key: key}, nil, func(a query.Answer) { answers = append(answers, a) })
		if s.Advance(time.Second / time.Duration(perSecond)); i == n-1 {
			s.Until(time.Minute, func() bool { return len(answers) == n })
		}
	}
	return answers
}

// readFromCaches has a peer read the key as if its listers had said that it was hot.
func (s *scene) readFromCaches(p *peer) (a query.Answer) {
	job, reader := new(rpc.Job), *p.reader
	reader.Advice = func(keyspace.Point) wire.Advice { return wire.Advice{Open: query.MinGroups} }
	reader.Read(job, query.Query{Key: key}, nil, func(answer query.Answer) { a = answer })
	s.Until(time.Minute, func() bool { return job.Over })
	return a
}

// pay has enough peers ask a cache for a page that it fills, and returns its answer after that.
func (s *scene) pay(cache *peer, page wire.Page) *wire.Answer {
	get := &wire.Get{Page: page, Cached: key}
	for _, payer := range s.peers[:price] {
		payer.Ask(cache.Node, get)
	}
	s.Advance(time.Second)
	answer, _ := s.peers[0].Ask(cache.Node, get).(*wire.Answer)
	return answer
}

func among(records, others []record.Record) int {
	return len(slices.DeleteFunc(slices.Clone(records), func(r record.Record) bool { return !slices.Contains(others, r) }))
}
