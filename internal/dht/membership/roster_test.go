package membership

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

func entryAt(position keyspace.Point, epoch uint32) Entry {
	a := wire.Announcement{Epoch: epoch, Addrs: [2]netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7500")}}
	a.Position, a.Link[0] = position, byte(epoch)
	return entryOf(a)
}

func TestAnEntryKeepsAllOfItsAnnouncement(t *testing.T) {
	_, _, chain := pair()
	v4, v6 := chain.signed.Addrs[wire.IPv4], netip.MustParseAddrPort("[2001:db8::1]:65535")
	for _, addrs := range [][2]netip.AddrPort{{v4, {}}, {{}, v6}, {v4, v6}} {
		a := chain.signed
		if a.Addrs, a.Renewals = addrs, 7; entryOf(a).Announcement() != a {
			t.Errorf("%+v came back as %+v", a, entryOf(a).Announcement())
		}
	}
}

func TestARosterAgreesWithAPlainMap(t *testing.T) { compareWithMap(t, Roster{}, 1) }

// CompareWithMap is for the tests of a Pool, which cannot be in this package.
func CompareWithMap(t *testing.T, p Pool, seed uint64) {
	t.Helper()
	compareWithMap(t, Roster{root: p.Root(ListKind{})}, seed)
	compareWithMap(t, NewPooledRoster(p, nil, 0), seed)
}

// BlocksOfHalves returns how many blocks it takes for so many rosters, each of a different half of 500 members.
func BlocksOfHalves(p Pool, rosters int) int {
	dice, blocks := rand.New(rand.NewPCG(1, 2)), map[*Block]bool{}
	var members []Entry
	for range 500 {
		members = append(members, entryAt(keyspace.Point(dice.Uint64()), 1000))
	}
	for range rosters {
		r := Roster{root: p.Root(ListKind{})}
		for _, i := range dice.Perm(len(members))[:len(members)/2] {
			r.put(members[i])
		}
		for i := range r.counts {
			blocks[r.leaves.At(i).Block] = true
		}
	}
	return len(blocks)
}

func compareWithMap(t *testing.T, r Roster, seed uint64) {
	t.Helper()
	dice := rand.New(rand.NewPCG(seed, 2))
	// Positions are spread out, packed as tightly as can be, or at either end of the key space.
	draw := func() keyspace.Point {
		p := keyspace.Point(dice.Uint64())
		return [...]keyspace.Point{p, p, 0xa5<<56 | p>>40, p >> 58, ^(p >> 58)}[dice.IntN(5)]
	}
	model := map[keyspace.Point]Entry{}
	for round := range 200 {
		before, contents := r.Clone(), slices.Collect(r.In(keyspace.All))
		for range dice.IntN(40) {
			e := entryAt(draw(), dice.Uint32N(1000))
			r.put(e)
			model[e.Position] = e
		}
		if salt, kept := dice.Uint64(), dice.Uint64N(10); round%25 == 0 {
			unwanted := func(e Entry) bool { return keyspace.Mix(uint64(e.Position)^salt)%10 >= kept }
			r.deleteFunc(unwanted)
			maps.DeleteFunc(model, func(_ keyspace.Point, e Entry) bool { return unwanted(e) })
		}

		point, a, b := draw(), draw(), draw()
		within := keyspace.Range{First: min(a, b), Last: max(a, b)}
		from := func(p keyspace.Point) []Entry {
			return slices.SortedFunc(maps.Values(model), func(a, b Entry) int { return p.Compare(a.Position, b.Position) })
		}
		inRange := slices.DeleteFunc(from(0), func(e Entry) bool { return !within.Has(e.Position) })
		oldest, room := dateOf(a, dice.Uint32N(1000)), dice.IntN(len(inRange)+2)
		var recent, offered []head
		for _, e := range inRange {
			if e.date >= oldest {
				recent = append(recent, e.head)
			}
		}
		passed := r.offer(within, oldest, func(head) bool { return true }, func(e Entry) bool { offered = append(offered, e.head); return true })
		got, found := r.Get(point)
		_, has := model[point]
		for name, ok := range map[string]bool{
			"Len":     r.Len() == len(model),
			"Get":     found == has && got == model[point],
			"In":      slices.Equal(slices.Collect(r.In(within)), inRange),
			"heads":   slices.Equal(r.heads(make([]head, 0, room), within, oldest), recent[:min(room, len(recent))]),
			"offer":   passed == len(inRange) && slices.Equal(offered, recent),
			"Count":   r.Count(within) == len(inRange),
			"Nth":     len(model) == 0 || r.Nth(len(model)/3) == from(0)[len(model)/3],
			"Outward": slices.Equal(slices.Collect(r.Outward(point)), from(point)),
			"Clone":   slices.Equal(slices.Collect(before.In(keyspace.All)), contents),
		} {
			if !ok {
				t.Fatalf("%s is wrong in round %d, with %d members", name, round, len(model))
			}
		}
	}
}

func TestAFilterHasAllThatWasAddedAndEachSaltMakesOtherMistakes(t *testing.T) {
	const others = 20_000
	dice, filters := rand.New(rand.NewPCG(1, 2)), [2]filter{newFilter(sliceSize, 1), newFilter(sliceSize, 2)}
	var added []Entry
	for range sliceSize {
		added = append(added, entryAt(keyspace.Point(dice.Uint64()), 0))
		for _, f := range filters {
			f.add(added[len(added)-1].head)
		}
	}
	if slices.ContainsFunc(added, func(e Entry) bool { return !filters[0].has(e.head) }) {
		t.Error("an entry is missing")
	}
	once, twice := 0, 0
	for i := range others {
		// The same members at later dates are the hardest to tell apart.
		if e := entryAt(added[i%sliceSize].Position, uint32(1+i/sliceSize)); filters[0].has(e.head) {
			if once++; filters[1].has(e.head) {
				twice++
			}
		}
	}
	if once > others/15 || twice > once/12 {
		t.Errorf("of %d, %d got past one filter and %d past both", others, once, twice)
	}
	if (filter{}).has(added[0].head) {
		t.Error("a filter of no bytes has something")
	}
}
