// Package egress decides whether the node may publish a program's files.
//
// A record names its owner, and the owner's address record gives the node's public address. So whatever is published
// for a program tells every member where the node is, and must not be published for one that hides behind a VPN or a
// proxy. The rule is that the node publishes only on evidence that the program leaves by the same public address, or
// on the user's word. It withdraws only on evidence too, and what it cannot read changes nothing.
// docs/design/egress.md has the reasons.
package egress

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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

	// ErrUnread means that the system did not say how a program goes out. That passes, so the call should be repeated.
	ErrUnread = fmt.Errorf("%w: the node has run out of file descriptors or memory", lanternway.ErrBusy)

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
	system func() system
	// device is the interface that the node is bound to, if any.
	device string
	file   file
	wake   chan struct{}
	stop   func()
	// line is the index of the last link through which peers have answered while nothing could be carrying it.
	line atomic.Int64

	mu    sync.Mutex
	state state
	// footing is the node's at the last look. rechecked is when the node was asked to confirm its addresses for that,
	// and is zero until it has been.
	footing   footing
	rechecked time.Time
	// evidence and verdicts are the last on each source.
	evidence map[string]evidence
	verdicts map[string]verdict
	// admitted has when a program last called with each.
	admitted map[string]time.Time
	// refusals counts the calls that were withheld.
	refusals uint64
}

// Open returns the Rule whose memory is in the file at path. device is the interface that node is bound to, if any.
func Open(node Node, leases Leases, path, device string) (*Rule, error) {
	return open(node, leases, path, device, readHost)
}

func open(node Node, leases Leases, path, device string, sys func() system) (*Rule, error) {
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
	sys := r.system()
	sockets := sys.sockets(call)
	isKuboHere := call.isIPFS() && call.Listens && call.Caller.Socket != nil
	isOpaque := isKuboHere && !slices.ContainsFunc(sockets, call.names) && sys.isOpaque(call)
	if call.Name != "" && call.Peer == "" {
		var isTraced bool
		call, isTraced = r.identified(call, sockets, isOpaque)
		if !isTraced {
			sockets = nil
		}
	}
	all := sys.links()
	if isOpaque {
		sockets = r.believable(call, sockets, all)
	}
	s := sourceOf(call, all, sockets)
	s.Mark, _ = sys.mark(s, sys.rules().marks)
	if call.Caller.IsUnread() || (sys.failure() != nil && !s.isBlind()) {
		return "", ErrUnread
	}
	id, err := r.admit(call, s, sockets)
	// If this fails, the watch tries again. A lease whose source was never written is suspended at the next start.
	_ = r.file.wait(ctx)
	return id, err
}

func (r *Rule) admit(call Call, s source, sockets []socket) (string, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id := r.state.idFor(s); ; id += "+" {
		if err := r.enter(id, s, call); err != nil {
			return "", err
		}
		provides := s.Peer != "" && !call.Reads && call.Name == ""
		if provides && r.state.noteLast(s.Peer, id, lastCallOf(call, sockets)) {
			r.file.save(r.state)
		}
		r.admitted[id] = time.Now()
		r.review()
		v := r.verdicts[id]
		if v.onlyByName && len(r.state.Pasts[id].At) > 0 {
			continue // That source keeps the leases that it has, and takes no more.
		}
		if !call.Reads && v.standing == Withheld {
			r.refusals++
		}
		return id, v.explain(r.state.nameOf(s), r.footing)
	}
}

// enter notes a call's source, if that or its run is new.
func (r *Rule) enter(id string, s source, call Call) error {
	had, known := r.state.Sources[id]
	if known && had.Run == s.Run {
		return nil
	}
	if !known && len(r.state.Sources) >= maxSources {
		return errTooMany
	}
	r.state.Sources[id] = s
	r.state.change(id, func(p *past) { p.Cover = "" }) // Each run under a cover is a new stay there.
	if earlier, hasEarlier := r.state.Sources[lease.EarlierSource]; hasEarlier && !call.isIPFS() {
		for _, seen := range r.state.Sightings {
			if seen.isOf(earlier) {
				seen.Program, seen.Peer = s.Program, "" // Those leases may have been this program's.
				r.state.sight(seen)
			}
		}
	}
	r.file.save(r.state)
	select {
	case r.wake <- struct{}{}:
	default:
	}
	return nil
}

// LeadsOut reports whether any of ips is on an interface by which the node goes out.
func (r *Rule) LeadsOut(ips []netip.Addr) bool {
	f := r.readFooting(r.system())
	return slices.ContainsFunc(f.exits, func(e exit) bool {
		return slices.ContainsFunc(ips, func(ip netip.Addr) bool { return e.link != "" && f.links.having(ip) == e.link })
	})
}

// IsInVPN reports whether the node may be going out by one.
func (r *Rule) IsInVPN() bool {
	sys := r.system()
	f := r.readFooting(sys)
	isCovered := slices.ContainsFunc(f.exits, func(e exit) bool { return e.cover() != "" })
	return isCovered || f.links.isTunnel(r.device) || sys.failure() != nil
}

// IsInVPN is [Rule.IsInVPN] for a node that has no Rule.
func IsInVPN(node Node, device string) bool {
	return (&Rule{node: node, system: readHost, device: device}).IsInVPN()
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
	r.gather()
	changed := r.settlePlaces()
	for id, e := range r.evidence {
		changed = r.state.remember(id, e, r.footing) || changed
	}
	verdicts := map[string]verdict{}
	for id, e := range r.evidence {
		verdicts[id] = r.state.judge(id, e, r.footing)
	}
	for id, v := range verdicts {
		// An IPFS program repeats its files only once a day, so its last call speaks against its earlier ones too.
		// The addresses that it has named say nothing of those, though.
		last := verdicts[r.state.Latest[r.state.Sources[id].Peer]]
		if !v.hiding && slices.ContainsFunc(last.open, func(d doubt) bool { return d.Kind != halfCovered }) {
			v.onlyByName = last.onlyByName && (v.onlyByName || v.standing != Withheld)
			v.standing, v.open, v.hiding = Withheld, last.open, last.hiding
		}
		changed = r.apply(id, v) || changed
	}
	if changed {
		r.file.save(r.state)
	}
}

// gather reads the evidence on each source. Routes that change while they are read would seem to differ between the
// node and a program, so news counts only if the node's footing has stood still meanwhile.
func (r *Rule) gather() {
	for {
		sys, found := r.system(), map[string]evidence{}
		r.footing = r.look(sys)
		for id, s := range r.state.Sources {
			found[id] = r.footing.weigh(s, sys)
		}
		if sys.failure() != nil {
			for id, s := range r.state.Sources {
				found[id] = s.unread()
			}
		} else if !reflect.DeepEqual(found, r.evidence) && !r.footing.sameAs(r.readFooting(sys)) {
			continue
		}
		r.evidence = found
		return
	}
}

// look reads the node's footing. If that has changed, the address at which the node was last seen may be that
// of the way that it has left, so it counts only once peers have shown it again.
func (r *Rule) look(sys system) footing {
	f := r.readFooting(sys)
	if !f.sameAs(r.footing) {
		r.rechecked = time.Time{}
	}
	for i, e := range f.exits {
		f.exits[i].confirmed = e.confirmed && !r.rechecked.IsZero()
	}
	return f
}

func (r *Rule) readFooting(sys system) footing {
	f := footingOf(sys, r.node.Addr().Addr(), r.device, r.node.PublicAddresses())
	for i, e := range f.exits {
		l := f.links.named(e.link)
		if l.isPPP() && e.route.link == e.link && int64(l.index) == r.line.Load() {
			f.exits[i].linkCover, f.exits[i].routeCover = "", ""
		}
	}
	return f
}

// recheck has the node ask its peers where it is seen, once for each footing.
func (r *Rule) recheck() {
	if r.rechecked.IsZero() {
		r.node.RecheckAddresses()
		r.rechecked = time.Now()
	}
}

// apply tells the leases, and reports whether the source's past has changed.
func (r *Rule) apply(id string, v verdict) bool {
	was, here := r.state.Pasts[id], r.footing.addresses()
	isNew := func(ip netip.Addr) bool { return !slices.Contains(was.At, ip) }
	p, hasStayed := was, len(was.At) > 0 && !slices.ContainsFunc(here, isNew)
	// To renew a record where it is shows nothing new.
	if v.onlyByName && len(was.At) > 0 && r.footing.isWithin(prefixesOf(was.At)) {
		v.standing = Checking
		if r.footing.isSure() {
			v.standing = Published
		}
	}
	// Only a program that waits for it is worth a recheck, which also hastens the move of a node that has lost its VPN.
	if v.standing == Checking {
		r.recheck()
	}
	if v.standing == Checking && r.verdicts[id].standing == Withheld {
		v.standing, v.open = Withheld, []doubt{{Kind: unchecked}}
		r.verdicts[id] = v
		return false
	}
	r.verdicts[id] = v
	switch {
	case v.standing == Published:
		r.leases.Permit(id, here)
		p.Plain = p.Plain || !v.isSighted
		if len(here) > 0 {
			p.At = here
		}
	case v.standing == Checking, !v.hiding && hasStayed:
		r.leases.Permit(id, nil)
	default:
		// A mere doubt withdraws only once the node has moved, since it cannot say where it is while the records live.
		r.leases.Suspend(id)
		p.At = nil
	}
	r.state.Pasts[id] = p
	return !reflect.DeepEqual(p, was)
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
		delete(r.state.Pasts, id)
		delete(r.verdicts, id)
		delete(r.admitted, id)
		if r.state.Latest[s.Peer] == id {
			delete(r.state.Latest, s.Peer)
			delete(r.state.Peers, s.Peer)
		}
	}
	if len(r.state.Sources) < before {
		r.file.save(r.state)
	}
}
