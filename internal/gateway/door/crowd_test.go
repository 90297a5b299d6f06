package door

import "testing"

func TestCallersAreNotTurnedAwayForDescriptorsThatTheNodeHasNoUseFor(t *testing.T) {
	if room := roomWith(7000); room < 6000 || room > 7000-256 {
		t.Errorf("7,000 descriptors leave room for %d connections", room)
	}
	if room := roomWith(1024); room > 1024-256 {
		t.Errorf("1,024 descriptors leave room for %d connections", room)
	}
}
