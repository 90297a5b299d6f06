// Package visitors is a BitTorrent tracker for clients whose users run no node (BEP 3, 7, 15, 23 and 48). It answers
// from memory. In the background, and within a budget, it publishes a few visitors of each swarm and looks up its
// members, so that the two find each other.
//
// journal/public-tracker.md has the reasons and the measurements.
package visitors

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"github.com/lanternway/lanternway/internal/gateway/visitors/swarms"
	"github.com/lanternway/lanternway/internal/host/udp"
	"github.com/lanternway/lanternway/internal/network"
)

const (
	// shortInterval is for a visitor who may soon get more than it has been given.
	shortInterval = time.Minute
	// firstWait is how long the first visitor of a swarm waits for its members. Clients give up after 10 s or more.
	firstWait = 5 * time.Second
)

// A Tracker serves one port, by TCP and by UDP.
type Tracker struct {
	table   *swarms.Table
	bridge  *bridge
	tickets *tickets
	rules   network.Rules

	tcp    net.Listener
	udp    *udp.Responder
	server *http.Server
}

// Listen opens the port at host:port, with up to so many threads for UDP. Call Serve or Close next.
func Listen(address string, threads int) (*Tracker, error) {
	tcp, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("cannot serve the public tracker: %w", err)
	}
	host, _, _ := net.SplitHostPort(address) // It has been listened at.
	port := tcp.Addr().(*net.TCPAddr).Port
	responder, err := udp.Respond(net.JoinHostPort(host, strconv.Itoa(port)), threads)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("cannot serve the public tracker: %w", err), tcp.Close())
	}
	t := &Tracker{table: swarms.New(swarms.DefaultRoom), tickets: newTickets(), tcp: tcp, udp: responder}
	t.server = newServer(t)
	return t, nil
}

// Addr returns where t listens.
func (t *Tracker) Addr() netip.AddrPort { return t.udp.Addr() }

// Serve answers visitors until ctx ends, and then closes t.
func (t *Tracker) Serve(ctx context.Context, node Node, leases Leases) {
	t.rules = network.Rules{Private: node.Network().Private}
	t.bridge = newBridge(ctx, node, leases, t.table)
	var all sync.WaitGroup
	all.Go(t.serveHTTP)
	all.Go(func() { t.udp.Serve(t.handleDatagram) })
	all.Go(func() { every(ctx, ticketTime, t.tickets.rotate) })
	every(ctx, swarms.Round, t.bridge.endRound)
	t.Close()
	all.Wait()
}

// Close frees the port.
func (t *Tracker) Close() {
	// Each fails only if it is closed already.
	_, _, _ = t.server.Close(), t.tcp.Close(), t.udp.Close()
}

func every(ctx context.Context, gap time.Duration, do func()) {
	for ticks := time.Tick(gap); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			do()
		}
	}
}

// announce notes a visitor and fills in its answer. If the visitor should wait for the swarm's members, it returns a
// channel that is closed when they have been looked up.
func (t *Tracker) announce(a *swarms.Announce, answer *swarms.Answer) (looked <-chan struct{}, err error) {
	a.IsLocal = t.isLocal(a.From.Addr())
	if a.Event == swarms.Stopped {
		a.Want = [2]int{}
	}
	if err := t.table.Announce(a, answer); err != nil || !answer.IsNew {
		return nil, err
	}
	looked = t.bridge.lookFirst(a.Hash, answer.IsModest)
	if a.Want == [2]int{} {
		return nil, nil
	}
	return looked, nil
}

// answerAfter fills in the answer to an announce anew, once looked is closed or has taken too long.
func (t *Tracker) answerAfter(looked <-chan struct{}, a swarms.Announce, answer *swarms.Answer) {
	select {
	case <-looked:
	case <-time.After(firstWait):
	}
	a.Event = swarms.Asking
	_ = t.table.Announce(&a, answer) // Asking takes no room.
}

// isLocal reports whether members could not use an address, or must not be sent to it.
func (t *Tracker) isLocal(ip netip.Addr) bool { return !t.rules.Allows(netip.AddrPortFrom(ip, 1)) }

// intervalFor returns when a visitor should come back.
func intervalFor(a *swarms.Announce, answer *swarms.Answer) time.Duration {
	if !a.IsSeed && answer.Seeds == 0 {
		return shortInterval
	}
	return swarms.Interval
}
