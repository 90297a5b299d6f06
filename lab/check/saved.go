package check

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"github.com/lanternway/lanternway/lab/history"
)

// A Roll lets a driver judge a publish before the run is over, so that it can leave the line out of a very large
// history. See [history.Omitted].
type Roll struct{ network *network }

// NewRoll takes every peer that can have joined by the time of the publishes to be judged.
func NewRoll(links history.Links, peers []history.Peer) Roll {
	peers = slices.Clone(peers)
	for i := range peers {
		peers[i].Settled = true
	}
	return Roll{newNetwork(history.Run{Links: links}, peers, nil, nil)}
}

// SurelySaved reports whether p's receipts are enough even if every honest peer on the roll was serving. Whatever
// passes would pass [Judge] too. What does not pass must be written in full, and may still do so.
func (r Roll) SurelySaved(p *history.Publish) bool { return r.network.faultInReceipts(p) == "" }

func (k *key) judgeReceipts(n *network, p publish) {
	placed := p.Settled && !p.Batch
	if p.Outcome != history.OK || placed {
		return
	}
	attempt := *p.Publish
	if p.Batch {
		// The key may have waited for hours. Those who have joined meanwhile are among its closest all the same.
		attempt.Start = max(p.Start, p.End-longestAttempt)
	}
	if what := n.faultInReceipts(&attempt); what != "" {
		k.violates(falseSaved, p.End, what, p)
	}
}

// faultInReceipts says why p's receipts do not make it saved, or returns "". The quorum is among the closest peers
// just when few enough others lie nearer to the key than the last signer that it needs.
func (n *network) faultInReceipts(p *history.Publish) string {
	if p.Record.Forged || p.Record.Owner != p.Peer {
		return fmt.Sprintf("key %d was called saved, but the record is not one that peer %d signed for it", p.Key, p.Peer)
	}
	signers := slices.DeleteFunc(slices.Clone(p.Signers), func(id history.PeerID) bool {
		return !n.peer(id).honest && !n.peer(id).Attacker
	})
	distance := func(id history.PeerID) uint64 { return n.peer(id).Position ^ p.Point }
	slices.SortFunc(signers, func(a, b history.PeerID) int {
		return cmp.Or(cmp.Compare(distance(a), distance(b)), cmp.Compare(a, b))
	})
	if signers = slices.Compact(signers); len(signers) < quorum {
		return fmt.Sprintf("key %d was called saved with valid receipts from only %d peers, and %d bad receipts",
			p.Key, len(signers), p.BadReceipts)
	}

	reach := distance(signers[quorum-1])
	var passedOver []history.PeerID
	for _, s := range around(n.servers, p.Point, reach) {
		if distance(s.ID) >= reach || slices.Contains(signers, s.ID) ||
			!s.servingThroughout(p.Start-grace, p.End) || !n.connected(p.Peer, s.ID, p.Start, p.End) {
			continue
		}
		if passedOver = append(passedOver, s.ID); len(passedOver) > closest-quorum {
			return fmt.Sprintf("key %d was called saved, but reachable peers %v all lie nearer to it than signer %d, the %dth",
				p.Key, passedOver, signers[quorum-1], quorum)
		}
	}
	return ""
}

// around returns those of the sorted peers that share a prefix with point, among which are all within reach of it.
func around(peers []*peer, point, reach uint64) []*peer {
	mask := uint64(1)<<bits.Len64(reach) - 1
	first, _ := slices.BinarySearchFunc(peers, point&^mask, func(p *peer, low uint64) int {
		return cmp.Compare(p.Position, low)
	})
	last, _ := slices.BinarySearchFunc(peers, point|mask, func(p *peer, high uint64) int {
		return cmp.Or(cmp.Compare(p.Position, high), -1)
	})
	return peers[first:last]
}
