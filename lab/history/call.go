package history

import (
	"hash/crc32"
	"time"
)

// KeyID names a record key. The numbers need not be dense.
type KeyID int32

// DefaultLimit is how many records a lookup asks for unless it says otherwise.
const DefaultLimit = 20

// A Call is what lookups and publishes have in common. Every call that was begun gets a line, however it ended.
type Call struct {
	Peer    PeerID        `json:"peer"`
	Key     KeyID         `json:"key"`
	Start   time.Duration `json:"start"` // When it was scheduled, even if it was sent later.
	End     time.Duration `json:"end"`
	Outcome Outcome       `json:"outcome"`
	// Cost is what the calling node had sent and received for the call when it returned.
	Cost Cost `json:"cost,omitzero"`
	// CutOff says that the calling peer had no path to any honest peer during the call, and Stranded that it
	// had had none since it started. Only the simulator can tell.
	CutOff   bool `json:"cut_off,omitempty"`
	Stranded bool `json:"stranded,omitempty"`
}

// Outcome is how a call ended.
type Outcome string

// The outcomes of a call.
const (
	OK       Outcome = "ok" // A lookup returned records, or a publish was acknowledged as saved.
	NotFound Outcome = "not-found"
	TimedOut Outcome = "timed-out"
	NotSaved Outcome = "not-saved"
	// Broken is any other end. The checker works out for itself whether the peer had been stopped.
	Broken Outcome = "broken"
)

// A Lookup asks for one page of a key's records. Only follow-ups go beyond the first.
type Lookup struct {
	Call
	Limit    int  `json:"limit,omitempty"`     // 0 means DefaultLimit.
	FollowUp bool `json:"follow_up,omitempty"` // The driver asks again after a miss, every 10 s for 60 s.
	Newcomer bool `json:"newcomer,omitempty"`  // The peer was started for this lookup.
	Watch    bool `json:"watch,omitempty"`     // The peer made it for a watch.
	Light    bool `json:"light,omitempty"`     // The peer is a light client, started for this lookup.
	// Gateway is the peer whose public gateway such a client asked in place of the members, if any.
	Gateway *PeerID `json:"gateway,omitempty"`

	// A follow-up walks the cursor, and has a line for each page. Page counts them from 0, Began is the Start of
	// page 0 on the later ones, and More says that the driver went on to another.
	Page  int           `json:"page,omitempty"`
	Began time.Duration `json:"began,omitempty"`
	More  bool          `json:"more,omitempty"`

	// Cursor is a hash of the cursor that the node offered, or 0. First pages with the same one were drawn by the same lottery.
	Cursor uint32 `json:"cursor,omitempty"`

	// First is when the first verified record arrived. Left out, it is End.
	First   time.Duration `json:"first,omitempty"`
	Records []Record      `json:"records,omitempty"`
	// Unconfirmed are the records that came with a time-out, and Reason is why the node could not settle the lookup.
	Unconfirmed []Record `json:"unconfirmed,omitempty"`
	Reason      string   `json:"reason,omitempty"`
	// Dead are the withdrawals and the expired versions that the node verified. Only the simulator can tell.
	Dead []Record `json:"dead,omitempty"`
	// Held says of a key that was not found that an honest peer had a live record of it. Only the simulator can tell.
	Held bool `json:"held,omitempty"`
	// Holders are those peers, some of which may be paused.
	Holders []PeerID `json:"holders,omitempty"`

	// Online says that it asked who is online. Answered is when an owner on the page was first known to be, and
	// CheckCost the part of Cost that finding out took. A real run knows neither, and gives End and nothing.
	Online    bool          `json:"online,omitempty"`
	Answered  time.Duration `json:"answered,omitempty"`
	CheckCost Cost          `json:"check_cost,omitzero"`

	// Asks are the peers whom it asked, in order. Only a sample of a real run's lookups has them.
	Asks []Ask `json:"asks,omitempty"`
}

// An Ask is a lookup's first request to one peer.
type Ask struct {
	Peer PeerID `json:"peer"`
	// Path and By are as the node gives them: the path that the request was on, and the step whose reply named the peer.
	Path int `json:"path,omitempty"`
	By   int `json:"by,omitempty"`
	// Named is how many members its reply listed.
	Named int `json:"named,omitempty"`
	// At is how long after the lookup began it was sent, and Took how long the reply took, if one came.
	At   time.Duration `json:"at,omitempty"`
	Took time.Duration `json:"took,omitempty"`
	// Wire is the round trip that the run gives the two peers.
	Wire    time.Duration `json:"wire"`
	Outcome string        `json:"outcome"`
}

// A Publish saves a new record, an update or a withdrawal. The calling peer is the owner.
type Publish struct {
	Call
	Point uint64 `json:"point"` // Where the key lies.
	// Record is what was saved. If the publish was not acknowledged, only Withdrawn, Value and Expires matter, and the
	// driver reckons Expires from Start and the lifetime that it asked for.
	Record Record `json:"record"`
	Renew  bool   `json:"renew,omitempty"` // The owner's node is to keep the record alive.

	// Signers are the peers whose receipts the driver found valid for exactly this record.
	Signers     []PeerID `json:"signers,omitempty"`
	BadReceipts int      `json:"bad_receipts,omitempty"`

	// Settled marks a record that no client asked for: the simulator put it in place before the run, or the node saved
	// its own address or a key of a batch. End is a time by which it was saved. It does not count as a call.
	Settled bool `json:"settled,omitempty"`
	// Batch marks those of them that are keys of a batch. Their receipts are judged, unlike the others'.
	// Start is when the owner was given the batch.
	Batch bool `json:"batch,omitempty"`
	// Unproven says that the owner calls such a key saved, but has shown no receipts for it.
	Unproven bool `json:"unproven,omitempty"`
}

// An Import is what a batch of new keys cost its owner, from when it was given them until it had saved the last.
// If it never did, Until is when it was told to withdraw them, or else when the run ended.
type Import struct {
	Peer  PeerID        `json:"peer"`
	From  time.Duration `json:"from"`
	Until time.Duration `json:"until"`
	// Sent is all that the owner sent meanwhile, for any purpose.
	Sent Cost `json:"sent"`
	// MostAddresses is the most remote addresses with which it exchanged packets in any two minutes of that time.
	MostAddresses int `json:"most_addresses"`
}

// A Plant is an attacker sending valid records of its accomplices to the honest holders of the key that lies at Point.
type Plant struct {
	Point  uint64        `json:"point"`
	At     time.Duration `json:"at"`
	Owners []PeerID      `json:"owners"`
}

// A Record is one version of what an owner says about a key.
type Record struct {
	Owner PeerID `json:"owner"`
	Seq   uint64 `json:"seq,omitempty"`
	// Expires is the signed expiry less [Run.Epoch].
	Expires   time.Duration `json:"expires"`
	Withdrawn bool          `json:"withdrawn,omitempty"`
	Digest    uint32        `json:"digest,omitempty"` // Of the signed bytes.
	// Forged is the driver's finding that the owner did not sign these bytes for the key that was asked.
	Forged bool `json:"forged,omitempty"`
	// OwnerCutOff says that the owner had had no path to any honest peer for a minute when a lookup for the record began.
	OwnerCutOff bool `json:"owner_cut_off,omitempty"`
	// Value is the [ValueDigest] of a pointer's value, or 0 if the record has none.
	Value uint32 `json:"value,omitempty"`
	// Presence is what the lookup said of the owner, if it was asked to.
	Presence Presence `json:"presence,omitempty"`
}

// A Presence says whether an owner is online.
type Presence string

// The presences.
const (
	Online  Presence = "online"
	Offline Presence = "offline"
	Unknown Presence = "unknown"
)

// Digest returns a short fingerprint of a signed record. It need not resist an attacker, since the signature does
// that: it only tells apart two records that claim to be the same version.
func Digest(signed []byte) uint32 { return crc32.ChecksumIEEE(signed) }

// ValueDigest returns a fingerprint of a pointer's value, which is never 0.
func ValueDigest(value string) uint32 { return max(Digest([]byte(value)), 1) }

// Omitted counts publishes that have no line of their own, to keep a very large history small. A driver may omit a
// publish only if it ended before the measured time, no other call names its key, and it either failed or was
// acknowledged with receipts that the checker's own code accepted on the spot.
type Omitted struct {
	Publishes int `json:"publishes"`
	Saved     int `json:"saved"`
}
