package history

import "time"

// A CallID tells a call from all others of its run.
type CallID struct {
	Peer  PeerID        `json:"peer"`
	Key   KeyID         `json:"key"`
	Start time.Duration `json:"start"`
}

// A Wrong is a result that the checker found wrong: a violation, or a lookup that lacked an owner and had an excuse.
type Wrong struct {
	Kind string `json:"kind"`
	What string `json:"what"`
	// Calls are those that show it, in words, and Lookups name those of them that were lookups.
	Calls   []string `json:"calls"`
	Lookups []CallID `json:"lookups,omitempty"`
	// Peers are the honest ones among the callers, their gateways and the signers of their receipts.
	Peers []PeerID `json:"peers"`
}
