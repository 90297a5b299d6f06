package wire

import (
	"net/netip"
	"reflect"
	"testing"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

func sizeOf(body Body) int {
	var c coder
	body.code(&c)
	return len(c.buf)
}

// Replies are filled by these sizes. One that is too small makes a reply that cannot be
// sent, or that is longer than its request has paid for.
func TestTheSizesAreThoseOfTheEncodings(t *testing.T) {
	answer, onlyIPv4 := examples[kindAnswer].(*Answer), signed
	onlyIPv4.Addrs[IPv6] = netip.AddrPort{}
	source := Source{Contact: contacts[1]}
	for name, c := range map[string]struct{ said, is int }{
		"a long announcement": {maxAnnouncementSize, len((&Announcement{Addrs: signed.Addrs, Stamp: 1}).Append(nil))},
		"an empty Found":      {EmptyFoundSize, sizeOf(&Found{})},
		"an empty Answer":     {EmptyAnswerSize, sizeOf(&Answer{})},
		"an empty Synced":     {EmptySyncedSize, sizeOf(&Synced{})},
		"an empty Compared":   {EmptyComparedSize, sizeOf(&Compared{})},
		"an empty Pulled":     {EmptyPulledSize, sizeOf(&Pulled{})},
		"a Stored":            {EmptyStoredSize + len(sample.Signed()), sizeOf(&Stored{Missed: sample})},
		"an Answer":           {answer.Size(), sizeOf(answer)},
		"a version":           {EmptyAnswerSize + VersionSize, sizeOf(&Answer{Page: make([]record.Version, 1)})},
		"a record":            {2 + RecordSize(sample), sizeOf(&Store{Record: sample})},
		"a part":              {EmptyComparedSize + PartSize, sizeOf(&Compared{Parts: make([]Part, 1)})},
		"a listing":           {sizeOf(&Offer{}) + ListingSize, sizeOf(&Offer{Listed: make([]Listing, 1)})},
		"a stretch":           {sizeOf(&Offer{}) + StretchSize, sizeOf(&Offer{Stretches: make([]Stretch, 1)})},
		"an Offered":          {offeredSize, sizeOf(&Offered{})},
		"a source":            {EmptyAnswerSize + SourceSize(source), sizeOf(&Answer{Sources: []Source{source}})},
		"a renewal":           {EmptySyncedSize + RenewalSize, sizeOf(&Synced{Renewals: make([]Renewal, 1)})},
		"an IPv4 contact":     {ContactSize(contacts[0]), len(contacts[0].Append(nil))},
		"an IPv6 contact":     {ContactSize(contacts[1]), len(contacts[1].Append(nil))},
		"an announcement":     {signed.Size(), len(signed.Append(nil))},
		"one with only IPv4":  {onlyIPv4.Size(), len(onlyIPv4.Append(nil))},
		"a Ping over IPv6":    {PingSize, len(seal(t, &Ping{}))},
		"a Probed":            {MaxProbedSize, sizeOf(examples[kindProbed])},
		"a Seen":              {seenSize, sizeOf(examples[kindSeen])},
		"a usual contact":     {ipv4ContactSize, ContactSize(contacts[0])},
		"a Knock over IPv6":   {KnockSize, len(seal(t, &Knock{}))},
		"a reply's overhead":  {MaxDatagram - Room(MaxDatagram, contacts[0].Addr), len(seal(t, &Pong{})) - 2},
	} {
		if c.said != c.is {
			t.Errorf("%s is said to take %d bytes, and takes %d", name, c.said, c.is)
		}
	}
}

func TestAHomeOf24FitsInOneReplyOverIPv4(t *testing.T) {
	if size, room := EmptyFoundSize+24*ContactSize(contacts[0]), Room(MaxDatagram, contacts[0].Addr); size > room {
		t.Errorf("it takes %d bytes of %d", size, room)
	}
}

func TestAMessageThatIsCutShortIsMalformed(t *testing.T) {
	for _, body := range examples {
		p, _, _ := exchange(body)
		message := encode(p)
		for n := range message {
			c := coder{buf: message[:n], reading: true}
			if new(Packet).code(&c); !c.bad {
				t.Errorf("%d of the %d bytes of a %T were enough", n, len(message), body)
			}
		}
	}
}

func TestFieldsOutOfRangeAreNeitherWrittenNorRead(t *testing.T) {
	swapped := signed
	swapped.Addrs[IPv4], swapped.Addrs[IPv6] = signed.Addrs[IPv6], signed.Addrs[IPv4]
	for name, body := range map[string]Body{
		"a page that is too long":         &Get{Page: Page{Limit: MaxLimit + 1}},
		"too many owners":                 &Get{Have: make([]record.Version, MaxLimit+1)},
		"a range that runs backwards":     &Sync{Range: keyspace.Range{First: 1}},
		"a column of 64 bits":             &Sync{Column: 64},
		"an announcement with no address": &Announce{},
		"addresses of the wrong versions": &Announce{swapped},
	} {
		var w coder
		body.code(&w)
		r := coder{buf: w.buf, reading: true}
		if bodies[body.kind()]().code(&r); !w.bad || !r.bad {
			t.Errorf("%s: refused by the writer %t, and by the reader %t", name, w.bad, r.bad)
		}
	}
}

func TestTheLongestRequestsOfRepairFitAndSurviveTheTrip(t *testing.T) {
	if size := len(seal(t, &Offer{})); size > MaxDatagram-OfferRoom {
		t.Errorf("an Offer has %d bytes beside its copies", size)
	}
	for _, body := range []Body{
		&Offer{Listed: make([]Listing, MaxOffered)},
		&Compare{Parts: 1, Calling: true},
		&Offer{More: true, Salt: 1, Stretches: make([]Stretch, MaxStretches)},
		&Pull{CatchingUp: true},
		&Recall{Limit: MaxTenures, Owners: make([]record.Tag, MaxTenures)},
		&Pull{Have: make([]uint32, 64), Known: make([]Known, 64)},
	} {
		var w coder
		body.code(&w)
		got := bodies[body.kind()]()
		if got.code(&coder{buf: w.buf, reading: true}); !reflect.DeepEqual(got, body) || len(seal(t, body)) > MaxDatagram {
			t.Errorf("%+v came back as %+v", body, got)
		}
	}
}

func TestAnAnswerKeepsUnorderedApartFromWhatItLacks(t *testing.T) {
	for _, unordered := range []bool{false, true} {
		sent, got := &Answer{Unordered: unordered, Lacks: 1<<MaxLimit - 1}, new(Answer)
		var w coder
		sent.code(&w)
		got.code(&coder{buf: w.buf, reading: true})
		if got.Unordered != unordered || got.Lacks != sent.Lacks {
			t.Errorf("%+v came as %+v", sent, got)
		}
	}
}
