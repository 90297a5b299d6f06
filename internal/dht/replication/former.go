package replication

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

// A holder that falls silent is not waited for long, since it may have left. But it may only have been paused, cut off or
// restarted, and a holder that has just restarted does not know yet what it owes. So the doubt is taken up again if it is back in time.

// formerGap is the least time between two calls on a holder that is no longer waited for.
const formerGap = 2 * time.Second

// A former is a holder that had strays to hand over, and has fallen silent or has said that it has no more.
type former struct {
	doubt
	asking bool
	// excused is until when its silence may be a pause, so that it is still waited for.
	excused time.Time
}

// mayBeBack reports whether a holder has been silent only briefly.
func (r *Repairer) mayBeBack(f *former) bool {
	return r.env.Now().Before(f.excused) && r.env.Now().Before(f.until)
}

// release stops waiting for a holder that had strays, and calls on it for as long as it is silent.
func (r *Repairer) release(d doubt) {
	all := &r.doubts.formers
	*all = slices.DeleteFunc(*all, func(f *former) bool { return f.with == d.with || !r.env.Now().Before(f.until) })
	if len(*all) < 2*maxCalled {
		f := &former{doubt: d}
		if *all = append(*all, f); d.misses > 0 {
			f.excused = r.env.Now().Add(briefDoubt)
			r.askFormer(d.with)
		}
	}
}

// askFormer asks a peer whether it has strays after all, if it is a former.
func (r *Repairer) askFormer(with wire.Contact) {
	all := &r.doubts.formers
	i := slices.IndexFunc(*all, func(f *former) bool { return f.with.Key == with.Key && !f.asking && r.env.Now().Before(f.until) })
	if i < 0 {
		return
	}
	f := (*all)[i]
	f.asking = true
	r.call(with, func(reply *wire.Packet) {
		if compared, ok := rpc.BodyOf[*wire.Compared](reply); ok && compared.Owing {
			*all = slices.DeleteFunc(*all, func(other *former) bool { return other == f })
			r.doubt(doubt{with: with, until: f.until, owing: true})
			r.pursue()
			return
		}
		r.env.After(formerGap, func() {
			if f.asking = false; reply == nil {
				r.askFormer(f.with)
			}
		})
	})
}
