package watching

import (
	"testing"

	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/record"
)

func TestCallersLookAgainEachTimeThatAChangeFallsBetweenTheirLookups(t *testing.T) {
	ws, told := NewWatcher(rpctest.New(1).Add(1).Env, nil, nil, nil), 0
	for range 2 {
		if _, err := ws.Watch(record.Key{}, func() { told++ }); err != nil {
			t.Fatal(err)
		}
	}
	w := ws.byKey[record.Key{}]
	for seq := uint64(0); seq < 10*burst && told == int(seq/2*2); seq++ {
		p := pageOf(query.Cursor{}, w.round, query.Answer{}, w.env.Now())
		p.live = versions{{Owner: 1, Seq: seq}}
		w.looked(p)
	}
	if rounds := told / 2; rounds < burst || rounds > burst+2 {
		t.Errorf("they were told %d times, and a burst is %d", rounds, burst)
	}
}
