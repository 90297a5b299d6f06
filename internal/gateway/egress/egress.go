// Package egress decides whether the node may publish a program's files.
//
// A record names its owner, and the owner's address record gives the node's public address. So whatever is published
// for a program tells every member where the node is, and must not be published for one that hides behind a VPN or a
// proxy. The rule is that the node publishes only on evidence that the program leaves by the same public address, or
// on the user's word. docs/design/egress.md has the reasons.
package egress

import (
	"context"
	"errors"
	"maps"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

const (
	// watchPeriod is how soon the Rule acts on a change of routes or addresses, while any program has leases.
	// It looks again after checkPeriod if the node is finding out where it is seen.
	watchPeriod, checkPeriod = time.Second, 100 * time.Millisecond
	// checkTime is how long that haste lasts.
	checkTime = 5 * time.Second
	// prunePeriod is how often the sources without leases are forgotten.
	prunePeriod = time.Minute
	// maxSources bounds the sources that are remembered. A program has one, or a few after its settings have changed.
	maxSources = 256
	// earlierProgram stands for those whose leases are from before protocol 3.
	earlierProgram = "before-upgrade"
)

var (
	// ErrWithheld means that there is no evidence for a program. Its leases are kept, and are not published.
	ErrWithheld = errors.New("the node will not publish its address for it")

	errTooMany = errors.New("too many different programs have leases")
)

// Node is what a Rule needs of a [lanternway.Node].
type Node interface {
	Addr() netip.AddrPort
	PublicAddresses() []lanternway.PublicAddress
	RecheckAddresses()
}

// Leases is what a Rule needs of the table of leases.
type Leases interface {
	Permit(source string, ips []netip.Addr)
	Suspend(source string)
	Sources() map[string]int
}

// A Rule admits programs, and suspends their leases whenever the evidence lapses. It is safe for concurrent use.
type Rule struct {
	node   Node
	leases Leases
	system system
	// device is the interface that the node is bound to, if any.
	device string
	file   file
	wake   chan struct{}
	stop   func()

	mu    sync.Mutex
	state state
	// footing is the node's at the last look. rechecked is when the node was asked to confirm its addresses for that,
	// and is zero until it has been.
	footing   footing
	rechecked time.Time
	// evidence has the last verdict on each source as it came from judge, and verdicts as it was applied.
	evidence, verdicts map[string]verdict
	// admitted has when a program last called with each.
	admitted map[string]time.Time
	// refusals counts the calls that were withheld.
	refusals uint64
}

// Open returns the Rule whose memory is in the file at path. device is the interface that node is bound to, if any.
func Open(node Node, leases Leases, path, device string) (*Rule, error) {
	return open(node, leases, path, device, hostSystem{})
}

func open(node Node, leases Leases, path, device string, sys system) (*Rule, error) {
	remembered, err := readState(path)
	if err != nil {
		return nil, err
	}
	r := &Rule{
		node: node, leases: leases, system: sys, device: device, file: file{path: path}, wake: make(chan struct{}, 1),
		state: remembered, verdicts: map[string]verdict{}, admitted: map[string]time.Time{},
	}
	for id := range leases.Sources() {
		_, known := r.state.Sources[id]
		peer, isEarlier := strings.CutPrefix(id, lease.EarlierSource)
		if isEarlier {
			r.state.Sources[id] = source{Program: earlierProgram, Peer: peer, User: uint32(os.Geteuid())}
		} else if !known {
			leases.Suspend(id) // Its program's next call brings new evidence.
		}
	}
	r.review()
	ctx, cancel := context.WithCancel(context.Background())
	var watcher sync.WaitGroup
	watcher.Go(func() { r.watch(ctx) })
	r.stop = func() {
		cancel()
		watcher.Wait()
	}
	return r, nil
}

// Close ends r's work.
func (r *Rule) Close() { r.stop() }

// Admit returns the source under which to hold the leases of a call. With [ErrWithheld] it returns one too, so that the
// leases are published as soon as there is evidence or the user has confirmed. After other errors, hold none.
func (r *Rule) Admit(ctx context.Context, call Call) (string, error) {
	if call.Caller.Gone {
		return "", door.ErrGone
	}
	sockets := r.system.sockets(call)
	s := sourceOf(call, r.system.links(), sockets)
	s.Mark = r.system.mark(sockets)
	id, err := r.admit(s, call.Reads)
	// If this fails, the watch tries again. A lease whose source was never written is suspended at the next start.
	_ = r.file.wait(ctx)
	return id, err
}

func (r *Rule) admit(s source, reads bool) (string, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	id := s.id()
	if _, known := r.state.Sources[id]; !known {
		if len(r.state.Sources) >= maxSources {
			return "", errTooMany
		}
		r.state.Sources[id] = s
		r.file.save(r.state)
		select {
		case r.wake <- struct{}{}:
		default:
		}
	}
	if !reads && s.Peer != "" && r.state.Latest[s.Peer] != id {
		r.state.Latest[s.Peer] = id
		r.file.save(r.state)
	}
	r.admitted[id] = time.Now()
	r.review()
	if !reads && r.verdicts[id].standing == Withheld {
		r.refusals++
	}
	return id, r.verdicts[id].explain(s.Program, r.footing)
}

// LeadsOut reports whether any of ips is on an interface by which the node goes out.
func (r *Rule) LeadsOut(ips []netip.Addr) bool {
	f := r.readFooting()
	return slices.ContainsFunc(f.exits, func(e exit) bool {
		return slices.ContainsFunc(ips, func(ip netip.Addr) bool { return e.link != "" && f.links.having(ip) == e.link })
	})
}

// watch sleeps while no program has leases, so that it costs an idle node nothing.
func (r *Rule) watch(ctx context.Context) {
	for pruned := time.Now(); ; {
		r.mu.Lock()
		if time.Since(pruned) > prunePeriod {
			r.prune()
			pruned = time.Now()
		}
		r.review()
		var next <-chan time.Time
		switch {
		case len(r.state.Sources) == 0:
		case !r.footing.isSure() && time.Since(r.rechecked) < checkTime:
			next = time.After(checkPeriod)
		default:
			next = time.After(watchPeriod)
		}
		r.mu.Unlock()
		r.file.retry()
		select {
		case <-ctx.Done():
			return
		case <-next:
		case <-r.wake:
		}
	}
}

// review judges every source by the routes and addresses of the moment, and tells the leases.
func (r *Rule) review() {
	if len(r.state.Sources) == 0 {
		r.footing = footing{} // Nobody watches, so the node's address must be checked anew for the next program.
		return
	}
	verdicts := r.judgeAll()
	for id, v := range verdicts {
		program := r.state.Sources[id].Program
		if v.hides && !r.state.Hiding[program] {
			r.state.Hiding[program] = true
			r.file.save(r.state)
		}
	}
	for id, s := range r.state.Sources {
		verdicts[id] = r.state.withHistory(s.Program, verdicts[id], r.footing)
	}
	for id, s := range r.state.Sources {
		v := verdicts[id]
		// An IPFS program repeats its files only once a day, so its last call speaks against its earlier ones too.
		if last := verdicts[r.state.Latest[s.Peer]]; last.standing == Withheld {
			v = last
		}
		r.apply(id, v)
	}
}

// judgeAll returns the verdict on each source by the evidence alone. Routes that change while they are read would seem
// to differ between the node and a program, so news counts only if the node's footing has stood still meanwhile.
func (r *Rule) judgeAll() map[string]verdict {
	for {
		r.footing = r.look()
		verdicts := map[string]verdict{}
		for id, s := range r.state.Sources {
			verdicts[id] = r.footing.judge(s, r.system)
		}
		if maps.Equal(verdicts, r.evidence) || r.footing.sameAs(r.readFooting()) {
			r.evidence = maps.Clone(verdicts)
			return verdicts
		}
	}
}

// look reads the node's footing. If that has changed, the address at which the node was last seen may be that
// of the way that it has left, so it counts only once peers have shown it again.
func (r *Rule) look() footing {
	f := r.readFooting()
	if !f.sameAs(r.footing) {
		r.rechecked = time.Time{}
	}
	for i, e := range f.exits {
		f.exits[i].confirmed = e.confirmed && !r.rechecked.IsZero()
	}
	return f
}

func (r *Rule) readFooting() footing {
	return footingOf(r.system, r.node.Addr().Addr(), r.device, r.node.PublicAddresses())
}

func (r *Rule) apply(id string, v verdict) {
	// Only a program that waits for it is worth a recheck, which also hastens the move of a node that has lost its VPN.
	if v.standing == Checking && r.rechecked.IsZero() {
		r.node.RecheckAddresses()
		r.rechecked = time.Now()
	}
	if v.standing == Checking && r.verdicts[id].standing == Withheld {
		r.verdicts[id] = verdict{standing: Withheld, doubt: doubt{Kind: unchecked}}
		return
	}
	r.verdicts[id] = v
	switch v.standing {
	case Published:
		r.leases.Permit(id, r.footing.addresses())
	case Checking:
		r.leases.Permit(id, nil)
	case Withheld:
		r.leases.Suspend(id)
	}
}

// prune forgets the sources that have no leases, unless a call may be about to hold one.
func (r *Rule) prune() {
	leased, before := r.leases.Sources(), len(r.state.Sources)
	latest := slices.Collect(maps.Values(r.state.Latest))
	needed := map[string]bool{}
	for id, s := range r.state.Sources {
		if leased[id] > 0 && s.Peer != "" {
			needed[s.Peer] = true
		}
	}
	for id, s := range r.state.Sources {
		speaksForOthers := needed[s.Peer] && slices.Contains(latest, id)
		if leased[id] > 0 || speaksForOthers || time.Since(r.admitted[id]) < prunePeriod {
			continue
		}
		r.leases.Suspend(id)
		delete(r.state.Sources, id)
		delete(r.verdicts, id)
		delete(r.admitted, id)
		if r.state.Latest[s.Peer] == id {
			delete(r.state.Latest, s.Peer)
		}
	}
	if len(r.state.Sources) < before {
		r.file.save(r.state)
	}
}
