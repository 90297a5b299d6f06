package lanternway

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/files"
)

// usedFolder returns a data folder whose node has stopped, and that node's key.
func usedFolder(t *testing.T, network *Network) (dir string, key PeerKey) {
	dir = filepath.Join(t.TempDir(), "data")
	n := start(t, Config{Dir: dir, Network: network})
	check(t, n.Close())
	return dir, n.Key()
}

func moveFolder(t *testing.T, from, to string) {
	if err := os.Rename(from, to); err != nil {
		t.Skipf("this system does not move a folder that is in use: %v", err)
	}
}

func TestAnIdentityThatArrivesDuringTheMintIsUsed(t *testing.T) {
	t.Parallel()
	for _, whole := range []bool{false, true} {
		network := NewDevnet()
		disk, key := usedFolder(t, network)
		dir := filepath.Join(t.TempDir(), "data")
		n := start(t, Config{Dir: dir, Network: network, WhileMinting: func(*LightClient) func() {
			if whole {
				moveFolder(t, dir, dir+" covered")
				moveFolder(t, disk, dir)
			} else {
				check(t, os.Rename(filepath.Join(disk, files.IdentityName), filepath.Join(dir, files.IdentityName)))
			}
			return nil
		}})
		kept, err := files.ReadIdentity(filepath.Join(dir, files.IdentityName))
		if err != nil || kept.ID().Key != key || n.Key() != key {
			t.Errorf("the node is %.8v and its file has %.8v, where %.8v arrived; error: %v", n.Key(), kept.ID().Key, key, err)
		}
	}
}

func TestANodeWhoseFolderIsAwayConfirmsNothingAndSaysWhy(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "data")
	n, owner := start(t, Config{Dir: dir, Network: NewDevnet()}), PeerKey{1}
	moveFolder(t, dir, dir+" away")
	check(t, os.Mkdir(dir, 0o700))
	expect(t, n.Block(owner), ErrDisk)
	expect(t, n.SetUploadCap(MinUploadCap), ErrDisk)
	eventually(t, "the status says why", func() bool { return errors.Is(n.Status().DiskErr, files.ErrNotOurs) })
	check(t, os.Remove(dir)) // That fails unless it is empty.
	moveFolder(t, dir+" away", dir)
	eventually(t, "the node carries on", func() bool { return n.Status().DiskErr == nil })
	check(t, n.Block(owner))
}

func TestARefusedStartLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	taken := start(t, Config{Network: NewDevnet()}).Addr().String()
	for _, cfg := range []Config{{Listen: "127.0.0.1:0"}, {Listen: taken, Network: NewDevnet()}} {
		mountPoint := t.TempDir()
		cfg.Dir = filepath.Join(mountPoint, "var", "data")
		_, refusal := Start(t.Context(), cfg)
		if left, err := os.ReadDir(mountPoint); refusal == nil || err != nil || len(left) > 0 {
			t.Errorf("the start gave %v, and has left %v", refusal, left)
		}
	}
}

func TestAFileWhoseDiskIsAwayIsNotAbsent(t *testing.T) {
	t.Parallel()
	network := NewDevnet()
	for _, name := range []string{files.IdentityName, files.NetworkName, files.BlockedName, files.IPNSName, files.CapName, "store", "held"} {
		dir, _ := usedFolder(t, network)
		path := filepath.Join(dir, name)
		if errors.Join(os.RemoveAll(path), os.Symlink(filepath.Join(t.TempDir(), name), path)) != nil {
			t.Skip("this user cannot make links")
		}
		n, err := Start(t.Context(), Config{Dir: dir, Network: network, Listen: "127.0.0.1:0"})
		if err == nil {
			check(t, n.Close())
		}
		if !errors.Is(err, files.ErrAway) || !strings.Contains(err.Error(), name) {
			t.Errorf("without the disk of %s, the start gave %v", name, err)
		}
	}
}

func TestOnlyAnEditedLinkErasesWhatALinkHasTold(t *testing.T) {
	t.Parallel()
	file := NewDevnet()
	link := *file
	link.Peers = []Contact{{Key: PeerKey{1}, Host: "127.0.0.1", Port: 9}, {Key: PeerKey{2}, Host: "localhost", Port: 9}}
	link.Members, link.Counted, link.Inviter = 30, time.Now().UTC().Truncate(time.Minute), PeerKey{2}
	dir, _ := usedFolder(t, &link)
	edited := link
	edited.Peers, edited.Members = link.Peers[:1], 0
	for _, c := range []struct{ given, want *Network }{{file, &link}, {&edited, &edited}} {
		n := start(t, Config{Dir: dir, Network: c.given})
		check(t, n.Close())
		if got := n.Network(); !reflect.DeepEqual(got.Peers, c.want.Peers) || got.Members != c.want.Members {
			t.Errorf("it has %d members and the peers %v", got.Members, got.Peers)
		}
	}
}

func TestALinkedNetworkFileThatCannotBeChangedStopsNoFirstStart(t *testing.T) {
	t.Parallel()
	network, target := NewDevnet(), filepath.Join(t.TempDir(), "club.toml")
	link := *network
	link.Peers = []Contact{{Key: PeerKey{1}, Host: "127.0.0.1", Port: 9}}
	check(t, network.Write(target))
	check(t, os.MkdirAll(filepath.Join(target+".new", "in the way"), 0o700)) // Modes would not stop root.
	for _, given := range []*Network{nil, &link} {
		dir := t.TempDir()
		if os.Symlink(target, filepath.Join(dir, files.NetworkName)) != nil {
			t.Skip("this user cannot make links")
		}
		start(t, Config{Dir: dir, Network: given})
	}
}

// followed.json and programs.json belong to gateways, which read and replace them by these same calls.
func TestASmallFileThatIsRestoredUnderARunningNodeIsLeftAsItIs(t *testing.T) {
	t.Parallel()
	dir, network := t.TempDir(), NewDevnet()
	member, n := start(t, Config{Network: network}), start(t, Config{Dir: dir, Network: network})
	link := *network
	link.Peers = []Contact{member.Contact()}
	lists := filepath.Join(dir, "followed.json")
	_, err := files.Read(lists)
	expect(t, err, os.ErrNotExist)
	for name, change := range map[string]func() error{
		files.NetworkName: func() error { return n.Join(t.Context(), &link) },
		files.CapName:     func() error { return n.SetUploadCap(MinUploadCap) },
		"followed.json":   func() error { return files.Replace(lists, 0o600, func(*os.File) error { return nil }) },
	} {
		path, goesThrough := filepath.Join(dir, name), func() bool { return change() == nil }
		check(t, os.WriteFile(path, []byte("restored"), 0o600))
		err := change()
		if found, _ := os.ReadFile(path); !errors.Is(err, files.ErrNotOurs) || string(found) != "restored" {
			t.Errorf("%s has %.20q after a change that gave %v", name, found, err)
		}
		check(t, os.Remove(path))
		eventually(t, "a deleted "+name+" is written anew", goesThrough)

		own, err := os.ReadFile(path)
		check(t, errors.Join(err, os.Remove(path), os.WriteFile(path, own, 0o600)))
		eventually(t, "a copy of the node's own "+name+" is replaced", goesThrough)
	}
}
