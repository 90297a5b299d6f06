package egress

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"
)

// A player is a program in a random sequence, with what the test knows to be true of it.
type player struct {
	name string
	// sources are all under which it has taken leases, and socket is where it listens.
	sources []string
	socket  string
	// hid says that it has called or has had leases in a VPN. allowed has where the user has confirmed it since.
	hid     bool
	allowed map[string]bool
	// shownAt is where its records are, if it has never hidden.
	shownAt string
}

// A play is a machine on which VPNs, rules and failures come and go.
type play struct {
	*machine
	*rand.Rand
	players []*player
	place   string
	steps   []string
}

func TestNoSequenceLeadsToAHiddenProgramOrWithdrawsAnOpenOne(t *testing.T) {
	for seed := range uint64(150) {
		story(t, func(m *machine) {
			m.addLink("ppp0", "10.7.0.2")
			p := &play{machine: m, Rand: rand.New(rand.NewPCG(seed, 56)), place: home, steps: []string{fmt.Sprint("seed ", seed)}}
			for _, name := range []string{"client", "other", "kubo"} {
				p.players = append(p.players, &player{name: name, socket: "0.0.0.0", allowed: map[string]bool{}})
			}
			for range 30 {
				p.step(seed%2 == 0)
				time.Sleep(2 * watchPeriod)
				p.check() // The node may still have the address of the way that it has left.
				m.seenAt(p.address())
				p.check()
			}
		})
	}
}

func (p *play) address() string {
	if p.way == "eth0" {
		return p.place
	}
	return exitIP
}

func (p *play) step(wholeVPNs bool) {
	one := p.players[p.IntN(len(p.players))]
	say := func(words ...any) { p.steps = append(p.steps, strings.TrimSpace(fmt.Sprintln(words...))) }
	switch n := p.IntN(12); {
	case n == 0 && wholeVPNs:
		p.locked(func() { p.way = []string{"tun0", "ppp0"}[p.IntN(2)] })
		say("all go by", p.way)
		for _, each := range p.players {
			p.hides(each, len(each.sources) > 0)
		}
	case n == 1:
		say("the VPN drops")
		p.locked(func() { p.way = "eth0" })
	case n == 2:
		p.place = []string{home, elsewhereIP}[p.IntN(2)]
		say("the machine is at", p.place)
	case n == 3:
		say("restart")
		p.restart()
	case n == 4:
		say("readings fail for a while")
		p.change(func() { p.failing = syscall.EMFILE })
		p.check()
		p.locked(func() { p.failing = nil })
	case n == 5:
		p.locked(func() { p.selective = !p.selective })
		say("a rule by marks:", p.selective)
		for _, each := range p.players {
			p.hides(each, p.selective) // Any of them may be marked.
		}
	case n == 6 && p.tryConfirm(one.name, p.address()) == nil:
		say("confirm", one.name, p.address())
		one.allowed[p.address()] = true
	case n == 7 && p.Revoke(p.t.Context(), one.name) == nil:
		say("undo", one.name)
		one.allowed, one.shownAt = map[string]bool{}, ""
	case n == 8 && one.name != "other":
		one.socket = []string{"10.8.0.2", "0.0.0.0", "::"}[p.IntN(3)]
		fallthrough
	default:
		say(one.name, "calls at", one.socket)
		p.call(one)
	}
}

func (p *play) call(one *player) {
	call := p.callFrom(lo, one.socket)
	if call.Agent = one.name; one.name == "kubo" {
		call = fromKubo(call, "127.0.0.1:6881")
	}
	id, err := p.Admit(p.t.Context(), call)
	if err != nil && !errors.Is(err, ErrWithheld) {
		p.t.Fatal(err)
	}
	// To call again in a VPN that the user has been shown is nothing new.
	p.hides(one, p.way != "eth0" || (one.socket == "10.8.0.2" && p.Sources()[id] == 0))
	if p.Sources()[id] == 0 {
		one.sources, one.shownAt = append(one.sources, id), ""
	}
	p.locked(func() { p.leased[id]++ })
}

func (p *play) hides(one *player, does bool) {
	if does {
		one.hid, one.allowed = true, map[string]bool{}
	}
}

func (p *play) check() {
	p.lock.Lock()
	defer p.lock.Unlock()
	for _, one := range p.players {
		for i, id := range one.sources {
			permit := strings.Trim(p.permits[id], "[]")
			isOutside := permit == home || permit == elsewhereIP
			if one.hid && isOutside && !one.allowed[permit] {
				p.t.Fatalf("%s has hidden, and is published at %s after: %s", one.name, permit, strings.Join(p.steps, "; "))
			}
			// Records must go when the node moves while it cannot see how their program goes out.
			switch isLast := i == len(one.sources)-1; {
			case one.hid || !isLast:
			case one.shownAt != p.public[0] || isOutside:
				one.shownAt = permit
			case permit == suspended:
				p.t.Fatalf("%s has never hidden, and is withdrawn after: %s", one.name, strings.Join(p.steps, "; "))
			}
		}
	}
}
