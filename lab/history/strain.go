package history

import (
	"math/bits"
	"time"
)

// Strain says how hard one machine of a real run was working during a stretch of time.
type Strain struct {
	Machine int           `json:"machine,omitempty"`
	From    time.Duration `json:"from"`
	Until   time.Duration `json:"until"`
	// CPU is in thousandths of all that the machine has, and Memory in MiB at the end of the stretch.
	CPU    Use    `json:"cpu"`
	Memory Use    `json:"memory"`
	Delays Delays `json:"delays"`
}

// Use says what takes how much of a machine: the honest nodes, the lab with its attackers and its delay queue, and
// everything together.
type Use struct {
	Nodes int64 `json:"nodes"`
	Lab   int64 `json:"lab"`
	All   int64 `json:"all"`
	// Stolen is the part of all processor time in which a virtual machine had work, but its host ran something else.
	Stolen int64 `json:"stolen,omitempty"`
	// Kernel is the part of All in system calls, and Interrupts that in interrupts, which are nearly all for packets.
	Kernel     int64 `json:"kernel,omitempty"`
	Interrupts int64 `json:"interrupts,omitempty"`
	// Disk is no part of All. It is the time in which a core was idle while something waited for the disk.
	Disk int64 `json:"disk,omitempty"`
}

// Delays says how well the firewall of a real run kept the packets' delays.
type Delays struct {
	// Late[i] counts the packets that were let through less than 2^i quarters of a millisecond late, and are not
	// counted before it.
	Late []int64 `json:"late"`
	// Dropped counts those that were lost because the queue had fallen too far behind.
	Dropped int64 `json:"dropped,omitempty"`
}

const lateUnit = time.Millisecond / 4

// Add counts one packet.
func (d *Delays) Add(late time.Duration) { d.count(bits.Len64(uint64(max(late, 0)/lateUnit)), 1) }

// Merge counts all the packets of another.
func (d *Delays) Merge(other Delays) {
	d.Dropped += other.Dropped
	for i, packets := range other.Late {
		d.count(i, packets)
	}
}

func (d *Delays) count(i int, packets int64) {
	for len(d.Late) <= i {
		d.Late = append(d.Late, 0)
	}
	d.Late[i] += packets
}

// Packets returns how many packets were let through.
func (d *Delays) Packets() (packets int64) {
	for _, n := range d.Late {
		packets += n
	}
	return packets
}

// Within returns a bound on the lateness of the given share of the packets.
func (d *Delays) Within(share float64) time.Duration {
	left := share * float64(d.Packets())
	for i, n := range d.Late {
		if left -= float64(n); left <= 0 {
			return lateUnit << i
		}
	}
	return 0
}
