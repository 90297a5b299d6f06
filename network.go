package lanternway

import (
	"crypto/rand"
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
	// MaxLifetime is the longest that a record may live.
	MaxLifetime time.Duration
	// SubnetLimit is how many peers of one /24 or /48 may count towards one lookup or publish.
	// Zero means any number.
	SubnetLimit int
	// Private allows peers at private and loopback addresses.
	Private bool
	// Bootstrap is whom a new member asks first.
	Bootstrap []Contact
}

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

// LoadNetwork reads a network file. What is wrong inside one is a [*FileError].
func LoadNetwork(path string) (*Network, error) {
	f, err := files.ReadNetwork(path)
	if err != nil {
		return nil, err
	}
	return &Network{f.Name, f.Puzzle, f.MaxLifetime, f.SubnetLimit, f.Private, f.Bootstrap}, nil
}

// Write writes n as a network file, replacing any file at path.
func (n *Network) Write(path string) error { return n.file().Write(path) }

// ID returns the hash, in hex, that every packet and signature of n is bound to.
func (n *Network) ID() string { return n.file().ID().String() }

func (n *Network) file() files.Network {
	return files.Network{Bootstrap: n.Bootstrap, Rules: network.Rules{
		Name: n.Name, Puzzle: n.Puzzle, MaxLifetime: n.MaxLifetime, SubnetLimit: n.SubnetLimit, Private: n.Private,
	}}
}
