//go:build linux

// Command announcer measures how many announces a second a BitTorrent tracker answers by UDP. It starts the public
// tracker of a lanternway program, or opentracker, on the given cores. A million peers, each at a loopback address of
// its own, join swarms whose sizes follow Zipf's law. Then random ones announce again, as fast as they are answered,
// and one in twenty stops or comes back. Each answer is checked.
//
// Hold this command to other cores than the tracker's, and give it at least twice as many.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/lanternway/lanternway/internal/devnet"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/host/child"
)

type options struct {
	cores         string
	threads       int
	peers         int
	sockets, open int
	lasts         time.Duration
	port          uint
	program       string
	opentracker   bool
}

func main() {
	var o options
	flag.StringVar(&o.cores, "cores", "0", "the tracker's `CORES`, as taskset takes them")
	flag.IntVar(&o.threads, "workers", 0, "opentracker's listen.udp.workers; with 0 its main thread answers")
	flag.IntVar(&o.peers, "peers", 1_000_000, "how many peers there are, in a fifth as many torrents")
	flag.IntVar(&o.sockets, "sockets", runtime.NumCPU(), "from how many sockets to send")
	flag.IntVar(&o.open, "open", 192, "how many requests are open at once; a socket of the default size holds about 250")
	flag.DurationVar(&o.lasts, "for", 10*time.Second, "how long to measure")
	flag.UintVar(&o.port, "port", 16969, "the tracker's port")
	if flag.Parse(); flag.NArg() != 1 {
		fmt.Fprintln(os.Stderr, "usage: announcer [FLAGS] PATH/TO/lanternway|PATH/TO/opentracker")
		flag.PrintDefaults()
		os.Exit(2)
	}
	o.program = flag.Arg(0)
	o.opentracker = filepath.Base(o.program) == "opentracker"
	if err := o.run(); err != nil {
		fmt.Fprintln(os.Stderr, "announcer:", err)
		os.Exit(1)
	}
}

func (o options) run() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	dir, err := os.MkdirTemp("", "announcer")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	at, world := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(o.port)), newWorld(o.peers)

	var args []string
	if o.opentracker {
		args, err = o.opentrackerArgs(dir, at, world)
	} else {
		var members *devnet.Devnet
		members, err = devnet.Start(ctx, o.program, dir, 8)
		if err == nil {
			defer members.Close()
		}
		args = []string{
			"node", "--data", filepath.Join(dir, "tracker"), "--network", filepath.Join(dir, files.NetworkName),
			"--listen", "127.0.0.1:0", "--api", "127.0.0.1:0", "--upload-cap", "100", "--public-tracker", at.String(),
		}
	}
	if err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, "taskset", append([]string{"-c", o.cores, o.program}, args...)...)
	tracker, err := child.Start(cmd, "")
	if err != nil {
		return err
	}
	defer tracker.Kill()

	result, err := world.announce(ctx, at, o)
	if err != nil {
		return err
	}
	fmt.Printf("%d peers in %d swarms, the largest of %d\n", o.peers, world.swarmCount(), world.sizes[0])
	fmt.Printf("joining: %.0f a second; then %d unanswered, %d wrong; %s\n",
		float64(o.peers)/result.joining.Seconds(), result.lost, result.wrong, peakMemory(tracker.Pid))
	fmt.Printf("%.0f announces/s\n", float64(result.right)/o.lasts.Seconds())
	if result.wrong > 0 {
		return errors.New("some answers were wrong")
	}
	return nil
}

// opentrackerArgs lists the torrents, since Debian's build serves no others.
func (o options) opentrackerArgs(dir string, at netip.AddrPort, w *world) ([]string, error) {
	var list strings.Builder
	for torrent := range w.sizes {
		fmt.Fprintf(&list, "%x\n", w.hashes[torrent])
	}
	whitelist, config := "whitelist", filepath.Join(dir, "config")
	settings := fmt.Sprintf("listen.udp.workers %d\nlisten.udp %v\naccess.whitelist %s\ntracker.rootdir %s\n",
		o.threads, at, whitelist, dir)
	return []string{"-f", config}, errors.Join(
		os.Chmod(dir, 0o755), // It gives up root before it reads the list.
		os.WriteFile(filepath.Join(dir, whitelist), []byte(list.String()), 0o644),
		os.WriteFile(config, []byte(settings), 0o644))
}

func peakMemory(pid int) string {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // Without it the figure is missing.
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	peak, _, _ := strings.Cut(rest, "\n")
	return "at most " + strings.TrimSpace(peak) + " of memory"
}
