//go:build unix

package libp2prouter_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/protocol/ping"

	"github.com/lanternway/lanternway"
)

// If this variable names a network file, the test's program is one host with a node of its own.
const networkVariable = "LIBP2PROUTER_TEST_NETWORK"

func TestMain(m *testing.M) {
	if file := os.Getenv(networkVariable); file != "" {
		beHost(context.Background(), file)
		return
	}
	m.Run()
}

// Each host is a process, as is each of the other nodes. A reader is told only a CID or a peer ID.
func TestHostsInSeparateProcessesFindEachOtherAndConnect(t *testing.T) {
	network := startDevnet(t)
	for _, by := range []string{"cid", "id"} {
		t.Run("by "+by, func(t *testing.T) {
			alice, bob := startHost(t, network), startHost(t, network)
			clue := alice.id
			if by == "cid" {
				clue = newCID().String()
				alice.tell("provide "+clue, "done")
			}
			bob.tell("peers", "[]")
			began := time.Now()
			bob.tell(by+" "+clue, "done")
			t.Logf("found, connected and pinged in %v", time.Since(began))
			bob.tell("peers", "["+alice.id+"]")
			alice.tell("peers", "["+bob.id+"]")
		})
	}
}

// startDevnet builds the command, has it start ten nodes, and returns their network file.
func startDevnet(t *testing.T) string {
	dir := t.TempDir()
	program := filepath.Join(dir, "lanternway")
	out, err := exec.Command("go", "build", "-C", "..", "-o", program, "./cmd/lanternway").CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	cmd := exec.Command(program, "devnet", "--nodes", "10", "--dir", dir)
	cmd.Stderr = os.Stderr
	lines := bufio.NewScanner(must(cmd.StdoutPipe()))
	check(t, cmd.Start())
	t.Cleanup(func() { check(t, errors.Join(cmd.Process.Signal(os.Interrupt), cmd.Wait())) })
	for !strings.Contains(lines.Text(), "Press Ctrl-C") {
		if !lines.Scan() {
			t.Fatal("the devnet has ended")
		}
	}
	return filepath.Join(dir, "network.toml")
}

// A hostProcess takes an order on each line of its input, and answers with a line.
type hostProcess struct {
	t       *testing.T
	id      string
	orders  io.Writer
	answers *bufio.Scanner
}

func startHost(t *testing.T, network string) hostProcess {
	cmd := exec.Command(must(os.Executable()))
	cmd.Dir, cmd.Env, cmd.Stderr = t.TempDir(), append(os.Environ(), networkVariable+"="+network), os.Stderr
	orders, answers := must(cmd.StdinPipe()), bufio.NewScanner(must(cmd.StdoutPipe()))
	check(t, cmd.Start())
	t.Cleanup(func() { check(t, errors.Join(orders.Close(), cmd.Wait())) })
	answers.Scan()
	return hostProcess{t, answers.Text(), orders, answers}
}

func (h hostProcess) tell(order, want string) {
	h.t.Helper()
	must(fmt.Fprintln(h.orders, order))
	h.answers.Scan()
	if got := h.answers.Text(); got != want {
		h.t.Fatalf("%s: got %q, want %q", order, got, want)
	}
}

// beHost prints the host's ID once that can be found, and then obeys until its input ends.
func beHost(ctx context.Context, networkFile string) {
	network := must(lanternway.LoadNetwork(networkFile))
	node := must(lanternway.Start(ctx, lanternway.Config{Dir: "data", Network: network, Listen: "127.0.0.1:0"}))
	defer node.Close()
	m := newMember(node, anyPort)
	if err := m.router.Bootstrap(ctx); err != nil {
		panic(err)
	}
	fmt.Println(m.ID())
	for orders := bufio.NewScanner(os.Stdin); orders.Scan(); {
		verb, what, _ := strings.Cut(orders.Text(), " ")
		if verb == "peers" {
			fmt.Println(m.Network().Peers())
		} else if err := m.obey(ctx, verb, what); err != nil {
			fmt.Printf("%q\n", err)
		} else {
			fmt.Println("done")
		}
	}
}

func (m member) obey(ctx context.Context, verb, what string) error {
	var other peer.AddrInfo
	switch verb {
	case "provide":
		return m.router.Provide(ctx, cid.MustParse(what), true)
	case "cid":
		other = <-m.router.FindProvidersAsync(ctx, cid.MustParse(what), 1)
		if len(other.Addrs) == 0 {
			return errors.New("no provider with an address") // Connect would go on to look for it by its ID.
		}
	case "id":
		other.ID = must(peer.Decode(what))
	}
	if err := m.Connect(ctx, other); err != nil {
		return err
	}
	return (<-ping.Ping(ctx, m, other.ID)).Error
}
