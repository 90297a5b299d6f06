package wire

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"net/netip"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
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
	scope         = Scope{1 << 53, 0x3333333333333333, Everything, 2}

	multihash = append([]byte{0x12, 32}, bytes.Repeat([]byte{0xcc}, 32)...)
	sample, _ = record.Draft{
		Key: record.ProvidersOf(multihash), Owner: asker.Key(), Seq: record.SeqAt(now),
		Expires: now.Add(time.Hour), Keep: now.Add(2 * time.Hour), IPs: record.IPs{contacts[0].Addr},
		Addresses: [][]byte{{0x04, 0, 0, 0, 0, 0x06, 0x1a, 0xe1}, {0x04, 192, 0, 2, 9, 0x06, 0x1a, 0xe1}},
	}.Sign(net, identity.NewKeyring(asker))
	receipt = sample.Acknowledge(net, identity.NewKeyring(holder))
)

var (
	point          = sample.Key().Point(net, 0)
	firstPage      = Page{Limit: 20, Salt: 0x66666666}
	signed, second = announce(0), announce(2)
	heartbeatIPs   = record.IPs{netip.MustParseAddrPort("192.0.2.1:7500"), netip.MustParseAddrPort("[2001:db8::1]:7500")}
	unsigned       = Heartbeat{At: now, IPs: heartbeatIPs, Ways: Ways{ChangesPorts, OpenWay}}
	heartbeat      = Heartbeat{now, heartbeatIPs, unsigned.Ways, identity.NewKeyring(asker).Sign(unsigned.Signable(net))}
)

// announce makes the asker's announcement by the words of docs/protocol.md. Package
// membership has a test that its own come out the same.
func announce(renewals int) Announcement {
	a := Announcement{ID: askerID, Addrs: [2]netip.AddrPort{contacts[0].Addr, netip.MustParseAddrPort("[2001:db8::1]:7500")}, Epoch: 3_000_000}
	sign := func(purpose string) identity.Signature {
		b := a.Append(append([]byte("lanternway 2 "+purpose), net[:]...))
		return identity.NewKeyring(asker).Sign(b[:len(b)-len(a.Signature)])
	}
	seed := sign("chain")
	sum := sha256.Sum256(seed[:])
	chain := []Link{Link(sum[:])}
	for range 36 {
		sum = sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, uint64(a.Position)), chain[0][:]...))
		chain = slices.Insert(chain, 0, Link(sum[:]))
	}
	a.Link = chain[0]
	a.Signature = sign("member")
	a.Epoch, a.Renewals, a.Link = a.Epoch+2*uint32(renewals), uint8(renewals), chain[renewals]
	return a
}

// filterOf makes a filter of 8 bytes with one announcement in it, likewise.
func filterOf(a Announcement, salt uint32) []byte {
	date := 600*uint64(a.Epoch) + keyspace.Mix(uint64(a.Position))%600
	hash, filter := keyspace.Mix(uint64(a.Position)^keyspace.Mix(date<<32|uint64(salt))), make([]byte, 8)
	for i := range 4 {
		bit := (hash >> (16 * i) & 0xffff) * 64 >> 16
		filter[bit/8] |= 1 << (bit % 8)
	}
	return filter
}

var (
	verdicts  = []byte{byte(HeldWithin(1 << 48))}
	lotSigned = record.LotReceipt(net, record.LotOf([]record.Record{sample}, verdicts))
	storedLot = StoredLot{verdicts, identity.NewKeyring(holder).Sign(lotSigned)}
)

// examples has one message of every kind.
var examples = []Body{
	&Refusal{CatchingUp},
	&Ping{},
	&Pong{Forgot: true, Short: true, New: true, Back: true, Enrolled: 50_000},
	&Find{Point: point, Radius: 1 << 48, Ring: 1, Choice: Choice{Lot: 0x1234, Limit: 20}},
	&Found{Whole: true, Advice: Advice{Open: 5, Needed: 6}, Size: 2_000_000, Count: 25, Contacts: contacts, Group: point},
	&Get{Point: point, Page: firstPage, Stripe: 3, Have: []record.Version{{Owner: 7, Seq: 9}}},
	&Answer{Replica: true, Whole: true, Lacks: 1, Page: []record.Version{sample.Version()}, Others: []record.Version{{Owner: 8, Seq: 10}}, Records: []record.Record{sample}},
	&Store{Record: sample},
	&Stored{Receipt: receipt},
	&Fetch{0x0123456789abcdef, Get{Point: point, Page: firstPage, Optional: true, Cached: sample.Key()}},
	&Sync{Range: keyspace.All, Column: 8, Since: 1_799_999_700, Salt: 0x77777777, Filter: filterOf(signed, 0x77777777)},
	&Synced{Covers: true, Through: keyspace.All.Last, Announcements: []Announcement{signed}, Renewals: []Renewal{{second.Position, second.Link}}},
	&Announce{signed},
	&Compare{Scope: scope, Parts: 16},
	&Compared{CaughtUp: true, Radius: 1 << 52, Kept: 1 << 53, ServedAgo: 1, SettledFor: 600, GapAgo: 7200, Parts: []Part{{Everything.Last, 0x4444444444444444, 100}}},
	&Pull{Scope: scope, Have: []uint32{0x55555555}},
	&Pulled{true, []Store{{Record: sample, Home: 4}, {Record: sample}}},
	&Probe{Via: 0x0123456789abcdef, Nonce: 0x8888888888888888},
	&Introduce{contacts[0], 0x8888888888888888},
	&Knock{Nonce: 0x8888888888888888},
	&Reserve{Commitment: CommitmentTo(sample)},
	&Probed{contacts[1].Addr},
	&Beat{heartbeat},
	&Who{askerID.Position, true},
	&Seek{askerID},
	&Seen{heartbeat},
	&Recall{Point: point, MaxAge: 86_400_000, Limit: MaxTenures},
	&Recalled{[]Tenure{{sample.Version().Owner, 3_600_000, 0x99999999}}},
	&Overloaded{},
	&Forward{0x0123456789abcdef, sample},
	&Offer{More: true, Salt: 0x9999999999999999, Stretches: []Stretch{{Everything, 0x4444444444444444}}, Listed: []Listing{{Place{point, 7}, 9}}, Copies: []Store{{Record: sample}}},
	&Offered{Held: 1, Wanted: 2, Outdated: 2, Pulling: true},
	&Audit{Salt: 0x77777777, Parts: []AuditPart{{keyspace.Range{First: point, Last: point}, 0x88888888}}},
	&Audited{Differs: 1, Returned: now, Forgot: true, Displaced: sample},
	&PassRing{holderID.Key, Ring{contacts[0], 0x8888888888888888}},
	&Ring{contacts[0], 0x8888888888888888},
	&CallBack{0x8888888888888888, 0x9999999999999999},
	&Wish{0x9999999999999999, sample.Key(), 6881, holderID.Key},
	&Locate{Point: point, Depth: 14},
	&Located{Crowded: 2, Members: []Prefix{0x01234567, 0x89abcdef}},
	&Herald{To: []Prefix{PrefixOf(holderID.Position)}, Commitments: []uint64{CommitmentTo(sample)}},
	&Delegate{Wait: time.Second, To: []Target{{PrefixOf(holderID.Position), 1}}, Copies: []Store{{Record: sample}}},
	&Delegated{[]LotReceipt{{holderID, storedLot}}},
	&StoreLot{Source: 0x9999, Copies: []Store{{Record: sample}}},
	&storedLot,
	&Bundle{0x9999999999999999, []Question{{126, &Get{Point: point, Page: firstPage}}, {247, &Find{Point: point}}}},
	&Bundled{Ticket: 0x9999999999999999, Replies: []NthReply{{0, &Answer{Replica: true}}, {1, &Refusal{Busy}}}},
	&Sampled{0x4444444444444444, contacts},
	&Gather{point, []record.Tag{sample.Version().Owner, 7}},
	&Gathered{true, []Seen{{heartbeat}, {}}},
	&Pin{[]Pinned{{askerID.Key, heartbeat}}},
	&Notice{askerID, NoticeHops, 0x8888888888888888, holderID.Position, sample.Version()},
	&Identify{},
	&Identified{[]byte("v0.1.0")},
	&Clients{contacts[0].Addr},
}

// exchange returns body as the asker would send it, or the holder reply with it.
func exchange(body Body) (p *Packet, from, to identity.Secret) {
	p = &Packet{Header: Header{ID: 0x1111111111111111, Salt: 0x2222222222222200 + uint64(body.kind())}, BothIPs: true, Clock: now, Body: body}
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
	for i, body := range examples {
		if body.kind() != kind(i) {
			t.Fatalf("%T is out of order", body)
		}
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
			need := min(request.replySize(), Room(MaxDatagram, to)-raiseSize)
			if room := Room(len(seal(t, body)), to) - raiseSize; room < need {
				t.Errorf("%T leaves room for %d bytes of %d", body, room, need)
			}
		}
	}
}

func unpaddedGet() *Packet {
	p, _, _ := exchange(examples[kindGet])
	p.Unpad(p.Body.(Request))
	return p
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
	say("point", point)
	say("point.home4", sample.Key().Point(net, 4))
	hex("record", sample.Signed())
	hex("receipt", receipt)
	hex("announcement", signed.Append(nil))
	hex("announcement.renewed", second.Append(nil))
	b.WriteString("\n# Mix of 1, the asker's rank with salt 66666666, and a filter of its announcement with salt 77777777.\n")
	hex("mix", keyspace.Mix(1))
	hex("rank", firstPage.Rank(sample.Version().Owner))
	hex("filter", filterOf(signed, 0x77777777))
	b.WriteString("\n# Requests go from the asker to the holder, and replies back. Messages are shown without padding.\n")
	for _, body := range examples {
		name := strings.ToLower(reflect.TypeOf(body).Elem().Name())
		p, _, _ := exchange(body)
		hex(name+".message", encode(p))
		hex(name+".datagram", seal(t, body))
	}

	b.WriteString("\n# The holder's short name with salt 77777777, and a list that is abridged with it.\n")
	hex("short", abridged.Known[0])
	for _, body := range abridgedExamples {
		p, _, _ := exchange(body)
		hex("short."+strings.ToLower(reflect.TypeOf(body).Elem().Name()), encode(p))
	}

	b.WriteString("\n# The Get without padding.\n")
	hex("unpadded.get", encode(unpaddedGet()))

	b.WriteString("\n# With a raised difficulty: the work of the asker's key with stamp 999999999999, and where stamps go.\n")
	const stamp = 0x999999999999
	stamped, pong := signed, &Packet{Position: holderID.Position, Clock: now, To: contacts[0].Addr, Raise: Raise{22, stamp}, Body: &Pong{}}
	stamped.Stamp = stamp
	say("stamp.work", rules.Puzzle.Work(asker.Key(), stamp))
	hex("stamp.announcement", stamped.Append(nil))
	hex("stamp.pong.message", encode(pong))
	b.WriteString("\n# What a peer of another network answers to the Ping.\n")
	mismatch, _ := AppendMismatch(nil, seal(t, &Ping{}))
	hex("mismatch.datagram", mismatch)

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
	for _, body := range slices.Concat(examples, abridgedExamples) {
		p, _, _ := exchange(body)
		f.Add(encode(p))
	}
	f.Add(encode(unpaddedGet()))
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

func FuzzParseAnnouncements(f *testing.F) {
	f.Add(second.Append(signed.Append(nil)))
	f.Fuzz(func(t *testing.T, b []byte) {
		announcements, _ := ParseAnnouncements(b)
		for _, a := range announcements {
			if again, err := ParseAnnouncements(a.Append(nil)); err != nil || again[0] != a {
				t.Errorf("%+v came back as %+v, %v", a, again, err)
			}
		}
	})
}
