package lease

import (
	"context"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/knownbug"
)

func TestALibraryWhoseClientHasGoneEndsHoweverOftenTheNodeRestarts(t *testing.T) {
	tell(t, func(s *story) {
		s.Hold(key(0), onPort("1").Long())
		for range 6 {
			s.open()
			ctx, cancel := context.WithTimeout(s.Context(), 20*time.Minute)
			s.EndSilent(ctx)
			cancel()
		}
		knownbug.Shows(s.T, "Y4", len(s.On(key(0), Tracker)) > 0, "the lease has outlasted two hours of silence")
	})
}
