package publish

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

// An Intent is what an owner wants said under a key. The peer signs versions
// of it for as long as it stands.
//
// Wherever a method takes public, that is how others see the owner, with at most one
// address for each IP version.
type Intent struct {
	Key record.Key `json:"-"`
	// Label is the caller's name for the key, which is only kept for it.
	Label []byte `json:"label,omitempty"`
	// Addresses are binary multiaddrs. An unspecified IP address in one stands
	// for the peer's public one, and none at all for the peer's own address.
	Addresses [][]byte      `json:"addresses,omitempty"`
	Lifetime  time.Duration `json:"lifetime,omitempty"`
	// Renew keeps the record alive until it is withdrawn.
	Renew bool `json:"renew,omitempty"`
	// Withdraw ends the record. The other fields do not matter then.
	Withdraw bool `json:"withdraw,omitempty"`
	// Learned says that the addresses are those of a version that the owner had forgotten, and Former which it had before.
	// For its address record, Former are those of the last version that it had forgotten.
	Learned bool     `json:"learned,omitempty"`
	Former  [][]byte `json:"former,omitempty"`
	// Asked is when it was given, in Unix milliseconds, if that was in an earlier life. It then counts as read from a disk.
	Asked int64 `json:"-"`
}

// Check returns why in cannot be published on a network with the given longest lifetime.
func (in Intent) Check(maxLifetime time.Duration) error {
	switch {
	case in.Key.Kind != record.Provider:
		return errors.New("only provider records can be published")
	case !in.Withdraw && (in.Lifetime < time.Second || in.Lifetime > maxLifetime):
		return fmt.Errorf("a lifetime must be between 1s and %v", maxLifetime)
	}
	return record.Draft{Addresses: in.Addresses}.Check()
}

// Same reports whether in and other ask for the same, whatever their keys and labels.
func (in Intent) Same(other Intent) bool {
	return in.Withdraw == other.Withdraw && in.Renew == other.Renew && in.Lifetime == other.Lifetime &&
		slices.EqualFunc(in.Addresses, other.Addresses, bytes.Equal)
}

// renews reports whether in calls for one version after another, and once whether it calls for one offer only.
func (in Intent) renews() bool { return in.Renew && !in.Withdraw }

func (in Intent) once() bool { return !in.Renew && !in.Withdraw }

// mark has d, a version of in, say whether it is to be renewed.
func (in Intent) mark(d record.Draft) record.Draft {
	if in.renews() {
		d.Claims = []record.Claim{{Writer: record.User, Edit: record.EditOf(d.Seq), Lifetime: in.Lifetime}}
		d.Claims[0].Addresses = d.Addresses
	}
	return d
}

// Renewed reports whether r says that it is to be renewed.
func Renewed(r record.Record) bool { return r.Claims()[0].Lifetime > 0 }

// Once reports whether r says that it is an offer for once.
func Once(r record.Record) bool { return !r.IsPlain() && !r.Withdrawn() && !Renewed(r) }

// NeedsAddress reports whether a version of in would name the owner's public address.
func (in Intent) NeedsAddress() bool {
	blank := slices.ContainsFunc(in.Addresses, func(m []byte) bool { return blankIn(m) >= 0 })
	return !in.Withdraw && (blank || len(in.Addresses) == 0)
}

// Draft returns the version of in that follows earlier, which may be zero.
func (in Intent) Draft(now time.Time, owner identity.Key, public []netip.AddrPort, earlier record.Record) record.Draft {
	d := record.Draft{Key: in.Key, Owner: owner, Seq: record.SeqAt(now), Withdrawn: in.Withdraw, Expires: now}
	if !in.Withdraw {
		d.Expires, d.Addresses = now.Add(in.Lifetime), fill(in.Addresses, public)
	}
	d.Keep = d.Expires
	if !earlier.IsZero() {
		d.Seq = max(d.Seq, record.SeqOf(earlier.Edit()+1, 0))
		d.Keep = slices.MaxFunc([]time.Time{d.Keep, earlier.Keep()}, time.Time.Compare)
	}
	return d
}

// Outdates reports whether r is zero, or has other addresses than a new version would.
func (in Intent) Outdates(r record.Record, public []netip.AddrPort) bool {
	return r.IsZero() || !slices.EqualFunc(r.Addresses(), fill(in.Addresses, public), bytes.Equal)
}

// Renewal returns when to renew a version that expires as given: when a hand that goes
// round the key space, six times in a lifetime, passes its key nearest to the middle of
// its life. So neighbours fall due together. The key lies offset from where the hand
// starts, which is elsewhere for each peer.
func (in Intent) Renewal(expires time.Time, offset keyspace.Distance) time.Time {
	lap := in.Lifetime / 6
	phase := time.Duration(offset.Share() * float64(lap))
	return expires.Add(-in.Lifetime/2 + lap/2 - phase).Truncate(lap).Add(phase)
}

// Heed returns what is left of in, given a later version that its owner has forgotten signing. One that says that
// it is for once is not renewed. Any other changed offer is if the old one was, unless it has expired and does not say
// that it was to be renewed. The renewal takes the later version's place, so it must last as long, or it would end a saved record early.
func (in Intent) Heed(now time.Time, later record.Record) Intent {
	in.Lifetime = max(in.Lifetime, later.Expires().Sub(later.Issued()))
	same := !later.Withdrawn() && !in.Withdraw && mayComeOf(later.Addresses(), in.Addresses)
	if same && (!in.Renew || !Once(later)) {
		return in
	}
	if !in.Learned {
		in.Learned, in.Former = true, in.Addresses
	}
	stands := later.Live(now) || (in.renews() && Renewed(later))
	in.Renew = in.renews() && stands && !Once(later)
	if in.Withdraw = !stands; !same {
		in.Addresses = later.Addresses()
	}
	return in
}
