package api

import (
	"cmp"
	"crypto/subtle"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
)

// TokenVariable is where the lanternway command looks for a node's token.
const TokenVariable = "LANTERNWAY_TOKEN"

// ErrExposed means that Listen was to go beyond loopback without a token.
var ErrExposed = errors.New("the API can publish in this node's name, so without a token it listens only on a loopback address")

// A door decides who may use the API.
type door struct {
	// token is empty if only this machine may.
	token   string
	origins http.CrossOriginProtection
}

// admit lets this machine in without the token, since torrents and other
// programs have the plain loopback address written into them.
func (d *door) admit(r *http.Request) error {
	// A foreign name that leads to loopback is a proxy, or a page that has rebound its DNS.
	local := isLoopback(hostOf(r.RemoteAddr)) && isLoopback(hostOf(r.Host))
	switch {
	case !local && d.token == "":
		return fmt.Errorf("%w: the Host must be localhost or a loopback address", errForbidden)
	case d.origins.Check(r) != nil:
		return fmt.Errorf("%w: another site's page may not change anything here", errForbidden)
	case !local && subtle.ConstantTimeCompare([]byte(tokenOf(r)), []byte(d.token)) != 1:
		return errToken
	}
	return nil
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

// localURL returns where this machine reaches a server that listens at addr.
func localURL(addr string) string {
	if host, port, err := net.SplitHostPort(addr); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		addr = net.JoinHostPort("127.0.0.1", port)
	}
	return "http://" + addr
}

func hostOf(addr string) string { return (&url.URL{Host: addr}).Hostname() }

func isLoopback(host string) bool {
	ip, err := netip.ParseAddr(host)
	return err == nil && ip.IsLoopback() || strings.EqualFold(host, "localhost")
}
