// Package history is the audit's record: who was in the network, what was done to it, and every call with its answer.
// Times are durations since the start of the run.
package history

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"os"
	"time"

	"github.com/lanternway/lanternway/lab/audit/proof"
)

// Play is a kind of run.
type Play string

// The plays, which README.md describes.
const (
	Storms   Play = "storms"
	Rush     Play = "rush"
	Caches   Play = "caches"
	Founding Play = "founding"
)

// History is one run.
type History struct {
	Play    Play
	Seed    uint64
	Start   time.Time
	Network proof.Network
	Nodes   []Node
	Blocked [][2]int // Packets from the first node to the second are always dropped.
	Events  []Event  // In order of time.
	Calls   []*Call  // In order of start.
	Wire    []Second
}

// Second says how well the audit's own wire did for one second. On a starved machine it adds delay and loss.
type Second struct {
	Packets, Dropped int
	Late             time.Duration // At worst.
	Load             float64       // The machine's load average, for each of its cores.
}

// Node is one identity. It may be run by many processes in turn.
type Node struct {
	Peer string
	NAT  bool // Only replies reach it.
	Bare bool // Its NAT is only a firewall, and others see its own address.
}

// Kind is a kind of event.
type Kind string

// What the audit does, and then what it sees happen. A fault is dated just before it begins and just after it ends.
const (
	Start  Kind = "start"
	Kill   Kind = "kill"  // SIGKILL, for a node that will be back.
	Leave  Kind = "leave" // SIGKILL, for good.
	Sleep  Kind = "sleep" // SIGKILL, for a node that will be back much later. That is churn, and no outage.
	Pause  Kind = "pause"
	Resume Kind = "resume"
	Copy   Kind = "copy" // The node is frozen for an instant, and its disk copied for a later start.
	Cut    Kind = "cut"  // The nodes are cut off from all others.
	Deafen Kind = "deafen"
	Lose   Kind = "lose" // A burst of loss.
	Mend   Kind = "mend" // The end of the cut, deafness or burst of the same name.

	Starve   Kind = "starve"   // The nodes run for a moment every few seconds.
	Squeeze  Kind = "squeeze"  // The nodes share one core.
	Throttle Kind = "throttle" // Their uplinks carry 100 kbit/s, behind a long queue.
	Fill     Kind = "fill"     // Their disks take no more writes.
	Relieve  Kind = "relieve"  // The end of whichever of these four has the same name.

	Says     Kind = "says"     // The node's status has other diagnoses than before.
	Role     Kind = "role"     // The node's status shows another role, or its first since it started.
	Crash    Kind = "crash"    // The node ended by itself.
	Oversize Kind = "oversize" // The node sent too long a datagram.
)

// Stall is the longest that a starved node stands still.
const Stall = 3 * time.Second

// Disk is what a node is started on.
type Disk string

// An old disk is the last copy, and an empty one has only the identity.
const (
	Same  Disk = "same"
	Old   Disk = "old"
	Empty Disk = "empty"
)

// Event is something that happened to some nodes.
type Event struct {
	At      time.Duration
	Kind    Kind
	Nodes   []int         `json:",omitempty"`
	Name    string        `json:",omitempty"` // The fault's name, the role, or the diagnoses' codes.
	Disk    Disk          `json:",omitempty"`
	Port    int           `json:",omitempty"`
	Clock   time.Duration `json:",omitempty"` // How far ahead the started node's clock is.
	Through []int         `json:",omitempty"` // Whom it may join through, beside the bootstrap peers.
	Percent int           `json:",omitempty"`
}

// Op is a kind of call.
type Op string

// The calls.
const (
	Provide  Op = "provide"
	Withdraw Op = "withdraw"
	Find     Op = "find"
	Browse   Op = "browse" // A find that follows its cursor to the end.
	Locate   Op = "locate" // A peer's address record.
	Held     Op = "held"   // What the node holds for others, to the end of its cursor.
	Own      Op = "own"    // What the node says of its own records.
	Hoard    Op = "hoard"  // A batch of a thousand records of nearly the greatest size.
	Misuse   Op = "misuse" // A request that must be turned away.
)

// Call is a request and its answer.
type Call struct {
	ID   int
	Node int
	Op   Op
	Key  string `json:",omitempty"` // As in the URL.
	Draw string `json:",omitempty"` // Why the call was made.

	Address string        `json:",omitempty"` // Each provide has its own, which tells whence a record came.
	TTL     time.Duration `json:",omitempty"`
	Renew   bool          `json:",omitempty"`
	Limit   int           `json:",omitempty"`
	Early   bool          `json:",omitempty"`
	Online  bool          `json:",omitempty"`
	Explain bool          `json:",omitempty"`
	Batch   bool          `json:",omitempty"` // The provide is left to the node, as a batch of one.

	Due, Start, End time.Duration
	Status          int           // Of the last page, or 0 if there was no answer.
	Problem         string        `json:",omitempty"` // The problem's detail, or why there was no answer.
	Reason          string        `json:",omitempty"` // Why the node could not settle a lookup.
	Malformed       string        `json:",omitempty"` // How the answer differed from the API's description.
	Pages           int           `json:",omitempty"`
	Packets         int           `json:",omitempty"` // What the node says that the call cost.
	Total           int           `json:",omitempty"` // How many are held, listed or not.
	More            bool          `json:",omitempty"` // The answer has a cursor for more.
	Steps           string        `json:",omitempty"` // What came of each peer that a publish asked, if it was explained.
	Omitted         int           `json:",omitempty"` // How many were listed and are left out here, as part of a hoard.
	Findable        bool          `json:",omitempty"` // It is not saved, but is said to reach readers.
	Sources         []string      `json:",omitempty"` // The peers that an explanation says had the answer.
	Publications    []Publication `json:",omitempty"`
	Records         []Record      `json:",omitempty"`
	Receipts        []Receipt     `json:",omitempty"`
}

// Record is a record as the API showed it.
type Record struct {
	Owner     string
	Seq       int64
	Renewal   int64
	Expires   time.Time
	Addresses []string
	Signed    []byte
	Online    json.RawMessage `json:",omitempty"` // True, false or null, if it was said at all.

	At    time.Duration // When it arrived.
	Page  int           `json:",omitempty"`
	Early bool          `json:",omitempty"`
	// Unconfirmed says that it came with a time-out.
	Unconfirmed bool `json:",omitempty"`
}

// Settled reports whether the record is part of an answer. Others keep every promise but freshness.
func (r Record) Settled() bool { return !r.Early && !r.Unconfirmed }

// Compare orders two versions by their numbers.
func (r Record) Compare(other Record) int {
	return cmp.Or(cmp.Compare(r.Seq, other.Seq), cmp.Compare(r.Renewal, other.Renewal))
}

// Publication is what a node says of one of its own records.
type Publication struct {
	Addresses []string
	Saved     bool
}

// Receipt is a receipt as the API showed it.
type Receipt struct {
	Peer      string
	Signature []byte
}

// Writes reports whether the call publishes a version.
func (c *Call) Writes() bool { return c.Op == Provide || c.Op == Withdraw }

// Reads reports whether the call is a lookup.
func (c *Call) Reads() bool { return c.Op == Find || c.Op == Browse || c.Op == Locate }

// Save writes the history as gzipped JSON.
func (h *History) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	packed, _ := gzip.NewWriterLevel(file, gzip.BestSpeed)
	return errors.Join(json.NewEncoder(packed).Encode(h), packed.Close(), file.Close())
}

// Load reads what Save wrote.
func Load(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	packed, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	h := &History{Play: Storms}
	return h, json.NewDecoder(packed).Decode(h)
}
