// Package door decides who may talk to a node by HTTP. Every listener has a [Guard], so
// that all make the same checks of a request's source, its Host and the page behind it.
package door

import (
	"cmp"
	"crypto/subtle"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// The ways in which a Guard turns a request away.
var (
	ErrForbidden = errors.New("forbidden")
	// ErrToken means that the token would do.
	ErrToken = errors.New("a token is needed")
	// ErrOtherSite comes with ErrForbidden for a request that is in order, but for the page that made it.
	ErrOtherSite = errors.New("another site's page may not use this node")
)

// A Guard keeps one listener.
type Guard struct {
	// Token is empty if only this machine may come in.
	Token string
	// Bound is for a listener that a program on this machine may not be able to reach by loopback. It also
	// lets in one that comes from another of the machine's addresses, unless that is a browser.
	Bound bool
	// Published is for a listener that strangers may reach from this machine's own addresses, as in [HasPublishedPorts].
	// Only the lanternway command then comes in without the token.
	Published bool
}

// Admit lets this machine in without the token, since torrents and other
// programs have the plain loopback address written into them.
//
// Another site's page may not even ask a question, unless it has the token: it need not
// read the answer to learn who the visitor is, from the lookup that the node makes.
func (g Guard) Admit(r *http.Request) error {
	foreign := g.foreign(r)
	trusted := g.Token != "" && subtle.ConstantTimeCompare([]byte(tokenOf(r)), []byte(g.Token)) == 1
	switch {
	case foreign != "" && g.Token == "":
		return fmt.Errorf("%w: %s", ErrForbidden, foreign)
	case r.Method != http.MethodGet && r.Method != http.MethodHead && r.Method != http.MethodOptions && fromOtherSite(r):
		return fmt.Errorf("%w: another site's page may not change anything here", ErrForbidden)
	case trusted:
		return nil
	case foreign != "":
		return ErrToken
	case r.Method != http.MethodOptions && fromOtherSite(r): // A browser asks leave without the token.
		return fmt.Errorf("%w: %w", ErrForbidden, ErrOtherSite)
	}
	return nil
}

// proxyHeaders are those by which a proxy owns up.
var proxyHeaders = []string{"Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-Ip"}

// foreign says why r is not known to come straight from this machine, or returns "".
func (g Guard) foreign(r *http.Request) string {
	from, to := ends(r)
	host := (&url.URL{Host: r.Host}).Hostname()
	named, _ := netip.ParseAddr(host)
	// Another machine cannot forge an address of ours, since our half of the TCP handshake would never leave this one.
	bound := g.Bound && !FromBrowser(r)
	here := from.Addr().IsLoopback() || (bound || to.Addr().IsLoopback()) && isOwn(from.Addr())
	switch {
	case !here:
		return "only programs on the node's own machine may come in here"
	// A name may be that of a page that has rebound its DNS. And browsers do not say which page asks at a mapped address.
	case named.Is4In6(), !IsLoopback(host) && !(bound && named.IsValid() && (named.IsUnspecified() || plain(named) == to.Addr())):
		return "the Host must be localhost or a loopback address"
	case slices.ContainsFunc(proxyHeaders, func(name string) bool { return r.Header.Get(name) != "" }):
		return "a proxy has passed this request on, so it needs a node with a token"
	case g.Published && !isOwnCommand(socketBetween(from, to)):
		return "in a container, only the lanternway command may come in without the token"
	}
	return ""
}

// fromOtherSite reports whether a browser says that a page which is not the node's own has made r.
func fromOtherSite(r *http.Request) bool {
	if site := r.Header.Get("Sec-Fetch-Site"); site != "" {
		// A page can have a link loaded ahead of a click, and that is sent as if the user had typed it.
		return site != "same-origin" && (site != "none" || r.Header.Get("Sec-Purpose") != "")
	}
	page := cmp.Or(r.Header.Get("Origin"), r.Referer())
	at, err := url.Parse(page)
	return page != "" && (err != nil || at.Host != r.Host)
}

// FromBrowser reports whether any web page may be behind r. Old browsers may send none of the headers that tell,
// but another site's page cannot change how they name themselves without sending its Origin.
func FromBrowser(r *http.Request) bool {
	return r.Header.Get("Sec-Fetch-Site") != "" || r.Header.Get("Origin") != "" || r.Referer() != "" ||
		strings.HasPrefix(r.UserAgent(), "Mozilla/")
}

// tokenOf also looks where a program can put one if it takes nothing but a URL.
// We never ask for a password or set a cookie, because a browser would then add
// those to other sites' requests too.
func tokenOf(r *http.Request) string {
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return token
	}
	_, password, _ := r.BasicAuth()
	return cmp.Or(password, r.URL.Query().Get("token"))
}

// SelfOnly returns a listener that hangs up, before reading a byte, unless a connection comes from the very address that it goes to.
func SelfOnly(l net.Listener) net.Listener { return selfOnly{l} }

type selfOnly struct{ net.Listener }

func (l selfOnly) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || parse(conn.RemoteAddr().String()).Addr() == parse(conn.LocalAddr().String()).Addr() {
			return conn, err
		}
		conn.Close()
	}
}

// IsLoopback reports whether host is localhost or a loopback address.
func IsLoopback(host string) bool {
	ip, err := netip.ParseAddr(host)
	return err == nil && ip.IsLoopback() || strings.EqualFold(host, "localhost")
}

// IsThisMachine reports whether host is localhost or one of this machine's addresses.
func IsThisMachine(host string) bool {
	ip, err := netip.ParseAddr(host)
	return IsLoopback(host) || err == nil && (ip.IsUnspecified() || isOwn(plain(ip)))
}

// ends returns those of r's connection.
func ends(r *http.Request) (from, to netip.AddrPort) {
	if local, ok := r.Context().Value(http.LocalAddrContextKey).(net.Addr); ok {
		to = parse(local.String())
	}
	return parse(r.RemoteAddr), to
}

func parse(hostPort string) netip.AddrPort {
	addr, _ := netip.ParseAddrPort(hostPort)
	return netip.AddrPortFrom(plain(addr.Addr()), addr.Port())
}

func plain(ip netip.Addr) netip.Addr { return ip.Unmap().WithZone("") }

func isOwn(ip netip.Addr) bool { return ip.IsLoopback() || interfaceOf(ip) != 0 }

// interfaceOf returns the index of the interface that has ip, or 0.
func interfaceOf(ip netip.Addr) int {
	interfaces, _ := noted(net.Interfaces())
	for _, in := range interfaces {
		addresses, _ := noted(in.Addrs())
		for _, a := range addresses {
			if prefix, err := netip.ParsePrefix(a.String()); err == nil && plain(prefix.Addr()) == ip {
				return in.Index
			}
		}
	}
	return 0
}
