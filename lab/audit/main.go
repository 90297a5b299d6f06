//go:build linux

// Audit holds real nodes to the promises, from outside. It was written from the documents alone, and imports nothing
// of the node or the lab. README.md says how to use it, and PROMISES.md what it checks.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"

	"github.com/lanternway/lanternway/lab/audit/history"
	"github.com/lanternway/lanternway/lab/audit/script"
	"github.com/lanternway/lanternway/lab/audit/stage"
	"github.com/lanternway/lanternway/lab/audit/verdict"
)

var (
	seed    = flag.Uint64("seed", 1, "decides the identities, the faults and the calls")
	only    = flag.String("play", "", "storms, rush, caches or founding (default all four, side by side)")
	command = flag.String("lanternway", "bin/lanternway", "the `command` to audit")
	out     = flag.String("out", "", "the `folder` for each play's history, report and logs (default out/audit/SEED)")
	check   = flag.Bool("check", false, "only check the histories that are in that folder")
	show    = flag.String("show", "", "print their faults, and their calls for keys that start with `hex`")
)

// scratchVariable tells the audit that it is inside its namespaces, and where the nodes' disks go.
const scratchVariable = "LANTERNWAY_AUDIT_SCRATCH"

func main() {
	flag.Parse()
	if *out == "" {
		*out = fmt.Sprint("out/audit/", *seed)
	}
	plays := script.Plays
	if *only != "" {
		plays = []history.Play{history.Play(*only)}
	}
	if !slices.Contains(script.Plays, plays[0]) {
		fmt.Fprintln(os.Stderr, "audit: the plays are", script.Plays)
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var runs sync.WaitGroup
	errs := make([]error, len(plays))
	for i, play := range plays {
		runs.Go(func() { errs[i] = run(ctx, script.New(play, *seed), filepath.Join(*out, string(play))) })
	}
	runs.Wait()
	stop()
	if err := errors.Join(errs...); err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, s *script.Script, folder string) error {
	path := filepath.Join(folder, "history.json.gz")
	if scratch := os.Getenv(scratchVariable); scratch != "" && os.Getpid() == 1 {
		return record(ctx, s, scratch, path)
	}
	if !*check && *show == "" {
		fmt.Printf("Auditing %s with %s and seed %d, for %v.\n", *command, s.Play, s.Seed, s.Length)
		if err := isolate(ctx, s.Play); err != nil {
			return fmt.Errorf("%s failed; it needs root, ip, nft and /dev/net/tun: %w", s.Play, err)
		}
	}
	h, err := history.Load(path)
	if err != nil {
		return err
	}
	if *show != "" {
		fmt.Print(verdict.Story(h, *show))
		return nil
	}
	report, findings := verdict.Judge(h), filepath.Join(folder, "report.txt")
	fmt.Print("\n" + report.Summary())
	if err := os.WriteFile(findings, []byte(report.Summary()+report.Evidence()), 0o644); err != nil {
		return err
	}
	if len(report.Broken()) > 0 {
		return fmt.Errorf("these are broken: %v; the calls that show it are in %s", report.Broken(), findings)
	}
	return nil
}

// isolate runs the audit again in new network, process and mount namespaces. However that ends, the kernel takes the nodes
// and the firewall rules with it.
func isolate(ctx context.Context, play history.Play) error {
	scratch, err := os.MkdirTemp("", "lanternway-audit-")
	if err != nil {
		return err
	}
	runtime.LockOSThread() // The signal at a parent's death follows the thread.
	defer runtime.UnlockOSThread()
	cmd := exec.CommandContext(ctx, "/proc/self/exe", slices.Concat(os.Args[1:], []string{"-play", string(play)})...)
	cmd.Env, cmd.Stderr = append(os.Environ(), scratchVariable+"="+scratch), os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWPID, Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL,
	}
	return errors.Join(cmd.Run(), os.RemoveAll(scratch))
}

// record mounts a /proc of its own, in which the nodes have the numbers by which it knows them.
func record(ctx context.Context, s *script.Script, scratch, path string) error {
	debug.SetGCPercent(400) // The history only grows, and the wire is late while it is collected.
	logs := filepath.Join(filepath.Dir(path), "logs")
	if err := errors.Join(syscall.Mount("proc", "/proc", "proc", 0, ""), os.RemoveAll(logs), os.MkdirAll(logs, 0o755)); err != nil {
		return err
	}
	h, err := stage.Run(ctx, s, *command, scratch, logs)
	if err != nil {
		return err
	}
	return h.Save(path)
}
