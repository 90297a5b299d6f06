package introduction

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestWhatEndsAnIntroduction(t *testing.T) {
	for name, c := range map[string]struct {
		given int
		heard []byte
		after time.Duration
		over  bool
	}{
		"a few picked by hand": {Enough - 1, nil, 0, true},
		"half":                 {8, []byte{1, 2, 3, 4}, 0, false},
		"most":                 {8, []byte{1, 2, 3, 4, 5}, 0, true},
		"enough of many":       {60, []byte{1, 2, 3, 4, 5, 6}, 0, true},
		"one, over and over":   {8, []byte{1, 1, 1, 1, 1}, 0, false},
		"strangers":            {8, []byte{11, 12, 13, 14, 15}, 2 * long, false},
		"a founder":            {8, []byte{0}, 0, true},
		"one who is back":      {8, []byte{1}, 2 * long, true},
	} {
		given := make([]wire.Contact, c.given)
		for i := range given {
			given[i].Key = identity.Key{byte(i)}
		}
		in, joined := New([]identity.Key{{0}}, given), time.Unix(1, 0)
		in.Retry(joined)
		for _, i := range c.heard {
			in.Heard(joined.Add(c.after), identity.Key{i})
		}
		if in.Over() != c.over {
			t.Errorf("%s: over is %t", name, in.Over())
		}
	}
}
