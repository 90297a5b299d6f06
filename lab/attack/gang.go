// Package attack is the lab's attackers: Sybils, eclipse IDs and spammers that
// speak the real wire format and try to win. docs/attackers.md says what they do.
//
// Like the protocol core they have no I/O. A driver calls Place, makes one Gang
// for each process, and starts an Attacker wherever the plan starts a peer that
// is not honest. It then drives that as it would a dht.Peer, and calls
// Gang.Confer about once a second.
package attack

import (
	"iter"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
	"github.com/lanternway/lanternway/lab/scenario"
)

// Config is what a driver tells its attackers. Its functions are called from
// whichever goroutines drive them, and often.
type Config struct {
	// Plan has been through Place.
	Plan *plan.Plan
	// Epoch is the plan's time 0.
	Epoch time.Time
	// Contact returns the key, position and first address of any peer.
	Contact func(plan.PeerID) wire.Contact
	// Keyring returns a keyring that signs as the given peer, on whatever machine that
	// runs. It is asked only for attackers' IDs.
	Keyring func(plan.PeerID) identity.Keyring
	// Settled is dht.Surroundings.Records in a network that starts settled,
	// and nil in one that grows. It is used throughout the run.
	Settled func(first, last keyspace.Point) iter.Seq2[keyspace.Point, record.Record]
	// Planted, if set, is told whenever an attacker stores its accomplices' records on a key's honest holders.
	Planted func(by plan.PeerID, plant *history.Plant)
}

// A Gang is what the attackers of one process know in common. It is safe for
// concurrent use, and changes only in Confer.
type Gang struct {
	cfg     Config
	network network.ID
	// accomplices are the Sybil and eclipse IDs of every attack, each listed
	// for as long as it is hostile. The honest peers are those that serve.
	accomplices, honest roster
	hoard               hoard
	// shape is how the honest peers divide the network, and patience how long they wait for a reply.
	shape    membership.Shape
	patience time.Duration
	// plots has every home of every key that an adaptive eclipse is after.
	plots map[keyspace.Point]*plot
	// shown has, by peer, the announcement that was last made up for it. It only saves work.
	shown []atomic.Pointer[wire.Announcement]
	// decoyers returns the accomplices whose records fill a page.
	decoyers func() []signer
	// invented returns well-formed keys that nobody uses.
	invented func() []identity.Key
}

// NewGang returns the common knowledge of a plan's attackers.
func NewGang(cfg Config) *Gang {
	g := &Gang{cfg: cfg, network: cfg.Plan.Rules().ID(), invented: sync.OnceValue(inventKeys)}
	g.hoard.settled = cfg.Settled
	if len(cfg.Plan.Attacks) > 0 {
		g.accomplices, g.honest = accomplicesOf(cfg.Plan), honestOf(cfg.Plan)
		g.shape, g.patience = membership.ShapeFor(float64(cfg.Plan.Scenario.Network.Nodes)), patienceIn(cfg.Plan)
		g.shown = make([]atomic.Pointer[wire.Announcement], len(cfg.Plan.Peers))
		g.plots, g.decoyers = plotsOf(cfg.Plan), sync.OnceValue(g.chooseDecoyers)
	}
	return g
}

// Confer lets every attacker replay the records that any has been sent since
// the last call. A run repeats exactly if Confer is called at the same virtual
// times, while no attacker is being driven.
func (g *Gang) Confer() { g.hoard.merge() }

// hostileFrom returns when an attack stops behaving honestly.
func hostileFrom(a *plan.Attack) time.Duration {
	if len(a.Behave) == 0 && a.Kind != scenario.Spam {
		return scenario.Forever
	}
	return a.Hostile
}

// falseAddress returns where the liars say that they see a peer. They
// agree, so as to outvote the truth, and it is an accomplice's address, so as
// to get the peer's visitors.
func (g *Gang) falseAddress(of keyspace.Point) netip.AddrPort {
	return g.cfg.Contact(g.accomplices[uint64(of)%uint64(len(g.accomplices))].peer).Addr
}

func (g *Gang) attackOf(id plan.PeerID) *plan.Attack {
	return &g.cfg.Plan.Attacks[g.cfg.Plan.Peers[id].Attack]
}

func (g *Gang) contacts(members []member) []wire.Contact {
	contacts := make([]wire.Contact, len(members))
	for i, m := range members {
		contacts[i] = g.cfg.Contact(m.peer)
	}
	return contacts
}

// inventKeys makes real keys, since an asker loses no time on a malformed one.
func inventKeys() []identity.Key {
	keys := make([]identity.Key, 256)
	for i := range keys {
		keys[i] = identity.Secret{byte(i)}.Key()
	}
	return keys
}
