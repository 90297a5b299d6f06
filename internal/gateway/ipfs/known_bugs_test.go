package ipfs

import (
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
