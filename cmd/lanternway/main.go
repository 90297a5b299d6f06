// Command lanternway runs a node of a Lanternway network, and talks to one.
//
// Results go to standard output. Errors, hints, progress and logs go to
// standard error.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/version"
)

// The exit codes, which scripts depend on.
const (
	exitNotFound = 1
	exitBadInput = 2
	exitFailed   = 3 // timed out, not saved, or the results could not be written
	exitNoNode   = 4
)

func main() {
	root := &cobra.Command{
		Use: "lanternway",
		Long: `Lanternway finds who has a file and where they can be reached, without servers.
To try it, run "lanternway devnet".

Exit codes: 0 done, 1 not found, 2 bad usage or input, 3 timed out or not saved,
4 no node to talk to.`,
		SilenceErrors: true, SilenceUsage: true,
	}
	cobra.EnableCommandSorting = false
	root.AddCommand(devnetCommand(), networkCommand(), nodeCommand(), inviteCommand(), serviceCommand(),
		shareCommand(), getCommand(), rareCommand(),
		provideCommand(), withdrawCommand(), listCommand(), attachCommand(), confirmCommand(),
		findCommand(), peerCommand(), pointerCommand(), blockCommand(), unblockCommand(),
		joinCommand(), forgetCommand(), membersCommand(), statusCommand())
	root.SetFlagErrorFunc(usageError)
	addVersionFlag(root)

	failure := root.Execute()
	if err := cmp.Or(results.err(), failure); err != nil {
		if _, told := errors.AsType[toldError](err); !told {
			complain(err)
		}
		os.Exit(exitCode(err))
	}
}

// addVersionFlag does without cobra's templates. They call methods by name, so the linker would have to keep every
// exported method, and a node would take megabytes more.
func addVersionFlag(root *cobra.Command) {
	asked := root.Flags().BoolP("version", "v", false, "version for lanternway")
	root.RunE = func(cmd *cobra.Command, _ []string) error {
		if !*asked {
			return cmd.Help()
		}
		results.printf("lanternway %s (%s, %s/%s)\n", version.String(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
		return nil
	}
}

// exitCode blames the input for whatever did not come from a node.
func exitCode(err error) int {
	_, fromNode := errors.AsType[*api.Problem](err)
	_, undelivered := errors.AsType[undeliveredError](err)
	switch {
	case errors.Is(err, api.ErrNoNode):
		return exitNoNode
	case errors.Is(err, lanternway.ErrTimedOut), errors.Is(err, errOutput), undelivered:
		return exitFailed
	case errors.Is(err, lanternway.ErrNotFound):
		return exitNotFound
	case fromNode && !errors.Is(err, lanternway.ErrInvalid), errors.Is(err, context.DeadlineExceeded):
		return exitFailed
	}
	return exitBadInput
}

// A hintedError says what to do about itself.
type hintedError struct {
	error
	hint string
}

func (e hintedError) Unwrap() error { return e.error }

// A toldError has been shown to the user already, and only sets the exit code.
type toldError struct{ error }

func (e toldError) Unwrap() error { return e.error }

func complain(err error) {
	fmt.Fprintln(os.Stderr, "lanternway: error:", withoutSecrets(strings.TrimSpace(err.Error())))
	if hint := hintFor(err); hint != "" {
		fmt.Fprintln(os.Stderr, "lanternway: hint:", withoutSecrets(hint))
	}
}

func hintFor(err error) string {
	if e, ok := errors.AsType[hintedError](err); ok {
		return e.hint
	}
	if p, ok := errors.AsType[*api.Problem](err); ok {
		return p.Hint
	}
	if errors.Is(err, api.ErrNoNode) {
		return `start one with "lanternway node" or "lanternway devnet", or say where it is with --api or ` + apiVariable
	}
	return ""
}

func usageError(cmd *cobra.Command, err error) error {
	if err == nil {
		return nil
	}
	return hintedError{err, fmt.Sprintf("the usage is %q, and --help says more", cmd.UseLine())}
}

// takes checks a command's arguments, and shows its usage if they are wrong.
func takes(check cobra.PositionalArgs) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error { return usageError(cmd, check(cmd, args)) }
}

// untilStopped returns a context that ends at a signal to stop.
func untilStopped(parent context.Context) (context.Context, context.CancelFunc) {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		signals = append(signals, syscall.SIGHUP)
	}
	return signal.NotifyContext(parent, signals...)
}
