package via_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/public/publictest"
	"github.com/lanternway/lanternway/internal/record"
)

func TestAHybridTorrentsProvidersAreFoundUnderBothHashes(t *testing.T) {
	magnet := "magnet:?xt=urn:btih:" + content.String() + "&xt=urn:btmh:1220" + strings.Repeat("ab", 32)
	hybrid, _ := lanternway.ParseContent(magnet)
	second := record.ProvidersOf(hybrid.Keys[1].Multihash())
	offers := func(under record.Key, from, to int) (records []record.Record) {
		for _, o := range owners()[from:to] {
			records = append(records, o.Sign(publictest.Offer(under, time.Now(), 1)))
		}
		return records
	}
	withEachReader(t, func(t *testing.T, read reader) {
		for _, c := range []struct{ firstEnd, secondStart, all, limit int }{
			{0, 0, 1, 20}, {2, 1, 3, 20}, {1, 1, 2, 1}, {25, 25, 50, 7},
		} {
			gateway := gatewayOf(append(offers(key, 0, c.firstEnd), offers(second, c.secondStart, c.all)...)...)
			got := read(t, request{Dir: t.TempDir(), Gateways: serve(t, gateway), Limit: c.limit, Magnet: magnet})
			if got.Status != "settled" || len(got.versions(t)) != c.all {
				t.Errorf("for %+v, %d are %s", c, len(got.Records), got.Status)
			}
		}
	})
}
