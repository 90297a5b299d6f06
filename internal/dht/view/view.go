// Package view has the one value that says how far a peer can trust what it sees of the network. The top of the core
// produces it, and the parts below only read it.
package view

import "time"

// A Source returns the peer's View as it is now. It changes nothing, and is cheap enough to call at each step.
type Source func() View

// Sound is the Source of a peer that has no reason for doubt. It is for parts that run alone.
func Sound() View { return View{} }

// A View is how a peer stands on four independent questions. In each, the zero value is the sound state, and a higher
// one is worse.
type View struct {
	// Link says whether the peer is in touch with others.
	Link Link
	// Lists says how complete its lists of members are.
	Lists Lists
	// Trust says whether the members in those could all be Sybils.
	Trust Trust
	// Holding says whether the records that it holds for others are up to date.
	Holding Holding

	// Size is the size of network that each lookup must see signs of. It is 0 if Trust is Verified, or if the peer has
	// been told of too few members to judge by density.
	Size float64
	// Hearsay says that Size is only the word of the bootstrap peers, who may all be liars.
	Hearsay bool
	// Least is how many members must answer each lookup in that second case, and LeastToDeny how many for it to say that
	// a key has no more records.
	Least, LeastToDeny int
	// Unvouched says that a newcomer has heard too few of its bootstrap peers to call a record saved.
	Unvouched bool
	// Lost says that the community's records may be with members whom the peer has never heard of, since it goes back
	// to a founder that had lost its store. It must not say that a key has nothing.
	Lost bool
	// Returning says that the peer is a member that was away, and whose own records may still be old. That is a sign
	// which no liar can give it that others have been away too.
	Returning bool
	// Witnesses is how many replicas must say that a key has no more, while the peer has yet to account for members who
	// may have saved records meanwhile. Otherwise it is 0.
	Witnesses int
	// Expects says that the peer knows of other members, and so expects replies. Answered is when it sent the latest
	// request that had a prompt one.
	Expects  bool
	Answered time.Time
}

// CutOff reports whether there are other members, and no request since the given time has had a prompt reply.
func (v View) CutOff(since time.Time) bool { return v.Expects && v.Answered.Before(since) }

// A Link is the state of a peer's contact with others.
type Link uint8

// The states of a link.
const (
	Connected Link = iota
	// Deaf means that nothing has reached the peer for half of the time after which others would take it for dead.
	Deaf
	// Shunned means that most members refuse it because of its clock.
	Shunned
	// Alone means that it knows of nobody, and nobody has come to it.
	Alone
)

// Lists is the state of a peer's lists of members.
type Lists uint8

// The states of the lists.
const (
	Mature Lists = iota
	// Young lists are complete, but too new to be relied on alone, or a bootstrap peer may yet show that they are not.
	Young
	// Missing means that the peer has no list of its own zone to draw a fair sample from. A light client never has.
	Missing
)

// Trust is how far a newcomer has got in showing that it sees the real network.
type Trust uint8

// The degrees of trust. From Likely on, each lookup must bear out View.Size or View.Least.
const (
	Verified Trust = iota
	// Likely means that the peer lists more members than Sybils usually account for, though parts may have only those.
	Likely
	// Short means that Sybils could be all whom it lists.
	Short
	// Unproven means that no lookup may settle until gossip has shown more members. One home is too small a sample.
	Unproven
	// Stuck means that the lists are still short after all their passes, or all the time that those should take. A home
	// that is dense enough is then chance, so no lookup settles, and waiting is unlikely to help.
	Stuck
)

// Holding is the state of the records that a member holds for others.
type Holding uint8

// The states of those records.
const (
	Current Holding = iota
	// CatchingUp means that the member has just started or come back, and is copying from its neighbours.
	CatchingUp
	// AskingBack means that it took itself for the only member, and has yet to hear whom its first callers or its
	// earlier clients know.
	AskingBack
	// Misled means that it is a newcomer, and every other member that it has listed has been caught lying.
	Misled
)
