package door

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"testing"
)

func TestTheNodeKnocksOnlyAtTheCallersOwnPort(t *testing.T) {
	listen := func() (*net.TCPListener, uint16) {
		l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { l.Close() })
		return l, uint16(l.Addr().(*net.TCPAddr).Port)
	}
	_, own := listen()
	listener, others := listen()
	file, _ := listener.File()
	other := exec.CommandContext(t.Context(), "sleep", "600")
	if other.ExtraFiles = []*os.File{file}; other.Start() != nil {
		t.Fatal("no other process starts")
	}
	t.Cleanup(func() { other.Wait() })
	file.Close()
	listener.Close()

	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for _, port := range []uint16{own, others} {
			at, _ := CallerOf(r).Listening(port)
			fmt.Fprint(w, at.IsValid(), " ")
		}
	}))
	defer server.Close()
	response, err := server.Client().Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	if got, _ := io.ReadAll(response.Body); string(got) != "true false " {
		t.Errorf("its own port and another program's are its: %s", got)
	}
}
