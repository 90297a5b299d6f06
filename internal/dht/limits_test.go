//go:build !race

package dht

import (
	"errors"
	"slices"
	"testing"
	"time"
)

func TestIDsAnnouncedAtAVictimsAddressBringItNoTraffic(t *testing.T) {
	t.Parallel()
	const span = 5 * time.Minute
	w := newPublicWorld(t, 20, nil)
	liar, victim := w.nodes[19], publicV4(200)
	for range 10 {
		s := w.stranger()
		s.contact.Addr = victim
		if _, err := liar.roll.Admit(s.announce().Announcement); err != nil {
			t.Fatal(err)
		}
	}
	bytes := 0
	w.tap = func(from *node, d Datagram) bool {
		if d.To == victim && from != liar {
			bytes += len(d.Data)
		}
		return true
	}
	w.run(span)
	if rate := bytes / int(span.Seconds()); rate > 200 {
		t.Errorf("honest members send %d B/s to an address that has never answered", rate)
	}
}

func TestIDsAnnouncedAtANewcomersAddressDoNotCutItOff(t *testing.T) {
	t.Parallel()
	w := newPublicWorld(t, 20, nil)
	liar, newcomer := w.nodes[19], w.add()
	newcomer.contact.Addr = publicV4(200)
	for range 10 {
		s := w.stranger()
		s.contact.Addr = newcomer.contact.Addr
		if _, err := liar.roll.Admit(s.announce().Announcement); err != nil {
			t.Fatal(err)
		}
	}
	w.run(2 * time.Minute)
	newcomer.start().awaitServing()
	w.run(time.Minute)
	for i, n := range w.nodes[:19] {
		if _, listed := n.listed(newcomer); !listed || n.table.Silent(newcomer.contact.Position) {
			t.Errorf("member %d lists it: %t, or takes it for silent", i, listed)
		}
	}
}

func TestSybilsWhoAreAllThatAPeerHearsCannotConfirmItsWrongClock(t *testing.T) {
	t.Parallel()
	const ahead = 72 * time.Hour
	w := newWorld(t, 20)
	n, sybils := w.nodes[2], w.nodes[16:]
	saved := w.nodes[1].save(renewed(0))
	if !n.has(saved) {
		t.Fatal("it has nothing to lose")
	}
	n.stop()
	kill(w.nodes)
	for _, s := range sybils {
		s.offset = ahead
		s.startWith(sybils[0].contact, n.contact)
	}
	n.offset = ahead
	n.start()
	for range 2 {
		if w.run(4 * time.Hour); !n.has(saved) {
			t.Fatal("it has erased a copy that has most of a day left")
		}
		n.stop()
		n.start()
	}
}

// The wait adds up over its lives, or a peer that is switched off every night would never erase anything again.
func TestAPeerOfANetworkThatHasShrunkForGoodForgetsWhatIsOver(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	w.rules.MaxLifetime = 6 * time.Hour
	for range 20 {
		w.add().start()
		w.run(50 * time.Millisecond)
	}
	w.run(time.Minute)
	n := w.nodes[2]
	saved := w.nodes[1].save(Intent{Key: content(0), Lifetime: w.rules.MaxLifetime})
	n.stop()
	kill(w.nodes[4:])
	w.run(time.Hour)
	for life, want := range []bool{true, false} {
		n.start()
		w.run(4 * time.Hour)
		if n.has(saved) != want || n.clockIsShared() == want {
			t.Fatalf("in life %d it has the record: %t, and would erase for room: %t", life, n.has(saved), n.clockIsShared())
		}
		n.stop()
	}
}

// The two histories look alike for as long as a lookup may take: the same four members show the same version, and
// the rest say nothing. That version is right in one and outdated in the other, so the first lookup must time out in
// both. The reader gets the right one once its polls have shown whether the silent are gone or slow.
func TestAnExodusThatLeavesFourHoldersLooksLikeFourReplayersAmongSlowMembers(t *testing.T) {
	t.Parallel()
	for _, exodus := range []bool{true, false} {
		w := newWorld(t, 24)
		w.judgeHoldersAlone()
		four, rest := w.nodes[:4:4], w.nodes[4:24:24]
		want, reader := w.nodes[1].save(provide(0)), w.addBehindNAT()
		if !exodus {
			old := want
			want = w.nodes[1].save(provide(0))
			w.intercept(four, replay(old))
		}
		w.run(5 * time.Minute)
		for _, n := range rest {
			if exodus {
				n.kill()
			} else {
				n.delay = LookupTime
			}
		}
		if len(w.holders(content(0))) < 4 {
			t.Fatal("the survivors do not hold the record")
		}

		began, heard := w.now, map[*node]bool{}
		w.tap = func(from *node, d Datagram) bool {
			if w.at(d.To) == reader && from.delay < LookupTime {
				heard[from] = true
			}
			return true
		}
		r := reader.find(content(0))
		if !errors.Is(r.Err, ErrTimedOut) || len(heard) != len(four) {
			t.Fatalf("with exodus %t, the first lookup heard %d members and gave %v", exodus, len(heard), r.Err)
		}
		for _, n := range rest {
			n.delay = 0
		}
		for ; !slices.Contains(r.Records, want); r = reader.find(content(0)) {
			if !errors.Is(r.Err, ErrTimedOut) || w.now.Sub(began) > time.Minute {
				t.Fatalf("with exodus %t, after %v a lookup gave %v", exodus, w.now.Sub(began), r.Err)
			}
		}
	}
}

func TestLookupsGetThroughWhileTheSurvivorsOfHalfANetworkRepairIt(t *testing.T) {
	t.Parallel()
	const members, each = 45, 40
	w := newWorld(t, members)
	for _, n := range w.nodes {
		n.stop()
		n.adjust = func(cfg *Config) { cfg.UploadCap = 100_000 }
		n.start()
		w.run(time.Second)
	}
	w.run(time.Minute)
	for i := range members * each {
		w.nodes[i%members].save(renewed(i))
	}
	sent := 0
	w.tap = func(from *node, d Datagram) bool {
		sent++ // One in 100 is lost, and one pair in 20 is blocked.
		return sent%100 != 0 && (slices.Index(w.nodes, from)+slices.Index(w.nodes, w.at(d.To)))%20 != 0
	}
	kill(w.nodes[members/2+1:])
	left, asked := w.nodes[:members/2+1], 0
	w.repeat(time.Second/15, func() {
		n := left[asked%len(left)]
		n.Lookup(n.clock(), Query{Key: content(asked * 7 % (members * each))})
		n.drain()
		asked++
	})
	w.run(15 * time.Second)
	failed := 0
	for i, n := range left[:10] {
		if err := n.find(content(i)).Err; errors.Is(err, ErrTimedOut) || errors.Is(err, ErrBusy) {
			failed++
		} else if err != nil {
			t.Fatal(err)
		}
	}
	if failed > 0 {
		t.Errorf("%d of 10 lookups of saved keys timed out or were refused, 15 s or more after half of the members died", failed)
	}
}

func TestAStrainedOwnerRenewsBriefRecordsInTimeAfterAnExodus(t *testing.T) {
	t.Parallel()
	const keys = 6
	w := newWorld(t, 50)
	owner := w.nodes[1]
	for i := range keys {
		owner.save(Intent{Key: content(i), Lifetime: 40 * time.Second, Renew: true})
	}
	kill(w.nodes[25:])
	w.repeat(5*time.Second, func() { owner.ep.SetBacklog(2 * time.Second) })
	lapsed := 0
	for range 120 {
		w.run(time.Second)
		expired := 0
		for i := range keys {
			if own, _ := owner.Owns(content(i)); !own.Record.Live(w.now) {
				expired++
			}
		}
		lapsed = max(lapsed, expired)
	}
	if lapsed > 0 {
		t.Errorf("%d of %d records of 40 s expired", lapsed, keys)
	}
}

func TestAnOfferThatTwoFastClocksHaveSpoiledComesBackUnasked(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	owner, day := w.nodes[0], Intent{Key: content(0), Lifetime: 24 * time.Hour, Renew: true}
	for _, offset := range []time.Duration{24 * time.Hour, 0} {
		for _, n := range w.nodes {
			n.stop()
			n.offset = offset
			n.start()
		}
		if w.run(5 * time.Minute); offset > 0 {
			owner.await(owner.Publish(owner.clock(), day))
		}
	}
	for range 10 {
		w.add().start()
	}
	w.run(4 * time.Minute)
	if r := w.nodes[5].find(day.Key); len(r.Records) == 0 {
		t.Errorf("the offer is not found: %v", r.Err)
	}
	if o, _ := owner.Owns(day.Key); !o.Saved {
		t.Errorf("the offer is not saved: %v", o.Err)
	}
}
