//go:build !race

package dht

import (
	"net/netip"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

func TestALeaseWhoseVPNIsBackWaitsUntilTheNodeIsSeenThere(t *testing.T) {
	s := newStage(t)
	bound, exit := leaseAt(1, time.Hour), netip.MustParseAddrPort("10.9.9.8:7500")
	bound.Source = "vpn"
	s.owner.permit("vpn")
	s.owner.lease(content(0), record.Router, bound)
	s.settles(soon)

	s.owner.contact.Addr = exit
	s.owner.restartOn(s.owner.saved)
	s.owner.permit("vpn", exit.Addr())
	answered := false
	s.owner.publisher.Await(content(0), func(err error) {
		if answered = true; err != nil || s.owner.recordOf(content(0)).IsZero() {
			t.Errorf("the program is answered before its record is there: %v", err)
		}
	})
	s.owner.w.tap = func(*node, Datagram) bool {
		where, _ := s.owner.publisher.Owns(record.AddressOf(s.owner.contact.Key))
		told := where.Saved && where.Record.IPs()[0] == exit
		if !told && !s.owner.recordOf(content(0)).IsZero() {
			t.Fatal("the lease is signed while its owner still leads to the home")
		}
		return true
	}
	if s.settles(2*time.Minute, 1); !answered {
		t.Error("the program is never answered")
	}
}

func TestAnAddressThatThePeerHasLeftIsNotConfirmed(t *testing.T) {
	s := newStage(t)
	confirmed := func() netip.Addr {
		s.owner.RecheckAddresses(s.owner.w.now)
		if s.owner.PublicAddresses()[0].Confirmed {
			t.Error("the address is confirmed before anyone has answered")
		}
		s.settles(10 * time.Second)
		if a := s.owner.PublicAddresses()[0]; a.Confirmed {
			return a.IP
		}
		return netip.Addr{}
	}
	if got := confirmed(); got != s.owner.contact.Addr.Addr() {
		t.Errorf("where the peer has stayed, %v is confirmed", got)
	}
	s.owner.contact.Addr = netip.MustParseAddrPort("10.9.9.8:7500")
	if got := confirmed(); got.IsValid() {
		t.Errorf("where the peer has moved, %v is confirmed", got)
	}
	if got := confirmed(); got != s.owner.contact.Addr.Addr() {
		t.Errorf("at the next check, %v is confirmed", got)
	}
}

// A lookup reads the record within 10 s and the heartbeat within 2 more, and fills the one in from the other.
func TestANodeWhoseVPNHasDroppedTellsNoLookupThatHasReadItsLeaseWhereItIs(t *testing.T) {
	s := newStage(t)
	bound, home := leaseAt(1, time.Hour), netip.MustParseAddrPort("10.9.9.8:7500")
	bound.Source = "vpn"
	s.owner.permit("vpn", s.owner.contact.Addr.Addr())
	s.owner.lease(content(0), record.Router, bound)
	s.settles(soon, 1)

	s.owner.contact.Addr = home
	s.owner.restartOn(s.owner.saved)
	s.owner.permit("vpn")
	var withdrawn, told time.Time
	s.owner.w.tap = func(*node, Datagram) bool {
		if withdrawn.IsZero() && s.owner.recordOf(content(0)).Withdrawn() {
			withdrawn = s.owner.w.now
		}
		if told.IsZero() && s.toldAt(home) {
			told = s.owner.w.now
		}
		return true
	}
	s.settles(2 * time.Minute)
	if gap := told.Sub(withdrawn); told.IsZero() || gap < 12*time.Second || gap > 40*time.Second {
		t.Errorf("the lease is withdrawn at %v, and the node tells where it is at %v", withdrawn, told)
	}
}

func TestAMemberWhoseVPNHasDroppedIsListedAtHomeOnlyOnceItsLeaseIsWithdrawn(t *testing.T) {
	s := newStage(t)
	s.owner = s.nodes[5]
	bound, home := leaseAt(1, time.Hour), netip.MustParseAddrPort("10.9.9.8:7500")
	bound.Source = "vpn"
	s.owner.permit("vpn", s.owner.contact.Addr.Addr())
	s.owner.lease(content(0), record.Router, bound)
	s.settles(soon, 1)
	listers := func() (count int) {
		for _, n := range s.nodes {
			e, listed := n.roll.Get(s.owner.contact.Position)
			if listed && e.Addrs()[0] == home {
				count++
			}
		}
		return count
	}

	s.owner.contact.Addr = home
	s.settles(3*time.Minute, 1)
	if s.owner.nat.Open()[0] != home || listers() > 0 {
		t.Fatalf("beside its live lease, the peer is open at %v and %d list it at home", s.owner.nat.Open(), listers())
	}
	s.owner.permit("vpn")
	s.settles(time.Minute)
	if listers() < 12 {
		t.Errorf("after the withdrawal only %d list it at home", listers())
	}
}

func TestAWithdrawalThatIsDoneBeforeTheNodeKnowsItsNewAddressHoldsThatBackToo(t *testing.T) {
	s := newStage(t)
	bound, home := leaseAt(1, time.Hour), netip.MustParseAddrPort("10.9.9.8:7500")
	bound.Source = "vpn"
	s.owner.permit("vpn", s.owner.contact.Addr.Addr())
	s.owner.lease(content(0), record.Router, bound)
	s.settles(soon+2*time.Second, 1) // That is between two ticks.

	s.owner.permit("vpn")
	s.run(time.Second)
	s.owner.contact.Addr = home
	s.owner.RecheckAddresses(s.now)
	s.run(11 * time.Second)
	knows := s.owner.PublicAddresses()[0].IP == home.Addr()
	if !knows || s.toldAt(home) {
		t.Errorf("12 s after the withdrawal, the node knows its address: %v, and has told it: %v", knows, s.toldAt(home))
	}
	s.settles(30 * time.Second)
	if !s.toldAt(home) {
		t.Error("the node's address is still withheld")
	}
}

func TestTheUsersOffersShowTheHomeOnlyOnceTheLeasesAreWithdrawn(t *testing.T) {
	s := newStage(t)
	bound, exit, home := leaseAt(1, time.Hour), s.owner.contact.Addr, netip.MustParseAddrPort("10.9.9.8:7500")
	bound.Source = "vpn"
	s.owner.permit("vpn", exit.Addr())
	s.owner.lease(content(0), record.Router, bound)
	s.owner.await(s.owner.Publish(s.owner.clock(), offerAt(1, netip.IPv4Unspecified(), 2)))

	s.owner.contact.Addr = home
	s.run(2 * time.Minute)
	if s.owner.PublicAddresses()[0].IP != home.Addr() {
		t.Fatal("the node does not know its new address")
	}
	s.reader.expectOffer(offerAt(1, exit.Addr(), 2))
	s.owner.permit("vpn")
	s.settles(time.Minute)
	s.reader.expectOffer(offerAt(1, home.Addr(), 2))
}

func TestAnOfferBesideAnUndecidedLeaseDoesNotShowTheHome(t *testing.T) {
	s := newStage(t)
	bound, exit, home := leaseAt(1, time.Hour), s.owner.contact.Addr, netip.MustParseAddrPort("10.9.9.8:7500")
	bound.Source = "vpn"
	s.owner.permit("vpn", exit.Addr())
	s.owner.lease(content(0), record.Router, bound)
	s.settles(soon, 1)

	s.owner.contact.Addr = home
	s.run(time.Minute)
	s.owner.save(usersOffer(time.Minute, true))
	s.settles(3*time.Minute, users, 1)
	if s.toldAt(home) || s.owner.recordOf(content(0)).IPs()[0] != exit || s.owner.publisher.PublicIPs()[0] != exit {
		t.Error("the home is told while readers get the lease")
	}
	s.owner.permit("vpn")
	s.settles(time.Minute, users)
	if !s.toldAt(home) {
		t.Error("the node's address is still withheld")
	}
}

// The node can learn its new address up to a second before its gateway has noticed the drop.
func TestAVPNThatDropsDuringAPublishDoesNotShowTheHome(t *testing.T) {
	for name, deaf := range map[string]time.Duration{"which goes on": time.Second / 2, "which has failed": 2 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			bound, home := leaseAt(1, time.Hour), netip.MustParseAddrPort("10.9.9.8:7500")
			bound.Source = "vpn"
			s.owner.permit("vpn", s.owner.contact.Addr.Addr())
			s.tap = func(_ *node, d Datagram) bool { return s.at(d.To) != s.owner || len(s.holders(content(0))) == 0 }
			s.owner.lease(content(0), record.Router, bound)
			s.run(deaf)

			s.owner.contact.Addr, s.tap = home, nil
			s.run(5 * time.Minute)
			isFound := len(s.reader.ports(content(0))) > 0
			if !isFound || s.toldAt(home) || s.owner.publisher.PublicIPs()[0] == home {
				t.Errorf("the lease is found: %v, and readers are told %v", isFound, s.owner.publisher.PublicIPs())
			}
			s.owner.permit("vpn")
			s.settles(time.Minute)
			if !s.toldAt(home) {
				t.Error("the node's address is still withheld")
			}
		})
	}
}

// An IPNS name is such a lease, and so is that of a Kubo that names only its domain.
func TestARestoreKeepsALaterLeaseWithoutIPsForAsLongAsItsProgramIsPermitted(t *testing.T) {
	s := newStage(t)
	publish := func(port byte) {
		fixed := leaseAt(port, time.Hour)
		fixed.Source, fixed.Addresses = "kubo", offerAt(0, elsewhere, port).Addresses
		s.owner.lease(content(0), record.Router, fixed)
		s.settles(soon, port)
	}
	s.owner.permit("kubo", s.owner.contact.Addr.Addr())
	publish(1)
	backup := s.owner.backup()
	publish(2)
	s.owner.restartOn(backup)
	s.owner.permit("kubo", s.owner.contact.Addr.Addr())
	s.settles(5*time.Minute, 2)
	s.owner.permit("kubo")
	s.settles(soon)
}

func (s *stage) toldAt(a netip.AddrPort) bool {
	where, _ := s.owner.publisher.Owns(record.AddressOf(s.owner.contact.Key))
	return !where.Record.IsZero() && where.Record.IPs()[0] == a
}

func TestALeaseThatIsKnownOnlyFromHoldersDoesNotKeepItsNodeAtAnOldAddress(t *testing.T) {
	s := newStage(t)
	n := s.owner
	n.save(renewed(0))
	backup := n.backup()
	n.lease(content(0), record.Router, leaseAt(1, 12*time.Hour))
	n.w.run(time.Minute)
	n.restartOn(backup)
	n.w.run(5 * time.Minute)
	if row := n.publisher.Row(content(0)); len(row.Word(record.Router).Offers) == 0 {
		t.Fatal("it has not learned of the lease")
	}
	n.contact.Addr = netip.MustParseAddrPort("10.9.9.8:7500")
	if n.w.run(2 * time.Minute); !s.toldAt(n.contact.Addr) || n.recordOf(content(0)).IPs()[0] != n.contact.Addr {
		t.Errorf("it tells readers of %v", n.publisher.PublicIPs())
	}
}

func TestAMoveIsToldAtOnceWhenTheLeasesArePermittedThere(t *testing.T) {
	s := newStage(t)
	lease, moved := leaseAt(1, time.Hour), netip.MustParseAddrPort("10.9.9.8:7500")
	lease.Source = "client"
	s.owner.permit("client", s.owner.contact.Addr.Addr())
	s.owner.lease(content(0), record.Router, lease)
	s.settles(soon, 1)

	s.owner.contact.Addr = moved
	s.owner.RecheckAddresses(s.now)
	s.run(10 * time.Second)
	if s.owner.PublicAddresses()[0].IP != moved.Addr() || s.toldAt(moved) {
		t.Fatal("the node has not noticed its move, or has told of it beside an undecided lease")
	}
	s.owner.permit("client", moved.Addr())
	if s.run(4 * time.Second); !s.toldAt(moved) {
		t.Error("the new address is still withheld")
	}
}
