package interop

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/lab/testbed"
)

type story func(*testing.T, *testbed.Internet)

func TestClients(t *testing.T) {
	internet := testbed.NewInternet(t)
	// The stories mostly wait, so all run at once however few cores there are.
	var all sync.WaitGroup
	for name, tell := range map[string]story{
		"aria2 to Transmission by torrent": byTorrent(aria2, transmission),
		"aria2 to Transmission by magnet":  byMagnet(aria2, transmission),
		"Transmission to aria2 by torrent": byTorrent(transmission, aria2),
		"Transmission to aria2 by magnet":  byMagnet(transmission, aria2),
		"a visitor by HTTP and a member":   visitorAndMember("http"),
		"a visitor by UDP and a member":    visitorAndMember("udp"),
		"Kubo to Kubo":                     kuboToKubo,
		"Kubo resumes":                     kuboResumes,
		"a file in a folder":               aFileInAFolderIsFound,
		"Kubo's settings come back":        kubosSettingsStayAndComeBack,
		"Kubo follows a name":              kuboFollowsAName,
		"Kubo's name stays in its VPN":     kubosNameStaysInItsVPN,
		"Kubo with IPv6":                   kuboWithIPv6,
		"Kubo behind a proxy":              kuboBehindAProxy,
		"Kubo keeps its LAN":               kuboKeepsItsLAN,
		"Kubo on two links":                kuboOnTwoLinks,
		"Kubo's round without a link":      kubosRoundWithoutALink,
		"Kubo names only a bridge":         kuboNamesOnlyABridge,
		"Kubo before the link":             kuboBeforeTheLink,
		"too many connections":             connectionsLeaveDescriptors,
		"boxo":                             boxo,
		"pages cannot publish":             pagesCannotPublish,
	} {
		all.Go(func() { t.Run(name, func(t *testing.T) { tell(t, internet) }) })
	}
	all.Wait()
}

func pagesCannotPublish(t *testing.T, internet *testbed.Internet) {
	node := join(t, internet)
	for request, want := range map[string]int{
		"GET /announce?info_hash=01234567890123456789&port=6881":                   http.StatusForbidden,
		"PUT /routing/v1/providers/":                                               http.StatusForbidden,
		"GET /routing/v1/providers/QmYyQSo1c1Ym7orWxLYvCrM2EmxFTANf8wXmmE7DWjhx5N": http.StatusForbidden,
	} {
		method, path, _ := strings.Cut(request, " ")
		r, _ := http.NewRequest(method, node.API.URL+path, nil)
		r.Header.Set("Sec-Fetch-Site", "cross-site")
		if response, err := node.HTTP().Do(r); err != nil || response.StatusCode != want {
			t.Errorf("%s: got %v, %v; want %d", request, response, err, want)
		}
	}
}

// join adds a host with a node that is ready for use.
func join(t *testing.T, internet *testbed.Internet) *testbed.Node {
	host, _ := internet.NewHost(t)
	node := internet.StartNode(host)
	node.Await(lanternway.Serving)
	return node
}

// provides reports whether asker finds a record of owner's under key.
func provides(t *testing.T, asker, owner *testbed.Node, key lanternway.Key) bool {
	var answer api.Answer
	testbed.Eventually(t, fmt.Sprint("a lookup settles for ", key), func() bool {
		var err error
		answer, err = asker.API.Find(t.Context(), key, api.Query{})
		return err == nil || errors.Is(err, lanternway.ErrNotFound)
	})
	for _, r := range answer.Records {
		if r.Owner == owner.Key {
			return true
		}
	}
	return false
}

func randomFile(t *testing.T, h *testbed.Host, name string) []byte {
	content := make([]byte, 2<<20)
	rand.Read(content)
	write(t, h, name, content)
	return content
}

func write(t *testing.T, h *testbed.Host, name string, content []byte) {
	if err := os.WriteFile(filepath.Join(h.Dir, name), content, 0o600); err != nil {
		t.Fatal(err)
	}
}
