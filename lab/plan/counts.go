package plan

import "github.com/lanternway/lanternway/lab/scenario"

// Counts yields each honest peer's Start step, with the number of members that a link made just before it would give:
// the Sybils, and the honest peers that strangers can reach.
func (p *Plan) Counts(yield func(start Step, members int) bool) {
	running := map[PeerID]bool{}
	for _, steps := range [][]Step{p.Setup, p.Script} {
		for _, step := range steps {
			if step.Do == Start && p.Honest(step.Peer) && !yield(step, len(running)) {
				return
			}
			switch {
			case step.Do == Start && p.mayServe(step.Peer):
				running[step.Peer] = true
			case step.Do == Stop || step.Do == CutPower:
				delete(running, step.Peer)
			}
		}
	}
}

func (p *Plan) mayServe(id PeerID) bool {
	peer := p.Peers[id]
	if peer.Honest() {
		return !peer.NAT && !peer.Light
	}
	return p.Attacks[peer.Attack].Kind == scenario.Sybil
}
