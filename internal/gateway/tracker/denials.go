package tracker

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net/netip"
	"slices"
	"syscall"

	"github.com/anacrolix/torrent/mse"

	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

// A client refuses a handshake for a torrent that it does not run, and also when it has no room for another peer. This
// file tells the two apart, for a client that has taken handshakes before. journal/reviews.md has the sources.

const (
	// keySize is that of the public key with which each side begins an encrypted handshake.
	keySize = 96
	// spareConnections is how many libtorrent takes beyond its limit, only to hear which torrent they are for.
	spareConnections = 10
	// utpFull is libtorrent's reason for closing a connection that it has no room for.
	utpFull = 15
)

// denies reports whether the client of a lease shows that it does not run the torrent.
func denies(ctx context.Context, h lease.Held) bool {
	ctx, cancel := context.WithTimeout(ctx, introductionTime)
	defer cancel()
	hash := hashOf(h.Key)
	conn, err := connect(ctx, anySource(h.At), h.At)
	if err != nil {
		// A client that is bound to an interface stops listening while that is down.
		return h.At.Addr().IsLoopback() && errors.Is(err, syscall.ECONNREFUSED)
	}
	conn.Close()
	refusesAlone := func() bool {
		isRefused := !hasTorrent(ctx, h.At, hash) && !hasTorrentInClear(ctx, h.At, hash)
		return isRefused && door.IsAlone(h.At) && ctx.Err() == nil
	}
	switch {
	case h.Program == transmission || h.Program == "aria2": // They look the hash up before they count a torrent's peers.
		return refusesHash(ctx, h.At, hash, handshakeTries)
	case h.Program == "rtorrent":
		return refusesAlone()
	case !slices.Contains(onLibtorrent, h.Program):
		return false
	}
	if has, reason := shakeByUTP(ctx, h.At, hash); has || reason == utpFull {
		return false
	}
	if refusesAlone() { // While it runs no torrent at all, it hangs up on every caller without a word.
		return true
	}
	return canSpread(h.At) && hasRoom(ctx, h.At) && refusesHash(ctx, h.At, hash, fullTries) && hasRoom(ctx, h.At)
}

// refusesHash reports whether a client so many times in a row takes a connection, and ends it on hearing the hash.
func refusesHash(ctx context.Context, client netip.AddrPort, hash string, tries int) bool {
	for range tries {
		conn, err := connect(ctx, anySource(client), client)
		if err != nil {
			return false
		}
		heard := &io.LimitedReader{R: conn, N: maxHeard}
		_, _, err = mse.InitiateHandshake(struct {
			io.Reader
			io.Writer
		}{heard, conn}, []byte(hash), nil, mse.AllSupportedCrypto)
		conn.Close()
		if err == nil || maxHeard-heard.N < keySize {
			return false
		}
	}
	return ctx.Err() == nil
}

// hasRoom reports whether libtorrent is below its limit of connections, as it shows by taking more than its spare ones.
func hasRoom(ctx context.Context, client netip.AddrPort) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	key := make([]byte, keySize)
	for range spareConnections + 1 {
		conn, err := connect(ctx, anySource(client), client)
		if err != nil {
			return false
		}
		rand.Read(key)
		_, _ = conn.Write(key) // If that fails, so does the reading.
		if _, err := io.ReadFull(conn, key); err != nil {
			return false
		}
	}
	return true
}
