package soak

import (
	"math"
	"time"

	"github.com/lanternway/lanternway/lab/scenario"
)

// FirstAtHome is the first of the seeds whose networks live as those at home do. Each node has an upload cap, and on top of
// the accidents of the lower seeds there are libraries, leases, backups, laptops, wrong clocks, and communities that grow or fade.
const FirstAtHome = 1_000_000

// From firstOwing on, the Sybils of every other seed also lie about what they owe and how sure they are.
const firstOwing = FirstAtHome + 500

// defaultCap and leastCap are the node's upload caps of those names.
const defaultCap, leastCap = 100_000, 20_000

// homeNodes is Nodes for those seeds. Each peer costs more, so they are fewer: half have under 55, and one in ten over 200.
func homeNodes(u float64) int { return int(30 * math.Pow(11, u*u)) }

// home draws all but the head of such a scenario. It has one of four stories, which cost too much to combine.
func (d *drawing) home(seed uint64) {
	const (
		plain = iota
		laden
		growing
		fading
	)
	nodes := Nodes(seed)
	story := pick(d, plain, plain, laden, laden, growing, fading)
	start, duration, pace, left := pick(d, scenario.Settled, scenario.Settled, scenario.Grown), d.time(6*time.Minute, 14*time.Minute), 1.0, 1.0
	switch {
	case story == laden && nodes <= 100:
		start = scenario.Settled
	case story == growing && nodes <= 50:
		pace = 0.5
	case story == fading:
		// Announcements lapse after 32 minutes. Enough members are left to save a record.
		duration, pace, left = d.time(40*time.Minute, 50*time.Minute), 0.2, max(d.between(0.1, 0.4), 16/float64(nodes))
	default:
		story = plain
	}
	d.set("start", start)
	d.set("warmup", d.time(30*time.Second, 3*time.Minute))
	d.set("duration", duration)

	d.network(nodes)
	d.set("upload_cap", pick(d, defaultCap, defaultCap, defaultCap, defaultCap, leastCap))
	d.churn()
	if story == laden {
		d.table("[records]")
		d.set("per_node", d.spread(1000, 5000)/holders)
		d.maybe(0.3, "owner_zipf", d.between(0.5, 1))
		d.maybe(0.3, "popular_providers", int(d.spread(2, float64(nodes/2))))
	} else {
		d.records(nodes)
	}
	d.set("lease_ttl", d.time(time.Minute, 10*time.Minute))
	d.load(pace)
	d.maybe(0.6, "leases_per_second", pace*d.spread(0.02, 0.2))

	switch story {
	case growing:
		d.begin(scenario.JoinWave, duration/3)
		d.set("share", 9)
	case fading:
		d.begin(scenario.Kill, 3*time.Minute)
		d.set("share", 1-left)
	}
	for range 1 + d.IntN(3) {
		d.mishap(duration)
	}
	for range d.IntN(3) {
		d.event(duration, float64(nodes))
	}
	var also []string
	if seed >= firstOwing && seed%2 == 0 {
		also = []string{scenario.Owe}
	}
	d.attacks(maxSybils*left, also...) // The brief's share holds among those who are left.
}

// begin starts the table of an event that happens by a given time.
func (d *drawing) begin(do string, latest time.Duration) {
	d.table("[[event]]")
	d.set("at", time.Duration(d.Float64()*float64(latest)).Round(time.Second))
	d.set("do", do)
}

// mishap draws an event of the kinds that the lower seeds lack.
func (d *drawing) mishap(duration time.Duration) {
	do, lasts := pick(d, scenario.Suspend, scenario.ClockJump, scenario.Batch, scenario.Kill), d.time(20*time.Second, duration*3/4)
	if do == scenario.Kill { // A restore from a backup, which may be too quick for anyone to notice a silence.
		lasts = d.time(time.Second, 30*time.Second)
	}
	d.begin(do, duration-lasts-90*time.Second)
	switch do {
	case scenario.Suspend:
		d.set("share", d.between(0.05, 0.7))
	case scenario.ClockJump:
		d.set("share", d.spread(0.02, 0.4))
		d.set("by", time.Duration(pick[int64](d, 1, 1, -1)*int64(d.time(time.Minute, 72*time.Hour))))
	case scenario.Batch:
		d.set("share", d.spread(0.01, 0.05))
		if d.set("keys", int(d.spread(50, 1000))); d.chance(0.4) {
			return
		}
	case scenario.Kill:
		d.set("share", d.between(0.05, 0.7))
		d.set("disk", scenario.OldDisk)
	}
	d.set("lasts", lasts)
}
