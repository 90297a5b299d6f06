package ipfs

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

// "ipfs add -r" prints a CID for each file, and people pass those on. Under the strategy "roots" Kubo announces only
// the folder's, so the node lists that folder and publishes what is in it too. Kubo's own strategy for this,
// "pinned+entities", leaves most pins to its next round. journal/attach-proves.md has the figures.

// A folderWalk gathers the keys in the folders of one call.
type folderWalk struct {
	kubo Kubo
	keys []lanternway.Key
	seen map[lanternway.Key]bool
	most int
}

// withContents returns p's keys, and then those of all files and folders within them.
func (rt *Router) withContents(ctx context.Context, p provide) []lanternway.Key {
	k := rt.attached.get()
	if !k.ListFolders || k.ID != p.id.String() {
		return p.keys
	}
	w := folderWalk{kubo: k, keys: p.keys, seen: map[lanternway.Key]bool{}, most: rt.leases.MaxKeys[lease.Router]}
	for _, key := range p.keys {
		w.seen[key] = true
	}
	// Kubo begins to announce just before its RPC API listens.
	for rt.mayBeStarting(k.call(ctx, "version", nil, new(any))) && ctx.Err() == nil {
		time.Sleep(rpcTime / 20)
	}
	for _, key := range p.keys {
		if err := w.addPinned(ctx, key); err != nil {
			rt.Refusals.Note(fmt.Errorf("the files in Kubo's folders cannot be listed: %w", err))
			break
		}
	}
	return w.keys
}

// mayBeStarting takes the outcome of a call, and reports whether Kubo's silence is still new.
func (rt *Router) mayBeStarting(err error) bool {
	if err == nil || errors.Is(err, errCommand) || errors.Is(err, errPassword) {
		rt.silentSince.Store(nil)
		return false
	}
	rt.silentSince.CompareAndSwap(nil, new(time.Now()))
	since := rt.silentSince.Load()
	return since != nil && time.Since(*since) < rpcTime
}

// addPinned walks what key stands for if that is a folder with a recursive pin. Kubo may lack the files of any other.
func (w *folderWalk) addPinned(ctx context.Context, key lanternway.Key) error {
	root := cid.NewCidV1(cid.DagProtobuf, key.Multihash())
	isFolder := false
	err := w.kubo.list(ctx, root.String(), func(entry) bool {
		isFolder = true
		return false
	})
	if isFolder {
		err = w.kubo.checkPin(ctx, root)
	}
	switch {
	case errors.Is(err, errCommand):
		return nil // It is no folder, or not pinned whole.
	case err != nil || !isFolder:
		return err
	}
	for queue := []string{root.String()}; len(queue) > 0 && err == nil; queue = queue[1:] {
		err = w.kubo.list(ctx, queue[0], func(e entry) bool {
			key, unusable := parseCID(e.Hash) // A small file may be written into its CID, and needs no provider.
			if unusable == nil && !w.seen[key] {
				w.seen[key], w.keys = true, append(w.keys, key)
			} else if unusable == nil {
				return true
			}
			if e.Type == folderType {
				queue = append(queue, e.Hash)
			}
			return len(w.keys) <= w.most // One more than fits has the refusal shown.
		})
	}
	return err
}

// An entry is a file or a folder in another, as "ipfs ls" gives it.
type entry struct {
	Name, Hash string
	Type       int
}

const folderType = 1

// list calls take for the entries of a folder, until that returns false. A file has none.
func (k Kubo) list(ctx context.Context, folder string, take func(entry) bool) error {
	ctx, cancel := context.WithTimeout(ctx, provideTime)
	defer cancel()
	body, err := k.open(ctx, "ls", url.Values{"arg": {folder}, "offline": {"true"}, "stream": {"true"}, "size": {"false"}})
	if err != nil {
		return err
	}
	defer body.Close()
	for lines := json.NewDecoder(body); ; {
		var line struct{ Objects []struct{ Links []entry } }
		if err := lines.Decode(&line); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for _, object := range line.Objects {
			for _, e := range object.Links {
				if e.Name == "" || !take(e) { // The chunks of a file have no names.
					return nil
				}
			}
		}
	}
}

// checkPin fails with errCommand unless a folder has a recursive pin, under either version of its CID.
func (k Kubo) checkPin(ctx context.Context, folder cid.Cid) error {
	check := func(name string) error {
		return k.call(ctx, "pin/ls", url.Values{"arg": {name}, "type": {"recursive"}}, new(any))
	}
	if err := check(folder.String()); !errors.Is(err, errCommand) {
		return err
	}
	return check(folder.Hash().B58String())
}
