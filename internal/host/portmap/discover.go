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
	"slices"
	"strings"
	"time"

	"github.com/huin/goupnp"
	"golang.org/x/net/ipv4"
)

// The library's own discovery would fetch any amount from any URL that anyone on the LAN names. So only its
// formats are used.

const (
	ssdpPort = 1900
	// searchTime allows for the second by which a device may put off its answer.
	searchTime = 1500 * time.Millisecond
	// maxResponse is several times the longest description of a router.
	maxResponse = 64 << 10
	// maxDevices and maxServices bound how many descriptions and connections are looked at.
	maxDevices, maxServices = 8, 8

	gatewayDevice = "urn:schemas-upnp-org:device:InternetGatewayDevice:"
)

var ssdpGroup = netip.MustParseAddr("239.255.255.250")

// discover returns the connections of all the gateway's devices, the most promising first.
func discover(ctx context.Context, r route) ([]*service, error) {
	locations, err := r.search(ctx)
	if err != nil {
		return nil, plain(err)
	}
	var services []*service
	failure := errors.New("its description cannot be read")
	for _, location := range locations {
		root, err := r.describe(ctx, location)
		if err != nil {
			continue
		}
		failure = errors.New("it offers no port mapping")
		root.Device.VisitServices(func(s *goupnp.Service) {
			if isConnection(s.ServiceType) && s.ControlURL.Ok && len(services) < maxServices {
				services = append(services, &service{r, strings.TrimSpace(s.ServiceType), s.ControlURL.URL})
			}
		})
	}
	if len(services) == 0 {
		return nil, failure
	}
	sortByProspect(ctx, services)
	return services, nil
}

func isConnection(kind string) bool {
	return strings.Contains(kind, ":WANIPConnection:") || strings.Contains(kind, ":WANPPPConnection:")
}

// search returns where the descriptions of the gateway's devices are.
func (r route) search(ctx context.Context) ([]*url.URL, error) {
	// An answer may come from any port, so the socket cannot be a connected one.
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: r.self.AsSlice()})
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()

	// Some routers answer only a search that is sent to them, and some only one that is sent to the group.
	hosts := []netip.Addr{r.gateway}
	link, err := net.InterfaceByIndex(r.link)
	if err == nil && ipv4.NewPacketConn(conn).SetMulticastInterface(link) == nil {
		hosts = append(hosts, ssdpGroup)
	}
	// The second round makes up for a loss. Only then is every device asked, since all on the LAN will answer.
	gateways := []string{gatewayDevice + "1", gatewayDevice + "2"}
	for _, targets := range [][]string{gateways, append(gateways, "ssdp:all")} {
		for _, target := range targets {
			search := fmt.Appendf(nil, "M-SEARCH * HTTP/1.1\r\nHOST: 239.255.255.250:1900\r\nMAN: \"ssdp:discover\"\r\nMX: 1\r\nST: %s\r\n\r\n", target)
			for _, host := range hosts {
				_, _ = conn.WriteToUDPAddrPort(search, netip.AddrPortFrom(host, ssdpPort)) // One way may work without the other.
			}
		}
		if locations := r.collect(conn); len(locations) > 0 {
			return locations, nil
		}
	}
	return nil, errNoAnswer
}

// collect hears out the answers to a search, and keeps the gateway's.
func (r route) collect(conn *net.UDPConn) (locations []*url.URL) {
	_ = conn.SetReadDeadline(time.Now().Add(searchTime)) // If the socket is closed, the read says so.
	buf := make([]byte, 2048)
	for len(locations) < maxDevices {
		n, from, err := conn.ReadFromUDPAddrPort(buf)
		if err != nil {
			break
		}
		location, err := locationIn(buf[:n])
		if err != nil {
			continue
		}
		// A router with several addresses may answer from another one, or name another one.
		ours := from.Addr() == r.gateway || location.Hostname() == r.gateway.String()
		known := slices.ContainsFunc(locations, func(l *url.URL) bool { return l.String() == location.String() })
		if ours && !known {
			locations = append(locations, location)
		}
	}
	return locations
}

func locationIn(answer []byte) (*url.URL, error) {
	response, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(answer)), nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return response.Location()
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
	transport := &http.Transport{DialContext: dial, DisableKeepAlives: true, DisableCompression: true}
	return &http.Client{Timeout: patience, Transport: lenient{transport}}
}

type limitedConn struct {
	net.Conn
	reader io.Reader
}

func (c limitedConn) Read(b []byte) (int, error) { return c.reader.Read(b) }
