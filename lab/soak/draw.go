package soak

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/lanternway/lanternway/lab/scenario"
)

// The brief's limits on attackers and on blocked pairs.
const maxSybils, maxBlocked = 0.20, 0.05

// holders is about how many peers hold a record.
const holders = 32

// Draw returns the scenario file that a seed stands for.
//
// Each ingredient is left out of many runs and strong in others, since one fault
// often hides another.
func Draw(seed uint64) string {
	d := drawing{Rand: rand.New(rand.NewPCG(seed, 1))}
	d.set("name", fmt.Sprint("soak-", seed))
	d.set("seed", seed)
	switch {
	case seed >= FirstAtNight:
		d.night(seed)
		return d.String()
	case seed >= FirstAtHome:
		d.home(seed)
		return d.String()
	}
	duration := d.time(4*time.Minute, 12*time.Minute)
	d.set("start", pick(&d, scenario.Settled, scenario.Settled, scenario.Grown))
	d.set("warmup", d.time(30*time.Second, 5*time.Minute))
	d.set("duration", duration)

	nodes := Nodes(seed)
	d.network(nodes)
	d.churn()
	d.records(nodes)
	d.load(1)
	left := float64(nodes)
	for range d.IntN(6) {
		left = d.event(duration, left)
	}
	d.attacks(maxSybils)
	return d.String()
}

// Nodes returns the size of a seed's network. Below FirstAtHome, half have fewer than 80 peers, and
// one in ten more than 700.
func Nodes(seed uint64) int {
	u := rand.New(rand.NewPCG(seed, 0)).Float64()
	switch {
	case seed >= FirstAtNight:
		return nightNodes(u)
	case seed >= FirstAtHome:
		return homeNodes(u)
	}
	return int(30 * math.Pow(50, u*u))
}

// A drawing is a scenario file in the making.
type drawing struct {
	*rand.Rand
	strings.Builder
}

func (d *drawing) network(nodes int) {
	d.table("[network]")
	d.set("nodes", nodes)
	if d.chance(0.3) {
		median := d.spread(20, 250)
		d.set("rtt_median", time.Duration(median)*time.Millisecond)
		d.set("rtt_p99", time.Duration(median*d.between(2, 6))*time.Millisecond)
	}
	d.maybe(0.3, "slow_peers", d.between(0.1, 0.9))
	d.maybe(0.3, "jitter", time.Duration(d.spread(1, 100))*time.Millisecond)
	d.maybe(0.8, "loss", d.spread(0.005, 0.05))
	if d.maybe(0.8, "blocked_pairs", d.upTo(maxBlocked)) {
		d.maybe(0.4, "one_way", d.Float64())
		d.maybe(0.3, "blocked_skew", d.between(0.3, 0.8))
	}
	d.maybe(0.4, "unreachable", d.between(0.05, 0.5))
	d.maybe(0.4, "rebind_per_hour", d.spread(0.05, 2))
	d.maybe(0.5, "clock_skew", d.time(time.Second, 4*time.Minute))
	d.maybe(0.3, "sync_delay", time.Duration(d.spread(1, 300))*time.Millisecond)
}

func (d *drawing) churn() {
	d.table("[churn]")
	d.maybe(0.9, "per_hour", pick(d, 0.3, d.spread(0.1, 2)))
	for _, disk := range []string{"same_disk", "old_disk", "empty_disk"} {
		d.maybe(0.5, disk, d.between(0.05, 0.33))
	}
}

func (d *drawing) records(nodes int) {
	d.table("[records]")
	d.set("per_node", d.spread(1, 10))
	d.maybe(0.7, "address_share", d.between(0.02, 0.2))
	d.maybe(0.3, "ttl", d.time(2*time.Minute, 20*time.Minute))
	d.maybe(0.4, "owners_leave", true)
	d.maybe(0.3, "popular_providers", int(d.spread(2, float64(min(nodes/2, 200)))))
	d.maybe(0.2, "owner_zipf", d.between(0.5, 1))
}

// load draws the rates of calls, at some share of the usual pace.
func (d *drawing) load(pace float64) {
	d.table("[load]")
	d.set("lookups_per_second", pace*d.spread(3, 12))
	d.set("zipf", pick(d, 0, 1, 1.0))
	d.set("absent", 0.05)
	d.set("publishes_per_second", pace*d.spread(0.1, 1))
	d.set("updates_per_second", pace*d.spread(0.3, 3))
	d.maybe(0.6, "withdrawals_per_second", pace*d.spread(0.02, 0.3))
	d.maybe(0.3, "newcomer_share", d.spread(0.002, 0.02))
}

func (d *drawing) attacks(mostSybils float64, also ...string) {
	if d.chance(0.85) {
		d.table("[[attack]]")
		d.set("kind", scenario.Sybil)
		d.set("share", d.upTo(mostSybils))
		behave := []string{scenario.Misroute, scenario.Withhold, scenario.Replay, scenario.Forge, scenario.Stall, scenario.Bluff, scenario.Freeze}
		d.Shuffle(len(behave), func(i, j int) { behave[i], behave[j] = behave[j], behave[i] })
		d.set("behave", append(behave[:1+d.IntN(len(behave))], also...))
		d.maybe(0.2, "addresses", int(d.spread(1, 50)))
		d.maybe(0.2, "rtt", time.Duration(d.spread(10, 100))*time.Millisecond)
		d.maybe(0.2, "honest_until", d.time(time.Second, 3*time.Minute))
	}
	if d.chance(0.1) {
		d.table("[[attack]]")
		d.set("kind", scenario.Spam)
		d.set("owners", int(d.spread(20, 300)))
		d.set("lookups_per_second", 1)
	}
}

// event takes about how many peers there are, and returns how many it leaves.
func (d *drawing) event(duration time.Duration, peers float64) float64 {
	do := pick(d, scenario.Partition, scenario.Partition, scenario.Kill, scenario.Kill, scenario.PowerLoss, scenario.Pause,
		scenario.KillHolders, scenario.JoinWave, scenario.LossBurst, scenario.FlashCrowd)
	lasts := d.time(5*time.Second, duration/2)
	d.table("[[event]]")
	// Time is left for the promises to come into force again.
	d.set("at", (time.Duration(d.Float64() * float64(duration-lasts-90*time.Second))).Round(time.Second))
	d.set("do", do)
	var forGood, killed float64
	switch do {
	case scenario.Partition:
		d.set("share", d.between(0.05, 0.5))
	case scenario.Kill, scenario.PowerLoss:
		share := d.between(0.05, 0.7)
		d.set("share", share)
		d.set("disk", pick(d, scenario.SameDisk, scenario.OldDisk, scenario.EmptyDisk))
		forGood, killed = 0.2, share*peers
	case scenario.KillHolders:
		keys := 1 + d.IntN(3)
		d.set("keys", keys)
		d.set("lookups_per_second", 1)
		forGood, killed = 0.7, peers*(1-math.Pow(max(1-holders/peers, 0), float64(keys)))
	case scenario.JoinWave:
		d.set("share", d.spread(0.1, 2))
		forGood = 0.6
	default:
		d.set("share", d.between(0.05, 0.8))
	}
	if d.maybe(1-forGood, "lasts", lasts) {
		return peers
	}
	return max(peers-killed, 1)
}

func (d *drawing) table(header string) { fmt.Fprintf(d, "\n%s\n", header) }

func (d *drawing) set(key string, value any) {
	switch v := value.(type) {
	case string, time.Duration:
		value = fmt.Sprintf("%q", v)
	case float64:
		value = fmt.Sprintf("%.3g", v)
	case []string:
		value = `["` + strings.Join(v, `", "`) + `"]`
	}
	fmt.Fprintf(d, "%s = %v\n", key, value)
}

// maybe sets a key with the given chance, and reports whether it did.
func (d *drawing) maybe(chance float64, key string, value any) bool {
	given := d.chance(chance)
	if given {
		d.set(key, value)
	}
	return given
}

func (d *drawing) chance(p float64) bool { return d.Float64() < p }

func (d *drawing) between(low, high float64) float64 { return low + d.Float64()*(high-low) }

// spread is as likely to fall in any doubling as in any other.
func (d *drawing) spread(low, high float64) float64 { return low * math.Pow(high/low, d.Float64()) }

// upTo returns the limit itself two times in three.
func (d *drawing) upTo(limit float64) float64 { return min(d.between(0, 3*limit), limit) }

func (d *drawing) time(low, high time.Duration) time.Duration {
	return time.Duration(d.spread(float64(low), float64(high))).Round(time.Second)
}

func pick[T any](d *drawing, choices ...T) T { return choices[d.IntN(len(choices))] }
