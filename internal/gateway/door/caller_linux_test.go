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

func TestTwoCopiesOfOneProgramAreToldApart(t *testing.T) {
	if url := os.Getenv("SECOND_COPY_ASKS"); url != "" {
		http.Get(url)
		return
	}
	first, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	listens := make(chan bool, 2)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		at, _ := CallerOf(r).Listening(uint16(first.Addr().(*net.TCPAddr).Port))
		listens <- at.IsValid()
	}))
	defer server.Close()
	http.Get(server.URL)
	second := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name())
	if second.Env = append(os.Environ(), "SECOND_COPY_ASKS="+server.URL); second.Run() != nil || len(listens) != 2 {
		t.Fatal("one of them has not asked")
	}
	if got := fmt.Sprint(<-listens, <-listens); got != "true false" {
		t.Errorf("the first one's port is the first's and the second's: %s", got)
	}
}

func TestThePortsOfTwoCopiesWithOneControlPortAreNotMixed(t *testing.T) {
	var port uint16
	for i, want := range []int{1, 0} {
		other := exec.CommandContext(t.Context(), "sleep", "600")
		for _, at := range []uint16{port, 0} {
			l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(2+i)), Port: int(at)})
			if err != nil {
				t.Fatal(err)
			}
			if port == 0 {
				port = uint16(l.Addr().(*net.TCPAddr).Port)
			}
			file, _ := l.File()
			defer file.Close()
			l.Close()
			other.ExtraFiles = append(other.ExtraFiles, file)
		}
		if err := other.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { other.Wait() })
		if got := PortsOf("sleep", port); len(got) > want {
			t.Errorf("with %d copies the ports are %v", i+1, got)
		}
	}
}

func TestACallerThatHasHungUpDoesNotPassTheCheck(t *testing.T) {
	for _, end := range []string{"stays", "closes", "resets"} {
		ended, checked := make(chan bool), make(chan bool)
		server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if ended <- true; end != "stays" {
				<-r.Context().Done()
			}
			checked <- CallerOf(r).Gone
		}))
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
		if <-ended; end == "resets" {
			conn.(*net.TCPConn).SetLinger(0)
		}
		if end != "stays" {
			conn.Close()
		}
		if gone := <-checked; gone == (end == "stays") {
			t.Errorf("a caller that %s is gone: %v", end, gone)
		}
		conn.Close()
		server.Close()
	}
}
