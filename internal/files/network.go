package files

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/lazy"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/usertext"
)

// DefaultMaxLifetime applies to a network file that names none.
const DefaultMaxLifetime = 48 * time.Hour

// A Network is what a network file says.
type Network struct {
	network.Rules
	// Bootstrap are the peers that the community vouches for, and Peers are others that were up when a link was made.
	Bootstrap, Peers []Contact
	// Members is about how many there were then, or 0, and Counted is when they were counted, or zero.
	Members int
	Counted time.Time
	// Inviter is the one of Peers who made the link, or zero.
	Inviter identity.Key
	// Gateways are the URLs at which those without UDP can look up.
	Gateways []string
	// Unknown has the settings that this release does not know. They are ignored, and are
	// written out again so that an old node's link still has them.
	Unknown map[string]any
}

// A Contact is a peer and where to reach it, written KEY@host:port.
type Contact struct {
	Key identity.Key
	// Host is a name or an IP address.
	Host string
	Port uint16
}

// ParseContact reads a contact in the form that String gives.
func ParseContact(s string) (Contact, error) {
	key, address, _ := strings.Cut(usertext.Word(s), "@")
	host, digits, _ := net.SplitHostPort(address)
	port, err := strconv.ParseUint(digits, 10, 16)
	if err != nil || host == "" || port == 0 {
		return Contact{}, fmt.Errorf("%q is not a peer: write it as KEY@host:port", s)
	}
	c := Contact{Host: host, Port: uint16(port)}
	if c.Key, err = identity.ParseKey(key); err != nil {
		return Contact{}, fmt.Errorf("%q is not a peer: %w", s, err)
	}
	return c, nil
}

func (c Contact) String() string {
	return c.Key.String() + "@" + net.JoinHostPort(c.Host, strconv.Itoa(int(c.Port)))
}

// MarshalText implements encoding.TextMarshaler.
func (c Contact) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Contact) UnmarshalText(text []byte) (err error) {
	*c, err = ParseContact(string(text))
	return err
}

// hasSettings tells a network file, which may have a link in a comment, from a mail that has a link in it.
var hasSettings = lazy.Regexp(`(?m)^\s*(name|salt)\s*=`)

// ReadNetwork reads a network file, or a file that holds a link. What is wrong inside one is an *Error.
func ReadNetwork(path string) (Network, error) {
	text, err := readText(path)
	if err != nil {
		return Network{}, err
	}
	if !hasSettings().Match(text) && holdsLink(string(text)) {
		return parseLink(path, string(text))
	}
	return parseNetwork(path, text)
}

// Write replaces the file at path with n.
func (n Network) Write(path string) error {
	text, err := n.text()
	if err != nil {
		return err
	}
	text = withStableName(text, n.Name)
	return writeText(path, 0o644, "# A Lanternway network. Give this file to every member. It holds no secret.", text)
}

func (n Network) text() ([]byte, error) {
	if err := n.Check(); err != nil {
		return nil, err
	}
	f := networkFile{
		Name: n.Name, Salt: n.Puzzle.Salt, MaxLifetime: duration(n.MaxLifetime),
		Puzzle: argon2id, MemoryKiB: n.Puzzle.MemoryKiB, Difficulty: n.Puzzle.Difficulty,
		SubnetLimit: n.SubnetLimit, Private: n.Private, Raises: n.Raises, Members: n.Members, Counted: n.Counted, Inviter: n.Inviter, Peers: n.Peers, Bootstrap: n.Bootstrap,
	}
	f.Gateways = n.Gateways
	if n.Puzzle.Free() {
		f.Puzzle = noPuzzle
	}
	known, err := toml.Marshal(f)
	if err != nil || len(n.Unknown) == 0 {
		return known, err
	}
	unknown, err := toml.Marshal(n.Unknown)
	return append(known, unknown...), err
}

// Check reports whether a node can run under n.
func (n Network) Check() error {
	_, err := n.fault()
	return err
}

// The puzzles that a network file can name.
const (
	argon2id = "argon2id"
	noPuzzle = "none"
)

type networkFile struct {
	Name        string          `toml:"name" comment:"These settings are the network: whoever changes one has founded another.\nTo make identities cost more, run \"lanternway network raise\"."`
	Salt        hex32           `toml:"salt"`
	MaxLifetime duration        `toml:"max_lifetime"`
	Puzzle      string          `toml:"puzzle"`
	MemoryKiB   uint32          `toml:"memory_kib,omitempty"`
	Difficulty  uint8           `toml:"difficulty,omitempty"`
	SubnetLimit int             `toml:"subnet_limit" comment:"The rest may be changed at any time.\nHow many peers of one /24 or /48 may count towards one lookup or publish; 0 for any number."`
	Private     bool            `toml:"private" comment:"Whether peers may have private and loopback addresses."`
	Raises      []network.Raise `toml:"raises,multiline,omitempty" comment:"The difficulty that members must meet from each time on."`
	Gateways    []string        `toml:"gateways,multiline,omitempty" comment:"The URLs of public gateways, for readers whose UDP is blocked."`
	Members     int             `toml:"members,omitempty" comment:"About how many members there were when this node was invited."`
	Counted     time.Time       `toml:"counted,omitzero" comment:"When they were counted."`
	Inviter     identity.Key    `toml:"inviter,omitzero" comment:"Which of the peers invited this node."`
	Peers       []Contact       `toml:"peers,multiline,omitempty" comment:"Members that were up when this node was invited."`
	Bootstrap   []Contact       `toml:"bootstrap,multiline" comment:"Whom a new member asks first, each as \"KEY@host:port\"."`
}

func parseNetwork(path string, text []byte) (Network, error) {
	f := networkFile{MaxLifetime: duration(DefaultMaxLifetime)}
	unknown, err := decodeKnown(path, text, &f)
	if err != nil {
		return Network{}, err
	}
	n := Network{Bootstrap: f.Bootstrap, Peers: f.Peers, Members: f.Members, Counted: f.Counted, Inviter: f.Inviter, Rules: network.Rules{
		Name: f.Name, Puzzle: identity.Puzzle{MemoryKiB: f.MemoryKiB, Difficulty: f.Difficulty, Salt: f.Salt}, Raises: f.Raises,
		MaxLifetime: time.Duration(f.MaxLifetime), SubnetLimit: f.SubnetLimit, Private: f.Private,
	}}
	n.Gateways = f.Gateways
	setting, err := n.fault()
	if err == nil && !(f.Puzzle == argon2id && !n.Puzzle.Free() || f.Puzzle == noPuzzle && n.Puzzle.Free()) {
		setting, err = "puzzle", fmt.Errorf("puzzle must be %q with a memory_kib, or %q without", argon2id, noPuzzle)
	}
	if err != nil {
		return Network{}, &Error{path, lineOf(setting, text), err}
	}
	if len(unknown) > 0 {
		err = decode(path, text, &n.Unknown)
		maps.DeleteFunc(n.Unknown, func(setting string, _ any) bool {
			return !slices.ContainsFunc(unknown, func(e toml.DecodeError) bool { return e.Key()[0] == setting })
		})
	}
	return n, err
}

// fault returns the first setting that is wrong, and how. The upper limits keep
// a file from a stranger from asking for more than any machine has.
func (n Network) fault() (setting string, err error) {
	switch p := n.Puzzle; {
	case n.Name == "":
		return "name", errors.New("a network needs a name")
	case n.MaxLifetime < time.Second || n.MaxLifetime > 365*24*time.Hour:
		return "max_lifetime", errors.New("max_lifetime must be between 1s and 8760h")
	case !p.Free() && (p.MemoryKiB < 8 || p.MemoryKiB > 64<<10):
		return "memory_kib", errors.New("memory_kib must be between 8 and 65536")
	case p.Difficulty > 40 || p.Free() && p.Difficulty > 0:
		return "difficulty", errors.New("difficulty must be between 0 and 40, and needs a memory_kib")
	case n.FinalDifficulty() > 40 || p.Free() && len(n.Raises) > 0:
		return "raises", errors.New("the difficulty can be raised to 40 at most, and only with a memory_kib")
	case n.SubnetLimit < 0:
		return "subnet_limit", errors.New("subnet_limit must be 0 or more")
	}
	return "gateways", CheckGateways(n.Gateways)
}

// lineOf returns the line that sets setting, or 0.
func lineOf(setting string, text []byte) int {
	at := regexp.MustCompile(`(?m)^[ \t]*` + setting + `[ \t]*=`).FindIndex(text)
	if at == nil {
		return 0
	}
	return 1 + strings.Count(string(text[:at[0]]), "\n")
}

type duration time.Duration

func (d duration) MarshalText() ([]byte, error) {
	return []byte(strings.Replace(time.Duration(d).String(), "h0m0s", "h", 1)), nil
}

func (d *duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err != nil {
		return errors.New(`expected a length of time, such as "48h"`)
	}
	*d = duration(parsed)
	return nil
}
