package dht

import (
	"fmt"
	"time"

	"github.com/lanternway/lanternway/internal/dht/watching"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// watches is the parts of package watching.
type watches struct {
	*watching.Watcher
	register *watching.Register
	courier  *watching.Courier
}

func (p *Peer) assembleWatches() {
	w := &p.watches
	w.Watcher = watching.NewWatcher(p.env, p.ep, p.roll.Members, p.table)
	w.Roll = p.rollCall
	w.courier = watching.NewCourier(w.Watcher, p.witness)
	w.register = watching.NewRegister(p.env, w.courier.Send)
	p.checker.BeginPage = w.Begin
	w.register.Answer, p.server.Changed = p.pageFor, w.register.Changed
}

// pageFor returns the page that the peer holds for get.
func (p *Peer) pageFor(get *wire.Get) (a *wire.Answer) {
	p.server.Charge(func() {
		a, _ = p.server.Answer(p.env.Now(), &wire.Get{Point: get.Point, Page: get.Page}, wire.MaxDatagram) // A page fits.
	})
	return a
}

// Watch starts a call that has an Early result, without records, whenever key should be looked up again. It lasts
// until it is cancelled. The caller makes those lookups with Query.Watched, and the first of them unasked.
func (p *Peer) Watch(now time.Time, key record.Key) Call {
	c := p.open(now, wire.ForLookup)
	begin := p.watches.Watch
	if p.guide != nil {
		begin = p.guide.Watch
	}
	stop, err := begin(key, func() { p.calls.tell(c, Result{Early: true}) })
	if err != nil {
		p.calls.tell(c, Result{Err: fmt.Errorf("%w: %w", ErrBusy, err)})
		return c.id
	}
	p.calls.idle++
	c.stop = func() {
		p.calls.idle--
		stop()
	}
	return c.id
}
