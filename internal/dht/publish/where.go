package publish

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/record"
)

// addressLifetime is that of the peer's address record, unless the network allows less.
const addressLifetime = 24 * time.Hour

// readersFinish is how long after a withdrawal a lookup that has read the record before it may still ask for the
// owner's heartbeat, with one tick for noticing. It would fill the record's addresses in with the IPs from that.
const readersFinish = 12*time.Second + rpc.Tick

// PublicIPs returns what the peer may tell readers of where it is.
//
// Every record leads to its owner's address. So while readers may be getting a lease that is not permitted, as when a
// VPN has dropped, the peer tells of no IP that it has not told of before. That ends at once if all those leases are
// then permitted where it is, as after an ordinary move.
func (p *Publisher) PublicIPs() record.IPs {
	s := p.setting()
	p.noteExposure(s)
	if !slices.ContainsFunc(p.exposedBy, func(source string) bool { return s.PermitOf(source) != ledger.Permitted }) {
		return s.IPs
	}
	var told record.IPs
	if v := p.Latest(record.AddressOf(p.env.Self.Key)); !v.IsZero() {
		told = v.IPs()
	}
	for v := range s.IPs {
		if s.IPs[v].Addr() != told[v].Addr() {
			s.IPs[v] = told[v]
		}
	}
	return s.IPs
}

// noteExposure runs at each tick, and also when a permit changes, since a withdrawal may be over before the next tick.
func (p *Publisher) noteExposure(s ledger.Setting) {
	if since := s.Now.Sub(p.lastExposed); since < 0 || since >= readersFinish {
		p.exposedBy = nil
	}
	if p.exposed(s) {
		p.lastExposed, p.exposedBy = s.Now, withAll(p.exposedBy, p.shelf.shown)
	}
}

// exposed reports whether any such lease is yet to be withdrawn. One try is enough, or full holders could hide a peer.
//
// Each heartbeat asks. So it looks at no entry while every source is permitted, and otherwise goes on where it stopped.
func (p *Publisher) exposed(s ledger.Setting) (exposed bool) {
	if !slices.ContainsFunc(p.shelf.shown, func(source string) bool { return s.PermitOf(source) != ledger.Permitted }) {
		return false
	}
	var shown []string
	for _, from := range []string{p.shelf.exposedAt, ""} {
		p.shelf.leased.Ascend(from, func(place string, e *entry) bool {
			tried := e.err != nil && e.task == ledger.Deliver && !e.Waits(s) // An undecided lease is not being withdrawn.
			exposed, shown, p.shelf.exposedAt = e.Exposed(s) && !tried, withAll(shown, e.Shows), place
			return !exposed
		})
		if exposed {
			return true
		}
	}
	p.shelf.shown = shown
	return false
}

func withAll(sources, more []string) []string {
	for _, source := range more {
		if !slices.Contains(sources, source) {
			sources = append(sources, source)
		}
	}
	return sources
}

// settingFor is setting for one entry. Whatever the peer signs has only the IPs that it may tell of.
func (p *Publisher) settingFor(e *entry) ledger.Setting {
	s := p.setting()
	s.Confirmed = e.key.Kind != record.Provider || (e.confirmation < unconfirmed && p.hearsNetwork())
	s.CopiedAt = p.copiedAt(e)
	own := s.IPs
	s.IPs, s.Actual = p.PublicIPs(), own
	p.heldBack = p.heldBack || s.IPs != own
	if e.key.Kind != record.Address && p.misleads(own) {
		// When a VPN has come up, the address record still has the home's IP. A lease that is not yet shown waits for it.
		permit := s.Permit
		s.Permit = func(source string) ledger.Permit {
			if given := permit(source); given != ledger.Permitted || slices.Contains(e.Shows, source) {
				return given
			}
			return ledger.Undecided
		}
	}
	return s
}

// misleads reports whether readers may be getting an address record with other IPs than those given, while any lease
// depends on that. One try at replacing it is enough.
func (p *Publisher) misleads(ips record.IPs) bool {
	if len(p.permits) == 0 {
		return false
	}
	e, ok := p.find(record.AddressOf(p.env.Self.Key))
	if !ok || e.Version.IsZero() {
		return false
	}
	return e.Version.IPs() != ips || (e.Stage < ledger.Held && e.err == nil)
}

// toldWhere takes the end of an attempt. If that was for the address record, leases may have been waiting for it.
func (p *Publisher) toldWhere(e *entry) {
	if e.key.Kind != record.Address || len(p.permits) == 0 {
		return
	}
	for _, leased := range p.shelf.leased.Values() {
		if leased.HasUnshown() {
			p.reconsider(leased)
		}
	}
}

// sayWhere has the address record signed as a new word, unless it is one from this start and is still true. The peer's
// address is always the one that it has now, whatever it has forgotten saying.
func (p *Publisher) sayWhere() {
	e := p.entryFor(record.AddressOf(p.env.Self.Key))
	current := !e.Version.IsZero() && e.Version.IPs() == p.PublicIPs()
	said := e.Word(record.User).Fresh() || (e.confirmation != unconfirmed && len(e.Words) > 0)
	isTrue := current || e.task == ledger.Replace
	if e.twins || (said && isTrue) {
		return
	}
	in := Intent{Lifetime: min(p.env.Rules.MaxLifetime, addressLifetime), Renew: true}
	p.say(e, in)
	e.Owed = false
	p.write(e)
	p.reconsider(e)
}

// reviewWhere publishes an address that has been withheld, once it no longer is.
func (p *Publisher) reviewWhere() {
	if p.heldBack && p.PublicIPs() == p.setting().IPs {
		p.heldBack = false
		defer p.Resume()
	}
	e, ok := p.find(record.AddressOf(p.env.Self.Key))
	if !ok || p.shelf.leased.Len()+len(p.permits) == 0 || len(p.Addresses()) == 0 {
		return
	}
	if e.Version.IsZero() || e.Version.IPs() != record.IPsOf(p.Addresses()) {
		p.sayWhere()
	}
}
