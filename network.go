package lanternway

import (
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
)

// A Network is what the members of one community share. Its name, puzzle and
// maximum lifetime make it what it is; the other fields may be changed freely.
type Network struct {
	Name string
	// Puzzle is the work that an identity costs.
	Puzzle Puzzle
	// Raises ask more work of the members, each from some time on. See [Network.Raise].
	Raises []Raise
	// MaxLifetime is the longest that a record may live.
	MaxLifetime time.Duration
	// SubnetLimit is how many peers of one /24 or /48 one list may name, and may count towards the
	// quorum that ends a lookup or a publish. The receipts are still those of the closest signers, whatever their subnets.
	// Zero means any number.
	SubnetLimit int
	// Private allows peers at private and loopback addresses.
	Private bool
	// Bootstrap is whom a new member asks first. The community vouches for them.
	Bootstrap []Contact
	// Peers are asked as well, but nobody vouches for them. [Node.Invite] fills them in.
	Peers []Contact
	// Members is about how many there were when Peers were chosen, or 0. A newcomer who is shown far fewer knows that it may be among fakes.
	Members int
	// Counted is when that was, or zero. A node that has seen the network since goes by what it saw.
	Counted time.Time
	// Inviter is the one of Peers who chose the others, if any. A newcomer who reaches it accepts that the network has shrunk.
	Inviter PeerKey
	// Gateways are the URLs of at most 8 public gateways. A node or a light client looks up through all of them when no
	// peer answers it by UDP. They need not be trusted, but they learn who asks for which key.
	Gateways []string

	unknown map[string]any
}

// A Raise is a Difficulty that members must meet From some time on.
type Raise = network.Raise

// A Puzzle prices identities. Minting one takes about 2^Difficulty Argon2id
// hashes of MemoryKiB each, under the network's Salt, and checking it takes one.
type Puzzle = identity.Puzzle

// A Contact is a peer's Key, with the Host and Port where it listens. It is
// written KEY@host:port, and the host may be a name.
type Contact = files.Contact

// ParseContact reads KEY@host:port.
func ParseContact(s string) (Contact, error) {
	c, err := files.ParseContact(s)
	return c, invalid(err)
}

// NewNetwork founds a network for the open internet, where an identity costs
// about a minute on a laptop. It has no bootstrap peers until some are added.
func NewNetwork(name string) *Network {
	// journal/puzzle.md has the measurements behind these numbers.
	n := &Network{Name: name, Puzzle: Puzzle{MemoryKiB: 256, Difficulty: 20}, MaxLifetime: files.DefaultMaxLifetime, SubnetLimit: 4}
	rand.Read(n.Puzzle.Salt[:])
	return n
}

// NewDevnet founds a network for one machine, where identities cost next to nothing.
func NewDevnet() *Network {
	n := NewNetwork("devnet")
	n.Puzzle.MemoryKiB, n.Puzzle.Difficulty, n.SubnetLimit, n.Private = 8, 4, 0, true
	return n
}

// LoadNetwork reads a link, or the network file at a path. A file may also hold
// a link. What is wrong inside either is a [*FileError].
func LoadNetwork(linkOrPath string) (*Network, error) {
	read := files.ReadNetwork
	if files.IsLink(linkOrPath) {
		read = files.ParseLink
	}
	f, err := read(linkOrPath)
	if err != nil {
		return nil, err
	}
	return &Network{
		f.Name, f.Puzzle, f.Raises, f.MaxLifetime, f.SubnetLimit, f.Private,
		f.Bootstrap, f.Peers, f.Members, f.Counted, f.Inviter, f.Gateways, f.Unknown,
	}, nil
}

// Link returns all of n on one line, for [LoadNetwork] or the command "lanternway node".
func (n *Network) Link() (string, error) { return n.file().Link() }

// Ignored returns the names of the settings that n was loaded with and this
// release does not know. Write and Link pass them on.
func (n *Network) Ignored() []string { return slices.Sorted(maps.Keys(n.unknown)) }

// Difficulty returns the work that an identity needs once every raise applies.
func (n *Network) Difficulty() uint8 { return n.file().FinalDifficulty() }

// Raise makes membership cost more from a given time on, and leaves n the same network.
//
// A node that starts with n adds the work to its identity, and keeps its key and its records. One that has
// not by then can still publish and look up, but the nodes that have n no longer count it as a member.
func (n *Network) Raise(difficulty uint8, from time.Time) error {
	if difficulty <= n.Difficulty() {
		return invalid(fmt.Errorf("the difficulty is %d already", n.Difficulty()))
	}
	raised := *n
	raised.Raises = append(slices.Clone(n.Raises), Raise{Difficulty: difficulty, From: from.UTC().Truncate(time.Second)})
	if err := raised.file().Check(); err != nil {
		return invalid(err)
	}
	*n = raised
	return nil
}

// Write writes n as a network file, replacing any file at path.
func (n *Network) Write(path string) error { return n.file().Write(path) }

// ID returns the hash, in hex, that every packet and signature of n is bound to.
func (n *Network) ID() string { return n.file().ID().String() }

func (n *Network) file() files.Network {
	return files.Network{Bootstrap: n.Bootstrap, Peers: n.Peers, Members: n.Members, Counted: n.Counted, Inviter: n.Inviter, Unknown: n.unknown, Rules: network.Rules{
		Name: n.Name, Puzzle: n.Puzzle, Raises: n.Raises, MaxLifetime: n.MaxLifetime, SubnetLimit: n.SubnetLimit, Private: n.Private,
	}, Gateways: n.Gateways}
}
