package record

import (
	"strings"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
)

// Quorum is how many receipts make a record saved.
const Quorum = 8

// A Receipt is a holder's signed word that a record is on its disk, or that a
// version which supersedes it is.
type Receipt struct {
	Peer      identity.Key
	Signature identity.Signature
	// Lot is what was signed, if the signature is for several records. See LotOf.
	Lot string
}

// Acknowledge returns the signature for a receipt of r.
func (r Record) Acknowledge(net network.ID, keys identity.Keyring) identity.Signature {
	return keys.Sign(signable("receipt", net, r.signed))
}

// Covers reports whether the receipt was signed for exactly r. verify is
// identity.Verify, or a Keyring's.
func (rc Receipt) Covers(r Record, net network.ID, verify func(identity.Key, []byte, identity.Signature) bool) bool {
	if rc.Lot == "" {
		return verify(rc.Peer, signable("receipt", net, r.signed), rc.Signature)
	}
	const recordAt = 3
	for rest := rc.Lot; len(rest) >= recordAt; {
		end := min(recordAt+int(rest[1])<<8+int(rest[2]), len(rest))
		if rest[0] >= LeastHeld && rest[recordAt:end] == r.signed {
			return verify(rc.Peer, LotReceipt(net, rc.Lot), rc.Signature)
		}
		rest = rest[end:]
	}
	return false
}

// LeastHeld is the lowest verdict in a lot that is a receipt. See wire.Verdict.
const LeastHeld = 2

// LotOf returns a holder's statement of its verdict on each of several records. There must be one for each.
func LotOf(records []Record, verdicts []byte) string {
	var lot strings.Builder
	for i, r := range records {
		lot.Write([]byte{verdicts[i], byte(len(r.signed) >> 8), byte(len(r.signed))})
		lot.WriteString(r.signed)
	}
	return lot.String()
}

// LotReceipt returns the message that a holder signs for what LotOf has returned.
func LotReceipt(net network.ID, lot string) []byte { return signable("lot receipt", net, lot) }
