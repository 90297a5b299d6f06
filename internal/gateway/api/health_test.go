package api

import (
	"testing"

	"github.com/lanternway/lanternway"
)

func TestAFounderThatIsAloneIsHealthyUnlessItHasLostItsStore(t *testing.T) {
	for _, lost := range []bool{false, true} {
		var p patient
		p.Role, p.StoreLost = lanternway.Joining, lost
		if f := failing(diagnose(p)); (f != nil) != lost {
			t.Errorf("with its store lost: %t, it fails for %v", lost, f)
		}
	}
}
