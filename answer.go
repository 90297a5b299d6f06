package lanternway

import (
	"bytes"

	"github.com/lanternway/lanternway/internal/record"
)

// addEffort adds the cost and the steps of a further lookup for the same answer.
func (a *Answer) addEffort(page Answer) {
	first := len(a.Steps)
	for _, s := range page.Steps {
		if s.By >= 0 {
			s.By += first
		}
		a.Steps = append(a.Steps, s)
	}
	a.Cost = Traffic{a.Cost.Packets + page.Cost.Packets, a.Cost.Bytes + page.Cost.Bytes}
	a.Attacked = a.Attacked || page.Attacked
}

// revise is for an answer that has waited, for further lookups or for its caller. It drops the records that have
// expired meanwhile, updates those that another call has outdated, and puts the owners who are online first.
// It reports whether every owner who is not blocked still has its record. Otherwise the answer is not to be relied on,
// since the owner may have renewed it.
func (n *Node) revise(a *Answer) (whole bool) {
	if len(a.Records) == 0 {
		return true
	}
	var signed []record.Record
	known := map[PeerKey]Record{}
	for _, r := range a.Records {
		if parsed, err := record.Parse(string(r.Signed)); err == nil && !n.blocked.Has(r.Owner) {
			signed, known[r.Owner] = append(signed, parsed), r
		}
	}
	a.Records = n.recordsFrom(n.driver.Returnable(signed))
	for i, r := range a.Records {
		was := known[r.Owner]
		a.Records[i].Presence, a.Records[i].Reach, a.Records[i].Obstacle = was.Presence, was.Reach, was.Obstacle
		if bytes.Equal(r.Signed, was.Signed) {
			a.Records[i].Addresses = was.Addresses // They may have the IPs of a later heartbeat.
		}
	}
	rank(a.Records)
	return len(a.Records) == len(signed) && len(signed) > 0
}
