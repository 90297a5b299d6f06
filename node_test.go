package lanternway

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/host/store"
)

func TestRestartNeedsNothingButTheFolder(t *testing.T) {
	t.Parallel()
	net, dir, key := testnet(t, 10), t.TempDir(), keyNamed("kept")
	n := start(t, Config{Dir: dir, Network: net.Network})
	eventually(t, "the node has joined", func() bool { return ready(n.Status(), 11) })
	saved := provide(t, n, key)
	check(t, n.Close())
	check(t, net.Nodes[0].Close()) // the bootstrap peer

	again := start(t, Config{Dir: dir})
	if published := again.Published(); again.Key() != n.Key() || len(published) != 1 || published[0].Key != key {
		t.Fatalf("came back as %v, with %v", again.Key(), published)
	}
	if a := find(t, again, key, Query{}); a.Records[0].Seq < saved.Seq {
		t.Fatalf("found version %d after %d", a.Records[0].Seq, saved.Seq)
	}
}

func TestBootstrapByName(t *testing.T) {
	t.Parallel()
	network := NewDevnet()
	first := start(t, Config{Network: network}).Contact()
	// The resolver refuses the first name without asking any server.
	network.Bootstrap = []Contact{{Key: first.Key, Host: "no..such.name", Port: 1}, {Key: first.Key, Host: "localhost", Port: first.Port}}
	n := start(t, Config{Network: network})
	eventually(t, "the node has joined", func() bool { return len(n.Contacts()) == 1 })
}

func TestClockOffset(t *testing.T) {
	t.Parallel()
	network := NewDevnet()
	first := start(t, Config{Network: network, ClockOffset: time.Hour})
	start(t, Config{Network: network, Bootstrap: []Contact{first.Contact()}})
	eventually(t, "the peer an hour behind is refused", func() bool { return first.Status().Dropped["bad_clock"] > 0 })
	n := start(t, Config{Network: network, Bootstrap: []Contact{first.Contact()}, ClockOffset: time.Hour})
	eventually(t, "the peer on time has joined", func() bool { return len(n.Contacts()) == 1 })
}

func TestStartSaysWhatIsWrong(t *testing.T) {
	t.Parallel()
	network, dir := NewDevnet(), t.TempDir()
	refused := func(cfg Config, want error, advice string) {
		t.Helper()
		_, err := Start(t.Context(), cfg)
		if expect(t, err, want); !strings.Contains(err.Error(), advice) {
			t.Errorf("%q does not say %q", err, advice)
		}
	}
	const anyPort = "127.0.0.1:0"
	refused(Config{Dir: dir, Listen: anyPort}, ErrNoNetwork, "network file")
	refused(Config{Dir: dir, Listen: anyPort, Network: &Network{}}, ErrInvalid, "needs a name")

	n := start(t, Config{Dir: dir, Network: network})
	refused(Config{Dir: dir, Listen: anyPort}, ErrFolderInUse, "a folder of its own")
	refused(Config{Dir: t.TempDir(), Listen: n.Addr().String(), Network: network}, ErrPortTaken, "another port")
	check(t, n.Close())

	refused(Config{Dir: dir, Listen: anyPort, Network: NewDevnet()}, ErrOtherNetwork, "use another folder")
	path := filepath.Join(dir, store.Name)
	check(t, os.Truncate(path, 100))
	refused(Config{Dir: dir, Listen: anyPort}, ErrCorrupt, "move "+path)

	check(t, os.Remove(path))
	if again := start(t, Config{Dir: dir}); again.Key() != n.Key() || again.Network().ID() != network.ID() {
		t.Error("the failed starts changed the folder")
	}
}

func TestMintingReportsProgressAndCanBeGivenUp(t *testing.T) {
	network, dir := NewDevnet(), t.TempDir()
	network.Puzzle.Difficulty = 40
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := Start(ctx, Config{Dir: dir, Listen: "127.0.0.1:0", Network: network, Minting: func(tried, expected uint64) {
		if tried > 0 && expected == 1<<40 {
			cancel()
		}
	}})
	expect(t, err, context.Canceled)
	start(t, Config{Dir: dir, Network: NewDevnet()})
}

func TestReceiptsAndRecordsAreBoundToWhatWasSigned(t *testing.T) {
	t.Parallel()
	net, other := testnet(t, 8), NewDevnet()
	first, second := provide(t, net.Nodes[0], keyNamed(1)), provide(t, net.Nodes[0], keyNamed(1))
	if rc := first.Receipts[0]; !rc.Verify(net.Network, first.Signed) || rc.Verify(net.Network, second.Signed) || rc.Verify(other, first.Signed) {
		t.Error("a receipt is not for exactly one record of one network")
	}
	if _, err := ParseRecord(other, first.Signed); !errors.Is(err, ErrInvalid) || first.Provides(keyNamed(2)) {
		t.Error("a record passes for one of another network or key")
	}
}

func TestALinkSaysWhoMadeItAndHowManyMembersThereWere(t *testing.T) {
	t.Parallel()
	n := testnet(t, 8).Nodes[3]
	invitation, err := n.Invite(t.Context(), "")
	check(t, err)
	link, err := invitation.Link()
	check(t, err)
	read, err := LoadNetwork(link)
	check(t, err)
	if read.Inviter != n.Key() || read.Members == 0 || time.Since(read.Counted).Abs() > time.Hour {
		t.Errorf("the link is from %v, among %d members at %v", read.Inviter, read.Members, read.Counted)
	}
}

func TestANewLinkThatCannotBeWrittenDownDoesNotStopTheStart(t *testing.T) {
	t.Parallel()
	network, dir := NewDevnet(), t.TempDir()
	check(t, start(t, Config{Network: network, Dir: dir}).Close())
	check(t, os.MkdirAll(filepath.Join(dir, "network.toml.new", "in the way"), 0o700))
	newer := *network
	newer.Members = 100
	start(t, Config{Network: &newer, Dir: dir})
}

func TestWorkForARaiseThatCannotBeWrittenDownDoesNotStopTheStart(t *testing.T) {
	t.Parallel()
	network, dir := NewDevnet(), t.TempDir()
	check(t, start(t, Config{Network: network, Dir: dir}).Close())
	check(t, os.MkdirAll(filepath.Join(dir, "identity.toml.new", "in the way"), 0o700))
	raised := *network
	check(t, raised.Raise(network.Difficulty()+10, time.Now().Add(24*time.Hour)))
	start(t, Config{Network: &raised, Dir: dir})
}

func TestALinkKeepsTheNameByWhichItsMakerJoined(t *testing.T) {
	t.Parallel()
	founder := start(t, Config{Network: NewDevnet()})
	first, err := founder.Invite(t.Context(), "localhost")
	check(t, err)
	member := start(t, Config{Network: first})
	eventually(t, "both serve", func() bool { return member.Status().Role == Serving && member.Status().Contacts == 1 })
	second, err := member.Invite(t.Context(), "")
	if check(t, err); !slices.Contains(second.Peers, first.Peers[0]) {
		t.Errorf("the link has %v, and lacks %v", second.Peers, first.Peers[0])
	}
}

func TestANodeThatCannotJoinPassesOnTheLinkThatItWasGiven(t *testing.T) {
	t.Parallel()
	given := NewDevnet()
	given.Peers, given.Members, given.Inviter = []Contact{{Key: PeerKey{1}, Host: "127.0.0.1", Port: 9}}, 26, PeerKey{1}
	n := start(t, Config{Network: given})
	for host, peers := range map[string]int{"": 1, "example.org": 2} {
		link, err := n.Invite(t.Context(), host)
		check(t, err)
		if link.Members != 26 || link.Inviter != given.Inviter || len(link.Peers) != peers || !slices.Contains(link.Peers, given.Peers[0]) {
			t.Errorf("the link is from %v, among %d members, through %v", link.Inviter, link.Members, link.Peers)
		}
	}
}

func TestANewLinkDoesNotTakeAwayTheNameByWhichAMemberJoined(t *testing.T) {
	t.Parallel()
	founder, dir := start(t, Config{Network: NewDevnet()}), t.TempDir()
	first, err := founder.Invite(t.Context(), "localhost")
	check(t, err)
	second, err := founder.Invite(t.Context(), "")
	check(t, err)
	for i, network := range []*Network{first, second, founder.Network(), nil} {
		member := start(t, Config{Network: network, Dir: dir})
		if peers := member.Network().Peers; !slices.Contains(peers, first.Peers[0]) || len(peers) > 2 {
			t.Errorf("at start %d its peers are %v", i+1, peers)
		}
		check(t, member.Close())
	}
}

func TestALinkThatIsMadeWhileNobodyAnswersHasThePeersThatItsMakerWasGiven(t *testing.T) {
	t.Parallel()
	founder := start(t, Config{Network: NewDevnet()})
	first, err := founder.Invite(t.Context(), "")
	check(t, err)
	member := start(t, Config{Network: first})
	eventually(t, "both serve", func() bool { return member.Status().Role == Serving && member.Status().Contacts == 1 })
	check(t, founder.Close())
	second, err := member.Invite(t.Context(), "")
	if check(t, err); !slices.Contains(second.Peers, first.Peers[0]) {
		t.Errorf("the link has %v, and lacks %v", second.Peers, first.Peers[0])
	}
}

func TestALinkThatIsMadeWhileAllAreOffNamesTheMembersThatItsMakerRemembers(t *testing.T) {
	t.Parallel()
	founder := start(t, Config{Network: NewDevnet()})
	first, err := founder.Invite(t.Context(), "")
	check(t, err)
	cfg := Config{Dir: t.TempDir(), Network: first}
	maker, other := start(t, cfg), start(t, Config{Network: first})
	eventually(t, "it lists both", func() bool { return maker.Status().Contacts == 2 })
	for _, n := range []*Node{maker, other, founder} {
		check(t, n.Close())
	}
	second, err := start(t, cfg).Invite(t.Context(), "")
	if check(t, err); !slices.ContainsFunc(second.Peers, func(c Contact) bool { return c.Key == other.key }) {
		t.Errorf("the link has only %v, who may have left for good", second.Peers)
	}
}

func TestAContactNamesAnAddressThatStrangersReach(t *testing.T) {
	at := netip.MustParseAddrPort
	v4, v6, lan, every := at("192.0.2.7:7500"), at("[2001:db8::7]:7500"), at("192.168.1.5:7500"), at("[::]:7500")
	for name, c := range map[string]struct {
		listen netip.AddrPort
		status dht.Summary
		want   netip.AddrPort
	}{
		"open in both":      {every, dht.Summary{Addresses: []netip.AddrPort{v4, v6}, Open: [2]netip.AddrPort{v4, v6}}, v4},
		"shut in IPv4":      {every, dht.Summary{Addresses: []netip.AddrPort{v4, v6}, Open: [2]netip.AddrPort{1: v6}}, v6},
		"behind a router":   {lan, dht.Summary{Addresses: []netip.AddrPort{v4}, Open: [2]netip.AddrPort{v4}}, v4},
		"a client":          {every, dht.Summary{Addresses: []netip.AddrPort{v4}}, v4},
		"a client on a LAN": {lan, dht.Summary{Addresses: []netip.AddrPort{v4}}, lan},
		"alone":             {every, dht.Summary{}, at("127.0.0.1:7500")},
	} {
		if got := wayIn(c.listen, c.status); got != c.want {
			t.Errorf("%s: it names %v, want %v", name, got, c.want)
		}
	}
}

func TestANodeKeepsItsFolderWhenTheProgramLeavesIt(t *testing.T) {
	t.Chdir(t.TempDir())
	n := start(t, Config{Dir: "data", Network: NewDevnet()})
	t.Chdir(t.TempDir())
	check(t, n.ProvideAll(t.Context(), []Key{keyNamed("kept")}, Offer{}))
	check(t, n.Close())
}

func TestAnIdentityThatBelongsToAnotherUserComesWithAdvice(t *testing.T) {
	t.Parallel()
	err := withFolderAdvice(&os.PathError{Op: "open", Path: "data/identity.toml", Err: os.ErrPermission})
	if !strings.Contains(err.Error(), "chown --reference data/ data/identity.toml") {
		t.Error(err)
	}
}
