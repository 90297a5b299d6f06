package lookup

import (
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/wire"
)

// A Step is one peer that a lookup asked, and what came of it. Steps are the
// lookup's explanation of itself.
type Step struct {
	Contact wire.Contact
	// Path is the disjoint path that led to it, counted from 0.
	Path int
	// By is the index of the step that named this peer, or -1 for our own lists.
	By int
	// Asked is when it first was, and Took is how long from then the reply took, if one came.
	Asked time.Time
	Took  time.Duration
	// Named is how many contacts the reply had.
	Named   int
	Outcome Outcome
}

// An Outcome is what came of asking a peer.
type Outcome uint8

// The outcomes from Routed on are those of a peer that answered in good form.
const (
	Unasked  Outcome = iota // only known of
	Waiting                 // asked, and not given up on
	Silent                  // no reply in time: gone, blocked from us, or stalling
	Refused                 // alive, but busy or catching up
	Impostor                // without valid work
	Lied                    // sent a forgery, or claimed what it could not show
	Routed                  // named other peers, or held nothing
	Stale                   // held an older version than another peer did
	Held                    // held the answer
)

func (o Outcome) String() string {
	return [...]string{"unasked", "waiting", "silent", "refused", "impostor", "lied", "routed", "stale", "held"}[o]
}

// Answered reports whether the peer gave an answer that could be used.
func (o Outcome) Answered() bool { return o >= Routed }

// A Peer is a member that a lookup was told of, or a peer that it asked for a list.
type Peer struct {
	Step
	// Tries counts the requests sent to it until it first replied.
	Tries int
	// RoundTrip is that of its last reply to the question. Unlike Took, it leaves out earlier tries and our own queue.
	RoundTrip time.Duration
	// Prompt says that it had replied by the time that the silent were last asked again.
	Prompt bool
	// CatchingUp says that it has refused because it does not serve yet.
	CatchingUp bool
	// Left says that it has refused because strangers no longer reach it.
	Left bool
	// Full says that it has refused for want of room, which asking again will not mend.
	Full bool
	// Replica says that its answer counts towards the quorum.
	Replica bool
	// Unsure says that it may lack records, by its own word. If it is no replica, it has some that it may not show yet.
	Unsure bool
	// Lost says that it is unsure because it goes back to a founder without its store.
	Lost bool

	// index is its place among the steps. namers counts the lists that have it.
	index, namers int
	// afterWave is how many waves the roll calls had had when it was last sent the question, and given time to answer.
	afterWave int
	// missed is how many requests in a row it has missed, and missedBefore how many when this lookup first asked it.
	// tracked says that our own list keeps that count between lookups, and listed that it is known to be a member.
	missed, missedBefore int
	tracked, listed      bool
	// sole says that it is a member, and that no other can have its position.
	// soleInSubnet says that no other is in its subnet, which is then known.
	sole, soleInSubnet bool
	subnet             network.Subnet
	// elder says that it was in the replica set before a Sybil cluster came.
	elder bool
	// lapsed says that it is no longer listed, so its silence says nothing about the members.
	lapsed bool
	// wasGone says that it had then been silent for long.
	wasGone bool
	// pinged says that it was pinged for being silent, and mute that it has answered the ping alone.
	pinged, mute bool
	// resampled says that it is a lister who has been asked for more of a dense replica set.
	resampled bool
	// answeredFirstTry says that the first request with the question has had a reply, however late.
	answeredFirstTry bool
	// doubted says that its announcement has been asked for, and announced that it has been shown.
	doubted, announced bool
	// late says that its first list has new names, and came too late for them to be asked in this round.
	late bool
	// premature says that the members in its list have not yet had as long to answer as it took itself.
	premature bool
	// timedOut is how old the lookup was when its first question had had its time, or 0 until then.
	timedOut time.Duration
	// outgrown says that it may have had no room for a newer version than it gave, or for another record.
	outgrown bool
	// needs are the sources that it has yet to catch up from, and awaits those without which it may show old versions.
	// outdated says that there are others like that, whom no reader can ask. named counts all that it has ever named.
	needs, awaits []*source
	outdated      bool
	// restored says that it is just back on a backup.
	restored bool
	// current is as in its answer.
	current bool
	named   int
	// toldAll says that it has sent all that it has of the page, or has answered as a source.
	toldAll bool
	// filling says that it is catching up, and hasPage that it lists a record.
	filling, hasPage bool
	// busy says that its last refusal was for want of time.
	busy bool
	// advice is what it declined the question with, and overruled says that it has been asked again since.
	advice    wire.Advice
	overruled bool
	// seesUs is the address that its answer was sent to.
	seesUs netip.AddrPort
}

// Replied reports whether p has been heard from at all.
func (p *Peer) Replied() bool { return p.Outcome >= Refused && p.Outcome != Impostor }

// inQuorum reports whether p counts towards a quorum. One that has been caught lying
// does too. It could have counted by lying better, so that costs no safety.
func (p *Peer) inQuorum() bool { return p.Replica || p.Outcome == Lied }

// gaveAnswer reports whether p has said anything but that it is busy. A lister whose names
// have not had their time yet must not pass for a sign that the honest members have been heard.
func (p *Peer) gaveAnswer() bool {
	if !p.Replied() || p.late || p.premature {
		return false
	}
	return p.Outcome > Refused || !p.busy
}

// members are the peers that a lookup has put its question to.
type members []*Peer

// with adds p. A position of 0 is unknown, and may turn out to be anyone's.
func (ms members) with(p *Peer) members {
	p.sole, p.soleInSubnet, p.subnet = p.Contact.Position != 0, true, network.SubnetOf(p.Contact.Addr.Addr())
	for _, other := range ms {
		if other.subnet == p.subnet {
			other.soleInSubnet, p.soleInSubnet = false, false
		}
		theirs, ours := other.Contact.Position, p.Contact.Position
		if theirs == ours || theirs == 0 || ours == 0 {
			other.sole, p.sole = false, false
		}
	}
	if ms == nil {
		ms = make(members, 0, usualHome)
	}
	return append(ms, p)
}

// answeredElsewhere reports whether p's ID has been heard at another address. One ID has one vote.
func (ms members) answeredElsewhere(p *Peer) bool {
	return !p.sole && slices.ContainsFunc(ms, func(other *Peer) bool {
		return other.Contact.Position == p.Contact.Position && other != p && other.Outcome >= Lied
	})
}

// addressTaken reports whether another ID has answered at p's address. Answers are sealed, so p cannot be there.
func (ms members) addressTaken(p *Peer) bool {
	return slices.ContainsFunc(ms, func(other *Peer) bool {
		return other.Outcome >= Lied && other.Contact.Addr == p.Contact.Addr
	})
}

// undecided reports whether asking p again could tell us more.
func (p *Peer) undecided() bool { return !p.Replica && !p.Full && p.Outcome != Lied }

func (p *Peer) isThere() bool { return p.Replied() || p.mute }

func (p *Peer) worthPinging() bool { return p.Outcome == Waiting && !p.pinged && !p.wasGone }

func (p *Peer) vouches() bool { return p.Replica && !p.Unsure }

func isReplica(p *Peer) bool { return p.Replica }

func anyone(*Peer) bool { return true }

// distinct leaves out the wrong addresses of those who have answered.
func (ms members) distinct() []*Peer {
	return slices.DeleteFunc(slices.Clone(ms), ms.answeredElsewhere)
}

// silent reports whether p has replied at none of its addresses.
func (ms members) silent(p *Peer) bool { return !p.Replied() && !ms.answeredElsewhere(p) }

// gone reports whether p had been silent for long, and has let this lookup's own request go unanswered too. If any such
// member has answered, the others may be back as well. Being gone only spares a lookup the wait: p keeps its seat.
func (ms members) gone(p *Peer) bool {
	back := func(other *Peer) bool { return other.wasGone && other.Replied() }
	return p.wasGone && p.timedOut > 0 && !slices.ContainsFunc(ms, back)
}

// unheardIn returns the members in ball who have answered at none of their addresses, each once.
func (ms members) unheardIn(ball keyspace.Ball) (unheard []*Peer) {
	for _, p := range ms.distinct() {
		counted := slices.ContainsFunc(unheard, func(other *Peer) bool { return other.Contact.Key == p.Contact.Key })
		if p.Outcome < Lied && ball.Has(p.Contact.Position) && !counted {
			unheard = append(unheard, p)
		}
	}
	return unheard
}

// heardIn counts the IDs in ball that have given an answer.
func (ms members) heardIn(ball keyspace.Ball) int {
	return countIDs(ms, func(p *Peer) bool { return p.gaveAnswer() && ball.Has(p.Contact.Position) })
}

func (ms members) answered() int {
	return count(ms, func(p *Peer) bool { return p.Outcome.Answered() })
}

// answerRate returns the share of peers who gave an answer.
func answerRate(peers []*Peer) float64 {
	return float64(count(peers, (*Peer).gaveAnswer)) / float64(max(len(peers), 1))
}

func contactsOf(peers []*Peer, wanted func(*Peer) bool) (contacts []wire.Contact) {
	for _, p := range peers {
		if wanted(p) {
			contacts = append(contacts, p.Contact)
		}
	}
	return contacts
}

func count(peers []*Peer, wanted func(*Peer) bool) (n int) {
	for _, p := range peers {
		if wanted(p) {
			n++
		}
	}
	return n
}

// countIDs counts the members that any of the wanted peers stands for. One may have been asked in several ways, and
// liars can name it at several addresses.
func countIDs(peers []*Peer, wanted func(*Peer) bool) int {
	seen := make([]keyspace.Point, 0, 2*usualHome)
	for _, p := range peers {
		if wanted(p) {
			seen = append(seen, p.Contact.Position)
		}
	}
	slices.Sort(seen)
	return len(slices.Compact(seen))
}
