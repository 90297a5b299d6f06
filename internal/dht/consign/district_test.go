package consign

import (
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/wire"
)

func TestSevenListersCannotStrikeOutAMemberWhileNineAreSilent(t *testing.T) {
	honest := &wire.Located{Members: []wire.Prefix{1}}
	lists := slices.Concat(slices.Repeat([]*wire.Located{honest}, 4), slices.Repeat([]*wire.Located{{}}, 7))
	if len(agreedList(lists, 20).Members) == 0 {
		t.Error("it was struck out")
	}
}
