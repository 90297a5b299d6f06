package lookup

import (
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
	// MayVote says that they are few enough to be trusted with the order of any key's owners.
	MayVote bool
}

// Elders finds those of a point's home.
func (f Finder) Elders(job *rpc.Job, point keyspace.Point, done func(Elders)) (l *Lookup) {
	l = f.Start(job, Plan{Point: point, elders: true, Done: func(settled bool) {
		counts := l.lists.votes(func(f *wire.Found) int { return int(f.Count) })
		elders := Elders{Known: settled && len(counts) > 0}
		if elders.Known && l.lists.count() <= maxElders {
			// Liars would pass their crowd off as the elders, so it takes three quarters of the lists.
			elders.MayVote = routing.Readers.Capacity(counts[len(counts)*3/4]) == routing.AnyNumber
			elders.Members = l.agreedNames(elders.MayVote)
		}
		done(elders)
	}})
	return l
}

// askOthersForElders is for a peer whose own list has none. It may have fetched that list since the crowd came.
func (l *Lookup) askOthersForElders() {
	if l.plan.elders && l.lists.ofAge && l.lists.count() > maxElders {
		l.lists.ofAge = false
		l.follow(l.Directory.Spare(l.plan.Point))
	}
}

// agreedNames returns the members in our own list if that is of age. Otherwise voters must be in most lists,
// and those who are only to be heard in a quarter.
func (l *Lookup) agreedNames(voters bool) (contacts []wire.Contact) {
	agreed := func(p *Peer) bool { return 4*p.namers > len(l.lists.all) }
	if l.lists.ofAge {
		agreed = l.inOwnList
	} else if voters {
		agreed = l.mostName
	}
	for _, p := range l.lists.named {
		if agreed(p) {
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
		p.namers++
		if p.Outcome == Unasked && l.Env.HasWorked(p.Contact.ID) {
			l.ask(p, l.patience(nil))
		}
	}
	l.advance()
}
