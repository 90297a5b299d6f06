package interop

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/anacrolix/torrent/bencode"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/lab/testbed"
)

// visitorAndMember has qBittorrent, on a machine without a node, and Transmission beside one give each other a file.
// Each uses only its own tracker.
func visitorAndMember(scheme string) story {
	return func(t *testing.T, internet *testbed.Internet) {
		server, serverIP := internet.NewHost(t)
		internet.StartNode(server, "--public-tracker", ":6969").Await(lanternway.Serving)
		member := join(t, internet)
		laptop, laptopIP := internet.NewHost(t)
		visitor := furnish(t, &router{internet: internet}, &testbed.Node{Host: laptop}, "")
		publicURL := scheme + "://" + serverIP + ":6969/announce"
		withOwnTracker := func(m made) made {
			m.file = bytes.Replace(m.file, bencode.MustMarshal(publicURL), bencode.MustMarshal(announceURL), 1)
			return m
		}

		fromVisitor := makeTorrent("from-visitor", version1, publicURL)
		visitor.seed(fromVisitor)
		testbed.Eventually(t, "the visitor is published", func() bool {
			found, _ := member.Try(internet.Program, "find", fromVisitor.hash())
			return strings.Contains(found, "/ip4/"+laptopIP+"/tcp/6881")
		})
		fromMember := makeTorrent("from-member", version1, publicURL)
		write(t, member.Host, fromMember.name, fromMember.content)
		transmission(t, member.Host, withOwnTracker(fromMember).save(t, member.Host))
		member.Run("transmission-remote", "127.0.0.1", "--add", withOwnTracker(fromVisitor).save(t, member.Host))
		testbed.Eventually(t, "the member has the visitor's file", func() bool {
			got, _ := os.ReadFile(filepath.Join(member.Dir, fromVisitor.name))
			return bytes.Equal(got, fromVisitor.content)
		})

		key, _ := lanternway.ParseKey(fromMember.hash())
		testbed.Eventually(t, "the member is published", func() bool { return provides(t, member, member, key) })
		visitor.open("", fromMember)
		visitor.gets(fromMember)
	}
}
