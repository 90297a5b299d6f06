// Package history defines what a run of the lab writes down, and reads and writes it as compressed JSON lines.
//
// A history is all that the checker sees, so it holds facts and no judgements: who took part, what happened to
// them, what each client asked and what came back. It begins with a [Run] and ends with an [End]. The lines between
// may come in any order. A run on several machines writes one history on each, and between them they hold each
// line once.
//
// Every time is the true time since the run began, which is the moment when a correct clock read [Run.Epoch].
package history

import (
	"math"
	"time"
)

// FileName is the name of the history in a run's folder.
const FileName = "history.jsonl.gz"

// Forever is the end of something that does not end.
const Forever = time.Duration(math.MaxInt64)

// A Line is one line of a history. Exactly one of its fields is set.
type Line struct {
	Run     *Run     `json:"run,omitempty"`
	Note    string   `json:"note,omitempty"` // A caveat for the report, such as "stand-in cryptography".
	Peer    *Peer    `json:"peer,omitempty"`
	Change  *Change  `json:"change,omitempty"`
	Fault   *Fault   `json:"fault,omitempty"`
	Target  *Target  `json:"target,omitempty"`
	Lookup  *Lookup  `json:"lookup,omitempty"`
	Publish *Publish `json:"publish,omitempty"`
	Plant   *Plant   `json:"plant,omitempty"`
	Import  *Import  `json:"import,omitempty"`
	Omitted *Omitted `json:"omitted,omitempty"`
	Traffic *Traffic `json:"traffic,omitempty"`
	Table   *Table   `json:"table,omitempty"`
	Memory  *Memory  `json:"memory,omitempty"`
	Strain  *Strain  `json:"strain,omitempty"`
	Storm   *Storm   `json:"storm,omitempty"`
	End     *End     `json:"end,omitempty"`
}

// Run says which run this is. It is the same on every machine, but for Machine and Replay.
type Run struct {
	Scenario string `json:"scenario"`
	Mode     string `json:"mode"` // "sim" or "run"
	Seed     uint64 `json:"seed"`
	Nodes    int    `json:"nodes"`
	Replay   string `json:"replay"`           // The command that runs it again.
	Commit   string `json:"commit,omitempty"` // What the lab was built from.

	// This is history number Machine, from 0, of Machines. Both are 0 when there is only one.
	Machine  int `json:"machine,omitempty"`
	Machines int `json:"machines,omitempty"`

	Epoch time.Time `json:"epoch"`
	// Calls that are scheduled from From, and before Until, are measured. All calls are checked for violations.
	From  time.Duration `json:"from"`
	Until time.Duration `json:"until"`
	// Phases are also reported one by one.
	Phases []Phase `json:"phases,omitempty"`

	// ClockSkew is the most by which a peer's clock is off.
	ClockSkew time.Duration `json:"clock_skew,omitempty"`
	// Lag is the most by which the driver notes the end of a call later than the node returned it, plus the most by
	// which two machines' clocks differ. It is 0 in the simulator.
	Lag time.Duration `json:"lag,omitempty"`

	Links  Links             `json:"links"`
	Expect map[string]string `json:"expect,omitempty"` // As in the scenario: "lookups.success" to ">= 0.999".
}

// A Phase is a part of a run that has a name.
type Phase struct {
	Name  string        `json:"name"`
	From  time.Duration `json:"from"`
	Until time.Duration `json:"until"`
}

// Links are the parameters from which the link model decides which pairs of peers are blocked.
type Links struct {
	Seed         uint64  `json:"seed"`
	BlockedPairs float64 `json:"blocked_pairs,omitempty"`
	OneWay       float64 `json:"one_way,omitempty"`
	BlockedSkew  float64 `json:"blocked_skew,omitempty"`
}

// End is the last line. A history without it was cut short, and is not judged.
type End struct {
	At time.Duration `json:"at"`
	// Early says why the driver ended the run before its time, if it did so for another reason than a storm.
	Early string `json:"early,omitempty"`
}

// A Storm is the traffic for which a driver stopped the run early, at At. It counts from From.
type Storm struct {
	Machine int           `json:"machine,omitempty"`
	From    time.Duration `json:"from"`
	At      time.Duration `json:"at"`
	// Calm is the packets that a healthy network would have sent, and Limit the scenario's multiple of them.
	Calm  int64   `json:"calm"`
	Limit float64 `json:"limit"`
	// Honest and Attackers are the packets that were sent, by purpose.
	Honest    map[string]int64 `json:"honest"`
	Attackers map[string]int64 `json:"attackers"`
	// Flood says that most of them were the attackers' own, or can have been answers to those.
	Flood bool `json:"flood,omitempty"`
	// Failed is how many of the Calls that ended timed out, broke or were not saved.
	Calls  int `json:"calls"`
	Failed int `json:"failed"`
	// CutOff is how many of those were made by a peer that had no path to an honest one.
	CutOff int `json:"cut_off,omitempty"`
}

// A Fault is one of the scenario's events. What it does to each peer is told by [Change] lines.
type Fault struct {
	Kind FaultKind     `json:"kind"`
	At   time.Duration `json:"at"`
	// Until is when it was healed, the last peer was restarted or resumed, or the wave had joined; or Forever.
	Until time.Duration `json:"until"`
	Share float64       `json:"share,omitempty"`
	// Side is the honest peers that a partition cuts off from the other honest ones, or that a throttle slows.
	Side []PeerID `json:"side,omitempty"`
	// PacketsPerSecond is the most that each of them reads under a throttle.
	PacketsPerSecond float64 `json:"packets_per_second,omitempty"`
	// Unplanned marks the outage of one machine of a real run. Those that overlap are taken as one.
	Unplanned bool `json:"unplanned,omitempty"`
}

// FaultKind is an event's name in the scenario.
type FaultKind string

// The kinds of fault.
const (
	Partition   FaultKind = "partition"
	Kill        FaultKind = "kill"
	PowerLoss   FaultKind = "power-loss"
	Pause       FaultKind = "pause"
	KillHolders FaultKind = "kill-holders"
	FlashCrowd  FaultKind = "flash-crowd"
	JoinWave    FaultKind = "join-wave"
	LossBurst   FaultKind = "loss-burst"
	Surge       FaultKind = "surge"
	Throttle    FaultKind = "throttle"
	Suspend     FaultKind = "suspend"
	ClockJump   FaultKind = "clock-jump"
	Batch       FaultKind = "batch"
)

// A Target is a key that an attack or an event singles out. Calls for it from At on are reported apart.
type Target struct {
	Key KeyID         `json:"key"`
	By  string        `json:"by"` // "eclipse", BySpam, "kill-holders" or "flash-crowd"
	At  time.Duration `json:"at,omitempty"`
}

// BySpam marks the target of a spam attack.
const BySpam = "spam"
