//go:build !race

package dht

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A stranger speaks the wire format by hand.
type stranger struct {
	*node
	keyring identity.Keyring
	wire    wire.Codec
	purpose wire.Purpose
}

func (w *world) stranger() *stranger {
	s := &stranger{node: w.add()}
	s.keyring = identity.NewKeyring(s.secret)
	s.wire = wire.NewCodec(w.rules.ID(), s.keyring)
	return s
}

func (s *stranger) trySeal(to *node, body wire.Request) ([]byte, error) {
	h := wire.Header{ID: s.w.rand.Uint64(), Sender: s.contact.Key}
	packet := &wire.Packet{Header: h, Position: s.contact.Position, Purpose: s.purpose, Clock: s.clock(), To: to.contact.Addr, Body: body}
	return s.wire.Seal(nil, packet, to.contact.Key)
}

func (s *stranger) seal(to *node, body wire.Request) []byte {
	datagram, err := s.trySeal(to, body)
	if err != nil {
		s.w.Fatal(err)
	}
	return datagram
}

// send returns everything that is sent to the stranger in the next second.
func (s *stranger) send(to *node, datagram []byte) (got [][]byte) {
	s.w.tap = func(_ *node, d Datagram) bool {
		if d.To == s.contact.Addr {
			got = append(got, d.Data)
		}
		return true
	}
	s.w.deliver(s.contact.Addr, to.contact.Addr, datagram)
	s.w.run(time.Second)
	return got
}

func (s *stranger) ask(to *node, body wire.Request) wire.Body {
	for _, datagram := range s.send(to, s.seal(to, body)) {
		if h, _ := s.wire.Peek(datagram); h.Reply {
			h.Sender = to.contact.Key
			reply, err := s.wire.Open(h, datagram)
			if err != nil {
				s.w.Fatal(err)
			}
			return reply.Body
		}
	}
	return nil
}

func (s *stranger) sign(edit func(*record.Draft)) record.Record {
	d := record.Draft{Key: content(0), Owner: s.contact.Key, Seq: record.SeqAt(s.w.now), Expires: s.w.now.Add(time.Hour)}
	edit(&d)
	d.Keep = d.Expires
	r, err := d.Sign(s.w.rules.ID(), s.keyring)
	if err != nil {
		s.w.Fatal(err)
	}
	return r
}

// announce returns the request with which the stranger would become a member.
func (s *stranger) announce() *wire.Announce {
	epoch := membership.EpochAt(s.contact.Position, s.w.now) + 1
	a, _ := membership.NewChain(s.w.rules.ID(), s.keyring, s.contact.ID, [2]netip.AddrPort{wire.IPv4: s.contact.Addr}, epoch).At(s.w.now)
	return &wire.Announce{Announcement: a}
}

// join announces the stranger to a peer, and answers the Ping that tests its address.
func (s *stranger) join(to *node) {
	for _, datagram := range s.send(to, s.seal(to, s.announce())) {
		if h, _ := s.wire.Peek(datagram); !h.Reply {
			pong := &wire.Packet{Header: wire.Header{ID: h.ID}, Position: s.contact.Position, Clock: s.clock(), To: to.contact.Addr, Body: &wire.Pong{}}
			reply, err := s.wire.Seal(nil, pong, to.contact.Key)
			if err != nil {
				s.w.Fatal(err)
			}
			s.send(to, reply)
		}
	}
}

func dropped(n *node, reason string) uint64 {
	for d, count := range n.Counters().Dropped {
		if rpc.Drop(d).String() == reason {
			return count
		}
	}
	panic(reason)
}

func TestBadDatagramsAreDroppedAndCounted(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	target, s := w.nodes[1], w.stranger()
	good := s.seal(target, &wire.Find{})
	if len(s.send(target, good)) == 0 {
		t.Fatal("no reply to a good request")
	}
	flipped := func(i int) []byte {
		b := s.seal(target, &wire.Find{})
		b[(i+len(b))%len(b)] ^= 1
		return b
	}
	for _, c := range []struct {
		reason   string
		datagram []byte
	}{
		{"replayed", good},
		{"malformed", good[:30]},
		{"forged", flipped(-1)},
		{"forged", flipped(8)},
		{"forged", s.seal(target, &wire.Find{})[:100]},
		{"forged", s.seal(w.nodes[2], &wire.Find{})},
		{"other_version", flipped(0)},
		{"unasked", flipped(1)},
		{"other_network", flipped(2)},
	} {
		before := dropped(target, c.reason)
		// Only a request of another network or version is answered, and only with that news.
		var want [][]byte
		if c.reason == "other_version" || c.reason == "other_network" {
			want = [][]byte{slices.Concat([]byte{wire.Version, 3}, c.datagram[2:14], make([]byte, 8))}
		}
		if !slices.EqualFunc(s.send(target, c.datagram), want, slices.Equal) || dropped(target, c.reason) != before+1 {
			t.Errorf("a datagram was not dropped as %s", c.reason)
		}
	}
}

func TestNoAmplification(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	for _, n := range w.nodes {
		n.save(provide(0))
	}
	target := w.holders(content(0))[0]
	scope := wire.Scope{Radius: keyspace.Everywhere, Span: wire.Everything}
	for _, body := range []wire.Request{
		&wire.Ping{}, &wire.Find{}, &wire.Find{Radius: keyspace.Everywhere, Ring: 1}, w.get(content(0), 20),
		&wire.Sync{Range: keyspace.All}, &wire.Probe{}, &wire.Pull{Scope: scope},
		&wire.Probe{Visitor: true}, &wire.Who{}, &wire.Seek{Peer: target.contact.ID},
		&wire.Recall{Point: w.pointOf(content(0)), Limit: wire.MaxTenures},
	} {
		s := w.stranger()
		request := s.seal(target, body)
		if got := len(slices.Concat(s.send(target, request)...)); got == 0 || got > 3*len(request) {
			t.Errorf("%d bytes came back for a %T of %d", got, body, len(request))
		}
	}
}

func TestBadRecordsAreRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	target, s := w.nodes[1], w.stranger()
	for name, edit := range map[string]func(*record.Draft){
		"another's":  func(d *record.Draft) { d.Owner = target.contact.Key },
		"future":     func(d *record.Draft) { d.Seq = record.SeqAt(w.now.Add(w.rules.MaxLifetime + 2*network.Skew)) },
		"long-lived": func(d *record.Draft) { d.Expires = w.now.Add(w.rules.MaxLifetime + time.Second) },
		"long over":  func(d *record.Draft) { d.Expires = w.now.Add(-time.Hour) },
	} {
		if reply, ok := s.ask(target, &wire.Store{Record: s.sign(edit)}).(*wire.Refusal); !ok || reply.Reason != wire.BadRecord {
			t.Errorf("a %s record was not refused", name)
		}
	}
	if _, ok := s.ask(target, &wire.Store{Record: s.sign(func(*record.Draft) {})}).(*wire.Stored); !ok {
		t.Error("a good record was refused")
	}
}

func TestPeersWithoutWorkAreRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	cheat := w.add()
	cheat.contact.Position++
	cheat.start()
	w.run(time.Minute)
	for _, n := range w.nodes[:10] {
		for c := range n.Contacts() {
			if c.Key == cheat.contact.Key {
				t.Fatal("a peer at a false position was admitted")
			}
		}
	}
	if r := cheat.await(cheat.Publish(w.now, provide(0))); r.Err == nil {
		t.Error("a peer at a false position had a record saved")
	}
}

func TestAFarOffClockIsToldSo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	s := w.stranger()
	s.offset = time.Hour
	if reply, ok := s.ask(w.nodes[1], &wire.Find{}).(*wire.Refusal); !ok || reply.Reason != wire.BadClock {
		t.Error("a request from an hour ahead was not refused")
	}
}

// plainKeys lets the fuzzer past the cryptography, to the logic behind it.
type plainKeys struct{ identity.Keyring }

func (plainKeys) Open(dst, box, _ []byte, _ identity.Key) ([]byte, error) {
	return append(dst, box[identity.Overhead:]...), nil
}

func (plainKeys) Seal(dst, message, _ []byte, _ identity.Key) ([]byte, error) {
	return append(append(dst, make([]byte, identity.Overhead)...), message...), nil
}

func (plainKeys) Verify(identity.Key, []byte, identity.Signature) bool { return true }

func FuzzReceive(f *testing.F) {
	now, addr := time.UnixMilli(1<<40), netip.MustParseAddrPort("10.0.0.1:7500")
	rules := network.Rules{MaxLifetime: time.Hour, Private: true}
	keys := plainKeys{identity.NewKeyring(identity.Secret{})}
	codec := wire.NewCodec(rules.ID(), keys)
	r, _ := record.Draft{Key: content(0), Seq: 1 << 40, Expires: now.Add(time.Hour), Keep: now.Add(time.Hour)}.Sign(rules.ID(), keys)
	seal := func(body wire.Body) []byte {
		datagram, _ := codec.Seal(nil, &wire.Packet{Header: wire.Header{Sender: identity.Key{1}}, Clock: now, To: addr, Body: body}, identity.Key{})
		return datagram
	}
	store := seal(&wire.Store{Record: r})
	f.Add(store)
	f.Add(seal(&wire.Find{}))
	f.Add(seal(&wire.Get{Point: content(0).Point(rules.ID(), 0), Page: wire.Page{Limit: 20}, Have: []record.Version{r.Version()}}))

	f.Fuzz(func(t *testing.T, datagram []byte) {
		var out Output
		p, _ := New(now, Config{Rules: rules, Keys: keys, Out: &out}, slices.Values([]Entry{}))
		p.Receive(now, addr, store)
		p.Synced(now, len(out.Writes))
		out.Reset()
		p.Receive(now, addr, datagram)
		p.Synced(now, len(out.Writes))
		sent := 0
		for _, d := range out.Datagrams {
			sent += len(d.Data)
		}
		if sent > wire.Amplification*len(datagram) {
			t.Errorf("%d bytes went out for %d", sent, len(datagram))
		}
	})
}
