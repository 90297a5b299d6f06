package lanternway

import (
	"cmp"
	"slices"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway/internal/dht/intro"
	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A Reach says how the home of a record's owner can be reached from this node's. It goes by what each node has found
// out about its own port, so a program whose port is forwarded by itself can be reached whatever it says.
type Reach string

// The reaches. The empty one is not known.
const (
	// Direct means that the owner's node takes calls from strangers.
	Direct Reach = "direct"
	// ByIntroduction means that the owner has to be told to dial too. See [Node.Introduce].
	ByIntroduction Reach = "introduction"
	// Unreachable comes with an [Obstacle].
	Unreachable Reach = "unreachable"
)

// An Obstacle is why an owner is [Unreachable].
type Obstacle string

// The obstacles.
const (
	BothRoutersChangePorts  Obstacle = "both-routers-change-ports"
	TheirRouterChangesPorts Obstacle = "their-router-changes-ports"
	OurRouterChangesPorts   Obstacle = "our-router-changes-ports"
	NoCommonIPVersion       Obstacle = "no-common-ip-version"
	// NothingToIntroduce means that the owner is behind a router, and that its record is of no program that could be
	// told to dial.
	NothingToIntroduce Obstacle = "nothing-to-introduce"
	// IntroductionFailed means that the last one did, within ten minutes. Another may be tried.
	IntroductionFailed Obstacle = "introduction-failed"
)

// Advice says what o is and how to cure it, in a sentence for people.
func (o Obstacle) Advice() string {
	const forward = "; on either router, turn on UPnP or forward the program's port and the node's"
	switch o {
	case BothRoutersChangePorts:
		return "both your router and theirs change ports" + forward
	case TheirRouterChangesPorts:
		return "their router changes ports and yours lets no stranger in" + forward
	case OurRouterChangesPorts:
		return "your router changes ports and theirs lets no stranger in" + forward
	case NothingToIntroduce:
		return "their router lets no stranger in, and this record is of no program that could be told to dial; " +
			"on their router, turn on UPnP or forward the program's port and the node's"
	case IntroductionFailed:
		return "the last introduction did not get through" + forward
	case NoCommonIPVersion:
		return "one of you has only IPv4 and the other only IPv6; either needs the other version too, as from a VPN"
	}
	return ""
}

var (
	reaches   = map[intro.Reach]Reach{intro.Direct: Direct, intro.TheyDial: ByIntroduction, intro.BothDial: ByIntroduction}
	obstacles = map[intro.Reach]Obstacle{
		intro.BothRoutersChange: BothRoutersChangePorts, intro.TheirRouterChanges: TheirRouterChangesPorts,
		intro.OurRouterChanges: OurRouterChangesPorts, intro.NoCommonVersion: NoCommonIPVersion,
	}
)

// judgeReach sets the Reach of the owners who are online, and ranks the records.
func (n *Node) judgeReach(records []Record, heartbeats presence.Heartbeats, ours wire.Heartbeat) {
	for i := range records {
		r := &records[i]
		reach, _ := intro.Judge(ours, heartbeats[r.Owner])
		switch {
		case r.Presence != Online:
		case r.Owner == n.key:
			r.Reach = Direct
		case reach != intro.Direct && r.isHostedElsewhere(heartbeats[r.Owner]):
		case reaches[reach] == ByIntroduction && !r.canDial():
			r.Reach, r.Obstacle = Unreachable, NothingToIntroduce
		case reach.Hopeless():
			r.Reach, r.Obstacle = Unreachable, obstacles[reach]
		case reaches[reach] == ByIntroduction && n.unanswered.has(r.Owner):
			r.Reach, r.Obstacle = Unreachable, IntroductionFailed
		default:
			r.Reach = reaches[reach]
		}
	}
	rank(records)
}

// canDial reports whether r is of a program that an introduction can have dial: one that the tracker or the router
// speaks for, or one with a UDP port of its own, which may follow [Node.Callers].
func (r Record) canDial() bool {
	isUDP := func(a multiaddr.Multiaddr) bool { return len(a) > 1 && a[1].Code() == multiaddr.P_UDP }
	signed, err := record.Parse(string(r.Signed))
	if err != nil || signed.Key().Kind != record.Provider {
		return true // An address record stands for all of its node's programs.
	}
	return slices.ContainsFunc(signed.Claims(), func(c record.Claim) bool {
		isProgram := c.Writer == record.Tracker || c.Writer == record.Router
		return !c.Ended() && (isProgram || slices.ContainsFunc(multiaddrsFrom(c.Addresses), isUDP))
	})
}

// isHostedElsewhere reports whether r has only URLs that are not at its owner's IPs, of which its router says nothing.
func (r Record) isHostedElsewhere(owner wire.Heartbeat) bool {
	return len(r.Addresses) > 0 && !slices.ContainsFunc(r.Addresses, func(a multiaddr.Multiaddr) bool {
		return URLOf(a) == "" || a[0].Value() == owner.IPs[0].Addr().String() || a[0].Value() == owner.IPs[1].Addr().String()
	})
}

var (
	presenceOrder = map[Presence]int{Online: -1, Offline: 1}
	reachOrder    = map[Reach]int{Direct: -2, ByIntroduction: -1, Unreachable: 1}
)

// rank puts the owners who are online first, and among those the easiest to reach. Otherwise it keeps their order.
func rank(records []Record) {
	slices.SortStableFunc(records, func(a, b Record) int {
		return cmp.Or(presenceOrder[a.Presence]-presenceOrder[b.Presence], reachOrder[a.Reach]-reachOrder[b.Reach])
	})
}
