package ipfs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lanternway/internal/gateway/lease/leasetest"
	"github.com/lanternway/lanternway/internal/knownbug"
)

// Two histories look alike here. In both, Kubo has provided a file for a day, and the node has been off for longer.
// Kubo has either kept the file or unpinned it, and one that is not attached cannot be asked which.
func TestAFileOfAKuboThatIsNotAttachedComesBackOnlyIfItsNextRoundHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, kept, unpinned := &fakeNode{}, cids(2)[:1], cids(2)[1:]
		book := leasetest.New(t, node)
		before := routerOn(t, node, book)
		for _, c := range cids(2) {
			ask(before, "PUT", "providers/", "", provideBodyFor(kubo, c, "", 24*time.Hour))
		}
		time.Sleep(25 * time.Hour)
		after := routerOn(t, node, book)
		if after.CatchUp(t.Context()); leased(after, cids(2)) > 0 {
			t.Error("a file that may have been unpinned is published again")
		}
		ask(after, "PUT", "providers/", "", provideBodyFor(kubo, kept[0], "", 24*time.Hour))
		if leased(after, kept) != 1 || leased(after, unpinned) != 0 {
			t.Error("the next round has not brought back just its own files")
		}
	})
}

func TestAStartAsksTheAttachedKuboForWhatItHasAddedMeanwhile(t *testing.T) {
	rt := newRouter(t, &fakeNode{})
	asked := attachMock(t, rt)
	ask(rt, "PUT", "providers/", "", provideBodyFor(kubo, cids(1)[0], "", 24*time.Hour))
	if rt.CatchUp(t.Context()); !asked.Load() {
		t.Error("Kubo has not been asked")
	}
}

func TestKubosRepeatOfANameIsPublishedOnlyIfItHasNews(t *testing.T) {
	n := newNamedNet(t)
	rt, open := Embedded(n.nodes[0]), func(string) (string, error) { return "", nil }
	for _, step := range []struct {
		sequence uint64
		lifetime time.Duration
		isNews   bool
	}{{1, time.Hour + NamesPeriod, false}, {1, 2 * time.Hour, true}, {2, 2 * time.Hour, true}} {
		// A record that can be found may have yet to be saved.
		for rt.leases.SavedName(n.secret.Key()).Value == "" {
			time.Sleep(10 * time.Millisecond)
		}
		repeat := n.sign(step.sequence, step.lifetime)
		if err := rt.publishName(t.Context(), peerIDOf(n.secret.Key()), []byte(repeat), true, open); err != nil {
			t.Fatal(err)
		}
		if got, err := n.find(1); err != nil || (got == repeat) != step.isNews {
			t.Errorf("%+v is found: %t, %v", step, got == repeat, err)
		}
	}
}

// Kubo sends the same for its user's second "ipfs name publish" of one value as for a repeat of its own.
func TestANameThatItsUserRenewsIsSavedWithItsNewEnd(t *testing.T) {
	n := newNamedNet(t)
	rt, open := Embedded(n.nodes[0]), func(string) (string, error) { return "", nil }
	for rt.leases.SavedName(n.secret.Key()).Value == "" {
		time.Sleep(10 * time.Millisecond)
	}
	renewed := n.sign(1, time.Hour+4*time.Minute)
	if err := rt.publishName(t.Context(), peerIDOf(n.secret.Key()), []byte(renewed), true, open); err != nil {
		t.Fatal(err)
	}
	got, err := n.find(1)
	if err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "renewed-name", got != renewed, "the call has succeeded, and readers get the record that ends sooner")
}
