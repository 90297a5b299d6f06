package tracker

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

// This file makes up for events that a client has not sent, or that have not arrived. Wherever one may be missing, the
// node asks the client whether it runs the torrent. journal/reviews.md has what each client can say.

const (
	// readTime is how soon a client has read its answer, or has given up on it.
	readTime = 10 * time.Second
	// maxReviews is how many go on at once. It leaves most of a client's connections to its peers.
	maxReviews = 16
	// maxUnclear is how often a client is asked before the lease is left to run out.
	maxUnclear = 4
	// libtorrentBackOff is the longest that libtorrent stays away after a failure, with a margin.
	libtorrentBackOff = 65 * time.Minute
)

// A finding is what a client has shown about a torrent.
type finding int

const (
	// unclear is for a client that has not answered, and refused for one that may only have no room for a caller.
	unclear finding = iota
	refused
	running
	stopped
)

// An inquiry is about the lease that an announce has left. Any later announce ends it, and begins its own.
type inquiry struct {
	announce
	since time.Time
	// unclear counts the times in a row that the client has shown nothing.
	unclear int
}

// followUp takes an announce that has had its answer. A client that has had none takes itself for unannounced, and
// sends no stop.
func (t *Tracker) followUp(a announce, mayMissStop bool) {
	h, ok := t.leaseOf(a)
	if !ok || h.Place != a.place {
		return
	}
	t.expectExit(h)
	t.leases.NoteAnswer(h, !a.isUnanswered)
	if a.isFromClient() && (mayMissStop || a.isUnanswered) {
		t.reviewLater(inquiry{announce: a, since: time.Now()}, readTime)
	}
}

// reviewAll asks about the leases that are in doubt. A slow client holds up only its own.
func (t *Tracker) reviewAll(isInDoubt func(lease.Held) bool) {
	byClient := map[string][]announce{}
	for _, h := range slices.Concat(t.leases.ByKey(lease.Tracker)...) {
		a, ok := announceOf(h)
		if ok && a.isFromClient() && isInDoubt(h) {
			byClient[a.client] = append(byClient[a.client], a)
		}
	}
	for _, all := range byClient {
		go func() {
			var some errgroup.Group
			some.SetLimit(maxReviews)
			for _, a := range all {
				some.Go(func() error {
					t.review(inquiry{announce: a, since: time.Now()})
					return nil
				})
			}
		}()
	}
}

func (t *Tracker) reviewLater(q inquiry, wait time.Duration) {
	time.AfterFunc(wait, func() { t.review(q) })
}

// review ends the lease of a torrent that has been stopped. It asks again while the client would not say so.
func (t *Tracker) review(q inquiry) {
	h, ok := t.leaseOf(q.announce)
	if !ok || h.Place > q.place || !h.At.IsValid() {
		return
	}
	isFollowedAlready := q.event == "stopped" && (h.Unanswered || h.Mute)
	// After a failure, a client that runs the torrent is soon back by itself. So a mistake would not last.
	comesBack := h.Unanswered && !h.Mute && (h.Partial || !slices.Contains(onLibtorrent, h.Program))
	switch found := t.room.ask(h, true); {
	case found == stopped, found == refused && comesBack:
		t.expectStop(h)
		t.stop(h.Key, h.Client, h.Place)
		return
	case found == running:
		q.unclear = 0
		t.expectExit(h)
		t.carryOn(h, q)
		h, _ = t.leaseOf(q.announce)
	default:
		q.unclear++
	}
	switch {
	case q.unclear > 0 && q.unclear < maxUnclear:
		t.reviewLater(q, readTime<<(q.unclear-1))
	case (h.Unanswered || h.Mute) && !isFollowedAlready:
		q.event = ""
		t.reviewLater(q, minInterval)
	}
}

// carryOn renews the lease of a torrent that runs, if its client stays away for longer than that lasts.
func (t *Tracker) carryOn(h lease.Held, q inquiry) {
	ctx := context.Background()
	h.Slack = h.Lifetime - t.lifetime/2
	switch {
	// When Transmission repeats a stop that has failed, it drops the start that was to follow, and announces no more.
	case h.Program == transmission && (q.event == "stopped" || h.Mute):
		if !t.room.isServed(ctx, h) {
			if !h.Mute {
				t.stop(h.Key, h.Client, q.place)
			}
			return
		}
		// A stranger could have forged the start and the stop, so this is only for what the user has chosen to share.
		h.Mute = h.Public && t.node.Name(h.Key) != ""
		if h.Mute {
			t.leases.Renew(h)
		}
	case h.Mute:
		t.leases.Renew(h)
	case !h.Unanswered:
	case slices.Contains(onLibtorrent, h.Program):
		if h.Lifetime != restoredLifetime && time.Since(q.since) < libtorrentBackOff-t.lifetime/2 {
			t.leases.Renew(h)
		}
	// When a download ends, rtorrent drops its timer, and calls only trackers that have given it an answer.
	case h.Program == "rtorrent" && h.Partial && h.Public:
		defer t.room.awaitReview(announce{at: h.At, program: h.Program})()
		h.Partial, h.Mute = false, true
		if t.hasAll(ctx, h.At, hashOf(h.Key)) && t.leases.Renew(h) {
			t.starved.end(hashOf(h.Key), h.Client)
		}
	}
}

// ask finds out whether the client of a lease runs its torrent. Unless it is to insist, a first refusal will do.
func (r *room) ask(h lease.Held, insist bool) finding {
	ctx := context.Background()
	h.At = whereToAsk(h)
	a, _ := announceOf(h)
	defer r.awaitReview(a)()
	m := r.manners.at(a.at)
	shakes := func(tries int) finding {
		switch has, isAnswer := r.prove(ctx, a, door.Caller{}, tries); {
		case has:
			return running
		case isAnswer && (h.Shaken || m.hasShaken.Load()):
			return refused
		}
		return unclear
	}
	found := shakes(1)
	switch {
	case found == running || !insist:
		return found
	case r.isDisowned(ctx, a, slices.Contains(onLibtorrent, a.program)):
		return stopped
	case found == refused && h.Shaken && r.denies(ctx, h):
		return stopped
	case found == refused:
		return shakes(triesFor(a))
	}
	return found
}

// whereToAsk returns the address of a lease's client on loopback, if it listens there too. It can then be called from
// many addresses, as it was for its first handshake.
func whereToAsk(h lease.Held) netip.AddrPort {
	if h.OnLoopback {
		return netip.AddrPortFrom(ipv4Loopback, h.At.Port())
	}
	return h.At
}

// awaitReview waits until a's client may be asked, and returns what ends that. Announces that wait for their handshakes
// have at most one review before them.
func (r *room) awaitReview(a announce) (done func()) {
	// rtorrent's refusal counts only while it has no other connection.
	if canSpread(a.at) && !slices.Contains(withoutUTP, a.program) {
		r.reviews <- struct{}{}
		return func() { <-r.reviews }
	}
	turn := r.reviewTurns[int(a.at.Port())%len(r.reviewTurns)]
	turn <- struct{}{}
	end, _ := r.takeTurn(context.Background(), a.at) // It waits for as long as that takes.
	return func() {
		end()
		<-turn
	}
}
