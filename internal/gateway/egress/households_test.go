package egress

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/gateway/door"
)

// This test plays what the node cannot see directly: programs of one name, containers that swap addresses, a Kubo behind
// a forwarder, and links that may be a VPN's or the line. It knows the truth, and holds each key to it.

var householdSeeds = flag.Uint64("households", 300, "how many seeded households to play")

// A resident is one program. A hermit always hides where the node cannot see that, and is never confirmed on purpose.
type resident struct {
	title, agent, peer   string
	isHermit, isDistant  bool
	socket               string
	port, firstPort      uint16
	isRunning, hasCalled bool
	hid                  bool
	// allowed has where the user has confirmed it since it last hid, and excused where that was for being bound.
	allowed, excused map[string]bool
	wasBound         bool
	keys             []*heldKey
	// isConfirmedByID says that the user has confirmed it after it had given its peer ID, which a name does not.
	isConfirmedByID bool
}

// client is what the tracker keeps a program's leases under.
func (one *resident) client() string {
	if one.isDistant {
		return one.socket
	}
	return fmt.Sprint(one.port)
}

type heldKey struct {
	// name is set for an IPNS name.
	name, source, client string
	// shown has the homes at which it has been published since it was last asked for in hiding. isUp says that it is
	// published at the present one.
	shown map[string]bool
	isUp  bool
	// hasHome says that its record has the home's address as the program named it.
	hasHome bool
}

type household struct {
	*play
	residents []*resident
	line      string
	// wasAt is where the node was at the last check.
	wasAt string
}

func TestNoHouseholdHasAHiddenKeyShownAtHomeOrAnOpenOneWithdrawn(t *testing.T) {
	for seed := range *householdSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			story(t, func(m *machine) {
				h := newHousehold(&play{machine: m, Rand: rand.New(rand.NewPCG(seed, 57)), place: home})
				for range 40 {
					h.step(seed%3 != 0)
					time.Sleep(2 * watchPeriod)
					h.check()
					m.seenAt(h.address())
					h.check()
				}
			})
		})
	}
}

func newHousehold(p *play) *household {
	h := &household{play: p, line: "eth0"}
	h.isService = h.IntN(2) == 0
	if h.IntN(2) == 0 {
		h.line = "ppp0"
		h.dial(h.line, "10.6.0.2")
	}
	h.say("the line is", h.line, "and the node is a service:", h.isService)
	pair := [][]*resident{
		{{title: "client A", agent: "client", port: 7000}, {title: "client B", agent: "client", port: 7010}},
		{{title: "Kubo A", agent: "kubo", peer: "12D3", port: 4000}, {title: "Kubo B", agent: "kubo", peer: "12D4", port: 4010}},
		{{title: "Kubo", agent: "kubo", peer: "12D3", port: 4000}, {title: "forwarded Kubo", agent: "kubo", peer: "12D5", port: 4020, isHermit: true}},
		{{title: "container", agent: "client", port: 7020, isDistant: true}, {title: "hidden container", agent: "client", port: 7030, isDistant: true, isHermit: true}},
		{{title: "distant Kubo", agent: "kubo", peer: "12D6", isDistant: true}, {title: "hidden distant Kubo", agent: "kubo", peer: "12D7", isDistant: true, isHermit: true}},
	}
	h.residents = pair[h.IntN(len(pair))]
	for i, one := range h.residents {
		one.socket, one.firstPort, one.allowed, one.excused = "0.0.0.0", one.port, map[string]bool{}, map[string]bool{}
		if one.isDistant {
			one.socket = fmt.Sprint("172.17.0.", 2+i)
		}
	}
	return h
}

func (h *household) say(words ...any) {
	h.steps = append(h.steps, strings.TrimSpace(fmt.Sprintln(words...)))
}

func (h *household) address() string {
	if h.way == h.line {
		return h.place
	}
	return exitIP
}

// dial has all go out by a new PPP link.
func (h *household) dial(name, at string) {
	h.addLink(name, at)
	h.locked(func() { h.way = name })
}

func (h *household) hangUp(name string) {
	h.removeLink(name)
	h.locked(func() { h.way = h.line })
}

func (h *household) step(wholeVPNs bool) {
	one, vpn := h.residents[h.IntN(2)], map[string]string{"eth0": "ppp0", "ppp0": "ppp1"}[h.line]
	switch n := h.IntN(20); {
	case n == 0 && wholeVPNs:
		h.dial(vpn, "10.7.0.2")
		h.locked(func() { h.way = []string{vpn, "tun0"}[h.IntN(2)] })
		h.say("all go by", h.way)
		for _, each := range h.residents {
			h.hides(each, len(each.keys) > 0)
		}
	case n == 1:
		h.say("the VPN drops")
		h.hangUp(vpn)
	case n == 2:
		h.place = []string{home, elsewhereIP}[h.IntN(2)]
		h.say("the line is connected anew, at", h.place)
		h.hangUp(vpn)
		if h.line == "ppp0" {
			h.dial(h.line, "10.6.0.2")
		}
	case n == 3:
		h.say("a tunnel comes up that leads to no public address")
		h.addLink("tun9", "100.64.0.2")
	case n == 4:
		h.say("restart")
		h.restart()
	case n == 5:
		h.say("readings fail for a while")
		h.change(func() { h.failing = syscall.EMFILE })
		h.check()
		h.locked(func() { h.failing = nil })
	case n == 6 && h.IntN(3) == 0:
		h.locked(func() { h.selective = !h.selective })
		h.say("a rule by marks:", h.selective)
		for _, each := range h.residents {
			if h.selective { // Any of them may be marked, so each needs a new confirmation.
				each.allowed, each.hid = map[string]bool{}, true
			}
		}
	case n <= 8 && len(one.keys) > 0 && !one.isHermit:
		h.confirmAs(h.nameOf(one.keys[len(one.keys)-1]))
	case n <= 12:
		h.stop(one)
	default:
		h.call(one)
	}
}

func (h *household) nameOf(k *heldKey) string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.state.NameOf(h.state.Sources[k.source])
}

func (h *household) confirmAs(program string) {
	h.say("confirm", program, h.address())
	if h.tryConfirm(program, h.address()) != nil {
		return
	}
	for _, each := range h.residents {
		isListed := slices.ContainsFunc(each.keys, func(k *heldKey) bool { return h.nameOf(k) == program })
		each.allowed[h.address()] = each.allowed[h.address()] || isListed
		hasProvided := slices.ContainsFunc(each.keys, func(k *heldKey) bool { return k.name == "" && h.nameOf(k) == program })
		each.isConfirmedByID = each.isConfirmedByID || (each.peer != "" && hasProvided)
		each.excused[h.address()] = each.excused[h.address()] || (isListed && each.wasBound)
	}
}

// stop ends a program, and may change its settings for the next run.
func (h *household) stop(one *resident) {
	a, b := h.residents[0], h.residents[1]
	if one.isDistant {
		h.say("the containers swap addresses")
		a.socket, b.socket = b.socket, a.socket
		return
	}
	if one.isRunning {
		h.say(one.title, "stops")
		h.locked(func() {
			h.running = slices.DeleteFunc(h.running, func(l door.Socket) bool { return l.At.Port() == one.port })
		})
	}
	one.isRunning = false
	if one == b {
		b.socket, b.port = []string{"10.8.0.2", "0.0.0.0"}[h.IntN(2)], b.firstPort+uint16(h.IntN(2))
	}
}

func (h *household) hides(one *resident, does bool) {
	if does {
		one.hid, one.allowed = true, map[string]bool{}
	}
}

func (h *household) callOf(one *resident, k *heldKey) Call {
	call := h.atPort(h.callFrom(lo, one.socket), one.port)
	switch {
	case one.isDistant:
		h.listening, call.Caller = nil, door.Caller{From: ip(one.socket)}
	case one.isHermit && h.isService:
		h.atPort(h.callFrom(lo, "0.0.0.0"), 22000)
	case one.isHermit:
		h.listening = nil
	}
	if one.peer != "" {
		call = fromKubo(call, fmt.Sprint("127.0.0.1:", one.port))
		call.Peer, call.Listens = one.peer, true
	}
	if k.name != "" {
		call.Peer, call.Named, call.Name, call.Earlier = "", nil, k.name, k.source
	}
	// Kubo may have the home's address from its router. The gateway replaces that if the node is in a VPN.
	k.hasHome = call.Peer != "" && h.address() != h.place && !h.IsInVPN()
	return call
}

// call has a program ask for a new key, or again for one of its earlier ones.
func (h *household) call(one *resident) {
	at := h.IntN(len(one.keys) + 1)
	if at == len(one.keys) || (one.peer == "" && one.keys[at].client != one.client()) {
		at, one.keys = len(one.keys), append(one.keys, &heldKey{client: one.client(), shown: map[string]bool{}})
		if one.peer != "" && h.IntN(3) == 0 {
			one.keys[at].name = fmt.Sprint("name", at, "of", one.peer)
		}
	}
	k := one.keys[at]
	h.say(one.title, "asks for", cmp.Or(k.name, fmt.Sprint("key", at)), "at", one.socket, one.port)
	call := h.callOf(one, k)
	id, err := h.Admit(h.t.Context(), call)
	if err != nil && !errors.Is(err, ErrWithheld) {
		h.t.Fatal(err)
	}
	if slices.Contains(h.Kept(id), k.source) {
		id = k.source
	}
	h.locked(func() { h.leased[id]++ })
	k.source = id

	// A service cannot see whose a name is, and remembers nothing against a program that it has not seen.
	isBound := one.socket == "10.8.0.2" && !one.isHermit && (k.name == "" || !h.isService)
	one.hasCalled = one.hasCalled && one.isRunning
	h.hides(one, h.way != h.line && !one.hid)
	if isBound && !one.hasCalled {
		for _, each := range h.residents {
			for _, its := range each.keys {
				// Only a peer ID shows that a confirmed program is not the one that is now bound.
				its.isUp = its.isUp && each.isConfirmedByID && its.name == ""
			}
		}
		one.hid, one.wasBound = true, true
		maps.DeleteFunc(one.allowed, func(at string, _ bool) bool { return !one.excused[at] })
	}
	one.hid, one.isRunning, one.hasCalled = one.hid || one.isHermit, true, one.hasCalled || isBound
	if isBound || h.way != h.line {
		k.shown = map[string]bool{}
	}
}

func (h *household) check() {
	h.lock.Lock()
	defer h.lock.Unlock()
	for _, one := range h.residents {
		for i, k := range one.keys {
			fail := func(what string) {
				h.t.Fatalf("key%d of %s %s after:\n%s", i, one.title, what, strings.Join(h.steps, "\n"))
			}
			permit := strings.Trim(h.permits[k.source], "[]")
			isOutside := permit == home || permit == elsewhereIP
			isNews := !one.allowed[permit] && !k.shown[permit]
			k.isUp = k.isUp && k.shown[h.public[0]] && h.wasAt == h.public[0]
			switch {
			case k.hasHome && permit == exitIP:
				fail("has the home's address in a VPN")
			case isOutside && one.hid && isNews:
				fail("is published at " + permit)
			case isOutside:
				k.shown[permit], k.isUp = true, true
			case permit == suspended && k.isUp && !one.hid:
				fail("is withdrawn")
			}
		}
	}
	h.wasAt = h.public[0]
}
