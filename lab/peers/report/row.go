// Package report holds what a run of the comparison measures, and turns several
// runs into Markdown tables.
package report

// The systems.
const (
	Libp2p     = "libp2p"
	Mainline   = "mainline"
	Lanternway = "lanternway"
)

// The phases of a run.
const (
	Idle    = "idle"
	Publish = "publish"
	Lookup  = "lookup"
	// First is a lookup that is cancelled at its first record.
	First = "stop-at-first"
)

// A Run is one system under one condition.
type Run struct {
	System, Condition string
	Seed              uint64
	Nodes             int
}

// A Row is one phase of a run.
type Row struct {
	Run
	Phase string
	// Rate is how many operations started in a second.
	Rate float64
	// OK counts the publishes that returned no error, or the lookups that ended in
	// time with the wanted provider. Wrong counts what failed a check.
	OK, Wrong int
	// Done has the seconds that every operation took, and First the seconds to the
	// wanted provider, for the lookups that saw it.
	Done, First []float64 `json:",omitempty"`
	// Replicas has how many live honest nodes hold each record, beside its publisher.
	Replicas []float64 `json:",omitempty"`
	// Gross is what the whole network spent, for each operation, and Net is that less
	// the idle background. In the idle phase both are for one node and one second.
	Gross, Net Cost

	// The rest show whether the machine kept up. Late is the share of packets that
	// were sent over 10 ms behind time, and Unread how many the sockets have dropped so far.
	Cores           int
	CoresUsed, Late float64
	Unread          int64
}

// A Cost is what was spent. Bytes are those of UDP payloads.
type Cost struct {
	Packets, KB, CPUMillis float64
	// Only Lanternway counts its puzzle checks, its key exchanges, and the traffic that
	// is marked as being for a lookup or a publish.
	Puzzles, Exchanges, CallPackets, CallKB float64 `json:",omitempty"`
}

// Plus returns c + f×d.
func (c Cost) Plus(f float64, d Cost) Cost {
	return Cost{
		c.Packets + f*d.Packets, c.KB + f*d.KB, c.CPUMillis + f*d.CPUMillis,
		c.Puzzles + f*d.Puzzles, c.Exchanges + f*d.Exchanges, c.CallPackets + f*d.CallPackets, c.CallKB + f*d.CallKB,
	}
}

// Over returns c divided by n.
func (c Cost) Over(n float64) Cost { return Cost{}.Plus(1/n, c) }
