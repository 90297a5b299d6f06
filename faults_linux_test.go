package lanternway

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/files"
)

// childDir is set for a test that runs in a process of its own.
var childDir = os.Getenv("LANTERNWAY_TEST_DIR")

// child returns a command that runs just this test again, with childDir set.
func child(t *testing.T, dir string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), "LANTERNWAY_TEST_DIR="+dir)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// A node publishes and signs for others as fast as it can, and is killed.
func TestKilledNodeKeepsAllThatItConfirmed(t *testing.T) {
	if childDir != "" {
		n := start(t, Config{Dir: childDir})
		for i, short := 0, 0; ; i++ {
			key := keyNamed(os.Getpid(), i)
			_, err := n.Provide(t.Context(), key, Offer{})
			// Some disk may stall for 2 s. Such a call is not counted as saved, but its key must be kept too.
			if errors.Is(err, ErrFewHolders) && short < 3 {
				short++
				fmt.Print(key, " ")
				continue
			}
			check(t, err)
			fmt.Println(key)
		}
	}
	t.Parallel()
	for life := range 4 {
		net, dir := testnet(t, 8), t.TempDir()
		check(t, net.Network.Write(filepath.Join(dir, files.NetworkName)))
		var mu sync.Mutex
		var saved []Saved
		ctx, stop := context.WithCancel(t.Context())
		var load sync.WaitGroup
		for _, n := range net.Nodes[:3] {
			load.Go(func() {
				for i := 0; ctx.Err() == nil; i++ {
					s, _ := n.Provide(ctx, keyNamed(n.Key(), i), Offer{Once: true}) // One that fails has no receipts.
					mu.Lock()
					saved = append(saved, s)
					mu.Unlock()
				}
			})
		}
		provided := killAfter(t, child(t, dir), 10+7*life)
		stop()
		load.Wait()
		check(t, net.Close()) // Now nothing can come back from the network.

		n := start(t, Config{Dir: dir})
		published := n.Published()
		for key := range strings.FieldsSeq(strings.Join(provided, " ")) {
			if !slices.ContainsFunc(published, func(p Publication) bool { return p.Key.String() == key }) {
				t.Errorf("the node forgot that it provides %s", key)
			}
		}
		signed := checkHolds(t, n, saved)
		t.Logf("killed after %d publishes and %d receipts", len(provided), signed)
	}
}

// killAfter kills cmd once it has printed some lines, and returns all that it did.
func killAfter(t *testing.T, cmd *exec.Cmd, some int) (lines []string) {
	out, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())
	for s := bufio.NewScanner(out); s.Scan(); {
		if lines = append(lines, s.Text()); len(lines) == some {
			check(t, cmd.Process.Kill())
		}
	}
	if err := cmd.Wait(); len(lines) < some {
		t.Fatalf("it ended by itself: %v\n%s", err, strings.Join(lines, "\n"))
	}
	return lines
}

// checkHolds checks that n holds all of saved that it signed for, and counts those.
func checkHolds(t *testing.T, n *Node, saved []Saved) (signed int) {
	t.Helper()
	held := n.Held()
	for _, s := range saved {
		if slices.ContainsFunc(s.Receipts, func(rc Receipt) bool { return rc.Peer == n.Key() }) {
			if signed++; !slices.ContainsFunc(held, func(r Record) bool { return slices.Equal(r.Signed, s.Signed) }) {
				t.Errorf("the node lost version %d of %v, which it signed for", s.Seq, s.Owner)
			}
		}
	}
	return signed
}

// onSmallDisk reports whether childDir is now a small disk. If it is not, the
// test has been run in a process where it is.
func onSmallDisk(t *testing.T) bool {
	if childDir != "" {
		check(t, syscall.Mount("small", childDir, "tmpfs", 0, "size=2m"))
		return true
	}
	t.Parallel()
	cmd := child(t, t.TempDir())
	cmd.SysProcAttr.Cloneflags = syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS
	cmd.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}
	cmd.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}}
	out, err := cmd.CombinedOutput()
	if err != nil && cmd.Process == nil && os.Getenv("CI") != "true" {
		t.Skipf("cannot make the namespace to mount a small disk in: %v", err)
	}
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return false
}

func TestFullDisk(t *testing.T) {
	if !onSmallDisk(t) {
		return
	}
	net, dir := testnet(t, 8), filepath.Join(childDir, "node")
	n, owner := start(t, Config{Dir: dir, Network: net.Network}), net.Nodes[0]
	eventually(t, "the node has joined", func() bool { return ready(n.Status(), 9) && ready(owner.Status(), 9) })
	filler := filepath.Join(childDir, "filler")
	expect(t, os.WriteFile(filler, make([]byte, 2<<20), 0o600), syscall.ENOSPC)

	var saved []Saved
	next := func() Key {
		key := keyNamed(len(saved))
		saved = append(saved, provide(t, owner, key))
		return key
	}
	for n.Status().DiskErr == nil {
		next()
	}
	// The node takes no new records, but has room left for its own calls.
	key := next()
	if find(t, n, key, Query{}); checkHolds(t, n, saved[len(saved)-1:]) > 0 {
		t.Fatal("the node signed on a full disk")
	}

	// Once that is used up too, it fails rather than forget.
	var err error
	for err == nil {
		_, err = n.Provide(t.Context(), key, Offer{Lifetime: time.Hour})
	}
	expect(t, err, ErrDisk)
	_, err = n.Find(t.Context(), next(), Query{})
	expect(t, err, ErrDisk)

	check(t, os.Remove(filler))
	eventually(t, "the node sees that there is room", func() bool { return n.Status().DiskErr == nil })
	for from := len(saved); checkHolds(t, n, saved[from:]) == 0; {
		find(t, n, next(), Query{})
	}
	check(t, net.Close())
	check(t, n.Close())
	checkHolds(t, start(t, Config{Dir: dir}), saved)
}
