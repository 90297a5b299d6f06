package api

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lanternway/lanternway"
)

func TestAnAddressThatIsShownReadsBackAsItself(t *testing.T) {
	const given = "/dns/example.org/tcp/443/tls/http/http-path/a%20b%2Bc"
	a, err := lanternway.ParseAddress(given)
	if err != nil || AddressText(a) != given {
		t.Errorf("it is shown as %s (%v)", AddressText(a), err)
	}
}

func TestAnAddressThatAClientHasVerifiedReadsBackAsItself(t *testing.T) {
	const given = "/dns/example.org/tcp/443/tls/http/http-path/a%20b%2Bc"
	_, clients := startNetwork(t, 8)
	key, _ := lanternway.ParseKey(strings.Repeat("a", 40))
	ask(t, clients[0], "PUT /v1/providers/"+key.String(), `{"addresses": ["`+given+`"]}`).is(t, http.StatusOK)
	clients[1].Verify = true
	answer, err := clients[1].Find(t.Context(), key, Query{})
	if err != nil || fmt.Sprint(answer.Records[0].Addresses) != "["+given+"]" {
		t.Errorf("it is shown as %v (%v)", answer.Records, err)
	}
}

func TestAConditionalWriteChangesNothing(t *testing.T) {
	_, clients := startNetwork(t, 8)
	for _, condition := range []string{"If-None-Match: *", `If-Match: "1"`, "If-Unmodified-Since: Sat, 01 Jan 2000 00:00:00 GMT"} {
		ask(t, clients[0], "PUT /v1/pointers/lock", `{"value": "mine"}`, condition).is(t, http.StatusBadRequest)
		if got := ask(t, clients[0], "GET /v1/pointers", "", condition).is(t, http.StatusOK); strings.Contains(got.body, "lock") {
			t.Fatalf("after %s the node has %s", condition, got.body)
		}
	}
}

func TestAListThatIsBrokenOffHasNoProperEnd(t *testing.T) {
	testnet, _ := startNetwork(t, 8)
	routes := Routes(testnet.Nodes[0])
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithCancel(r.Context())
		cancel() // The server does that when a caller closes its half of the connection.
		routes.ServeHTTP(w, r.WithContext(ctx))
	}))
	defer node.Close()
	response, err := http.Post(node.URL+lookupsPath, "application/json", strings.NewReader(fmt.Sprintf(`{"keys": ["%040d"]}`, 1)))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err == nil {
		t.Errorf("it has ended with %s and %q", response.Status, body)
	}
}
