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
	"syscall"

	"github.com/lanternway/lanternway/audit/history"
	"github.com/lanternway/lanternway/audit/script"
	"github.com/lanternway/lanternway/audit/stage"
	"github.com/lanternway/lanternway/audit/verdict"
)

var (
	seed    = flag.Uint64("seed", 1, "decides the identities, the faults and the calls")
	command = flag.String("lanternway", "bin/lanternway", "the `command` to audit")
	out     = flag.String("out", "", "the `folder` for the history, the report and the nodes' logs (default out/audit/SEED)")
	check   = flag.Bool("check", false, "only check the history that is in that folder")
	show    = flag.String("show", "", "print that history's faults, and its calls for keys that start with `hex`")
)

// scratchVariable tells the audit that it is inside its namespaces, and where the nodes' disks go.
const scratchVariable = "LANTERNWAY_AUDIT_SCRATCH"

func main() {
	flag.Parse()
	if *out == "" {
		*out = fmt.Sprint("out/audit/", *seed)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, filepath.Join(*out, "history.json.gz"))
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, path string) error {
	if scratch := os.Getenv(scratchVariable); scratch != "" && os.Getpid() == 1 {
		return record(ctx, scratch, path)
	}
	if !*check && *show == "" {
		fmt.Printf("Auditing %s with seed %d, for %v.\n", *command, *seed, script.Length)
		if err := isolate(ctx); err != nil {
			return fmt.Errorf("the run failed; it needs root, ip, nft and /dev/net/tun: %w", err)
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
	report, findings := verdict.Judge(h), filepath.Join(*out, "report.txt")
	fmt.Print(report.Summary())
	if err := os.WriteFile(findings, []byte(report.Summary()+report.Evidence()), 0o644); err != nil {
		return err
	}
	if len(report.Broken()) > 0 {
		return fmt.Errorf("these are broken: %v; the calls that show it are in %s", report.Broken(), findings)
	}
	return nil
}

// isolate runs the audit again in new network and process namespaces. However that ends, the kernel takes the nodes
// and the firewall rules with it.
func isolate(ctx context.Context) error {
	scratch, err := os.MkdirTemp("", "lanternway-audit-")
	if err != nil {
		return err
	}
	runtime.LockOSThread() // The signal at a parent's death follows the thread.
	defer runtime.UnlockOSThread()
	cmd := exec.CommandContext(ctx, "/proc/self/exe", os.Args[1:]...)
	cmd.Env, cmd.Stderr = append(os.Environ(), scratchVariable+"="+scratch), os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWPID, Pdeathsig: syscall.SIGKILL}
	return errors.Join(cmd.Run(), os.RemoveAll(scratch))
}

func record(ctx context.Context, scratch, path string) error {
	logs := filepath.Join(*out, "logs")
	if err := errors.Join(os.RemoveAll(logs), os.MkdirAll(logs, 0o755)); err != nil {
		return err
	}
	h, err := stage.Run(ctx, script.New(*seed), *command, scratch, logs)
	if err != nil {
		return err
	}
	return h.Save(path)
}
