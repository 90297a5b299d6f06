package lanternway

import (
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
)

// A Record is one version of what an owner says: where it, or some content
// that it has, can be reached, or what the value of one of its pointers is.
type Record struct {
	Owner PeerKey
	// Seq rises when the owner changes its offer, never falls, and stays below 2^53.
	Seq uint64
	// Renewal orders the versions that have the same Seq, such as those that only extend the offer.
	Renewal uint64
	Expires time.Time
	// Withdrawn marks a version that only ends the earlier ones. Lookups do not
	// return those.
	Withdrawn bool
	// Addresses are the owner's word. Any that are not multiaddrs are left out, and in an answer so are those of an
	// offer that has run out before the others in its record. In the answer to a Query
	// that has Online, they may have newer IPs than Signed, which the owner has signed in a heartbeat.
	Addresses []multiaddr.Multiaddr
	// Value is that of a [Pointer]. It is the owner's word, like the addresses.
	Value string
	// Signed is the record as its owner signed it. See [ParseRecord].
	Signed []byte
	// Heartbeat is the one that has those newer IPs, as its owner signed it, or nil.
	Heartbeat []byte
	// Presence is set in the answer to a Query that has Online.
	Presence Presence
	// Reach is set along with it for an owner who is online, if it is known. Obstacle says why one is Unreachable.
	Reach    Reach
	Obstacle Obstacle
}

// A Presence says whether the node of a record's owner is running.
type Presence string

// The presences. A node that stops may count as Online for another 65 seconds.
const (
	Online  Presence = "online"
	Offline Presence = "offline"
	Unknown Presence = "unknown" // It could not be learned in time, or the record has a public tracker's visitors.
)

// ParseRecord checks that signed is a record that its owner issued in the given
// network. It does not check what key the record is for, nor that it is live.
func ParseRecord(network *Network, signed []byte) (Record, error) {
	r, err := record.Parse(string(signed))
	if err == nil {
		anyone := identity.NewKeyring(identity.Secret{})
		err = r.Verify(time.Now(), network.file().ID(), network.MaxLifetime, anyone)
	}
	if err != nil {
		return Record{}, invalid(err)
	}
	return recordFrom(r), nil
}

// Provides reports whether r is a provider record for key.
func (r Record) Provides(key Key) bool {
	signed, err := record.Parse(string(r.Signed))
	return err == nil && signed.Key() == record.ProvidersOf(key.Multihash())
}

// A Receipt is a peer's signed word that a record is on its disk.
type Receipt struct {
	Peer      PeerKey
	Signature [64]byte
	// Lot is set only in what Config.OnSaved is given, if the peer has signed for several records at once.
	// It has the bytes that the peer signed.
	Lot string
}

// Verify reports whether rc was signed for exactly this record, given as in
// Record.Signed. It takes no node and no secret.
func (rc Receipt) Verify(network *Network, signed []byte) bool {
	r, err := record.Parse(string(signed))
	receipt := record.Receipt{Peer: rc.Peer, Signature: rc.Signature, Lot: rc.Lot}
	return err == nil && receipt.Covers(r, network.file().ID(), identity.Verify)
}

func recordFrom(r record.Record) Record { return recordWith(r, r.Addresses()) }

func recordWith(r record.Record, addresses [][]byte) Record {
	return Record{
		Owner: r.Owner(), Seq: r.Edit(), Renewal: r.Renewal(), Expires: r.Expires(), Withdrawn: r.Withdrawn(),
		Addresses: multiaddrsFrom(addresses), Value: r.Value(), Signed: []byte(r.Signed()),
	}
}

// foundRecord is recordFrom for a reader, who is not given the addresses of offers that have run out.
func (n *Node) foundRecord(r record.Record) Record {
	return recordWith(r, r.AddressesLeft(r.IPs(), n.Now()))
}

func multiaddrsFrom(binary [][]byte) (addresses []multiaddr.Multiaddr) {
	for _, b := range binary {
		if a, err := multiaddr.NewMultiaddrBytes(record.Shown(b)); err == nil {
			addresses = append(addresses, a)
		}
	}
	return addresses
}
