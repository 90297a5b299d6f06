package ipfs

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/lease/leasetest"
	"github.com/lanternway/lanternway/internal/knownbug"
)

func TestTheRoundOfAKuboThatIsNotAttachedIsMadeUpForAfterItsLeasesHaveRunOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &fakeNode{}
		book := leasetest.New(t, node)
		ask(routerOn(t, node, book), "PUT", "providers/", "", provideBodyFor(kubo, cids(1)[0], "", 24*time.Hour))
		time.Sleep(25 * time.Hour)
		knownbug.Shows(t, "Y4", leased(routerOn(t, node, book), cids(1)) == 0, "the file waits for Kubo's next round")
	})
}

// A crowdedNode has a second page for every key.
type crowdedNode struct {
	*fakeNode
	second lanternway.Answer
}

func (n crowdedNode) Find(_ context.Context, _ lanternway.Key, q lanternway.Query) (lanternway.Answer, error) {
	if q.Cursor != "" {
		return n.second, nil
	}
	return lanternway.Answer{Records: n.providers.Records, Next: "second"}, nil
}

func TestAHostIsFoundThoughOthersFillTheFirstPageUnderItsID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		id, hosts := peerIDOf(lanternway.PeerKey{1}), []lanternway.Record{record(2, "/ip4/192.0.2.9/tcp/4001/p2p/"+idOf(1))}
		node := &fakeNode{providers: lanternway.Answer{Records: hosts}}
		rt := newRouter(t, node)
		if _, err := rt.FindPeer(t.Context(), id); err != nil {
			t.Fatalf("alone under its ID, the host is not found: %v", err)
		}
		rt.node, node.providers.Records = crowdedNode{node, lanternway.Answer{Records: hosts}}, nil
		for member := range byte(20) {
			node.providers.Records = append(node.providers.Records, record(10+member, "/ip4/192.0.2.66/tcp/1"))
		}
		_, err := rt.FindPeer(t.Context(), id)
		knownbug.Shows(t, "V5", errors.Is(err, lanternway.ErrNotFound), "a host whose record is on the second page is not found")
	})
}
