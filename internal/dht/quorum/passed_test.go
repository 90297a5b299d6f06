package quorum

import (
	"math"
	"strings"
	"testing"

	"github.com/lanternway/lanternway/internal/keyspace"
)

const networkSize = 1 << 16

// spell makes members from letters, the closest to point 0 first and gap members' worth of space apart:
// s signed, S signed at the third try, r refused, l lied, and a digit was silent for so many tries.
// c is catching up, f is full, g has long been gone, m is the owner's own receipt, and 0 is left to a delegate.
func spell(letters string, gap int) (members []Replica) {
	responses := map[rune]Response{'s': Signed, 'S': Signed, 'm': Signed, 'r': Refused, 'l': Lied, 'c': CatchingUp, 'f': OutOfRoom}
	rounds := 0
	for i, letter := range letters {
		r := Replica{Response: responses[letter], Tries: 1, Self: letter == 'm', Gone: letter == 'g'}
		r.Position = keyspace.Point(keyspace.Radius(float64((i+1)*gap), networkSize))
		if letter == 'S' {
			r.Tries = 3
		} else if letter <= '9' {
			r.Tries = int(letter - '0')
		}
		members, rounds = append(members, r), max(rounds, r.Tries)
	}
	for i, r := range members {
		members[i].Prompt = r.HasReplied() && r.Tries < rounds
	}
	return members
}

func TestThoseWhoMayBeReachableAndCloserThanTheQuorumArePassedOver(t *testing.T) {
	const quorum = "ssssssss"
	many := strings.Repeat
	for name, c := range map[string]struct {
		letters     string
		least, most float64
	}{
		"the closest signed":           {quorum + "rrrrrrrrrrrrrrrr", 0, 0},
		"closer members refused":       {"rrrrrssssrrrrssss", 9, 9},
		"twelve are catching up":       {many("c", 12) + quorum, 7, maxPassed},
		"thirteen are catching up":     {many("c", 13) + quorum, maxPassed + 0.1, 13},
		"closer members lied":          {many("l", 16) + quorum, 0, 0},
		"silence after one try":        {many("1", 16) + many("s", 16), 16, 16},
		"silence on a clean link":      {many("3", 16) + many("s", 16), 0.1, maxPassed},
		"silence after two tries":      {many("2", 16) + many("s", 16), 16, 16},
		"silence on a lossy link":      {many("3", 16) + many("sssS", 4), 16, 16},
		"long silence on a lossy link": {many("9", 16) + many("sssS", 4), 1, maxPassed},
		"the rings were asked too":     {many("r", 30) + quorum + many("r", 82), 30, 30},
	} {
		if passed, signed := passedOver(spell(c.letters, 1), 0, networkSize, false, false); !signed || passed < c.least || passed > c.most {
			t.Errorf("%s: %.1f were passed over", name, passed)
		}
	}
	// The same members, but in a network so much smaller that all of them stand in the home.
	// They are reachable whoever runs them, so the signers are not among the closest 20.
	if passed, _ := passedOver(spell(many("r", 30)+quorum+many("r", 82), 1), 0, networkSize/6, false, false); passed != 30 {
		t.Errorf("far more refused than a home has: %.1f were passed over", passed)
	}
	if passed, _ := passedOver(spell(many("1", 30)+quorum+many("r", 82), 1), 0, networkSize/6, false, false); passed != 30 {
		t.Errorf("far more were silent than a home has: %.1f were passed over", passed)
	}
	if _, signed := passedOver(spell("sssssssrrl1", 1), 0, networkSize, false, false); signed {
		t.Error("seven are a quorum")
	}
}

func TestInACrowdThoseWhoWereNotAskedArePassedOverToo(t *testing.T) {
	// The last signer stands where 24 honest members should be closer.
	if passed, _ := passedOver(spell("ssssssss", 3), 0, networkSize, true, false); math.Round(passed) < 24 {
		t.Errorf("%.1f were passed over", passed)
	}
}

func TestNamingMembersAtManyAddressesDoesNotMakeAHomeLookDense(t *testing.T) {
	members := spell(strings.Repeat("r", 13)+"ssssssss1", 1)
	for range 100 {
		members = append(members, members[len(members)-1])
	}
	if passed, _ := passedOver(members, 0, networkSize, false, false); passed != 13 {
		t.Errorf("%.1f of 13 were passed over", passed)
	}
}
