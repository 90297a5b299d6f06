//go:build linux

package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/lab/check"
	"github.com/lanternway/lanternway/lab/fleet"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/testbed"
)

// A real run starts its own program again, so these tests have their binary stand in for the lab's.
const asLab = "TEST_AS_LAB"

func TestMain(m *testing.M) {
	if os.Getenv(asLab) != "" {
		main()
	}
	m.Run()
}

func needRoot(t *testing.T) {
	if os.Geteuid() != 0 && os.Getenv("CI") == "" {
		t.Skip("rewriting packets and joining network namespaces take root")
	}
}

// A lab is one `lanternway-lab run`.
type lab struct {
	*exec.Cmd
	t      *testing.T
	output bytes.Buffer
}

// startLab starts a run on a host, or here if that is nil.
func startLab(t *testing.T, on *testbed.Host, args ...string) *lab {
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	l := &lab{Cmd: exec.CommandContext(t.Context(), self, append([]string{"run", "--tail", "12s"}, args...)...), t: t}
	l.Env, l.Stdout, l.Stderr = append(os.Environ(), asLab+"=1"), &l.output, &l.output
	if on == nil {
		err = l.Start()
	} else {
		on.Do(func() { err = l.Start() })
	}
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func (l *lab) expectExit(code int, says string) {
	l.t.Helper()
	if l.Wait(); l.ProcessState.ExitCode() != code || !strings.Contains(l.output.String(), says) {
		l.t.Fatalf("%v, want exit code %d and %q:\n%s", l.ProcessState, code, says, &l.output)
	}
}

// processesUsing returns the command lines of the processes that name dir.
func processesUsing(dir string) (found []string) {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if line, _ := os.ReadFile(path); bytes.Contains(line, []byte(dir)) {
			found = append(found, string(line))
		}
	}
	return found
}

func judged(t *testing.T, dirs ...string) (*check.Report, map[string]int) {
	t.Helper()
	report, err := check.Judge(dirs...)
	if err != nil || !report.Passed {
		t.Fatalf("the run did not pass: %v\n%+v", err, report)
	}
	changes := map[string]int{}
	for _, dir := range dirs {
		for line := range history.Read(dir) {
			if c := line.Change; c != nil {
				changes[string(c.Kind)+string(c.Disk)]++
			}
		}
	}
	return report, changes
}

func TestRunUnderFirewallFaults(t *testing.T) {
	needRoot(t)
	t.Parallel()
	out := t.TempDir()
	startLab(t, nil, "testdata/accidents.toml", "--out", out).expectExit(exitPassed, "imitated by SIGKILL")

	report, changes := judged(t, out)
	for _, change := range []string{"started", "startedsame", "startedold", "startedempty", "serving", "rebound", "paused", "resumed", "stopped"} {
		if changes[change] == 0 {
			t.Errorf("the history has no change %q", change)
		}
	}
	for name, figure := range map[string]float64{
		"success": report.Lookups.Success, "saved": report.Publishes.Saved, "packets": report.Lookups.PacketsEach,
		"upkeep": report.UpkeepBytesPerNodeS, "addresses": report.NewAddressesPerNodeMin, "busiest": report.BusiestNodePacketsS,
		"tables": report.TableEntries, "sybils": report.TableSybilShare, "memory": report.PrivateMiBPerNode,
		"delayed": float64(report.Firewall.Packets), "the nodes' CPU": report.Machines.CPU.Nodes, "the lab's memory": report.Machines.MiB.Lab,
		"puzzle checks": report.PuzzleChecksPerNodeS,
	} {
		if figure == 0 {
			t.Errorf("the report has no figure for %s", name)
		}
	}
	if _, err := os.Stat(filepath.Join(out, "lab-data")); err == nil || len(processesUsing(out)) > 0 {
		t.Errorf("the run left its data, or processes: %q", processesUsing(out))
	}
}

func TestRunSaysWhenAnEclipseRulesOutThePuzzle(t *testing.T) {
	needRoot(t)
	t.Parallel()
	startLab(t, nil, "testdata/machines.toml", "--out", t.TempDir(), "--set", "attack.1.kind=eclipse", "--set", "attack.1.ids=4").
		expectExit(exitPassed, "There was no identity puzzle")
}

func TestRunHasThePuzzleWithAMintedEclipse(t *testing.T) {
	needRoot(t)
	t.Parallel()
	minted, eclipse := t.TempDir(), []string{"testdata/machines.toml", "--set", "attack.1.kind=eclipse", "--set", "attack.1.ids=4"}
	if code := execute(t.Context(), append([]string{"mint", "--out", minted}, eclipse...), t.Output(), t.Output()); code != exitPassed {
		t.Fatalf("mint exited with %d", code)
	}
	startLab(t, nil, append(eclipse, "--out", t.TempDir(), "--minted", minted)...).expectExit(exitPassed, "checked at full cost")
}

func TestRunLeavesNoProcessWhenItIsEnded(t *testing.T) {
	needRoot(t)
	t.Parallel()
	for signal, code := range map[syscall.Signal]int{syscall.SIGTERM: exitNoVerdict, syscall.SIGKILL: -1} {
		out := t.TempDir()
		l := startLab(t, nil, "testdata/accidents.toml", "--out", out, "--node", buildNode(t))
		testbed.Eventually(t, "nodes run", func() bool { return len(processesUsing(out)) > 5 })
		l.Process.Signal(signal)
		l.expectExit(code, "")
		testbed.Eventually(t, "no process is left", func() bool { return len(processesUsing(out)) == 0 })
	}
}

func TestRunRefusesByName(t *testing.T) {
	needRoot(t)
	for says, args := range map[string][]string{
		"network.uplink_kbit":   {"--set", "network.uplink_kbit=100"},
		"event.0.do":            {"--set", "event.0.do=kill-holders"},
		"cannot do throttle":    {"--set", "event.0.do=throttle", "--set", "event.0.packets_per_second=5"},
		"missing [index start]": {"--hosts", "192.0.2.1"},
		"--index must be":       {"--hosts", "192.0.2.1", "--index", "1", "--start", "1"},
		"this machine is not":   {"--hosts", "192.0.2.1", "--index", "0", "--start", "1"},
		"node does not start":   {"--node", "false"},
	} {
		startLab(t, nil, append(args, "testdata/accidents.toml", "--out", t.TempDir())...).expectExit(exitNoVerdict, says)
	}
}

// TestRunOnMachinesResumesAfterAnOutage has network namespaces on a bridge stand in for the machines.
func TestRunOnMachinesResumesAfterAnOutage(t *testing.T) {
	needRoot(t)
	t.Parallel()
	lan, hosts := testbed.NewSwitch(t), []string{"10.0.0.1", "10.0.0.2", "10.0.0.3"}
	var machines []*testbed.Host
	for i, ip := range hosts {
		machines = append(machines, testbed.NewHost(t))
		machines[i].Plug(lan, "eth0", ip+"/24")
	}
	node, start := buildNode(t), time.Now().Add(3*time.Second)
	var dirs []string
	var labs []*lab
	run := func(i int, more ...string) *lab {
		return startLab(t, machines[i], append(more, "testdata/machines.toml", "--out", dirs[i], "--node", node,
			"--hosts", strings.Join(hosts, ","), "--index", fmt.Sprint(i), "--start", fmt.Sprint(start.Unix()))...)
	}
	for i := range machines {
		dirs = append(dirs, t.TempDir())
		labs = append(labs, run(i))
	}

	testbed.Eventually(t, "the event begins", func() bool {
		text, _ := os.ReadFile(filepath.Join(dirs[2], fleet.LogName))
		return bytes.Contains(text, []byte("do=kill"))
	})
	labs[2].Process.Kill()
	labs[2].expectExit(-1, "")
	time.Sleep(6 * time.Second)
	if rules := machines[2].Run("nft", "list", "ruleset"); rules != "" || len(processesUsing(dirs[2])) > 0 {
		t.Fatalf("the killed lab left rules or processes:\n%s%q", rules, processesUsing(dirs[2]))
	}
	labs[2] = run(2)
	for _, l := range labs {
		l.expectExit(exitPassed, "is done")
	}

	report, changes := judged(t, dirs...)
	outage := func(f check.Fault) bool { return f.Kind == "power-loss" && f.Until-f.From >= 6 }
	if len(report.Faults) != 2 || !slices.ContainsFunc(report.Faults, outage) || report.Apart.Interrupted == 0 {
		t.Errorf("the report does not show the outage: %+v, %+v", report.Faults, report.Apart)
	}
	dirs[1] = t.TempDir()
	run(1).expectExit(exitNoVerdict, "give --stand-in")
	run(1, "--stand-in").expectExit(exitPassed, "is done")
	if _, err := check.Judge(dirs...); err != nil {
		t.Errorf("with a stand-in for a lost machine: %v", err)
	}
	if changes["startedold"] != 6 || changes["started"] < 32+5 || report.Lookups.Success == 0 {
		t.Errorf("want 6 returns on old disks, a machine's peers started again, and answers; got %v and %v", changes, report.Lookups.Success)
	}
}

func buildNode(t *testing.T) string {
	path, err := new(runFlags).findNode(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func TestRunHasLightClientsAndAGateway(t *testing.T) {
	needRoot(t)
	t.Parallel()
	out, data := t.TempDir(), t.TempDir()
	startLab(t, nil, "testdata/visitors.toml", "--out", out, "--data", data).expectExit(exitPassed, "gateway")
	if report, _ := judged(t, out); report.Light.Success == 0 || report.Gateway.Success == 0 {
		t.Errorf("light clients got %+v, and the gateway's visitors %+v", report.Light, report.Gateway)
	}
	// Only a link has an inviter, and a node keeps its link in its folder.
	if kept, err := files.ReadNetwork(filepath.Join(data, "nodes", "9", files.NetworkName)); err != nil || kept.Members == 0 || kept.Inviter == (identity.Key{}) {
		t.Errorf("a newcomer was given %+v: %v", kept, err)
	}
}
