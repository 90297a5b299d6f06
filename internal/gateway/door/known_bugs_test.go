package door

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lanternway/lanternway/internal/knownbug"
)

func TestAPlainForwarderGivesNobodyTheAPI(t *testing.T) {
	verdict := make(chan error, 1)
	node := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		verdict <- Guard{Token: "secret"}.Admit(r)
	}))
	defer node.Close()
	forwarder, err := net.Dial("tcp", node.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer forwarder.Close()
	stranger, outside := net.Pipe()
	defer stranger.Close()
	go io.Copy(forwarder, outside)
	io.WriteString(stranger, "GET /v1/status HTTP/1.1\r\nHost: localhost\r\n\r\n")
	knownbug.Shows(t, "V5", <-verdict == nil, "a stranger has come in without the token")
}
