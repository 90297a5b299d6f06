package query

import (
	"math"
	"testing"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/threat"
)

// This file works out how often a reader goes by groups in which no honest cache has the page. That is too rare to
// count, so it puts every possible group to the reader's own rule, with that group's chance.

const (
	// heardInTime is the share of the listed honest members who answer within a reader's wait.
	heardInTime = 0.75
	// mostTries is how many groups a reader can try before its deadline.
	mostTries = 16
)

func poisson(mean float64, k int) float64 {
	factorial, _ := math.Lgamma(float64(k + 1))
	return math.Exp(float64(k)*math.Log(mean) - mean - factorial)
}

// A coldGroup has only liars among its warm caches.
type coldGroup struct{ warm, lacking int }

// coldGroups returns the chance of each. Where few stand in the radius, the reader asks further out until it has a
// home's worth.
func coldGroups() map[coldGroup]float64 {
	chances := map[coldGroup]float64{}
	for inRadius := range 3 * membership.HomeSize {
		asked := max(inRadius, membership.HomeSize)
		n := float64(asked)
		honest := n * (1 - threat.SybilMembers)
		weight := poisson(membership.HomeSize, inRadius) / poisson(n, asked)
		for warm := range asked + 1 {
			for lacking := range asked - warm + 1 {
				split := poisson(honest*heardInTime, lacking) * poisson(honest*(1-heardInTime), asked-warm-lacking)
				chances[coldGroup{warm, lacking}] += weight * poisson(n*threat.SybilMembers, warm) * split
			}
		}
	}
	return chances
}

func TestLiarsMisleadUnderOneReaderIn100000ThoughEveryGroupIsCold(t *testing.T) {
	// A reader is known by its lead, and by whether it has counted a group.
	type reader struct{ lead, counted int }
	readers, misled := map[reader]float64{{}: 1}, 0.0
	groups := coldGroups()
	for try := range uint32(mostTries) {
		next := map[reader]float64{}
		for r, share := range readers {
			for group, chance := range groups {
				c := confirmation{lead: r.lead, salts: make([]uint32, r.counted)}
				if !mostlyWarm(group.warm, group.lacking) || group.warm+group.lacking < lookup.Quorum {
					c.leave(group.warm, group.lacking)
				} else if c.add(try+1, group.warm, group.lacking) {
					misled += share * chance
					continue
				}
				next[reader{c.lead, min(len(c.salts), 1)}] += share * chance
			}
		}
		readers = next
		t.Logf("after %d groups: %.1e", try+1, misled)
	}
	if misled == 0 || misled >= 1e-5 {
		t.Errorf("the chance is %.1e", misled)
	}
}

func TestAGroupThatIsAskedTwiceCountsOnce(t *testing.T) {
	var c confirmation
	for range 3 {
		if c.add(1, 15, 5) {
			t.Fatal("one doubtful group has confirmed itself")
		}
	}
	if !c.add(2, 15, 5) {
		t.Error("a second group has not confirmed it")
	}
}
