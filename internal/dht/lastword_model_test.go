//go:build !race

package dht

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/publish"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/testseed"
)

// The ledger's model has one row, and an owner who hears from the holders at once. This one plays random histories of a
// key on whole peers. So it also has what the publisher adds: rows and copies that are forgotten, readers' marks, lots,
// calls that fail and stops in the middle of a call.

var ownerHistories = flag.Int("owner-histories", 32, "how many histories of an owner are played on whole peers")

func TestAnOwnersLastAcknowledgedWordStandsInEveryHistory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*ownerHistories) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h := newHistory(t, seed)
			for range 14 {
				h.act()
				h.judge()
			}
		})
	}
}

// A history is what has been asked and acknowledged under one key.
type history struct {
	stage
	dice *rand.Rand
	acts []func()
	key  record.Key
	// library is a list of withdrawals. If it is long, the key comes last in a pass over it.
	library []Intent
	// Each offer has a port of its own, and the later the higher.
	port       byte
	user       promised
	program    promised
	backups    []map[Entry]string
	lastShown  byte
	happenings []string
}

// A promised is a writer's last acknowledged word. It offers nothing if port is 0, and is renewed if until is zero.
type promised struct {
	port  byte
	until time.Time
}

func (p promised) renewed() bool { return p.port > 0 && p.until.IsZero() }

const historyLifetime = 10 * time.Minute

func newHistory(t *testing.T, seed uint64) *history {
	h := &history{stage: newStage(t), dice: rand.New(rand.NewPCG(testseed.Mix(seed), 0))}
	h.acts = h.chooseActs(seed)
	if h.dice.IntN(2) == 0 {
		h.owner = h.nodes[1]
	}
	h.library = archive([]int{1, publish.Stride + 10}[h.dice.IntN(2)], withdrawal(0))
	byPoint := func(a, b Intent) int { return cmp.Compare(h.pointOf(a.Key), h.pointOf(b.Key)) }
	h.key = slices.MaxFunc(h.library, byPoint).Key
	if seed%3 == 0 {
		h.key = h.owner.pointerAt(0).Key
		h.library = append(h.library, Intent{Key: h.key, Withdraw: true})
	}
	h.owner.handOver(slices.DeleteFunc(slices.Clone(h.library), func(in Intent) bool { return in.Key == h.key })...)
	h.owner.workDownTo(0)
	return h
}

func (h *history) note(what ...any) {
	h.happenings = append(h.happenings, h.now.Format(time.Stamp)+" "+fmt.Sprint(what...))
}

func (h *history) fail(why ...any) {
	h.Fatalf("%s, after\n%s", fmt.Sprint(why...), strings.Join(h.happenings, "\n"))
}

func (h *history) offer(renew bool) (Intent, promised) {
	h.port++
	in, p := offerAt(0, elsewhere, h.port), promised{port: h.port}
	in.Key, in.Lifetime, in.Renew = h.key, historyLifetime, renew
	if !renew {
		p.until = h.now.Add(historyLifetime)
	}
	h.note("the user offers port ", h.port, ", renewed: ", renew)
	return in, p
}

func (h *history) save(in Intent, p promised) {
	if h.owner.save(in).Withdrawn() != in.Withdraw {
		h.fail("something else has been saved")
	}
	h.user = p
}

func (h *history) act() { h.acts[h.dice.IntN(len(h.acts))]() }

// chooseActs picks a few kinds of act. With all of them, a history would seldom have any particular four in a row.
func (h *history) chooseActs(seed uint64) []func() {
	all := []func(){
		h.provideOnce, h.provideInList, h.withdraw, h.announce, h.wait, h.skipDays, h.restart, h.failOnce, h.speakOffline,
	}
	switch seed % 8 {
	case 0:
		return []func(){h.provide, h.provide, h.provideInList, h.restartLater}
	case 1:
		return []func(){h.provide, h.skipDays, h.restart}
	case 2:
		return []func(){h.provideOnce, h.announce}
	case 3:
		return []func(){h.provide, h.failOnce}
	default:
		return append(env.Draw(h.dice, all, 3), h.provide)
	}
}

func (h *history) provide() {
	h.save(h.offer(true))
	// An offer that a backup lacks altogether is not taken over, so only these are restored.
	h.backups = append(h.backups, h.owner.backup())
}

func (h *history) provideOnce() {
	h.save(h.offer(false))
	if h.dice.IntN(2) == 0 {
		h.wait()
	}
}

func (h *history) provideInList() {
	in, p := h.offer(true)
	h.owner.handOver(in)
	h.user = p
}

func (h *history) withdraw() {
	h.note("the user withdraws")
	h.save(Intent{Key: h.key, Withdraw: true}, promised{})
	h.program = promised{}
}

func (h *history) wait() {
	h.note("half an hour passes")
	h.run(30 * time.Minute)
}

func (h *history) announce() {
	if h.key.Kind == record.Pointer {
		return
	}
	h.port++
	h.note("a program announces port ", h.port)
	h.owner.lease(h.key, record.Tracker, leaseAt(h.port, historyLifetime))
	h.program = promised{h.port, h.now.Add(historyLifetime)}
}

func (h *history) skipDays() {
	off := []time.Duration{3 * day, 20 * day}[h.dice.IntN(2)]
	h.note("all nodes are off for ", off)
	h.skip(off)
	if !h.user.renewed() {
		h.backups = nil // No holder need remember what has ended their offers.
	}
}

func (h *history) restartLater() {
	h.owner.kill()
	h.wait()
	h.restart()
}

func (h *history) restart() {
	disks := append(slices.Clip(h.backups), h.owner.saved)
	i := h.dice.IntN(len(disks))
	h.note("the owner starts on disk ", i+1, " of ", len(disks))
	h.owner.restartOn(maps.Clone(disks[i]))
}

// failOnce makes a call for once that ends by its deadline or by a stop. The holders may have got its version.
func (h *history) failOnce() {
	sent, stops := h.dice.IntN(2) == 0, h.dice.IntN(2) == 0
	if sent {
		h.loseReceipts(h.owner)
	} else {
		h.isolate(h.owner)
	}
	stood := h.user.renewed() || h.now.Before(h.user.until)
	in, p := h.offer(false)
	call := h.owner.Publish(h.now, in)
	h.owner.drain()
	h.run(3 * time.Second)
	if stops {
		h.owner.stop()
	} else {
		h.owner.await(call)
	}
	err := h.owner.results[call][0].Err
	h.note("that fails, with its version sent: ", sent, ": ", err)
	if seen := h.look(); h.key.Kind == record.Pointer && slices.Contains(seen, p.port) && stood {
		h.user = p
	} else {
		h.lastShown = min(h.lastShown, h.user.port)
	}
	h.tap = nil
	if stops || h.dice.IntN(2) == 0 {
		h.owner.restartOn(h.owner.saved)
	}
	h.run(time.Minute)
}

// speakOffline has the user withdraw a list before the link is up, and provide the key as soon as it is.
func (h *history) speakOffline() {
	h.note("the user withdraws a list offline")
	h.isolate(h.owner)
	h.owner.restartOn(h.owner.saved)
	h.owner.handOver(h.library...)
	for h.tap = nil; !h.owner.env.ClockIsAgreed(); {
		h.step()
	}
	h.save(h.offer(true))
	h.program = promised{}
}

// look returns the ports that the reader gets. A pointer's must never fall.
func (h *history) look() (ports []byte) {
	for _, r := range h.reader.find(h.key).Records {
		for _, a := range r.Addresses() {
			ports = append(ports, a[len(a)-1])
		}
	}
	if h.key.Kind == record.Pointer && len(ports) > 0 {
		if ports[0] < h.lastShown {
			h.fail("the pointer has gone back to ", ports[0])
		}
		h.lastShown = ports[0]
	}
	return ports
}

// signingTime is how much later than its call an offer's lifetime may begin.
const signingTime = 5 * time.Second

// judge watches the key for half a minute, and then holds it to the acknowledged words.
func (h *history) judge() {
	for range 100 {
		h.look()
		h.run(300 * time.Millisecond)
	}
	got := h.look()
	var want []byte
	for _, p := range []promised{h.user, h.program} {
		ending := h.now.Sub(p.until).Abs() < signingTime
		if (!ending && (p.renewed() || h.now.Before(p.until))) || (ending && slices.Contains(got, p.port)) {
			want = append(want, p.port)
		}
	}
	if !slices.Equal(got, want) {
		h.fail("readers get the ports ", got, ", and not ", want)
	}
}
