package lanternway

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/testseed"
)

// A rack has a mount point, and two small disks that come and go there. The data folder is one name on all three.
type rack struct {
	t     *testing.T
	point string
	// disks are where each can always be reached. The first is the bare mount point.
	disks  []string
	folder string

	mu   sync.Mutex
	rand *rand.Rand
	// identities has the first that was seen on each disk.
	identities map[string]PeerKey
}

func newRack(t *testing.T) *rack {
	r := &rack{t: t, point: filepath.Join(childDir, "point")}
	check(t, os.Mkdir(r.point, 0o700))
	for _, name := range []string{"bare", "first", "second"} {
		disk := filepath.Join(childDir, name)
		check(t, errors.Join(os.Mkdir(disk, 0o700), syscall.Mount(name, disk, "tmpfs", 0, "size=2m")))
		r.disks = append(r.disks, disk)
	}
	check(t, syscall.Mount(r.disks[0], r.point, "", syscall.MS_BIND, ""))
	return r
}

// shake mounts a disk over what is there, or unmounts one, or fills one up, or makes room.
func (r *rack) shake() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.noteIdentities()
	disk := r.disks[r.rand.IntN(len(r.disks))]
	switch fault := r.rand.IntN(8); {
	case fault == 0:
		_ = os.WriteFile(filepath.Join(disk, "filler"), make([]byte, 2<<20), 0o600) // It fails once the disk is full.
	case fault == 1:
		r.makeRoom()
	case disk == r.disks[0]:
		r.unmount()
	default:
		if fault%2 == 0 {
			r.unmount()
		}
		if err := syscall.Mount(disk, r.point, "", syscall.MS_BIND, ""); err != nil {
			r.t.Error(err)
		}
	}
}

func (r *rack) unmount() {
	top, _ := os.Stat(r.point)
	if bare, _ := os.Stat(r.disks[0]); !os.SameFile(top, bare) {
		if err := syscall.Unmount(r.point, syscall.MNT_DETACH); err != nil {
			r.t.Error(err)
		}
	}
}

func (r *rack) makeRoom() {
	for _, disk := range r.disks {
		_ = os.Remove(filepath.Join(disk, "filler")) // It need not be there.
	}
}

func (r *rack) noteIdentities() {
	for _, disk := range r.disks {
		self, err := files.ReadIdentity(filepath.Join(disk, r.folder, files.IdentityName))
		if first, had := r.identities[disk]; had && (err != nil || self.ID().Key != first) {
			r.t.Errorf("%s has lost its identity; error: %v", filepath.Join(disk, r.folder), err)
		} else if err == nil {
			r.identities[disk] = self.ID().Key
		}
	}
}

// sometimes shakes r at one in so many calls. At another it does so a moment later, in the middle of what comes next.
func (r *rack) sometimes(oneIn int, later *sync.WaitGroup) {
	r.mu.Lock()
	draw, delay := r.rand.IntN(oneIn), time.Duration(r.rand.IntN(2000))*time.Microsecond
	r.mu.Unlock()
	switch draw {
	case 0:
		r.shake()
	case 1:
		later.Go(func() {
			time.Sleep(delay)
			r.shake()
		})
	}
}

// confirmed is what one peer has said is on its disk.
type confirmed struct {
	offers []Key
	blocks []PeerKey
}

// live runs a node for a few calls, and adds what it confirms. It returns how many calls failed.
func (r *rack) live(network *Network, all map[PeerKey]confirmed) (refused int) {
	var later sync.WaitGroup
	defer later.Wait()
	r.sometimes(3, &later)
	n, err := Start(r.t.Context(), Config{
		Dir: filepath.Join(r.point, r.folder), Network: network, Listen: "127.0.0.1:0",
		WhileMinting: func(*LightClient) func() { r.sometimes(3, &later); return nil },
	})
	if err != nil {
		return 1
	}
	defer n.Close() // It fails if the folder is away.
	c := all[n.Key()]
	for i := range 8 {
		r.sometimes(10, &later)
		offer := keyNamed(n.started, i)
		ctx, cancel := context.WithTimeout(r.t.Context(), time.Second)
		if err = n.ProvideAll(ctx, []Key{offer}, Offer{}); err == nil {
			c.offers = append(c.offers, offer)
		}
		cancel()
		if owner := PeerKey(offer.Multihash()[2:]); n.Block(owner) == nil {
			c.blocks = append(c.blocks, owner)
		} else {
			refused++
		}
	}
	all[n.Key()] = c
	return refused
}

// verify starts a node on each disk that has an identity. Together they must have all that was confirmed.
func (r *rack) verify(network *Network, all map[PeerKey]confirmed) {
	r.makeRoom()
	r.noteIdentities()
	for disk := range r.identities {
		n := start(r.t, Config{Dir: filepath.Join(disk, r.folder), Network: network})
		c := all[n.Key()]
		known, _ := n.Progress(c.offers)
		unblocked := slices.DeleteFunc(c.blocks, func(owner PeerKey) bool { return slices.Contains(n.Blocked(), owner) })
		if len(known) < len(c.offers) || len(unblocked) > 0 {
			r.t.Errorf("%s lacks %d offers and %d blocks", n.dir, len(c.offers)-len(known), len(unblocked))
		}
		delete(all, n.Key())
		check(r.t, n.Close())
	}
	if len(all) > 0 {
		r.t.Errorf("in %s, %d peers have run whose identity is on no disk", r.folder, len(all))
	}
	for _, disk := range r.disks {
		check(r.t, os.RemoveAll(filepath.Join(disk, r.folder)))
	}
}

// The seed chooses the faults. Where in a write a late one falls is left to the scheduler, and may be anywhere.
func TestNoMountOrFullDiskLosesAnIdentityOrWhatWasConfirmed(t *testing.T) {
	if !onSmallDisk(t) {
		return
	}
	r, network, offers, refused := newRack(t), NewDevnet(), 0, 0
	for round := range uint64(30) {
		r.folder, r.identities = fmt.Sprint("round-", round), map[string]PeerKey{}
		r.rand = rand.New(rand.NewPCG(testseed.Mix(round), 0))
		all := map[PeerKey]confirmed{}
		for range 5 {
			refused += r.live(network, all)
		}
		for _, c := range all {
			offers += len(c.offers)
		}
		r.verify(network, all)
	}
	if t.Logf("%d offers were confirmed, and %d calls refused", offers, refused); offers == 0 || refused == 0 {
		t.Error("the test has shown nothing")
	}
}

// The store has a reserve, so only the other files find the disk full.
func TestAnIdleNodeReportsAFullDiskOnceACallHasFailedForIt(t *testing.T) {
	if !onSmallDisk(t) {
		return
	}
	n, filler := start(t, Config{Dir: filepath.Join(childDir, "node"), Network: NewDevnet()}), filepath.Join(childDir, "filler")
	for i := range 2 { // The store is tidied between two writes.
		check(t, n.ProvideAll(t.Context(), []Key{keyNamed(i)}, Offer{}))
	}
	expect(t, os.WriteFile(filler, make([]byte, 2<<20), 0o600), syscall.ENOSPC)
	expect(t, n.Block(PeerKey{1}), ErrDisk)
	eventually(t, "the status says so", func() bool { return errors.Is(n.Status().DiskErr, syscall.ENOSPC) })
	check(t, os.Remove(filler))
	eventually(t, "the node sees that there is room", func() bool { return n.Status().DiskErr == nil })
}

func TestAListThatFillsTheDiskSaysWhichKeysWereTaken(t *testing.T) {
	if !onSmallDisk(t) {
		return
	}
	n, filler := start(t, Config{Dir: filepath.Join(childDir, "node"), Network: NewDevnet()}), filepath.Join(childDir, "filler")
	expect(t, os.WriteFile(filler, make([]byte, 2<<20), 0o600), syscall.ENOSPC)
	var keys []Key
	for i := range 10_000 {
		keys = append(keys, keyNamed(i))
	}
	err := n.ProvideAll(t.Context(), keys, Offer{})
	expect(t, err, ErrDisk)
	var taken, more int
	_, told, _ := strings.Cut(err.Error(), "; the first ")
	_, unsaid := fmt.Sscanf(told, "%d keys were taken, and up to %d more", &taken, &more)
	if known, _ := n.Progress(keys); unsaid != nil || len(known) < taken || len(known) > taken+more {
		t.Errorf("it has %d keys, and says: %v", len(known), err)
	}
	check(t, os.Remove(filler))
}
