package lanternway

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"strings"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway/internal/lazy"
	"github.com/lanternway/lanternway/internal/usertext"
)

var defaultPorts = map[string]string{"http": "80", "https": "443"}

// ParseAddress reads a multiaddr, or an https:// or http:// URL. A record holds multiaddrs, so
// https://example.org/a/b becomes /dns/example.org/tcp/443/tls/http/http-path/a%2Fb, and [URLOf] turns that back.
// A multiaddr has no place for a URL's query, fragment or password, so those are refused.
func ParseAddress(s string) (multiaddr.Multiaddr, error) {
	if len(s) > maxWord {
		return nil, invalid(errors.New("an address is too long: it may have 255 bytes in a record"))
	}
	s = cleanAddress(s)
	if scheme, _, _ := strings.Cut(s, "://"); defaultPorts[strings.ToLower(scheme)] != "" {
		a, err := addressOfURL(s)
		return a, invalid(err)
	}
	// By multiaddr's specification a + in a path is itself, but the library reads it as a space.
	escapePlus := strings.NewReplacer("+", "%2B").Replace
	a, err := multiaddr.NewMultiaddr(httpPath().ReplaceAllStringFunc(s, escapePlus))
	if err != nil {
		return nil, invalid(fmt.Errorf("%.80q is not a multiaddr like /ip4/192.0.2.7/tcp/6881, or an https:// URL", s))
	}
	return a, nil
}

var httpPath = lazy.Regexp(`/http-path/[^/]*`)

// beforePath matches an address up to the path on its web server.
var beforePath = lazy.Regexp(`^[^/]*//[^/]*/|^.*/http-path/`)

// cleanAddress undoes what pasting does to an address. Its path names a file, and a name may be spelled with invisible
// characters, as Persian words and many emoji are.
func cleanAddress(s string) string {
	s = usertext.Unwrap(s)
	if server := beforePath().FindString(s); server != "" {
		return usertext.Clean(server) + usertext.WithoutBreakHints(s[len(server):])
	}
	return usertext.Clean(s)
}

// addressOfURL does not quote text in its errors, since a URL may have a secret in it.
func addressOfURL(text string) (multiaddr.Multiaddr, error) {
	u, err := url.Parse(text)
	switch {
	case err != nil:
		return nil, errors.New("an address begins like a URL, and is not a valid one")
	case u.User != nil:
		return nil, errors.New("a URL with a user name or a password cannot be an address, since everyone could read it")
	case u.RawQuery != "" || u.Fragment != "":
		return nil, errors.New("a URL with a ? or a # cannot be an address; give one that has only a host and a path")
	}
	family := "dns"
	switch ip, err := netip.ParseAddr(u.Hostname()); {
	case err == nil && ip.Is4():
		family = "ip4"
	case err == nil:
		family = "ip6"
	case !hostName.MatchString(u.Hostname()):
		return nil, errors.New("a URL's host must be an IP address or a name in ASCII, such as its xn-- form")
	}
	port := cmp.Or(u.Port(), defaultPorts[u.Scheme])
	address := fmt.Sprintf("/%s/%s/tcp/%s", family, strings.ToLower(u.Hostname()), port)
	if u.Scheme == "https" {
		address += "/tls"
	}
	address += "/http"
	if path := strings.TrimPrefix(escapedPath(u), "/"); path != "" {
		address += "/http-path/" + url.QueryEscape(path)
	}
	return multiaddr.NewMultiaddr(address)
}

// escapedPath keeps the escapes that u was written with, since a server may tell %2F from a slash.
// [url.URL.EscapedPath] drops them all if any other character has yet to be escaped.
func escapedPath(u *url.URL) string {
	return unescaped().ReplaceAllStringFunc(cmp.Or(u.RawPath, u.EscapedPath()), url.PathEscape)
}

// unescaped matches what a path cannot have by RFC 3986, apart from the brackets that browsers leave.
var unescaped = lazy.Regexp(`[^\w.~!$&'()*+,;=:@/%\[\]-]+`)

var webAddress = lazy.Regexp(
	`^/(?:ip4|ip6|dns[46]?)/([\w.:-]+)/tcp/(\d+)/(http|https|tls/http)(?:/http-path/([^/]+))?$`)

// URLOf returns the URL that an address stands for, or "" if it is not that of a web server.
// It is the word of the record's owner, and may lead anywhere, even to the reader's own machine.
func URLOf(a multiaddr.Multiaddr) string {
	m := webAddress().FindStringSubmatch(a.String())
	if m == nil {
		return ""
	}
	scheme := "https"
	if m[3] == "http" {
		scheme = "http"
	}
	host := strings.TrimSuffix(net.JoinHostPort(m[1], m[2]), ":"+defaultPorts[scheme])
	path, _ := url.QueryUnescape(m[4]) // String has just escaped it.
	u, err := url.Parse(scheme + "://" + host + "/" + path)
	if err != nil || strings.ContainsAny(path, "?#") {
		return ""
	}
	u.RawPath = escapedPath(u)
	return u.String()
}
