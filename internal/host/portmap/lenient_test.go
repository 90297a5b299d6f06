package portmap

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"testing"
)

func TestARoutersOddBytesCostNothing(t *testing.T) {
	const document = `%s<%s xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><device><modelNumber>%s</modelNumber>
		<serviceList><service><controlURL>/ctl?a=1&amp;b=2</controlURL></service></serviceList></device>
		<s:Body><r><NewExternalIPAddress>198.51.100.7</NewExternalIPAddress></r></s:Body></%[2]s>%[4]s`
	for _, odd := range []struct{ before, model, after string }{
		{model: "R\xf1\x07"}, {model: "AT&T"}, {model: "a&nbsp;b&#7;&#x0;"}, {model: "Büro"}, {after: "\x00\x00"},
		{before: `<?xml version="1.0" encoding="iso-8859-1"?>`, model: "B\xfcro"},
		{before: "\xef\xbb\xbf\r\n" + `<?xml version="1.1" encoding="GB2312"?>`},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			top := map[string]string{"GET": "root", "POST": "s:Envelope"}[r.Method]
			fmt.Fprintf(w, document, odd.before, top, odd.model, odd.after)
		}))
		loopback := netip.MustParseAddr("127.0.0.1")
		via := route{self: loopback, gateway: loopback}
		at, _ := url.Parse(server.URL)
		if root, err := via.describe(t.Context(), at); err != nil || root.Device.Services[0].ControlURL.Str != "/ctl?a=1&b=2" {
			t.Errorf("with %q the description is %v: %v", odd, root, err)
		}
		if ip, err := (&service{via, "kind", *at}).externalIP(t.Context()); ip.String() != "198.51.100.7" {
			t.Errorf("with %q the address is %v: %v", odd, ip, err)
		}
		server.Close()
	}
}
