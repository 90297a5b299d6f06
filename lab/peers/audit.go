package main

import (
	"crypto/ed25519"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
)

// A shownRecord is one that a lookup of key returned, early or in its answer.
type shownRecord struct {
	key    record.Key
	record record.Record
}

// show keeps r for the audit, and returns its owner.
func (l *lanterns) show(key record.Key, r record.Record) (node int) {
	l.mu.Lock()
	l.shown[shownRecord{key, r}] = true
	l.mu.Unlock()
	return l.nodeOf(r.Owner())
}

// audit counts the bad records and unearned acknowledgements since the last audit.
// It runs between phases, so that its signature checks are not taken for the nodes'.
func (l *lanterns) audit() (wrong int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	for s := range l.shown {
		if r := s.record; r.Key() != s.key || !r.Live(now) || r.Verify(now, networkID, rules.MaxLifetime, auditor{}) != nil {
			wrong++
		}
	}
	for _, result := range l.saved {
		if l.signers(result) < record.Quorum {
			wrong++
		}
	}
	clear(l.shown)
	l.saved = nil
	return wrong
}

func (l *lanterns) signers(saved dht.Result) int {
	signers := map[identity.Key]bool{}
	for _, receipt := range saved.Receipts {
		if l.nodeOf(receipt.Peer) >= 0 && receipt.Covers(saved.Records[0], networkID, auditor{}.Verify) {
			signers[receipt.Peer] = true
		}
	}
	return len(signers)
}

// An auditor only verifies, and with another library than the nodes'.
type auditor struct{ identity.Keyring }

func (auditor) Verify(signer identity.Key, message []byte, signature identity.Signature) bool {
	return ed25519.Verify(signer[:], message, signature[:])
}
