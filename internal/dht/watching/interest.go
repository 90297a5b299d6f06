package watching

import (
	"math"
	"slices"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// An interest is whose changes a holder tells a watcher of. The other owners of a popular key would use up the token,
// and have the watcher look in vain. The zero interest is in everyone.
type interest struct {
	// owners has the low bits of the tags on a first page that had no room for all.
	owners []uint32
	// lottery has the ranks that would win a place on that page, and later those of the further pages that were read.
	lottery, later ranks
}

// ranks are the lowest in the order that a salt gives.
type ranks struct {
	salt uint32
	upTo uint64
}

func (r ranks) include(owner record.Tag) bool { return wire.Page{Salt: r.salt}.Rank(owner) <= r.upTo }

func (in *interest) includes(owner record.Tag) bool {
	onPage := in.owners == nil || slices.Contains(in.owners, uint32(owner))
	return onPage || in.lottery.include(owner) || in.later.include(owner)
}

// noteInterest takes the page that t's watcher is given for get.
func (r *Register) noteInterest(t *token, get *wire.Get) {
	if r.Answer == nil || get.Limit == 0 {
		return
	}
	a := r.Answer(get)
	var owners []uint32
	var ranked []uint64
	for _, v := range a.Page {
		owners, ranked = append(owners, uint32(v.Owner)), append(ranked, get.Rank(v.Owner))
	}
	slices.Sort(ranked)
	switch full := a.More && len(ranked) == get.Limit; {
	case get.After > 0 && !full:
		t.later = ranks{get.Salt, math.MaxUint64}
	case get.After > 0:
		t.later = ranks{get.Salt, max(t.later.upTo, ranked[get.Limit-1])}
	case full:
		t.owners, t.lottery = owners, ranks{get.Salt, ranked[max(get.Limit-get.Seniors()-1, 0)]}
	default:
		t.owners = nil
	}
}
