package mdns

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	dns "golang.org/x/net/dns/dnsmessage"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
)

// These tests go by the sections of RFC 6762, in virtual time.

var (
	example  = Config{Network: network.ID{1}, Key: identity.Secret{}.Key(), Listen: netip.MustParseAddrPort("192.168.1.2:7500")}
	announce = []peer{{example.Network.String(), example.Key, 7500}}
	host     = example.Key.String()[:32] + ".local."
	instance = example.Key.String()[:32] + "." + service

	neighbour = netip.MustParseAddrPort("192.168.1.3:5353")
	another   = netip.MustParseAddrPort("192.168.1.4:5353")
	resolver  = netip.MustParseAddrPort("192.168.1.3:40000")
)

type bench struct {
	*responder
	now time.Time
}

func started() *bench {
	now := time.Unix(1e9, 0)
	return &bench{newResponder(newZone(example, []netip.Addr{example.Listen.Addr()}), now), now}
}

// settled returns a responder whose announcements are long past.
func settled() *bench {
	b := started()
	for range announcements {
		b.await()
	}
	b.now = b.now.Add(time.Minute)
	return b
}

// await returns the next response to the group, if there is one, and how long it took.
func (b *bench) await() ([]byte, time.Duration) {
	for waited := time.Duration(0); waited < 2*time.Second; waited += time.Millisecond {
		if said := b.speak(b.now); said != nil {
			return said, waited
		}
		b.now = b.now.Add(time.Millisecond)
	}
	return nil, 0
}

func (b *bench) tell(datagram []byte, from netip.AddrPort) []byte {
	if m, ok := parse(datagram); ok && !m.Response {
		return b.hear(b.now, m, from)
	}
	return nil
}

func asking(name string, kind dns.Type) dns.Message {
	return dns.Message{Questions: []dns.Question{{Name: dns.MustNewName(name), Type: kind, Class: dns.ClassINET}}}
}

// summary gives the types of the answers, and after a bar those of the additional records. "!" is the cache-flush bit.
func summary(t *testing.T, datagram []byte, ttl uint32) string {
	t.Helper()
	if datagram == nil {
		return ""
	}
	var m dns.Message
	if err := m.Unpack(datagram); err != nil || !m.Response || !m.Authoritative {
		t.Fatalf("%+v is no authoritative response: %v", m.Header, err)
	}
	var words []string
	for i, r := range slices.Concat(m.Answers, m.Additionals) {
		if i == len(m.Answers) {
			words = append(words, "|")
		}
		word := strings.NewReplacer("Type", "", "47", "NSEC").Replace(r.Header.Type.String())
		if r.Header.Class == dns.ClassINET|1<<15 {
			word += "!"
		}
		if r.Header.TTL != ttl {
			word += fmt.Sprint("/", r.Header.TTL)
		}
		words = append(words, word)
	}
	return strings.Join(words, " ")
}

func peersIn(datagram []byte) []peer {
	m, _ := parse(datagram)
	return m.peers()
}

func TestAPeerAnnouncesItselfTwiceAndSaysGoodbye(t *testing.T) {
	b := started()
	for _, want := range []time.Duration{0, time.Second} {
		said, waited := b.await()
		if got := summary(t, said, 120); got != "PTR PTR SRV! TXT! A! | NSEC!" || waited != want {
			t.Errorf("after %v it announced %s", waited, got)
		}
		if got := peersIn(said); !slices.Equal(got, announce) {
			t.Errorf("the announcement was read as %+v", got)
		}
	}
	b.tell(b.question(), neighbour)
	if said, _ := b.await(); said != nil {
		t.Error("it went on, or answered its own question")
	}
	if got := summary(t, b.goodbye(), 0); got != "PTR SRV TXT A | NSEC" || peersIn(b.goodbye()) != nil {
		t.Errorf("the goodbye is %s, and was read as %+v", got, peersIn(b.goodbye()))
	}
}

func TestEachQuestionGetsItsAnswer(t *testing.T) {
	for _, c := range []struct {
		name string
		kind dns.Type
		want string
	}{
		{service, dns.TypePTR, "PTR | SRV! TXT! A! NSEC!"},
		{strings.ToUpper(service), dns.TypeALL, "PTR | SRV! TXT! A! NSEC!"},
		{service, dns.TypeA, ""},
		{serviceTypes, dns.TypePTR, "PTR"},
		{instance, dns.TypeSRV, "SRV! | A! NSEC!"},
		{instance, dns.TypeTXT, "TXT!"},
		{instance, dns.TypeALL, "SRV! TXT! | A! NSEC!"},
		{instance, dns.TypeA, "NSEC!"},
		{host, dns.TypeA, "A! | NSEC!"},
		{host, dns.TypeAAAA, "NSEC!"},
		{"printer.local.", dns.TypeA, ""},
	} {
		for _, class := range []dns.Class{dns.ClassINET, dns.ClassINET | 1<<15, dns.ClassANY} {
			b, query := settled(), asking(c.name, c.kind)
			query.Questions[0].Class = class
			b.tell(pack(query), neighbour)
			said, waited := b.await()
			if got := summary(t, said, 120); got != c.want {
				t.Errorf("%s %v: got %q, want %q", c.name, c.kind, got, c.want)
			}
			shared := strings.HasPrefix(c.want, "PTR")
			if shared != (waited >= 20*time.Millisecond) || waited > 120*time.Millisecond {
				t.Errorf("%s %v: it waited %v", c.name, c.kind, waited)
			}
		}
	}
}

func TestADenialListsTheTypesThatTheNameHas(t *testing.T) {
	got := denial(dns.MustNewName("a.local."), dns.TypeTXT, dns.TypeSRV).body.(*dns.UnknownResource).Data
	if want := "\x01a\x05local\x00" + "\x00\x05" + "\x00\x00\x80\x00\x40"; string(got) != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAPlainResolverGetsAPlainReply(t *testing.T) {
	b, query := settled(), asking(service, dns.TypePTR)
	query.ID = 77
	reply := b.tell(pack(query), resolver)
	m, _ := parse(reply)
	if got := summary(t, reply, 10); got != "PTR | SRV TXT A NSEC" || len(reply) > 512 {
		t.Errorf("got %s in %d bytes", got, len(reply))
	}
	if m.ID != 77 || !slices.Equal(m.questions, query.Questions) {
		t.Errorf("the reply has the ID %d and the questions %v", m.ID, m.questions)
	}
	if said, _ := b.await(); said != nil {
		t.Error("the group was told too")
	}
}

func TestWhatTheAskerKnowsIsNotRepeated(t *testing.T) {
	for ttl, answered := range map[uint32]bool{120: false, 60: false, 59: true} {
		b, query := settled(), asking(service, dns.TypePTR)
		query.Answers = []dns.Resource{b.zone.pointer.resource(ttl)}
		b.tell(pack(query), neighbour)
		if said, _ := b.await(); (said != nil) != answered {
			t.Errorf("with %d s left, it said %q", ttl, summary(t, said, 120))
		}
	}
	// The known answers may follow in another datagram, and speak only for their sender.
	for _, askers := range [][]netip.AddrPort{{neighbour}, {another}, {neighbour, another}, {another, neighbour}} {
		b, query := settled(), asking(service, dns.TypePTR)
		query.Truncated = true
		for _, asker := range askers {
			b.tell(pack(query), asker)
		}
		b.tell(pack(dns.Message{Answers: []dns.Resource{b.zone.pointer.resource(120)}}), neighbour)
		said, waited := b.await()
		if (said != nil) != slices.Contains(askers, another) || (said != nil && waited < 400*time.Millisecond) {
			t.Errorf("asked by %v, it said %q after %v", askers, summary(t, said, 120), waited)
		}
	}
}

func TestAFloodOfQuestionsGetsFewAnswersAndNotNone(t *testing.T) {
	b, query := settled(), pack(asking(service, dns.TypePTR))
	var toGroup, toResolver int
	for range 10_000 {
		b.now = b.now.Add(time.Millisecond)
		b.tell(query, neighbour)
		if b.tell(query, resolver) != nil {
			toResolver++
		}
		if b.speak(b.now) != nil {
			toGroup++
		}
	}
	if toGroup != 10 || toResolver < 200 || toResolver > 220 {
		t.Errorf("in 10 s it answered the group %d times, and the resolver %d", toGroup, toResolver)
	}
}

func TestOtherOpcodesAndErrorsAreIgnored(t *testing.T) {
	for _, header := range []dns.Header{{OpCode: 5}, {RCode: 3}, {Response: true}} {
		b, query := settled(), asking(host, dns.TypeA)
		query.Header = header
		b.tell(pack(query), neighbour)
		if said, _ := b.await(); said != nil {
			t.Errorf("%+v was answered", header)
		}
	}
}

// dotted turns the label "Joe-s TV" into "Joe.s TV", which the library will not write.
func dotted(m dns.Message) []byte {
	return bytes.ReplaceAll(pack(m), []byte("Joe-s"), []byte("Joe.s"))
}

func TestOtherServicesInAMessageHideNothing(t *testing.T) {
	b, television := settled(), "Joe-s TV._cast._tcp.local."
	query := asking(television, dns.TypeSRV)
	query.Questions = append(query.Questions, asking(service, dns.TypePTR).Questions...)
	b.tell(dotted(query), neighbour)
	said, _ := b.await()

	var m dns.Message
	if err := m.Unpack(said); err != nil {
		t.Fatalf("the question went unanswered: %v", err)
	}
	at := func(name string, body dns.ResourceBody) dns.Resource {
		return dns.Resource{Header: dns.ResourceHeader{Name: dns.MustNewName(name), Class: dns.ClassINET, TTL: 9}, Body: body}
	}
	second := peer{"other", identity.Secret{1}.Key(), 7501}
	m.Answers = append(m.Answers,
		at("_cast._tcp.local.", &dns.PTRResource{PTR: dns.MustNewName(television)}),
		at(television, &dns.SRVResource{Target: dns.MustNewName(host), Port: 8009}),
		at("b._Lanternway._udp.local.", &dns.TXTResource{TXT: []string{"NETWORK=other", "network=x", "Peer=" + second.key.String()}}),
		at("B."+service, &dns.SRVResource{Target: dns.MustNewName(host), Port: second.port}),
	)
	if got := peersIn(dotted(m)); !slices.Equal(got, append([]peer{second}, announce...)) {
		t.Errorf("the response was read as %+v", got)
	}
}

func FuzzParse(f *testing.F) {
	announcement, _ := started().await()
	f.Add(announcement)
	f.Add(started().question())
	f.Add(pack(asking(host, dns.TypeALL)))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		b := started()
		peersIn(datagram)
		if reply := b.tell(datagram, resolver); reply != nil && b.tell(reply, resolver) != nil {
			t.Error("a reply would be answered, and that could go on for ever")
		}
	})
}
