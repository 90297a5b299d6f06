package plan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/scenario"
)

const everything = `
warmup = "2m"
duration = "10m"
network = {nodes = 500, unreachable = 0.3, rebind_per_hour = 1, clock_skew = "2s"}
churn = {per_hour = 3, same_disk = 0.2, old_disk = 0.2, empty_disk = 0.2}
records = {per_node = 4, address_share = 0.1, ttl = "5m", popular_providers = 50, owner_zipf = 1}
load = {lookups_per_second = 50, zipf = 1, absent = 0.1, publishes_per_second = 2, updates_per_second = 2, withdrawals_per_second = 1, newcomer_share = 0.002}
attack = [
  {kind = "sybil", share = 0.2, addresses = 3},
  {kind = "eclipse", ids = 100, keys = 2, when = "after-publish", lookups_per_second = 2},
  {kind = "spam", owners = 30},
]
event = [
  {at = "10s", do = "partition", share = 0.3, lasts = "1m"},
  {at = "20s", do = "pause", share = 0.2, lasts = "1m"},
  {at = "30s", do = "kill", share = 0.2, lasts = "10s", disk = "old"},
  {at = "40s", do = "power-loss", share = 1, lasts = "1s", disk = "empty"},
  {at = "50s", do = "join-wave", share = 0.5, lasts = "2m"},
  {at = "60s", do = "flash-crowd", share = 0.5, lasts = "20s"},
  {at = "9m", do = "kill-holders", keys = 3},
]`

func planOf(t *testing.T, set ...string) *Plan {
	t.Helper()
	s, err := scenario.Parse(scenario.Source{Text: everything, Set: set})
	if err != nil {
		t.Fatal(err)
	}
	return New(s)
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > tolerance*want {
		t.Errorf("%s is %.4g, want about %.4g", what, got, want)
	}
}

func TestSeedDecidesPlan(t *testing.T) {
	p := planOf(t)
	if !reflect.DeepEqual(p, planOf(t)) {
		t.Error("one seed gave two plans")
	}
	if slices.Equal(p.Script, planOf(t, "seed=2").Script) {
		t.Error("two seeds gave one script")
	}
	if grown := planOf(t, "start=grown"); !slices.Equal(p.Script, grown.Script) || !slices.Equal(p.Peers, grown.Peers) {
		t.Error("how the network starts changed more than its setup")
	}
}

func TestEveryStepCanBeDone(t *testing.T) {
	const down, up, paused = 0, 1, 2
	p := planOf(t, "start=grown")
	state, backups := make([]int, len(p.Peers)), map[PeerID]time.Duration{}
	last := -p.Scenario.Setup
	for _, step := range slices.Concat(p.Setup, p.Script) {
		if step.At < last {
			t.Fatalf("%+v is out of order", step)
		}
		last = step.At
		need, then := up, up
		switch step.Do {
		case Begin, End:
			continue
		case Start:
			need = down
			boot := p.Boot(step)
			if boot.Disk == history.OldDisk && backups[step.Peer] != boot.DiskAsOf {
				t.Errorf("%+v has no backup", step)
			}
			if step.At > 0 && len(boot.Contacts) != BootstrapContacts {
				t.Errorf("%+v has contacts %v", step, boot.Contacts)
			}
		case Stop, CutPower:
			then = down
		case Pause:
			then = paused
		case Resume:
			need = paused
		case Backup:
			backups[step.Peer], need, then = step.At, max(up, state[step.Peer]), state[step.Peer]
		}
		if state[step.Peer] != need || step.Do != Start && !p.Peers[step.Peer].Honest() {
			t.Fatalf("%+v finds its peer in state %d", step, state[step.Peer])
		}
		state[step.Peer] = then
	}
}

func TestScriptHasTheRatesAskedFor(t *testing.T) {
	p := planOf(t, "event=[]", "load.newcomer_share=0")
	count, absent := map[Verb]float64{}, 0.0
	for _, step := range p.Script {
		if count[step.Do]++; step.Do == Lookup && step.Want == 0 {
			absent++
		}
	}
	near(t, "first records", float64(len(p.Setup)), 2003, 0)
	near(t, "lookups", count[Lookup], 52*600, 0.03)
	near(t, "absent lookups", absent, 5*600, 0.1)
	near(t, "publishes", count[Publish], 4*600, 0.1)
	near(t, "withdrawals", count[Withdraw], 600, 0.15)
	near(t, "departures", count[Stop], 3*400/5, 0.2)
	near(t, "rebinds", count[Rebind], 400/5, 0.35)
}

func TestBlockedPairs(t *testing.T) {
	b := NewBlocks(history.Links{Seed: 1, BlockedPairs: 0.05, OneWay: 0.5, BlockedSkew: 0.8})
	var pairs, blocked, oneWay, worst float64
	for x := range PeerID(1000) {
		for y := range x {
			if pairs++; !b.Blocked(x, y) && !b.Blocked(y, x) {
				continue
			}
			if blocked++; b.Blocked(x, y) != b.Blocked(y, x) {
				oneWay++
			}
			if x%worstEvery == 0 || y%worstEvery == 0 {
				worst++
			}
		}
	}
	near(t, "blocked share", blocked/pairs, 0.05, 0.03)
	near(t, "one-way share", oneWay/blocked, 0.5, 0.03)
	near(t, "share on the worst peers", worst/blocked, 0.8, 0.03)
}

func TestRoundTrips(t *testing.T) {
	const peers = 2000
	for _, slowPeers := range []float64{0, 0.5, 1} {
		links := planOf(t, fmt.Sprint("network.slow_peers=", slowPeers)).Links
		var trips []float64
		var ofPairs, ofPeers float64 // The variances of the logarithm: of round trips, and of each peer's mean.
		for x := range PeerID(peers) {
			mean := 0.0
			for y := range PeerID(peers) {
				trip := (links.Delay(x, y) + links.Delay(y, x)).Seconds()
				deviation := math.Log(trip / 0.120)
				trips, mean, ofPairs = append(trips, trip), mean+deviation/peers, ofPairs+deviation*deviation/(peers*peers)
			}
			ofPeers += mean * mean / peers
		}
		slices.Sort(trips)
		near(t, "median", trips[len(trips)/2], 0.120, 0.02+0.03*slowPeers)
		near(t, "p99", trips[len(trips)*99/100], 0.600, 0.04+0.04*slowPeers)
		near(t, "least", trips[0], 2*links.LeastDelay().Seconds(), 1e-9)
		if share := 2 * ofPeers / ofPairs; math.Abs(share-slowPeers) > 0.03 {
			t.Errorf("peers have %.2f of the spread, want %v", share, slowPeers)
		}
	}
}

func TestAnAttackHasItsOwnRoundTripToEveryone(t *testing.T) {
	p, plain := planOf(t, "attack.0.rtt=10ms"), planOf(t)
	for x := range PeerID(len(p.Peers)) {
		want := plain.Links.Delay(x, 0)
		if p.Peers[x].Attack == 0 {
			want = 5 * time.Millisecond
		}
		if got := p.Links.Delay(0, x); got != want || got < p.Links.LeastDelay() {
			t.Fatalf("peer %d is %v away, want %v and at least %v", x, got, want, p.Links.LeastDelay())
		}
	}
}

func TestJitterIsEvenUpToItsBound(t *testing.T) {
	links, dice := planOf(t, "network.jitter=20ms").Links, rand.NewPCG(1, 1)
	var extras []float64
	for range 10000 {
		extras = append(extras, links.Jitter(dice.Uint64).Seconds())
	}
	slices.Sort(extras)
	near(t, "median", extras[len(extras)/2], 0.010, 0.05)
	near(t, "most", extras[len(extras)-1], 0.020, 0.001)
}

func TestSurgeAddsLookupsWhileItLasts(t *testing.T) {
	lookups := func(p *Plan) (n int) {
		for _, step := range p.Script {
			if step.Do == Lookup {
				n++
			}
		}
		return n
	}
	surged := planOf(t, "event.7.do=surge", "event.7.at=5m", "event.7.lasts=10s", "event.7.lookups_per_second=100")
	if more := lookups(surged) - lookups(planOf(t)); more < 850 || more > 1150 {
		t.Errorf("%d more lookups, want about 1000", more)
	}
}

func TestLateAttackAndItsLookupsWait(t *testing.T) {
	p := planOf(t, "attack.2.arrives=3m", "attack.2.lookups_per_second=1")
	var times []time.Duration
	for _, step := range p.Script {
		if step.Do == Start && p.Peers[step.Peer].Attack == 2 || step.Do == Lookup && step.Key == p.Attacks[2].Targets[0] {
			times = append(times, step.At)
		}
	}
	if len(times) < 300 || times[0] != p.From+3*time.Minute {
		t.Errorf("the attack's steps are at %v", times)
	}
}

func TestSteadyJoinsComeBeforeTheFirstRecords(t *testing.T) {
	p := planOf(t, "start=grown", "setup=10m", "joins=6m")
	var lastMinute float64
	for i, step := range p.Setup {
		if (step.Do == Start) != (step.At < -4*time.Minute) || step.At >= 0 || i > 0 && step.At < p.Setup[i-1].At {
			t.Fatalf("step %d is out of place: %+v", i, step)
		}
		if step.Do == Start && step.At > -5*time.Minute {
			lastMinute++
		}
	}
	near(t, "joins in the last minute", lastMinute, 500/6.0, 0.1)
}

func TestSteadyJoinsGoRoundTheMachines(t *testing.T) {
	const machines = 10
	p := planOf(t, "start=grown", "setup=10m", "joins=6m")
	var joined [machines]int
	for _, step := range p.Setup {
		if step.Do == Start && p.Peers[step.Peer].Honest() && !p.Peers[step.Peer].NAT {
			if joined[step.Peer%machines]++; slices.Max(joined[:]) > slices.Min(joined[:])+1 {
				t.Fatalf("at %v the machines have had %v joins", step.At, joined)
			}
		}
	}
}

func TestThePuzzlePlacesEveryoneUnlessThereIsAnEclipse(t *testing.T) {
	if p := planOf(t); p.UsePuzzle(8) || !reflect.DeepEqual(p, planOf(t)) {
		t.Error("an eclipse was given a puzzle")
	}
	p := planOf(t, "attack.1.ids=0")
	if !p.UsePuzzle(8) || p.Rules().Puzzle.MemoryKiB != 8 {
		t.Fatal("there is no puzzle")
	}
	for i, peer := range p.Peers {
		if !p.Rules().Puzzle.Check(identity.ID{Key: p.Secret(PeerID(i)).Key(), Position: peer.Position}) {
			t.Fatalf("peer %d does not stand where its key puts it", i)
		}
	}
}
