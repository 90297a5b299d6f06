package proxy

import (
	"errors"
	"net/url"
	"strings"
	"testing"
)

func TestNoSettingIsGoneAround(t *testing.T) {
	names := []string{"ALL_PROXY", "HTTP_PROXY", "HTTPS_PROXY", "NO_PROXY"}
	for _, name := range names[:3] {
		for setting, isGood := range map[string]bool{
			"socks5h://127.0.0.1:9050": true, "127.0.0.1:9050": true, "http://me:secret@127.0.0.1:9050/": true,
			"socks5h://me:50%@127.0.0.1:9050": false, "socks5h://127.0.0.1:9050 ": false, "socks4://127.0.0.1:9050": false,
		} {
			for _, other := range names {
				t.Setenv(other, "")
				t.Setenv(strings.ToLower(other), "")
			}
			t.Setenv(name, setting)
			for _, scheme := range []string{"http", "https"} {
				at, err := FromEnvironment()(&url.URL{Scheme: scheme, Host: "gateway.invalid"})
				isUsed := at != nil && at.Host == "127.0.0.1:9050"
				if isUsed != isGood || errors.Is(err, ErrUnreadable) == isGood {
					t.Errorf("%s=%s gives %v for %s: %v", name, setting, at, scheme, err)
				}
			}
		}
	}
}
