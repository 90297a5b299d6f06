//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway/lab/fleet"
	"github.com/lanternway/lanternway/lab/fleet/netns"
	"github.com/lanternway/lanternway/lab/scenario"
)

type runFlags struct {
	scenarioFlags
	node, data, start string
	minted            string
	hosts             []string
	index             int
	tail, explainGap  time.Duration
	standIn           bool
}

func runCommand() *cobra.Command {
	var f runFlags
	cmd := &cobra.Command{
		Use:   "run SCENARIO --out DIR",
		Short: "Run a scenario on real processes, under firewall rules, and judge it",
		Long: "Run a scenario on real processes, under firewall rules, in a network namespace of its own, and judge it.\n\n" +
			"To use several machines, give each the same --hosts and --start and its own --index, then check all their folders.\n" +
			"A machine that went down takes up its part again when it is given the same command.",
		RunE: func(cmd *cobra.Command, args []string) error {
			s, replay, err := f.read(cmd, args)
			if err != nil {
				return err
			}
			o := fleet.Options{
				Out: f.out, Data: cmp.Or(f.data, filepath.Join(f.out, "lab-data")),
				Replay: replay, Commit: commit(cmd.Context()), Tail: f.tail, StandIn: f.standIn, Progress: showProgress(cmd.ErrOrStderr(), s.Name),
			}
			o.ExplainGap = f.explainGap
			// The lab's light clients ask the run's own gateways, which no proxy can reach.
			if err := errors.Join(os.Setenv("NO_PROXY", "*"), os.Setenv("no_proxy", "*")); err != nil {
				return err
			}
			if err := cmp.Or(f.readMachines(cmd, &o), f.readMinted(&o), fleet.Check(s, len(f.hosts))); err != nil {
				return err
			}
			// The node is found first, since building it may need the network.
			if o.Node, err = f.findNode(cmd.Context(), o.Data); err != nil {
				return err
			}
			if len(o.Hosts) > 0 {
				return f.runPart(cmd, s, o)
			}
			return f.runAlone(cmd, s, o)
		},
	}
	f.addTo(cmd)
	cmd.Flags().StringVar(&f.node, "node", "", "use the lanternway program at `PATH` (default: beside this one, else built from the source tree, else on $PATH)")
	cmd.Flags().StringVar(&f.data, "data", "", "keep the nodes' folders and logs in `DIR` (default: in memory on one machine, under --out on several)")
	cmd.Flags().StringVar(&f.minted, "minted", "", "give the eclipse the IDs that mint left in `DIR`, so that the run can have the puzzle")
	cmd.Flags().DurationVar(&f.tail, "tail", fleet.FullTail, "keep the nodes up for this long after the measured time, for the last calls and their follow-ups")
	cmd.Flags().DurationVar(&f.explainGap, "explain-every", 0, "keep every request of one lookup in so much time, for breakdown")
	cmd.Flags().StringSliceVar(&f.hosts, "hosts", nil, "the `NAMES` or IPv4 addresses of all the machines, with commas between")
	cmd.Flags().IntVar(&f.index, "index", 0, "this machine is number `N` of the hosts, from 0")
	cmd.Flags().StringVar(&f.start, "start", "", "begin the setup at `TIME`, in RFC 3339 or in seconds since 1970")
	cmd.Flags().BoolVar(&f.standIn, "stand-in", false, "this machine replaces one that was lost with its disk, and writes a history even if the run is over")
	cmd.MarkFlagsRequiredTogether("hosts", "index", "start")
	return cmd
}

// runAlone runs all of a scenario here, and judges it.
func (f *runFlags) runAlone(cmd *cobra.Command, s *scenario.Scenario, o fleet.Options) (err error) {
	if err := netns.Enter("--node", o.Node); err != nil {
		return err
	}
	if f.data == "" {
		// Hundreds of nodes would wait on one disk as no real one does.
		scratch := o.Data
		o.Data = filepath.Join(scratch, "memory")
		unmount, mountErr := netns.MountMemory(o.Data)
		if mountErr != nil {
			return fmt.Errorf("%w; use --data to keep the nodes' folders on a disk", mountErr)
		}
		defer func() { err = cmp.Or(err, errors.Join(unmount(), os.RemoveAll(scratch))) }()
	}
	if err = fleet.Run(cmd.Context(), s, o); err != nil && !errors.Is(err, fleet.ErrCrashed) {
		return err
	}
	verdict := judge(cmd.OutOrStdout(), f.out, f.out)
	return cmp.Or(err, traceHere(cmd.OutOrStdout(), o.Data, f.out), verdict)
}

// runPart runs this machine's part. Its data stays until the run is completed, so that it can be resumed.
// With --data it stays for good, which pick needs.
func (f *runFlags) runPart(cmd *cobra.Command, s *scenario.Scenario, o fleet.Options) error {
	if err := fleet.Run(cmd.Context(), s, o); err != nil {
		return err
	}
	if f.data == "" {
		if err := os.RemoveAll(o.Data); err != nil {
			return err
		}
	}
	_, err := fmt.Fprintf(cmd.OutOrStdout(), "Machine %d is done. Give %s and the other machines' folders to lanternway-lab check.\n", o.Machine, f.out)
	return err
}

func (f *runFlags) readMachines(cmd *cobra.Command, o *fleet.Options) (err error) {
	if len(f.hosts) == 0 {
		return nil
	}
	if o.Machine = f.index; f.index < 0 || f.index >= len(f.hosts) {
		return fmt.Errorf("--index must be from 0 to %d, since there are %d hosts", len(f.hosts)-1, len(f.hosts))
	}
	if seconds, err := strconv.ParseInt(f.start, 10, 64); err == nil {
		o.Start = time.Unix(seconds, 0)
	} else if o.Start, err = time.Parse(time.RFC3339, f.start); err != nil {
		return fmt.Errorf("--start %q is not a time such as 2030-01-02T15:04:05Z, nor seconds since 1970", f.start)
	}
	for _, host := range f.hosts {
		ips, err := net.DefaultResolver.LookupNetIP(cmd.Context(), "ip4", host)
		if err != nil {
			return fmt.Errorf("--hosts: %w", err)
		}
		ip := ips[0].Unmap()
		if ip.IsLoopback() || slices.Contains(o.Hosts, ip) {
			return fmt.Errorf("--hosts: %s is %v here; name each machine once, by an address that the others can reach", host, ip)
		}
		o.Hosts = append(o.Hosts, ip)
	}
	probe, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(o.Hosts[f.index], 0)))
	if err != nil {
		return fmt.Errorf("this machine is not %s, host number %d; give each its own --index (%w)", f.hosts[f.index], f.index, err)
	}
	return probe.Close()
}

// findNode returns the path of the lanternway program. It prefers the source to $PATH, since whoever stands in the
// source tree means to test what is there.
func (f *runFlags) findNode(ctx context.Context, buildInto string) (string, error) {
	const name, source = "lanternway", "github.com/lanternway/lanternway/cmd/lanternway"
	if f.node != "" {
		return exec.LookPath(f.node)
	}
	if self, err := os.Executable(); err == nil {
		if path, err := exec.LookPath(filepath.Join(filepath.Dir(self), name)); err == nil {
			return path, nil
		}
	}
	if exec.CommandContext(ctx, "go", "list", source).Run() == nil {
		path, err := filepath.Abs(filepath.Join(buildInto, name))
		if output, buildErr := exec.CommandContext(ctx, "go", "build", "-o", path, source).CombinedOutput(); buildErr != nil {
			return "", fmt.Errorf("building %s: %w\n%s", name, buildErr, output)
		}
		return path, err
	}
	if path, err := exec.LookPath(name); err == nil {
		return path, nil
	}
	return "", errors.New("cannot find the lanternway program; put it beside this one or on $PATH, or name it with --node")
}
