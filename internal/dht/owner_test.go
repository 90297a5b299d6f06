//go:build !race

package dht

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// offerAt is a renewed offer at a port of ip.
func offerAt(i int, ip netip.Addr, port byte) Intent {
	return Intent{Key: content(i), Lifetime: 10 * time.Minute, Renew: true, Addresses: [][]byte{append(ip4(ip), 0x06, 0, port)}}
}

var elsewhere = netip.MustParseAddr("192.0.2.1")

// expectOffer fails the test unless a lookup gives one record, with the addresses of in.
func (n *node) expectOffer(in Intent) {
	n.w.Helper()
	if r := n.find(in.Key); len(r.Records) != 1 || !slices.EqualFunc(r.Records[0].Addresses(), in.Addresses, bytes.Equal) {
		n.w.Fatalf("the offer %x is not what was found: %d records, error %v", in.Addresses, len(r.Records), r.Err)
	}
}

// A power cut once the call's version has left is, on every disk, the same as a backup that is made at that moment of a
// call that goes on to succeed. The second must not undo the call, so the first lets it take effect too. Its caller has
// been told nothing. See TestABackupThatIsMadeDuringACallDoesNotUndoIt.
func TestAPublishThatFailsDoesNotEndARenewal(t *testing.T) {
	t.Parallel()
	renewed, once := offerAt(0, elsewhere, 1), offerAt(0, elsewhere, 2)
	once.Renew = false
	for _, fate := range []string{"not saved", "power cut once signed", "power cut once saved"} {
		t.Run(fate, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 12)
			owner, reader := w.nodes[1], w.nodes[2]
			old := owner.save(renewed)
			switch call := owner.Publish(w.now, once); fate {
			case "not saved":
				w.cut(func(a, _ *node) bool { return a == owner })
				for _, c := range []Call{call, owner.Publish(w.now, once)} {
					if r := owner.await(c); !errors.Is(r.Err, ErrNotSaved) {
						t.Fatalf("the publish ended with %v", r.Err)
					}
				}
				w.tap = nil
			case "power cut once signed":
				for owner.drain(); owner.recordOf(content(0)) == old || len(owner.unsynced) > 0; {
					w.step()
				}
				owner.kill()
				owner.start()
			default:
				owner.await(call)
				owner.kill()
				owner.start()
			}
			if w.run(20 * time.Minute); fate != "not saved" {
				reader.expect(content(0))
			} else {
				reader.expectOffer(renewed)
			}
		})
	}
}

func TestAnOwnerOnAnOldDiskGoesByWhatItSaidSince(t *testing.T) {
	t.Parallel()
	// So many of each that the renewals have to queue.
	const withdrawn, changed, ended, askedAgain, moved, fates, keys = 0, 1, 2, 3, 4, 5, 200
	w := newWorld(t, 12)
	owner, reader := w.nodes[1], w.nodes[2]
	first := func(i int) Intent { return offerAt(i, netip.IPv4Unspecified(), 1) }
	for i := range keys {
		owner.await(owner.Publish(w.now, first(i)))
	}
	w.run(time.Second)
	backup := owner.backup()

	owner.contact.Addr = netip.MustParseAddrPort("10.9.9.8:7500")
	w.run(2 * time.Minute)
	for i := range keys {
		in := offerAt(i, elsewhere, 2)
		switch i % fates {
		case withdrawn, askedAgain:
			in = Intent{Key: content(i), Withdraw: true}
		case ended:
			in.Renew, in.Lifetime = false, time.Second
		case moved:
			continue
		}
		owner.await(owner.Publish(w.now, in))
	}
	owner.kill()
	w.run(5 * time.Minute)
	owner.saved, owner.contact.Addr = backup, netip.MustParseAddrPort("10.9.9.9:7500")
	owner.start()
	for i := askedAgain; i < keys; i += fates {
		owner.Entrust(w.now, []Intent{first(i)})
	}
	owner.drain()

	w.run(11 * time.Minute)
	for i := range keys {
		switch i % fates {
		case withdrawn, ended:
			reader.expect(content(i))
		case changed:
			reader.expectOffer(offerAt(i, elsewhere, 2))
		default:
			reader.expectOffer(offerAt(i, owner.contact.Addr.Addr(), 1))
		}
	}
}

func TestAnOwnerOnAnOldDiskDoesNotCutALaterVersionShort(t *testing.T) {
	t.Parallel()
	for _, port := range []byte{1, 2} {
		w := newWorld(t, 12)
		owner, reader := w.nodes[1], w.nodes[2]
		brief, lasting := offerAt(0, elsewhere, 1), offerAt(0, elsewhere, port)
		brief.Lifetime, lasting.Lifetime = time.Minute, time.Hour
		owner.save(brief)
		w.run(time.Second)
		backup := owner.backup()
		owner.save(lasting)

		owner.kill()
		owner.saved = backup
		owner.start()
		w.run(2 * time.Minute)
		owner.kill()
		w.run(50 * time.Minute)
		reader.expectOffer(lasting)
	}
}

func TestAPeerOnAnOldDiskCorrectsAnAddressThatItHasForgottenGiving(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	peer, reader := w.nodes[1], w.nodes[2]
	w.run(time.Minute)
	home, backup := peer.contact.Addr, peer.backup()
	peer.contact.Addr = netip.MustParseAddrPort("10.9.9.8:7500")
	w.run(2 * time.Minute)
	peer.kill()
	peer.saved, peer.contact.Addr = backup, home
	peer.start()
	w.run(time.Minute)
	reader.expect(record.AddressOf(peer.contact.Key), peer.recordOf(record.AddressOf(peer.contact.Key)))
}

func TestAnOwnerBeyondTheHomeNeverHoldsOnToItsOwnOldVersion(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 40)
	owner := w.farthest(content(0))[0]
	old := owner.save(provide(0))
	owner.request(owner.contact, &wire.Store{Record: old})
	if w.run(time.Second); !owner.has(old) {
		t.Fatal("it does not take the copy")
	}
	if !owner.has(owner.save(provide(0))) {
		t.Error("were it the last member left, it would answer with a version that it has replaced")
	}
}

func TestAnOwnerWhoUpdatesBetweenPagesIsNotLeftOut(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	owner, reader := w.nodes[1], w.nodes[2]
	first := owner.save(provide(0))
	reader.expect(content(0), first)
	for shown := first; shown.Seq() < first.Seq()+3000; {
		update := owner.save(provide(0))
		call := reader.Lookup(w.now, Query{Key: content(0), From: query.Cursor{After: 1}})
		for reader.drain(); len(reader.results[call]) == 0; w.step() {
			if got := reader.Returnable(w.now, []record.Record{first}); !slices.Equal(got, []record.Record{shown}) {
				t.Fatalf("until the update is on disk, the first page has %d records, and not the last one shown", len(got))
			}
		}
		if shown = update; !slices.Equal(reader.Returnable(w.now, []record.Record{first}), []record.Record{update}) {
			t.Fatal("the update has not taken its place on the first page")
		}
	}
}
