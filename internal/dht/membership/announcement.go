package membership

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// Announcements are dated in epochs, and a peer takes up at most one from a member for
	// each. That bounds the gossip that one member can cause.
	epochSeconds = 10 * 60
	// renewalEpochs is how many lie between two renewals.
	renewalEpochs = 2
	// RenewalPeriod is the same as a time. With 30% of peers leaving each hour, it and
	// Lifetime leave a tenth of the listed members gone.
	RenewalPeriod = renewalEpochs * epochSeconds * time.Second
	// Lifetime is how long an announcement is good for after its last renewal. It leaves
	// the next one 12 minutes to spread, which takes about 4.
	Lifetime = RenewalPeriod + 12*time.Minute
	// spreadTime is those 4 minutes.
	spreadTime = 4 * time.Minute
	// ChainLength is how many renewals one signature allows: half a day's.
	ChainLength = 36
)

// unix is a time in Unix seconds.
type unix uint32

func unixOf(t time.Time) unix { return unix(t.Unix()) }

func (u unix) time() time.Time { return time.Unix(int64(u), 0) }

// dateOf returns when an epoch begins for the member at position. Each has a phase of its
// own, so that renewals are spread evenly over time.
func dateOf(position keyspace.Point, epoch uint32) unix {
	return unix(epoch*epochSeconds + uint32(keyspace.Mix(uint64(position))%epochSeconds))
}

// EpochAt returns the epoch that the member at position is in at a given time.
func EpochAt(position keyspace.Point, t time.Time) uint32 {
	return uint32(unixOf(t)-dateOf(position, 0)) / epochSeconds
}

// Live reports whether a has not lapsed by now.
func Live(a wire.Announcement, now time.Time) bool {
	return dateOf(a.Position, a.Epoch) > lapsedBy(now)
}

// A Chain is a member's own announcement, with the secret that renews it.
//
// The signature covers the end of a hash chain. A renewal reveals the link before the
// last one that was revealed, which only the member can know. So it takes 24 bytes
// and one hash, where a new signature would take 130 bytes and a hundred times the work.
type Chain struct {
	signed wire.Announcement
	secret wire.Link
}

// NewChain signs an announcement for the given epoch. It depends on nothing else, so a
// peer that restarts without its disk signs the very same one again.
func NewChain(net network.ID, keys identity.Keyring, self identity.ID, addrs [2]netip.AddrPort, epoch uint32) Chain {
	a := wire.Announcement{ID: self, Addrs: addrs, Epoch: epoch}
	seed := keys.Sign(signable("chain", net, a)) // It is never sent anywhere.
	sum := sha256.Sum256(seed[:])
	secret := wire.Link(sum[:])
	a.Link = follow(self.Position, secret, ChainLength)
	a.Signature = keys.Sign(signable("member", net, a))
	return Chain{a, secret}
}

// At returns the announcement with all the renewals that are due by t. It reports false if
// the chain has too few.
func (c Chain) At(t time.Time) (wire.Announcement, bool) {
	a := c.signed
	renewals := (max(EpochAt(a.Position, t), a.Epoch) - a.Epoch) / renewalEpochs
	if renewals > ChainLength {
		return a, false
	}
	a.Epoch, a.Renewals = a.Epoch+renewals*renewalEpochs, uint8(renewals)
	a.Link = follow(a.Position, c.secret, ChainLength-int(renewals))
	return a, true
}

// Authentic reports whether a was signed by the member that it names, and renewed by that
// member as often as it says. It checks neither the member's work nor the date.
func Authentic(a wire.Announcement, net network.ID, verify func(identity.Key, []byte, identity.Signature) bool) bool {
	if a.Renewals > ChainLength {
		return false
	}
	a.Epoch, a.Link = a.Epoch-uint32(a.Renewals)*renewalEpochs, follow(a.Position, a.Link, int(a.Renewals))
	return verify(a.Key, signable("member", net, a), a.Signature)
}

// MeetsRaises reports whether a has the work that will be asked of members when its chain runs out. So a raise takes effect over
// the half day before its date, as each chain ends, and repair sees it as slow churn. By that date nobody without the work is listed.
func MeetsRaises(e *env.Env, a wire.Announcement) bool {
	last := dateOf(a.Position, a.Epoch).time().Add((ChainLength - time.Duration(a.Renewals)) * RenewalPeriod)
	return e.MeetsRaises(a.Key, a.Stamp, last.Add(Lifetime))
}

// renew returns a with a later link, and reports whether that is one of its chain.
func renew(a wire.Announcement, link wire.Link) (wire.Announcement, bool) {
	for end := link; a.Renewals < ChainLength; {
		a.Renewals, a.Epoch = a.Renewals+1, a.Epoch+renewalEpochs
		if end = follow(a.Position, end, 1); end == a.Link {
			a.Link = link
			return a, true
		}
	}
	return a, false
}

// follow hashes link so many times. The position goes into each hash, so that one guess
// cannot be tried against every member's chain at once.
func follow(position keyspace.Point, link wire.Link, steps int) wire.Link {
	var input [8 + len(link)]byte
	binary.BigEndian.PutUint64(input[:], uint64(position))
	for range steps {
		copy(input[8:], link[:])
		sum := sha256.Sum256(input[:])
		link = wire.Link(sum[:])
	}
	return link
}

// signable returns what is signed of an announcement that has had no renewal. The stamp
// is left out: it proves itself, and a member that adds one can then go on with its chain.
func signable(purpose string, net network.ID, a wire.Announcement) []byte {
	a.Stamp, a.Renewals, a.Signature = 0, 0, identity.Signature{}
	b := append(append(append(make([]byte, 0, 256), "lanternway 2 "...), purpose...), net[:]...)
	b = a.Append(b)
	return b[:len(b)-len(a.Signature)]
}
