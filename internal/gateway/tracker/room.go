package tracker

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/internal/recent"
)

// proofTime is how long a client is given to show that it has a torrent.
const proofTime = 4 * time.Second

// A room decides whose leases stay when there is no place for all.
//
// A stranger's torrent can make a client send any announce, with any port, so nothing in one shows who wrote it.
// But a client shakes hands only for a torrent that it has. When room is short, it is asked to.
type room struct {
	leases *lease.Table
	// has, hasInClear and hasByUTP ask a client whether it knows a torrent, and serves whether that is running.
	has, hasInClear, hasByUTP, serves func(ctx context.Context, client netip.AddrPort, hash string) bool
	// disowns asks it whether it gives an unknown or a paused torrent as its reason for a refusal.
	disowns func(ctx context.Context, client netip.AddrPort, hash string) bool
	// denies asks whether its refusal of a lease's torrent can only mean that it does not run that.
	denies func(ctx context.Context, h lease.Held) bool

	manners  manners
	suspects suspects
	// turns have one handshake at a time go to a port, since Transmission takes no more from one address.
	turns [64]chan struct{}
	// lanes has a token for each handshake that comes from an address of its own.
	lanes chan struct{}
	// reviews and reviewTurns are the same for those that no announce waits for.
	reviews     chan struct{}
	reviewTurns [64]chan struct{}
}

func newRoom(leases *lease.Table) *room {
	r := &room{leases: leases, has: hasTorrent, hasInClear: hasTorrentInClear, serves: servesTorrent}
	r.hasByUTP, r.disowns, r.denies = hasTorrentByUTP, disownsByUTP, denies
	r.lanes, r.reviews = make(chan struct{}, maxSpread), make(chan struct{}, maxReviews)
	r.manners.of = recent.New[netip.AddrPort, *manner](maxProven)
	for i := range r.turns {
		r.turns[i], r.reviewTurns[i] = make(chan struct{}, 1), make(chan struct{}, 1)
	}
	return r
}

// hold is [lease.Table.Hold], but takes the place of a lease that its client does not bear out, if there is no other.
// When it fails, again says that it may succeed soon.
func (r *room) hold(ctx context.Context, key lanternway.Key, l lease.Lease) (running time.Duration, again bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, auditWait+proofTime)
	defer cancel()
	newcomer := lease.Held{Lease: l, Key: key}
	if others := r.leases.On(key, lease.Tracker); len(others) >= lease.MaxClients && !slices.ContainsFunc(others, isClient(l.Client)) {
		r.dropOneOf(ctx, others)
	}
	_, running, err = r.leases.Hold(key, l)
	if err == nil && running == 0 {
		r.suspects.expectMore()
	}
	unchecked := r.leases.IsFull(lease.Tracker) && r.audit()
	if !errors.Is(err, lease.ErrFull) {
		return running, false, err
	}
	r.suspects.awaitFirst()
	client, doubted := r.suspects.worst()
	if doubted == 0 {
		return 0, unchecked, err
	}
	// Even a client that can show nothing may have some of the room, if another has over half of it for doubted leases.
	hoards := doubted > r.leases.MaxKeys[lease.Tracker]/2 && client != l.Client
	if newcomer.Standing = r.check(ctx, newcomer); newcomer.Standing != lease.Confirmed && !hoards {
		return 0, ctx.Err() != nil, err
	}
	for {
		// Others may have made room or taken it meanwhile.
		hasRoom := !r.leases.IsFull(lease.Tracker) || r.dropSuspect()
		_, running, err = r.leases.Hold(key, l)
		if err == nil {
			r.note(newcomer, newcomer.Standing)
		}
		if !errors.Is(err, lease.ErrFull) || !hasRoom {
			return running, err != nil, err
		}
	}
}

func isClient(client string) func(lease.Held) bool {
	return func(h lease.Held) bool { return h.Client == client }
}

// dropOneOf ends the first of the leases on a key that is not borne out. Transmission leaves one behind whenever it quits.
func (r *room) dropOneOf(ctx context.Context, leases []lease.Held) {
	var checks sync.WaitGroup
	for i, h := range leases {
		checks.Go(func() { leases[i].Standing = r.check(ctx, h) })
	}
	checks.Wait()
	if at := slices.IndexFunc(leases, func(h lease.Held) bool { return h.Standing != lease.Confirmed }); at >= 0 {
		r.leases.End(leases[at])
	}
}

func (r *room) takeTurn(ctx context.Context, client netip.AddrPort) (done func(), ok bool) {
	turn := r.turns[int(client.Port())%len(r.turns)]
	select {
	case turn <- struct{}{}:
		return func() { <-turn }, true
	case <-ctx.Done():
		return nil, false
	}
}

func (r *room) check(ctx context.Context, h lease.Held) lease.Standing {
	if !h.At.IsValid() {
		return lease.Doubted
	}
	done, ok := r.takeTurn(ctx, h.At)
	if !ok {
		return lease.Unchecked
	}
	defer done()
	ctx, cancel := context.WithTimeout(ctx, proofTime)
	defer cancel()
	if r.has(ctx, h.At, hashOf(h.Key)) {
		return lease.Confirmed
	}
	return lease.Doubted
}

// Release ends a client's leases on keys, and returns how many there were. It is for a client that has had the tracker taken off,
// and will not say so. That is the one with the port, and any of the same program at whose port nobody listens: it may have been
// restarted on another, or have announced the one that its router gave it. If from has the addresses of its machine, clients on others stay.
// Without them, a key that is still announced from several machines stays, since there is no telling which is meant.
func (t *Tracker) Release(ctx context.Context, keys []lanternway.Key, program string, port uint16, from ...netip.Addr) (released int, err error) {
	place := door.NextPlace()
	t.unproven.forget(keys)
	t.stops.forget(keys)
	gone := map[netip.AddrPort]bool{{}: true}
	isGone := func(at netip.AddrPort) bool {
		if _, tried := gone[at]; !tried {
			gone[at] = t.isGone(ctx, at)
		}
		return gone[at]
	}
	for _, key := range keys {
		var matches []lease.Held
		for _, h := range t.leases.On(key, lease.Tracker) {
			if len(from) > 0 && !slices.ContainsFunc(from, isMachineOf(h.Client)) {
				continue
			}
			samePort, sameProgram := portOf(h.Client) == strconv.Itoa(int(port)) || h.At.Port() == port, h.Program == program
			if samePort && (sameProgram || h.Program == "" || h.Client == portOf(h.Client)) || sameProgram && isGone(h.At) {
				matches = append(matches, h)
			}
		}
		unsure := len(from) == 0 && onSeveralMachines(slices.DeleteFunc(slices.Clone(matches), func(h lease.Held) bool { return isGone(h.At) }))
		for _, h := range matches {
			if !unsure || isGone(h.At) {
				t.end(key, h.Client, place)
				released++
			}
		}
	}
	return released, t.leases.Sync(ctx)
}

func onSeveralMachines(leases []lease.Held) bool {
	machine := func(h lease.Held) string { return strings.TrimSuffix(h.Client, portOf(h.Client)) }
	return slices.ContainsFunc(leases, func(h lease.Held) bool { return machine(h) != machine(leases[0]) })
}

// isMachineOf matches the address that a client announces from, which is any on loopback if it is on the node's machine.
func isMachineOf(client string) func(netip.Addr) bool {
	at, err := netip.ParseAddrPort(client)
	if err != nil {
		return netip.Addr.IsLoopback
	}
	return func(ip netip.Addr) bool { return ip.Unmap().WithZone("") == at.Addr().WithZone("") }
}

// endEarlier ends the leases that a's client, which is on this machine, has left behind under other ports.
// It says nothing when its port changes, and Transmission says nothing when it quits.
func (t *Tracker) endEarlier(ctx context.Context, a announce) {
	for _, h := range t.leases.On(a.key(), lease.Tracker) {
		isEarlier := h.Client != a.client && h.Client == portOf(h.Client) && h.Program == a.program && h.At.IsValid()
		if !isEarlier || (!a.at.IsValid() && !a.listensNowhere()) {
			continue
		}
		var over bool
		switch {
		case h.At.Port() != a.at.Port():
			over = t.isGone(ctx, h.At)
		case a.event == "stopped":
			// One that listens where it did may have several ports in use, one for each router. But where it
			// does not listen at the port that it names, the socket may as well be another copy's.
			over = a.client == strconv.Itoa(int(a.at.Port())) || t.room.check(ctx, h) == lease.Doubted
		}
		if over {
			t.end(a.key(), h.Client, h.Place)
		}
	}
}

// end ends what a client has announced up to the given place.
func (t *Tracker) end(key lanternway.Key, client string, place uint64) {
	t.leases.ReleaseBefore(key, lease.Tracker, client, place)
	if !slices.ContainsFunc(t.leases.On(key, lease.Tracker), isClient(client)) {
		t.starved.end(hashOf(key), client)
	}
}

// refuses reports whether nobody listens at an address.
func refuses(ctx context.Context, at netip.AddrPort) bool {
	ctx, cancel := context.WithTimeout(ctx, proofTime)
	defer cancel()
	conn, err := new(net.Dialer).DialTCP(ctx, "tcp", anySource(at), at)
	if err == nil {
		conn.Close()
	}
	return err != nil && ctx.Err() == nil && !os.IsTimeout(err) // The dial may see the deadline before ctx does.
}
