package replication

import (
	"slices"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file tells the roll call what the operator's word on members who are gone amounts to.

// Unaccounted returns the neighbours who have lapsed, and whom the operator has not forgotten.
func (r *Repairer) Unaccounted() (keys []identity.Key) {
	for _, l := range r.lapsed {
		if _, listed := r.members.Get(l.Position); !listed && l.Forgotten.IsZero() {
			keys = append(keys, l.Key)
		}
	}
	return keys
}

// IsForgotten reports whether the operator has forgotten a member.
func (r *Repairer) IsForgotten(key identity.Key) bool {
	return slices.ContainsFunc(r.lapsed, func(l lapse) bool { return l.Key == key && !l.Forgotten.IsZero() })
}

// ForgottenButListed counts the forgotten members who are still in the list.
func (r *Repairer) ForgottenButListed() (n int) {
	for _, l := range r.lapsed {
		if l.Forgotten.IsZero() {
			continue
		}
		if _, listed := r.members.Zone.Get(l.Position); listed {
			n++
		}
	}
	return n
}

// Vouching returns the groups of bootstrap peers whose word counts as vouched: each voucher, and all of them together.
func (r *Repairer) Vouching() (groups [][]wire.Contact) {
	var all []wire.Contact
	for _, given := range r.Bootstrap() {
		switch {
		case given.Key == r.env.Self.Key:
		case slices.Contains(r.Vouchers, given.Key):
			groups = append(groups, []wire.Contact{given})
		default:
			all = append(all, given)
		}
	}
	if len(all) > 0 && len(all) >= r.given() {
		groups = append(groups, all)
	}
	return groups
}
