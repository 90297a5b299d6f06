package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/api"
)

// atOnce is how many publishes run at a time. A publish mostly waits for other
// peers, but many more would fill a home line.
const atOnce = 16

func provideCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "provide WHAT...",
		Short: "Say that this node has some content",
		Long:  "Say that this node has some content, and wait until that is saved.\n\n" + whatHelp + listHelp,
		Args:  takes(cobra.MinimumNArgs(1)),
	}
	c := newClient(cmd)
	ttl := cmd.Flags().Duration("ttl", lanternway.DefaultLifetime, "how long the record outlives this node")
	once := cmd.Flags().Bool("once", false, "let the record expire; otherwise the node renews it until it is withdrawn")
	addresses := cmd.Flags().StringArray("address", nil, "a `MULTIADDR` where the content is served, such as /ip4/0.0.0.0/tcp/6881; may be repeated")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		offer := api.Offer{Addresses: *addresses, Renew: new(!*once)}
		if cmd.Flags().Changed("ttl") { // Else the node decides, since its network may allow less.
			offer.TTLSeconds = new(ttl.Seconds())
		}
		return c.publishAll(cmd.Context(), args, "saved", func(ctx context.Context, key lanternway.Key) (api.Saved, error) {
			return c.Provide(ctx, key, offer)
		})
	}
	return cmd
}

func withdrawCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "withdraw WHAT...",
		Short: "Say that it no longer does",
		Long:  "End this node's record for some content, and wait until that is saved.\n\n" + whatHelp + listHelp,
		Args:  takes(cobra.MinimumNArgs(1)),
	}
	c := newClient(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return c.publishAll(cmd.Context(), args, "withdrawn", c.Withdraw)
	}
	return cmd
}

const listHelp = "\nA - reads a list from standard input, one a line."

type publisher func(context.Context, lanternway.Key) (api.Saved, error)

// An outcome is what became of one thing that the user named.
type outcome struct {
	what  string
	saved api.Saved
	err   error
	// hopeless marks an error that the rest would meet too.
	hopeless bool
}

// publishAll goes on past whatever fails alone, and returns the gravest failure.
func (c *client) publishAll(ctx context.Context, args []string, done string, publish publisher) error {
	list, err := expand(args)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	bar := newProgress(func(text string) { fmt.Fprintln(os.Stderr, text) })
	bar.shown = time.Now()
	var gravest error
	var ended, saved int
	for o := range publishEach(ctx, list, publish) {
		if ctx.Err() != nil {
			continue
		}
		bar.clear()
		if err := c.printOutcome(o, done); err == nil {
			saved++
		} else if gravest == nil || exitCode(err) > exitCode(gravest) {
			gravest = toldError{err}
		}
		if ended++; o.hopeless {
			cancel()
		} else if ended < len(list) {
			bar.show(float64(ended)/float64(len(list)), fmt.Sprintf("%d of %d %s so far", saved, len(list), done))
		}
	}
	if len(list) != 1 {
		fmt.Fprintf(os.Stderr, "%d of %d %s\n", saved, len(list), done)
	}
	return gravest
}

func (c *client) printOutcome(o outcome, done string) error {
	err := c.print(o.saved, o.err, func() {
		key := o.saved.Key.String()
		line := fmt.Sprintf("%s %s with %s", done, key, count(len(o.saved.Receipts), "receipt"))
		if o.what != key {
			line += ": " + o.what
		}
		fmt.Println(line)
	})
	if _, fromNode := errors.AsType[*api.Problem](err); fromNode && !o.hopeless {
		complain(fmt.Errorf("%s: %w", o.what, err))
	} else if err != nil {
		complain(err)
	}
	return err
}

// publishEach hashes and publishes several at a time, until ctx ends.
func publishEach(ctx context.Context, list []string, publish publisher) <-chan outcome {
	outcomes := make(chan outcome)
	go func() {
		defer close(outcomes)
		var running sync.WaitGroup
		defer running.Wait()
		slots := make(chan struct{}, atOnce)
		for _, what := range list {
			if slots <- struct{}{}; ctx.Err() != nil {
				return
			}
			running.Go(func() {
				outcomes <- publishOne(ctx, what, publish)
				<-slots
			})
		}
	}()
	return outcomes
}

func publishOne(ctx context.Context, what string, publish publisher) outcome {
	key, err := keyOf(what)
	if err != nil {
		return outcome{what: what, err: err}
	}
	saved, err := publish(ctx, key)
	return outcome{what, saved, err, errors.Is(err, api.ErrNoNode) || errors.Is(err, lanternway.ErrInvalid)}
}

// expand replaces a - among args with the lines of standard input.
func expand(args []string) (list []string, err error) {
	lines := bufio.NewScanner(os.Stdin)
	for _, arg := range args {
		if arg != "-" {
			list = append(list, arg)
			continue
		}
		for lines.Scan() {
			if line := strings.TrimSpace(lines.Text()); line != "" {
				list = append(list, line)
			}
		}
	}
	if err := lines.Err(); err != nil {
		return nil, fmt.Errorf("reading the list: %w", err)
	}
	return list, nil
}
