package lanternway

import (
	"encoding/base64"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/record"
)

// testdata/protocol-1 is the data folder of a devnet node of commit 4aabb97, which spoke version 1
// of the protocol. Only the zeros at the end of its store are cut off. The node provided one key.
// Another node published two versions under a second key, and this one looked up the later.
const (
	oldPeer         = "173eace64867afb0a8d17d238832fd122eaefbe50ce6ed2ebd54fabd551ff47c"
	oldKey          = "7e6518373b1a8cf5eed9717076284744ba44ace422c7877442aebcceecc42a23"
	oldSeq          = 1799171046050
	outdatedVersion = "AS01qNP04L3VM8wvuyc/htmvxUq/aXRENGJuVDWBDpk7UziR0q4QFAew4xo9JuaoTWaLiHk6ww2Kwky+m/xyQSwBoubzeyMBouwZ1yMBouwZ1yMACQR/AAABkQIdT+ObhBYwg9Hn/aCG66+txTLEIKZpXg+Jznf/jNn+okaDrSZTEmsLnTHvrR3CNEitUxORWZ7UKFA8w6oe40tHXwg="
	seenVersion     = "AS01qNP04L3VM8wvuyc/htmvxUq/aXRENGJuVDWBDpk7UziR0q4QFAew4xo9JuaoTWaLiHk6ww2Kwky+m/xyQSwBoubzfCIBouwZ2CIBouwZ2CIACQR/AAABkQIdT4guBo/8NtC0FR6joye3Va4/JP2LAwPyFV3F4Wkj5FKJ49Y4QO6RjiT+VuqBMApnoxqbzAw+O6z9S84LWSRuBQI="
)

func TestAFolderOfTheFirstProtocolCarriesOn(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS("testdata/protocol-1")))
	check(t, os.Chmod(filepath.Join(dir, files.IdentityName), 0o600))
	network, err := LoadNetwork(filepath.Join(dir, files.NetworkName))
	check(t, err)
	// Every clock is set back to when the folder's records were live.
	network.Bootstrap = nil
	cfg := Config{Network: network, ClockOffset: time.Until(time.UnixMilli(oldSeq).Add(time.Minute))}

	upgraded := cfg
	upgraded.Dir = dir
	n := start(t, upgraded)
	if n.Key().String() != oldPeer {
		t.Errorf("the node is now %v", n.Key())
	}
	published := n.Published()
	if len(published) != 1 || published[0].Key.String() != oldKey || published[0].Record.Seq != oldSeq || published[0].Offer.Once {
		t.Fatalf("it publishes %+v", published)
	}
	outdated, seen := decodeRecord(t, outdatedVersion), decodeRecord(t, seenVersion)
	if slices.Contains(n.driver.Returnable([]record.Record{outdated}), outdated) {
		t.Error("it would return a version that is older than one it has seen")
	}
	if !slices.Contains(n.driver.Returnable([]record.Record{seen}), seen) {
		t.Error("it would not return the version that it has seen")
	}

	// None of the peers that it remembers is up, and it founds the network anew.
	cfg.Bootstrap = []Contact{n.Contact()}
	nodes := []*Node{n}
	for len(nodes) < record.Quorum {
		nodes = append(nodes, start(t, cfg))
	}
	eventually(t, "all have joined", func() bool {
		return !slices.ContainsFunc(nodes, func(n *Node) bool { return !ready(n.Status(), len(nodes)) })
	})
	if r := find(t, nodes[1], published[0].Key, Query{}).Records[0]; r.Owner != n.Key() || r.Seq < oldSeq {
		t.Errorf("a newcomer finds %+v", r)
	}
}

func decodeRecord(t *testing.T, text string) record.Record {
	signed, err := base64.StdEncoding.DecodeString(text)
	check(t, err)
	r, err := record.Parse(string(signed))
	check(t, err)
	return r
}
