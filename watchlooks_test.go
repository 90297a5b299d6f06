package lanternway

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A slowFinder stands in for a node's lookups. Each takes a second, and its record has the number of the lookup.
type slowFinder struct {
	mu    sync.Mutex
	begun int
}

func (f *slowFinder) count() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.begun
}

func (f *slowFinder) find(ctx context.Context, _ Query) (Answer, error) {
	f.mu.Lock()
	f.begun++
	number := f.begun
	f.mu.Unlock()
	if !pause(ctx, time.Second) {
		return Answer{}, ctx.Err()
	}
	return Answer{Records: []Record{{Seq: uint64(number), Signed: []byte{0}}}}, nil
}

func TestTheCallersOfAWatchShareALookupThatHasYetToBegin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var finder slowFinder
		var callers sync.WaitGroup
		w := watch{Node: &Node{listTurns: newListTurns(100_000)}, subject: "key", find: finder.find}
		for range 300 {
			before := finder.count()
			callers.Go(func() {
				page, err := w.look(t.Context(), nil)
				if err != nil || page.Records[0].Seq <= uint64(before) || page.Records[0].Signed[0] != 0 {
					t.Errorf("after lookup %d had begun, a caller got %+v (%v)", before, page.Records, err)
					return
				}
				page.Records[0].Signed[0]++
			})
			time.Sleep(7 * time.Millisecond)
		}
		callers.Wait()
		if finder.count() != 4 || len(w.watchLooks.latest) > 0 {
			t.Errorf("300 callers in 2.1 s took %d lookups, and %d are left", finder.count(), len(w.watchLooks.latest))
		}
	})
}

func TestASharedLookupOutlastsItsFirstCallerAndIsNotGivenForAnotherQuestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var finder slowFinder
		var callers sync.WaitGroup
		w := watch{Node: &Node{listTurns: newListTurns(100_000)}, subject: "key", find: finder.find}
		otherKey, online := w, w
		otherKey.subject, online.query.Online = "other", true
		first, leave := context.WithCancel(t.Context())
		pages, errs := make([]Answer, 5), make([]error, 5)
		for i, each := range []watch{w, w, w, otherKey, online} {
			ctx := t.Context()
			if i == 1 {
				ctx = first
			}
			callers.Go(func() { pages[i], errs[i] = each.look(ctx, nil) })
			synctest.Wait()
		}
		leave()
		callers.Wait()
		for i, want := range map[int]uint64{0: 1, 2: 4, 3: 2, 4: 3} {
			if errs[i] != nil || pages[i].Records[0].Seq != want {
				t.Errorf("caller %d got %+v (%v), and not lookup %d", i, pages[i].Records, errs[i], want)
			}
		}
	})
}
