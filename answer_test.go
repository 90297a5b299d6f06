package lanternway

import (
	"context"
	"iter"
	"testing"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/record"
)

func TestAnAnswerThatHasWaitedKeepsTheAddressThatAHeartbeatGave(t *testing.T) {
	nodes, key := testnet(t, 9).Nodes, keyNamed("moved")
	provide(t, nodes[0], key)
	a := find(t, nodes[1], key, Query{Online: true})
	moved := multiaddr.StringCast("/ip4/127.0.0.2/udp/7500")
	a.Records[0].Addresses = []multiaddr.Multiaddr{moved}
	if !nodes[1].revise(&a) {
		t.Fatal("the record is gone")
	}
	if got := a.Records[0].Addresses; len(got) != 1 || !got[0].Equal(moved) {
		t.Errorf("the owner is shown at %v", got)
	}
}

func TestAnAnswerLacksAnOfferThatHasRunOutBeforeItsRecord(t *testing.T) {
	nodes, key := testnet(t, 10).Nodes, keyNamed("shared")
	owner := nodes[9]
	leased, brief := multiaddr.StringCast("/ip4/192.0.2.1/tcp/1"), multiaddr.StringCast("/ip4/192.0.2.1/tcp/2")
	owner.driver.Inspect(func(p *dht.Peer, now time.Time) {
		lease := ledger.Offer{Addresses: [][]byte{leased.Bytes()}, Lifetime: time.Hour, Until: now.Add(time.Hour).UnixMilli()}
		p.UseLedger(now, func(b ledger.Book) {
			check(t, b.Change(record.ProvidersOf(key.Multihash()), func(row *ledger.Row, date ledger.Date) {
				row.Say(record.Tracker, []ledger.Offer{lease}, date)
			}))
		})
	})
	_, err := owner.Provide(t.Context(), key, Offer{Addresses: []multiaddr.Multiaddr{brief}, Lifetime: 3 * time.Second, Once: true})
	check(t, err)
	check(t, owner.Close())
	over := time.Now().Add(3 * time.Second)
	next := pull(t, func(ctx context.Context) iter.Seq2[Answer, error] { return nodes[2].Watch(ctx, key, Query{}) })
	for records, _ := next(); len(records) != 1 || len(records[0].Addresses) != 1; {
		records, _ = next()
	}
	time.Sleep(time.Until(over))
	for _, q := range []Query{{}, {Online: true}} {
		if got := find(t, nodes[1], key, q).Records[0].Addresses; len(got) != 1 || !got[0].Equal(leased) {
			t.Errorf("the answer has %v", got)
		}
	}
}
