package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/devnet"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/record"
)

func devnetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "devnet",
		Short: "Run a private network on this machine, to try things on",
		Long: `Run a private network on loopback, one process for each node, until interrupted.
DIR/nodes.json lists the nodes, each with the command that starts it again.`,
		Args: takes(cobra.NoArgs), ValidArgsFunction: cobra.NoFileCompletions,
	}
	nodes := cmd.Flags().Int("nodes", 50, "start `N` nodes")
	dir := cmd.Flags().String("dir", "", "keep the nodes' data in `DIR` (default: a temporary folder)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if *nodes < 1 {
			return usageError(cmd, errors.New("a devnet needs at least one node"))
		}
		ctx, stop := untilStopped(cmd.Context())
		defer stop()
		if *dir == "" {
			if *dir, err = os.MkdirTemp("", "lanternway-devnet-"); err != nil {
				return err
			}
			defer os.RemoveAll(*dir)
		}
		if underGoRun() {
			ctx = untilOrphaned(ctx)
		}
		if err := runDevnet(ctx, *dir, *nodes); ctx.Err() == nil {
			return err
		}
		return nil
	}
	return cmd
}

func runDevnet(ctx context.Context, dir string, nodes int) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	results.printf("Starting %s in %s\n", count(nodes, "node"), dir)
	began := time.Now()
	d, err := devnet.Start(ctx, program, dir, nodes)
	if err != nil {
		return err
	}
	defer d.Close()
	results.printf("All are up after %.1f s. %s lists them.\n\n", time.Since(began).Seconds(), devnet.ListName)

	// Scripts may be at the nodes already, so a sample that fails ends nothing.
	if nodes < record.Quorum {
		results.printf("Nothing can be saved here: that takes %d nodes.\n", record.Quorum)
	} else if err := tour(ctx, d.Nodes); err != nil && ctx.Err() == nil {
		complain(fmt.Errorf("the sample failed: %w", err))
	}
	results.println("Press Ctrl-C to stop.")
	<-ctx.Done()
	return nil
}

// tour saves a sample on the first node, finds it from the last, and says what to try next.
func tour(ctx context.Context, nodes []devnet.Node) error {
	first, last := nodes[0], nodes[len(nodes)-1]
	key, _ := lanternway.KeyOf(strings.NewReader("Hello, Lanternway!\n"))
	saved, err := api.NewClient(first.API).Provide(ctx, key, api.Offer{})
	if err != nil {
		return err
	}
	results.printf("Node 1 saved a sample, with %s:\n  %v\n", count(len(saved.Receipts), "signed receipt"), key)

	answer, err := api.NewClient(last.API).Find(ctx, key, api.Query{})
	if err != nil {
		return err
	}
	results.printf("Node %d found who has it:\n  %s\n", len(nodes), recordLine(answer.Records[0]))

	command, file := os.Args[0], "FILE"
	if underGoRun() {
		command, file = "go run ./cmd/lanternway", "README.md"
	}
	results.printf(`
Try these in another terminal:
  export %[1]s=%[2]s
  %[3]s provide %[4]s
  %[3]s find %[4]s --explain --api %[5]s
  %[3]s peer %[6]v
  %[3]s status
  curl %[5]s/v1/providers/%[7]v
or see the status page at %[2]s

`, apiVariable, first.API, command, file, last.API, last.Peer, key)
	return nil
}

// underGoRun tells by the program's path, which is then in the go command's own folders.
func underGoRun() bool { return strings.Contains(os.Args[0], "go-build") }

// untilOrphaned returns a context that also ends with the parent process, since
// "go run" dies of SIGTERM without passing it on.
func untilOrphaned(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	go func(parent int) {
		defer cancel()
		for ctx.Err() == nil && os.Getppid() == parent {
			time.Sleep(200 * time.Millisecond)
		}
	}(os.Getppid())
	return ctx
}
