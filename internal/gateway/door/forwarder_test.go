package door

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

// A plain forwarder's connection is the same as a local script's, down to the last byte, so no guard can refuse only the
// first. docs/limits.md says so. A forwarder that owns up by any header must be refused.
func TestAForwarderThatAddsAHeaderGivesNobodyTheAPI(t *testing.T) {
	verdict := make(chan error, 1)
	node := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		verdict <- Guard{Token: "secret"}.Admit(r)
	}))
	defer node.Close()
	for header, isAdmitted := range map[string]bool{
		"Accept": true, "Forwarded": false, "Via": false, "X-Forwarded-For": false, "X-Forwarded-Host": false, "X-Real-IP": false,
	} {
		conn, err := net.Dial("tcp", node.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		io.WriteString(conn, "GET /v1/status HTTP/1.1\r\nHost: localhost\r\n"+header+": x\r\n\r\n")
		if err := <-verdict; (err == nil) != isAdmitted {
			t.Errorf("with %s, the guard says %v", header, err)
		}
		conn.Close()
	}
}
