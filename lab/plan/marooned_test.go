package plan

import "testing"

func TestOnlyAPeerThatReachesNoHonestContactIsMarooned(t *testing.T) {
	p := planOf(t, "network.blocked_pairs=0.2")
	const peer = 0
	find := func(honest, blocked bool) PeerID {
		for id := PeerID(1); ; id++ {
			cut := p.Links.Blocked(peer, id) || p.Links.Blocked(id, peer)
			if p.Honest(id) == honest && cut == blocked {
				return id
			}
		}
	}
	honest, blockedHonest, liar, blockedLiar := find(true, false), find(true, true), find(false, false), find(false, true)
	for _, c := range []struct {
		name     string
		contacts []PeerID
		want     bool
	}{
		{"the first peer", nil, false},
		{"one honest contact", []PeerID{liar, blockedHonest, honest}, false},
		{"nobody within reach", []PeerID{blockedHonest, blockedLiar}, false},
		{"only a liar", []PeerID{liar}, true},
		{"only a liar within reach", []PeerID{blockedHonest, liar}, true},
	} {
		p.boots = []Boot{{Contacts: c.contacts}}
		if got := p.Marooned(Step{Do: Start, Peer: peer}); got != c.want {
			t.Errorf("%s: marooned is %v, want %v", c.name, got, c.want)
		}
	}
}

func TestMembersAreTheSybilsAndThoseWithoutANAT(t *testing.T) {
	p := planOf(t, "start=grown")
	// There are 100 Sybils, and 120 of the 400 honest peers are behind NATs.
	if got := p.MembersBefore(0); got != 380 {
		t.Errorf("%d members after the setup, want 380", got)
	}
	if got := p.MembersBefore(p.Setup[0].At); got != 0 {
		t.Errorf("%d members before the first start", got)
	}
}
