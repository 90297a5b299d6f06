package membership

import (
	"encoding/hex"
	"errors"
	"math"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/wire"
)

func chainOf(node *rpctest.Node) Chain {
	e := node.Env
	return NewChain(e.Network, e.Keys, e.Self, [2]netip.AddrPort{node.Addr}, EpochAt(node.Position, e.Now()))
}

func listsOf(node *rpctest.Node) *Members { return NewMembers(node.Env, &node.Endpoint.Families) }

// pair returns the empty lists of one node, and the chain of another.
func pair() (*rpctest.Network, *Members, Chain) {
	net := rpctest.New(1)
	nodes := net.Scatter(2, rpctest.Anywhere)
	return net, listsOf(nodes[0]), chainOf(nodes[1])
}

func renewalAt(c Chain, t time.Time) wire.Renewal {
	a, _ := c.At(t)
	return wire.Renewal{Position: a.Position, Link: a.Link}
}

func TestAnnouncementsAndFiltersAreThoseOfTheTestVectors(t *testing.T) {
	text, err := os.ReadFile("../../../docs/protocol-vectors.txt")
	if err != nil {
		t.Fatal(err)
	}
	vectors := map[string][]byte{}
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) == 2 {
			vectors[fields[0]], _ = hex.DecodeString(fields[1])
		}
	}
	want, err := wire.ParseAnnouncements(append(vectors["announcement"], vectors["announcement.renewed"]...))
	if err != nil {
		t.Fatal(err)
	}
	net, keys := network.ID(vectors["network"]), identity.NewKeyring(identity.Secret(vectors["asker.secret"]))
	chain := NewChain(net, keys, want[0].ID, want[0].Addrs, want[0].Epoch)
	for _, a := range want {
		if got, _ := chain.At(dateOf(a.Position, a.Epoch).time()); got != a || !Authentic(a, net, identity.Verify) {
			t.Errorf("got %+v, want %+v", got, a)
		}
	}
	f := filter{make([]byte, 8), 0x77777777}
	if f.add(entryOf(want[0]).head); string(f.bits) != string(vectors["filter"]) {
		t.Errorf("the filter is %x", f.bits)
	}
}

func TestRenewalsKeepAMemberListedForTheWholeChainOnOneSignature(t *testing.T) {
	net, m, chain := pair()
	m.Admit(chain.signed)
	for i := range ChainLength {
		net.Advance(RenewalPeriod)
		renewed := m.Renew(renewalAt(chain, net.Now()))
		e, listed := m.Get(chain.signed.Position)
		if want, _ := chain.At(net.Now()); !renewed || !listed || e.Announcement() != want {
			t.Fatalf("renewal %d was not taken", i+1)
		}
	}
	if _, ok := chain.At(net.Now().Add(RenewalPeriod)); ok || m.env.Checks.Signatures != 1 {
		t.Errorf("the chain goes on: %t. %d signatures were checked", ok, m.env.Checks.Signatures)
	}
}

func TestARenewalMakesUpForThoseThatWereMissed(t *testing.T) {
	net, m, chain := pair()
	m.Admit(chain.signed)
	net.Advance(3 * RenewalPeriod)
	m.sweep()
	m.Renew(renewalAt(chain, net.Now()))
	if _, listed := m.Get(chain.signed.Position); !listed {
		t.Error("the member is not back")
	}
}

func TestAMemberIsListedForExactlyItsLifetime(t *testing.T) {
	net, m, chain := pair()
	a := chain.signed
	m.Admit(a)
	net.Advance(dateOf(a.Position, a.Epoch).time().Add(Lifetime - time.Second).Sub(net.Now()))
	m.sweep()
	if _, listed := m.Get(a.Position); !listed {
		t.Error("it lapsed early")
	}
	net.Advance(time.Second)
	m.Admit(a)
	if _, listed := m.Get(a.Position); listed || Live(a, net.Now()) {
		t.Error("it is listed still")
	}
}

func TestNobodyElseCanAddMoveOrProlongAMember(t *testing.T) {
	for name, forge := range map[string]func(*wire.Announcement){
		"another key":         func(a *wire.Announcement) { a.Key[0]++ },
		"another position":    func(a *wire.Announcement) { a.Position++ },
		"another address":     func(a *wire.Announcement) { a.Addrs[wire.IPv4] = netip.MustParseAddrPort("192.0.2.1:7500") },
		"a second address":    func(a *wire.Announcement) { a.Addrs[wire.IPv6] = netip.MustParseAddrPort("[2001:db8::1]:7500") },
		"a later date":        func(a *wire.Announcement) { a.Epoch++ },
		"a renewal more":      func(a *wire.Announcement) { a.Epoch, a.Renewals = a.Epoch+renewalEpochs, a.Renewals+1 },
		"a renewal disguised": func(a *wire.Announcement) { a.Renewals, a.Link = 0, follow(a.Position, a.Link, 1) },
		"another link":        func(a *wire.Announcement) { a.Link[0]++ },
	} {
		net, m, chain := pair()
		net.Advance(RenewalPeriod)
		a, _ := chain.At(net.Now())
		forge(&a)
		if news, err := m.Admit(a); news || !errors.Is(err, ErrBadAnnouncement) || m.Zone.Len() > 0 {
			t.Errorf("with %s: news is %t, and the error %v", name, news, err)
		}
	}
}

func TestOnlyALaterLinkOfTheMembersOwnChainRenews(t *testing.T) {
	net, m, chain := pair()
	net.Advance(RenewalPeriod)
	a, _ := chain.At(net.Now())
	m.Admit(a)
	net.Advance(RenewalPeriod)
	for name, link := range map[string]wire.Link{
		"the same link": a.Link, "an earlier link": chain.signed.Link, "the hash of the link": follow(a.Position, a.Link, 1), "a guess": {1},
		"a link that is not due for an hour": renewalAt(chain, net.Now().Add(time.Hour)).Link,
	} {
		if m.Renew(wire.Renewal{Position: a.Position, Link: link}) {
			t.Errorf("%s was taken", name)
		}
	}
}

func TestAMembersOwnSignatureIsNotEnough(t *testing.T) {
	net, m, _ := pair()
	node := net.Add(1 << 63)
	sign := func(position keyspace.Point, addr string, ahead time.Duration) wire.Announcement {
		id, addrs := identity.ID{Key: node.Key, Position: position}, [2]netip.AddrPort{netip.MustParseAddrPort(addr)}
		return NewChain(node.Env.Network, node.Env.Keys, id, addrs, EpochAt(position, net.Now().Add(ahead))).signed
	}
	for name, a := range map[string]wire.Announcement{
		"a position that it has not worked for": sign(1, "192.0.2.1:7500", 0),
		"a private address":                     sign(node.Position, "192.168.0.1:7500", 0),
		"a date in the future":                  sign(node.Position, "192.0.2.1:7500", 30*time.Minute),
		"another network":                       NewChain(network.ID{}, node.Env.Keys, node.ID, [2]netip.AddrPort{node.Addr}, EpochAt(node.Position, net.Now())).signed,
	} {
		if news, _ := m.Admit(a); news {
			t.Errorf("it was listed with %s", name)
		}
	}
}

func TestAMemberIsNewsOnceAnEpochAndAReplayCannotMoveItBack(t *testing.T) {
	net, m, _ := pair()
	node, news := net.Add(1<<63), 0
	first := chainOf(node).signed
	for port := range uint16(6 * epochSeconds / 10) {
		node.Move(netip.AddrPortFrom(node.Addr.Addr(), 1+port))
		for _, a := range []wire.Announcement{chainOf(node).signed, first} {
			if fresh, _ := m.Admit(a); fresh {
				news++
			}
		}
		net.Advance(10 * time.Second)
	}
	if e, _ := m.Get(node.Position); news > 7 || m.env.Checks.Signatures > 7 || e.Addrs() == first.Addrs {
		t.Errorf("in 6 epochs it was news %d times, and is listed at %v", news, e.Addrs())
	}
}

func TestADateThatWrapsAroundDoesNotEscapeARaise(t *testing.T) {
	net := rpctest.New(1)
	net.Rules.Raises = []network.Raise{{Difficulty: 1, From: net.Now()}}
	node := net.Add(1)
	a := chainOf(node).signed
	if a.Epoch = math.MaxUint32/epochSeconds - 2; Live(a, net.Now()) && MeetsRaises(node.Env, a) {
		t.Error("an ID without the work can be part of the proof of a crowd")
	}
}
