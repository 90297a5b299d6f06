package plan

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/scenario"
)

// Marooned reports whether the peer of a Start step can exchange packets with some of its contacts, and all of those
// are attackers. They can show it a network of their own, which only a link's count of members tells from the real one.
//
// Only blocked pairs count, since they last. A peer that an outage keeps from its honest contacts must find them later.
func (p *Plan) Marooned(start Step) bool {
	usable := slices.DeleteFunc(slices.Clone(p.Boot(start).Contacts), func(contact PeerID) bool {
		return p.Links.Blocked(start.Peer, contact) || p.Links.Blocked(contact, start.Peer)
	})
	return len(usable) > 0 && !slices.ContainsFunc(usable, p.Honest)
}

// MembersBefore returns how many Sybils and honest peers that strangers can reach are running just before a time.
func (p *Plan) MembersBefore(at time.Duration) int {
	running := map[PeerID]bool{}
	for _, steps := range [][]Step{p.Setup, p.Script} {
		for _, step := range steps {
			switch {
			case step.At >= at:
			case step.Do == Start && p.mayServe(step.Peer):
				running[step.Peer] = true
			case step.Do == Stop || step.Do == CutPower:
				delete(running, step.Peer)
			}
		}
	}
	return len(running)
}

func (p *Plan) mayServe(id PeerID) bool {
	peer := p.Peers[id]
	if peer.Honest() {
		return !peer.NAT && !peer.Light
	}
	return p.Attacks[peer.Attack].Kind == scenario.Sybil
}
