package sim

import (
	"time"

	"github.com/lanternway/lanternway/lab/plan"
)

// An event is something that is to happen to one peer.
type event struct {
	at time.Duration
	// tie orders events of the same time. It names who scheduled the event, and
	// how many they had scheduled before.
	tie    uint64
	packet *packet
	peer   plan.PeerID
	kind   eventKind
}

type eventKind uint8

const (
	arrival  eventKind = iota // of packet
	alarm                     // the peer's deadline may have come
	synced                    // its disk may have finished a batch
	readable                  // it is throttled, and may read another packet
	ordered                   // the shard's next order is due
)

func (e *event) before(other *event) bool {
	return e.at < other.at || e.at == other.at && e.tie < other.tie
}

// A queue is a heap of events. It has four children to a parent, which halves
// the cache lines touched, and avoids container/heap's calls and allocations.
type queue []event

const fanOut = 4

func (q *queue) push(e event) {
	*q = append(*q, e)
	heap, i := *q, len(*q)-1
	for ; i > 0 && e.before(&heap[(i-1)/fanOut]); i = (i - 1) / fanOut {
		heap[i] = heap[(i-1)/fanOut]
	}
	heap[i] = e
}

func (q *queue) pop() event {
	heap, n := *q, len(*q)-1
	first, last := heap[0], heap[n]
	i := 0
	for child := 1; child < n; child = i*fanOut + 1 {
		least := child
		for c := child + 1; c < min(child+fanOut, n); c++ {
			if heap[c].before(&heap[least]) {
				least = c
			}
		}
		if !heap[least].before(&last) {
			break
		}
		heap[i], i = heap[least], least
	}
	heap[i] = last
	heap[n], *q = event{}, heap[:n]
	return first
}
