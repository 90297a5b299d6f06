package tracker

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/internal/gateway/refusal"
	"github.com/lanternway/lanternway/internal/recent"
)

// A stranger's torrent or redirect can make a client send any announce. But a client shakes hands only for a torrent
// that it has, so a lease begins only after a handshake. A stop is believed unless a handshake disproves it.

const (
	// maxProven is how many clients' handshakes are remembered.
	maxProven = 64
	// mannerTime is for how long a time-out or a contradiction is remembered.
	mannerTime = time.Minute
	// turnWait is how long an announce waits for the handshakes of others, if it can do without its own.
	turnWait = 2 * time.Second
	// clearTime is how soon Transmission has cleared a peer that has hung up, and takes another from its address.
	clearTime = time.Second
	// maxSpread is how many handshakes go on at once from different addresses. Transmission is slow over each.
	maxSpread = 64
	// maxSamples is how many of a client's other torrents are tried, to see whether it shakes hands at all.
	maxSamples = 4
	// maxTimeouts is how many handshakes for one torrent may time out.
	maxTimeouts = 3
	// A torrent of libtorrent's that has all the peers it takes lets in only a caller whose address ranks above one of
	// theirs (BEP 40). After 2,000 callers that is one address in 20, so fullTries miss once in 700 announces.
	fullTries = 128
)

var ipv4Loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// A manner is how a client has answered handshakes. The times are in Unix milliseconds.
type manner struct {
	// hasShaken says that it has for some torrent, and the others in which ways.
	hasShaken, hasShakenInClear, hasShakenByUTP, hasShakenByTCP atomic.Bool
	// sampled is when it was last asked about a torrent that it had a lease for already, under sampling.
	sampled  time.Time
	sampling sync.Mutex
	// timedOut is when it was last given up on over a start, and unasked over a stop, which takes only one time-out.
	// contradicted is when a handshake last spoke against an announce.
	timedOut, unasked, contradicted atomic.Int64
}

func isRecent(at *atomic.Int64) bool { return time.Since(time.UnixMilli(at.Load())) < mannerTime }

type manners struct {
	mu sync.Mutex
	of recent.Map[netip.AddrPort, *manner]
}

func (ms *manners) at(client netip.AddrPort) *manner {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	m, known := ms.of.Get(client)
	if !known {
		m = &manner{}
		ms.of.Put(client, m)
	}
	return m
}

// question waits for a lane, and returns nil if the client is not to be asked. Transmission is slow over each
// handshake, so some of a burst of stops may go unasked, unless the client has lately contradicted an announce.
func (r *room) question(ctx context.Context, a announce) (m *manner, done func()) {
	m = r.manners.at(a.at)
	soon, cancel := context.WithTimeout(ctx, turnWait)
	defer cancel()
	done, ok := r.takeLane(soon, a)
	if !ok && isRecent(&m.contradicted) {
		done, ok = r.takeLane(ctx, a)
	}
	if !ok {
		return nil, func() {}
	}
	return m, done
}

// answers reports whether the client says yes. After a time-out it is not asked for a while.
func (m *manner) answers(ask func(context.Context) bool) (yes bool) {
	ctx, cancel := context.WithTimeout(context.Background(), proofTime)
	defer cancel()
	yes = !isRecent(&m.timedOut) && !isRecent(&m.unasked) && ask(ctx)
	if ctx.Err() != nil {
		m.unasked.Store(time.Now().UnixMilli())
	}
	return yes
}

// checkStart fails unless a's client shakes hands for its torrent. A script has no torrent, and its announce is taken
// as it is. Where no handshake can succeed, it is enough that attach or the user has named the torrent.
func (t *Tracker) checkStart(ctx context.Context, a announce, caller door.Caller) (isShaken bool, _ error) {
	if !a.isFromClient() {
		return false, nil
	}
	a.at = cmp.Or(a.proofAt, a.at)
	if !a.at.IsValid() {
		a.at = t.room.behindAnotherPort(a, caller)
		caller = door.Caller{} // The port need not be the caller's.
	}
	if !a.at.IsValid() {
		return false, nil // It is aria2 fetching for a script, or else it is withheld until the user confirms it.
	}
	m, isNamed := t.room.manners.at(a.at), t.node.Name(a.key()) != ""
	isExcused := func() bool { return isNamed && !t.room.shakesHands(a.client, a.at) }
	soon, cancel := context.WithTimeout(ctx, turnWait)
	defer cancel()
	done, ok := t.room.takeLane(soon, a)
	if !ok && (isRecent(&m.contradicted) || !isExcused()) {
		done, ok = t.room.takeLane(ctx, a)
	}
	var has, isAnswer bool
	if ok {
		has = t.hasLease(a) // Another announce may have been proven meanwhile.
		if !has {
			has, isAnswer = t.room.prove(ctx, a, caller, triesFor(a))
			isShaken = has && m.hasShakenByTCP.Load()
		}
		done()
	}
	if has {
		return isShaken, nil
	}
	// A libtorrent that can be called from one address only refuses a torrent that is full, like one that it lacks.
	isLibtorrent := isAnswer && slices.Contains(onLibtorrent, a.program)
	mayBeFull := isNamed && isLibtorrent && !canSpread(a.at)
	mayRun := mayBeFull || t.goesOn(a) || isExcused()
	if mayRun && !t.room.isDisowned(ctx, a, isLibtorrent) {
		return false, nil
	}
	m.contradicted.Store(time.Now().UnixMilli())
	if !isAnswer {
		return false, errUnproven
	}
	return false, refusal.ErrNotHeld
}

// goesOn reports whether a is the client's own word that a torrent has run since a start which was believed. A review
// may have taken its refusal for a stop. libtorrent and rtorrent have a key for each torrent, which strangers lack.
func (t *Tracker) goesOn(a announce) bool {
	hasOwnKey := a.torrent != a.hash && (a.program == "rtorrent" || slices.Contains(onLibtorrent, a.program))
	return a.event != "started" && hasOwnKey && t.stops.hasKeyOfStart(a)
}

// isDisowned reports whether a's client says outright that it does not run the torrent, as only libtorrent can.
func (r *room) isDisowned(ctx context.Context, a announce, isLibtorrent bool) bool {
	ctx, cancel := context.WithTimeout(ctx, proofTime)
	defer cancel()
	return isLibtorrent && r.disowns(ctx, a.at, a.hash)
}

// behindAnotherPort returns where to ask a client that has named a port which is not the calling process's, or zero.
// A process that has shaken hands is no proxy, so it is asked itself. Otherwise whoever has that port is.
func (r *room) behindAnotherPort(a announce, caller door.Caller) (found netip.AddrPort) {
	for _, l := range door.Listeners() {
		at := l.At
		if at.Addr() == netip.IPv4Unspecified() {
			at = netip.AddrPortFrom(ipv4Loopback, at.Port())
		} else if at.Addr().IsUnspecified() {
			at = netip.AddrPortFrom(netip.IPv6Loopback(), at.Port())
		}
		if caller.Owns(l) && !caller.IsOpaque() && r.shakesHands(clientOf(caller, at.Port()), at) {
			return at
		}
		isBetter := !found.IsValid() || canSpread(at)
		isAtItsPort := at.Port() == a.port && !at.Addr().IsLinkLocalUnicast()
		if isAtItsPort && isBetter && !a.isUnknownClient {
			found = at
		}
	}
	return found
}

// shakesHands reports whether a client is known to, so that its refusal means something. A node that has just started
// asks about a few torrents that the client has leases for.
func (r *room) shakesHands(client string, at netip.AddrPort) bool {
	m, left := r.manners.at(at), maxSamples
	m.sampling.Lock()
	defer m.sampling.Unlock()
	if m.hasShaken.Load() || time.Since(m.sampled) < mannerTime {
		return m.hasShaken.Load()
	}
	m.sampled = time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), proofTime)
	defer cancel()
	for _, on := range r.leases.ByKey(lease.Tracker) {
		if left > 0 && !m.hasShaken.Load() && slices.ContainsFunc(on, isClient(client)) {
			left--
			m.hasShaken.CompareAndSwap(false, r.has(ctx, at, hashOf(on[0].Key)))
		}
	}
	return m.hasShaken.Load()
}

// triesFor returns how many handshakes a's client may refuse for a torrent that it runs.
func triesFor(a announce) int {
	if canSpread(a.at) && slices.Contains(onLibtorrent, a.program) {
		return fullTries
	}
	return 2
}

// prove reports whether a's client shakes hands for its torrent, and if not, whether it has refused in time. Take a
// lane first.
func (r *room) prove(ctx context.Context, a announce, caller door.Caller, tries int) (has, isAnswer bool) {
	m := r.manners.at(a.at)
	for try, timeouts := 0, 0; try < tries+timeouts; try++ {
		if isRecent(&m.timedOut) || ctx.Err() != nil {
			return false, false
		}
		soon, cancel := context.WithTimeout(ctx, proofTime)
		has = r.has(soon, a.at, a.hash)
		mayRefuseEncryption := try < 2 || m.hasShakenInClear.Load()
		if !has && mayRefuseEncryption && m.mayAskInClear(a, caller) {
			has = r.hasInClear(soon, a.at, a.hash)
			m.hasShakenInClear.CompareAndSwap(false, has)
		}
		m.hasShakenByTCP.CompareAndSwap(false, has)
		mayRefuseTCP := try < handshakeTries || m.hasShakenByUTP.Load()
		if !has && mayRefuseTCP && !slices.Contains(withoutUTP, a.program) {
			has = r.hasByUTP(soon, a.at, a.hash)
			m.hasShakenByUTP.CompareAndSwap(false, has)
		}
		if soon.Err() != nil {
			timeouts++
		}
		cancel()
		if has {
			m.hasShaken.Store(true)
			return true, true
		} else if timeouts == maxTimeouts {
			m.timedOut.Store(time.Now().UnixMilli())
			return false, false
		}
		if try == 0 && r.isDisowned(ctx, a, tries == fullTries) {
			break
		}
	}
	return false, true
}

// mayAskInClear reports whether a's hash may be sent without encryption, which some clients refuse. A stranger chooses
// those 20 bytes. If the port may be any server's, they must not have the line end that would make them a command.
func (m *manner) mayAskInClear(a announce, caller door.Caller) bool {
	isHarmless := a.isShaken || !strings.ContainsAny(a.hash, "\r\n")
	return isHarmless || m.hasShakenInClear.Load() || !caller.IsOpaque()
}

// takeLane is takeTurn for a handshake that may come from an address of its own, and then need not wait for others.
// aria2 accepts only three connections a second, so most of a burst would time out.
func (r *room) takeLane(ctx context.Context, a announce) (done func(), ok bool) {
	if !canSpread(a.at) || a.program == "aria2" {
		return r.takeTurn(ctx, a.at)
	}
	select {
	case r.lanes <- struct{}{}:
		return func() { <-r.lanes }, true
	case <-ctx.Done():
		return nil, false
	}
}

// canSpread reports whether a client can be called from many addresses. Linux has all of 127.0.0.0/8.
func canSpread(client netip.AddrPort) bool {
	return runtime.GOOS == "linux" && client.Addr().Is4() && client.Addr().IsLoopback()
}

// anySource returns an address from which to call a client for a proof, or zero for the usual one.
func anySource(client netip.AddrPort) netip.AddrPort {
	if !canSpread(client) {
		return netip.AddrPort{}
	}
	random := func() byte { return byte(1 + rand.N(254)) }
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, random(), random(), random()}), 0)
}

// disprovesStop reports whether the client of the lease that a would end still serves its torrent.
func (t *Tracker) disprovesStop(ctx context.Context, a announce) bool {
	// libtorrent has a key for each torrent, which a stranger does not know.
	if !a.isFromClient() || (slices.Contains(onLibtorrent, a.program) && t.stops.hasKeyOfStart(a)) {
		return false
	}
	return slices.ContainsFunc(t.leases.On(a.key(), lease.Tracker), func(h lease.Held) bool {
		return h.Client == a.client && h.At.IsValid() && t.room.isServed(ctx, h)
	})
}

func (r *room) isServed(ctx context.Context, h lease.Held) bool {
	h.At = whereToAsk(h)
	a, _ := announceOf(h)
	m, done := r.question(ctx, a)
	defer done()
	if m == nil || !m.answers(func(ctx context.Context) bool { return r.serves(ctx, h.At, hashOf(h.Key)) }) {
		return false
	}
	m.contradicted.Store(time.Now().UnixMilli())
	if !canSpread(h.At) {
		time.Sleep(clearTime)
	}
	return true
}

// servesTorrent reports whether a client talks to peers about a torrent. Transmission also begins a handshake for
// one that is stopped.
func servesTorrent(ctx context.Context, client netip.AddrPort, hash string) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	_, err := greet(ctx, anySource(client), client, hash)
	return err == nil
}
