package lanternway

import (
	"net/netip"
	"testing"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// recordAt returns that of an owner at ip, who has one claim with the given addresses.
func recordAt(t *testing.T, ip string, writer record.Writer, addresses ...string) Record {
	claim := record.Claim{Writer: writer, Edit: 1, Lifetime: time.Hour}
	for _, a := range addresses {
		claim.Addresses = append(claim.Addresses, multiaddr.StringCast(a).Bytes())
	}
	end := time.Now().Add(time.Hour)
	r, err := record.Draft{
		Key: record.ProvidersOf([]byte("film")), Owner: PeerKey{7}, Seq: record.SeqOf(1, 0), Issued: time.Now(), Expires: end, Keep: end,
		Claims: []record.Claim{claim}, IPs: record.IPs{netip.MustParseAddrPort(ip)},
	}.WithSignature(identity.Signature{})
	check(t, err)
	return recordFrom(r)
}

func TestOnlyAProgramThatCanDialIsReachedByIntroduction(t *testing.T) {
	const home = "192.0.2.7:7500"
	behindRouter := wire.Heartbeat{At: time.Now(), IPs: record.IPs{netip.MustParseAddrPort(home)}, Ways: wire.Ways{wire.KeepsPorts}}
	ours := wire.Heartbeat{At: time.Now(), IPs: record.IPs{netip.MustParseAddrPort("198.51.100.1:7500")}, Ways: behindRouter.Ways}
	for name, tt := range map[string]struct {
		record   Record
		reach    Reach
		obstacle Obstacle
	}{
		"a torrent":         {recordAt(t, home, record.Tracker, "/ip4/0.0.0.0/tcp/6881"), ByIntroduction, ""},
		"Kubo":              {recordAt(t, home, record.Router, "/ip4/0.0.0.0/tcp/4001"), ByIntroduction, ""},
		"a program's own":   {recordAt(t, home, record.User, "/ip4/0.0.0.0/udp/9000"), ByIntroduction, ""},
		"a web server":      {recordAt(t, home, record.User, "/ip4/0.0.0.0/tcp/8080/http"), Unreachable, NothingToIntroduce},
		"a share":           {recordAt(t, home, record.Share, "/ip4/0.0.0.0/tcp/8080/http"), Unreachable, NothingToIntroduce},
		"no address at all": {recordAt(t, home, record.User), Unreachable, NothingToIntroduce},
	} {
		records := []Record{tt.record}
		records[0].Presence = Online
		new(Node).judgeReach(records, presence.Heartbeats{tt.record.Owner: behindRouter}, ours)
		if r := records[0]; r.Reach != tt.reach || r.Obstacle != tt.obstacle {
			t.Errorf("%s is %q, for %q", name, r.Reach, r.Obstacle)
		}
	}
}

func TestAnOwnerWhoseRouterChangesPortsIsShownWithoutOne(t *testing.T) {
	if got := recordAt(t, "192.0.2.7:0", record.User).Addresses; len(got) != 1 || got[0].String() != "/ip4/192.0.2.7" {
		t.Errorf("it is at %v", got)
	}
}
