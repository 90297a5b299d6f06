package lookup

import (
	"testing"

	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/knownbug"
)

// The reader could time out here, at the cost of about 1% of the lookups of absent keys where Sybils keep silent.
func TestElevenLiarsCannotDenyAKeyWhoseHonestHoldersAreAllSilent(t *testing.T) {
	s := newScene()
	s.assumePolls(10)
	serve(s.members[11:24], rpctest.Silent)
	knownbug.Shows(t, "eleven-deny", s.look().Whole(), "their word that the key has nothing was taken")
}
