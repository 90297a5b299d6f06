package share

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lanternway/internal/folder"
	"github.com/lanternway/lanternway/internal/host/portmap"
	"github.com/lanternway/lanternway/internal/network"
)

const (
	// A server has at most maxConnections, and maxFromOne of them from one IPv4 address or one /64.
	maxConnections, maxFromOne = 1000, 64
	// A reader is cut off if it takes longer than stallTime for a request, or for one piece of an answer.
	stallTime, piece = time.Minute, 256 << 10
)

// A Server serves files at URLs that have only their SHA-256.
type Server struct {
	listener net.Listener
	device   string
	at       netip.AddrPort
	// hosts are those of the records. An unspecified one stands for the node's public address.
	hosts  []netip.Addr
	http   http.Server
	mapper *portmap.Mapper
	// outer is the port that the router forwards, or 0.
	outer atomic.Uint32

	mu    sync.Mutex
	conns map[netip.Prefix]int
	total int
}

// Listen opens a port at host:port, for a node with the given rules and, unless that is empty, network interface.
func Listen(address string, rules network.Rules, device string) (*Server, error) {
	listener, err := listenOn(device, address)
	if err != nil {
		return nil, err
	}
	at := listener.Addr().(*net.TCPAddr).AddrPort()
	ip := at.Addr().Unmap().WithZone("")
	s := &Server{listener: listener, at: netip.AddrPortFrom(ip, at.Port()), conns: map[netip.Prefix]int{}}
	s.device = device
	switch {
	case ip.IsUnspecified() && ip.Is6():
		s.hosts = []netip.Addr{netip.IPv4Unspecified(), ip}
	case ip.IsUnspecified(), rules.Allows(s.at):
		s.hosts = []netip.Addr{ip}
	case ip.Is4() && ip.IsGlobalUnicast():
		s.hosts = []netip.Addr{netip.IPv4Unspecified()} // It is behind a router.
	default:
		listener.Close()
		return nil, fmt.Errorf("no other member can reach %v; listen at :%d, or give a proxy's address as --base-url",
			ip, at.Port())
	}
	return s, nil
}

// Addr returns where s listens.
func (s *Server) Addr() netip.AddrPort { return s.at }

// MapPort asks the router to forward the port, and keeps it so. report is called when the outcome changes.
func (s *Server) MapPort(report func(portmap.Mapping)) {
	last := "none"
	s.mapper = portmap.StartTCP(s.at, func(m portmap.Mapping) {
		if m.Err == nil {
			s.outer.Store(uint32(m.External.Port()))
		} else if errors.Is(m.Err, portmap.ErrNoRouter) {
			s.outer.Store(0) // The machine has left that router, or has gone into a VPN.
		}
		if outcome := m.External.String(); outcome != last {
			last = outcome
			report(m)
		}
	})
}

// Serve answers in the background with the files that open gives.
func (s *Server) Serve(open func(folder.Sum) (*os.File, error)) {
	s.http = http.Server{
		Handler: handler(open), ConnState: s.count, ErrorLog: log.New(io.Discard, "", 0),
		ReadHeaderTimeout: stallTime / 4, ReadTimeout: stallTime, WriteTimeout: stallTime, IdleTimeout: stallTime / 4,
		MaxHeaderBytes: 8 << 10,
	}
	go s.http.Serve(s.listener) //nolint:errcheck // It ends only when it is closed.
}

// Close stops s, and gives its port back to the router.
func (s *Server) Close() {
	_ = s.http.Close() // Readers resume elsewhere.
	_ = s.listener.Close()
	if s.mapper != nil {
		s.mapper.Close()
	}
}

func (s *Server) count(conn net.Conn, state http.ConnState) {
	ip := conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	from, _ := ip.Prefix(min(ip.BitLen(), 64)) // It has that many bits.
	s.mu.Lock()
	defer s.mu.Unlock()
	switch state {
	case http.StateNew:
		s.total++
		s.conns[from]++
		if s.total > maxConnections || s.conns[from] > maxFromOne {
			conn.Close()
		}
	case http.StateClosed:
		s.total--
		s.conns[from]--
		if s.conns[from] == 0 {
			delete(s.conns, from)
		}
	}
}

func (s *Server) addressesOf(sum folder.Sum, _ string) ([]string, error) {
	return s.AddressesOf(sum), nil
}

// AddressesOf returns the multiaddrs at which s serves a file.
func (s *Server) AddressesOf(sum folder.Sum) (addresses []string) {
	for _, host := range s.hosts {
		port := s.at.Port()
		if outer := s.outer.Load(); outer != 0 && host == netip.IPv4Unspecified() {
			port = uint16(outer)
		}
		addresses = append(addresses, httpAt(netip.AddrPortFrom(host, port))+"/http-path/"+sum.String())
	}
	return addresses
}

func (s *Server) route() string         { return fmt.Sprint(s.outer.Load()) }
func (*Server) renewed() bool           { return false }
func (s *Server) local() (bool, uint16) { return true, s.at.Port() }

type handler func(folder.Sum) (*os.File, error)

func (open handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		w.Header().Set("Allow", "GET, HEAD")
		http.Error(w, "files can only be fetched", http.StatusMethodNotAllowed)
		return
	}
	digest, err := hex.DecodeString(strings.TrimPrefix(r.URL.Path, "/"))
	if err != nil || len(digest) != len(folder.Sum{}) {
		http.NotFound(w, r)
		return
	}
	sum := folder.Sum(digest)
	file, err := open(sum)
	if errors.Is(err, fs.ErrNotExist) {
		http.NotFound(w, r)
		return
	} else if err != nil {
		http.Error(w, "the file cannot be read now", http.StatusServiceUnavailable) // The error has its name.
		return
	}
	defer file.Close()
	// A browser must never run a file as a page of this origin.
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Content-Disposition", "attachment")
	w.Header().Set("Etag", `"`+sum.String()+`"`)
	if strings.Contains(r.Header.Get("Range"), ",") {
		r.Header.Del("Range") // A server may answer with the whole, and thousands of small ranges cost far more.
	}
	http.ServeContent(pacedWriter{w}, r, "", time.Time{}, file)
}

// A pacedWriter gives each piece of a file a deadline of its own, and still lets the kernel do the copying.
type pacedWriter struct{ http.ResponseWriter }

// ReadFrom implements [io.ReaderFrom].
func (w pacedWriter) ReadFrom(r io.Reader) (total int64, err error) {
	rest, ok := r.(*io.LimitedReader)
	if !ok {
		return io.Copy(w.ResponseWriter, r)
	}
	for control := http.NewResponseController(w.ResponseWriter); rest.N > 0 && err == nil; {
		_ = control.SetWriteDeadline(time.Now().Add(stallTime)) // The write reports a closed connection.
		var n int64
		n, err = io.CopyN(w.ResponseWriter, rest.R, min(rest.N, piece))
		total += n
		rest.N -= n
	}
	return total, err
}
