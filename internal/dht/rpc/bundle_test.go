package rpc_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// echoPoint answers a Get with so many versions, whose owner is the point that was asked about.
func echoPoint(q *rpc.Inquiry, versions int) {
	page := make([]record.Version, versions)
	page[0].Owner = record.Tag(q.Body.(*wire.Get).Point)
	q.Reply(&wire.Answer{Page: page})
}

// askInTurn queues n Gets for a peer behind a full window, and counts the right answers and the refusals.
func askInTurn(t *testing.T, net *rpctest.Network, us, them *rpctest.Node, n int) (right, refused int) {
	t.Helper()
	for other := answering(net, 0); !us.Endpoint.Queued(); {
		us.Endpoint.Call(new(rpc.Job), other.Contact, &wire.Sync{}, patience, func(*wire.Packet) {})
	}
	for i := range n {
		get := &wire.Get{Point: keyspace.Point(i), Have: make([]record.Version, 1)}
		us.Endpoint.Call(new(rpc.Job), them.Contact, get, patience, func(reply *wire.Packet) {
			answer, answered := rpc.BodyOf[*wire.Answer](reply)
			switch {
			case reply == nil:
				t.Errorf("request %d had no reply", i)
			case !answered:
				refused++
			case answer.Page[0].Owner == record.Tag(i):
				right++
			}
		})
	}
	net.Advance(5 * time.Second)
	return right, refused
}

func TestRequestsThatShareDatagramsEachGetTheirOwnReply(t *testing.T) {
	const requests = 300
	net := rpctest.New(1)
	for name, serve := range map[string]func(*rpc.Inquiry){
		"short": func(q *rpc.Inquiry) { echoPoint(q, 1) },
		"late": func(q *rpc.Inquiry) {
			net.After(time.Duration(net.Rand.IntN(5))*time.Millisecond, func() { echoPoint(q, 1) })
		},
		"of any length": func(q *rpc.Inquiry) {
			most := (q.Room - wire.EmptyAnswerSize) / wire.VersionSize
			echoPoint(q, min(1+net.Rand.IntN(2*most), most))
		},
	} {
		us, them := answering(net, 0), answering(net, 0)
		them.Serve = serve
		right, _ := askInTurn(t, net, us, them, requests)
		if got := them.Endpoint.Counters.Received; right != requests || got.Bytes > requests*150 {
			t.Errorf("%d of the replies that were %s were right, for %+v", right, name, got)
		}
	}
}

func TestAPeerThatIsTooBusyToOpenABundleRefusesAllOfIt(t *testing.T) {
	net := rpctest.New(1)
	us, them := answering(net, 0), answering(net, 0)
	fallBehind(net, them, 2*rpc.ReplyWait, time.Minute)
	if _, refused := askInTurn(t, net, us, them, 100); refused != 100 {
		t.Errorf("%d were refused", refused)
	}
}

func TestAnAskerWhoseAddressHasChangedGetsANewTicket(t *testing.T) {
	net := rpctest.New(1)
	us, them := answering(net, 0), answering(net, 0)
	them.Serve = func(q *rpc.Inquiry) { echoPoint(q, 1) }
	askInTurn(t, net, us, them, 10)
	us.Move(netip.MustParseAddrPort("12.0.0.1:7500"))
	_, refused := askInTurn(t, net, us, them, 10)
	if right, _ := askInTurn(t, net, us, them, 10); refused != 10 || right != 10 {
		t.Errorf("%d of 10 were refused with the old ticket, and then %d answered", refused, right)
	}
}
