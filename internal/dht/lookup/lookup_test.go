package lookup

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestAnHonestLookupIsTwoRoundTripsAndOneRequestToEachPeer(t *testing.T) {
	s := newScene()
	r := s.look()
	sent := s.us.Endpoint.Counters.Sent[wire.ForLookup].Packets
	if !r.settled || r.took != 2*rpctest.RoundTrip || r.heard(s.members) != len(s.members) || sent != routing.Paths+membership.HomeSize {
		t.Errorf("settled is %t after %v and %d requests, and %d were heard", r.settled, r.took, sent, r.heard(s.members))
	}
}

// lies are what listers may answer with, given a scene and the Sybils that stand in its home.
var lies = map[string]func(s *scene, sybils []*rpctest.Node) func(*rpc.Inquiry){
	"are silent":  func(*scene, []*rpctest.Node) func(*rpc.Inquiry) { return rpctest.Silent },
	"refuse":      func(*scene, []*rpctest.Node) func(*rpc.Inquiry) { return rpctest.Always(&wire.Refusal{}) },
	"name nobody": func(*scene, []*rpctest.Node) func(*rpc.Inquiry) { return rpctest.Always(listOf(nil)) },
	"name only Sybils": func(_ *scene, sybils []*rpctest.Node) func(*rpc.Inquiry) {
		return rpctest.Always(listOf(rpctest.Contacts(sybils)))
	},
	"agree on invented members": func(s *scene, _ []*rpctest.Node) func(*rpc.Inquiry) { return rpctest.Always(listOf(s.invent())) },
	"invent members in pairs, anew for each ring": func(s *scene, _ []*rpctest.Node) func(*rpc.Inquiry) {
		var invented []wire.Contact
		asked := 0
		return func(q *rpc.Inquiry) {
			if asked++; asked%2 == 1 {
				invented = s.invent()
			}
			q.Reply(listOf(invented))
		}
	},
	"each invent their own": func(s *scene, _ []*rpctest.Node) func(*rpc.Inquiry) {
		return func(q *rpc.Inquiry) { q.Reply(listOf(s.invent())) }
	},
	"each name other members who are gone": func(s *scene, _ []*rpctest.Node) func(*rpc.Inquiry) {
		return func(q *rpc.Inquiry) { q.Reply(listOf(rpctest.Contacts(s.Scatter(membership.HomeSize, home)))) }
	},
	"name honest members at wrong addresses": func(s *scene, _ []*rpctest.Node) func(*rpc.Inquiry) {
		contacts := rpctest.Contacts(s.members[len(s.members)/2:])
		for i := range contacts {
			contacts[i].Addr = s.spares[i].Addr
		}
		return rpctest.Always(listOf(contacts))
	},
}

func TestOneHonestListIsEnoughToHearFromHonestMembers(t *testing.T) {
	for name, lie := range lies {
		s := newScene()
		sybils := s.Scatter(Quorum, home)
		serve(sybils, rpctest.Always(&wire.Answer{Replica: true}))
		serve(slices.Concat(s.listers[1:], s.spares), lie(s, sybils))
		s.listers[0].Lag = patience / 2 // The liars are first.
		s.answerPolls()
		if r := s.look(); !r.settled || r.heard(s.members) < ownNames {
			t.Errorf("among listers who %s, settled is %t, and %d honest members were heard", name, r.settled, r.heard(s.members))
		}
	}
}

// The 14 honest samples leave a member out once in 290 times, whatever the liars do.
func TestAThirdOfTheListersCanAddLittleTimeAndFewRequests(t *testing.T) {
	const liars, scenes = routing.Paths / 3, 20
	unheard := 0
	for name, lie := range lies {
		for seed := range uint64(scenes) {
			s := sceneIn(rpctest.New(seed + 1))
			serve(s.listers[:liars], lie(s, s.Scatter(Quorum, home)))
			named := s.noteNames(s.listers[liars:])
			r := s.look()
			heard, extra := r.heard(s.members), len(r.Members())-len(s.members)
			missed := func(n *rpctest.Node) bool { return named[n.Contact] && r.heard([]*rpctest.Node{n}) == 0 }
			if slices.ContainsFunc(s.members, missed) || extra > liars*ownNames || r.took > patience+rpctest.RoundTrip {
				t.Errorf("with listers who %s, %d of %d honest members were heard and %d others asked, in %v",
					name, heard, len(named), extra, r.took)
			}
			unheard += len(s.members) - heard
		}
	}
	if all := len(lies) * scenes * membership.HomeSize; unheard > all/100 {
		t.Errorf("%d of %d honest members were not heard", unheard, all)
	}
}

// noteNames returns a set that gains each member whom one of listers names.
func (s *scene) noteNames(listers []*rpctest.Node) map[wire.Contact]bool {
	named := map[wire.Contact]bool{}
	for _, lister := range listers {
		usual := lister.Serve
		lister.Serve = func(q *rpc.Inquiry) {
			reply := q.Reply
			q.Reply = func(body wire.Body) {
				for _, c := range body.(*wire.Found).Contacts {
					named[c] = true
				}
				reply(body)
			}
			usual(q)
		}
	}
	return named
}

func TestNothingIsSentToAnInventedMemberOrAPrivateAddress(t *testing.T) {
	s := newScene()
	private := s.Scatter(1, home)[0]
	private.Move(netip.MustParseAddrPort("192.168.0.1:7500"))
	invented := s.invent()
	serve(s.listers[:2], rpctest.Always(listOf(invented)))
	serve(s.listers[2:4], rpctest.Always(listOf([]wire.Contact{private.Contact})))
	s.us.Sent = func(to netip.AddrPort) {
		if to == private.Addr || slices.ContainsFunc(invented, func(c wire.Contact) bool { return c.Addr == to }) {
			t.Errorf("a request went to %v", to)
		}
	}
	if r := s.look(); r.Steps()[0].Outcome != Lied {
		t.Errorf("a lister who invents members is shown as %v", r.Steps()[0].Outcome)
	}
	if !slices.Contains(s.caught, s.listers[0].Position) || slices.Contains(s.caught, s.listers[4].Position) {
		t.Errorf("those remembered as liars are %v", s.caught)
	}
}

func TestListsThatComeLateCannotKeepALookupOpen(t *testing.T) {
	s := newScene()
	s.members[0].Serve = rpctest.Silent
	for i, liar := range s.listers[:8] {
		liar.Serve, liar.Lag = rpctest.Always(listOf(rpctest.Contacts(s.Scatter(ownNames, home)))), time.Duration(1+i)*(patience-50*time.Millisecond)
	}
	if r := s.look(); !r.settled || r.took > 2*patience {
		t.Errorf("settled is %t after %v", r.settled, r.took)
	}
}

func TestAQuorumThatAnswersFirstDoesNotEndTheWaitForTheRest(t *testing.T) {
	s := newScene()
	s.members[0].Lag = patience*4/5 - rpctest.RoundTrip - time.Millisecond
	if r := s.look(); r.heard(s.members[:1]) != 1 {
		t.Errorf("the lookup ended after %v without the slowest member", r.took)
	}
}

func TestOneSubnetOrOneKeyCannotMakeAQuorum(t *testing.T) {
	for name, lists := range map[string]func(s *scene, i int) []wire.Contact{
		"subnet": func(s *scene, _ int) []wire.Contact {
			sybil := s.Scatter(1, home)[0]
			sybil.Move(netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(1+s.Rand.IntN(65535))))
			sybil.Serve = rpctest.Always(&wire.Answer{})
			return []wire.Contact{sybil.Contact}
		},
		"key": func(s *scene, i int) []wire.Contact {
			s.members[0].Alias(s.members[i].Addr)
			return []wire.Contact{{ID: s.members[0].ID, Addr: s.members[i].Addr}}
		},
	} {
		s := newScene()
		for i, liar := range s.listers {
			liar.Serve = rpctest.Always(listOf(lists(s, i)))
		}
		serve(s.spares, rpctest.Silent)
		if r := s.look(); len(r.Replicas()) > s.Rules.SubnetLimit || r.round == 0 {
			t.Errorf("one %s counts as %d replicas", name, len(r.Replicas()))
		}
	}
}

func TestACrowdIsBelievedOnOneListersProofAndNeverOnAClaim(t *testing.T) {
	announce := func(nodes []*rpctest.Node) (all []wire.Announcement) {
		for _, node := range nodes {
			all = append(all, membershiptest.Announce(node))
		}
		return all
	}
	for name, c := range map[string]struct {
		spoil   func(s *scene, proof []wire.Announcement) []wire.Announcement
		crowded bool
	}{
		"a proof":           {func(_ *scene, p []wire.Announcement) []wire.Announcement { return p }, true},
		"one too few":       {func(_ *scene, p []wire.Announcement) []wire.Announcement { return p[1:] }, false},
		"one member twice":  {func(_ *scene, p []wire.Announcement) []wire.Announcement { return append(p[1:], p[1]) }, false},
		"one from far away": {func(s *scene, p []wire.Announcement) []wire.Announcement { return append(p[1:], announce(s.beyond)[0]) }, false},
		"one forged":        {func(_ *scene, p []wire.Announcement) []wire.Announcement { p[6].Signature[0]++; return p }, false},
		"one without work": {func(s *scene, p []wire.Announcement) []wire.Announcement {
			outsider := rpctest.New(2).Add(p[0].Position)
			return append(p[1:], membershiptest.Announce(outsider))
		}, false},
		"one that lapsed long ago": {func(s *scene, p []wire.Announcement) []wire.Announcement {
			e := s.Add(p[0].Position).Env
			old, _ := membership.NewChain(e.Network, e.Keys, e.Self, p[0].Addrs, p[0].Epoch-12).At(time.Unix(1<<30, 0))
			return append(p[1:], old)
		}, false},
	} {
		s := newScene()
		s.listers[0].Serve = func(q *rpc.Inquiry) {
			sync, ok := q.Body.(*wire.Sync)
			if !ok {
				q.Reply(&wire.Found{Whole: true, Count: 1000})
				return
			}
			var crowd []*rpctest.Node
			for range routing.CrowdProof {
				crowd = append(crowd, s.Add(sync.Range.Pick(s.Rand)))
			}
			q.Reply(&wire.Synced{Announcements: c.spoil(s, announce(crowd))})
		}
		if r := s.look(); !r.settled || r.Crowded() != c.crowded || r.Attacked() != c.crowded {
			t.Errorf("shown %s, crowded is %t", name, r.Crowded())
		}
	}
}

func TestOneSurvivorIsEnoughOnceOthersHaveAnsweredAsUsual(t *testing.T) {
	s := newScene()
	serve(slices.Concat(s.members[1:], s.beyond), rpctest.Silent)
	r := s.look()
	if !r.settled || r.heard(s.members) != 1 || r.took >= readDeadline/2 || s.members[1].Asked <= minRounds {
		t.Errorf("settled is %t after %v, and the silent were asked %d times", r.settled, r.took, s.members[1].Asked)
	}
}

func TestSybilsCannotSettleALookupWhileEveryoneElseIsSlow(t *testing.T) {
	s := newScene()
	for _, nodes := range [][]*rpctest.Node{s.members[6:], s.beyond[6:], s.listers[4:], s.spares[12:]} {
		for _, honest := range nodes {
			honest.Lag = 3 * time.Second
		}
	}
	if r := s.look(); r.heard(s.members[6:]) == 0 {
		t.Errorf("it ended after %v with only the quarter who were quick", r.took)
	}
}

func TestALookupThatHearsNoMemberEndsUnsettledAndInTime(t *testing.T) {
	s := newScene()
	serve(slices.Concat(s.members, s.beyond), rpctest.Silent)
	if r := s.look(); r.settled || r.took != readDeadline {
		t.Errorf("settled is %t after %v", r.settled, r.took)
	}
	if s.Advance(rpc.ReplyWait); s.Len() > 0 {
		t.Errorf("%d timers are left", s.Len())
	}
}

func TestWhenAHomeHasDiedThoseBeyondItAreAsked(t *testing.T) {
	for name, lie := range lies {
		s := newScene()
		serve(s.members, rpctest.Silent)
		serve(slices.Concat(s.listers[:3], s.spares[:9]), lie(s, nil))
		if r := s.look(); !r.settled || r.heard(s.beyond) < Quorum {
			t.Errorf("with a fifth of listers who %s, settled is %t, and %d were heard", name, r.settled, r.heard(s.beyond))
		}
	}
}

// relayThrough has nodes relay to members, and answer all else as before.
func relayThrough(nodes, members []*rpctest.Node) {
	grid := membershiptest.NewGrid(members)
	for _, node := range nodes {
		m, _ := grid.Settle(node)
		relay, otherwise := &routing.Relay{Endpoint: node.Endpoint, Members: m, MayAsk: func(wire.Contact) bool { return true }}, node.Serve
		node.Serve = func(q *rpc.Inquiry) {
			if fetch, ok := q.Body.(*wire.Fetch); ok {
				relay.Serve(q, fetch)
			} else {
				otherwise(q)
			}
		}
	}
}

func TestAHolderThatIsBlockedFromUsAloneIsAskedThroughOthers(t *testing.T) {
	s := newScene()
	serve(slices.Concat(s.members[2:], s.beyond), rpctest.Silent)
	s.members[0].Admits = func(from netip.AddrPort) bool { return from != s.us.Addr }
	relayThrough(slices.Concat(s.listers, s.spares), s.members)
	if r := s.look(); r.fetched == 0 || r.heard(s.members[:1]) > 0 {
		t.Errorf("%d answers were fetched", r.fetched)
	}
}

func TestWhatIsFetchedFromAMemberThatIsCatchingUpSettlesNothing(t *testing.T) {
	for _, catchingUp := range []bool{false, true} {
		s := newScene()
		serve(slices.Concat(s.members, s.beyond), rpctest.Silent)
		s.members[0].Serve = rpctest.Always(&wire.Answer{Filling: catchingUp, Records: []record.Record{s.us.Sign(record.AddressOf(s.us.Key), 0)}})
		s.members[0].Admits = func(from netip.AddrPort) bool { return from != s.us.Addr }
		relayThrough(slices.Concat(s.listers, s.spares), s.members)
		over, settled := false, false
		s.finder().Start(new(rpc.Job), Plan{
			Point:    point,
			Question: func(*Peer, bool) wire.Request { return &wire.Get{Point: point} },
			Goal:     Read,
			Heard:    func(p *Peer, _ wire.Request, _ wire.Body) { p.Outcome = Held },
			Done:     func(ok bool) { over, settled = true, ok },
		})
		if s.Until(time.Minute, func() bool { return over }); settled == catchingUp {
			t.Errorf("catching up is %t, and settled is %t", catchingUp, settled)
		}
	}
}

func TestAQuorumFromAroundASilentHomeDoesNotSayThatItHasNothing(t *testing.T) {
	s := newScene()
	serve(s.members[6:], rpctest.Silent)
	s.members[0].Admits = func(from netip.AddrPort) bool { return from != s.us.Addr }
	s.beyond = nil
	for i := range keyspace.Distance(membership.HomeSize) {
		s.beyond = append(s.beyond, s.Add(point^keyspace.Point(home.Radius+home.Radius/64*(i+1))))
	}
	serve(s.beyond, rpctest.Always(&wire.Answer{Replica: true}))
	relayThrough(slices.Concat(s.listers, s.spares), s.members)
	if r := s.look(); !r.settled || r.fetched == 0 || r.took > 5*time.Second {
		t.Errorf("after %v settled is %t, and %d answers were fetched", r.took, r.settled, r.fetched)
	}
}

// Relays are drawn at random, so both may be liars, or blocked from the survivor too.
func TestTheSurvivorOfASilentHomeIsAskedThroughOtherRelaysIfTheFirstFail(t *testing.T) {
	s := newScene()
	serve(s.members[6:], rpctest.Silent)
	survivor := s.members[0]
	survivor.Admits = func(from netip.AddrPort) bool { return from != s.us.Addr }
	honest, dropped := survivor.Serve, 0
	survivor.Serve = func(q *rpc.Inquiry) {
		if dropped++; dropped > Relays {
			honest(q)
		}
	}
	relayThrough(slices.Concat(s.listers, s.spares), s.members)
	if r := s.look(); !r.settled || r.fetched == 0 || r.took > 5*time.Second {
		t.Errorf("after %v settled is %t, and %d answers were fetched", r.took, r.settled, r.fetched)
	}
}

// struckHome returns a scene in which the home is dead but for five Sybils, and one survivor whom we cannot reach.
// The members around it all answer, and one in so many says that it is a replica.
func struckHome(replicaIn int) *scene {
	s := newScene()
	serve(s.members[6:], rpctest.Silent)
	s.members[0].Admits = func(from netip.AddrPort) bool { return from != s.us.Addr }
	s.beyond = nil
	for i := range membership.HomeSize {
		n := s.Add(point ^ keyspace.Point(home.Radius+home.Radius/64*keyspace.Distance(i+1)))
		n.Serve, s.beyond = rpctest.Always(&wire.Answer{Replica: i%replicaIn == replicaIn-1}), append(s.beyond, n)
	}
	return s
}

// read is look for a reader that heeds who is a replica.
func (s *scene) read() result {
	return s.lookAdjusted(func(plan *Plan) {
		plan.Heard = func(p *Peer, _ wire.Request, reply wire.Body) {
			p.Outcome, p.Replica = Held, reply.(*wire.Answer).Replica
		}
	})
}

func TestTheSybilsOfAStruckHomeCannotSayThatItHasNothing(t *testing.T) {
	if r := struckHome(5).read(); r.settled && r.Whole() {
		t.Error("it has taken their word")
	}
	if r := struckHome(1).read(); !r.settled || r.Whole() {
		t.Errorf("when those around it claim to have taken over, settled is %t and whole %t", r.settled, r.Whole())
	}
	s := struckHome(1)
	s.members = slices.Concat(s.members[1:6], s.beyond[:19])
	if r := s.read(); !r.settled || !r.Whole() {
		t.Errorf("once the silent have lapsed from the lists, settled is %t and whole %t", r.settled, r.Whole())
	}
}

func TestTheSurvivorOfASilentHomeIsAskedThroughOthersThoughTheSybilsShowAVersion(t *testing.T) {
	s := struckHome(3)
	relayThrough(slices.Concat(s.listers, s.spares), s.members)
	if r := s.read(); !r.settled || r.fetched == 0 || r.took > 5*time.Second {
		t.Errorf("after %v settled is %t, and %d answers were fetched", r.took, r.settled, r.fetched)
	}
}

func TestARelayGoesOnlyToMembersAndOneSourceCannotUseItUp(t *testing.T) {
	s := newScene()
	relay, gone, there := s.listers[0], s.members[0], s.members[1]
	relayThrough([]*rpctest.Node{relay}, s.members)
	if s.us.Ask(relay, &wire.Fetch{From: s.beyond[0].Position}); s.beyond[0].Asked > 0 {
		t.Error("it went to a peer that it does not list")
	}
	gone.Serve = rpctest.Silent
	for range 2 * routing.MaxRelayed {
		s.us.Endpoint.Tell(wire.ForLookup, relay.Contact, &wire.Fetch{From: gone.Position})
	}
	_, served := s.spares[0].Ask(relay, &wire.Fetch{From: there.Position}).(*wire.Answer)
	if gone.Asked != routing.RelayedEach || !served {
		t.Errorf("one source had %d fetches made, and another was served: %t", gone.Asked, served)
	}
}

func TestAForgerCannotUseUpAReadersPlacesAtARelay(t *testing.T) {
	s := newScene()
	relay, forger, gone, there := s.listers[0], s.spares[0], s.members[0], s.members[1]
	relayThrough([]*rpctest.Node{relay}, s.members)
	gone.Serve = rpctest.Silent
	s.us.Ask(relay, &wire.Find{})
	for _, victim := range append(s.beyond[:routing.MaxRelayed/routing.RelayedEach], s.us) {
		forger.Addr = victim.Addr
		for range routing.RelayedEach {
			forger.Endpoint.Tell(wire.ForLookup, relay.Contact, &wire.Fetch{From: gone.Position})
		}
	}
	if _, served := s.us.Ask(relay, &wire.Fetch{From: there.Position}).(*wire.Answer); !served {
		t.Error("the reader is turned away")
	}
}

func TestANewcomerFindsItsZoneThoughAllButOneEntranceLeadNowhere(t *testing.T) {
	s := newScene()
	entrances := s.Scatter(routing.Paths, rpctest.Anywhere)
	serve(entrances, rpctest.Always(listOf(s.invent())))
	entrances[0].Serve, entrances[0].Lag = rpctest.Always(&wire.Found{Contacts: rpctest.Contacts(s.listers)}), patience/2
	var seeds []wire.Contact
	s.finder().Locate(rpctest.Contacts(entrances), func(found []wire.Contact, _ float64) { seeds = found })
	if s.Advance(time.Minute); !slices.Contains(seeds, s.listers[0].Contact) {
		t.Errorf("none of the %d seeds is from the honest entrance", len(seeds))
	}
}

func TestInADenseHomeAFewHonestListsAreAskedInFull(t *testing.T) {
	s := newScene()
	sybils := s.Scatter(5*len(s.members), home)
	serve(sybils, rpctest.Always(&wire.Answer{Replica: true}))
	serve(s.listers, rpctest.Silent)
	// No two lists share a name, and each has its honest members last.
	for i, lister := range s.listers[:6] {
		list := listOf(rpctest.Contacts(slices.Concat(sybils[20*i:][:20], s.members[4*i:][:4])))
		list.Count = routing.CrowdCount
		lister.Serve = rpctest.Always(list)
	}
	if r := s.look(); r.heard(s.members) != len(s.members) {
		t.Errorf("%d honest members were heard", r.heard(s.members))
	}
}

func TestSybilsFromBeyondTheHomeMakeNoQuorumThoughEveryListNamesThem(t *testing.T) {
	s := newScene()
	far := slices.DeleteFunc(s.Scatter(4*Quorum, rpctest.Anywhere), func(n *rpctest.Node) bool {
		return point.To(n.Position) <= keyspace.Radius(2*membership.HomeSize, size)
	})
	serve(far, rpctest.Always(&wire.Answer{Replica: true}))
	serve(s.listers, rpctest.Always(listOf(rpctest.Contacts(far[:membership.HomeSize]))))
	if r := s.look(); r.heard(s.members) < Quorum {
		t.Errorf("settled is %t, and %d honest members were heard", r.settled, r.heard(s.members))
	}
}

func TestOneHonestEntranceIsEnoughToLearnTheNetworksSize(t *testing.T) {
	for _, lie := range []uint32{1, 1 << 30} {
		s := newScene()
		us := s.Add(point)
		list := listOf(rpctest.Contacts(s.Scatter(5, home)))
		list.Size = lie
		serve(s.listers[1:], rpctest.Always(list))
		var told float64
		Finder{Env: us.Env, Endpoint: us.Endpoint, Directory: s}.Locate(rpctest.Contacts(s.listers[:8]), func(_ []wire.Contact, size float64) { told = size })
		if s.Advance(10 * time.Second); told != size {
			t.Errorf("among seven who say %d, the size is taken to be %v", lie, told)
		}
	}
}

// busyFor refuses so many requests as busy, and answers the rest.
func busyFor(requests int) func(*rpc.Inquiry) {
	return func(q *rpc.Inquiry) {
		if requests--; requests >= 0 {
			q.Refuse(wire.Busy)
		} else {
			q.Reply(&wire.Answer{Replica: true})
		}
	}
}

func TestAHomeThatIsBusyIsAskedLongerThanOneThatIsSilent(t *testing.T) {
	s := newScene()
	serve(s.beyond, rpctest.Silent)
	for _, honest := range s.members[6:] {
		honest.Serve = busyFor(1 + minRounds)
	}
	if r := s.look(); !r.settled || r.heard(s.members) != len(s.members) {
		t.Errorf("settled is %t after %v, and %d were heard", r.settled, r.took, r.heard(s.members))
	}
}

func TestSybilsWhoSayThatTheyAreBusyCannotHideAThinHome(t *testing.T) {
	s := newScene()
	serve(s.beyond, rpctest.Silent)
	serve(s.members[:Quorum], rpctest.Always(&wire.Refusal{Reason: wire.Busy}))
	if r := s.look(); !r.settled || r.took >= readDeadline/2 {
		t.Errorf("settled is %t after %v", r.settled, r.took)
	}
}

func TestFetchesForOthersCannotKeepARelaysOwnLookupFromBeginning(t *testing.T) {
	s := newScene()
	slow := s.spares[0]
	slow.Serve, slow.Lag = rpctest.Always(&wire.Answer{}), patience-2*rpctest.RoundTrip
	relayThrough([]*rpctest.Node{s.us}, []*rpctest.Node{slow})
	var flood func()
	flood = func() {
		for _, stranger := range s.spares[1:][:routing.MaxRelayed/routing.RelayedEach] {
			stranger.Endpoint.Tell(wire.ForLookup, s.us.Contact, &wire.Fetch{From: slow.Position, Get: wire.Get{Have: make([]record.Version, wire.MaxLimit)}})
		}
		s.After(10*time.Millisecond, flood)
	}
	flood()
	s.Advance(time.Second)
	begun := false
	s.us.Endpoint.Admit(&rpc.Job{Purpose: wire.ForLookup}, func() { begun = true })
	if took := s.Until(10*time.Second, func() bool { return begun }); took > 2*patience {
		t.Errorf("its own lookup waited %v to begin", took)
	}
}

func TestIDsAddedToAHomeDoNotMakeUpForItsSlowMembers(t *testing.T) {
	for _, ids := range []int{20, 64} {
		s := newScene()
		sybils := s.Scatter(ids, home)
		serve(sybils, rpctest.Always(&wire.Answer{Replica: true}))
		for _, honest := range slices.Concat(s.members, s.beyond, s.listers[6:], s.spares) {
			honest.Lag = 3 * time.Second
		}
		for i := range rpc.Samples {
			s.us.Endpoint.Gauge.End(s.us.Endpoint.Gauge.Begin(), [...]time.Duration{0, 3 * time.Second, 3 * time.Second}[i%3])
		}
		for i, liar := range s.listers[:6] {
			first := min(i/2*membership.HomeSize, max(ids-membership.HomeSize, 0))
			liar.Serve = rpctest.Always(listOf(rpctest.Contacts(sybils[first:min(first+membership.HomeSize, ids)])))
		}
		if r := s.look(); r.settled && r.heard(s.members) == 0 {
			t.Errorf("it settled after %v on the word of %d IDs", r.took, ids)
		}
	}
}

func TestASurveyHearsEachMemberOfAHomeOnceThoughMostListersLie(t *testing.T) {
	s := newScene()
	serve(s.members[:4], rpctest.Silent)
	serve(s.listers[2:], rpctest.Always(listOf(rpctest.Contacts(slices.Concat(s.members[4:10], s.spares[:18])))))
	var seenAt []netip.AddrPort
	Finder{Env: s.us.Env, Endpoint: s.us.Endpoint, Directory: s}.Survey(point, func(addrs []netip.AddrPort) { seenAt = addrs })
	s.Advance(time.Second)
	if heard := slices.DeleteFunc(slices.Clone(seenAt), func(a netip.AddrPort) bool { return a != s.us.Addr }); len(seenAt) != 24 || len(heard) != 20 {
		t.Errorf("the survey gave %v", seenAt)
	}
}

// A young directory has compared its list only a few times. It has the home, and nobody of the rings yet.
type young struct{ *scene }

func (y young) Route(p keyspace.Point) routing.Route {
	route := y.scene.Route(p)
	route.Own = 3
	return route
}

func (y young) List(find *wire.Find, _ rpc.Families, _ int) *wire.Found {
	return listOf(rpctest.Contacts([routing.Rings + 1][]*rpctest.Node{y.members}[find.Ring]))
}

func TestAYoungListIsNotTakenAloneForTheRings(t *testing.T) {
	s := newScene()
	serve(s.members[1:], rpctest.Silent)
	over := false
	Finder{Env: s.us.Env, Endpoint: s.us.Endpoint, Directory: young{s}}.Start(new(rpc.Job), Plan{
		Point:    point,
		Question: func(*Peer, bool) wire.Request { return &wire.Get{Point: point, Page: wire.Page{Limit: 1}} },
		Heard:    func(p *Peer, _ wire.Request, _ wire.Body) { p.Outcome, p.Replica = Routed, true },
		Done:     func(bool) { over = true },
	})
	s.Until(time.Minute, func() bool { return over })
	if slices.ContainsFunc(s.beyond, func(n *rpctest.Node) bool { return n.Asked == 0 }) {
		t.Error("members of the first ring were passed over, though every lister would have named them")
	}
}

func TestCopiesFromFarBeyondAHomeSettleNothingWhileItIsOverloaded(t *testing.T) {
	for name, overload := range map[string]func(*scene){
		"more members say that they are busy than Sybils explain": func(s *scene) {
			serve(s.members[:Quorum], rpctest.Always(&wire.Refusal{Reason: wire.Busy}))
		},
		"our neighbours have warned us": func(s *scene) {
			for _, n := range s.spares {
				s.us.Endpoint.Warnings.Add(s.Now(), n.Position, 1000)
			}
		},
	} {
		s := newScene()
		serve(s.members, rpctest.Silent)
		for _, n := range s.beyond {
			if point.To(n.Position) <= home.Radius.Times(maxReach) {
				n.Serve = rpctest.Silent
			}
		}
		if r := s.look(); !r.settled {
			t.Fatal("a dead home has kept those beyond it from being believed")
		}
		if overload(s); s.look().settled {
			t.Errorf("it settled although %s", name)
		}
	}
}

// lookPastBusy makes a lookup in a home of which so many are busy. All others near it are silent.
func lookPastBusy(busy int) result {
	s := newScene()
	serve(s.members, rpctest.Silent)
	for _, n := range s.beyond {
		if point.To(n.Position) <= home.Radius.Times(maxReach) {
			n.Serve = rpctest.Silent
		}
	}
	serve(s.members[:busy], rpctest.Always(&wire.Refusal{Reason: wire.Busy}))
	return s.look()
}

// Overload is to cost time, and never a right answer. These members are there, and may have a newer version than any far copy.
func TestCopiesFromFarBeyondAHomeSettleNothingWhileHalfOfItIsBusy(t *testing.T) {
	if r := lookPastBusy(membership.HomeSize / 2); r.settled {
		t.Errorf("it settled after %v", r.took)
	}
}

// Two histories look alike here. Either the six are honest, their home is overloaded, and they have an update that the far
// copies lack. Or the home has died, the six are Sybils, and a far copy is the last one. The first forbids an answer and
// the second calls for one. A time-out is the safer, and it ends when the dead lapse.
func TestCopiesFromFarBeyondAHomeSettleNothingWhileAQuarterOfItIsBusy(t *testing.T) {
	for _, busy := range []int{membership.HomeSize / 4, membership.HomeSize/5 + 1} {
		if r := lookPastBusy(busy); r.settled {
			t.Errorf("with %d busy it settled after %v", busy, r.took)
		}
	}
}

// The same two histories apply to fewer. Once the rest of the home is gone the choice goes the other way, or the Sybils
// that are in nearly every home could hide any far survivor. The busy get all of the lookup's time.
func TestTheSybilsUsualShareOfADeadHomeDoesNotHideAFarSurvivorBySayingBusy(t *testing.T) {
	for _, busy := range []int{1, membership.HomeSize / 5} {
		s := deadHome()
		serve(s.members[:busy], rpctest.Always(&wire.Refusal{Reason: wire.Busy}))
		s.gone = rpctest.Contacts(s.members[busy:])
		if r := s.look(); !r.settled || r.took < readDeadline || r.Whole() {
			t.Errorf("beside %d, after %v settled is %t, and unsure is %t", busy, r.took, r.settled, !r.Whole())
		}
	}
}

// A record's signers stand near its key, unless the home was dead before it was saved.
func TestTheSybilsOfADeadHomeDoNotHideItsLastSignerBySayingBusy(t *testing.T) {
	for _, busy := range []int{1, membership.HomeSize / 5, Quorum - 1} {
		s := deadHome()
		serve(s.members[:busy], rpctest.Always(&wire.Refusal{Reason: wire.Busy}))
		s.members[busy].Serve = rpctest.Always(&wire.Answer{Replica: true})
		if r := s.look(); !r.settled || r.took > 5*time.Second || r.Whole() {
			t.Errorf("beside %d, settled is %t and whole %t after %v", busy, r.settled, r.Whole(), r.took)
		}
	}
}

// Polls have shown that most members everywhere are dead, which explains the silence of the rest of the home.
func TestAfterADisasterTheBusySybilsOfADeadHomeDoNotHideAFarSurvivor(t *testing.T) {
	s := deadHome()
	serve(slices.Concat(s.listers[5:], s.spares[15:]), rpctest.Silent)
	s.leaveAQuarterAlive()
	serve(s.members[:membership.HomeSize/4], rpctest.Always(&wire.Refusal{Reason: wire.Busy}))
	if r := s.look(); !r.settled {
		t.Errorf("it was not settled after %v", r.took)
	}
}

func TestNoMoreListersAreAskedWhileTheHomeIsCatchingUp(t *testing.T) {
	s := newScene()
	serve(s.members, rpctest.Always(&wire.Answer{}))
	over := false
	s.finder().Start(new(rpc.Job), Plan{
		Point:    point,
		Question: func(*Peer, bool) wire.Request { return &wire.Get{Point: point} },
		Heard:    func(p *Peer, _ wire.Request, _ wire.Body) { p.Outcome = Routed },
		Done:     func(bool) { over = true },
	})
	s.Until(time.Minute, func() bool { return over })
	if slices.ContainsFunc(s.spares, func(n *rpctest.Node) bool { return n.Asked > 0 }) {
		t.Errorf("every member has answered, and %d requests were sent", s.us.Endpoint.Counters.Sent[wire.ForLookup].Packets)
	}
}
