// Package proxy reads the environment's proxy settings for a reader who may rely on them to hide its address.
// So unlike the standard library it never goes around a proxy by mistake.
package proxy

import (
	"cmp"
	"errors"
	"net/url"
	"os"
	"slices"
	"strings"

	"golang.org/x/net/http/httpproxy"
)

// ErrUnreadable does not quote the setting, which may have a password in it.
var ErrUnreadable = errors.New("the proxy in ALL_PROXY, HTTPS_PROXY or HTTP_PROXY is not a URL such as " +
	"socks5h://127.0.0.1:9050 or http://proxy.example.org:3128")

// A Choice returns the proxy for a URL, or nil for loopback and for what NO_PROXY names.
type Choice func(*url.URL) (*url.URL, error)

// FromEnvironment uses any proxy that is set for a scheme that has none of its own, since strangers choose the scheme.
func FromEnvironment() Choice {
	settings, all := httpproxy.FromEnvironment(), cmp.Or(os.Getenv("ALL_PROXY"), os.Getenv("all_proxy"))
	plain, secure := settings.HTTPProxy, settings.HTTPSProxy
	settings.HTTPProxy, settings.HTTPSProxy = cmp.Or(plain, all, secure), cmp.Or(secure, all, plain)
	if !isReadable(settings.HTTPProxy) || !isReadable(settings.HTTPSProxy) {
		return func(*url.URL) (*url.URL, error) { return nil, ErrUnreadable }
	}
	return settings.ProxyFunc()
}

func isReadable(setting string) bool {
	if setting == "" {
		return true
	}
	if !strings.Contains(setting, "://") {
		setting = "http://" + setting
	}
	u, err := url.Parse(setting)
	return err == nil && u.Host != "" && slices.Contains([]string{"http", "https", "socks5", "socks5h"}, u.Scheme)
}
