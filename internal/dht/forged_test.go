//go:build !race

package dht

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A siege is a network with the default upload cap, of which a fifth replay an old version. A flood can reach all the rest.
type siege struct {
	*world
	reader      *node
	honest      []*node
	old, latest record.Record
}

func newSiege(t *testing.T) siege {
	w := newPublicWorld(t, 21, func(_ int, n *node) {
		n.w.rules.SubnetLimit, n.adjust = 4, func(cfg *Config) { cfg.UploadCap = 100_000 }
	})
	s := siege{world: w, honest: w.nodes[:17]}
	s.old, s.latest = w.nodes[1].save(provide(0)), w.nodes[1].save(provide(0))
	s.reader = w.add()
	s.reader.contact.Addr, s.reader.sentTo = publicV4(50), map[netip.AddrPort]bool{}
	s.reader.lets = func(from netip.AddrPort) bool { return s.reader.sentTo[from] }
	s.reader.start()
	w.run(2 * time.Minute)
	w.intercept(w.nodes[17:21], replay(s.old))
	w.judgeHoldersAlone()
	return s
}

// flood sends each honest member 1,000 requests a second for as long as a lookup can take, after a start of 5 s.
// Unless the addresses are forged, each shows the pass that an earlier request has brought it.
func (s siege) flood(from func(i int) netip.AddrPort, forged bool) {
	flooder, i := s.stranger(), 0
	send := func(n *node, pass wire.Pass) (given wire.Pass) {
		h := wire.Header{ID: s.rand.Uint64(), Salt: pass.Salt(0), Sender: flooder.contact.Key}
		find := &wire.Packet{Header: h, Clock: s.now, To: n.contact.Addr, Body: &wire.Find{Point: keyspace.Point(h.ID)}}
		datagram, _ := flooder.wire.Seal(nil, find, n.contact.Key)
		n.Receive(n.clock(), from(i), datagram)
		for _, d := range n.output.Datagrams {
			if reply, _ := flooder.wire.Peek(d.Data); reply.ID == h.ID && !forged {
				given = reply.Pass()
			}
		}
		n.drain()
		return cmp.Or(given, pass)
	}
	passes := map[[2]netip.AddrPort]wire.Pass{}
	var next func()
	next = func() {
		for _, n := range s.honest {
			pair := [2]netip.AddrPort{from(i), n.contact.Addr}
			passes[pair] = send(n, passes[pair])
		}
		if i++; i < 15_000 {
			s.after(time.Millisecond, next)
		}
	}
	next()
	s.run(5 * time.Second)
}

func TestAWitnessThatHasTurnedAPeerAwayDoesNotDenyIt(t *testing.T) {
	t.Parallel()
	s := newSiege(t)
	owner, own := s.reader, s.reader.env
	s.honest = s.nodes[:21]
	owner.kill()
	s.run(30 * time.Second)
	// The flood takes the share of the owner's address, for which the owner has lost its passes.
	s.flood(func(int) netip.AddrPort { return owner.contact.Addr }, true)
	codec := wire.NewCodec(own.Network, own.Keys)
	for _, n := range s.honest {
		h := wire.Header{ID: s.rand.Uint64(), Sender: owner.contact.Key}
		beat, _ := codec.Seal(nil, &wire.Packet{Header: h, Clock: s.now, To: n.contact.Addr, Body: &wire.Beat{Heartbeat: presence.Sign(own.Network, own.Keys, s.now, record.IPs{})}}, n.contact.Key)
		n.Receive(n.clock(), owner.contact.Addr, beat)
		n.drain()
	}
	s.run(30 * time.Second)
	if s.honest[0].check(owner) == presence.Gone {
		t.Error("it is called offline")
	}
	if s.run(time.Minute); s.honest[0].check(owner) != presence.Gone {
		t.Error("a minute after the flood and its last heartbeat, it is not")
	}
}

func inSubnet(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{12, byte(i >> 8), byte(i), 1}), 1)
}

func TestAForgerCannotTakeAReadersShare(t *testing.T) {
	t.Parallel()
	for name, from := range map[string]func(int) netip.AddrPort{
		"the reader's address": func(int) netip.AddrPort { return publicV4(50) },
		"ever new addresses":   inSubnet,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSiege(t)
			s.judgeInFull()
			s.flood(from, true)
			for range 5 {
				s.reader.expectWithin(500*time.Millisecond, content(0), s.latest)
				s.run(time.Second)
			}
		})
	}
}

// Each host asks a member once a second, which is less often than the reader does. But the reader was there first. One that
// comes during the flood, or with it, looks like any of the thousand, and only some of those can be served.
func TestAThousandHostsCannotKeepAReaderWaiting(t *testing.T) {
	t.Parallel()
	s := newSiege(t)
	s.judgeInFull()
	s.flood(func(i int) netip.AddrPort { return inSubnet(i % 1000) }, false)
	var calls []Call
	for range 10 {
		calls = append(calls, s.reader.Lookup(s.reader.clock(), Query{Key: content(0)}))
		s.reader.drain()
		s.run(100*time.Millisecond + 100*time.Microsecond)
	}
	s.run(4 * time.Second)
	if slices.ContainsFunc(calls, func(c Call) bool { return len(s.reader.results[c]) == 0 }) {
		t.Error("a lookup is still waiting")
	}
	for _, c := range calls {
		if r := s.reader.await(c); !slices.Equal(r.Records, []record.Record{s.latest}) {
			t.Errorf("a lookup gave %d records and error %v", len(r.Records), r.Err)
		}
	}
}

// In one history the reader has seen the newer version and then lost its disk. In the other it is new, nothing newer
// was ever signed, and the older version is the saved one that it must return. Its disk and all that it hears
// are the same. So the promise against going back is a disk's: a reader keeps it over a power cut, and
// without its disk it gives what a newcomer would, which is a genuine and live version or none.
func TestAReaderGoesBackOnlyIfItHasLostItsDisk(t *testing.T) {
	t.Parallel()
	s := newSiege(t)
	s.reader.expect(content(0), s.latest)
	for _, n := range s.honest {
		n.kill()
	}
	s.reader.kill()
	s.reader.startWith(s.nodes[17].contact)
	s.run(2 * time.Minute)
	if slices.Contains(s.reader.find(content(0)).Records, s.old) {
		t.Error("with its disk, it returned a version before one that it had seen")
	}
	s.reader.kill()
	clear(s.reader.saved)
	newcomer := s.add()
	for _, n := range []*node{s.reader, newcomer} {
		n.startWith(s.nodes[17].contact)
	}
	s.run(2 * time.Minute)
	got, want := s.reader.find(content(0)), newcomer.find(content(0))
	if !slices.Equal(got.Records, want.Records) || len(got.Records) > 0 && got.Records[0] != s.old {
		t.Errorf("without its disk it gives %d records (%v), and a newcomer %d (%v)", len(got.Records), got.Err, len(want.Records), want.Err)
	}
}

// deafen has the honest members hear nothing, as under a flood that fills their links. They can still send.
func (s siege) deafen() {
	for _, n := range s.honest {
		n.lets = func(netip.AddrPort) bool { return false }
	}
}

func TestAMemberDoesNotTakeThoseWhoCanStillSendForDead(t *testing.T) {
	t.Parallel()
	s := newSiege(t)
	member, latest := s.honest[16], s.latest
	s.honest = s.honest[:16]
	member.kill()
	clear(member.saved)
	s.deafen()
	member.startWith(s.nodes[17].contact, s.nodes[18].contact)
	for began := s.now; s.now.Sub(began) < 5*time.Minute; s.run(time.Second) {
		if r := member.find(content(0)); !errors.Is(r.Err, ErrTimedOut) {
			t.Fatalf("after %v a lookup gave %d records and %v", s.now.Sub(began), len(r.Records), r.Err)
		}
	}
	for _, n := range s.honest {
		n.lets = nil
	}
	s.run(time.Minute)
	s.judgeInFull()
	member.expect(content(0), latest)
}

// To a client that starts only now, two histories look alike: this one, and a flood that deafens the 17 while the four
// replay. Nobody knows of the client who could warn it. The four are believed, since one surviving signer must be enough.
func TestTheLastFourMembersAreBelieved(t *testing.T) {
	t.Parallel()
	s := newSiege(t) // Here the four are honest, and the update has reached nobody.
	kill(s.honest)
	s.run(2 * time.Minute)
	s.reader.expect(content(0), s.old)
}

// Members who hear nothing can still tell the clients that they know of.
func TestReplayersAreNotBelievedWhileAFloodSilencesAllTheHonest(t *testing.T) {
	t.Parallel()
	s := newSiege(t)
	s.deafen()
	for began := s.now; s.now.Sub(began) < 10*time.Minute; s.run(5 * time.Second) {
		if r := s.reader.find(content(0)); !errors.Is(r.Err, ErrTimedOut) {
			t.Fatalf("after %v a lookup gave %d records and %v", s.now.Sub(began), len(r.Records), r.Err)
		}
	}
	for _, n := range s.honest {
		n.lets = nil
	}
	s.run(time.Minute)
	s.judgeInFull()
	s.reader.expect(content(0), s.latest)
}
