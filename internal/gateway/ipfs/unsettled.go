package ipfs

import (
	"errors"
	"net/http"
	"slices"

	"github.com/lanternway/lanternway"
)

// A client checks a provider's blocks by their hashes, and a peer by its key. So a record that may be out of date is
// still worth a dial, and the router passes on those of a lookup that has not settled. It never does so for a name.

// reasonHeader says why the lookup behind a response has not settled.
const reasonHeader = "Lanternway-Unsettled"

// withUnconfirmed returns the records of a lookup whether or not it has settled.
func withUnconfirmed(answer lanternway.Answer, err error) []lanternway.Record {
	return slices.Concat(answer.Records, lanternway.Unconfirmed(err))
}

// markUnconfirmed marks those of peers that are not among the settled ones.
func markUnconfirmed(peers, settled []Peer) []Peer {
	for i, p := range peers {
		peers[i].Unconfirmed = !slices.ContainsFunc(settled, func(s Peer) bool { return s.ID == p.ID })
	}
	return peers
}

// reasonOf returns why a lookup that has failed with err has not settled, if err says.
func reasonOf(err error) lanternway.Reason {
	if e, ok := errors.AsType[*lanternway.UnsettledError](err); ok {
		return e.Reason
	}
	return ""
}

// tellReason sets the header of a response whose lookup has not settled.
func tellReason(w http.ResponseWriter, reason lanternway.Reason) {
	if reason != "" {
		w.Header().Set(reasonHeader, string(reason))
		w.Header().Set("Access-Control-Expose-Headers", reasonHeader+", Retry-After")
	}
}
