package api

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway"
)

func TestTimeLeft(t *testing.T) {
	var p pace
	var s lanternway.Summary
	after := func(seconds, added, saved int) (left int) {
		for range seconds {
			s.Uptime, s.Published, s.Unsaved = s.Uptime+time.Second, s.Published+added, s.Unsaved+added-saved
			s.Queued = s.Unsaved
			left = p.secondsLeft(s)
		}
		return left
	}
	for _, step := range []struct {
		what                               string
		seconds, added, saved, least, most int
	}{
		{"idle", 600, 0, 0, 0, 0},
		{"just begun", 2, 1050, 50, 0, 0},
		{"while keys still come", 98, 1050, 50, 2000, 2001},
		{"after the cap was halved", 400, 0, 25, 3580, 3601},
		{"cut off", 600, 0, 0, 0, 0},
	} {
		if left := after(step.seconds, step.added, step.saved); left < step.least || left > step.most {
			t.Errorf("%s: %d seconds left, want from %d to %d", step.what, left, step.least, step.most)
		}
	}
}
