package ipfs

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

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

func TestARelayAtTheHomesAddressIsNotPublishedInAVPN(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const home = "/ip4/198.51.100.1"
		rt := newRouter(t, &fakeNode{})
		rt.gate = tunnelGate{}
		ask(rt, "PUT", "providers/", "", provideBody(kubo, "", `"/ip4/192.168.1.2/tcp/1","`+home+`/tcp/2/p2p/`+kubo+`/p2p-circuit"`))
		id, _ := parsePeerID(kubo)
		knownbug.Shows(t, "relay-at-home", strings.Contains(fmt.Sprint(rt.lastOf(id).Addresses), home), "the lease has the home's address")
	})
}
