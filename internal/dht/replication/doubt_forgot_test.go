package replication

import "testing"

// Nine of ten are back on copies of their folders, and six of those still owe each other copies of other keys.
func TestMembersWhoHaveForgottenCountAmongTheSignersWhileTheyOweOtherKeys(t *testing.T) {
	counts := tally{lapsed: 2, forgot: 9, absent: absentees{lapsed: 8, forgot: 2, away: 1, known: 10}}
	if got := counts.missed(); got != mayBeOld {
		t.Errorf("the doubt is %d, want %d", got, mayBeOld)
	}
}
