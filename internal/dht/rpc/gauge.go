package rpc

import (
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/threat"
)

// SteepFall is a fall in the share of polls that are answered which chance brings about once in 1,000 times.
const SteepFall = 0.25

const (
	// Samples is how many polls a Gauge goes by, to follow a change quickly. A third of the peers who lie
	// are half of so many once in 27 times, and half of its History once in 15,000.
	Samples, History = 32, 128
	// clearMajority is a share of so few replies that liars who are a third of the members seldom make up.
	clearMajority = 5.0 / 8
	// Patience is this many halves of the median round trip, which nine honest replies in ten beat.
	patienceHalves = 5
	// minPatience is what no measurement can take away. Attackers who answer at once
	// must not teach a peer to give honest ones less time than the open internet needs.
	minPatience = 300 * time.Millisecond
	// maxPatience keeps attackers who answer late from making ordinary lookups slow.
	maxPatience = time.Second

	// Tick is how often a Gauge must be told that time has passed.
	Tick = 5 * time.Second
	// RipeAfter is how long a poll's silence takes to show that its member is gone. That is long enough
	// to hear from a peer that is merely slow, and leaves time to find a last survivor within a minute.
	RipeAfter = 25 * time.Second
	// ripeAfter is so many ticks that this has passed for certain.
	ripeAfter = int(RipeAfter/Tick) + 1

	unanswered = math.MaxUint16
)

// A Gauge measures how long peers take to answer, and how many do. Its samples must come
// from peers that we drew at random, one for each draw. Nothing that a stranger causes may
// be fed to it, or that stranger would decide what it says. The zero value is ready.
type Gauge struct {
	millis [History]uint16
	taken  int
	// median is that of the whole history, or what a clearMajority of the latest replies took, if that is longer.
	median time.Duration
	// common is the round trip that Plenty of the latest polls took at least.
	common time.Duration
	// slowTicks is how many more ticks the network counts as slow for.
	slowTicks int
	// takenBy is what taken was at each of the last ticks, the earliest first.
	takenBy [ripeAfter]int
	// ripened is how many samples are known to be ripe, whatever the ticks say.
	ripened int

	unanswering unanswering
	// losing is explained at Losing.
	losing bool
	// deserted says that fewer than Plenty are alive.
	deserted bool
}

// A Sample is a poll that may yet be answered.
type Sample int

// Begin takes a poll that has been sent. It counts as unanswered until End.
func (g *Gauge) Begin() Sample {
	g.millis[g.taken%History] = unanswered
	g.taken++
	g.update()
	return Sample(g.taken - 1)
}

// End takes the round trip of a poll, however late.
func (g *Gauge) End(s Sample, took time.Duration) {
	if g.taken-int(s) <= History {
		g.millis[s%History] = millisOf(took)
		g.updateMedian()
		g.update()
	}
}

func (g *Gauge) updateMedian() {
	g.median = max(leastOf(g.sorted(Samples), clearMajority), leastOf(g.sorted(History), 0.5))
}

// Ripen takes a sample that began RipeAfter ago. Ticks would show that too, but up to a Tick later, and after a collapse every lookup waits for it.
func (g *Gauge) Ripen(s Sample) {
	g.ripened = max(g.ripened, int(s)+1)
	g.update()
}

// Tick notes that a Tick has passed.
func (g *Gauge) Tick() {
	g.takenBy[copy(g.takenBy[:], g.takenBy[1:])] = g.taken
	g.slowTicks = max(g.slowTicks-1, 0)
	g.unanswering.tick()
	g.update()
}

// AssumePoll adds a poll to the history, which counts once Assume has been called. It is for simulations.
func (g *Gauge) AssumePoll(took time.Duration, answered bool) {
	g.millis[g.taken%History] = unanswered
	if answered {
		g.millis[g.taken%History] = millisOf(took)
	}
	g.taken++
}

// Assume has the polls so far count as long past. It is for simulations.
func (g *Gauge) Assume() {
	g.updateMedian()
	for range ripeAfter {
		g.Tick()
	}
}

// Median returns the round trip that Patience goes by.
func (g *Gauge) Median() time.Duration { return g.median }

// Slowest returns the round trip that a share of the replies to polls took at least.
func (g *Gauge) Slowest(share float64) time.Duration { return leastOf(g.sorted(History), share) }

// Patience returns how long to give a peer in the ordinary course of a lookup.
func (g *Gauge) Patience() time.Duration {
	return min(max(g.median*patienceHalves/2, minPatience), maxPatience)
}

// FullPatience is Patience without its upper bound, for when too few have answered to go on without the rest.
// It takes Plenty of all members to stretch it, since Sybils may be most of those who answer.
func (g *Gauge) FullPatience() time.Duration {
	return max(min(g.median, g.common)*patienceHalves/2, g.Patience())
}

// Flight returns how long a datagram may take to reach a member. That is half of FullPatience, or on a quick network a
// whole round trip that seven replies in eight beat. Sybils who answer at once can only move that among the honest.
func (g *Gauge) Flight() time.Duration {
	usual := g.FullPatience() / 2
	if rate, made := g.Latest(); made < Samples/4 || rate <= 0.5 {
		return usual // Those who have answered may all be Sybils.
	}
	return min(g.Slowest(1.0/8)+2*time.Millisecond, usual) // Round trips and arrivals are both in whole milliseconds.
}

// Slow reports whether Plenty of the members, and most of those who answer at all, do so later than any ordinary lookup waits.
// That holds for a while after, unless most are prompt again, since the slowest also drop many of the polls.
func (g *Gauge) Slow() bool { return g.slowTicks > 0 }

// SomeLate reports whether more members answer that late than a few stragglers would explain. Sybils can make it so.
func (g *Gauge) SomeLate() bool {
	return g.SomeLateNow() || g.lateShare(g.taken-History, g.taken) >= 1.0/8
}

// SomeLateNow is SomeLate by the latest polls alone.
func (g *Gauge) SomeLateNow() bool { return g.lateShare(g.taken-Samples, g.taken) >= 1.0/8 }

// ResponseRate returns the share of peers that have lately answered. Samples that have
// not been taken yet count as answered.
func (g *Gauge) ResponseRate() float64 { return g.share(g.taken-Samples, g.taken) }

// Latest is ResponseRate among only the polls that have been made, and also returns how many those are.
func (g *Gauge) Latest() (rate float64, made int) {
	made = min(g.taken, Samples)
	return g.share(g.taken-max(made, 1), g.taken), made
}

// Next returns the sample that the next poll will become.
func (g *Gauge) Next() Sample { return Sample(g.taken) }

// UsualSince reports whether enough polls have been made from first on to show an overload, and they show none.
func (g *Gauge) UsualSince(first Sample) bool {
	from := max(int(first), g.taken-History)
	return g.taken-from >= Samples/2 && g.SteadyRate()-g.share(from, g.taken) < SteepFall && !g.SomeLateNow()
}

// promptRate is ResponseRate without those who answered later than any ordinary lookup waits.
func (g *Gauge) promptRate() float64 { return g.ResponseRate() - g.lateShare(g.taken-Samples, g.taken) }

// AliveRate returns the share of members that may be there, however slow or lossy. It rises with ResponseRate and
// with those who are heard in other ways, and falls only once the silent have had a long time to answer.
func (g *Gauge) AliveRate() float64 {
	return max(g.share(g.ripe()-Samples, g.ripe()), g.ResponseRate()+g.heardShare())
}

// SteadyRate returns the share of members that have answered, among twice as many polls as AliveRate goes by, if there is room to remember so many.
func (g *Gauge) SteadyRate() float64 {
	return g.share(max(g.ripe()-2*Samples, g.taken-History), g.ripe())
}

// ripe returns how many polls have had that long, or more if there is no room to remember enough of those.
func (g *Gauge) ripe() int { return max(g.takenBy[0], g.ripened, g.taken-History+Samples) }

// Saturated reports whether most polls go unanswered, and so many have yet to ripen that the rest of a burst would
// make the earliest count as ripe. Members who are only slow would then pass for dead.
func (g *Gauge) Saturated() bool {
	return g.ResponseRate() < 0.5 && g.taken-g.ripe() >= History-2*Samples
}

// Surprising reports whether a poll's outcome suggests that the samples are out of date, so that more should be taken.
func (g *Gauge) Surprising(prompt bool) bool {
	if prompt {
		// One reply must not end a run of polls while the latest fare far worse, or far better, than those before. Routine
		// polls alone take minutes to show a change, so a collapse would pass for the usual rate, and its end go unnoticed.
		return g.Slow() || g.losing || math.Abs(g.share(g.taken-Samples/4, g.taken)-g.ResponseRate()) > 0.25
	}
	// After a collapse, this goes on until nearly all the samples from before it are replaced.
	first := g.taken - Samples
	return g.ResponseRate() > 0.5 || g.share(first, first+Samples/4) > 0.5
}

// share returns how many of the samples from first up to end were answered.
func (g *Gauge) share(first, end int) float64 {
	n := 0
	for i := first; i < end; i++ {
		if i < 0 || g.millis[i%History] != unanswered {
			n++
		}
	}
	return float64(n) / float64(end-first)
}

func (g *Gauge) update() {
	// With few samples, a few late ones would be Plenty.
	millis, plenty := g.sorted(Samples), int(math.Ceil(threat.Plenty*float64(min(max(g.taken, Samples/4), Samples))))
	if g.common = 0; len(millis) >= plenty {
		g.common = time.Duration(millis[len(millis)-plenty]) * time.Millisecond
	}
	g.deserted = g.AliveRate() < threat.Plenty
	g.losing = g.heardShare() >= threat.Plenty && g.hardlyAnyAnswer()
	// The latest polls understate it, since many of their replies are still to come.
	switch ripe := g.ripe(); {
	case min(g.median, g.common) > maxPatience:
		g.slowTicks = ripeAfter
	case g.promptRate() >= 0.5:
		g.slowTicks = 0
	case g.lateShare(ripe-Samples, ripe) >= max(threat.Plenty, clearMajority*g.share(ripe-Samples, ripe)):
		g.slowTicks = ripeAfter
	}
}

// lateShare returns how many of the samples from first up to end were answered after maxPatience.
func (g *Gauge) lateShare(first, end int) float64 {
	n := 0
	for i := max(first, 0); i < end; i++ {
		if took := g.millis[i%History]; took > millisOf(maxPatience) && took != unanswered {
			n++
		}
	}
	return float64(n) / float64(end-first)
}

// sorted returns the round trips of those of the last n polls that had a reply, the shortest first.
func (g *Gauge) sorted(n int) []uint16 {
	return g.appendSorted(make([]uint16, 0, History), n) // This is inlined, so the room can be on the caller's stack.
}

func (g *Gauge) appendSorted(millis []uint16, n int) []uint16 {
	for i := max(g.taken-n, 0); i < g.taken; i++ {
		if took := g.millis[i%History]; took != unanswered {
			millis = append(millis, took)
		}
	}
	slices.Sort(millis)
	return millis
}

func millisOf(d time.Duration) uint16 { return uint16(min(d.Milliseconds(), unanswered-1)) }

// leastOf returns the time that a share of the sorted round trips took at least.
func leastOf(millis []uint16, share float64) time.Duration {
	if len(millis) == 0 {
		return 0
	}
	return time.Duration(millis[int((1-share)*float64(len(millis)))]) * time.Millisecond
}
