package interop

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway/lab/testbed"
)

func kuboFollowsAName(t *testing.T, internet *testbed.Internet) {
	ipfs, from, to := tool(t, "ipfs"), join(t, internet), join(t, internet)
	for _, h := range []*testbed.Node{from, to} {
		prepareKubo(t, h)
		startKubo(t, h, "Addresses.Swarm", `["/ip4/0.0.0.0/tcp/4001"]`)
	}
	names := map[string]string{"self": from.Run(ipfs, "id", "--format", "<id>"), "news": from.Run(ipfs, "key", "gen", "news")}
	for key, name := range names {
		for range 2 {
			randomFile(t, from.Host, "file")
			path := "/ipfs/" + from.Run(ipfs, "add", "--quieter", "file")
			began := time.Now()
			testbed.Eventually(t, "the name is published", func() bool {
				_, err := from.Try(ipfs, "name", "publish", "--key", key, path)
				return err == nil
			})
			published, got := time.Now(), ""
			// A lookup may time out here, where members keep leaving. The first answer must be the newest.
			testbed.Eventually(t, "the name is resolved", func() bool {
				var err error
				got, err = to.Try(ipfs, "name", "resolve", "--nocache", name)
				return err == nil
			})
			if strings.TrimSpace(got) != path {
				t.Fatalf("%s stands for %s, want %s", key, got, path)
			}
			t.Logf("published in %v, and resolved %v later", published.Sub(began), time.Since(published))
		}
	}
	if peers := to.Run(ipfs, "swarm", "peers"); peers != "" {
		t.Errorf("the two have met: %s", peers)
	}
}

func kubosNameStaysInItsVPN(t *testing.T, internet *testbed.Internet) {
	ipfs, h := tool(t, "ipfs"), newVPNHome(t, internet)
	h.connect()
	h.startNode()
	h.startKubo("Addresses.Swarm", `["/ip4/10.8.0.2/tcp/4001"]`)
	key := h.addToKubo()
	h.confirm(h.exit)
	h.expectAt(h.exit, key)
	h.Try(ipfs, "name", "publish", "--resolve=false", "/ipfs/bafkqaaa")

	reader := internet.Members[0]
	url := reader.API.URL + "/routing/v1/ipns/" + h.Run(ipfs, "id", "--format", "<id>")
	answersWith := func(mediaType string) func() bool {
		return func() bool {
			response, err := reader.HTTP().Get(url)
			if err != nil {
				return false
			}
			defer response.Body.Close()
			return response.StatusCode == http.StatusOK && strings.HasPrefix(response.Header.Get("Content-Type"), mediaType)
		}
	}
	testbed.Eventually(t, "the name is found", answersWith("application/vnd.ipfs.ipns-record"))
	h.drop()
	testbed.Eventually(t, "the name is withdrawn", answersWith("text/plain"))
	h.dig("tun0")
	h.connect()
	testbed.Eventually(t, "the name is back", answersWith("application/vnd.ipfs.ipns-record"))
}
