//go:build !race

package dht

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

// These tests hold every kind of reader to the roll call, so that none passes on what it has not backed.

// A divide is a network that can be cut so that one side saves, with a fifth of liars who answer on both. Nearly all
// who are beyond stand far from content(0), so a reader's own requests show nothing. Later nodes are on the near side.
type divide struct {
	*world
	beyond, near, liars []*node
}

func newDivide(t *testing.T, members int) *divide {
	w := newWorld(t, members)
	w.run(2 * time.Minute)
	w.nodes = w.farthest(content(0))
	cutOff, honest := members*45/100, members*4/5
	// Two of the holders are beyond, since a writer there must be able to read its record back.
	for i := range 2 {
		w.nodes[1+i], w.nodes[members-1-i] = w.nodes[members-1-i], w.nodes[1+i]
	}
	all := slices.Clone(w.nodes)
	return &divide{w, all[:cutOff], all[cutOff:honest], all[honest:]}
}

func (d *divide) split() {
	members := len(d.beyond) + len(d.near) + len(d.liars)
	d.part(members, len(d.beyond), len(d.liars))
	lie := d.tap
	d.tap = func(from *node, datagram Datagram) bool {
		to := d.at(datagram.To)
		among := func(group []*node) bool { return slices.Contains(group, from) || slices.Contains(group, to) }
		if among(d.nodes[members:]) && !among(d.liars) {
			return !among(d.beyond)
		}
		return lie(from, datagram)
	}
}

// light starts a light client whose link names members of the near side.
func (d *divide) light(inviter *node) *node {
	return d.lightClient(len(d.beyond)+len(d.near)+len(d.liars), d.near[:7], inviter)()
}

// scan returns all that n finds under a key by following the cursor, and whether it was told that there is no more.
func (n *node) scan(s Search) (found []record.Record, whole bool) {
	for range 4 {
		r := n.await(n.Find(n.clock(), s))
		found, s.Cursor = slices.Concat(found, r.Records, r.Unconfirmed), r.Cursor
		if r.Err != nil || r.Cursor == "" {
			return found, r.Err == nil || errors.Is(r.Err, ErrNotFound)
		}
	}
	return found, false
}

func TestNoKindOfReaderSaysThatThereIsNoMoreThanItsSideOfAPartitionHas(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		members int
		guest   bool
		// lasts is how long the partition has, when the record is saved.
		lasts  time.Duration
		reader func(*divide) *node
	}{
		"a light client":                     {members: 50, reader: func(d *divide) *node { return d.light(nil) }},
		"a light client beside its inviter":  {members: 50, reader: func(d *divide) *node { return d.light(d.near[0]) }},
		"a light client of a larger network": {members: 130, reader: func(d *divide) *node { return d.light(nil) }},
		"a light client, once the far side has lapsed": {
			members: 40, lasts: 40 * time.Minute, reader: func(d *divide) *node { return d.light(d.near[0]) },
		},
		"a gateway": {members: 50, guest: true, reader: func(d *divide) *node { return d.near[0] }},
		"a shard":   {members: 70, reader: func(d *divide) *node { return d.near[0].shard() }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDivide(t, c.members)
			reader := c.reader(d)
			expect := func(when string, key record.Key, records int, whole bool) {
				t.Helper()
				if found, all := reader.scan(Search{Keys: []record.Key{key}, Guest: c.guest}); len(found) != records || all != whole {
					t.Errorf("%s it found %d of %d records, and whole is %t", when, len(found), records, all)
				}
			}
			d.near[1].save(provide(1))
			expect("before the partition", content(0), 0, true)
			expect("before the partition", content(1), 1, true)
			d.split()
			d.run(c.lasts)
			d.beyond[0].save(provide(0))
			expect("with a record beyond", content(0), 0, false)
			d.near[1].await(d.near[1].Publish(d.near[1].clock(), provide(0)))
			expect("with a record on each side", content(0), 1, false)
		})
	}
}

func TestALightClientDoesNotCountNewcomersInPlaceOfThoseBeyondAPartition(t *testing.T) {
	t.Parallel()
	d := newDivide(t, 20)
	reader := d.light(d.near[0])
	d.split()
	for range 6 {
		d.add().startWith(d.near[0].contact, d.near[1].contact)
	}
	d.beyond[0].save(provide(0))
	d.run(2 * time.Minute)
	if reader.denies(content(0)) {
		t.Error("a saved key is not found")
	}
}
