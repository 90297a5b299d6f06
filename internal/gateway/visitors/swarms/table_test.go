package swarms

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"
)

func host(n int) netip.Addr {
	return netip.AddrFrom4([4]byte{11, byte(n >> 16), byte(n >> 8), byte(n)})
}

func at(n int) netip.AddrPort { return netip.AddrPortFrom(host(n), 6881) }

func hashOf(n int) Hash { return Hash{byte(n >> 16), byte(n >> 8), byte(n)} }

func announce(t *testing.T, table *Table, a Announce) (peers []netip.AddrPort, answer Answer) {
	t.Helper()
	if err := table.Announce(&a, &answer); err != nil {
		t.Fatal(err)
	}
	for version, compact := range answer.Peers {
		for peer := range slices.Chunk(compact, PeerSizes[version]) {
			peers = append(peers, addressOf(peer))
		}
	}
	return peers, answer
}

func sweepFor(table *Table, d time.Duration) {
	for range d / Round {
		table.Sweep(0)
	}
}

func TestAnswersAgreeWithAPlainModel(t *testing.T) {
	type heard struct {
		isSeed bool
		round  int
	}
	table, random := New(DefaultRoom), rand.New(rand.NewPCG(1, 2))
	model := [4]map[netip.AddrPort]heard{{}, {}, {}, {}}
	for round := range 3000 {
		n, torrent := random.IntN(90), random.IntN(len(model))
		a := Announce{Hash: hashOf(torrent), From: at(n), IsSeed: random.IntN(2) == 0, Event: Event(random.IntN(4))}
		if n%3 == 0 {
			a.From = netip.MustParseAddrPort(fmt.Sprintf("[2a00:%x::1]:6881", n))
		}
		a.Want = [2]int{random.IntN(30), random.IntN(30)}
		swarm := model[torrent]
		if a.Event == Stopped {
			delete(swarm, a.From)
		} else if a.Event != Asking {
			swarm[a.From] = heard{a.IsSeed, round}
		}
		peers, answer := announce(t, table, a)

		var others, got [2]int
		var want Counts
		for peer, h := range swarm {
			if h.isSeed {
				want.Seeds++
			} else {
				want.Downloaders++
			}
			if peer != a.From {
				others[VersionOf(peer.Addr())]++
			}
		}
		for i, peer := range peers {
			if _, isThere := swarm[peer]; !isThere || peer == a.From || slices.Index(peers, peer) != i {
				t.Fatalf("round %d: %v was given %v", round, a.From, peers)
			}
			got[VersionOf(peer.Addr())]++
		}
		want.Completed = answer.Completed
		if answer.Counts != want || got != [2]int{min(others[0], a.Want[0]), min(others[1], a.Want[1])} {
			t.Fatalf("round %d: %+v got %v peers of %v, and %+v for %+v", round, a, got, others, answer.Counts, want)
		}
		table.Sweep(0)
		for _, swarm := range model {
			maps.DeleteFunc(swarm, func(_ netip.AddrPort, h heard) bool { return round+1-h.round > int(Lifetime/Round) })
		}
	}
	sweepFor(table, Lifetime+Round)
	if free := table.room.free.Load(); free != DefaultRoom {
		t.Errorf("%d bytes are still counted after all have gone", DefaultRoom-free)
	}
}

func TestASeedGetsTheDownloadersOfALargeSwarmAndEveryoneGetsTurns(t *testing.T) {
	table, given := New(DefaultRoom), map[netip.AddrPort]bool{}
	for n := range 500 {
		announce(t, table, Announce{From: at(n), IsSeed: n >= 10})
	}
	for range 1000 {
		peers, _ := announce(t, table, Announce{From: at(499), IsSeed: true, Want: [2]int{50}})
		for n := range 10 {
			if !slices.Contains(peers, at(n)) {
				t.Fatalf("a seed was not given %v", at(n))
			}
		}
		for _, peer := range peers {
			given[peer] = true
		}
	}
	if len(given) != 499 {
		t.Errorf("%d of 499 were ever given out", len(given))
	}
}

func TestOneHostCannotFillASwarm(t *testing.T) {
	for _, form := range []string{"11.9.9.9:%[1]d", "[2a00::%[1]x]:%[1]d"} {
		table := New(DefaultRoom)
		for n := range 20 {
			announce(t, table, Announce{From: at(n)})
		}
		var last netip.AddrPort
		for port := 1000; port < 2000; port++ {
			last = netip.MustParseAddrPort(fmt.Sprintf(form, port))
			announce(t, table, Announce{From: last})
		}
		peers, _ := announce(t, table, Announce{From: at(99), Want: [2]int{100, 100}})
		if len(peers) != 20+maxPorts || !slices.Contains(peers, last) {
			t.Errorf("got %d peers: %v", len(peers), peers)
		}
	}
}

func TestAHugeSwarmStillTakesNewcomers(t *testing.T) {
	table := New(DefaultRoom)
	var entries []byte
	l, v := list{&entries, PeerSizes[0]}, visitor{}
	visitors := make([]visitor, maxListed)
	for n := range visitors {
		visitors[n] = visitorAt(at(n), table.order, 0)
	}
	rank := func(v visitor) uint64 { return v.order.rank(v.bytes()) }
	slices.SortFunc(visitors, func(a, b visitor) int { return cmp.Compare(rank(a), rank(b)) })
	for _, v = range visitors {
		l.insert(l.len(), &v)
	}
	announce(t, table, Announce{From: at(0)})
	sh, s := table.lock(&Hash{})
	s.public[0][downloader] = entries
	sh.Unlock()
	_, answer := announce(t, table, Announce{From: at(maxListed)})
	if v = visitorAt(at(maxListed), table.order, 0); answer.Downloaders != maxListed || !s.public.has(&v) {
		t.Errorf("got %+v", answer.Counts)
	}
}

func TestGreedyAddressesLeaveRoomForANewcomer(t *testing.T) {
	const bytes = 4 << 20
	table, torrents := New(bytes), 0
	for greedy := range 30 {
		for err := error(nil); !errors.Is(err, ErrFull); torrents++ {
			from := netip.MustParseAddrPort(fmt.Sprintf("[2a00:%x:1:%x::1]:6881", greedy, torrents%65536))
			err = table.Announce(&Announce{Hash: hashOf(torrents), From: from}, new(Answer))
		}
	}
	if torrents*swarmCost > bytes || torrents*swarmCost < bytes/2 {
		t.Errorf("%d torrents were taken", torrents)
	}
	for n := range 100 {
		announce(t, table, Announce{Hash: hashOf(torrents + n), From: at(1)})
	}
	if due := table.Sweep(100); slices.ContainsFunc(due, func(h Hash) bool { return string(h[:]) < hashText(torrents) }) {
		t.Error("the greedy had their turns before the newcomer")
	}
}

func hashText(n int) string {
	hash := hashOf(n)
	return string(hash[:])
}

func TestALocalVisitorIsShownOnlyToLocalOnes(t *testing.T) {
	table, home := New(DefaultRoom), netip.MustParseAddrPort("192.168.1.5:6881")
	announce(t, table, Announce{From: home, IsLocal: true, IsSeed: true})
	if peers, answer := announce(t, table, Announce{From: at(1), Want: [2]int{50}}); len(peers)+answer.Seeds > 0 {
		t.Errorf("a stranger got %v, %+v", peers, answer)
	}
	neighbour := Announce{From: netip.MustParseAddrPort("192.168.1.6:6881"), IsLocal: true, Want: [2]int{50}}
	if peers, _ := announce(t, table, neighbour); !slices.Equal(peers, []netip.AddrPort{at(1), home}) {
		t.Errorf("a neighbour got %v", peers)
	}
	if sample := table.BeginSync(Hash{}); sample.HasSeed || !slices.Equal(sample.Peers, []netip.AddrPort{at(1)}) {
		t.Errorf("the sample is %+v", sample)
	}
}

func TestASwarmIsSyncedWhenItChangesAndBeforeItsSampleRunsOut(t *testing.T) {
	table := New(DefaultRoom)
	for _, step := range []struct {
		name   string
		do     Announce
		within time.Duration
		peers  int
	}{
		{"begun", Announce{From: at(1), IsSeed: true}, Round, 1},
		{"renewed", Announce{From: at(1), IsSeed: true}, Refresh, 1},
		{"joined", Announce{From: at(2)}, eagerRounds * Round, 2},
		{"left", Announce{From: at(2), Event: Stopped}, eagerRounds * Round, 1},
		{"emptied", Announce{From: at(1), Event: Stopped}, eagerRounds * Round, 0},
	} {
		announce(t, table, step.do)
		waited := untilDue(table)
		if sample := table.BeginSync(Hash{}); waited != step.within || len(sample.Peers) != step.peers {
			t.Errorf("%s: synced %+v after %v", step.name, sample, waited)
		}
	}
	if waited := untilDue(table); waited < time.Hour {
		t.Errorf("an empty swarm was synced again after %v", waited)
	}
}

func TestMembersAreGivenOutOnceEachAndOnlyForTheirTime(t *testing.T) {
	table, asker := New(DefaultRoom), Announce{From: at(0), Want: [2]int{50}}
	for n := range 200 {
		announce(t, table, Announce{From: at(n)})
	}
	left := map[netip.AddrPort]time.Duration{at(1000): time.Minute, at(1): time.Minute}
	table.SetMembers(Hash{}, Members{Seeds: []netip.AddrPort{at(1000), at(1000), at(1)}, Left: left})
	if peers, answer := announce(t, table, asker); !slices.Contains(peers, at(1000)) || answer.Seeds != 1 {
		t.Errorf("got %v, %+v", peers, answer.Counts)
	}
	sweepFor(table, time.Minute)
	if peers, _ := announce(t, table, asker); slices.Contains(peers, at(1000)) {
		t.Error("a member was given out after its record had expired")
	}
}

// untilDue sweeps until the table's one swarm is due.
func untilDue(table *Table) (waited time.Duration) {
	for waited = Round; len(table.Sweep(1)) == 0 && waited < time.Hour; waited += Round {
	}
	return waited
}

func TestABriefRecordTakesNoOtherMemberWithItAndIsLookedUpAgainInTime(t *testing.T) {
	table, asker := New(DefaultRoom), Announce{From: at(0), IsSeed: true, Want: [2]int{50}}
	announce(t, table, asker)
	table.BeginSync(Hash{})
	left := map[netip.AddrPort]time.Duration{at(1): time.Minute, at(2): 24 * time.Hour}
	table.SetMembers(Hash{}, Members{Downloaders: []netip.AddrPort{at(1), at(2)}, Left: left})
	waited := untilDue(table)
	if peers, _ := announce(t, table, asker); len(peers) != 2 || waited < time.Minute/2 {
		t.Fatalf("the swarm is due after %v, when it has %v", waited, peers)
	}
	sweepFor(table, Refresh)
	if peers, _ := announce(t, table, asker); !slices.Equal(peers, []netip.AddrPort{at(2)}) {
		t.Fatalf("got %v", peers)
	}
}

func TestALargeSwarmIsSyncedSoonOnlyIfItsSampleOrItsVisitorsNeedThat(t *testing.T) {
	table := New(DefaultRoom)
	table.order = order{0x9e3779b97f4a7c15, 0xbf58476d1ce4e5b9} // No two of these visitors then share a print.
	announce(t, table, Announce{From: at(0)})
	sample := table.BeginSync(Hash{})
	isDueAfter := func(what string, want time.Duration, announces ...Announce) {
		t.Helper()
		for _, a := range announces {
			announce(t, table, a)
		}
		if waited := untilDue(table); waited != want {
			t.Errorf("after %s it is due in %v", what, waited)
		}
		sample = table.BeginSync(Hash{})
	}
	var rush []Announce
	for n := range 200 {
		rush = append(rush, Announce{From: at(n)})
	}
	isDueAfter("a rush", eagerRounds*Round, rush...)
	isDueAfter("an announce that got no seed", eagerRounds*Round, rush[0])
	isDueAfter("the first seed", eagerRounds*Round, Announce{From: at(200), IsSeed: true})
	isDueAfter("a published visitor's stop", eagerRounds*Round, Announce{From: sample.Peers[0], Event: Stopped})
	other := rush[slices.IndexFunc(rush[100:], func(a Announce) bool { return !slices.Contains(sample.Peers, a.From) })+100]
	other.Event = Stopped
	isDueAfter("other changes", Refresh, other, Announce{From: at(201)}, Announce{From: at(202), IsSeed: true})
}

func TestAStopEndsASampleFromBeforeTheTrackersStart(t *testing.T) {
	table, stop := New(DefaultRoom), Announce{From: at(1), Event: Stopped}
	announce(t, table, stop)
	if waited, sample := untilDue(table), table.BeginSync(Hash{}); waited != Round || len(sample.Peers) > 0 {
		t.Errorf("synced %+v after %v", sample, waited)
	}
	sweepFor(table, Interval+Round)
	announce(t, table, stop)
	if _, known := table.Scrape(Hash{}, false); known {
		t.Error("a stop begins a swarm when no such sample can be left")
	}
}

func TestANewSwarmWithoutMembersIsLookedUpOnceMoreSoon(t *testing.T) {
	table := New(DefaultRoom)
	announce(t, table, Announce{From: at(0), IsSeed: true})
	for _, want := range []time.Duration{eagerRounds * Round, Refresh} {
		table.BeginSync(Hash{})
		table.SetMembers(Hash{}, Members{IsSettled: true})
		if waited := untilDue(table); waited != want {
			t.Errorf("it is due after %v, want %v", waited, want)
		}
	}
}
