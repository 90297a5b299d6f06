package wire

import (
	"net/netip"
	"slices"

	"github.com/lanternway/lanternway/internal/record"
)

// An Answer has to carry as much of a page as it can, since its holder may never be heard again. So each record is
// written as its difference from the one before, and a version whose record is there is not written a second time.

// MaxShown is the most records in an Answer. No more honest ones fit, and it bounds the signatures to be checked.
const MaxShown = MaxBatch

// Size returns the bytes that a's body takes.
func (a *Answer) Size() int {
	s := newScratch()
	defer s.release()
	s.coder = coder{buf: s.plain[:0]}
	a.code(&s.coder)
	return len(s.buf)
}

// Show adds to a's records those of the given ones that leave its body within room.
func (a *Answer) Show(records []record.Record, room int) {
	s := newScratch()
	defer s.release()
	room -= a.Size()
	for _, r := range records {
		if len(a.Records) == MaxShown || room < leastShown {
			return
		}
		s.coder = coder{buf: s.plain[:0]}
		place := a.placeOf(r)
		s.shown(&r, &place, a.Records)
		size := len(s.buf)
		if place > 0 {
			size -= VersionSize
		}
		if size <= room {
			a.Records, room = append(a.Records, r), room-size
		}
	}
}

// HadRoom reports whether a, which answers a Get with a Have, could have shown any one more record.
func (a *Answer) HadRoom() bool { return a.Size()+mostShown <= leastRoom }

// HasRoomBeside reports whether such an answer can show any one record, if it lists only so many versions.
func HasRoomBeside(versions int) bool {
	return EmptyAnswerSize+versions*VersionSize+mostShown <= leastRoom
}

// mostShown is what the longest record takes with its place, its length and its runs, less the version that it stands
// in for.
const mostShown = 3 + record.MaxSize + 2*(record.MaxSize/maxRun+1) - VersionSize

// leastRoom is that of a whole datagram in IPv6 that carries a raise.
var leastRoom = Room(MaxDatagram, netip.AddrPortFrom(netip.IPv6Unspecified(), 0)) - raiseSize

// leastShown is what an owner's key and signature take, less the version that they stand in for.
const leastShown = 32 + 64 - VersionSize

// placeOf returns where r's version is among the page and the others, counted from 1, or 0.
func (a *Answer) placeOf(r record.Record) int {
	if r.IsZero() {
		return 0
	}
	version := r.Version()
	if i := slices.Index(a.Page, version); i >= 0 {
		return 1 + i
	}
	if i := slices.Index(a.Others, version); i >= 0 {
		return 1 + len(a.Page) + i
	}
	return 0
}

func (a *Answer) versionAt(place int) *record.Version {
	if place <= len(a.Page) {
		return &a.Page[place-1]
	}
	return &a.Others[place-1-len(a.Page)]
}

func (a *Answer) code(c *coder) {
	// Two flags hold four states, since a peer that is lost or current is unsure too.
	unsure, further := (a.Unsure || a.Lost) && !a.Current, a.Lost || a.Current
	c.flags(&a.Replica, &a.Whole, &a.More, &a.Filling, &unsure, &a.Outgrown, &a.Outdated, &further)
	if c.reading {
		a.Unsure, a.Lost, a.Current = unsure || further, unsure && further, !unsure && further
	}
	c.advice(&a.Advice)
	const unorderedBit = 1 << 23 // A Get names too few owners for Lacks to need it.
	lacks := a.Lacks &^ unorderedBit
	if a.Unordered {
		lacks |= unorderedBit
	}
	number(c, &lacks, 3)
	if c.reading {
		a.Lacks, a.Unordered = lacks&^unorderedBit, lacks&unorderedBit != 0
	}
	length(c, &a.Page)
	length(c, &a.Others)
	length(c, &a.Records)
	if c.bad || len(a.Records) > MaxShown {
		c.bad = true
		return
	}
	var places [MaxShown]int
	listed := len(a.Page) + len(a.Others)
	for i := range a.Records {
		places[i] = a.placeOf(a.Records[i])
		c.shown(&a.Records[i], &places[i], a.Records[:i])
		if c.bad || places[i] > listed {
			c.bad = true
			return
		}
		if c.reading && places[i] > 0 {
			*a.versionAt(places[i]) = a.Records[i].Version()
		}
	}
	for place := 1; place <= listed; place++ {
		if !slices.Contains(places[:len(a.Records)], place) {
			c.version(a.versionAt(place))
		}
	}
	c.sources(&a.Sources)
}

// shown codes a record that follows earlier ones: its place, its length, and the runs of a batch.
func (c *coder) shown(r *record.Record, place *int, earlier []record.Record) {
	size, base := len(r.Signed()), ""
	if len(earlier) > 0 {
		base = earlier[len(earlier)-1].Signed()
	}
	number(c, place, 1)
	number(c, &size, 2)
	switch {
	case size > record.MaxSize:
		c.bad = true
	case c.reading:
		var err error
		*r, err = record.Parse(c.readRuns(size, base))
		c.bad = c.bad || err != nil
	default:
		c.writeRuns(r.Signed(), base)
	}
}
