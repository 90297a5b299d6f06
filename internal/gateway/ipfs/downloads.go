package ipfs

import (
	"context"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/egress"
)

// Providers announce only the first block of a file, and a Kubo that resumes a download looks for a later one. It also
// asks every peer that it is connected to. So when it finds nothing, the node connects it to those who provide what it
// has lately looked for. docs/design/introductions.md has how they get through routers.

const (
	// maxSought is how many such keys are remembered, and dialsPerKey how many providers of each are dialled.
	maxSought, dialsPerKey = 32, 3
	// reconnectGap is the least time between two turns.
	reconnectGap = 10 * time.Second
)

// downloads passes the attached Kubo's lookups on to [Router.TendDownloads].
type downloads struct {
	found chan lanternway.Key
	stuck chan egress.Call
}

func newDownloads() downloads {
	return downloads{make(chan lanternway.Key, maxSought), make(chan egress.Call, 1)}
}

func (d downloads) note(call egress.Call, key lanternway.Key, isFound bool) {
	found, stuck := d.found, d.stuck
	if isFound {
		stuck = nil
	} else {
		found = nil
	}
	select {
	case found <- key:
	case stuck <- call:
	default:
	}
}

// TendDownloads helps the attached Kubo to resume its downloads, until ctx ends.
func (rt *Router) TendDownloads(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case key := <-rt.downloads.found:
			rt.noteSought(key)
		case call := <-rt.downloads.stuck:
			for range len(rt.downloads.found) {
				rt.noteSought(<-rt.downloads.found)
			}
			turn, cancel := context.WithTimeout(ctx, reconnectGap)
			rt.reconnect(ctx, call)
			<-turn.Done()
			cancel()
		}
	}
}

func (rt *Router) noteSought(key lanternway.Key) {
	rt.attached.changing.Lock()
	defer rt.attached.changing.Unlock()
	k := rt.attached.get()
	others := slices.DeleteFunc(slices.Clone(k.Sought), func(other lanternway.Key) bool { return other == key })
	sought := append([]lanternway.Key{key}, others[:min(len(others), maxSought-1)]...)
	if k.ID != "" && !slices.Equal(sought, k.Sought) {
		k.Sought = sought
		_ = rt.attached.set(k) // The status tells of a disk that fails.
	}
}

// reconnect looks the keys up anew, since their providers may have moved or changed.
func (rt *Router) reconnect(ctx context.Context, call egress.Call) {
	k := rt.attached.get()
	if len(k.Sought) == 0 || !rt.wouldPublish(ctx, call, k.listening(ctx)) {
		return
	}
	var all sync.WaitGroup
	var dialled sync.Map
	for _, key := range k.Sought {
		all.Go(func() {
			answer, err := rt.node.Find(ctx, key, lanternway.Query{Online: true}) // After a failure, Kubo asks again.
			records := slices.DeleteFunc(withUnconfirmed(answer, err), func(r lanternway.Record) bool {
				return r.Owner == rt.node.Key()
			})
			answer.Records = records[:min(len(records), dialsPerKey)]
			rt.meet(call, key, answer.Records)
			for _, p := range rt.peersIn(ctx, answer, nil, maxPerOwner) {
				if _, isKnown := dialled.LoadOrStore(p.ID, true); !isKnown {
					all.Go(func() { k.connect(ctx, p) })
				}
			}
		})
	}
	all.Wait()
}

func (k Kubo) connect(ctx context.Context, p Peer) {
	addresses := []string{"/p2p/" + p.ID}
	for _, a := range p.Addrs {
		addresses = append(addresses, a.String()+"/p2p/"+p.ID)
	}
	_ = k.call(ctx, "swarm/connect", url.Values{"arg": addresses}, new(any)) // There are other providers, and other turns.
}
