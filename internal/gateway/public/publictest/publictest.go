// Package publictest stands in for the node behind a gateway. Its records are real, and so are its pages and cursors,
// but they come from a table, so a test can have hundreds of owners and gateways that live in the past.
package publictest

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/paging"
	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// Rules are those of every Node's network.
var Rules = network.Rules{
	Name: "gateways", Puzzle: identity.Puzzle{MemoryKiB: 8, Difficulty: 2, Salt: [32]byte{7}},
	MaxLifetime: 48 * time.Hour, Private: true,
}

// Network returns the network that has Rules.
func Network() *lanternway.Network {
	return &lanternway.Network{Name: Rules.Name, Puzzle: Rules.Puzzle, MaxLifetime: Rules.MaxLifetime, Private: true}
}

// An Owner signs records.
type Owner struct {
	Key    identity.Key
	Secret identity.Secret
}

// NewOwner returns the same owner for the same number. Its key has done the network's work, or has not.
func NewOwner(number int, hasWorked bool) Owner {
	for try := 0; ; try++ {
		secret := identity.Secret(sha256.Sum256(fmt.Append(nil, number, try)))
		if _, valid := Rules.Puzzle.Try(secret.Key()); valid == hasWorked {
			return Owner{secret.Key(), secret}
		}
	}
}

// Sign signs d in the network that has Rules.
func (o Owner) Sign(d record.Draft) record.Record {
	d.Owner = o.Key
	r, err := d.Sign(Rules.ID(), identity.NewKeyring(o.Secret))
	if err != nil {
		panic(err)
	}
	return r
}

// Offer returns a version that was made at some time and lives for an hour, with a port in its one address.
func Offer(key record.Key, made time.Time, port int) record.Draft {
	address := multiaddr.StringCast(fmt.Sprint("/ip4/192.0.2.7/tcp/", port))
	return record.Draft{
		Key: key, Seq: record.SeqAt(made), Expires: made.Add(time.Hour), Keep: made.Add(time.Hour),
		Addresses: [][]byte{address.Bytes()},
	}
}

// Withdrawal returns a version that ends an earlier Offer.
func Withdrawal(key record.Key, made time.Time) record.Draft {
	d := Offer(key, made, 1)
	d.Withdrawn, d.Addresses = true, nil
	return d
}

// A Node answers with the versions that it has been given.
type Node struct {
	// Node is nil, and stands for the methods that no gateway calls.
	*lanternway.Node
	// Behind is how slow its clock is. Before, if set, is called at each lookup, and may fail it.
	Behind time.Duration
	Before func(context.Context) error
	// Lookups counts them, and Changes is every key's generation.
	Lookups, Changes atomic.Uint64

	mu       sync.Mutex
	versions map[record.Key]map[record.Tag]record.Record
}

// Hold has records take the places of their owners' others.
func (n *Node) Hold(records ...record.Record) *Node {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.versions == nil {
		n.versions = map[record.Key]map[record.Tag]record.Record{}
	}
	for _, r := range records {
		if n.versions[r.Key()] == nil {
			n.versions[r.Key()] = map[record.Tag]record.Record{}
		}
		n.versions[r.Key()][r.Version().Owner] = r
	}
	return n
}

// Network, Now and Generation are those of a [lanternway.Node].
func (*Node) Network() *lanternway.Network { return Network() }

// Now is by n's own clock.
func (n *Node) Now() time.Time { return time.Now().Add(-n.Behind) }

// Generation is the same for all keys.
func (n *Node) Generation([]record.Key) uint64 { return n.Changes.Load() }

// FindUnder shows no version that has ended, as a real lookup need not.
func (n *Node) FindUnder(ctx context.Context, keys []record.Key, q lanternway.Query) (a lanternway.Answer, err error) {
	if err := n.begin(ctx); err != nil {
		return a, err
	}
	source := paging.Source{Env: env.New(n.Now(), Rules, identity.ID{}, nil, [32]byte{}, nil), Marks: noMarks{}}
	source.Read = func(q query.Query, _ func([]record.Record), done func(query.Answer, presence.Findings)) paging.Reading {
		done(n.page(q), presence.Findings{})
		return nil
	}
	_, invalid := source.Start(paging.Request{Keys: keys, Limit: q.Limit, Cursor: q.Cursor}, nil, func(p paging.Answer) {
		a, err = lanternway.Answer{Next: p.Cursor}, p.Err
		for _, r := range p.Records {
			a.Records = append(a.Records, shown(r))
		}
	})
	return a, cmp.Or(invalid, err)
}

// FindOwners is that of a [lanternway.Node].
func (n *Node) FindOwners(ctx context.Context, key record.Key, owners []record.Tag) (a lanternway.Answer, err error) {
	for _, r := range n.under(key) {
		switch {
		case !slices.Contains(owners, r.Version().Owner):
		case r.Live(n.Now()):
			a.Records = append(a.Records, shown(r))
		default:
			a.Ended = append(a.Ended, shown(r))
		}
	}
	return a, n.begin(ctx)
}

func (n *Node) begin(ctx context.Context) error {
	n.Lookups.Add(1)
	if n.Before == nil {
		return nil
	}
	return n.Before(ctx)
}

func (n *Node) under(key record.Key) []record.Record {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Collect(maps.Values(n.versions[key]))
}

// page draws a first page by lot, so no two gateways show the same owners of a large key.
func (n *Node) page(q query.Query) (a query.Answer) {
	page := wire.Page{Salt: q.From.Salt}
	if q.From.After == 0 {
		page.Salt = rand.Uint32()
	}
	rank := func(r record.Record) uint64 { return page.Rank(r.Version().Owner) }
	a.Records = slices.DeleteFunc(n.under(q.Key), func(r record.Record) bool {
		return !r.Live(n.Now()) || rank(r) <= q.From.After
	})
	slices.SortFunc(a.Records, func(x, y record.Record) int { return cmp.Compare(rank(x), rank(y)) })
	if len(a.Records) > q.Limit {
		a.Records, a.Next = a.Records[:q.Limit], query.Cursor{Salt: page.Salt, After: 1}
		if q.From.After > 0 {
			a.Next.After = rank(a.Records[q.Limit-1])
		}
	}
	return a
}

func shown(r record.Record) lanternway.Record {
	s := lanternway.Record{
		Owner: r.Owner(), Seq: r.Edit(), Renewal: r.Renewal(), Expires: r.Expires(), Withdrawn: r.Withdrawn(),
		Value: r.Value(), Signed: []byte(r.Signed()),
	}
	for _, b := range r.Addresses() {
		if a, err := multiaddr.NewMultiaddrBytes(b); err == nil {
			s.Addresses = append(s.Addresses, a)
		}
	}
	return s
}

type noMarks struct{}

func (noMarks) Recall(_ []record.Record, then func(error))         { then(nil) }
func (noMarks) Returnable(records []record.Record) []record.Record { return records }
