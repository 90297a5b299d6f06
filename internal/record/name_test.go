package record

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/ipns/ipnstest"
	"github.com/lanternway/lanternway/internal/network"
)

func TestAStrangerNeedsANamesValidWordToWriteUnderIt(t *testing.T) {
	name, stranger, now := identity.Secret{1}, identity.Secret{2}, time.UnixMilli(1_800_000_000_000)
	valid := ipnstest.Sign(name, "/ipfs/a", 1, now.Add(time.Hour))
	over := ipnstest.Sign(name, "/ipfs/a", 1, now.Add(-time.Hour))
	for what, c := range map[string]struct {
		value     string
		lasts     time.Duration
		withdrawn bool
		want      error
	}{
		"a copy":                          {valid, time.Hour, false, nil},
		"its withdrawal":                  {valid, 0, true, nil},
		"a copy that outlasts it":         {valid, time.Hour + time.Millisecond, false, ErrLifetime},
		"junk":                            {"junk", time.Hour, false, ErrForged},
		"the stranger's own word":         {ipnstest.Sign(stranger, "/ipfs/a", 2, now.Add(time.Hour)), 0, false, ErrForged},
		"a withdrawal of nothing":         {"", 0, true, ErrForged},
		"a dead copy of one that is over": {over, -time.Hour, true, ErrLifetime},
	} {
		keys := identity.NewKeyring(stranger)
		r, err := Draft{
			Key: NameOf(name.Key()), Owner: stranger.Key(), Seq: SeqAt(now), Withdrawn: c.withdrawn,
			Expires: now.Add(c.lasts), Keep: now.Add(2 * time.Hour),
			Claims: []Claim{{Writer: Router, Edit: 1, Until: now.Add(c.lasts), Addresses: Pieces(c.value)}},
		}.Sign(network.ID{}, keys)
		if err != nil {
			t.Fatal(err)
		}
		if err := r.Verify(now, network.ID{}, 48*time.Hour, keys); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", what, err, c.want)
		}
	}
}
