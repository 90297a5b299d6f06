package attack

import (
	"time"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/scenario"
)

// This file has the attacks on watches. No attacker sends a true notice, or passes one on.

// A forger sends falseNotices with each token that it is given, twice as far apart each time.
const falseNotices, firstFalseNotice = 6, time.Second

// cryWolf has a forger tell a watcher of versions that do not exist. Each lookup that this causes starts it over.
func (a *Attacker) cryWolf(q inquiry, get *wire.Get) {
	if get.Watch == 0 || q.behaviour != scenario.Forge {
		return
	}
	watcher := wire.Contact{ID: q.From(), Addr: q.from}
	for i := range falseNotices {
		a.after(firstFalseNotice<<i, func() {
			version := record.Version{Owner: record.Tag(a.rand.Uint64()), Seq: record.SeqAt(a.now)}
			notice := &wire.Notice{Watcher: watcher.ID, Token: get.Watch, Holder: a.self.Position, Version: version}
			a.ask(watcher, wire.ForLookup, notice)
		})
	}
}
