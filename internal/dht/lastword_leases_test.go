//go:build !race

package dht

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/record"
)

// leaseAt returns a program's lease on a TCP port at the node's address.
func leaseAt(port byte, lifetime time.Duration) ledger.Offer {
	return ledger.Offer{Client: fmt.Sprint(port), Addresses: offerAt(0, netip.IPv4Unspecified(), port).Addresses, Lifetime: lifetime}
}

// lease gives a gateway's word under key: that it has these leases from now on, and no others.
func (n *node) lease(key record.Key, gateway record.Writer, leases ...ledger.Offer) {
	for i := range leases {
		leases[i].Until = n.clock().Add(leases[i].Lifetime).UnixMilli()
	}
	n.UseLedger(n.clock(), func(b ledger.Book) {
		b.Change(key, func(row *ledger.Row, date ledger.Date) { row.Say(gateway, leases, date) })
	})
	n.drain()
}

func (n *node) permit(source string, ips ...netip.Addr) {
	n.UseLedger(n.clock(), func(b ledger.Book) { b.Permit(source, ips) })
	n.drain()
}

// ports returns the last byte of each address that a lookup gives under key.
func (n *node) ports(key record.Key) (ports []byte) {
	n.w.Helper()
	r := n.find(key)
	if len(r.Records) == 0 && r.Err != ErrNotFound { //nolint:errorlint // No wrapped one will do.
		n.w.Fatal(r.Err)
	}
	for _, r := range r.Records {
		for _, a := range r.Addresses() {
			ports = append(ports, a[len(a)-1])
		}
	}
	return ports
}

// A stage is an owner behind a NAT and a reader, among twelve members.
type stage struct {
	*world
	owner, reader *node
}

func newStage(t *testing.T) stage {
	t.Parallel()
	w := newWorld(t, 12)
	return stage{w, w.addBehindNAT(), w.nodes[2]}
}

// settles lets some time pass, and checks which ports readers then get under the first key.
func (s stage) settles(after time.Duration, want ...byte) {
	s.Helper()
	s.run(after)
	if got := s.reader.ports(content(0)); !slices.Equal(got, want) {
		s.Fatalf("readers get the ports %v, want %v", got, want)
	}
}

// users is the port in the user's own offer, and soon is ample time for a publish.
const users, soon = 80, 10 * time.Second

func usersOffer(lifetime time.Duration, renew bool) Intent {
	in := offerAt(0, elsewhere, users)
	in.Lifetime, in.Renew = lifetime, renew
	return in
}

func TestTheUsersOfferAndEachLeaseEndInTheirOwnTime(t *testing.T) {
	s := newStage(t)
	s.owner.lease(content(0), record.Tracker, leaseAt(1, 20*time.Minute), leaseAt(2, 5*time.Minute))
	s.owner.save(usersOffer(10*time.Minute, false))
	s.owner.lease(content(0), record.Router, leaseAt(3, 15*time.Minute))
	s.settles(soon, users, 3, 1, 2)
	s.settles(5*time.Minute, users, 3, 1)
	s.settles(5*time.Minute, 3, 1)
	s.settles(5*time.Minute, 1)
	s.settles(5 * time.Minute)
	if o, _ := s.owner.Owns(content(0)); o.Stands(s.now) || s.owner.Queued() > 0 {
		t.Errorf("its owner is left with %+v", o)
	}
}

func TestAStopLeavesTheUsersOfferAndAWithdrawalEndsAllBeforeIt(t *testing.T) {
	s := newStage(t)
	s.owner.save(usersOffer(time.Hour, true))
	s.owner.lease(content(0), record.Tracker, leaseAt(1, time.Hour))
	s.settles(soon, users, 1)
	s.owner.lease(content(0), record.Tracker)
	s.settles(soon, users)
	s.owner.lease(content(0), record.Router, leaseAt(3, time.Hour))
	s.owner.save(withdrawal(0))
	s.settles(soon)
	s.owner.lease(content(0), record.Tracker, leaseAt(2, time.Hour))
	s.settles(soon, 2)
	s.owner.save(usersOffer(time.Hour, true))
	s.settles(soon, users, 2)
}

func TestAStopOutlastsAnOutageAndARestart(t *testing.T) {
	s := newStage(t)
	s.owner.lease(content(0), record.Tracker, leaseAt(1, time.Hour))
	s.settles(soon, 1)
	s.cut(func(a, _ *node) bool { return a == s.owner })
	s.owner.lease(content(0), record.Tracker)
	s.owner.await(s.owner.Sync(s.owner.clock()))
	s.owner.restartOn(s.owner.saved)
	s.settles(2*time.Minute, 1)
	s.tap = nil
	s.settles(time.Minute)
}

func TestALeaseFollowsAMoveAndLivesNoLonger(t *testing.T) {
	s := newStage(t)
	s.owner.lease(content(0), record.Tracker, leaseAt(1, 10*time.Minute))
	s.run(soon)
	first := s.owner.recordOf(content(0))
	s.owner.contact.Addr = netip.MustParseAddrPort("10.9.9.8:7500")
	s.owner.restartOn(s.owner.saved)
	s.run(time.Minute)
	s.reader.expectOffer(offerAt(0, s.owner.contact.Addr.Addr(), 1))
	if moved := s.owner.recordOf(content(0)); !moved.Expires().Equal(first.Expires()) || moved.Edit() != first.Edit() {
		t.Errorf("it expires at %v and not %v, or counts as an edit", moved.Expires(), first.Expires())
	}
}

func TestALeaseMayOutliveItsRecords(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 12, func(_ int, n *node) { n.w.rules.MaxLifetime = 20 * time.Second })
	s := stage{w, w.nodes[1], w.nodes[2]}
	s.owner.lease(content(0), record.Router, leaseAt(1, 5*time.Minute))
	for end := w.now.Add(5*time.Minute - soon); w.now.Before(end); {
		s.settles(3*time.Second, 1)
	}
	s.settles(soon)
}

func TestLeasesSleepWithTheirPrograms(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts ", restarts), func(t *testing.T) {
			s := newStage(t)
			s.owner.monotonic = true
			s.owner.restartOn(s.owner.saved)
			s.owner.lease(content(0), record.Tracker, leaseAt(1, 10*time.Minute))
			s.settles(4*time.Minute, 1)
			if s.owner.suspend(30 * time.Minute); restarts {
				s.run(time.Second)
				s.owner.restartOn(s.owner.saved)
			}
			s.settles(time.Minute, 1)
			s.settles(4*time.Minute, 1)
			s.settles(90 * time.Second)
		})
	}
}

// stepClock sets the owner's clock while it runs.
func (s stage) stepClock(offset time.Duration) {
	s.owner.offset = offset
	s.run(soon)
}

func TestAClockThatIsSetBackNeitherProlongsNorShortensALease(t *testing.T) {
	const day = 24 * time.Hour
	lease := func(s stage) {
		s.owner.lease(content(0), record.Tracker, leaseAt(1, 20*time.Minute))
		s.run(10 * time.Minute)
	}
	for name, story := range map[string]func(stage){
		"fast from the start": func(s stage) { s.owner.restartWithClock(day); lease(s); s.stepClock(0) },
		"a little fast":       func(s stage) { s.owner.restartWithClock(8 * time.Minute); lease(s); s.stepClock(0) },
		"ahead and back":      func(s stage) { lease(s); s.stepClock(day); s.stepClock(0) },
		"back and ahead":      func(s stage) { lease(s); s.stepClock(-day); s.stepClock(0) },
		"from an earlier run": func(s stage) { lease(s); s.owner.restartWithClock(day); s.stepClock(0) },
		"a restart corrects":  func(s stage) { lease(s); s.stepClock(-day); s.owner.restartWithClock(0) },
		"a restart corrects a little": func(s stage) {
			lease(s)
			s.stepClock(-8 * time.Minute)
			s.run(30 * time.Second)
			s.owner.restartWithClock(0)
		},
		"a restart follows": func(s stage) {
			s.owner.restartWithClock(day)
			lease(s)
			s.stepClock(0)
			s.run(30 * time.Second)
			s.owner.restartWithClock(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.owner.monotonic = true
			s.owner.restartWithClock(0)
			story(s)
			s.settles(8*time.Minute, 1)
			s.settles(3 * time.Minute)
		})
	}
}

func TestAClockThatIsWrongForOneRunEndsNoOfferAndProlongsNone(t *testing.T) {
	for _, offset := range []time.Duration{30 * time.Hour, -30 * time.Hour} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			s := newStage(t)
			s.owner.save(usersOffer(15*time.Minute, false))
			s.owner.lease(content(0), record.Router, leaseAt(3, 10*time.Minute))
			s.run(soon)
			s.owner.restartWithClock(offset)
			s.owner.lease(content(1), record.Tracker, leaseAt(1, 5*time.Minute))
			s.run(time.Minute)
			s.owner.restartWithClock(0)
			s.owner.lease(content(0), record.Tracker, leaseAt(1, 2*time.Minute))
			s.settles(soon, users, 3, 1)
			s.settles(8*time.Minute, users)
			s.reader.expect(content(1))
			s.settles(5 * time.Minute)
		})
	}
}

func TestAFailedOfferForOnceIsNotPublishedByAnAnnounceAndLeavesTheLease(t *testing.T) {
	s := newStage(t)
	s.owner.lease(content(1), record.Tracker, leaseAt(1, time.Hour))
	s.run(soon)
	s.cut(func(a, _ *node) bool { return a == s.owner })
	for i := range 2 {
		failing := usersOffer(time.Hour, false)
		failing.Key = content(i)
		if s.owner.await(s.owner.Publish(s.now, failing)).Err == nil {
			t.Fatal("the call has not failed")
		}
	}
	s.tap = nil
	s.owner.lease(content(0), record.Tracker, leaseAt(1, time.Hour))
	if s.settles(time.Minute, 1); !slices.Equal(s.reader.ports(content(1)), []byte{1}) {
		t.Errorf("beside an earlier lease, readers get %v", s.reader.ports(content(1)))
	}
}

func TestAStopTakesEffectThoughTheUsersOfferCannotBeFilledIn(t *testing.T) {
	s := newStage(t)
	inIPv6 := usersOffer(time.Hour, true)
	inIPv6.Addresses = [][]byte{append(append([]byte{0x29}, make([]byte, 16)...), 0x06, 0, users)}
	s.owner.lease(content(0), record.Tracker, leaseAt(1, time.Hour))
	if s.owner.await(s.owner.Publish(s.now, inIPv6)).Err == nil {
		t.Error("an offer without an address hides behind the lease")
	}
	s.settles(soon, 1)
	s.owner.lease(content(0), record.Tracker)
	if s.settles(soon); s.owner.hasSaved(content(0)) {
		t.Error("the offer is called saved")
	}
}

func TestAClientThatNeverReturnsAfterARestoreIsForgotten(t *testing.T) {
	s := newStage(t)
	s.owner.save(usersOffer(5*time.Minute, true))
	backup := s.owner.backup()
	s.owner.lease(content(0), record.Tracker, leaseAt(1, 10*time.Minute))
	s.run(soon)
	s.owner.restartOn(backup)
	s.settles(9*time.Minute, users, 1)
	s.settles(time.Minute, users)
}

func TestAnOfferForOnceBesideALeaseEndsInTimeAfterARestore(t *testing.T) {
	s := newStage(t)
	s.owner.lease(content(0), record.Tracker, leaseAt(1, time.Hour))
	s.run(soon)
	backup := s.owner.backup()
	s.owner.save(usersOffer(time.Minute, false))
	s.owner.restartOn(backup)
	s.settles(30*time.Second, users, 1)
	s.settles(30*time.Second, 1)
}

// After the backup the user says something, and after the restore the tracker does, with the holders on or off.
func TestAProgramOnAnOldDiskDoesNotUndoWhatTheUserHasSaidSince(t *testing.T) {
	changed := offerAt(0, elsewhere, users+1)
	for _, c := range []struct {
		name   string
		since  Intent
		leases []ledger.Offer
		want   []byte
	}{
		{"a stop after a withdrawal", withdrawal(0), nil, nil},
		{"a stop after an update", changed, nil, []byte{users + 1}},
		{"an announce after a withdrawal", withdrawal(0), []ledger.Offer{leaseAt(2, time.Hour)}, []byte{2}},
		{"an announce after an update", changed, []ledger.Offer{leaseAt(2, time.Hour)}, []byte{users + 1, 2}},
	} {
		for _, apart := range []bool{false, true} {
			t.Run(fmt.Sprint(c.name, ", apart ", apart), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, 20)
				first := slices.Clone(w.nodes[:10])
				s := stage{w, w.addBehindNAT(), w.nodes[2]}
				sideOf := func(n *node, ownerInFirst bool) bool {
					return slices.Contains(first, n) || (n == s.owner && ownerInFirst)
				}
				s.owner.save(usersOffer(time.Hour, true))
				s.owner.lease(content(0), record.Tracker, leaseAt(1, time.Hour))
				s.run(soon)
				backup := s.owner.backup()
				s.cut(func(a, b *node) bool { return apart && sideOf(a, true) != sideOf(b, true) })
				if apart {
					s.owner.leaveFindable(c.since)
				} else {
					s.owner.save(c.since)
				}
				s.cut(func(a, b *node) bool { return apart && sideOf(a, false) != sideOf(b, false) })
				s.owner.restartOn(backup)
				s.owner.lease(content(0), record.Tracker, slices.Clone(c.leases)...)
				s.run(2 * time.Minute)
				s.healFor(0)
				s.settles(90*time.Second, c.want...)
			})
		}
	}
}

func TestALeaseThatWasUnpublishedInABackupGivesWayToALaterWithdrawal(t *testing.T) {
	s := newStage(t)
	s.cut(func(a, _ *node) bool { return a == s.owner })
	s.owner.lease(content(0), record.Tracker, leaseAt(1, time.Hour))
	s.run(soon)
	backup := s.owner.backup()
	s.tap = nil
	s.settles(time.Minute, 1)
	s.owner.save(withdrawal(0))
	s.owner.restartOn(backup)
	s.settles(time.Minute)
}

func TestALeaseIsPublishedOnlyWhileItsSourceIsPermitted(t *testing.T) {
	s := newStage(t)
	bound := leaseAt(1, time.Hour)
	bound.Source = "vpn"
	s.owner.lease(content(0), record.Router, bound)
	if s.settles(soon); !s.owner.recordOf(content(0)).IsZero() {
		t.Error("a version was signed")
	}
	s.owner.permit("vpn", s.owner.contact.Addr.Addr())
	s.settles(soon, 1)
	s.owner.permit("vpn")
	s.settles(soon)
	s.owner.save(usersOffer(time.Hour, true))
	s.settles(soon, users)
	s.owner.permit("vpn", s.owner.contact.Addr.Addr())
	s.settles(soon, users, 1)
}

func TestANodeThatRestartsOutsideItsVPNShowsItsAddressOnlyOnceTheLeaseIsWithdrawn(t *testing.T) {
	s := newStage(t)
	bound, inside := leaseAt(1, time.Hour), s.owner.contact.Addr
	bound.Source = "vpn"
	s.owner.permit("vpn", inside.Addr())
	s.owner.lease(content(0), record.Router, bound)
	s.settles(soon, 1)

	s.owner.contact.Addr = netip.MustParseAddrPort("10.9.9.8:7500")
	s.owner.restartOn(s.owner.saved)
	leads := func() (home bool) {
		for _, key := range []record.Key{content(0), record.AddressOf(s.owner.contact.Key)} {
			for _, r := range s.reader.find(key).Records {
				home = home || r.IPs()[0] == s.owner.contact.Addr
			}
		}
		return home || s.owner.publisher.PublicIPs()[0] == s.owner.contact.Addr
	}
	if s.settles(2*time.Minute, 1); leads() {
		t.Fatal("the lease leads to the home address")
	}
	s.owner.permit("vpn")
	if s.settles(30 * time.Second); !leads() {
		t.Error("the node's address is still withheld")
	}
}

func TestTheUsersOfferAndItsRenewalsKeepALeaseThatIsBeingChecked(t *testing.T) {
	s := newStage(t)
	here := s.owner.publisher.Addresses()[0].Addr()
	shown, unshown := leaseAt(1, time.Hour), leaseAt(2, time.Hour)
	shown.Source, unshown.Source = "shown", "unshown"
	s.owner.permit("shown", here)
	s.owner.lease(content(0), record.Tracker, shown, unshown)
	s.settles(soon, 1)
	s.owner.permit("shown", netip.Addr{})
	s.owner.save(usersOffer(time.Minute, true))
	s.settles(0, users, 1)
	s.settles(3*time.Minute, users, 1)
	s.owner.permit("shown")
	s.settles(soon, users)
	s.owner.permit("shown", netip.Addr{})
	s.settles(3*time.Minute, users)
}
