package plan

import (
	"slices"
	"testing"
)

func TestANodeGetsALinkUnlessItCanReachNoHonestContact(t *testing.T) {
	p := planOf(t, "start=grown", "link.planned=true", "network.blocked_pairs=0.6")
	bare, last := 0, 0
	for _, step := range slices.Concat(p.Setup, p.Script) {
		if step.Do != Start || !p.Honest(step.Peer) {
			continue
		}
		boot := p.Boot(step)
		hasPath := slices.ContainsFunc(boot.Contacts, func(c PeerID) bool { return p.Honest(c) && !p.Links.Blocked(step.Peer, c) })
		switch given := boot.Invitation; {
		case given.Bare == hasPath:
			t.Fatalf("peer %d is given %+v, and a path is %v", step.Peer, given, hasPath)
		case given.Bare && len(boot.Contacts) > 0:
			if bare++; given.Members != 0 || !p.Peers[step.Peer].Marooned {
				t.Fatalf("peer %d has no link, but is given %+v, and is %+v", step.Peer, given, p.Peers[step.Peer])
			}
		case !given.Bare && (!p.Honest(given.Inviter) || !slices.Contains(boot.Contacts, given.Inviter)):
			t.Fatalf("peer %d is invited by %d, and has the contacts %v", step.Peer, given.Inviter, boot.Contacts)
		case !given.Bare && step.At < p.From:
			last = given.Members
		}
	}
	// There are 100 Sybils, and 120 of the 400 honest peers are behind NATs.
	if bare < 10 || last < 375 || last > 385 {
		t.Errorf("%d starts have no link, and the last link of the warm-up speaks of %d members", bare, last)
	}
}

func TestASurgeOfVisitorsAsksAGatewayThatStaysUp(t *testing.T) {
	p := planOf(t, "event.7.at=4m", "event.7.do=surge", "event.7.lasts=1m", "event.7.lookups_per_second=20",
		"event.7.light_share=0.25", "event.7.gateway_share=0.5")
	light, visitors := 0.0, 0.0
	for _, step := range p.Script {
		switch peer := p.Peers[max(step.Peer, 0)]; {
		case step.Peer == Nobody:
		case step.Do == Stop && peer.Gateway && step.At >= p.Events[7].From:
			t.Errorf("the gateway is stopped at %v", step.At)
		case step.Do == Lookup && peer.Visitor && p.Peers[p.Asked(step.Peer)].Gateway:
			visitors++
		case step.Do == Lookup && peer.Light:
			light++
		}
	}
	near(t, "light clients' lookups", light, 300, 0.2)
	near(t, "visitors' lookups", visitors, 600, 0.2)
}
