package lookup

import (
	"testing"

	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
)

// Eleven honest replicas beside silent Sybils and churn look just like eleven liars beside silenced holders. To ask for
// twelve would make 1% of the lookups of absent keys time out where Sybils keep silent.
func TestItTakesElevenAnswersToSayThatAKeyHasNothing(t *testing.T) {
	for answering, want := range map[int]bool{10: false, 11: true} {
		s := newScene()
		s.assumePolls(10)
		serve(s.members[answering:24], rpctest.Silent)
		if r := s.look(); !r.settled || r.Whole() != want {
			t.Errorf("with %d answers, settled is %t and whole %t", answering, r.settled, r.Whole())
		}
	}
}
