package soak

import (
	"math"
	"time"

	"github.com/lanternway/lanternway/lab/scenario"
)

// FirstAtNight is the first of the seeds whose networks are small clubs that run for hours. Most of their members are
// off for so long that they lapse from the others' lists, and some come back on backups.
const FirstAtNight = 2_000_000

// nightNodes is Nodes for those seeds: from 10 to 70, and half have under 20.
func nightNodes(u float64) int { return int(10 * math.Pow(7, math.Pow(u, 1.5))) }

// night draws all but the head of such a scenario. It has one of three stories, and then a morning that is long enough
// for those who are still missing to lapse.
func (d *drawing) night(seed uint64) {
	evening, night := d.time(2*time.Minute, 15*time.Minute), d.time(15*time.Minute, 150*time.Minute)
	dawn, late := evening+night, d.time(10*time.Second, 40*time.Minute)
	duration := dawn + late + d.time(5*time.Minute, 40*time.Minute)
	d.set("start", pick(d, scenario.Settled, scenario.Grown))
	d.set("warmup", d.time(30*time.Second, 3*time.Minute))
	d.set("duration", duration)

	nodes := Nodes(seed)
	d.network(nodes)
	d.set("upload_cap", defaultCap)
	if d.chance(0.5) {
		d.churn()
	}
	d.table("[records]")
	d.set("per_node", d.spread(1, 10))
	d.maybe(0.5, "address_share", d.between(0.02, 0.2))
	d.maybe(0.2, "ttl", d.time(30*time.Minute, 3*time.Hour))
	d.maybe(0.3, "owners_leave", true)
	d.maybe(0.3, "popular_providers", int(d.spread(2, float64(nodes/2))))
	d.load(0.06)
	d.maybe(0.3, "pointers_per_second", d.spread(0.002, 0.02))

	switch early := d.between(0.3, 0.6); pick(d, "night", "night", "shifts", "restore") {
	case "night": // Most are off, and some sleep late.
		share := d.between(0.5, 1)
		d.absence(evening, dawn, share*early)
		d.absence(evening+d.time(time.Second, 10*time.Minute), dawn+late, share*(1-early))
	case "shifts": // The evening's members are all off before the morning's come.
		d.absence(evening, dawn, early)
		d.absence(dawn-min(d.time(time.Second, 100*time.Minute), night-3*time.Minute), dawn+late, 1)
	case "restore": // Most come back on backups, just as others fall silent.
		d.outage(scenario.Kill, dawn-d.time(time.Second, night), dawn, d.between(0.5, 0.9))
		d.set("disk", scenario.OldDisk)
		silence := pick(d, scenario.Pause, scenario.Kill)
		d.outage(silence, dawn-d.time(time.Second, time.Minute), dawn+late, d.between(0.05, 0.3))
	}
	if d.chance(0.3) {
		d.outage(scenario.Partition, dawn-time.Minute, dawn+d.time(10*time.Second, 4*time.Minute), d.between(0.05, 0.5))
	}
	// The load is light, so that the night costs little. Answers are likeliest to be wrong just after a return.
	for _, at := range []time.Duration{dawn, dawn + late} {
		d.span(scenario.Surge, at, at+2*time.Minute)
		d.set("lookups_per_second", 3)
	}
	d.nightAttack()
}

// absence has a share of the members go off for a while, in one of the ways in which people turn machines off.
func (d *drawing) absence(from, until time.Duration, share float64) {
	do := pick(d, scenario.Kill, scenario.Kill, scenario.PowerLoss, scenario.Suspend)
	d.outage(do, from, until, share)
	if do != scenario.Suspend {
		d.maybe(0.25, "disk", scenario.OldDisk)
	}
}

func (d *drawing) outage(do string, from, until time.Duration, share float64) {
	d.span(do, from, until)
	d.set("share", share)
}

func (d *drawing) span(do string, from, until time.Duration) {
	d.table("[[event]]")
	d.set("at", from)
	d.set("do", do)
	d.set("lasts", until-from)
}

// nightAttack adds Sybils, who never sleep, to two clubs in three. Most tell one lie about absences to everybody.
func (d *drawing) nightAttack() {
	if d.chance(1.0 / 3) {
		return
	}
	d.table("[[attack]]")
	d.set("kind", scenario.Sybil)
	d.set("share", d.upTo(maxSybils))
	d.set("behave", pick(d, []string{scenario.Owe, scenario.Drip}, []string{scenario.Vouch}, []string{scenario.Lost},
		[]string{scenario.Misroute, scenario.Withhold, scenario.Replay, scenario.Forge, scenario.Stall}))
	d.maybe(0.3, "honest_until", d.time(time.Second, 15*time.Minute))
}
