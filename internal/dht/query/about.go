package query

import (
	"math"
	"slices"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A withdrawal is on no holder's page, so a reader that wants the newest version of particular owners has to name them.
// Such a reading asks for the empty page beyond all ranks, and settles each owner as it would on any later page.

// aboutOwners returns q as it is read, if it names owners.
func aboutOwners(q Query) Query {
	if len(q.About) > 0 {
		q.Limit, q.From, q.MaySpotCheck = len(q.About), Cursor{After: math.MaxUint64}, false
	}
	return q
}

// nameOwners has get ask for any version of the owners that the reading is about.
func (t *tally) nameOwners(get *wire.Get) {
	if len(t.about) == 0 {
		return
	}
	get.Have = nil
	for _, tag := range t.about {
		// A holder that is catching up speaks only of versions that replace one.
		get.Have = append(get.Have, record.Version{Owner: tag, Seq: max(t.owner(tag).seq(), 1)})
	}
}

// isAbout reports whether the reading has named o.
func (t *tally) isAbout(o *owner) bool { return slices.Contains(t.about, o.tag) }
