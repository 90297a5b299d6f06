package dht

import (
	"errors"
	"fmt"
	"iter"
	"strings"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/publish"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

// ErrOtherNetwork is the error for entries that a peer of another network wrote.
var ErrOtherNetwork = errors.New("the data folder belongs to another network")

// whoseKey is where a disk names its network and its peer. Earlier releases ignore it.
const whoseKey = "whose"

// CheckNetwork returns ErrOtherNetwork if New would, and needs no identity for that.
func CheckNetwork(rules network.Rules, saved iter.Seq[Entry]) error {
	var o origin
	for e := range saved {
		o.note(e)
	}
	return o.check(rules, identity.NewKeyring(identity.Secret{}))
}

// An origin is what a disk shows of whose it is.
type origin struct {
	whose string
	// signed is one of its peer's own records, for a disk of an earlier release.
	signed record.Record
}

func (o *origin) note(e Entry) {
	switch {
	case e.Shelf == disk.Peers && e.Key == whoseKey:
		o.whose = e.Value
	case e.Shelf == disk.Owned && o.signed.IsZero():
		o.signed = publish.Signed(e)
	}
}

func (o *origin) check(rules network.Rules, keys identity.Keyring) error {
	id := rules.ID()
	if theirs, _, named := strings.Cut(o.whose, " "); named && theirs != id.String() {
		return fmt.Errorf("%w: its store was made for network %.8s, and %q is %.8s", ErrOtherNetwork, theirs, rules.Name, id)
	}
	if o.whose == "" && !o.signed.IsZero() && errors.Is(o.signed.Verify(o.signed.Issued(), id, o.signed.Keep().Sub(o.signed.Issued()), keys), record.ErrForged) {
		return fmt.Errorf("%w: its store has records that were not signed for %q", ErrOtherNetwork, rules.Name)
	}
	return nil
}

// namesPeer reports whether the disk says that it is an identity's. A light client's names only its network.
func (o *origin) namesPeer() bool {
	_, peer, _ := strings.Cut(o.whose, " ")
	return peer != ""
}

// peer returns that identity, or zero.
func (o *origin) peer() identity.Key {
	_, peer, _ := strings.Cut(o.whose, " ")
	key, _ := identity.ParseKey(peer)
	return key
}

func (p *Peer) whose() Entry {
	if p.guide != nil {
		return Entry{Shelf: disk.Peers, Key: whoseKey, Value: p.env.Network.String() + " "}
	}
	return Entry{Shelf: disk.Peers, Key: whoseKey, Value: p.env.Network.String() + " " + p.env.Self.Key.String()}
}
