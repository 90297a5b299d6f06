package wire

import (
	"bytes"
	"flag"
	"fmt"
	"net/netip"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

var update = flag.Bool("update", false, "rewrite the test vectors")

// The cast of the test vectors.
var (
	rules = network.Rules{Name: "vectors", MaxLifetime: 48 * time.Hour, Puzzle: identity.Puzzle{MemoryKiB: 256, Salt: [32]byte{0: 1, 31: 2}}}
	net   = rules.ID()
	now   = time.UnixMilli(1_800_000_000_000)

	asker, holder = identity.Secret{0xa}, identity.Secret{0xb}
	askerID, _    = rules.Puzzle.Try(asker.Key())
	holderID, _   = rules.Puzzle.Try(holder.Key())
	contacts      = []Contact{{askerID, netip.MustParseAddrPort("192.0.2.1:7500")}, {holderID, netip.MustParseAddrPort("[2001:db8::2]:7500")}}
	leads         = []Lead{{contacts[0], 1}, {contacts[1], Packed}}
	scope         = Scope{1 << 53, 0x3333333333333333, Everything}

	multihash = append([]byte{0x12, 32}, bytes.Repeat([]byte{0xcc}, 32)...)
	sample, _ = record.Draft{
		Key: record.ProvidersOf(multihash), Owner: asker.Key(), Seq: record.SeqAt(now),
		Expires: now.Add(time.Hour), Keep: now.Add(2 * time.Hour), Addresses: [][]byte{{0x04, 192, 0, 2, 1, 0x06, 0x1a, 0xe1}},
	}.Sign(net, identity.NewKeyring(asker))
	receipt = sample.Acknowledge(net, identity.NewKeyring(holder))
)

// examples has one message of every kind.
var examples = []Body{
	&Refusal{CatchingUp},
	&Find{0x0123456789abcdef, 2},
	&Found{true, leads, netip.MustParseAddrPort("[2001:db8::7]:7500")},
	&Get{Key: sample.Key(), Want: 20, Limit: 20, Have: []record.Version{{Owner: 7}}},
	&Answer{Home: true, Whole: true, Page: []record.Version{sample.Version()}, Records: []record.Record{sample}, Leads: leads[:1]},
	&Store{Record: sample},
	&Stored{Receipt: receipt},
	&Probe{},
	&Introduce{contacts[0]},
	&Fetch{holderID, Get{Key: sample.Key(), Limit: 20}},
	&Compare{scope, 16},
	&Compared{true, 1 << 52, []Part{{Everything.Last, 0x4444444444444444}}},
	&Pull{scope, []uint32{0x55555555}},
	&Pulled{true, []Store{{Record: sample}}},
	&Knock{},
}

// exchange returns body as the asker would send it, or the holder reply with it.
func exchange(body Body) (p *Packet, from, to identity.Secret) {
	p = &Packet{Header: Header{ID: 0x1111111111111111, Salt: 0x2222222222222200 + uint64(body.kind())}, Serving: true, Clock: now, Body: body}
	if _, ok := body.(Request); ok {
		p.Sender, p.Position, p.To = askerID.Key, askerID.Position, contacts[1].Addr
		return p, asker, holder
	}
	p.Reply, p.Sender, p.Position, p.To = true, holderID.Key, holderID.Position, contacts[0].Addr
	return p, holder, asker
}

func seal(t testing.TB, body Body) []byte {
	p, from, to := exchange(body)
	codec := NewCodec(net, identity.NewKeyring(from))
	datagram, err := codec.Seal(nil, p, to.Key())
	if err != nil {
		t.Fatal(err)
	}
	return datagram
}

func encode(p *Packet) []byte {
	var c coder
	p.code(&c)
	return c.buf
}

func TestEveryMessageSurvivesTheTrip(t *testing.T) {
	if len(examples) != len(bodies) {
		t.Fatal("a message has no example")
	}
	for _, body := range examples {
		want, from, to := exchange(body)
		codec, datagram := NewCodec(net, identity.NewKeyring(to)), seal(t, body)
		h, err := codec.Peek(datagram)
		if h.Reply {
			h.Sender = from.Key()
		}
		if got, err2 := codec.Open(h, datagram); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%T: got %+v, %v, %v", body, got, err, err2)
		}
	}
}

func TestPaddingMakesRoomForTheReply(t *testing.T) {
	for _, body := range examples {
		if request, ok := body.(Request); ok {
			to := contacts[1].Addr
			need := min(request.replySize(addrSize(to)), Room(MaxDatagram, to))
			if room := Room(len(seal(t, body)), to); room < need {
				t.Errorf("%T leaves room for %d bytes of %d", body, room, need)
			}
		}
	}
}

func TestVectors(t *testing.T) {
	const file = "../../docs/protocol-vectors.txt"
	var b strings.Builder
	say := func(name string, value any) { fmt.Fprintf(&b, "%-20s %v\n", name, value) }
	hex := func(name string, value any) { say(name, fmt.Sprintf("%x", value)) }

	b.WriteString("# Test vectors for protocol.md. `go test ./internal/wire -update` writes them.\n\n")
	say("name", rules.Name)
	hex("salt", rules.Puzzle.Salt)
	say("memory_kib", rules.Puzzle.MemoryKiB)
	say("difficulty", rules.Puzzle.Difficulty)
	say("max_lifetime_ms", rules.MaxLifetime.Milliseconds())
	say("network", net)
	for i, secret := range []identity.Secret{asker, holder} {
		who := []string{"asker", "holder"}[i]
		hex(who+".secret", secret)
		say(who+".key", contacts[i].Key)
		say(who+".position", contacts[i].Position)
	}
	hex("multihash", multihash)
	say("key", sample.Key())
	say("point", sample.Key().Point(net, 0))
	hex("record", sample.Signed())
	hex("receipt", receipt)
	b.WriteString("\n# Requests go from the asker to the holder, and replies back. Messages are shown without padding.\n")
	for _, body := range examples {
		name := strings.ToLower(reflect.TypeOf(body).Elem().Name())
		p, _, _ := exchange(body)
		hex(name+".message", encode(p))
		hex(name+".datagram", seal(t, body))
	}

	if *update {
		if err := os.WriteFile(file, []byte(b.String()), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if want, err := os.ReadFile(file); err != nil || string(want) != b.String() {
		t.Errorf("the bytes on the wire differ from %s; if that is meant, run with -update (%v)", file, err)
	}
}

func FuzzPeek(f *testing.F) {
	for _, body := range examples {
		f.Add(seal(f, body))
	}
	codec := NewCodec(net, identity.NewKeyring(holder))
	f.Fuzz(func(_ *testing.T, datagram []byte) {
		if h, err := codec.Peek(datagram); err == nil {
			_, _ = codec.Open(h, datagram)
		}
	})
}

func FuzzMessage(f *testing.F) {
	for _, body := range examples {
		p, _, _ := exchange(body)
		f.Add(encode(p))
	}
	decode := func(message []byte) (p Packet, ok bool) {
		c := coder{buf: message, reading: true}
		p.code(&c)
		return p, !c.bad
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		if p, ok := decode(message); ok {
			if again, _ := decode(encode(&p)); !reflect.DeepEqual(again, p) {
				t.Errorf("%+v came back as %+v", p, again)
			}
		}
	})
}

func FuzzParseContacts(f *testing.F) {
	f.Add(contacts[1].Append(contacts[0].Append(nil)))
	f.Fuzz(func(_ *testing.T, b []byte) { _, _ = ParseContacts(b) })
}
