package lease

import (
	"errors"
	"net/netip"
	"slices"
)

// ErrSuspended means that a lease is kept, and is not published until its source has a permit again.
var ErrSuspended = errors.New("the program's leases are suspended")

// A permit is the last word on the leases of one source. It is not kept on disk.
type permit struct {
	suspended bool
	ips       []netip.Addr
}

// Permit has the leases of a source published while every public IP address of the node is among ips. At other times,
// and until the first word on a source after a start, they are undecided: neither published anew nor withdrawn.
func (t *Table) Permit(source string, ips []netip.Addr) { t.decide(source, permit{ips: ips}) }

// Suspend withdraws the leases of a source from their records. They are kept, and a later Permit brings them back.
func (t *Table) Suspend(source string) { t.decide(source, permit{suspended: true}) }

// Sources counts the leases of each source that have not run out.
func (t *Table) Sources() map[string]int {
	t.mu.Lock()
	defer t.mu.Unlock()
	now, counts := t.now(), map[string]int{}
	for _, e := range t.entries {
		for _, h := range e.Leases {
			if h.Source != "" && h.Until.After(now) {
				counts[h.Source]++
			}
		}
	}
	return counts
}

func (t *Table) decide(source string, p permit) {
	t.mu.Lock()
	defer t.mu.Unlock()
	old, known := t.permits[source]
	t.permits[source] = p
	if same := known && old.suspended == p.suspended && slices.Equal(old.ips, p.ips); same || t.closed {
		return
	}
	now, status := t.now(), t.node.Status()
	for _, e := range t.entries {
		if slices.ContainsFunc(e.Leases, func(h Held) bool { return h.Source == source }) && t.outdated(e, now, status) {
			t.publish(e)
		}
	}
}

func (t *Table) isPermitted(h Held, public []netip.AddrPort) bool {
	p, known := t.permits[h.Source]
	covered := !slices.ContainsFunc(public, func(at netip.AddrPort) bool { return !slices.Contains(p.ips, at.Addr()) })
	return h.Source == "" || (known && !p.suspended && covered)
}

func (t *Table) hasUndecided(e *entry, public []netip.AddrPort) bool {
	return slices.ContainsFunc(e.Leases, func(h Held) bool {
		return !t.permits[h.Source].suspended && !t.isPermitted(h, public)
	})
}

// isWithheld reports whether e has only suspended leases, and no record that would have to be withdrawn.
func (t *Table) isWithheld(e *entry) bool {
	claimed := slices.ContainsFunc(e.Leases, func(h Held) bool { return !t.permits[h.Source].suspended })
	if claimed || e.Hand != nil || len(e.Leases) == 0 {
		return false
	}
	p, known := t.offered(e.key)
	return !known || p.Withdrawn
}
