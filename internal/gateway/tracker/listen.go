package tracker

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"time"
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
	server := &http.Server{Handler: mux, ReadTimeout: 30 * time.Second, MaxHeaderBytes: 16 << 10}
	go func() { _ = server.Serve(selfOnly{listener}) }() // It retries whatever can pass, and ends when it is closed.
	return server, nil
}

// selfOnly hangs up, before reading a byte, unless a connection comes from the very address that it
// goes to. Another machine cannot forge that, since our half of the TCP handshake would never leave this one.
type selfOnly struct{ net.Listener }

func (l selfOnly) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || ipOf(conn.RemoteAddr().String()) == ipOf(conn.LocalAddr().String()) {
			return conn, err
		}
		conn.Close()
	}
}

// serveBound turns away a client that reaches the internet by another way than the node. The node
// would publish an address where the client is not, and if the client is in a VPN, the one that it hides.
func (t *Tracker) serveBound(w http.ResponseWriter, r *http.Request) {
	client := ipOf(r.RemoteAddr)
	isClients := func(a netip.AddrPort) bool { return a.Addr() == client }
	if node := t.wayOut(client); node.IsValid() && node != client && !client.IsLoopback() && !slices.ContainsFunc(t.node.Status().Addresses, isClients) {
		refuse(w, http.StatusOK, fmt.Sprintf("this client goes out from %v and the Lanternway node from %v, "+
			"so the node will not publish its address for you; put both in the same VPN", client, node))
		return
	}
	t.ServeHTTP(w, r)
}

// wayOut returns the local address from which the node reaches the internet, in the same
// IP version as like. It is not valid if the machine has no such way.
func (t *Tracker) wayOut(like netip.Addr) netip.Addr {
	if ip := t.node.Addr().Addr(); !ip.IsUnspecified() {
		return ip
	}
	// Dialling by UDP sends nothing. It has the system choose a route, by all of a VPN's rules.
	anywhere := "192.0.2.1:9"
	if like.Is6() {
		anywhere = "[2001:db8::1]:9"
	}
	conn, err := net.Dial("udp", anywhere)
	if err != nil {
		return netip.Addr{}
	}
	defer conn.Close()
	return ipOf(conn.LocalAddr().String())
}
