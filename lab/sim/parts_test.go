package sim

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	dhtdisk "github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
	"github.com/lanternway/lanternway/lab/scenario"
)

func worldOf(t *testing.T, text string) *world {
	t.Helper()
	s, err := scenario.Parse(scenario.Source{Text: text})
	if err != nil {
		t.Fatal(err)
	}
	w := newWorld(plan.New(s), nil, Options{Cores: 1})
	t.Cleanup(w.crew.stop)
	return w
}

func TestForgeriesFail(t *testing.T) {
	alice, bob, eve := &standIn{identity.Key{1}}, &standIn{identity.Key{2}}, &standIn{identity.Key{3}}
	message, header := []byte("message"), []byte("header")
	if !bob.Verify(alice.key, message, alice.Sign(message)) {
		t.Error("a true signature was refused")
	}
	if bob.Verify(alice.key, message, eve.Sign(message)) || bob.Verify(alice.key, header, alice.Sign(message)) {
		t.Error("a false signature was accepted")
	}

	box, _ := alice.Seal(nil, message, header, bob.key)
	opens := func(by *standIn, box, header []byte, from *standIn) bool {
		opened, err := by.Open(nil, box, header, from.key)
		return err == nil && len(opened) == len(box)-identity.Overhead
	}
	if !opens(bob, box, header, alice) {
		t.Error("a true box was refused")
	}
	if opens(eve, box, header, alice) || opens(bob, box, header, eve) || opens(alice, box, header, bob) ||
		opens(bob, box, message, alice) || opens(bob, box[1:], header, alice) || opens(bob, box[:3], header, alice) {
		t.Error("a false box was opened")
	}
}

func TestQueueSorts(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 1))
	var q queue
	for i := range 1000 {
		q.push(event{at: time.Duration(dice.IntN(100)), tie: uint64(i)})
	}
	for last := q.pop(); len(q) > 0; {
		e := q.pop()
		if !last.before(&e) {
			t.Fatalf("%+v came after %+v", e, last)
		}
		last = e
	}
}

func TestCensusWalksInOrderOfDistance(t *testing.T) {
	w := worldOf(t, "network.nodes = 300")
	for i := range 100 {
		w.Peers[i].Position = keyspace.Point(i / 2) // A crowd, in which some stand together.
	}
	c := w.takeCensus()
	for _, point := range []keyspace.Point{0, 17, 1 << 63, w.Peers[200].Position} {
		var walked []keyspace.Point
		c.walk(point, func(i int) bool { walked = append(walked, c.positions[i]); return true })
		if want := slices.SortedFunc(slices.Values(c.positions), point.Compare); !slices.Equal(walked, want) {
			t.Errorf("the walk to %v is out of order", point)
		}
	}
}

func TestAddressesArePublicAndNameTheirPeer(t *testing.T) {
	for id := plan.PeerID(0); id < scenario.MaxIDs; id += 997 {
		if addr := addressOf(id, int32(id)); peerAt(addr) != id || !(network.Rules{}).Allows(addr) {
			t.Fatalf("peer %d is at %v", id, addr)
		}
	}
}

func TestWhatADiskKeeps(t *testing.T) {
	for _, c := range []struct {
		powerCut bool
		disk     history.Disk
		want     string
	}{
		{false, history.SameDisk, "abc"},
		{true, history.SameDisk, "ab"},
		{false, history.OldDisk, "a" + dhtdisk.Copied(true).Key},
		{false, history.EmptyDisk, ""},
	} {
		w := worldOf(t, "network.nodes = 1")
		s, n := w.shards[0], w.node(0)
		write := func(key string) { s.write(n, []dht.Entry{{Key: key, Value: "value"}}) }
		n.disk.kept = new(kept)
		write("a")
		n.disk.commit()
		n.disk.backUp()
		write("b")
		n.disk.commit()
		write("c") // This is being synced,
		write("d") // and this waits its turn.
		n.disk.interrupt(c.powerCut)
		n.disk.swap(c.disk)

		got := ""
		for e := range s.contents(n) {
			got += e.Key
		}
		if got != c.want {
			t.Errorf("%+v: the disk holds %q", c, got)
		}
	}
}

// A listener is a program that notes when it reads each packet.
type listener struct{ read []time.Duration }

func (l *listener) Receive(now time.Time, _ netip.AddrPort, _ []byte) {
	l.read = append(l.read, now.Sub(epoch))
}
func (l *listener) Wake(time.Time)      {}
func (l *listener) Deadline() time.Time { return epoch.Add(time.Hour) }

func TestAThrottledPeerReadsSlowlyFromABoundedQueue(t *testing.T) {
	w := worldOf(t, "network.nodes = 1\nevent = [{do = 'throttle', share = 1, packets_per_second = 5, lasts = '10s'}]")
	s, n, l := w.shards[0], w.node(0), new(listener)
	n.program, w.conditions = l, w.conditionsNow()
	for range 1000 {
		s.arrive(n, &packet{to: n.addr})
	}
	w.horizon = 10 * time.Second
	if s.run(); len(l.read) != 50 || l.read[49] != 9800*time.Millisecond {
		t.Fatalf("while it was throttled it read at %v", l.read)
	}
	w.now, w.horizon = w.horizon, 11*time.Second
	w.conditions = w.conditionsNow()
	if s.run(); len(l.read) != 1+256 || l.read[256] != 10*time.Second {
		t.Errorf("it read %d packets in all, want the first, and a full queue as soon as the throttle ended", len(l.read))
	}
}
