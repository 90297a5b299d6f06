package portmap

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"github.com/huin/goupnp"
)

// The library's own discovery would ask the whole LAN, and fetch any amount from
// any URL that anyone there names. So only its formats are used.

const (
	ssdpPort = 1900
	// maxResponse is several times the longest description of a router.
	maxResponse = 64 << 10
	maxServices = 4
)

// A service is one of a router's connections to the internet.
type service struct {
	kind    string
	control url.URL
}

func discover(ctx context.Context, r route) (services []*service, err error) {
	location, err := r.search(ctx)
	if err != nil {
		return nil, plain(err)
	}
	root, err := r.describe(ctx, location)
	if err != nil {
		return nil, errors.New("its description cannot be read")
	}
	root.Device.VisitServices(func(s *goupnp.Service) {
		connection := strings.Contains(s.ServiceType, ":WANIPConnection:") || strings.Contains(s.ServiceType, ":WANPPPConnection:")
		if connection && s.ControlURL.Ok && len(services) < maxServices {
			services = append(services, &service{s.ServiceType, s.ControlURL.URL})
		}
	})
	if len(services) == 0 {
		return nil, errors.New("it offers no port mapping")
	}
	return services, nil
}

// search asks the gateway where its description is.
func (r route) search(ctx context.Context) (*url.URL, error) {
	// The answer may come from any port, so the socket cannot be a connected one.
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: r.self.AsSlice()})
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })

	for version := 1; version <= 2; version++ {
		search := fmt.Appendf(nil, "M-SEARCH * HTTP/1.1\r\nHOST: 239.255.255.250:1900\r\nMAN: \"ssdp:discover\"\r\nMX: 1\r\n"+
			"ST: urn:schemas-upnp-org:device:InternetGatewayDevice:%d\r\n\r\n", version)
		if _, err := conn.WriteToUDPAddrPort(search, netip.AddrPortFrom(r.gateway, ssdpPort)); err != nil {
			return nil, err
		}
	}
	for buf := make([]byte, 2048); ; {
		n, from, err := conn.ReadFromUDPAddrPort(buf)
		if err != nil {
			return nil, err
		}
		if response, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(buf[:n])), nil); err == nil && from.Addr() == r.gateway {
			response.Body.Close()
			return response.Location()
		}
	}
}

func (r route) describe(ctx context.Context, location *url.URL) (*goupnp.RootDevice, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, location.String(), nil)
	if err != nil {
		return nil, err
	}
	response, err := r.http().Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	root, decoder := new(goupnp.RootDevice), xml.NewDecoder(response.Body)
	decoder.CharsetReader = func(_ string, r io.Reader) (io.Reader, error) { return r, nil } // What matters is ASCII.
	if err := decoder.Decode(root); err != nil {
		return nil, err
	}
	base, err := url.Parse(cmp.Or(root.URLBaseStr, location.String()))
	if err == nil {
		root.SetURLBase(base)
	}
	return root, err
}

// http returns a client that connects to the gateway whatever host a URL names,
// and gives up on an answer that is long or slow.
func (r route) http() *http.Client {
	dial := func(ctx context.Context, _, address string) (net.Conn, error) {
		_, port, _ := net.SplitHostPort(address)
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: r.self.AsSlice()}, Timeout: patience}
		conn, err := dialer.DialContext(ctx, "tcp4", net.JoinHostPort(r.gateway.String(), port))
		if err != nil {
			return nil, err
		}
		return limitedConn{conn, io.LimitReader(conn, maxResponse)}, nil
	}
	return &http.Client{Timeout: patience, Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true, DisableCompression: true}}
}

type limitedConn struct {
	net.Conn
	reader io.Reader
}

func (c limitedConn) Read(b []byte) (int, error) { return c.reader.Read(b) }
