package main

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// listenWait is how long a command knocks at a closed port on this machine. A node that the same shell has just put in
// the background opens its port within milliseconds, and until then nothing tells it from no node.
const listenWait = 2 * time.Second

// awaitStart has c's calls wait for a node that is starting.
func (c *client) awaitStart() {
	c.WhileStarting = sync.OnceFunc(func() {
		note("waiting for the node to start; the first time it mints an identity, which can take minutes")
	})
	if transport, ok := c.HTTP.Transport.(*http.Transport); ok {
		transport.DialContext = knocking(new(net.Dialer).DialContext)
	}
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// knocking returns a dial that tries loopback again for listenWait, unless some dial has ended before.
func knocking(dial dialFunc) dialFunc {
	var known atomic.Bool
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		defer known.Store(true)
		host, _, _ := net.SplitHostPort(address) // The dial reports a wrong one.
		isHere := host == "localhost" || net.ParseIP(host).IsLoopback()
		for began := time.Now(); ; time.Sleep(listenWait / 100) {
			conn, err := dial(ctx, network, address)
			isOver := known.Load() || ctx.Err() != nil || time.Since(began) > listenWait
			if err == nil || !isHere || isOver {
				return conn, err
			}
		}
	}
}
