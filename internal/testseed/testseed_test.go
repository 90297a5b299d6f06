package testseed

import "testing"

func TestSeedsChangeOnlyOnRequest(t *testing.T) {
	for value, want := range map[string]uint64{"": 7, "0": 7, "3": 3<<32 + 7} {
		t.Setenv(Variable, value)
		if got := Mix(7); got != want {
			t.Errorf("with %q, seed 7 became %d, not %d", value, got, want)
		}
	}
}
