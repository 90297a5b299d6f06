//go:build !race

package dht

import (
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/testseed"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestAFloodIsShedAndOthersAreStillServed(t *testing.T) {
	t.Parallel()
	for name, identities := range map[string]int{"one identity": 1, "fresh identities": 3000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 10)
			target, visitor, source := w.nodes[1], w.stranger(), w.stranger().contact.Addr
			before, timers := target.Counters(), target.env.Len()
			var flooder *stranger
			for i := range 3000 {
				if i < identities {
					flooder, w.nodes = w.stranger(), w.nodes[:12]
				}
				store := &wire.Store{Record: flooder.sign(func(d *record.Draft) { d.Key = content(i) })}
				w.deliver(source, target.contact.Addr, flooder.seal(target, store))
				w.run(20 * time.Microsecond)
			}
			if _, served := visitor.ask(target, &wire.Find{}).(*wire.Found); !served {
				t.Error("a visitor was turned away")
			}
			after := target.Counters()
			checks := after.SignatureChecks - before.SignatureChecks + after.PuzzleChecks - before.PuzzleChecks
			if shed := dropped(target, "over_limit"); shed < 1500 || checks > 1500 || target.env.Len() > timers+20 {
				t.Errorf("it shed %d requests, made %d checks, and went from %d timers to %d", shed, checks, timers, target.env.Len())
			}
		})
	}
}

func TestANeighbourThatClaimsToLackEverythingGetsOnlyItsAllowance(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	for i := range 50 {
		w.nodes[1].save(provide(i))
	}
	target, s, pulled := w.nodes[2], w.stranger(), 0
	for range 100 {
		reply, _ := s.ask(target, &wire.Pull{Scope: wire.Scope{Radius: keyspace.Everywhere, Span: wire.Everything}}).(*wire.Pulled)
		for i := 0; reply != nil && i < len(reply.Copies); i++ {
			pulled += len(reply.Copies[i].Record.Signed())
		}
	}
	const allowance = 16 << 10 // for a store as small as this
	if pulled == 0 || pulled > allowance*5/4 {
		t.Errorf("it pulled %d bytes", pulled)
	}
	newcomer := w.add().start()
	if w.run(20 * time.Second); newcomer.server.Bytes() < target.server.Bytes() {
		t.Error("an honest newcomer went short")
	}
}

// A mangler makes lies out of the replies that it has seen.
type mangler struct {
	*rand.Rand
	seen map[reflect.Type][]reflect.Value
}

// mangle changes v, or parts of it, to extremes, to noise, or to what stood in
// such a place in other replies. The last makes valid records turn up anywhere.
func (m *mangler) mangle(v reflect.Value) {
	if !v.CanSet() {
		return
	}
	seen := append(m.seen[v.Type()], reflect.ValueOf(v.Interface()))
	m.seen[v.Type()] = seen
	switch choice := m.IntN(12); {
	case choice == 0:
		v.Set(seen[m.IntN(len(seen))])
	case choice == 1 && v.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	case choice == 1 && v.CanUint():
		v.SetUint([]uint64{0, 1, v.Uint() + 1, v.Uint() - 1, m.Uint64(), 1<<64 - 1}[m.IntN(6)])
	case choice == 1 && v.Kind() == reflect.Slice:
		v.Set(reflect.AppendSlice(v.Slice3(0, m.IntN(v.Len()+1), v.Len()), seen[m.IntN(len(seen))]))
	case v.Kind() == reflect.Interface:
		m.mangle(v.Elem().Elem())
	case v.Kind() == reflect.Slice:
		for i := range v.Len() {
			m.mangle(v.Index(i))
		}
	case v.Kind() == reflect.Struct:
		for _, field := range v.Fields() {
			m.mangle(field)
		}
	}
}

// FuzzHostileReplies has a quarter of the peers mangle every reply, in lookups,
// publishes, joining and repair.
func FuzzHostileReplies(f *testing.F) {
	for seed := range uint64(4) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		w := newWorld(t, 24)
		honest, m := w.nodes[:18], mangler{rand.New(rand.NewPCG(testseed.Mix(seed), 0)), map[reflect.Type][]reflect.Value{}}
		w.rewrite(w.nodes[18:], func(_ *node, reply *wire.Packet) { m.mangle(reflect.ValueOf(reply).Elem().FieldByName("Body")) })

		newest := map[record.Key]map[*node]record.Record{content(0): {}, content(1): {}}
		for range 30 {
			n, in := honest[1+m.IntN(17)], provide(m.IntN(2))
			if m.IntN(5) == 0 {
				n.kill()
				clear(n.saved)
				n.start()
			}
			newest[in.Key][n] = n.save(in)
			r := honest[m.IntN(18)].find(in.Key)
			for _, want := range newest[in.Key] {
				if !slices.Contains(r.Records, want) || len(r.Records) != len(newest[in.Key]) {
					t.Fatalf("a lookup gave %d records and error %v, want %d particular records", len(r.Records), r.Err, len(newest[in.Key]))
				}
			}
		}
	})
}

// The reader's address is forged, so that the honest members of a home turn it away and only the replayers answer.
func TestAFloodInAReadersNameDoesNotLeaveItWithTheReplayers(t *testing.T) {
	t.Parallel()
	// A holder has few refusals to give. If the flood takes those too, the reader hears nothing.
	for name, excess := range map[string]uint64{"refusals": 1, "silence": 512} {
		w := newWorld(t, 72)
		closest, flooder := w.closest(content(0)), w.stranger()
		owner, reader := closest[len(closest)-1], closest[len(closest)-2]
		old := owner.save(provide(0))
		latest := owner.save(provide(0))
		w.run(time.Minute)
		w.intercept(closest[:6], replay(old))
		junk := flooder.seal(owner, &wire.Ping{})
		for _, holder := range slices.DeleteFunc(w.holders(content(0)), func(n *node) bool { return slices.Contains(closest[:6], n) }) {
			// The flood is timed to keep the reader's share used up.
			holder.lets = func(from netip.AddrPort) bool {
				for before := dropped(holder, "over_limit"); from == reader.contact.Addr && dropped(holder, "over_limit") < before+excess; {
					holder.Receive(holder.clock(), from, junk)
				}
				return true
			}
		}
		if r := reader.find(content(0)); !slices.Equal(r.Records, []record.Record{latest}) {
			t.Errorf("with %s, the old version came: %t (%v)", name, slices.Contains(r.Records, old), r.Err)
		}
	}
}
