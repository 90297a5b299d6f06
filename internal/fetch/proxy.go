package fetch

import (
	"errors"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"strings"
)

// ErrUnchecked means that only the proxy could tell where a provider's name leads.
var ErrUnchecked = errors.New("through a proxy, only an IP address, an onion service or a public name with https is followed")

// A detour sends requests through the policy's proxy. The proxy dials unchecked, so each URL is judged before it is
// handed over, and that of a redirect too.
type detour struct {
	Policy
	allows          func(netip.AddrPort) bool
	direct, proxied http.RoundTripper
}

func (p Policy) detour(direct http.RoundTripper, allows func(netip.AddrPort) bool) detour {
	proxied := p.transport(func(netip.AddrPort) bool { return true }) // It dials only the user's own proxy.
	proxied.Proxy = func(r *http.Request) (*url.URL, error) { return p.Proxy(r.URL) }
	return detour{p, allows, direct, proxied}
}

func (d detour) RoundTrip(r *http.Request) (*http.Response, error) {
	proxy, err := d.Proxy(r.URL)
	if err != nil {
		return nil, err
	}
	if proxy == nil {
		return d.direct.RoundTrip(r)
	}
	if err := d.judge(r.URL); err != nil {
		return nil, err
	}
	return d.proxied.RoundTrip(r)
}

var (
	// A name's last part begins with a letter, or else a resolver may read it as an address, as it does 0x7f.1.
	fullName  = regexp.MustCompile(`^([a-z0-9_-]+\.)+[a-z][a-z0-9-]*$`)
	localName = regexp.MustCompile(`\.(localhost|localdomain|local|internal|intranet|corp|home|lan|arpa)$`)
)

// judge resolves no name, since the question would give the reader away to whoever runs that name's server. With TLS a
// name that leads inward gets no request, because the server there has no certificate for it.
func (d detour) judge(u *url.URL) error {
	host := strings.ToLower(u.Hostname())
	if ip, err := netip.ParseAddr(host); err == nil {
		if !d.allows(netip.AddrPortFrom(ip.Unmap().WithZone(""), anyPort)) {
			return ErrInward
		}
		return nil
	}
	isPublic := fullName.MatchString(host) && !localName.MatchString(host)
	isProved := u.Scheme == "https" || strings.HasSuffix(host, ".onion")
	if d.Rules.Private || (isPublic && isProved) {
		return nil
	}
	return ErrUnchecked
}

// anyPort stands for a URL's, since a policy goes only by the IP address.
const anyPort = 443
