//go:build !race

package dht

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/publish"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// twinOf starts n's identity on another machine behind a router.
func (w *world) twinOf(n *node, saved map[Entry]string) *node {
	twin := w.addBehindNAT()
	twin.kill()
	twin.secret, twin.contact.ID = n.secret, n.contact.ID
	twin.restartOn(saved)
	w.run(20 * time.Second)
	return twin
}

func (n *node) seesTwin() bool { return n.Status(n.w.now).Twin != publish.Twin{} }

func TestOfTwoMachinesWithOneIdentityTheLastToSpeakStandsAndBothSaySo(t *testing.T) {
	for _, wholeFolder := range []bool{false, true} {
		t.Run(fmt.Sprint("whole folder ", wholeFolder), func(t *testing.T) {
			s, saved := newStage(t), map[Entry]string{}
			s.owner.save(s.owner.pointerAt(1))
			if wholeFolder {
				saved = s.owner.backup()
			}
			machines := []*node{s.owner, s.twinOf(s.owner, saved)}
			for value := byte(2); value < 9; value++ {
				pointer := s.owner.pointerAt(value)
				machines[(value+1)%2].save(pointer)
				for range 2 + 40*(value%3/2) {
					if s.run(15 * time.Second); !s.finds(pointer) {
						t.Fatalf("after %d was set, readers get %v", value, s.reader.valuesOf(pointer.Key))
					}
				}
			}
			if !machines[0].seesTwin() || !machines[1].seesTwin() {
				t.Error("one has not noticed the other")
			}
		})
	}
}

func TestATwinsRecordsAreLeftAloneUntilItStopsRenewingThem(t *testing.T) {
	s := newStage(t)
	offer := Intent{Key: content(0), Lifetime: 10 * time.Minute, Renew: true}
	s.owner.save(offer)
	twin := s.twinOf(s.owner, s.owner.backup())
	s.run(2 * time.Minute)
	isAt := func(n *node, key record.Key) bool {
		records := s.reader.find(key).Records
		return len(records) == 1 && records[0].IPs()[0].Addr() == n.contact.Addr.Addr()
	}
	for range 100 {
		if s.run(15 * time.Second); !isAt(twin, offer.Key) || !isAt(twin, record.AddressOf(twin.contact.Key)) {
			t.Fatal("the first machine has overwritten the second's record")
		}
	}
	if o, _ := s.owner.Owns(offer.Key); !errors.Is(o.Err, publish.ErrTwin) || o.Saved {
		t.Errorf("the first lists it as %+v", o)
	}
	twin.kill()
	for range 60 {
		if s.run(15 * time.Second); !isAt(twin, offer.Key) && !isAt(s.owner, offer.Key) {
			t.Fatal("the record has lapsed")
		}
	}
	if !isAt(s.owner, offer.Key) {
		t.Error("the first has not taken it over")
	}
}

func TestNeitherReplaysNorARestoreLookLikeATwin(t *testing.T) {
	for name, restart := range map[string]func(s stage, backup map[Entry]string){
		"no restart":   func(stage, map[Entry]string) {},
		"its own disk": func(s stage, _ map[Entry]string) { s.owner.restartOn(s.owner.saved) },
		"a backup":     func(s stage, backup map[Entry]string) { s.owner.restartOn(backup) },
		"no disk":      func(s stage, _ map[Entry]string) { s.owner.restartOn(map[Entry]string{}) },
		"an image": func(s stage, backup map[Entry]string) {
			delete(backup, disk.Copied(false))
			s.owner.restartOn(backup)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			var signed []record.Record
			set := func(value byte) { signed = append(signed, s.owner.save(s.owner.pointerAt(value))) }
			set(1)
			backup := s.owner.backup()
			set(2)
			restart(s, backup)
			s.intercept(s.nodes[8:12], func(x *exchange) {
				old := signed[s.rand.Uint64()%uint64(len(signed))]
				switch reply := x.reply.Body.(type) {
				case *wire.Audited:
					reply.Differs, reply.Displaced = 1, old
				case *wire.Stored:
					reply.Missed = old
				default:
					replay(old)(x)
				}
			})
			for value := byte(3); value < 7; value++ {
				s.run(10 * time.Second)
				set(value)
				s.run(8 * time.Minute)
				if got := s.reader.valuesOf(signed[0].Key()); s.owner.seesTwin() || !slices.Equal(got, []byte{value}) {
					t.Fatalf("readers get %v, and the owner sees a twin: %t", got, s.owner.seesTwin())
				}
			}
		})
	}
}
