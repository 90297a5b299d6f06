package tracker

import (
	"io"
	"net"
	"net/http"
	"time"

	"github.com/lanternway/lanternway/internal/gateway/door"
)

// Listen also serves t on TCP at the node's own address and port, to this machine only.
//
// It is for a client that binds its sockets to a network interface, as qBittorrent always does.
// Such a socket cannot reach 127.0.0.1, but it can reach the address of its own interface, which
// Linux lets it write as 0.0.0.0. The API is not behind this port at all.
func (t *Tracker) Listen() (io.Closer, error) {
	listener, err := net.Listen("tcp", t.node.Addr().String())
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.HandleFunc(Path, t.serveBound)
	mux.HandleFunc(ScrapePath, t.serveBound)
	server := &http.Server{
		Handler: mux, ConnContext: door.Accepted, ConnState: door.Count,
		ReadTimeout: 30 * time.Second, MaxHeaderBytes: 16 << 10,
	}
	go func() { _ = server.Serve(door.SelfOnly(listener)) }() // It retries whatever can pass, and ends when it is closed.
	return server, nil
}

func (t *Tracker) serveBound(w http.ResponseWriter, r *http.Request) {
	r = door.Arrive(r)
	if err := (door.Guard{Bound: true}).Admit(r); err != nil {
		refuse(w, http.StatusForbidden, err.Error())
		return
	}
	t.ServeHTTP(w, r)
}
