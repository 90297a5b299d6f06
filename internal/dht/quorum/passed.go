package quorum

import (
	"math"
	"slices"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

const (
	// slowChance is what a silent member counts for while some are slow. Even if all are, at most maxUnsigned are then
	// passed over.
	slowChance = 0.7
	// byChance is the most members that chance puts in a home, but for once in a thousand times.
	byChance = membership.HomeSize * 5 / 3
	// byBadLuck is how many honest members are allowed for in a cell that has only been sampled. It has one on average.
	byBadLuck = 4.0 / 3
)

// passed estimates how many honest, reachable members are closer than the last signer of a quorum and have not signed.
func (w *Write) passed(members []Replica) float64 {
	if w.Canvassed {
		passed, _, _ := closerThanQuorum(withoutSilentCrowd(members), w.MayBeSlow)
		return passed
	}
	passed, _ := passedOver(members, w.Point, w.denseSize(), w.Crowded, w.MayBeSlow)
	// While the network grows, a sample leaves out too many honest juniors for this.
	if w.Crowded && !w.Growing && refusers(members) <= maxPassed {
		passed = min(passed, passedOverBesidePacks(members, w.Point, w.denseSize(), w.MayBeSlow))
	}
	return passed
}

// denseSize returns the size of the network by which the home's density is judged.
func (w *Write) denseSize() float64 {
	if w.Growing && !w.Crowded {
		return 2 * w.Size // The estimate lags, and must not make newcomers look like an attacker's IDs.
	}
	return w.Size
}

// unsigned counts the members who are closer than the last signer of a quorum and have not signed, for whatever reason.
func unsigned(members []Replica) (n int) {
	signers := 0
	for i, r := range members {
		repeated := i > 0 && r.Position == members[i-1].Position
		if r.hasSigned() {
			signers++
		} else if signers < record.Quorum && r.Response != Lied && !repeated {
			n++
		}
	}
	return n
}

// passedOver returns how many honest, reachable members may be closer to point than the last signer
// of a quorum without having signed, and whether a quorum has signed. members are the closest first.
func passedOver(members []Replica, point keyspace.Point, size float64,
	crowded, slow bool) (passed float64, signed bool) {
	passed, last, signed := closerThanQuorum(members, slow)
	if !signed {
		return passed, false
	}
	// In a crowd most honest members were not asked. They are there all the same, and a third more by bad luck.
	if crowded {
		passed = max(passed, point.To(last).Share()*size*byBadLuck)
	}
	return passed, true
}

// countHome counts members, who are the closest first. Those beyond the home's radius were asked because too few
// answered, and say nothing of how dense it is.
func countHome(members []Replica, point keyspace.Point, size float64) (n int) {
	radius := keyspace.Radius(membership.HomeSize, size)
	for i, r := range members {
		repeated := i > 0 && r.Position == members[i-1].Position
		if point.To(r.Position) <= radius && !repeated {
			n++
		}
	}
	return n
}

// withoutSilentCrowd leaves out those who have been silent after all their tries, beyond as many as a home has honest members.
func withoutSilentCrowd(members []Replica) []Replica {
	silent := 0
	return slices.DeleteFunc(slices.Clone(members), func(r Replica) bool {
		if r.HasReplied() || r.Tries < MinTries {
			return false
		}
		silent++
		return silent > membership.HomeSize
	})
}

// closerThanQuorum is passedOver if all of members may be honest, and there are no others. It also returns where the last signer stands.
// Liars may have named one member at many addresses. It counts once, by the likeliest.
func closerThanQuorum(members []Replica, slow bool) (passed float64, last keyspace.Point, signed bool) {
	loss, signers := lossAmong(members), 0
	var counted float64
	for _, r := range members {
		if r.Position != last {
			last, counted = r.Position, 0
		}
		var chance float64
		switch {
		case r.hasSigned():
			signers++
		case r.Response == Lied:
		case r.Response == CatchingUp:
			// If it is honest it has kept the record. But it may serve other keys, and the promise then counts it. So
			// it weighs just enough that the signers are among the closest even so.
			chance = float64(maxPassed) / (keyspace.K - record.Quorum)
		case r.HasReplied() || r.Tries < MinTries:
			chance = 1
		default:
			chance = chanceOfMissing(r, loss)
			if slow {
				chance = max(chance, slowChance)
			}
		}
		passed, counted = passed+max(chance-counted, 0), max(chance, counted)
		if signers == record.Quorum {
			return passed, last, true
		}
	}
	return passed, last, false
}

// chanceOfMissing returns twice the chance that a silent member is there all the same, since the loss is a guess.
func chanceOfMissing(r Replica, loss float64) float64 {
	return min(2*math.Pow(loss, float64(r.Tries)), 1)
}

// lossAmong returns how often a request to a reachable peer may be lost, at the worst.
//
// Each round of tries brings replies from that share of the number that the round before did. So it is
// those who needed more than one try, over those who did not need the last. Counting lost requests
// instead would miss the unluckiest peers, who have not answered yet. After one round nothing is known.
func lossAmong(members []Replica) float64 {
	var retried, prompt float64
	for _, r := range members {
		if r.HasReplied() && r.Tries > 1 {
			retried++
		}
		if r.Prompt {
			prompt++
		}
	}
	// The count is small, so it is taken at the top of its 95% confidence interval.
	return min((retried+2*math.Sqrt(retried)+3)/prompt, 1)
}

// refusers counts the members who have replied without signing, and are closer than the last signer of a quorum.
// They must be in order of distance.
func refusers(members []Replica) (n int) {
	signers := 0
	for _, r := range members {
		if r.hasSigned() {
			signers++
		} else if signers < record.Quorum && r.HasReplied() && r.Response != Lied {
			n++
		}
	}
	return n
}

// passedOverBesidePacks is passedOver for a crowd that fills only some cells of the home, as it does for the neighbours
// of its target. A sample has the first few of every cell, so nobody is left unasked in a cell that has shown fewer.
func passedOverBesidePacks(members []Replica, point keyspace.Point, size float64, slow bool) float64 {
	width := keyspace.Radius(membership.HomeSize, size)/membership.HomeSize + 1
	cellOf := func(position keyspace.Point) keyspace.Distance { return point.To(position) / width }
	asked := map[keyspace.Distance]int{}
	for _, r := range members {
		asked[cellOf(r.Position)]++
	}
	known := slices.DeleteFunc(slices.Clone(members), func(r Replica) bool {
		return !r.hasSigned() && asked[cellOf(r.Position)] >= routing.SurelyNamed
	})
	passed, last, _ := closerThanQuorum(known, slow)
	sampled := 0
	for cell, n := range asked {
		if n >= routing.SurelyNamed && cell <= cellOf(last) {
			sampled++
		}
	}
	return passed + byBadLuck*float64(sampled)
}
