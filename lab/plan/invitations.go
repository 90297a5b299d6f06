package plan

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/scenario"
)

// An Invitation is what a starting peer's link has, besides the network's rules and the peer's contacts.
type Invitation struct {
	// Members is the network's size, or 0.
	Members int
	// Inviter is the contact who made the link, or Nobody. It is honest, but it may be blocked from the peer.
	Inviter PeerID
	// Bare says that there is no link, and the contacts are given as by --bootstrap.
	Bare bool
}

// CountedAt returns when a link that is made at t says that the members were counted.
func CountedAt(t time.Time) time.Time { return t.UTC().Truncate(time.Minute) }

// listedAfter is how long a peer has run by the time that an inviter counts it.
const listedAfter = time.Minute

// MaroonedNote names the marooned peers for the report, or is empty if there are none.
func (p *Plan) MaroonedNote() string {
	const named = 20
	var marooned []PeerID
	for id := range p.Peers {
		if p.Peers[id].Marooned {
			marooned = append(marooned, PeerID(id))
		}
	}
	if len(marooned) == 0 {
		return ""
	}
	return fmt.Sprintf("%d nodes could reach none of their honest contacts, and were given no link. The first are %v.",
		len(marooned), marooned[:min(len(marooned), named)])
}

// invite gives every honest peer's start its invitation. As a member's own link does, one speaks of the most members
// that there have been so far.
func (w *writer) invite() {
	running, listed, most := map[PeerID]bool{}, map[PeerID]bool{}, 0
	for id := range PeerID(len(w.Peers)) {
		if w.Peers[id].First && w.Scenario.Start == scenario.Settled && w.mayServe(id) {
			running[id], listed[id] = true, true
		}
	}
	var joining []Step
	for _, steps := range [][]Step{w.Setup, w.Script} {
		ahead := 0
		for i, step := range steps {
			switch step.Do {
			case Stop, CutPower:
				delete(running, step.Peer)
				delete(listed, step.Peer)
			case Start:
				// Peers that start together may be each other's contacts.
				for ahead = max(ahead, i); ahead < len(steps) && steps[ahead].At == step.At && steps[ahead].Do == Start; ahead++ {
					if peer := steps[ahead].Peer; w.mayServe(peer) {
						running[peer], joining = true, append(joining, steps[ahead])
					}
				}
				for ; len(joining) > 0 && joining[0].At+listedAfter <= step.At; joining = joining[1:] {
					if peer := joining[0].Peer; running[peer] {
						listed[peer] = true
					}
				}
				most = max(most, len(listed))
				if w.Honest(step.Peer) {
					w.boots[step.Index].Invitation = w.invitation(step, most, running)
				}
			}
		}
	}
}

// invitation leaves a node with no link if all of its honest contacts are blocked from it or dead.
func (w *writer) invitation(start Step, members int, running map[PeerID]bool) *Invitation {
	peer, contacts := &w.Peers[start.Peer], w.Boot(start).Contacts
	couldInvite := func(c PeerID) bool { return w.Honest(c) && running[c] }
	isPath := func(c PeerID) bool {
		return couldInvite(c) && !w.Links.Blocked(start.Peer, c) && !w.Links.Blocked(c, start.Peer)
	}
	marooned := len(contacts) > 0 && !peer.Light && !slices.ContainsFunc(contacts, isPath)
	peer.Marooned = peer.Marooned || marooned
	members = int(float64(max(members, len(contacts))) * w.Scenario.Link.Count)
	if marooned || len(contacts) == 0 || members == 0 {
		return &Invitation{Inviter: Nobody, Bare: true}
	}
	invitation := &Invitation{Members: members, Inviter: Nobody}
	if i := slices.IndexFunc(contacts, couldInvite); i >= 0 {
		invitation.Inviter = contacts[i]
	}
	return invitation
}

func (p *Plan) mayServe(id PeerID) bool {
	peer := p.Peers[id]
	if peer.Honest() {
		return !peer.NAT && !peer.Light
	}
	return p.Attacks[peer.Attack].Kind == scenario.Sybil
}
