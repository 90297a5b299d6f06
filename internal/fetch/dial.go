package fetch

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/lanternway/lanternway/internal/host/proxy"
	"github.com/lanternway/lanternway/internal/host/udp"
	"github.com/lanternway/lanternway/internal/network"
)

const (
	// connectTime is for a connection and for its TLS handshake, and answerTime for the head of an answer.
	connectTime, answerTime = 6 * time.Second, 8 * time.Second
	maxRedirects            = 5
)

// ErrInward means that a provider's address leads into the user's own network.
var ErrInward = errors.New("it leads into your own network")

// A Policy says where a stranger may send this machine.
type Policy struct {
	Rules network.Rules
	// Interface is the only one to use, unless it is empty.
	Interface string
	// Public are the addresses by which others see the user's network.
	Public []netip.Addr
	// Proxy, if set, chooses a proxy for each request.
	Proxy proxy.Choice
}

// A Client fetches from providers. It is safe for concurrent use.
type Client struct {
	// strangers keeps to the policy, and own is for the records of the user's own node.
	strangers, own *http.Client
	// MaxSize is the most bytes that a file may have, or 0 for as many as there is room for.
	MaxSize int64

	// mu guards booked, which has the size that each part is being filled to.
	mu     sync.Mutex
	booked map[*part]int64
}

// NewClient returns one that keeps to p.
func NewClient(p Policy) *Client {
	inward := p.inward()
	isOutward := func(at netip.AddrPort) bool {
		isInward := func(block netip.Prefix) bool { return block.Contains(at.Addr()) }
		return p.Rules.Allows(at) && !slices.ContainsFunc(inward, isInward)
	}
	return &Client{strangers: p.client(isOutward), own: p.client(p.Rules.Allows)}
}

// inward returns the public addresses that are the user's. A router shows its settings at its public address to those
// inside, and in IPv6 a whole home has public addresses. A private network's members are all inside.
func (p Policy) inward() (blocks []netip.Prefix) {
	if p.Rules.Private {
		return nil
	}
	own := slices.Clone(p.Public)
	addresses, _ := net.InterfaceAddrs() // Without them, the private ranges are still refused.
	for _, a := range addresses {
		if block, err := netip.ParsePrefix(a.String()); err == nil {
			own = append(own, block.Addr().Unmap())
		}
	}
	for _, ip := range own {
		block, _ := ip.Prefix(min(ip.BitLen(), 64)) // It has that many bits.
		blocks = append(blocks, block)
	}
	return blocks
}

func (p Policy) client(allows func(netip.AddrPort) bool) *http.Client {
	var transport http.RoundTripper = p.transport(allows)
	if p.Proxy != nil {
		transport = p.detour(transport, allows)
	}
	return &http.Client{CheckRedirect: checkRedirect, Transport: transport}
}

// transport judges each address as it is dialled, so neither a DNS name nor a redirect gets around that.
func (p Policy) transport(allows func(netip.AddrPort) bool) *http.Transport {
	bind := udp.BindTo(p.Interface)
	dialer := net.Dialer{Timeout: connectTime, Control: func(network, address string, c syscall.RawConn) error {
		at, err := netip.ParseAddrPort(address)
		switch {
		case err != nil:
			return err
		case !allows(netip.AddrPortFrom(at.Addr().Unmap().WithZone(""), at.Port())):
			return ErrInward
		case bind != nil:
			return bind(network, address, c)
		}
		return nil
	}}
	if bind != nil {
		dialer.Resolver = &net.Resolver{PreferGo: true, Dial: p.dialResolver}
	}
	return &http.Transport{
		DialContext: dialer.DialContext, TLSHandshakeTimeout: connectTime, ResponseHeaderTimeout: answerTime,
		DisableCompression: true, MaxResponseHeaderBytes: 64 << 10,
		MaxIdleConns: 100, MaxIdleConnsPerHost: 16, IdleConnTimeout: 10 * time.Second,
	}
}

// dialResolver keeps questions about a stranger's names within the interface. A resolver on this machine has its own
// settings for that.
func (p Policy) dialResolver(ctx context.Context, network, address string) (net.Conn, error) {
	var dialer net.Dialer
	if at, err := netip.ParseAddrPort(address); err != nil || !at.Addr().IsLoopback() {
		dialer.Control = udp.BindTo(p.Interface)
	}
	return dialer.DialContext(ctx, network, address)
}

func checkRedirect(r *http.Request, before []*http.Request) error {
	if len(before) > maxRedirects {
		return fmt.Errorf("it redirects more than %d times", maxRedirects)
	}
	r.Header.Del("Referer")
	return nil
}
