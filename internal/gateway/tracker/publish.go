package tracker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/egress"
	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/internal/gateway/refusal"
)

// This file turns an announce into a lease.

// maxUnproven is how many torrents may wait for another handshake.
const maxUnproven = 16_384

var errUnproven = fmt.Errorf("%w (it has not answered the node in time)", refusal.ErrNotHeld)

func (t *Tracker) hasLease(a announce) bool {
	_, has := t.leaseOf(a)
	return has
}

func (t *Tracker) leaseOf(a announce) (lease.Held, bool) {
	for _, h := range t.leases.On(a.key(), lease.Tracker) {
		if h.Client == a.client {
			return h, true
		}
	}
	return lease.Held{}, false
}

// whereLeased returns a at the address that its lease has, if the client still listens there. libtorrent announces from
// each of its addresses in turn, and every change would cost a write.
func (t *Tracker) whereLeased(a announce, listening []netip.Addr) announce {
	for _, h := range t.leases.On(a.key(), lease.Tracker) {
		if h.Client == a.client && h.At.Port() == a.at.Port() && slices.Contains(listening, h.At.Addr()) {
			a.at = h.At
		}
	}
	return a
}

// publish holds a lease for an announce, and returns when the client should come back. An error says why it cannot be
// found, and the client gets its peers all the same.
func (t *Tracker) publish(ctx context.Context, a announce, call egress.Call) (interval time.Duration, err error) {
	t.unproven.take(a, nil)
	had := slices.DeleteFunc(t.leases.On(a.key(), lease.Tracker), func(h lease.Held) bool { return h.Client != a.client })
	if a.mayBePrivate && len(had) > 0 && had[0].Public {
		return maxInterval, nil // The torrent has the plain URL too, and the announces to that decide.
	}
	if a.mayBePrivate {
		t.leases.ReleaseBefore(a.key(), lease.Tracker, a.client, a.place)
		t.Refusals.Note(refusal.ErrMayBePrivate, a.key())
		return maxInterval, refusal.ErrMayBePrivate
	}
	if a.listensNowhere() {
		t.Refusals.Note(refusal.ErrNoPort, a.key())
		return maxInterval, refusal.ErrNoPort
	}
	source, withheld := t.gate.Admit(ctx, call)
	if withheld != nil && !errors.Is(withheld, egress.ErrWithheld) {
		t.Refusals.Note(withheld, a.key())
		if errors.Is(withheld, egress.ErrUnread) {
			return minInterval, withheld
		}
		return maxInterval, withheld
	}
	l := t.leaseFor(a)
	l.Source, l.Public = source, !a.unread || (len(had) > 0 && had[0].Public)
	if len(had) == 0 {
		interval, err = t.start(ctx, a, call.Caller, l, time.Now().Add(libtorrentInterval))
	} else {
		interval, err = t.hold(ctx, a, l)
	}
	return interval, cmp.Or(withheld, err)
}

// start is hold for a client that has no lease yet. It may stay away for minutes, so if it has not answered a
// handshake in time, the node tries again until the given time. After a refusal it tries once more, since libtorrent
// makes no other announce for a torrent that is paused and resumed during this one.
func (t *Tracker) start(
	ctx context.Context, a announce, c door.Caller, l lease.Lease, until time.Time,
) (_ time.Duration, err error) {
	l.Shaken, err = t.checkStart(ctx, a, c)
	if err == nil {
		t.stops.noteStart(a)
		return t.hold(ctx, a, l)
	}
	t.Refusals.Note(err, a.key())
	if time.Now().Before(until) {
		t.expectStop(lease.Held{Key: a.key(), Lease: l})
		if !errors.Is(err, errUnproven) {
			until = time.Now()
		}
		t.unproven.retry(a, func(ctx context.Context) {
			_, _ = t.start(ctx, a, c, l, until) // The status has the outcome.
		})
	}
	return minInterval, err
}

func (t *Tracker) hold(ctx context.Context, a announce, l lease.Lease) (interval time.Duration, err error) {
	l.Kept = t.gate.Kept(l.Source)
	// A download that rtorrent ends is renewed without announces, so a forgery must not pass off a seed as one.
	if a.program == "rtorrent" && l.Partial && l.At.IsValid() {
		l.Partial = !t.hasAll(ctx, l.At, a.hash)
	}
	running, again, full := t.room.hold(ctx, a.key(), l)
	if errors.Is(full, lease.ErrOvertaken) {
		return minInterval, nil
	}
	interval = maxInterval
	if full == nil || again {
		interval = max(running, minInterval)
	}
	err = cmp.Or(full, t.leases.Fits(a.key(), l))
	t.Refusals.Note(err, a.key()) // The gate counts what it withholds, which may change without an announce.
	return interval, err
}

func (t *Tracker) leaseFor(a announce) lease.Lease {
	l := lease.Lease{
		Door: lease.Tracker, Client: a.client, Program: a.program, At: a.at, Place: a.place,
		Partial: a.downloading, Lifetime: t.lifetime, OnLoopback: a.proofAt.IsValid(),
	}
	switch l.Addresses = lease.AtPort(a.port); {
	case !a.beside.IsValid():
	case !t.rules.Allows(netip.AddrPortFrom(a.beside, a.port)):
		l.Addresses = l.Addresses[:1] // Machines share only a NAT's address.
	case a.beside.Is4():
		l.Addresses = []multiaddr.Multiaddr{multiaddr.StringCast(fmt.Sprintf("/ip4/%v/tcp/%d", a.beside, a.port))}
	default:
		l.Addresses[1] = multiaddr.StringCast(fmt.Sprintf("/ip6/%v/tcp/%d", a.beside, a.port))
	}
	if a.event != "started" {
		l.Slack = t.lifetime / 4
	}
	if t.leases.HasLibrary(lease.Tracker) {
		return l.Long()
	}
	return l
}

// unproven has the starts that wait for another handshake, by hash and client.
type unproven struct {
	mu      sync.Mutex
	waiting map[[2]string]*announce
}

// retry calls again in a while, unless a's client or the user has said something else of the torrent by then.
func (u *unproven) retry(a announce, again func(context.Context)) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.waiting) == maxUnproven {
		return
	}
	u.waiting[[2]string{a.hash, a.client}] = &a
	time.AfterFunc(minInterval, func() {
		ctx, cancel := context.WithTimeout(context.Background(), changeTime)
		defer cancel()
		if u.take(a, &a) {
			again(ctx)
		}
	})
}

// take ends the wait of a's torrent, and reports whether it has. If only is set, it leaves that of any other announce.
func (u *unproven) take(a announce, only *announce) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	id := [2]string{a.hash, a.client}
	if only != nil && u.waiting[id] != only {
		return false
	}
	delete(u.waiting, id)
	return true
}

func (u *unproven) forget(keys []lanternway.Key) {
	u.mu.Lock()
	defer u.mu.Unlock()
	maps.DeleteFunc(u.waiting, isAmong[*announce](keys))
}

// isAmong matches the entries for keys in a map by hash and client.
func isAmong[V any](keys []lanternway.Key) func([2]string, V) bool {
	hashes := map[string]bool{}
	for _, key := range keys {
		hashes[hashOf(key)] = true
	}
	return func(id [2]string, _ V) bool { return hashes[id[0]] }
}
