package lookup

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// maxElders is the most that a home can have before a crowd counts as having grown old in it. A list has room for
// half as many. Beyond that, an elder is in no more lists than the liars' accomplices are.
const maxElders = 2 * membership.HomeSize

// Elders are the members of a home who are not junior. If a crowd has only just arrived, they are the home as it was
// before, and hold its keys while those are being copied elsewhere.
type Elders struct {
	// Known says that the listers have been heard.
	Known bool
	// Members is empty once the crowd is no longer junior.
	Members []wire.Contact
	// Voters are those of them who can be trusted with the order of any key's owners. A dense home has none.
	Voters []wire.Contact
}

// Elders finds those of a point's home.
func (f Finder) Elders(job *rpc.Job, point keyspace.Point, done func(Elders)) (l *Lookup) {
	l = f.Start(job, Plan{Point: point, elders: true, Enough: (*Lookup).listersHeardOut, Done: func(settled bool) {
		counts := l.lists.votes(func(f *wire.Found) int { return int(f.Count) })
		elders := Elders{Known: settled && len(counts) > 0}
		if elders.Known && l.lists.count() <= maxElders {
			elders.Members = l.likelyElders()
			// Liars would pass their crowd off as the elders, so it takes three quarters of the lists.
			if routing.Readers.Capacity(counts[len(counts)*3/4]) == routing.AnyNumber {
				elders.Voters = l.agreedElders()
			}
		}
		done(elders)
	}})
	return l
}

// listersHeardOut reports whether the lists can be put to a vote. The first few are the liars', who know of no elders.
func (l *Lookup) listersHeardOut() bool {
	return 2*countAnswers(l.trail.controls) >= len(l.trail.controls) || l.controlsAnswer()
}

// askOthersForElders is for a peer whose own list has none. It may have fetched that list since the crowd came.
func (l *Lookup) askOthersForElders() {
	if l.plan.elders && l.lists.ofAge && l.lists.count() > maxElders {
		l.lists.ofAge = false
		l.follow(l.Directory.Spare(l.plan.Point))
	}
}

// agreed reports whether p is in our own list if that is of age, and otherwise in most lists.
func (l *Lookup) agreed(p *Peer) bool {
	if l.lists.ofAge {
		return l.inOwnList(p)
	}
	return l.mostName(p)
}

func (l *Lookup) agreedElders() (contacts []wire.Contact) {
	for _, p := range l.lists.named {
		if l.agreed(p) {
			contacts = append(contacts, p.Contact)
		}
	}
	return contacts
}

// likelyElders makes the agreed ones up to the median list's count, with the names that come next and are in over a
// quarter of the lists. No name is in most of them if half of the listers lie, and few are if each list is a sample.
func (l *Lookup) likelyElders() (contacts []wire.Contact) {
	named, count := slices.Clone(l.lists.named), l.lists.count()
	slices.SortStableFunc(named, func(a, b *Peer) int { return b.namers - a.namers })
	for i, p := range named {
		likely := i < count && 4*p.namers > len(l.lists.all)
		if likely || l.agreed(p) {
			contacts = append(contacts, p.Contact)
		}
	}
	return contacts
}

// Include puts the question to the elders that have not been asked. Liars' lists may have used up the sample.
func (l *Lookup) Include(elders Elders) {
	if l.over {
		return
	}
	step := l.trail.newPath()
	for _, step.Contact = range elders.Members {
		p := l.lists.peerFor(l.plan.Point, step)
		p.namers, p.elder = p.namers+1, true
		if p.Outcome == Unasked && l.Env.HasWorked(p.Contact.ID) {
			l.ask(p, l.patience(nil))
		}
	}
	l.elders = countIDs(l.members, func(p *Peer) bool { return p.elder })
	l.advance()
}
