// Package egress decides whether the node may publish a program's files.
//
// A record names its owner, and the owner's address record gives the node's public address. So whatever is published
// for a program tells every member where the node is, and must not be published for one that hides behind a VPN or a
// proxy. A machine that has never shown a tunnel or a routing policy publishes its local programs. Any other needs a
// node that is bound to an interface, or the user's confirmation. docs/design/egress.md has the reasons.
package egress

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/origin"
	"github.com/lanternway/lanternway/internal/host/routes"
)

const (
	// watchPeriod is how soon the Rule acts on a new public address. While the node is finding out where it is seen, it
	// looks again after checkPeriod, for up to checkTime.
	watchPeriod, checkPeriod, checkTime = time.Second, 100 * time.Millisecond, 5 * time.Second
	// prunePeriod is how often the sources without leases are forgotten.
	prunePeriod = time.Minute
	// maxSources bounds the sources that are remembered. A program has one, or a few after its settings have changed.
	maxSources = 256
)

var (
	// ErrWithheld means that a program's leases are kept, and are not published.
	ErrWithheld = errors.New("the node will not publish its address for it")
	// ErrUnread means that the system did not say how a program goes out. That passes, so the call should be repeated.
	ErrUnread = fmt.Errorf("%w: the node has run out of file descriptors or memory", lanternway.ErrBusy)

	errTooMany = errors.New("too many different programs have leases")
)

// A Call is a program's request to be published.
type Call = origin.Call

type source = origin.Source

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

// A Rule admits programs, and suspends their leases whenever they no longer pass. It is safe for concurrent use.
type Rule struct {
	node   Node
	leases Leases
	system system
	// device is the interface that the node is bound to, if any.
	device string
	file   *files.Keeper
	wake   chan struct{}
	stop   func()

	mu    sync.Mutex
	state state
	// view is that of the last review. rechecked is when the node was asked to verify its addresses for that view, and is
	// zero until it has been.
	view      view
	rechecked time.Time
	// verdicts has the last on each source, and admitted when its program last called.
	verdicts map[string]verdict
	admitted map[string]time.Time
	// refusals counts the calls that were withheld.
	refusals uint64
}

// Open returns the Rule whose memory is in the file at path. device is the interface that node is bound to, if any.
func Open(node Node, leases Leases, path, device string) (*Rule, error) {
	return open(node, leases, path, device, func(onChange func()) system { return host{Watcher: routes.Watch(onChange)} })
}

func open(node Node, leases Leases, path, device string, watch func(onChange func()) system) (*Rule, error) {
	r := &Rule{
		node: node, leases: leases, device: device, file: files.NewKeeper(path), wake: make(chan struct{}, 1),
		verdicts: map[string]verdict{}, admitted: map[string]time.Time{},
	}
	r.system = watch(r.nudge)
	if err := r.load(path); err != nil {
		r.system.Close()
		return nil, err
	}
	r.review()
	ctx, cancel := context.WithCancel(context.Background())
	var watcher sync.WaitGroup
	watcher.Go(func() { r.watch(ctx) })
	r.stop = func() {
		cancel()
		watcher.Wait()
		r.system.Close()
		_ = r.saved(context.Background()) // A tunnel that has been seen must not be forgotten.
	}
	return r, nil
}

// Close ends r's work.
func (r *Rule) Close() { r.stop() }

// Admit returns the source under which to hold the leases of a call. With [ErrWithheld] it returns one too, so that the
// leases are published as soon as the program passes. After other errors, hold none.
func (r *Rule) Admit(ctx context.Context, call Call) (string, error) {
	id, err := r.admit(call, origin.Observe(r.system, call))
	// If this fails, the watch tries again. A lease whose source was never written is suspended at the next start.
	_ = r.saved(ctx)
	return id, err
}

func (r *Rule) admit(call Call, seen origin.Observation) (string, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	v, err := look(r.system, r.node, r.device)
	isWithheld := func(id string) bool { return r.verdicts[id].standing == Withheld }
	id, s, enter := r.state.Trace(seen, v.Links, v.addresses(), isWithheld)
	if call.Caller.IsUnread() || (err != nil && !s.IsBlind()) {
		return "", ErrUnread
	}
	// A caller that has left untraced seems to own no port, or else any that has just been closed. An IPFS program is
	// judged by all of those, and its saved leases would be withheld.
	mayBeMisjudged := s.Unseen == origin.Relayed || (call.Peer+call.Name != "" && !call.Reads)
	if call.Caller.Gone || (mayBeMisjudged && call.Caller.HasLeftUntraced()) {
		return "", door.ErrGone
	}
	isNew := true
	for other, its := range r.state.Sources {
		isAstray := slices.ContainsFunc(r.verdicts[other].doubts, doubt.isAstray)
		isNew = isNew && !(isAstray && its.Program == s.Program && its.Port == s.Port)
	}
	if _, known := r.state.Sources[id]; !known {
		if !r.state.hasRoomFor(s) {
			return "", errTooMany
		}
		r.nudge()
	}
	enter()
	r.admitted[id] = time.Now()
	r.review()
	if r.state.noteBound(s, isNew, r.verdicts[id].doubts, r.view) {
		r.review()
	}
	p := r.programOf(id)
	if p.Standing != Withheld {
		return id, nil
	}
	if !call.Reads {
		r.refusals++
	}
	return id, fmt.Errorf("%w; %s", r.verdicts[id].reason(p.Name, r.view), p.Fix)
}

// hasRoomFor keeps half of the room from calls that seem to be passed on. A stranger can make a client name any port,
// and each that is not its own is another source.
func (s *state) hasRoomFor(newcomer source) bool {
	passedOn := 0
	for _, its := range s.Sources {
		if its.Unseen == origin.Relayed {
			passedOn++
		}
	}
	return len(s.Sources) < maxSources && (newcomer.Unseen != origin.Relayed || passedOn < maxSources/2)
}

// Publishes reports whether a source from [Rule.Admit] passes, by the routes of this moment. It waits some seconds for
// one that is being checked. Whatever else would tie a program to the node's address must ask this first.
func (r *Rule) Publishes(ctx context.Context, source string) bool {
	var standing Standing
	r.await(ctx, func() bool {
		standing = r.verdicts[source].standing
		return standing != Checking
	})
	return standing == Published
}

// await gives the node some seconds to hear where it is seen. isOver is asked after each review, under the lock.
func (r *Rule) await(ctx context.Context, isOver func() bool) {
	for began := time.Now(); ; time.Sleep(checkPeriod) {
		r.mu.Lock()
		r.review()
		over := isOver()
		r.mu.Unlock()
		if over || ctx.Err() != nil || time.Since(began) >= checkTime {
			return
		}
	}
}

func (r *Rule) nudge() {
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

// watch waits only for changes of the machine while there are no programs, so that it costs an idle node nothing.
func (r *Rule) watch(ctx context.Context) {
	for pruned := time.Now(); ; {
		r.mu.Lock()
		if time.Since(pruned) > prunePeriod {
			r.prune()
			pruned = time.Now()
		}
		if table, err := r.system.Table(); err == nil {
			r.state.FollowListeners(r.system, table.Links)
		}
		isRead := r.review()
		var next <-chan time.Time
		switch {
		case len(r.state.Sources)+len(r.state.Confirmations) == 0 && isRead && !r.file.IsBehind():
		case !r.view.isSure() && time.Since(r.rechecked) < checkTime:
			next = time.After(checkPeriod)
		default:
			next = time.After(watchPeriod)
		}
		r.mu.Unlock()
		select {
		case <-ctx.Done():
			return
		case <-next:
		case <-r.wake:
		}
	}
}

// review judges every source by the routes and addresses of the moment, tells the leases, and saves what has changed.
// It reports whether the system has answered. If not, the leases that were published are only kept from renewal.
func (r *Rule) review() (isRead bool) {
	defer r.save()
	v, doubts, err := r.gather()
	if err != nil {
		for id := range r.state.Sources {
			r.apply(id, verdict{standing: Checking})
		}
		return false
	}
	r.view = v
	r.state.observe(v)
	for id := range r.state.Sources {
		r.apply(id, r.state.judge(id, doubts, v))
	}
	return true
}

// gather returns the node's view and each source's own doubts. Routes that change while they are read would seem to
// differ between the node and a program, so it then reads them again.
func (r *Rule) gather() (v view, doubts map[string][]doubt, err error) {
	for again := true; again && err == nil; {
		v, err = look(r.system, r.node, r.device)
		if err != nil || len(r.state.Sources) == 0 || !v.sameAs(r.view) {
			r.rechecked = time.Time{} // The address at which the node was last seen may be that of a way which it has left.
		}
		for i := range v.exits {
			v.exits[i].verified = v.exits[i].verified && !r.rechecked.IsZero()
		}
		if err == nil {
			v.hasGap, err = v.hides(r.state.Gap, r.system)
		}
		doubts = map[string][]doubt{}
		for id, s := range r.state.Sources {
			if err == nil {
				doubts[id], err = v.doubtsAbout(s, r.system)
			}
		}
		after, _ := look(r.system, r.node, r.device)
		again = !after.sameAs(v)
	}
	return v, doubts, err
}

// apply tells the leases of a verdict.
func (r *Rule) apply(id string, v verdict) {
	// A node that has lost its VPN is left to notice by itself, which gives the withdrawals a head start.
	if v.standing == Checking || r.view.tunnel() != "" {
		r.recheck()
	}
	if v.standing == Checking && r.verdicts[id].standing == Withheld {
		v.standing, v.open = Withheld, []doubt{{Kind: unchecked}}
		r.verdicts[id] = v
		return
	}
	r.verdicts[id] = v
	s, here := r.state.Sources[id], r.view.addresses()
	switch {
	case v.standing == Published:
		r.leases.Permit(id, here)
		if len(here) > 0 {
			s.At = here
		}
	case v.standing == Checking, v.mayStay && len(s.At) > 0 && r.view.isWithin(prefixesOf(s.At)):
		r.leases.Permit(id, nil)
	default:
		r.leases.Suspend(id)
		s.At = nil
	}
	r.state.Sources[id] = s
}

// recheck has the node ask its peers where it is seen, once for each view.
func (r *Rule) recheck() {
	if r.rechecked.IsZero() {
		r.node.RecheckAddresses()
		r.rechecked = time.Now()
	}
}

// prune forgets the sources that have no leases, unless a call may be about to hold one.
func (r *Rule) prune() {
	leased, needed := r.leases.Sources(), map[string]bool{}
	for id := range leased {
		needed[id], needed[r.state.Latest[r.state.Sources[id].Peer]] = true, true
	}
	for id := range r.state.Sources {
		if needed[id] || time.Since(r.admitted[id]) < prunePeriod {
			continue
		}
		r.leases.Suspend(id)
		r.state.Forget(id)
		delete(r.verdicts, id)
		delete(r.admitted, id)
		r.state.Confirmations = slices.DeleteFunc(r.state.Confirmations, func(c confirmation) bool { return c.Source == id })
	}
}
