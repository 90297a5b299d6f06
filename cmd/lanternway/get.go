package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/fetch"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/host/proxy"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/usertext"
)

const getHelp = `Fetch a file from those who serve it, and check its hash. The file gets its name
only then, and takes the place of no other. An interrupted download resumes.

WHAT is a SHA-256 or a raw CID. The file is named by its hash unless -o says
otherwise. -o may be a folder, or - for standard output.

WHAT may also be PEERKEY/LABEL, for the catalogue of a shared folder. That goes to
standard output or to the file that -o names. If -o is a folder, or ends in /,
all files in the catalogue are fetched into it.

A - reads such a list from standard input, in the form of sha256sum, and fetches
its files into the folder that -o names. Those that are there already are kept.

The exit code is 1 if nobody has the file, and 3 if nobody has delivered it.`

const (
	// A download tries at most maxPages of providers.
	maxPages = 5
	// failuresShown is how many providers' failures an error lists.
	failuresShown = 5
	// A founder learns its address from the first node that joins it, and only then publishes its files. That takes
	// about a second, so such a node looks again after finding nothing, until it has run for firstJoinWait.
	firstJoinWait = 10 * time.Second
)

// A getter fetches files for one command.
type getter struct {
	*client
	// fetcher is made after the first lookup, by which a light client learns its public addresses. making guards it.
	fetcher *fetch.Client
	making  sync.Mutex
	// viaGateways says that a lookup has gone through gateways, and so through any proxy. Downloads then do too.
	viaGateways atomic.Bool
	query       api.Query
	maxSize     int64
	// isLast says that nothing is looked up after the present download.
	isLast bool
	// self is the node's key, or zero without a node or if that has none yet.
	self lanternway.PeerKey
	// minting says that the node had yet to mint its identity when it was last asked.
	minting atomic.Bool

	// mu is held while anything is printed.
	mu  sync.Mutex
	bar *progress
}

func getCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "get WHAT", Short: "Fetch a file by its hash, and check it", Long: getHelp,
		Args: takes(cobra.ExactArgs(1)), ValidArgsFunction: cobra.NoFileCompletions,
	}
	g := &getter{client: newReader(cmd), bar: newListProgress()}
	out := cmd.Flags().StringP("output", "o", "", "the `PATH` of the file, or of the folder for it")
	mebibytes := cmd.Flags().Uint32("max-size", 0, "refuse a file of over `MIB` mebibytes "+
		"(default: what fits on the disk, or 256 from a server that does not say how long the file is)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, stop := untilStopped(cmd.Context())
		defer stop()
		defer g.bar.clear()
		job, err := g.jobFor(args[0], *out)
		if err != nil {
			return err
		}
		g.maxSize = int64(*mebibytes) << 20
		err = g.prepare(ctx, checksWhoIsOnline(cmd))
		if err == nil {
			err = job(ctx)
		} else {
			err = g.print(nil, err, nil)
		}
		if ctx.Err() == nil || err == nil {
			return err
		}
		return hintedError{undeliveredError{errors.New("interrupted")}, "run this again to resume"}
	}
	return cmd
}

// jobFor reads the arguments, and returns what to do.
func (g *getter) jobFor(what, out string) (func(context.Context) error, error) {
	if what == "-" {
		return func(ctx context.Context) error { return g.mirror(ctx, until(ctx, stdin), out) }, nil
	}
	if name, ok := catalogIn(what); ok {
		return func(ctx context.Context) error { return g.getCatalog(ctx, name, out) }, nil
	}
	g.isLast = true
	sum, err := fetchableIn(what)
	if out == "" || isFolder(out) {
		out = filepath.Join(out, fmt.Sprintf("%x", sum))
	}
	return func(ctx context.Context) error {
		if out == "-" {
			return g.stream(ctx, sum, copyToResults)
		}
		return g.getFile(ctx, fetch.Target{Sum: sum}, out)
	}, err
}

// until returns a reader of r that fails once ctx has ended, even while r has nothing to give.
func until(ctx context.Context, r io.Reader) io.Reader {
	out, in := io.Pipe()
	go func() {
		_, err := io.Copy(in, r)
		in.CloseWithError(err)
	}()
	context.AfterFunc(ctx, func() { in.CloseWithError(ctx.Err()) })
	return out
}

func isFolder(path string) bool {
	info, err := os.Stat(path)
	return (err == nil && info.IsDir()) || (path != "" && os.IsPathSeparator(path[len(path)-1]))
}

var cidLike = regexp.MustCompile(`[[:alnum:]]{46,200}`)

// fetchableIn returns the hash that the user means, or says which program can fetch the thing.
func fetchableIn(what string) (fetch.Sum, error) {
	content, err := lanternway.ParseContent(what)
	if err != nil && isPath(what) {
		if it := itemsAt(what)[0]; it.err == nil && it.key != (lanternway.Key{}) {
			content, err = lanternway.Content{Keys: it.keys()}, nil // It is a torrent's file.
		}
	}
	if err != nil {
		return fetch.Sum{}, hintedError{err, "give a SHA-256, a raw CID, PEERKEY/LABEL, or - for a list"}
	}
	for _, word := range cidLike.FindAllString(usertext.Clean(what), -1) {
		c, err := cid.Decode(word)
		if err == nil && c.Type() != cid.Raw {
			return fetch.Sum{}, errChunked(c)
		}
	}
	return sumOf(content.Keys[0])
}

func errChunked(c fmt.Stringer) error {
	return hintedError{fmt.Errorf("%v is not the SHA-256 of a file's bytes, so it takes IPFS to fetch", c),
		fmt.Sprintf(`run "lanternway attach kubo" once, and then "ipfs get %v"`, c)}
}

func sumOf(key lanternway.Key) (fetch.Sum, error) {
	const infoHashDigits = 40
	switch sum, ok := key.SHA256(); {
	case ok:
		return sum, nil
	case len(key.String()) == infoHashDigits:
		return sum, hintedError{fmt.Errorf("%v is a torrent's info hash, so it takes a BitTorrent client to fetch", key),
			`add it to qBittorrent, Transmission or aria2 with this node as its tracker, as "lanternway attach" does`}
	}
	return fetch.Sum{}, errChunked(key)
}

// prepare learns who answers the lookups.
func (g *getter) prepare(ctx context.Context, online bool) (err error) {
	if online {
		g.query.Online, g.query.Enough = true, lanternway.EnoughToFetch
	}
	g.self, err = g.askWhoAnswers(ctx)
	return err
}

// askWhoAnswers returns the node's key, or zero for a light client.
func (g *getter) askWhoAnswers(ctx context.Context) (lanternway.PeerKey, error) {
	here, err := g.Whereabouts(ctx)
	g.minting.Store(err == nil && g.light == nil && here.Peer == lanternway.PeerKey{})
	return here.Peer, err
}

// lookUp makes a lookup, and makes it again if it has failed for a node's being new. While a node mints, a light client
// answers for it. That finds nothing where the node is to be the first to join a founder.
func (g *getter) lookUp(ctx context.Context, try func() error) error {
	for {
		wasMinting := g.minting.Load()
		err := try()
		isBlank := errors.Is(err, lanternway.ErrTimedOut) && len(api.Unconfirmed(err)) == 0
		switch {
		case isBlank && wasMinting:
			g.WhileStarting()
			_, _ = g.askWhoAnswers(ctx) // The next lookup tells of a failure.
		case (isBlank || errors.Is(err, lanternway.ErrNotFound)) && g.mayBeFirstToJoin(ctx):
		default:
			return err
		}
		time.Sleep(tick)
	}
}

func (g *getter) mayBeFirstToJoin(ctx context.Context) bool {
	if peer, _ := g.askWhoAnswers(ctx); peer == (lanternway.PeerKey{}) {
		return false // A light client has no status.
	}
	status, err := g.Status(ctx)
	return err == nil && status.Contacts <= 1 && status.UptimeSeconds < firstJoinWait.Seconds()
}

// fetchClient learns where strangers may send this machine, and returns a client that keeps to that.
func (g *getter) fetchClient(ctx context.Context) (*fetch.Client, error) {
	g.making.Lock()
	defer g.making.Unlock()
	if g.fetcher != nil {
		return g.fetcher, nil
	}
	here, err := g.Whereabouts(ctx)
	if err != nil {
		return nil, err
	}
	policy := fetch.Policy{Rules: network.Rules{Private: here.Private}, Interface: here.Interface, Public: here.Public}
	if len(g.via) > 0 || g.viaGateways.Load() {
		policy.Proxy = proxy.FromEnvironment()
	}
	g.fetcher = fetch.NewClient(policy)
	g.fetcher.MaxSize = g.maxSize
	return g.fetcher, nil
}

// A gotten is a line of --json.
type gotten struct {
	Key  lanternway.Key `json:"key"`
	Path string         `json:"path"`
	// Fetched is false for a file that was there already.
	Fetched bool   `json:"fetched"`
	URL     string `json:"url,omitempty"`
}

// getFile fetches one file to a path of the user's.
func (g *getter) getFile(ctx context.Context, t fetch.Target, path string) (err error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		return err
	}
	t.Dir, err = os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer t.Dir.Close()
	t.Name, t.Progress = filepath.Base(path), g.showBytes()
	got, err := g.ensure(ctx, t, path)
	return g.report(got, err)
}

// ensure fetches a target unless it is there.
func (g *getter) ensure(ctx context.Context, t fetch.Target, path string) (gotten, error) {
	got := gotten{Key: lanternway.KeyFromSHA256(t.Sum), Path: path}
	has, err := t.Has()
	if !has && (err == nil || t.Replace) {
		got.URL, err = g.download(ctx, t)
		got.Fetched = true
	}
	if errors.Is(err, fetch.ErrDiffers) {
		err = hintedError{fmt.Errorf("%s: %w", printable(path), err), "it has been left as it is; move it away first"}
	}
	return got, err
}

func (g *getter) report(got gotten, err error) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.bar.clear()
	return g.print(got, err, func() {
		did := "has"
		if got.Fetched {
			did = "got"
		}
		results.printf("%s %v: %s\n", did, got.Key, printable(got.Path))
	})
}

// stream fetches a file to a temporary one, and has use read that.
func (g *getter) stream(ctx context.Context, sum fetch.Sum, use func(io.Reader) error) error {
	dir, err := os.MkdirTemp("", "lanternway-get")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	t := fetch.Target{Sum: sum, Name: "file", Progress: g.showBytes()}
	t.Dir, err = os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer t.Dir.Close()
	_, err = g.download(ctx, t)
	g.bar.clear()
	if err != nil {
		return err
	}
	f, err := t.Dir.Open(t.Name)
	if err != nil {
		return err
	}
	defer f.Close()
	_ = os.RemoveAll(dir) // A reader that leaves early, as head does, ends this process at once.
	return use(f)
}

func copyToResults(r io.Reader) error {
	_, err := io.Copy(&results, r)
	return err
}

func (g *getter) showBytes() func(done, all int64) {
	var began time.Time
	var before int64
	return func(done, all int64) {
		if began.IsZero() || done < before {
			began, before = time.Now(), done
		}
		text, share := size(uint64(done))+" so far", 0.0
		if all > 0 {
			text, share = size(uint64(done))+" of "+size(uint64(all)), float64(done)/float64(all)
		}
		if rate := float64(done-before) / time.Since(began).Seconds(); rate > 0 {
			text += ", " + size(uint64(rate)) + "/s" + timeLeft(float64(all-done)/rate)
		}
		g.bar.show(min(share, 1), text)
	}
}

// An undeliveredError is the failure of a download that may succeed later.
type undeliveredError struct{ error }

func (e undeliveredError) Unwrap() error { return e.error }

// download tries one page of providers after another, and returns the URL that has delivered.
func (g *getter) download(ctx context.Context, t fetch.Target) (url string, err error) {
	key, q := lanternway.KeyFromSHA256(t.Sum), g.query
	var failures []fetch.Failure
	providers := 0
	for range maxPages {
		var answer api.Answer
		lookupErr := g.lookUp(ctx, func() (err error) {
			answer, err = g.Find(ctx, key, q)
			return err
		})
		g.noteFallback(answer.Report)
		g.viaGateways.CompareAndSwap(false, answer.ViaGateways)
		// The hash checks whatever a provider sends, so one that is not confirmed is worth a try.
		records := slices.Concat(answer.Records, api.Unconfirmed(lookupErr))
		providers += len(records)
		if providers == 0 && errors.Is(lookupErr, lanternway.ErrNotFound) {
			return "", hintedError{lookupErr, fmt.Sprintf("nobody has a live record for %v", key)}
		} else if providers == 0 && lookupErr != nil {
			return "", lookupErr
		}
		t.Sources = fetch.SourcesOf(records, func(r api.Record) ([]string, bool) { return r.URLs, r.Owner == g.self })
		fetcher, err := g.fetchClient(ctx)
		if err != nil {
			return "", err
		}
		if g.isLast && g.light != nil && answer.Next == "" {
			_ = g.light.Close() // Other commands wait for its folder. The marks are on disk already.
		}
		result, err := fetcher.Fetch(ctx, t)
		failures = append(failures, result.Failures...)
		if errors.Is(err, fetch.ErrLocal) {
			return "", undeliveredError{err}
		} else if !errors.Is(err, fetch.ErrNoneDelivered) {
			return result.URL, err
		}
		q.Cursor = answer.Next
		if q.Cursor == "" {
			break
		}
	}
	return "", noneDelivered(key, providers, failures)
}

func noneDelivered(key lanternway.Key, providers int, failures []fetch.Failure) error {
	if len(failures) == 0 {
		err := fmt.Errorf("%v has %s, and none that serves it at a URL", key, count(providers, "provider"))
		return hintedError{undeliveredError{err}, `"lanternway find" shows who has it; its owner can run "lanternway share --listen"`}
	}
	var text strings.Builder
	for _, f := range failures[:min(len(failures), failuresShown)] {
		fmt.Fprintf(&text, "\n  %s: %.200s", printable(f.URL), printable(f.Err.Error()))
	}
	if more := len(failures) - failuresShown; more > 0 {
		fmt.Fprintf(&text, "\n  and %d more", more)
	}
	hint := "try again later; what has come so far is kept if it may be right"
	met := func(why error) bool {
		return slices.ContainsFunc(failures, func(f fetch.Failure) bool { return errors.Is(f.Err, why) })
	}
	switch {
	case met(fetch.ErrEndless):
		hint = "if you trust that provider, say with --max-size how large the file may be"
	case met(fetch.ErrTooLarge):
		hint = "if that size is right, make room on the disk, of which 16 MiB are left free, or raise any --max-size"
	}
	return hintedError{undeliveredError{fmt.Errorf("%v: %w:%s", key, fetch.ErrNoneDelivered, &text)}, hint}
}
