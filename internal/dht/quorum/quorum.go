// Package quorum decides whether a version is saved, for an owner that has sent it itself and for one that has used
// delegates alike. It has only pure functions of what was heard. passed.go estimates how many members were passed over.
package quorum

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

const (
	// maxPassed is how many reachable members may be closer than the last of the signers without having
	// signed. With up to 12 the signers are among the closest 20. The rest is for members who are not listed yet.
	maxPassed = 8
	// maxUnsigned is how many may be if all of the unsigned are counted, and the list is not lagging.
	maxUnsigned = 11
	// MinTries is how often a member must have been silent before it may be taken for unreachable.
	MinTries = 3
	// Lying delegates can keep a record from all the honest members of its home, if those are no more than the members
	// who have not signed. Each of those beyond fewUnsigned takes one more delegate who has tried, up to EnoughTries.
	// That keeps the chance under 1 in 100,000, as docs/design/odds.md derives.
	fewUnsigned, EnoughTries = 3, 8
)

// The reasons why a version is not saved.
var (
	// ErrFewHolders means that some members have signed, and that the network has too few who answer to make a quorum.
	ErrFewHolders   = errors.New("short of holders")
	ErrUnintroduced = errors.New("most of the peers that this node started from do not answer, and the rest may be hiding the network from it")
	ErrWithheld     = errors.New("the peers that signed for the record do not hand it out")

	ErrUnsettled = errors.New("too few peers answered")
	// ErrFewAnswer is ErrFewHolders for a peer that hears so few of the members that the fault may be its own.
	ErrFewAnswer    = errors.New("most members are silent")
	errHomeNotReady = errors.New("most of the closest peers are busy or catching up")
	ErrMayAllLie    = errors.New("so many members are silent that those who signed may all be fakes")
	// ErrOutnumbered is that of a failed roll call.
	ErrOutnumbered = errors.New("enough peers signed, but too few of all members answer, so this node may be cut off from the rest")
	ErrUnbridged   = errors.New("most members have only the IP version that this node lacks, and no member with both " +
		"has passed it on to them")
	errFewSigned = fmt.Errorf("fewer than %d of the closest %d peers signed", record.Quorum, keyspace.K)
	// ErrNoRoom ends a sentence about so many full members that the rest are no quorum.
	ErrNoRoom = errors.New("have no room")
)

// A Response is what a member has done about a version.
type Response uint8

// The responses.
const (
	Silent Response = iota
	// Refused is for any reply without a receipt, but for the next three.
	Refused
	CatchingUp
	OutOfRoom
	Lied
	Signed
)

// A Replica is a member of a key's home, or one that was asked in place of those.
type Replica struct {
	Position keyspace.Point
	Response Response
	// Tries is how often the owner has itself asked it. Prompt says that it had answered before the last round.
	Tries  int
	Prompt bool
	// Self says that it is the owner. Gone says that it has been silent for long, and Unshown that only a lister's word
	// makes it a member.
	Self, Gone, Unshown bool
	// Reach is how far its own closest keyspace.K members are from the key. Only the receipt for a lot says so.
	Reach keyspace.Distance
}

func (r Replica) hasSigned() bool { return r.Response == Signed }

// HasReplied reports whether it has said anything.
func (r Replica) HasReplied() bool { return r.Response != Silent }

// IsUnreachable reports whether it has had all its tries.
func (r Replica) IsUnreachable() bool { return !r.HasReplied() && r.Tries >= MinTries }

// A Write is all that is known about how one version has fared.
type Write struct {
	Point      keyspace.Point
	Withdrawal bool
	// Replicas are the closest first. One that liars have named at several addresses may come more than once.
	Replicas []Replica
	// Left counts those who were asked too, and have said that they are members no more.
	Left int

	// Size estimates the network's, and Growing says that it has lately grown.
	Size    float64
	Growing bool
	// Crowded says that IDs crowd around the key, and Canvassed that all of those have been asked.
	Crowded, Canvassed bool
	// MayBeSlow says that the silent have not had all their time, and SeemsSlow that there is a sign of slow members.
	MayBeSlow, SeemsSlow bool
	// MayAllBeSybils says that so many members are silent that Sybils could be as many as the signers.
	MayAllBeSybils bool
	// Outnumbered says that they may be the larger side of a partition, whose readers would deny the record, or
	// settle on the version before.
	Outnumbered bool
	// Unvouched is as in a view.View.
	Unvouched bool

	// Unsettled says that its lookup has given up before enough members had answered.
	Unsettled bool
	// Delegated says that others have done the sending, and Delegates is how many have tried the unsigned.
	Delegated bool
	Delegates int
	// InTouch says that some peer beyond the LAN has answered the owner since the offer began. It is not set on a copied
	// folder, whose own store may lack what the silent have.
	InTouch bool
	// Withheld says that no signer would hand the record out.
	Withheld bool
	// Beyond are the key's closest members in the IP version that the owner lacks, if most members have only that.
	Beyond []Replica
}

// Verdict returns nil if the version is saved. The error is ErrFewHolders if readers get it all the same.
func (w *Write) Verdict() error {
	err := w.Shortfall()
	switch {
	case w.Unsettled && (err == nil || w.Signers() == 0):
		return ErrUnsettled
	case err == nil:
		return w.objection()
	case w.Unsettled || !w.Exhausted():
		return err
	case !w.findable() && slices.ContainsFunc(w.Replicas, func(r Replica) bool { return r.Response == CatchingUp }):
		return err // That member is there, and will sign soon.
	case !w.findable():
		return fmt.Errorf("%w; %w", err, ErrFewAnswer)
	}
	return w.shortOfHolders(err)
}

// objection returns why a quorum of the closest is not enough, if there is a reason.
func (w *Write) objection() error {
	switch {
	case w.MayAllLie():
		return w.shortOfHolders(ErrMayAllLie)
	case w.Outnumbered:
		return w.shortOfHolders(ErrOutnumbered)
	case w.Withheld:
		return ErrWithheld
	case w.Unvouched:
		return ErrUnintroduced
	case !HasCrossed(w.Beyond):
		return w.shortOfHolders(ErrUnbridged)
	}
	return nil
}

// IsForSilence reports whether err says that a quorum has signed, and that too many other members are silent.
func IsForSilence(err error) bool {
	return errors.Is(err, ErrMayAllLie) || errors.Is(err, ErrOutnumbered)
}

func (w *Write) shortOfHolders(why error) error {
	if w.Withdrawal {
		return fmt.Errorf("%w; the withdrawal is in effect, but is %w", why, ErrFewHolders)
	}
	return fmt.Errorf("%w; the record can be found already, but is %w", why, ErrFewHolders)
}

// Shortfall returns why the signers are not record.Quorum of the closest keyspace.K reachable peers, or nil.
func (w *Write) Shortfall() error {
	// A name that is not shown to be a member's counts only until there has been time for that.
	members := without(w.Replicas, func(r Replica) bool { return r.Unshown && r.Tries >= MinTries })
	alive := count(members, Replica.HasReplied)
	full := count(members, func(r Replica) bool { return r.Response == OutOfRoom })
	home := min(len(members), membership.HomeSize)
	mostlyFull := full > min(home, keyspace.K)-record.Quorum && 2*full > home
	switch {
	case alive < record.Quorum && !(mostlyFull && w.Delegated):
		return fmt.Errorf("it takes %d peers that strangers can reach, and only %d answered", record.Quorum, alive)
	case w.Signers() >= record.Quorum && !w.Crowded && w.mayRestOnLiars(w.withoutGone(members)):
		return errHomeNotReady
	case w.Signers() >= record.Quorum && w.areClosest(members):
		return nil
	case mostlyFull:
		return fmt.Errorf("%w, and %d %w", errFewSigned, full, ErrNoRoom)
	case full > 0:
		return fmt.Errorf("%w, and %d have no room", errFewSigned, full)
	}
	return errFewSigned
}

// areClosest reports whether a quorum of signers is among the closest keyspace.K reachable members.
func (w *Write) areClosest(members []Replica) bool {
	if w.Delegated && (!w.listsAgree() || w.Delegates < w.DelegatesNeeded()) {
		return false
	}
	// In so small a network each is among the closest, and a newcomer calls on all the others before it serves.
	tried := !slices.ContainsFunc(members, func(r Replica) bool { return !r.HasReplied() && r.Tries < MinTries })
	if tried && max(w.Size, float64(len(members))) <= keyspace.K {
		return true
	}
	members = w.withoutGone(members)
	// The signers of a lot have said that the list lacks nobody.
	listIsWhole := w.Delegated || (!w.Growing && !w.Crowded)
	return w.passed(members) <= maxPassed || (listIsWhole && unsigned(members) <= mostUnsigned(members))
}

// mostUnsigned returns how many members may be closer than the last signer of a quorum without having signed. The place
// that is kept for an unlisted member may go to one that is unreachable, since the promise holds even if that is slow.
func mostUnsigned(members []Replica) int {
	if unsigned(without(members, Replica.IsUnreachable)) < unsigned(members) {
		return keyspace.K - record.Quorum
	}
	return maxUnsigned
}

func (w *Write) withoutGone(members []Replica) []Replica {
	if w.SeemsSlow || w.Crowded {
		return members
	}
	return without(members, func(r Replica) bool { return r.Gone })
}

// listsAgree reports whether a majority of a home put the last signer of a quorum among their own closest members. They
// hear of a newcomer minutes before anyone else does. An offer asks some of them for their lists instead.
func (w *Write) listsAgree() bool {
	_, last, signed := closerThanQuorum(w.Replicas, false)
	distance := w.Point.To(last) | keyspace.Everywhere>>32 // A lot knows only the start of each position.
	agreeing := count(w.Replicas, func(r Replica) bool { return r.Reach >= distance })
	return signed && agreeing >= min(lookup.Quorum-1, len(w.Replicas)/2+1)
}

// DelegatesNeeded returns how many must have tried the members who have not signed.
func (w *Write) DelegatesNeeded() int {
	return min(len(w.Replicas)-w.Signers()-fewUnsigned, EnoughTries)
}

// mayRestOnLiars reports whether the signers of a home are no more than Sybils explain, and are outnumbered by members
// who are busy or catching up. Those are not gone, and Sybils sign at any time. Those who are catching up have kept the
// record, so they need not be waited for once so many around them have signed that some must be honest.
func (w *Write) mayRestOnLiars(members []Replica) bool {
	all := w.Signers()
	hasHonest := all >= lookup.Quorum && !threat.MayAllBeSybils(all, w.Size, float64(all)/float64(len(w.Replicas)))
	signers, open := 0, 0
	for _, r := range members {
		switch {
		case signers+open == membership.HomeSize:
		case r.hasSigned():
			signers++
		case r.Response == Refused, r.Response == CatchingUp && !hasHonest:
			open++
		}
	}
	return float64(signers) < threat.Plenty*membership.HomeSize && open > signers
}

// MayAllLie reports whether the signers need have no honest one among them. They do if the owner is one of the quorum.
// A crowd's silence says nothing, and the record is then in its salted homes too.
func (w *Write) MayAllLie() bool {
	signers := without(w.Replicas, func(r Replica) bool { return !r.hasSigned() })
	quorum := signers[:min(len(signers), record.Quorum)]
	return w.MayAllBeSybils && !w.Crowded && !slices.ContainsFunc(quorum, func(r Replica) bool { return r.Self })
}

// HasCrossed reports whether most of the members in the other IP version have signed, if any had to. Their readers do
// not wait for a lesser side, since Sybils could pose as one.
func HasCrossed(beyond []Replica) bool {
	return len(beyond) == 0 || 2*count(beyond, Replica.hasSigned) > len(beyond)
}

// Exhausted reports whether every member of the network has been asked, some have signed, and too few are left who
// still may. The silence that a delegate reports proves nothing, so of a lot's members all must have signed.
func (w *Write) Exhausted() bool {
	if w.Delegated {
		seesAll := count(w.Replicas, func(r Replica) bool { return r.Reach == keyspace.Everywhere })
		return len(w.Replicas) < record.Quorum && seesAll == len(w.Replicas) && w.SignedByOthers()
	}
	hopeful := len(w.Replicas) - count(w.Replicas, Replica.IsUnreachable)
	return w.Signers() > 0 && float64(len(w.Replicas)+w.Left) >= w.Size && hopeful < record.Quorum
}

// findable reports whether readers get the record from a network that is exhausted. If there are members enough for a
// quorum, more must have signed than Sybils could be. Otherwise it may be we who are cut off from the readers. Our own
// receipt is enough only if there is no other member, or if the few others are silent while clients answer.
func (w *Write) findable() bool {
	asked := count(w.Replicas, func(r Replica) bool { return !r.Unshown })
	plenty := asked < record.Quorum || float64(w.Signers()) >= threat.Plenty*float64(asked)
	isLast := w.InTouch && asked < record.Quorum
	return asked == 1 || isLast || (w.SignedByOthers() && plenty)
}

// Obstructed reports whether a crowd keeps the receipts from the write, so that more time would hardly help. One
// that is silent is waited out only if all of it can be asked, since nothing less shows that it is out of reach.
// shown says that a signer has handed the record out.
func (w *Write) Obstructed(shown bool) bool {
	if w.Shortfall() == nil {
		return false
	}
	refusing := refusers(w.Replicas)
	if w.Crowded {
		return !w.Canvassed || refusing > maxUnsigned
	}
	// Readers rely on this home, so its other members must have the record. And the refusers must be
	// an addition to it, or they may be honest members who are about to catch up.
	if refusing <= maxUnsigned || !shown || w.Signers() < record.Quorum {
		return false
	}
	members := w.Replicas
	if 2*count(members, func(r Replica) bool { return r.Response == CatchingUp }) > refusing {
		// Chance and members who have left can fill a home too, and these may soon sign.
		members = without(members, func(r Replica) bool { return !r.HasReplied() })
	}
	inHome := countHome(members, w.Point, w.denseSize())
	return inHome > byChance || inHome-refusing >= membership.HomeSize
}

// Signers counts the replicas that have signed.
func (w *Write) Signers() int { return count(w.Replicas, Replica.hasSigned) }

// SignedByOthers reports whether a replica other than the owner has signed.
func (w *Write) SignedByOthers() bool {
	return slices.ContainsFunc(w.Replicas, func(r Replica) bool { return r.hasSigned() && !r.Self })
}

func count(replicas []Replica, wanted func(Replica) bool) (n int) {
	for _, r := range replicas {
		if wanted(r) {
			n++
		}
	}
	return n
}

func without(replicas []Replica, unwanted func(Replica) bool) []Replica {
	return slices.DeleteFunc(slices.Clone(replicas), unwanted)
}
