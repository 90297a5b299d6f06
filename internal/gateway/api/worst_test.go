//go:build !race

package api

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"

	"github.com/lanternway/lanternway"
)

// Each input is as long as its route allows, and then ten times that. Decoding one of the long words takes minutes.
func TestTheWorstInputsTakeLittleMemoryAndTime(t *testing.T) {
	// It must not run in parallel, since it counts all that the process allocates.
	testnet, err := lanternway.StartTestnet(t.Context(), 8)
	if err != nil {
		t.Fatal(err)
	}
	defer testnet.Close()
	routes := Routes(testnet.Nodes[0])
	for _, other := range testnet.Nodes[1:] {
		other.Close() // What they allocate would be counted too.
	}
	const file = "--B\r\nContent-Disposition: form-data; name=%q; filename=\"a.torrent\"\r\n\r\n"
	const end, key = "\r\n--B--\r\n", `{"keys": ["bafkqaaa"], `
	for _, c := range []struct {
		route, head, repeated, tail string
		limit                       int
	}{
		{"POST /v1/lookups", `{"keys": ["z`, "2", `"]}`, maxLookupsBody},
		{"POST /v1/lookups", `{"keys": [`, `"",`, `""]}`, maxLookupsBody},
		{"POST /v1/lookups", `{"keys": `, "[", "", maxLookupsBody},
		{"POST /v1/lookups", key, `"limit": 0, `, `"limit": 0}`, maxLookupsBody},
		{"POST /v1/batch", `{"keys": ["/ipfs/z`, "2", `"]}`, maxBody},
		{"POST /v1/batch", key + `"addresses": ["/p2p/Qm`, "2", `"]}`, maxBody},
		{"POST /v1/batch", key + `"addresses": [`, `"/tls",`, `"/tls"]}`, maxBody},
		{"POST /v1/batch/progress", `{"keys": [`, `"",`, `""]}`, maxBody},
		{"POST /v1/names", `{"names": {"z`, "2", `": "a"}}`, maxBody},
		{"PUT /v1/pointers/p", `{"value": "`, `\ud83d\ude00`, `"}`, maxBody},
		{"POST /v1/keys", fmt.Sprintf(file, "link") + "magnet:?", "&", end, maxBody},
		{"POST /v1/keys", fmt.Sprintf(file, "file") + "d4:infod", "1:a0:", "ee" + end, 16 << 20},
		{"POST /v1/keys", fmt.Sprintf(file, "file") + "d4:info", "l", end, 16 << 20},
	} {
		for _, size := range []int{c.limit - 200, 10 * c.limit} {
			method, path, _ := strings.Cut(c.route, " ")
			body := c.head + strings.Repeat(c.repeated, size/len(c.repeated)) + c.tail
			request, response := httptest.NewRequest(method, path, io.NopCloser(strings.NewReader(body))), httptest.NewRecorder()
			request.Header.Set("Content-Type", "multipart/form-data; boundary=B")
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			routes.ServeHTTP(response, request)
			runtime.ReadMemStats(&after)
			refused := response.Code == http.StatusBadRequest || strings.Contains(response.Body.String(), `"error":`)
			if took := (after.TotalAlloc - before.TotalAlloc) >> 20; !refused || took > 128 {
				t.Errorf("%s with %d bytes of %q allocates %d MiB, and answers %.200s", c.route, size, c.repeated, took, response.Body)
			}
		}
	}
}
