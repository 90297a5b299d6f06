package presence

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// latestFor is how long a heartbeat stays the last that its peer has sent, unless that peer moves.
	latestFor = Period + rpc.Tick
	// clockError is how far apart the agreed times of two peers usually are, at most.
	clockError = 2 * time.Second
)

// Sign returns a heartbeat of the owner of keys, who is at ips.
func Sign(net network.ID, keys identity.Keyring, at time.Time, ips record.IPs) wire.Heartbeat {
	return signed(net, keys, wire.Heartbeat{At: at, IPs: ips})
}

func signed(net network.ID, keys identity.Keyring, beat wire.Heartbeat) wire.Heartbeat {
	beat.Signature = keys.Sign(beat.Signable(net))
	return beat
}

// Verify reports whether peer has signed beat. It does not matter who has brought it.
func Verify(e *env.Env, peer identity.Key, beat wire.Heartbeat) bool {
	return !beat.At.IsZero() && e.Verify(peer, beat.Signable(e.Network), beat.Signature)
}

// agreedNow returns the time that heartbeats are dated and judged by. It is the one that records are dated by,
// so that the two can be compared. It has no monotonic reading, since it must follow a clock that has been set.
func agreedNow(e *env.Env) time.Time {
	now, _ := e.AgreedNow()
	return now.Round(0)
}

// isFresh reports whether a heartbeat shows that its peer is online.
func isFresh(beat wire.Heartbeat, now time.Time) bool { return now.Sub(beat.At).Abs() <= Lifetime }

// mayBeLatest reports whether an honest witness that has lost nothing could have no later heartbeat.
func mayBeLatest(beat wire.Heartbeat, now time.Time) bool {
	age := now.Sub(beat.At)
	return -clockError <= age && age <= latestFor
}

// newer returns the one of a peer's heartbeats to go by. A fresh one beats one that a fast clock has dated ahead.
func newer(a, b wire.Heartbeat, now time.Time) wire.Heartbeat {
	switch {
	case isFresh(a, now) && !isFresh(b, now):
		return a
	case isFresh(b, now) && !isFresh(a, now), b.At.After(a.At):
		return b
	}
	return a
}

// Heartbeats are the newest that some owners are known to have signed.
type Heartbeats map[identity.Key]wire.Heartbeat

// AddressesOf returns r's addresses at the IPs that its owner has last signed for, whether in r or in a heartbeat.
func (h Heartbeats) AddressesOf(r record.Record, now time.Time) [][]byte {
	beat, issued := h[r.Owner()], r.Issued()
	// A peer that has just started does not know its IPs, and a record from the future proves nothing about the order.
	recordIsNewer := issued.After(beat.At) && !issued.After(now.Add(network.Skew))
	if beat.IPs == (record.IPs{}) || recordIsNewer {
		return r.AddressesLeft(r.IPs(), now)
	}
	return r.AddressesLeft(beat.IPs, now)
}
