package public

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/lanternway/lanternway/internal/gateway/door"
)

const (
	connectionsEach = 64
	// closeWait is how long Close waits for the last answers to be read.
	closeWait = 2 * time.Second
	// certificateAge is how often the certificate is read again, so that a renewal needs no restart.
	certificateAge = time.Minute
)

// Config is what a Server starts with.
type Config struct {
	// Addr is host:port.
	Addr string
	// CertFile and KeyFile are in PEM. Without them the Server speaks plain HTTP.
	CertFile, KeyFile string
	Policy
	Logger *slog.Logger
}

// A Server runs a Gateway on a port of its own.
type Server struct {
	config   Config
	visitors *visitors
	listener net.Listener
	http     http.Server

	mu          sync.Mutex
	certificate *tls.Certificate
	read        time.Time
}

// Listen takes the port. It comes before the node, so that nobody mints for a minute to hear of a mistake.
func Listen(cfg Config) (*Server, error) {
	s := &Server{config: cfg, visitors: newVisitors(cfg.Policy)}
	s.http = http.Server{
		ReadHeaderTimeout: 5 * time.Second, ReadTimeout: 10 * time.Second, WriteTimeout: writeTime,
		IdleTimeout: 30 * time.Second, MaxHeaderBytes: 8 << 10,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: 32, MaxReadFrameSize: 16 << 10, WriteByteTimeout: writeTime,
			MaxReceiveBufferPerConnection: 64 << 10, MaxReceiveBufferPerStream: 64 << 10,
		},
		// Any stranger can fail a handshake, and must not be able to fill the log.
		ErrorLog: log.New(io.Discard, "", 0),
	}
	switch {
	case cfg.Rate < 0:
		return nil, invalid("the gateway's rate must be 0 or more")
	case (cfg.CertFile == "") != (cfg.KeyFile == ""):
		return nil, invalid("TLS needs both a certificate and its key")
	case cfg.CertFile != "":
		if _, err := s.certify(nil); err != nil {
			return nil, invalid("cannot read the gateway's certificate: %w", err)
		}
		s.http.TLSConfig = &tls.Config{GetCertificate: s.certify}
	}
	listener, err := net.Listen("tcp", cfg.Addr)
	if err != nil {
		return nil, fmt.Errorf("cannot serve the gateway: %w", err)
	}
	s.listener = door.ForStrangers(paced{listener, s.visitors}, connectionsEach, cfg.isUnlimited)
	return s, nil
}

// Serve has s answer through node until it is closed. It returns at once.
func (s *Server) Serve(node Node) {
	s.http.Handler = newGateway(node, s.visitors)
	serve := s.http.Serve
	if s.config.CertFile != "" {
		serve = func(l net.Listener) error { return s.http.ServeTLS(l, "", "") }
	}
	go func() {
		if err := serve(s.listener); !errors.Is(err, http.ErrServerClosed) {
			s.config.Logger.Error("the gateway has stopped answering", "error", err)
		}
	}()
}

// URL returns where s listens.
func (s *Server) URL() string {
	if s.config.CertFile != "" {
		return "https://" + s.listener.Addr().String()
	}
	return "http://" + s.listener.Addr().String()
}

// IsExposed reports whether visitors from other machines reach s without TLS, as far as it can tell.
func (s *Server) IsExposed() bool {
	isLocal := parseAddress(s.listener.Addr().String()).IsLoopback()
	return s.config.CertFile == "" && len(s.config.Proxies) == 0 && !isLocal
}

// Close stops s. Close the node first, so that calls in progress get an answer.
func (s *Server) Close() error {
	ctx, cancel := context.WithTimeout(context.Background(), closeWait)
	defer cancel()
	defer s.listener.Close() // It may not have been served.
	if s.http.Shutdown(ctx) != nil {
		return s.http.Close()
	}
	return nil
}

// certify keeps the last certificate while the files are unreadable, as they may be in the middle of a renewal.
func (s *Server) certify(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.read) < certificateAge {
		return s.certificate, nil
	}
	s.read = time.Now()
	certificate, err := tls.LoadX509KeyPair(s.config.CertFile, s.config.KeyFile)
	switch {
	case err == nil:
		s.certificate = &certificate
	case s.certificate == nil:
		return nil, err
	default:
		s.config.Logger.Warn("the gateway's certificate cannot be read again, so it keeps the last one", "error", err)
	}
	return s.certificate, nil
}

// paced closes the connections that come too fast, before they cost a handshake.
type paced struct {
	net.Listener
	visitors *visitors
}

func (p Policy) isUnlimited(from netip.Addr) bool { return p.Rate == 0 || p.isProxy(from) }

func (p paced) mayDial(from netip.Addr) bool {
	return p.visitors.isUnlimited(from) || p.visitors.at(from).dials.Allow()
}

func (p paced) Accept() (net.Conn, error) {
	for {
		conn, err := p.Listener.Accept()
		if err != nil || p.mayDial(parseAddress(conn.RemoteAddr().String())) {
			return conn, err
		}
		conn.Close()
	}
}
