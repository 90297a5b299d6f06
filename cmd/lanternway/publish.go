package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

const (
	// atOnce is how many publishes run at a time. A publish mostly waits for other
	// peers, but many more would fill a home line.
	atOnce = 16
	// shortList is the longest that is published key by key, with receipts.
	shortList = 100
	// readAhead is the most of a list that is read before any of it is handed over.
	readAhead = 100_000
)

func provideCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "provide WHAT...",
		Short: "Say that this node has some content",
		Long:  provideHelp + whatHelp + listHelp,
		Args:  takes(cobra.MinimumNArgs(1)),
	}
	c := newClient(cmd)
	c.findableFlag(cmd)
	terms := termFlags(cmd)
	addresses := cmd.Flags().StringArray("address", nil, "an `ADDRESS` where the content is served: a multiaddr such as /ip4/0.0.0.0/tcp/6881, or an https:// URL; may be repeated")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		offer := api.Offer{Addresses: *addresses}
		offer.TTLSeconds, offer.Renew = terms()
		return c.publishAll(cmd.Context(), args, api.Batch{Offer: offer})
	}
	return cmd
}

// termFlags gives cmd the flags that say how long a record lasts, and returns what reads them.
func termFlags(cmd *cobra.Command) func() (ttlSeconds *float64, renew *bool) {
	ttl := cmd.Flags().Duration("ttl", lanternway.DefaultLifetime, "how long the record outlives this node")
	once := cmd.Flags().Bool("once", false, "let the record expire; otherwise the node renews it until it is withdrawn")
	return func() (ttlSeconds *float64, renew *bool) {
		if cmd.Flags().Changed("ttl") { // Else the node decides, since its network may allow less.
			ttlSeconds = new(ttl.Seconds())
		}
		return ttlSeconds, new(!*once)
	}
}

func (c *client) findableFlag(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&c.findable, "findable", false,
		"succeed once others see the change, even if the community is too small to save it")
}

func withdrawCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "withdraw WHAT...",
		Short: "Say that it no longer does",
		Long:  withdrawHelp + whatHelp + listHelp,
		Args:  takes(cobra.MinimumNArgs(1)),
	}
	c := newClient(cmd)
	c.findableFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return c.publishAll(cmd.Context(), args, api.Batch{Withdraw: true})
	}
	return cmd
}

const provideHelp = `Say that this node has some content, and wait until that is saved.

A node serves no files, so --address says where another program does. For a
BitTorrent client on port 6881 that is /ip4/0.0.0.0/tcp/6881, in which the node
fills in your public address. Without --address, a key keeps the addresses that
you have given it before. The names of files stay on this machine, for
"lanternway list" and the status page.

`

const withdrawHelp = `End this node's record for some content, and wait until that is saved. A path also
stands for all that was provided from it before, even if it has been edited or deleted.

`

const listHelp = `
A folder stands for the files in it and below it, apart from hidden ones and
links. A - reads a list from standard input, one a line. That may also be what
"lanternway list", sha256sum or "ipfs pin ls" prints, a spreadsheet's CSV, or JSON.

A list of more than 100 is handed to the node, which goes on with it even if this
command is interrupted or the node restarts. Run it again to see how far it is,
and to hand over the files that had not been hashed yet.`

// A job is the publishing of a list. It goes on past whatever fails alone.
type job struct {
	*client
	// order is what to do with every key, and done is the word for having done it.
	order api.Batch
	done  string
	bar   *progress

	origins origins
	// addressless says that some key is provided without an address.
	addressless atomic.Bool

	// unsaved counts those that readers get all the same.
	total, saved, unsaved int
	gravest               error
	// shortage is the node's word that the network is too small to save a record. It is the same for all, and is told once.
	shortage error
}

// An outcome is what became of one thing that the user named.
type outcome struct {
	item
	saved api.Saved
	// unnamed is why the node has not kept its name.
	unnamed error
	// hopeless marks an error that the rest would meet too.
	hopeless bool
}

// publishAll returns the gravest failure.
func (c *client) publishAll(ctx context.Context, args []string, order api.Batch) error {
	j := &job{client: c, order: order, done: "saved", bar: newListProgress()}
	run := j.provide
	if order.Withdraw {
		j.done, run = "withdrawn", j.withdraw
	}
	if err := run(ctx, args); err != nil {
		j.fail(err)
	}
	var rest string
	if j.shortage != nil {
		j.done = "saved" // Withdrawals are then in effect without being saved.
		if j.findable {
			rest = fmt.Sprintf(", and %d more in effect", j.unsaved)
		} else {
			j.fail(j.shortage)
		}
	}
	j.bar.clear()
	if j.total != 1 {
		fmt.Fprintf(os.Stderr, "%d of %d %s%s\n", j.saved, j.total, j.done, rest)
	}
	inEffect := j.gravest == nil || onlyShortOfHolders(j.gravest)
	if inEffect && j.addressless.Load() && !c.json {
		note("others can see that you have it, but not fetch it, since a node serves no files; " +
			`seed it as a torrent, say where it is served with --address, or use "lanternway share --listen"`)
	}
	return j.gravest
}

func (j *job) provide(ctx context.Context, args []string) error {
	b := &batch{job: j}
	for part := range oneForEachKey(expand(args), readAhead) {
		if err := b.begin(ctx, part); err != nil {
			return err
		}
	}
	return b.await(ctx)
}

// begin publishes a part of a short list, and hands that of a long one to the node.
func (b *batch) begin(ctx context.Context, part []item) error {
	b.total += len(part)
	if b.total > shortList {
		return b.handOver(ctx, part)
	}
	b.oneByOne(ctx, part)
	return nil
}

// withoutUnknownPrivate lets a private torrent be withdrawn if the node has published it, and otherwise leaves it out
// of a folder. One that the user has named is then refused, since a node with an old disk may have forgotten it.
func (c *client) withoutUnknownPrivate(ctx context.Context, list []item) (kept []item) {
	for _, it := range list {
		if it.private {
			progress, err := c.Progress(ctx, it.keys())
			it.private, it.err = len(progress.Publications) == 0, err
			if err == nil && it.private && it.inFolder {
				fmt.Fprintf(os.Stderr, "lanternway: note: %s is a private torrent that this node does not provide, so nobody is told of it\n",
					printable(it.what))
				continue
			}
		}
		kept = append(kept, it)
	}
	return kept
}

// withTorrents adds the torrents that the node provides, and that items may be the version 2 info hashes of.
func (c *client) withTorrents(ctx context.Context, list []item) []item {
	meant := map[lanternway.Key]item{}
	for _, it := range list {
		if key, ok := it.asInfoHash(); ok && !it.private {
			meant[key] = item{what: it.what, key: key}
		}
	}
	for keys := range slices.Chunk(slices.Collect(maps.Keys(meant)), api.MaxBatch) {
		progress, _ := c.Progress(ctx, keys) // The withdrawals will tell of a failure.
		for _, p := range progress.Publications {
			if it, ok := meant[p.Key]; ok && !p.Withdrawn {
				list = append(list, it)
			}
		}
	}
	return list
}

// onlyShortOfHolders reports whether err is about a record that readers get, in a network that is too small to save it.
func onlyShortOfHolders(err error) bool {
	problem, ok := errors.AsType[*api.Problem](err)
	return ok && problem.Findable
}

func (j *job) oneByOne(ctx context.Context, list []item) {
	// The first few show within a minute if the node is cut off. The rest are then left to the node, and not waited for.
	var stuck atomic.Pointer[error]
	publish := func(ctx context.Context, o *outcome) {
		if why := stuck.Load(); why != nil {
			o.err = j.leave(ctx, o.item, *why)
			return
		}
		j.publish(ctx, o)
		if o.err != nil && saysCutOff(o.err.Error()) {
			stuck.Store(new(o.err))
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	left := len(list)
	for o := range eachOf(ctx, slices.Values(list), publish) {
		if left--; ctx.Err() != nil {
			continue
		}
		if j.printOutcome(o); o.hopeless {
			cancel()
		} else if left > 0 {
			j.showProgress(j.saved, 0)
		}
	}
}

// leave hands an item to the node, unless it is for once only and so not to be tried again. It returns why it is not saved.
func (j *job) leave(ctx context.Context, it item, why error) error {
	if j.order.Renew != nil && !*j.order.Renew {
		return why
	}
	unnamed := j.name(ctx, it)
	_, err := j.entrustKeys(ctx, []lanternway.Key{it.key})
	return cmp.Or(err, unnamed, why)
}

func (j *job) publish(ctx context.Context, o *outcome) {
	if j.order.Withdraw {
		o.saved, o.err = j.Withdraw(ctx, o.key)
	} else {
		o.unnamed = j.name(ctx, o.item)
		orders, err := j.ordersFor(ctx, o.key)
		o.err = err
		if err == nil {
			o.saved, o.err = j.Provide(ctx, o.key, orders[0].Offer)
		}
	}
	o.hopeless = errors.Is(o.err, api.ErrNoNode) || errors.Is(o.err, lanternway.ErrInvalid)
}

// name tells the node what items are called, and where they are. A record is of use without a name, so a failure
// stops no publish.
func (j *job) name(ctx context.Context, items ...item) error {
	if j.order.Withdraw {
		return nil
	}
	names, paths := map[lanternway.Key]string{}, map[lanternway.Key]string{}
	for _, it := range items {
		if it.name != "" {
			names[it.key] = it.name
		}
		if it.isFile {
			paths[it.key] = j.origins.of(it.what)
		}
	}
	if err := j.SetNamesAndPaths(ctx, names, paths); err != nil {
		return fmt.Errorf("the node has not kept %s: %w", count(len(names), "name"), err)
	}
	return nil
}

func (j *job) printOutcome(o outcome) {
	if o.unnamed != nil && !o.hopeless {
		j.fail(o.unnamed)
	}
	err := j.report(o, o.saved, " with "+count(len(o.saved.Receipts), "receipt"), o.saved.Attacked)
	if onlyShortOfHolders(err) {
		j.shortage = err
		j.reportUnsaved(o)
		return
	}
	if _, fromNode := errors.AsType[*api.Problem](err); fromNode && !o.hopeless {
		err = fmt.Errorf("%s: %w", o.what, err)
	}
	if err != nil {
		j.fail(err)
	}
}

// reportUnsaved counts o as in effect, though it is not saved.
func (j *job) reportUnsaved(o outcome) {
	j.unsaved++
	switch {
	case j.json:
	case j.order.Withdraw:
		o.printLine("withdrawn", " but not saved yet")
	default:
		o.printLine("published", " but not saved yet")
	}
}

// report shows the node's reply about o, and counts it if it is saved.
func (j *job) report(o outcome, reply any, how string, attacked bool) error {
	if j.bar.clear(); attacked {
		warnOfAttack(o.key)
	}
	err := j.print(reply, o.err, func() { o.printLine(j.done, how) })
	if err == nil {
		j.saved++
	}
	return err
}

func (o outcome) printLine(did, how string) {
	if o.what != o.key.String() {
		how += ": " + withoutSecrets(printable(o.what))
	}
	results.printf("%s %v%s\n", did, o.key, how)
}

func (j *job) fail(err error) {
	j.bar.clear()
	if complain(err); j.gravest == nil || exitCode(err) > exitCode(j.gravest) {
		j.gravest = toldError{err}
	}
}

func (j *job) showProgress(saved int, secondsLeft float64) {
	text := fmt.Sprintf("%d of %d %s so far", saved, j.total, j.done)
	j.bar.show(float64(saved)/float64(j.total), text+timeLeft(secondsLeft))
}

// eachOf finds the keys of several at a time and has then go on with each, until ctx ends.
func eachOf(ctx context.Context, list iter.Seq[item], then func(context.Context, *outcome)) <-chan outcome {
	outcomes := make(chan outcome)
	go func() {
		defer close(outcomes)
		var running sync.WaitGroup
		defer running.Wait()
		slots := make(chan struct{}, atOnce)
		for it := range list {
			if slots <- struct{}{}; ctx.Err() != nil {
				return
			}
			running.Go(func() {
				o := outcome{item: it.hashed()}
				if o.err == nil {
					then(ctx, &o)
				}
				outcomes <- o
				<-slots
			})
		}
	}()
	return outcomes
}
