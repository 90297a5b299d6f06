//go:build !race

package dht

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/publish"
	"github.com/lanternway/lanternway/internal/dht/replication"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// These tests are about the promise that a small community outlives its only reachable member.

// A village is a founder and some homes behind routers, each of which has published the key with its index.
type village struct {
	*world
	founder *node
	homes   []*node
}

func newVillage(t *testing.T, homes int, g gateway) village {
	v := village{world: newPublicWorld(t, 1, nil)}
	v.founder = v.nodes[0]
	for range homes {
		v.homes = append(v.homes, v.addAtHome(g).start())
	}
	v.run(40 * time.Second)
	for i, n := range v.homes {
		n.offerUnsaved(renewed(i), ErrFewHolders)
	}
	return v
}

func (n *node) openPort() { n.lets = nil }

func (n *node) moveTo(addr netip.AddrPort) {
	n.contact.Addr = addr
	n.SetLocal(n.w.now, []netip.AddrPort{addr})
	n.drain()
}

// join gives n a link with a count and some peers, beside those that it had.
func (n *node) join(members int, had []*node, peers ...*node) error {
	link := Link{Members: members}
	for i, peer := range slices.Concat(had, peers) {
		c := wire.Contact{ID: identity.ID{Key: peer.contact.Key}, Addr: peer.contact.Addr}
		if link.Bootstrap = append(link.Bootstrap, c); i >= len(had) {
			link.Peers = append(link.Peers, c)
		}
	}
	return n.await(n.Join(n.clock(), link)).Err
}

// healsWithin fails the test unless every home gets a settled answer for every home's key in that time, and then for a
// new one of each. No key may be denied meanwhile.
func (v village) healsWithin(limit time.Duration) {
	v.Helper()
	began := v.now
	for _, reader := range v.homes {
		for i := range v.homes {
			for r := reader.find(content(i)); r.Err != nil || len(r.Records) == 0; r = reader.find(content(i)) {
				if errors.Is(r.Err, ErrNotFound) || v.now.Sub(began) > limit {
					v.Fatalf("after %v, %v gets %v for key %d", v.now.Sub(began), reader.contact.Addr, r.Err, i)
				}
				v.run(time.Second)
			}
		}
	}
	if v.Logf("healed after %v", v.now.Sub(began)); v.now.Sub(began) > limit {
		v.Fatalf("that is over %v", limit)
	}
	for _, owner := range v.homes {
		in := renewed(int(v.now.UnixMilli()))
		if err := owner.await(owner.Publish(v.now, in)).Err; !errors.Is(err, ErrFewHolders) {
			v.Fatalf("a publish by %v gave %v", owner.contact.Addr, err)
		}
		for _, n := range v.homes {
			n.expect(in.Key, owner.publisher.Latest(in.Key))
		}
	}
}

// The founder is listed for half an hour, and remembered as lapsed after that.
func TestAClubHealsOnceAnotherMemberOpensItsPort(t *testing.T) {
	t.Parallel()
	for _, wait := range []time.Duration{0, 20 * time.Minute, 40 * time.Minute} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(wait, restarts), func(t *testing.T) {
				v := newVillage(t, 4, byPort)
				v.founder.kill()
				v.run(wait)
				for _, n := range v.homes {
					if restarts {
						n.restartOn(n.saved)
					}
				}
				v.homes[0].openPort()
				v.healsWithin(5 * time.Minute)
				v.run(max(35*time.Minute-wait, time.Minute))
				v.healsWithin(30 * time.Second)
			})
		}
	}
}

func TestAClubHealsAfterANightInWhichItsFounderHasGone(t *testing.T) {
	t.Parallel()
	for _, g := range []gateway{byPort, byHost} {
		v := newVillage(t, 4, g)
		v.run(time.Minute)
		kill(v.nodes)
		v.run(9 * time.Hour)
		v.homes[0].openPort()
		for _, n := range v.homes {
			n.start()
		}
		v.healsWithin(5 * time.Minute)
	}
}

func TestAClubFollowsItsFounderToANewAddressThroughAnyOpenPort(t *testing.T) {
	t.Parallel()
	for _, wait := range []time.Duration{0, 40 * time.Minute} {
		v := newVillage(t, 4, byPort)
		v.founder.moveTo(publicV4(99))
		v.run(wait)
		v.homes[0].openPort()
		v.healsWithin(5 * time.Minute)
		v.run(3 * time.Minute)
		for _, n := range v.homes {
			n.expect(content(99))
		}
	}
}

func TestJoinMendsAClubWhoseOnlyReachableMemberHasMoved(t *testing.T) {
	t.Parallel()
	for _, wait := range []time.Duration{time.Second, 5 * time.Minute, 40 * time.Minute} {
		v := newVillage(t, 4, byPort)
		v.founder.moveTo(publicV4(99))
		v.run(wait)
		began := v.now
		for _, n := range v.homes {
			if err := n.join(1, nil, v.founder); err != nil {
				t.Fatal(err)
			}
		}
		v.healsWithin(10*time.Second - v.now.Sub(began))
		v.run(3 * time.Minute)
		v.healsWithin(10 * time.Second)
		v.homes[0].expect(content(99))
	}
}

func TestJoinBringsAFounderWithoutItsStoreBackToItsCommunity(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	founder, saved := w.nodes[0], w.nodes[3].save(renewed(0))
	founder.contact.Addr = newMachine
	founder.restartOn(map[Entry]string{})
	w.run(time.Minute)
	if err := founder.join(0, nil, w.add()); !errors.Is(err, ErrTimedOut) || !founder.Lost() {
		t.Fatalf("a link to nobody gave %v", err)
	}
	if err := founder.join(12, nil, w.nodes[1:7]...); err != nil {
		t.Fatal(err)
	}
	w.expectNoDenial([]*node{founder}, 30*time.Second)
	founder.expect(content(0), saved)
	founder.expect(content(1))
}

// Whoever gets a newcomer to run join must not make an island pass for the network.
func TestJoinNeverLowersTheSizeThatANewcomerExpects(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 9)
	n := w.invite(60, w.nodes[1:])()
	w.run(time.Minute)
	if err := n.join(9, w.nodes[1:9], w.nodes[0]); err != nil {
		t.Fatal(err)
	}
	w.run(10 * time.Minute)
	if err := n.find(content(0)).Err; !errors.Is(err, publish.ErrUnintroduced) || n.LinkSize() != 60 {
		t.Errorf("a lookup gave %v, and its own link would speak of %d members", err, n.LinkSize())
	}
}

// The new holder cannot know what the founder had. It settles only what owners have signed since it came.
func TestANewHolderNeitherDeniesNorRevivesWhatTheFounderHeld(t *testing.T) {
	t.Parallel()
	v := newVillage(t, 4, byPort)
	away := v.homes[3]
	first := away.publisher.Latest(content(3))
	away.offerUnsaved(Intent{Key: content(3), Withdraw: true}, ErrFewHolders)
	away.offerUnsaved(renewed(4), ErrFewHolders)
	kill([]*node{v.founder, away})
	v.homes = v.homes[:3]
	v.homes[0].openPort()
	v.healsWithin(5 * time.Minute)

	v.homes[1].request(v.homes[0].contact, &wire.Store{Record: first})
	v.run(time.Minute)
	for _, key := range []record.Key{content(3), content(4)} {
		if r := v.homes[2].find(key); !errors.Is(r.Err, ErrTimedOut) {
			t.Errorf("a lookup gave %d records and %v", len(r.Records), r.Err)
		}
	}
}

// A lying member names a stranger's host as all of its clients, with new keys and ports each time.
func TestALiarCanNeitherAimAClubAtAStrangerNorHideItsClients(t *testing.T) {
	t.Parallel()
	v := newVillage(t, 4, byPort)
	liar, victim := v.addAtHome(forwarded).start(), publicV4(200).Addr()
	v.run(time.Minute)
	named := 0
	v.rewrite([]*node{liar}, func(_ *node, reply *wire.Packet) {
		found, ok := reply.Body.(*wire.Found)
		if !ok || len(found.Contacts) == 0 || found.Contacts[0].Position != 0 {
			return
		}
		found.Contacts = make([]wire.Contact, 20)
		for i := range found.Contacts {
			named++
			host := []netip.Addr{victim, publicV4(100 + named%100).Addr()}[i%2]
			found.Contacts[i].Addr = netip.AddrPortFrom(host, uint16(named))
			_, _ = v.rand.Read(found.Contacts[i].Key[:])
		}
	})
	v.run(10 * time.Minute)
	if named < 1000 {
		t.Fatalf("the liar has named only %d", named)
	}
	kill([]*node{v.founder, liar})
	sent := map[*node]int{}
	v.tap = func(from *node, d Datagram) bool {
		if d.To.Addr() == victim {
			sent[from] += len(d.Data)
		}
		return true
	}
	began := v.now
	v.homes[0].openPort()
	v.healsWithin(5 * time.Minute)
	for _, n := range v.homes {
		if most := (1 + int(v.now.Sub(began).Minutes())) * wire.PingSize; sent[n] > most {
			t.Errorf("the stranger got %d bytes from one home, want at most %d", sent[n], most)
		}
	}
}

func TestTheOnlyHolderCannotKeepOwnersSigning(t *testing.T) {
	t.Parallel()
	v := newVillage(t, 1, byPort)
	v.rewrite([]*node{v.founder}, func(_ *node, reply *wire.Packet) {
		if audited, ok := reply.Body.(*wire.Audited); ok {
			audited.Returned = v.now.Add(-time.Second)
		}
	})
	versions := map[record.Record]bool{}
	for range 60 {
		v.run(30 * time.Second)
		versions[v.homes[0].publisher.Latest(content(0))] = true
	}
	if len(versions) < 2 || len(versions) > 5 {
		t.Errorf("the owner has signed %d versions in half an hour", len(versions))
	}
}

func TestAPeerWithoutWorkIsToldOfNoClientAndIsNamedToNone(t *testing.T) {
	t.Parallel()
	v := newVillage(t, 2, byPort)
	idler := v.addAtHome(byPort)
	idler.contact.Position++
	idler.start()
	v.run(3 * time.Minute)
	if known := idler.clientsEntry().Value; known != "" {
		t.Errorf("it has been told of %s", known)
	}
	if known := v.homes[0].clientsEntry().Value; known == "" || strings.Contains(known, idler.contact.Key.String()) {
		t.Errorf("a home has been told of %q", known)
	}
}

// The node ran for one more evening after the backup, on which the offer was not yet due for its first renewal.
func TestABackupKeepsAnOfferThatHasExpiredWhileTheWholeClubWasOff(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	owner, c := w.nodes[2], club{w, nil, w.nodes}
	owner.offerUnsaved(renewed(0), ErrFewHolders)
	backup := owner.backup()
	c.switchTo(w.nodes, 9*time.Hour)
	c.switchTo(nil, 30*time.Hour)
	owner.saved = backup
	c.switchTo(w.nodes, 0)
	w.run(time.Minute)
	if r := w.nodes[1].find(content(0)); len(r.Records) != 1 {
		t.Errorf("a lookup gave %v", r.Err)
	}
}

func TestAClubSaysNotFoundAgainOnceItsNewHolderHasForgottenTheFounder(t *testing.T) {
	t.Parallel()
	v := newVillage(t, 4, byPort)
	holder := v.homes[0]
	v.founder.kill()
	holder.find(content(0))
	if err := holder.await(holder.Forget(v.now, v.founder.contact.Key)).Err; !errors.Is(err, replication.ErrHeardLately) {
		t.Errorf("seconds after the founder was last heard, forgetting it gave %v", err)
	}
	holder.openPort()
	v.healsWithin(5 * time.Minute)
	club{world: v.world}.expectUnsettled(v.homes, content(99))
	holder.expectMissing(v.founder)
	holder.forget(v.founder)
	v.run(time.Minute)
	for _, n := range v.homes {
		n.expect(content(99))
	}
}

// The lists keep the founder for half an hour, and then as lapsed for a few hours.
func TestForgettingTheFounderIsEnoughHoweverLongAgoItDied(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ untilOpen, untilForgotten time.Duration }{
		{0, time.Hour}, {40 * time.Minute, 0}, {0, 5 * time.Hour}, {5 * time.Hour, 0},
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(c, restarts), func(t *testing.T) {
				v := newVillage(t, 2, byPort)
				holder := v.homes[0]
				holder.adjust = func(cfg *Config) { cfg.Inviter = v.founder.contact.Key }
				holder.stop()
				holder.start()
				v.run(2 * time.Minute)
				v.founder.kill()
				v.run(c.untilOpen)
				holder.openPort()
				if v.run(5*time.Minute + c.untilForgotten); restarts {
					holder.stop()
					holder.start()
					v.run(2 * time.Minute)
				}
				club{world: v.world}.expectUnsettled(v.homes, content(99))
				if c.untilOpen < time.Hour {
					holder.expectMissing(v.founder)
				}
				holder.forget(v.founder)
				holder.expectMissing()
				v.run(time.Minute)
				for _, n := range v.homes {
					n.expect(content(99))
				}
			})
		}
	}
}

func TestAFounderThatWasForgottenByMistakeBringsItsRecordsBack(t *testing.T) {
	t.Parallel()
	v := newVillage(t, 3, byPort)
	holder, owner := v.homes[0], v.homes[2]
	owner.offerUnsaved(lasting(7, 1), ErrFewHolders)
	saved := owner.publisher.Latest(content(7))
	kill([]*node{v.founder, owner})
	holder.openPort()
	v.run(5 * time.Minute)
	holder.forget(v.founder)
	v.run(time.Minute)
	v.founder.start()
	v.run(2 * time.Minute)
	v.founder.kill()
	v.run(time.Minute)
	v.homes[1].expect(content(7), saved)
}

// The earlier members are unknown there, so no word about a known one says that they are gone.
func TestForgettingALeaverEndsNoLossThatComesFromTheFounder(t *testing.T) {
	t.Parallel()
	w, founder, newcomer := movedFounder(t, 2, true)
	w.nodes[1].kill()
	leaver := w.add().startWith(founder.contact)
	w.run(3 * time.Minute)
	leaver.kill()
	w.run(40 * time.Minute)
	for _, n := range []*node{newcomer, founder} {
		if n.forget(leaver); !n.Lost() {
			t.Errorf("%v is no longer lost", n.contact.Addr)
		}
	}
}

// An earlier release wrote no lineage, and a store that it has used passes for one that goes back to the founding.
func TestAnUpgradedClientThatReplacesTheFounderDeniesNothing(t *testing.T) {
	t.Parallel()
	for _, night := range []time.Duration{0, 9 * time.Hour} {
		v := newVillage(t, 3, byPort)
		holder := v.homes[0]
		holder.stop()
		delete(holder.saved, Entry{Shelf: disk.Peers, Key: "lineage"})
		holder.start()
		v.run(time.Minute)
		kill(v.nodes)
		v.run(night)
		v.homes = v.homes[:2]
		holder.openPort()
		for _, n := range v.homes {
			n.start()
		}
		v.healsWithin(5 * time.Minute)
		for range 2 {
			club{world: v.world}.expectUnsettled(v.homes, content(2))
			v.run(40 * time.Minute)
		}
	}
}

func TestAClubOfThirtyHomesHeals(t *testing.T) {
	t.Parallel()
	v := newVillage(t, 29, byPort)
	v.run(2 * time.Minute)
	v.founder.kill()
	v.run(time.Minute)
	v.homes[0].openPort()
	v.run(4 * time.Minute)
	for i, n := range v.homes {
		other := (i + 1) % len(v.homes)
		n.expect(content(other), v.homes[other].publisher.Latest(content(other)))
	}
}

func TestAFounderThatStartsAfreshGetsItsClientsRecordsAgain(t *testing.T) {
	t.Parallel()
	for _, newKey := range []bool{false, true} {
		v := newVillage(t, 3, byPort)
		v.founder.kill()
		v.run(time.Minute)
		founder := v.founder
		if founder.saved = map[Entry]string{}; newKey {
			founder = v.add()
			founder.contact.Addr = publicV4(99)
		}
		founder.startWith()
		for _, n := range v.homes {
			if err := n.join(1, nil, founder); err != nil {
				t.Fatal(err)
			}
		}
		v.run(time.Minute)
		v.healsWithin(30 * time.Second)
		founder.forget(founder)
		if newKey {
			founder.forget(v.founder)
		}
		v.run(time.Minute)
		v.homes[0].expect(content(99))
	}
}

// A VPN that has dropped shows members an address that the peer has not told anyone.
func TestAClientIsNamedOnlyAtTheIPThatItGives(t *testing.T) {
	t.Parallel()
	v := newVillage(t, 2, byPort)
	exposed, home := v.homes[0], publicV4(77)
	exposed.contact.Addr = home
	for range 2 {
		exposed.request(v.founder.contact, &wire.Clients{At: publicV4(2)})
		v.run(100 * time.Millisecond)
	}
	if known := v.founder.clientsEntry().Value; strings.Contains(known, home.Addr().String()) {
		t.Errorf("the founder has noted %s", known)
	}
	exposed.request(v.founder.contact, &wire.Clients{At: netip.AddrPortFrom(home.Addr(), 7600)})
	v.run(100 * time.Millisecond)
	known := v.founder.clientsEntry().Value
	if !strings.Contains(known, home.String()) || !strings.Contains(known, home.Addr().String()+":7600") {
		t.Errorf("of the port that it saw and the one that it was given, the founder has noted %s", known)
	}
}
