package wire

import (
	"net/netip"
	"slices"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

// A Body is one of this package's messages.
type Body interface {
	kind() kind
	code(*coder)
}

// A Request is a Body that asks for a reply. Any request may be answered with
// a Refusal.
type Request interface {
	Body
	// replySize is the longest body that the reply may need, given the size
	// of an address.
	replySize(addr int) int
}

// Find asks for leads to the peers closest to a point. With Want 0 it is a ping.
type Find struct {
	Point keyspace.Point
	Want  int
}

// Found answers Find.
type Found struct {
	// Home says that the point is near enough for the peer to know everyone there.
	Home  bool
	Leads []Lead
	// Also is the sender's address in the other IP version, if it has one.
	Also netip.AddrPort
}

// Probe asks to be pinged by a third peer, to learn whether strangers can get
// through. It is answered with a Found that names the third peer, if there is one.
type Probe struct{}

// Knock goes to the sender of a Probe from a port that it has never sent to, so it
// gets past no firewall that admits only replies. It is not answered.
type Knock struct{}

// Introduce asks a peer to ping the one that sent a Probe. It is answered with
// an empty Found.
type Introduce struct{ Contact Contact }

// Get asks what a peer holds under a key, and for leads to its home.
type Get struct {
	Key  record.Key
	Home record.Home
	// Hot says that the asker has been told Answer.Hot, and needs a cache.
	Hot bool
	// Want is how many leads to give.
	Want int
	// Limit is how many owners make a page.
	Limit int
	// From picks the page. Zero is the first page, in an order of the holder's
	// choosing. Otherwise it is the owners from this tag upwards, live or not.
	From record.Tag
	// Have lists owners to report on whether or not they are on the page, each
	// with the version that the asker has already, or 0.
	Have []record.Version
}

// MaxLimit is the longest page that a Get may ask for. An Answer has room for
// the versions of two pages, or for those of one and the largest record.
const MaxLimit = keyspace.K

// Answer answers Get.
type Answer struct {
	// Home says that the key belongs on this peer, and that the peer has caught
	// up: what it lacks is not to be had from its neighbours either.
	Home bool
	// Crowded says that the key's home is or lately was crowded, so that newer
	// versions may be found only further up the ladder.
	Crowded bool
	// Cached says that the peer is not a holder, but has looked the key up because
	// it is asked so often. Age is how many seconds ago that began.
	Cached bool
	Age    int
	// Hot says that the key is asked for too often to be answered now. Caches are
	// being filled, and the asker should come back with Get.Hot.
	Hot bool
	// Whole says that the holder has no version beyond those listed.
	Whole bool
	// More says that it has records beyond the page.
	More bool
	// Page lists its records for the page asked, the best first.
	Page []record.Version
	// Others lists its versions for the rest of Get.Have, and any more that fit.
	Others []record.Version
	// SamePage and SameOthers have a bit for each of Get.Have that would have been
	// in those lists, if the answer is abridged.
	SamePage, SameOthers uint32
	// Records are as many as fit of the listed versions that the asker lacks.
	Records []record.Record
	Leads   []Lead
}

// Abridge leaves out the versions that the asker has named itself, so that
// confirming a page costs next to nothing.
func (a *Answer) Abridge(get *Get) {
	a.Page, a.SamePage = abridge(a.Page, get.Have)
	a.Others, a.SameOthers = abridge(a.Others, get.Have)
}

func abridge(versions, have []record.Version) (rest []record.Version, same uint32) {
	return slices.DeleteFunc(versions, func(v record.Version) bool {
		i := slices.Index(have, v)
		if i >= 0 {
			same |= 1 << i
		}
		return i >= 0
	}), same
}

// Restore undoes Abridge, but for the order: what the asker had comes first.
func (a *Answer) Restore(get *Get) {
	a.Page, a.Others = restore(a.Page, get.Have, a.SamePage), restore(a.Others, get.Have, a.SameOthers)
	a.SamePage, a.SameOthers = 0, 0
}

func restore(rest, have []record.Version, same uint32) []record.Version {
	if same == 0 {
		return rest
	}
	versions := make([]record.Version, 0, len(have)+len(rest))
	for i, v := range have {
		if same>>i&1 == 1 {
			versions = append(versions, v)
		}
	}
	return append(versions, rest...)
}

// Size returns the bytes that a's body takes.
func (a *Answer) Size() int {
	size := EmptyAnswerSize + (len(a.Page)+len(a.Others))*VersionSize
	for _, r := range a.Records {
		size += RecordSize(r)
	}
	for _, l := range a.Leads {
		size += LeadSize(l)
	}
	return size
}

// Fetch asks a peer to put a Get to one of its contacts, which the asker cannot
// reach. It is answered with an Answer that has only records.
type Fetch struct {
	From identity.ID
	Get  Get
}

// The sizes that it takes to fill a reply, or to pay for a ping beside it.
const (
	EmptyFoundSize    = 2
	EmptyAnswerSize   = 12
	EmptyComparedSize = 10
	EmptyPulledSize   = 2
	EmptyStoredSize   = 67
	VersionSize       = 14
	PartSize          = 24
	AlsoSize          = 19
	PingSize          = 116
)

// RecordSize returns the bytes that r takes in a message.
func RecordSize(r record.Record) int { return 2 + len(r.Signed()) }

// Store asks a peer to hold a record.
type Store struct {
	Record record.Record
	Home   record.Home
}

// Stored answers Store with a receipt, once the record is on disk.
type Stored struct {
	Receipt identity.Signature
	// Newer is the version that is on disk instead, if there is one. An owner who
	// did not know of it has lost count, and must sign again.
	Newer record.Record
}

// Refusal says that the peer is alive and will not do what was asked.
type Refusal struct{ Reason Reason }

// A Reason is why a request was refused.
type Reason uint8

// Reasons that a later release adds are to be taken as Busy.
const (
	Busy       Reason = iota // overloaded; try others
	BadClock                 // the request is dated too far from the peer's clock
	BadRecord                // the record fails verification, or is over
	BadWork                  // the asker's or the owner's identity has no valid work
	Full                     // no room on disk
	TooFar                   // the key does not belong on this peer
	CatchingUp               // not yet fit to speak for a key
)

func (r Reason) String() string {
	names := [...]string{"busy", "clocks disagree", "bad record", "bad work", "disk full", "too far", "catching up"}
	if int(r) >= len(names) {
		r = Busy
	}
	return names[r]
}

// Fit returns the first items that fit in room, and takes their size from it.
func Fit[T any](items []T, room *int, size func(T) int) []T {
	n := 0
	for ; n < len(items) && size(items[n]) <= *room; n++ {
		*room -= size(items[n])
	}
	return items[:n:n]
}
