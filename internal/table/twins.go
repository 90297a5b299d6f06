package table

import (
	"maps"
	"net/netip"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/wire"
)

// A twin is a contact's address in the IP version that its slot does not have.
// Twins are kept apart from the slots, so a peer with one version pays nothing.
type twin struct {
	addr  netip.AddrPort
	check uint8 // as in slot
	state twinState
}

type twinState uint8

const (
	claimed twinState = iota // only the contact says so
	answers                  // it answers us there, but strangers do not get through
	serves
)

// Claims notes that a peer says it is also at addr. It is pinged there if it has
// a slot by the next tick, and only an answer gets the address handed out.
func (t *Table) Claims(id identity.ID, addr netip.AddrPort) {
	if s := t.find(id); (s == nil || s.isTwin(addr)) && t.twins[id].addr != addr {
		t.setTwin(id, twin{addr: addr})
	}
}

// At returns a contact at the address that it has, or claims to have, in IP version v.
func (t *Table) At(id identity.ID, v wire.IP) (wire.Contact, bool) {
	if s := t.find(id); s != nil {
		return t.in(s, v, claimed)
	}
	return wire.Contact{}, false
}

func (t *Table) in(s *slot, v wire.IP, least twinState) (wire.Contact, bool) {
	if wire.IPOf(s.contact.Addr) == v {
		return *s.contact, true
	}
	w, ok := t.twins[s.contact.ID]
	return wire.Contact{ID: s.contact.ID, Addr: w.addr}, ok && w.state >= least && wire.IPOf(w.addr) == v
}

func (s *slot) isTwin(addr netip.AddrPort) bool { return wire.IPOf(addr) != wire.IPOf(s.contact.Addr) }

func (w twin) servesAt(addr netip.AddrPort) bool { return w.addr == addr && w.state == serves }

func (t *Table) setTwin(id identity.ID, w twin) {
	if t.twins == nil {
		t.twins = map[identity.ID]twin{}
	}
	t.twins[id] = w
}

// twinsDue drops the twins that have no slot, and adds those that are to be
// pinged to due, up to n in all.
func (t *Table) twinsDue(due []wire.Contact, n int) []wire.Contact {
	if len(t.twins) == 0 {
		return due
	}
	maps.DeleteFunc(t.twins, func(id identity.ID, w twin) bool {
		s := t.find(id)
		return s == nil || !s.isTwin(w.addr)
	})
	for c := range t.All() { // A map's order would keep runs from being replayed.
		if w, ok := t.twins[c.ID]; ok {
			if w.check -= min(w.check, 1); w.check == 0 && len(due) < n {
				due, w.check = append(due, wire.Contact{ID: c.ID, Addr: w.addr}), t.checkPeriod()
			}
			t.twins[c.ID] = w
		}
	}
	return due
}
