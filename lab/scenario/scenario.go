// Package scenario reads the TOML files that describe a network, its load, its
// attackers and its accidents. docs/lab.md explains every key.
package scenario

import (
	"fmt"
	"math"
	"strings"
	"time"
)

// Forever is the length of an event that never ends.
const Forever = time.Duration(math.MaxInt64)

// A Scenario is one checked scenario file, with its defaults filled in.
type Scenario struct {
	Name string `key:"name"`
	Seed uint64 `key:"seed"`
	// Start is Settled or Grown. Real processes always grow.
	Start string `key:"start"`
	// Setup is the time before the warm-up in which the first peers join and
	// save the first records.
	Setup time.Duration `key:"setup"`
	// Joins, if set, is the first part of the setup, in which peers then join at
	// a steady rate. The first records have the rest of it.
	Joins    time.Duration `key:"joins"`
	Warmup   time.Duration `key:"warmup"`
	Duration time.Duration `key:"duration"`
	// Scale has already been applied to the other fields.
	Scale float64 `key:"scale"`
	// Storm is the multiple of the calm rate of traffic at which a failing run is stopped, or 0 for never.
	Storm float64 `key:"storm"`

	Network Network  `key:"network"`
	Churn   Churn    `key:"churn"`
	Link    Link     `key:"link"`
	Records Records  `key:"records"`
	Load    Load     `key:"load"`
	Attacks []Attack `key:"attack"`
	Events  []Event  `key:"event"`
	Phases  []Phase  `key:"phase"`
	// Expect maps a field of the report to its bound, such as ">= 0.999".
	Expect map[string]string `key:"expect"`

	// Source is all that is needed to read the scenario again.
	Source Source
	// places says where each key that was given came from.
	places map[string]string
}

// The ways to start a network.
const (
	Settled = "settled" // tables and stores are filled as joins and publishes would have left them
	Grown   = "grown"   // the first peers really join and publish
)

// Network describes the peers and the links between them.
type Network struct {
	Nodes         int           `key:"nodes"`
	RTTMedian     time.Duration `key:"rtt_median"`
	RTTP99        time.Duration `key:"rtt_p99"`
	Loss          float64       `key:"loss,share"`
	BlockedPairs  float64       `key:"blocked_pairs,share"`
	OneWay        float64       `key:"one_way,share"`
	BlockedSkew   float64       `key:"blocked_skew,share"`
	Unreachable   float64       `key:"unreachable,share"`
	RebindPerHour float64       `key:"rebind_per_hour"`
	ClockSkew     time.Duration `key:"clock_skew"`
	UplinkKbit    int           `key:"uplink_kbit"`
	// UploadCap is the honest nodes' setting of that name, in bytes a second, or 0 for none.
	UploadCap int `key:"upload_cap"`
	// SlowPeers is the share of the spread of round trips (the variance of their
	// logarithm) that belongs to peers. The rest belongs to pairs.
	SlowPeers float64 `key:"slow_peers,share"`
	// Jitter is the most by which a packet is later than its pair's delay.
	Jitter time.Duration `key:"jitter"`
	// SyncDelay is how long a simulated disk takes to make a batch of writes durable.
	SyncDelay time.Duration `key:"sync_delay"`
	// OnDisk has simulated holders keep their records on disk alone, as real ones do beyond 47,000.
	OnDisk bool `key:"on_disk"`
	// FullSizeStores gives simulated holders as much room as real ones have. Otherwise they have 25 MiB.
	FullSizeStores bool `key:"full_size_stores"`
}

// Churn says how fast honest peers come and go, and how many come back.
type Churn struct {
	PerHour   float64 `key:"per_hour"`
	SameDisk  float64 `key:"same_disk,share"`
	OldDisk   float64 `key:"old_disk,share"`
	EmptyDisk float64 `key:"empty_disk,share"`
}

// Link describes what an honest peer is given when it starts.
type Link struct {
	// Planned has the plan make each link, as in every real run. Otherwise the simulator's members give the count.
	Planned bool `key:"planned"`
	// Count is the share of the network's size that it is told of. With 0 it is told no size.
	Count float64 `key:"count,share"`
	// Sybils, if set, is how many of its bootstrap peers are Sybils, if it starts after the setup.
	// The others are then first peers that it can reach.
	Sybils int `key:"sybils"`
	// Blocked has the others be peers that the newcomer cannot reach.
	Blocked bool `key:"blocked"`
}

// Records describes what is saved before the warm-up.
type Records struct {
	PerNode          float64       `key:"per_node"`
	AddressShare     float64       `key:"address_share,share"`
	TTL              time.Duration `key:"ttl"`
	OwnersLeave      bool          `key:"owners_leave"`
	PopularProviders int           `key:"popular_providers"`
	OwnerZipf        float64       `key:"owner_zipf"`
	// LeaseTTL is the lifetime of the records that are published for leases.
	LeaseTTL time.Duration `key:"lease_ttl"`
}

// Load describes the calls made while the run is measured.
type Load struct {
	LookupsPerSecond     float64 `key:"lookups_per_second"`
	Zipf                 float64 `key:"zipf"`
	Absent               float64 `key:"absent,share"`
	PublishesPerSecond   float64 `key:"publishes_per_second"`
	UpdatesPerSecond     float64 `key:"updates_per_second"`
	WithdrawalsPerSecond float64 `key:"withdrawals_per_second"`
	// ReplacementsPerSecond each have one provider of a key withdraw, and a new one publish.
	ReplacementsPerSecond float64 `key:"replacements_per_second"`
	LightShare            float64 `key:"light_share,share"`
	NewcomerShare         float64 `key:"newcomer_share,share"`
	// LeasesPerSecond each begin a series of offers for once, as a node makes for a program that keeps announcing.
	LeasesPerSecond float64 `key:"leases_per_second"`
	// PointersPerSecond each set a pointer, which is then looked up, updated and withdrawn as other keys are.
	PointersPerSecond float64 `key:"pointers_per_second"`
	// Watchers is how many watches are begun, of the WatchedKeys most popular keys.
	Watchers    int `key:"watchers"`
	WatchedKeys int `key:"watched_keys"`
	// Online has every lookup but the follow-ups ask who is online.
	Online bool `key:"online"`
	// Enough has those lookups stop at so many online providers, unless it is 0.
	Enough int `key:"enough"`
}

// An Attack is one colluding group of attackers.
type Attack struct {
	Kind      string   `key:"kind"`
	Behave    []string `key:"behave"`
	Addresses int      `key:"addresses"`
	// RTT is the attack's round trip to everyone. If it is 0, its links are like honest ones.
	RTT time.Duration `key:"rtt"`
	// HonestUntil counts from the start of the measured time. It is -Forever
	// for an attack that is hostile from the start.
	HonestUntil time.Duration `key:"honest_until,signed"`
	// Arrives counts from the same moment. It is -Forever for an attack whose
	// kind and When decide that.
	Arrives time.Duration `key:"arrives"`

	Share            float64 `key:"share,share"`
	IDs              int     `key:"ids"`
	Keys             int     `key:"keys"`
	Shape            string  `key:"shape"`
	Tactic           string  `key:"tactic"`
	Density          float64 `key:"density"`
	When             string  `key:"when"`
	Owners           int     `key:"owners"`
	LookupsPerSecond float64 `key:"lookups_per_second"`

	// Providers is how many honest owners each target has, and Neighbours how many keys with as many stand beside it.
	Providers  int `key:"providers"`
	Neighbours int `key:"neighbours"`
	// SameKeys has it take the targets of the attack before it.
	SameKeys bool `key:"same_keys"`
}

// Kinds of attack.
const (
	Sybil   = "sybil"
	Eclipse = "eclipse"
	Spam    = "spam"
)

// What an attacker may do with a request.
const (
	Misroute = "misroute"
	Withhold = "withhold"
	Replay   = "replay"
	Forge    = "forge"
	Stall    = "stall"
	Silent   = "silent"

	// These are defined by their aim, and use whatever the protocol allows.
	Bluff  = "bluff"  // keep a call open by claims that are never proved
	Decoy  = "decoy"  // get the gang's own records onto the page in place of real ones
	Recant = "recant" // have a reader give up on what the honest holders list, by records that are dated ahead or taken back
	Frame  = "frame"  // have a reader take honest holders for liars, by records that are too long for their answers
	Pad    = "pad"    // be given all of a reader's spot checks, and fill its pages in them
	Freeze = "freeze" // bend what a peer measures, so that it stalls or settles too soon
	Feign  = "feign"  // pose as a home that is overloaded, which a reader must wait for
	Drag   = "drag"   // have a peer take the whole network for overloaded
	Lure   = "lure"   // send a quiet key's readers to caches, of which only the liars have a page
	Lag    = "lag"    // have a peer take its own link for full
	Linger = "linger" // make a reader wait for as long, and fetch as many lists, as its rules allow
	Island = "island" // pass the gang off to a newcomer as a whole network, which is smaller and has no records
	Owe    = "owe"    // keep members and readers unsure, and use up what neighbours give to those who catch up
	Drip   = "drip"   // owe, and keep giving records that seem to have been missed
	Vouch  = "vouch"  // end the doubts of members who were away, by claiming to have stayed, and then replay
	Lost   = "lost"   // spread doubt by posing as a member that has lost its store, or has missed members who lapsed

	// Starve is for spam attacks, whose IDs then store nothing. They try to slow a key's readers, and to overload its holders through its caches.
	Starve = "starve"
)

// Shapes of an eclipse, and when its IDs arrive.
const (
	Tight    = "tight"
	Region   = "region"
	Adaptive = "adaptive"

	BeforePublish = "before-publish"
	AfterPublish  = "after-publish"
)

// Tactics of an adaptive eclipse. With none, it takes the strongest known.
const (
	Blend    = "blend"
	Scatter  = "scatter"
	Screen   = "screen"
	Swell    = "swell"
	Comb     = "comb"
	Outvote  = "outvote"
	Ghosts   = "ghosts"
	Unsigned = "unsigned"
	Ladder   = "ladder"
	Mirage   = "mirage"
	Tide     = "tide"
	Shade    = "shade"
	Sprawl   = "sprawl"
)

// Tactics lists them all.
var Tactics = []string{
	Blend, Scatter, Screen, Swell, Comb, Outvote, Ghosts, Unsigned, Ladder, Mirage, Tide, Shade, Sprawl,
}

// An Event is an accident. Its time counts from the start of the measured time.
type Event struct {
	At               time.Duration `key:"at"`
	Do               string        `key:"do"`
	Share            float64       `key:"share"`
	Lasts            time.Duration `key:"lasts"`
	Disk             string        `key:"disk"`
	Keys             int           `key:"keys"`
	LookupsPerSecond float64       `key:"lookups_per_second"`
	// OwnerLookupsPerSecond is how often each owner of a batch looks up a key while the event lasts.
	OwnerLookupsPerSecond float64 `key:"owner_lookups_per_second"`
	// PacketsPerSecond is the most that a throttled peer reads.
	PacketsPerSecond float64 `key:"packets_per_second"`
	// By is how far clocks jump ahead, or back if it is negative.
	By time.Duration `key:"by,signed"`
	// ByHand marks a loss of power that, on several machines, is to be a real one.
	ByHand bool `key:"by_hand"`
	// Patience, if set, has a surge called off once lookups take longer than it.
	Patience time.Duration `key:"patience"`
	// LightShare and GatewayShare are the parts of a surge that light clients make, alone and through a gateway.
	LightShare   float64 `key:"light_share,share"`
	GatewayShare float64 `key:"gateway_share,share"`
}

// A Phase is a part of the measured time that is also reported by itself.
type Phase struct {
	Name  string        `key:"name"`
	At    time.Duration `key:"at"`
	Lasts time.Duration `key:"lasts"`
}

// Kinds of event.
const (
	Partition   = "partition"
	Kill        = "kill"
	PowerLoss   = "power-loss"
	Pause       = "pause"
	KillHolders = "kill-holders"
	FlashCrowd  = "flash-crowd"
	JoinWave    = "join-wave"
	LossBurst   = "loss-burst"
	Surge       = "surge"      // more lookups, like those of the load
	Throttle    = "throttle"   // peers are too slow to read all that they are sent
	Suspend     = "suspend"    // a pause in which the monotonic clock stands still, and the network is off
	ClockJump   = "clock-jump" // wall clocks are set wrong, and right again at the end
	Batch       = "batch"      // owners are given many keys to publish, and to withdraw at the end
)

// What a restarted peer finds on its disk.
const (
	SameDisk  = "same"
	OldDisk   = "old"
	EmptyDisk = "empty"
)

// Sybils is how many of the network's nodes belong to this attack.
func (a Attack) Sybils(nodes int) int {
	return int(math.Round(a.Share * float64(nodes)))
}

// Honest is how many of the first peers are honest.
func (s *Scenario) Honest() int {
	honest := s.Network.Nodes
	for _, a := range s.Attacks {
		honest -= a.Sybils(s.Network.Nodes)
	}
	return honest
}

// First reports whether the attack's IDs join with the first peers.
func (a Attack) First() bool { return a.Kind != Spam && a.When == BeforePublish && a.Arrives < 0 }

// applyScale makes the network larger or smaller, and leaves each peer's share of the load and the attacks as it was.
func (s *Scenario) applyScale() {
	whole := func(n *int) { *n = int(math.Round(float64(*n) * s.Scale)) }
	whole(&s.Network.Nodes)
	l := &s.Load
	whole(&l.Watchers)
	rates := []*float64{&l.LookupsPerSecond, &l.PublishesPerSecond, &l.UpdatesPerSecond, &l.WithdrawalsPerSecond, &l.ReplacementsPerSecond, &l.LeasesPerSecond}
	rates = append(rates, &l.PointersPerSecond)
	for i := range s.Attacks {
		whole(&s.Attacks[i].IDs)
		whole(&s.Attacks[i].Owners)
		rates = append(rates, &s.Attacks[i].LookupsPerSecond)
	}
	for i := range s.Events {
		rates = append(rates, &s.Events[i].LookupsPerSecond)
	}
	for _, rate := range rates {
		*rate *= s.Scale
	}
	for field, text := range s.Expect {
		if b, err := ParseBound(text); err == nil && s.Scale != 1 && strings.HasSuffix(field, ".count") {
			s.Expect[field] = fmt.Sprintf("%s %.6g", b.comparison, b.limit*s.Scale)
		}
	}
}

// A defaulter is a table that has defaults other than zero.
type defaulter interface{ setDefaults() }

func (s *Scenario) setDefaults() {
	s.Seed, s.Start, s.Scale, s.Storm = 1, Settled, 1, 3
	s.Network = Network{Nodes: 1000, RTTMedian: 120 * time.Millisecond, RTTP99: 600 * time.Millisecond, SyncDelay: 5 * time.Millisecond}
	s.Link = Link{Count: 1}
	s.Records = Records{TTL: 24 * time.Hour, PopularProviders: 1, LeaseTTL: 40 * time.Minute}
}

func (a *Attack) setDefaults() {
	a.HonestUntil, a.Arrives, a.Keys, a.Shape, a.When = -Forever, -Forever, 1, Tight, BeforePublish
	a.Providers = 1
}

func (e *Event) setDefaults() {
	e.Lasts, e.Disk, e.LookupsPerSecond = Forever, SameDisk, 5
}
