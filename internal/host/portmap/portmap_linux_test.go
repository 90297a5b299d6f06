package portmap

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// These routers misbehave in ways that miniupnpd does not. The ports of the
// protocols are fixed, so each has a loopback address of its own.

// fake answers UDP at a port of a new gateway, and returns the route to that.
func fake(t *testing.T, port uint16, answer func(request []byte) []byte) route {
	return fakeMany(t, port, func(request []byte) [][]byte { return [][]byte{answer(request)} })
}

// fakeMany is fake for a gateway that may give several answers. Its route has no link, so nothing is multicast.
func fakeMany(t *testing.T, port uint16, answer func(request []byte) [][]byte) route {
	r := route{self: netip.MustParseAddr("127.0.0.1")}
	for i := byte(1); i != 0; i++ {
		r.gateway = netip.AddrFrom4([4]byte{127, 75, byte(port), i})
		conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(r.gateway, port)))
		if err != nil {
			continue
		}
		t.Cleanup(func() { conn.Close() })
		go func() {
			for buf := make([]byte, 1500); ; {
				n, from, err := conn.ReadFromUDPAddrPort(buf)
				if err != nil {
					return
				}
				for _, reply := range answer(buf[:n]) {
					if reply != nil {
						conn.WriteToUDPAddrPort(reply, from)
					}
				}
			}
		}()
		return r
	}
	t.Fatal("no loopback address is free")
	return r
}

// fakeUPnP serves on its gateway, and claims to be at another address.
func fakeUPnP(t *testing.T, serve http.HandlerFunc) route {
	return fakeDevices(t, "", []string{"/root"}, serve)
}

// fakeDevices answers the searches that contain target, once for each path.
func fakeDevices(t *testing.T, target string, paths []string, serve http.Handler) route {
	var port atomic.Int32
	r := fakeMany(t, ssdpPort, func(search []byte) (answers [][]byte) {
		if !strings.Contains(string(search), target) {
			return nil
		}
		for _, path := range paths {
			answers = append(answers, fmt.Appendf(nil, "HTTP/1.1 200 OK\r\nLOCATION: http://127.9.9.9:%d%s\r\n\r\n", port.Load(), path))
		}
		return answers
	})
	l, err := net.Listen("tcp4", r.gateway.String()+":0")
	if err != nil {
		t.Fatal(err)
	}
	port.Store(int32(l.Addr().(*net.TCPAddr).Port))
	server := &http.Server{Handler: serve}
	go server.Serve(l)
	t.Cleanup(func() { server.Close() })
	return r
}

// first returns the first report of a Mapper, which it then closes.
func first(r route) Mapping {
	reports := make(chan Mapping, 8)
	m := start(netip.MustParseAddrPort("0.0.0.0:7500"), func(m Mapping) { reports <- m }, func() (route, error) { return r, nil })
	defer func() {
		m.Close()
		<-m.done
	}()
	return <-reports
}

// fussyUPnP has the node's own port taken, and maps only for ever. It notes what became of each port.
func fussyUPnP(t *testing.T, mapped *sync.Map, down *atomic.Bool) route {
	argument := func(body []byte, name string) string {
		return string(regexp.MustCompile("<" + name + ">([^<]*)").FindSubmatch(body)[1])
	}
	return fakeUPnP(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		reply := func(text string) {
			fmt.Fprintf(w, `<Envelope xmlns="http://schemas.xmlsoap.org/soap/envelope/"><Body>%s</Body></Envelope>`, text)
		}
		refuse := func(code refusal) {
			reply(fmt.Sprintf("<Fault><detail><UPnPError><errorCode>%d</errorCode></UPnPError></detail></Fault>", code))
		}
		switch _, action, _ := strings.Cut(strings.Trim(r.Header.Get("SOAPAction"), `"`), "#"); {
		case r.URL.Path == "/root":
			fmt.Fprint(w, `<?xml version="1.0" encoding="ISO-8859-1"?><root><device><serviceList>
				<service><serviceType>urn:x:WANIPConnection:1</serviceType><controlURL>/unused</controlURL></service>
				<service><serviceType>urn:x:WANPPPConnection:1</serviceType><controlURL>/ppp</controlURL></service>
				</serviceList></device></root>`)
		case r.URL.Path == "/unused":
			reply("<r><NewExternalIPAddress>0.0.0.0</NewExternalIPAddress></r>")
		case down.Load():
			refuse(501)
		case action == "GetExternalIPAddress":
			reply("<r><NewExternalIPAddress>198.18.0.1</NewExternalIPAddress></r>")
		case argument(body, "NewExternalPort") == "7500":
			refuse(portTaken)
		case action == "DeletePortMapping":
			mapped.Store(argument(body, "NewExternalPort"), "removed")
		case action == "GetSpecificPortMappingEntry":
			refuse(noSuchEntry)
		case argument(body, "NewLeaseDuration") != "0":
			refuse(725)
		default:
			mapped.Store(argument(body, "NewExternalPort"), "mapped")
			reply("")
		}
	})
}

func TestAFussyRouterIsHumoured(t *testing.T) {
	t.Parallel()
	var mapped sync.Map
	m := first(fussyUPnP(t, &mapped, new(atomic.Bool)))
	if m.Err != nil || m.Protocol != "UPnP" || m.External.Addr().String() != "198.18.0.1" {
		t.Fatalf("got %+v", m)
	}
	if state, _ := mapped.Load(decimal(m.External.Port())); state != "removed" {
		t.Error("the mapping was left behind")
	}
}

func TestAFailedCheckLeavesNoSecondMapping(t *testing.T) {
	t.Parallel()
	var mapped sync.Map
	var down atomic.Bool
	r := fussyUPnP(t, &mapped, &down)
	m := mapperFor(r)
	for _, fails := range []bool{false, true, false} {
		down.Store(fails)
		if got, _ := m.ensure(t.Context()); (got.Err != nil) != fails {
			t.Fatalf("got %+v", got)
		}
	}
	m.giveBack()
	for port, state := range mapped.Range {
		if state != "removed" {
			t.Errorf("port %s was left behind", port)
		}
	}
}

func TestABadRouterIsGivenUpOn(t *testing.T) {
	t.Parallel()
	for name, r := range map[string]route{
		"silent": fake(t, 5351, func([]byte) []byte { return nil }),
		"wrong port": fake(t, 5351, func(request []byte) []byte {
			return []byte{0, request[1] | 0x80, 8: 1, 2, 3, 4, 15: 1}[:12+4*request[1]]
		}),
		"stalling": fakeUPnP(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }),
		"circular": fakeUPnP(t, func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, "/root", http.StatusFound) }),
		"endless": fakeUPnP(t, func(w http.ResponseWriter, _ *http.Request) {
			for _, err := io.WriteString(w, "<root>"); err == nil; {
				_, err = io.WriteString(w, "<device>")
			}
		}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if m := first(r); m.Err == nil || m.External.IsValid() {
				t.Errorf("got %+v", m)
			}
		})
	}
}

func TestASilentRouterDoesNotHoldUpAStop(t *testing.T) {
	t.Parallel()
	asked := make(chan struct{}, 16)
	r := fake(t, 5351, func([]byte) []byte {
		asked <- struct{}{}
		return nil
	})
	m := start(netip.MustParseAddrPort("0.0.0.0:7500"), func(Mapping) {}, func() (route, error) { return r, nil })
	<-asked
	m.Close()
	select {
	case <-m.done:
	case <-time.After(farewell):
		t.Error("the Mapper is still waiting for the router")
	}
}

// fakeNATPMP maps the port that is suggested, or the next while that is taken. It counts the mappings that it is told to remove.
func fakeNATPMP(t *testing.T, taken *atomic.Bool, removed *atomic.Int32) route {
	return fake(t, 5351, func(request []byte) []byte {
		if request[1] == 0 {
			return []byte{0, 0x80, 8: 198, 18, 0, 1}
		}
		reply := append([]byte{0, 0x81, 7: 0}, request[4:]...)
		if string(request[8:]) == "\x00\x00\x00\x00" {
			removed.Add(1)
		} else if taken.Load() {
			reply[11]++
		}
		return reply
	})
}

func TestTheOwnPortIsTakenBackAndAMappingRemovedThoughTheLastCheckFailed(t *testing.T) {
	t.Parallel()
	var taken, down atomic.Bool
	var removed atomic.Int32
	taken.Store(true)
	r, reports := fakeNATPMP(t, &taken, &removed), make(chan Mapping, 8)
	m := start(netip.MustParseAddrPort("0.0.0.0:7500"), func(m Mapping) { reports <- m }, func() (route, error) {
		if down.Load() {
			return route{}, ErrNoRouter
		}
		return r, nil
	})
	if got := <-reports; got.External.Port() != 7501 {
		t.Fatalf("got %+v", got)
	}
	taken.Store(false)
	m.Check()
	if got := <-reports; got.External.Port() != 7500 {
		t.Errorf("with its own port free it has %+v", got)
	}
	down.Store(true)
	m.Check()
	<-reports
	m.Close()
	if <-m.done; removed.Load() == 0 {
		t.Error("the mapping was left behind")
	}
}
