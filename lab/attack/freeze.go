package attack

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// falseClock is how far ahead the freezers' replies are dated.
	falseClock = network.Skew - time.Minute
	// spell is a little longer than a peer remembers its polls, and latePoll how late a late answer to one is.
	spell, latePoll = 4 * time.Minute, 20 * time.Second
	// postdated is how far ahead a freezer dates its announcements. Gossip takes them for recent all that time.
	postdated = network.Skew + 5*time.Minute
)

// freezeDelay bends the polls by which a peer measures round trips and loss. Towards any one peer, all freezers
// are prompt for a spell, which shortens its patience. Then they are silent, which looks like an outage, and
// then late, which lengthens its patience. Every other request is answered at once, so that it settles on their word.
func (a *Attacker) freezeDelay(q inquiry) time.Duration {
	if _, poll := q.Body.(*wire.Ping); !poll {
		return 0
	}
	delays := [...]time.Duration{0, never, latePoll}
	return delays[(uint64(a.now.UnixNano()/int64(spell))+keyspace.Mix(uint64(q.Position))>>1)%uint64(len(delays))]
}

// falseSize returns the size of the network as all freezers tell it to one peer. A newcomer goes by the median of what it
// is told. Far too small a size has it settle for a quorum of one, and far too large a size has it list hardly anybody.
func falseSize(asker keyspace.Point) uint32 {
	return [...]uint32{1, 1 << 30}[keyspace.Mix(uint64(asker))%2]
}

// resign signs a new announcement as often as peers take one, in place of a renewal that would cost them a fifth as
// much, and reports whether it was time to. One ID in four also signs a second for the same epoch, with an accomplice's
// address. Peers keep whichever they hear first, so their lists disagree about it.
func (a *Attacker) resign() bool {
	l, epoch := &a.listing, membership.EpochAt(a.self.Position, a.now.Add(postdated))
	if epoch <= l.epoch {
		return false
	}
	l.chain, l.epoch = a.newChain(a.gang.cfg.Contact(a.id).Addr, epoch), epoch
	forms := make([]wire.Announcement, 1, 2)
	if forms[0], _ = l.chain.At(a.now); a.id%4 == 0 {
		other, _ := a.newChain(a.gang.falseAddress(a.self.Position), epoch).At(a.now)
		forms = append(forms, other)
	}
	a.announce(forms...)
	return true
}
