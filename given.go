package lanternway

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/lanternway/lanternway/internal/files"
)

// A service or a container gives its link again at every start. That must not undo what the node has been told since.

// keepingPeers returns network with what earlier links have told, where network says nothing newer. last is the data
// folder's, and again says that network was given before.
func keepingPeers(network, last *Network, again bool) *Network {
	kept := *network
	switch {
	case again:
		kept.Inviter, kept.Members, kept.Counted = last.Inviter, last.Members, last.Counted
		// A join may have had the older link, and nothing says which address is right.
		isKept := func(c Contact) bool { return slices.Contains(last.Peers, c) }
		kept.Peers = slices.Concat(last.Peers, slices.DeleteFunc(slices.Clone(network.Peers), isKept))
	case network.Members == 0 && !network.Counted.IsZero():
		// Its count has been removed by hand, to say who is left.
	case len(network.Peers) > 0:
		return keepingNames(network, last)
	default:
		// A community's file names no members, which does not say that there are none.
		kept.Peers, kept.Inviter = last.Peers, last.Inviter
		if kept.Members == 0 {
			kept.Members, kept.Counted = last.Members, last.Counted
		}
	}
	return &kept
}

// keepingNames adds to network the peers that the last one gave by a DNS name, unless it has another for them.
// Once every address that a node knows has changed, a name is its only way back.
func keepingNames(network, last *Network) *Network {
	kept := *network
	for _, c := range last.Peers {
		renamed := func(other Contact) bool { return other.Key == c.Key && isNamed(other) }
		if isNamed(c) && !slices.ContainsFunc(slices.Concat(network.Peers, network.Bootstrap), renamed) && len(kept.Peers) < len(network.Peers)+invitedPeers {
			kept.Peers = append(slices.Clip(kept.Peers), c)
		}
	}
	return &kept
}

// givenSum returns a line that tells cfg's network from any other link or file. It is empty unless a node is given one.
func (cfg Config) givenSum() string {
	if cfg.Network == nil || cfg.light {
		return ""
	}
	link, err := cfg.Network.Link()
	if err != nil {
		return ""
	}
	return fmt.Sprintf("%x\n", sha256.Sum256([]byte(link)))
}

// givenAgain reports whether cfg's network is the last one that its data folder was given.
func (cfg Config) givenAgain() bool {
	last, err := files.Read(filepath.Join(cfg.Dir, files.GivenName))
	return err == nil && len(last) > 0 && string(last) == cfg.givenSum()
}

// noteGiven is for once the data folder's network file has what cfg's network says.
func (cfg Config) noteGiven() {
	sum := cfg.givenSum()
	if sum == "" || cfg.givenAgain() {
		return
	}
	err := files.Replace(filepath.Join(cfg.Dir, files.GivenName), 0o600, func(f *os.File) error {
		_, err := f.WriteString(sum)
		return err
	})
	if err != nil {
		cfg.Logger.Warn("the link cannot be noted, so giving it again drops the peers of any join until then", "error", err)
	}
}
