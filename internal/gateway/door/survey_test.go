package door

import (
	"sync"
	"sync/atomic"
	"testing"
)

func TestASurveyIsSharedOnlyByThoseWhoAskedBeforeItBegan(t *testing.T) {
	var s survey[int64]
	var state atomic.Int64
	var callers sync.WaitGroup
	for range 50 {
		callers.Go(func() {
			for range 100 {
				if wrote, read := state.Add(1), s.take(state.Load); read < wrote {
					t.Errorf("a caller who had seen state %d was given %d", wrote, read)
				}
			}
		})
	}
	callers.Wait()
}
