//go:build !race

package dht

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/knownbug"
)

// replace has a home take the place of a founder that is away. Another then withdraws key 1, provides key 50, and stops.
// The home that it returns has been off all along, and knows only the founder.
func (v village) replace(leave func()) (late *node) {
	holder, owner, late := v.homes[0], v.homes[1], v.homes[2]
	late.kill()
	leave()
	holder.openPort()
	v.run(4 * time.Minute)
	owner.offerUnsaved(Intent{Key: content(1), Withdraw: true}, ErrFewHolders)
	owner.offerUnsaved(renewed(50), ErrFewHolders)
	owner.kill()
	return late
}

// expectNothingOld fails the test if a reader settles on what was true before replace, in the next 20 seconds.
func (v village) expectNothingOld(readers ...*node) {
	v.Helper()
	for began := v.now; v.now.Sub(began) < 20*time.Second; v.run(200 * time.Millisecond) {
		for _, n := range readers {
			withdrawn, added := n.find(content(1)), n.find(content(50))
			if withdrawn.Err == nil || errors.Is(added.Err, ErrNotFound) {
				v.Fatalf("after %v, %v gets %v for the withdrawn key and %v for the new one",
					v.now.Sub(began), n.contact.Addr, withdrawn.Err, added.Err)
			}
		}
	}
}

// The founder has never known another member, so nothing in its lists tells it to wait.
func TestAFounderThatWasReplacedSettlesNothingOldWhenItIsBack(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"killed", "moved", "paused", "cut off"} {
		t.Run(how, func(t *testing.T) {
			v := newVillage(t, 4, byPort)
			f := v.founder
			var late *node
			switch how {
			case "killed":
				late = v.replace(f.kill)
				f.start()
			case "moved":
				v.replace(f.kill)
				f.contact.Addr = publicV4(99)
				f.start()
				v.expectNothingOld(f)
				v.expectNothingOld(f)
				if !f.Lost() {
					t.Fatal("at a new address, it takes its disk for all that the community has")
				}
				f.forget(f)
				for range 3 {
					v.expectNothingOld(f)
				}
				f.expect(content(1))
				return
			case "paused":
				late = v.replace(func() { f.paused = true })
				f.resume()
			default:
				late = v.replace(func() {
					v.tap = func(from *node, d Datagram) bool { return from != f && d.To != f.contact.Addr }
				})
				v.tap = nil
			}
			late.start()
			if how == "cut off" { // Until a datagram comes, it looks to the founder as if all homes were off.
				v.expectNothingOld(late, f)
			}
			v.expectNothingOld(f, late)
			late.expect(content(1))
		})
	}
}

// A home that remembers the successor is on. It lists that member only if it has run lately.
func TestAFounderWhoseSuccessorIsOffDeniesNothingAfterANight(t *testing.T) {
	t.Parallel()
	for _, ranLately := range []bool{true, false} {
		v := newVillage(t, 4, byPort)
		late := v.replace(v.founder.kill)
		kill(v.homes)
		v.run(9 * time.Hour)
		v.homes[3].start()
		if ranLately {
			v.homes[0].start()
			v.run(time.Minute)
			v.homes[0].kill()
		}
		v.run(time.Minute)
		v.founder.start()
		late.start()
		denied := false
		for range 4 {
			for _, n := range []*node{v.founder, late} {
				denied = errors.Is(n.find(content(50)).Err, ErrNotFound) || denied
			}
		}
		if !ranLately {
			knownbug.Shows(t, "unknown-successor", denied, "a record that only the successor has is not found")
		} else if denied {
			t.Error("a record that only the listed successor has is not found")
		}
	}
}

func TestJoinSoonMendsAClubWhoseOnlyMemberHasJustStartedElsewhere(t *testing.T) {
	t.Parallel()
	v := newVillage(t, 4, byPort)
	v.founder.stop()
	v.founder.contact.Addr = publicV4(99)
	v.founder.start()
	began := v.now
	for _, n := range v.homes {
		if err := n.join(1, nil, v.founder); err != nil {
			t.Fatal(err)
		}
	}
	v.healsWithin(10*time.Second - v.now.Sub(began))
}

func TestTheOnlyMemberWaitsForItsClientsOnlyWhenItIsJustBack(t *testing.T) {
	t.Parallel()
	v := newVillage(t, 1, byPort)
	v.founder.restartOn(v.founder.saved)
	began := v.now
	v.founder.expect(content(0), v.homes[0].publisher.Latest(content(0)))
	if took := v.now.Sub(began); took > 5*time.Second {
		t.Errorf("its first lookup took %v", took)
	}
	v.run(5 * time.Second)
	for range 600 {
		if v.run(time.Second); v.founder.holding() != view.Current {
			t.Fatalf("it waits again after %v", v.now.Sub(began))
		}
	}
}

// A pointer has one owner, so a withdrawal that was signed after the loss leaves nothing that the founder could add.
func TestANewHolderSettlesAPointerThatWasWithdrawnSinceTheLoss(t *testing.T) {
	t.Parallel()
	v := newVillage(t, 4, byPort)
	owner := v.homes[1]
	pointer := owner.pointerAt(1)
	owner.offerUnsaved(pointer, ErrFewHolders)
	v.founder.kill()
	v.homes[0].openPort()
	v.healsWithin(5 * time.Minute)
	owner.offerUnsaved(Intent{Key: pointer.Key, Withdraw: true}, ErrFewHolders)
	r := v.homes[2].find(pointer.Key)
	if r.Err == nil {
		t.Fatal("the pointer is still found")
	}
	knownbug.Shows(t, "withdrawn-since-the-loss", errors.Is(r.Err, ErrTimedOut), "its lookup times out")
}
