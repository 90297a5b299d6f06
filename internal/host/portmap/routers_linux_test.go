package portmap

import (
	"cmp"
	"encoding/binary"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"
)

// The kinds of router that people have must all map the port, and get it back at a stop.

// A device is a UPnP gateway device with one connection.
type device struct {
	ip, status string
	// refuse returns the error for a request to map, or 0. With -1 the device fails without a code.
	refuse func(port, lease string, exists bool) refusal

	mu     sync.Mutex
	leases map[string]string
	// client is whom it names in every mapping, if that is not the node's IP.
	client string
}

func (d *device) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodGet {
		fmt.Fprintf(w, `<root><device><serviceList><service><serviceType>urn:x:WANIPConnection:1</serviceType>
			<controlURL>%s</controlURL></service></serviceList></device></root>`, r.URL.Path)
		return
	}
	var envelope struct {
		Body struct {
			Call struct {
				XMLName                           xml.Name
				NewExternalPort, NewLeaseDuration string
			} `xml:",any"`
		}
	}
	xml.NewDecoder(r.Body).Decode(&envelope)
	call := envelope.Body.Call
	values, code := d.perform(call.XMLName.Local, call.NewExternalPort, call.NewLeaseDuration)
	body := "<r>" + values + "</r>"
	if code != 0 {
		w.WriteHeader(http.StatusInternalServerError)
		body = fmt.Sprintf("<Fault><detail><UPnPError><errorCode>%d</errorCode></UPnPError></detail></Fault>", code)
	}
	if code >= 0 {
		fmt.Fprintf(w, `<Envelope xmlns="http://schemas.xmlsoap.org/soap/envelope/"><Body>%s</Body></Envelope>`, body)
	}
}

func (d *device) perform(action, port, lease string) (values string, code refusal) {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, exists := d.leases[port]
	switch action {
	case "GetExternalIPAddress":
		values = "<NewExternalIPAddress>" + d.ip + "</NewExternalIPAddress>"
	case "GetStatusInfo":
		values = "<NewConnectionStatus>" + d.status + "</NewConnectionStatus>"
	case "GetSpecificPortMappingEntry":
		values = "<NewInternalClient>" + cmp.Or(d.client, "127.0.0.1") + "</NewInternalClient><NewInternalPort>7500</NewInternalPort>"
		if !exists {
			code = noSuchEntry
		}
	case "DeletePortMapping":
		delete(d.leases, port)
	case "AddPortMapping":
		if d.refuse != nil {
			code = d.refuse(port, lease, exists)
		}
		if code == 0 {
			d.leases[port] = lease
		}
	}
	return values, code
}

func (d *device) mappings() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return strings.TrimPrefix(fmt.Sprint(d.leases), "map")
}

// withDevices is a gateway that answers a search for the target with each of the devices in turn.
func withDevices(t *testing.T, target string, devices ...*device) route {
	mux := http.NewServeMux()
	var paths []string
	for i, d := range devices {
		d.leases = map[string]string{}
		paths = append(paths, fmt.Sprint("/", i))
		mux.Handle(paths[i], d)
	}
	// The first answer is for something else that the router runs, such as a media server.
	return fakeDevices(t, target, append([]string{"/media"}, paths...), mux)
}

// together runs subtests all at once, however few cores there are, since they mostly wait.
func together(t *testing.T) (run func(string, func(*testing.T)), wait func()) {
	var all sync.WaitGroup
	return func(name string, test func(*testing.T)) { all.Go(func() { t.Run(name, test) }) }, all.Wait
}

func mapperFor(r route) *Mapper {
	return &Mapper{listen: netip.MustParseAddrPort("0.0.0.0:7500"), route: func() (route, error) { return r, nil }}
}

func TestThePortIsMappedOnTheDeviceThatIsOnTheInternet(t *testing.T) {
	t.Parallel()
	run, wait := together(t)
	defer wait()
	for name, other := range map[string]*device{
		"idle":                   {},
		"for television":         {ip: "10.1.2.3", status: "Connected"},
		"behind a provider's":    {ip: "100.64.0.9", status: "Connected"},
		"down, with its last IP": {ip: "198.18.9.9", status: "Disconnected"},
		"that refuses":           {ip: "198.18.9.9", refuse: func(string, string, bool) refusal { return portTaken }},
	} {
		run(name, func(t *testing.T) {
			wan := &device{ip: "198.18.0.1", status: "Connected"}
			got, _ := mapperFor(withDevices(t, "Device:1", other, wan)).ensure(t.Context())
			if got.External.String() != "198.18.0.1:7500" || wan.mappings() != "[7500:3600]" || other.mappings() != "[]" {
				t.Errorf("got %+v, with %s on the right device and %s on the other", got, wan.mappings(), other.mappings())
			}
		})
	}
}

func TestARouterThatAnswersOnlySomeSearchesIsFound(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"Device:2", "ssdp:all"} {
		if got := first(withDevices(t, target, &device{ip: "198.18.0.1"})); got.Err != nil {
			t.Errorf("%s: %v", target, got.Err)
		}
	}
}

func TestARouterThatRefusesLeasesMapsWithoutOne(t *testing.T) {
	t.Parallel()
	run, wait := together(t)
	defer wait()
	for _, code := range []refusal{725, 402, 501, -1} {
		run(fmt.Sprint(int(code)), func(t *testing.T) {
			d := &device{ip: "198.18.0.1", refuse: func(_, lease string, _ bool) refusal {
				if lease == "0" {
					return 0
				}
				return code
			}}
			m := mapperFor(withDevices(t, "Device:1", d))
			if got, _ := m.ensure(t.Context()); got.Err != nil || d.mappings() != "[7500:0]" {
				t.Errorf("got %+v, and the router has %s", got, d.mappings())
			}
			m.giveBack()
			if d.mappings() != "[]" {
				t.Errorf("%s was left behind", d.mappings())
			}
		})
	}
}

func TestAnotherPortIsMappedIfTheOwnIsNotToBeHad(t *testing.T) {
	t.Parallel()
	run, wait := together(t)
	defer wait()
	for _, code := range []refusal{606, 718, 729} {
		run(fmt.Sprint(int(code)), func(t *testing.T) {
			d := &device{ip: "198.18.0.1", refuse: func(port, _ string, _ bool) refusal {
				if port == "7500" {
					return code
				}
				return 0
			}}
			got, _ := mapperFor(withDevices(t, "Device:1", d)).ensure(t.Context())
			if got.Err != nil || d.mappings() != fmt.Sprintf("[%d:3600]", got.External.Port()) {
				t.Errorf("got %+v, and the router has %s", got, d.mappings())
			}
		})
	}
}

func TestARouterThatTakesARenewalForAConflictKeepsOneMapping(t *testing.T) {
	t.Parallel()
	d := &device{ip: "198.18.0.1", refuse: func(_, _ string, exists bool) refusal {
		if exists {
			return portTaken
		}
		return 0
	}}
	r := withDevices(t, "Device:1", d)
	for range 2 { // The second is the same node after it was killed.
		if got, _ := mapperFor(r).ensure(t.Context()); got.External.Port() != 7500 || d.mappings() != "[7500:3600]" {
			t.Errorf("got %+v, and the router has %s", got, d.mappings())
		}
	}
}

func TestARouterThatNamesTheMachineByItsHostNameKeepsOneMapping(t *testing.T) {
	t.Parallel()
	d := &device{ip: "198.18.0.1", client: "desktop.lan", refuse: func(_, _ string, exists bool) refusal {
		if exists {
			return portTaken
		}
		return 0
	}}
	m := mapperFor(withDevices(t, "Device:1", d))
	for range 3 {
		if got, _ := m.ensure(t.Context()); got.External.Port() != 7500 || d.mappings() != "[7500:3600]" {
			t.Errorf("got %+v, and the router has %s", got, d.mappings())
		}
	}
	if m.giveBack(); d.mappings() != "[]" {
		t.Errorf("%s was left behind", d.mappings())
	}
}

func TestAStopLeavesTheMappingOfAMachineThatHasTakenThePort(t *testing.T) {
	t.Parallel()
	d := &device{ip: "198.18.0.1"}
	m := mapperFor(withDevices(t, "Device:1", d))
	m.ensure(t.Context())
	d.mu.Lock()
	d.client = "192.168.1.3"
	d.mu.Unlock()
	if m.giveBack(); d.mappings() != "[7500:3600]" {
		t.Errorf("the router has %s", d.mappings())
	}
}

// A pcpRouter speaks only PCP, and grants port 7501 for 20 seconds. Its bytes follow RFC 6887, and not pcp.go.
type pcpRouter struct {
	// mute has it ignore other versions, which it should refuse, and lose is how many requests never reach it.
	mute bool
	lose int
	// spoil changes its replies.
	spoil func(reply []byte)

	mu    sync.Mutex
	nonce string
}

func (p *pcpRouter) answer(request []byte) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	reply := []byte{2, 0x80 | request[1], 23: 0}
	switch {
	case request[0] != 2 && p.mute:
		return nil
	case request[0] != 2:
		reply[3] = 1
		return reply
	case p.lose > 0:
		p.lose--
		return nil
	}
	reply = append(reply, request[24:]...)
	nonce, v4 := string(request[24:36]), strings.Repeat("\x00", 10)+"\xff\xff"
	switch {
	case len(request) != 60 || request[1] != 1 || request[36] != 17 || string(request[44:56]) != v4:
		reply[3] = 3
	case string(request[8:24]) != v4+"\x7f\x00\x00\x01":
		reply[3] = 12
	case p.nonce != "" && p.nonce != nonce:
		reply[3] = 2
	case binary.BigEndian.Uint32(request[4:]) == 0:
		p.nonce = ""
	default:
		p.nonce, reply[7] = nonce, 20
		binary.BigEndian.PutUint16(reply[42:], 7501)
		copy(reply[56:], []byte{198, 18, 0, 1})
	}
	if p.spoil != nil {
		p.spoil(reply)
	}
	return reply
}

func TestARouterThatSpeaksOnlyPCPMapsThePort(t *testing.T) {
	t.Parallel()
	run, wait := together(t)
	defer wait()
	for name, p := range map[string]*pcpRouter{"by the book": {}, "mute": {mute: true}, "lossy": {lose: 1}} {
		run(name, func(t *testing.T) {
			m := mapperFor(fake(t, pcpPort, p.answer))
			for range 2 {
				got, lifetime := m.ensure(t.Context())
				outside, inside := netip.MustParseAddrPort("198.18.0.1:7501"), netip.MustParseAddr("127.0.0.1")
				if got != (Mapping{Protocol: "PCP", External: outside, Internal: inside}) {
					t.Fatalf("got %+v", got)
				}
				if wait := renewAfter(lifetime); wait != 10*time.Second {
					t.Errorf("a lease of 20 s is renewed after %v", wait)
				}
			}
			m.giveBack()
			p.mu.Lock()
			defer p.mu.Unlock()
			if p.nonce != "" {
				t.Error("the mapping was left behind")
			}
		})
	}
}

func TestAPCPReplyThatGrantsNothingIsNotBelieved(t *testing.T) {
	t.Parallel()
	var all sync.WaitGroup
	for name, spoil := range map[string]func([]byte){
		"refusal":          func(b []byte) { b[3] = 8 },
		"request":          func(b []byte) { b[1] = 1 },
		"no lifetime":      func(b []byte) { b[7] = 0 },
		"another nonce":    func(b []byte) { b[24]++ },
		"another protocol": func(b []byte) { b[36] = 6 },
		"another port":     func(b []byte) { b[41]++ },
		"no address":       func(b []byte) { clear(b[56:]) },
	} {
		m := mapperFor(fake(t, pcpPort, (&pcpRouter{spoil: spoil}).answer))
		all.Go(func() {
			if got, _ := m.ensure(t.Context()); got.Err == nil || got.External.IsValid() {
				t.Errorf("%s: got %+v", name, got)
			}
		})
	}
	all.Wait()
}
