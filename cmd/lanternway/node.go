package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/gateway/egress"
	"github.com/lanternway/lanternway/internal/gateway/follow"
	"github.com/lanternway/lanternway/internal/gateway/ipfs"
	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/internal/gateway/refusal"
	"github.com/lanternway/lanternway/internal/gateway/tracker"
	"github.com/lanternway/lanternway/internal/host/service"
)

type nodeOptions struct {
	config       lanternway.Config
	network, api string
	tokenFile    string
	receiptsFile string
	bootstrap    []string
	gateway      gatewayOptions
	tracker      publicTracker
	// tentative undoes what has been made for a node that has yet to start.
	tentative []func()
	// prepared has the files that have been opened before the node, by path.
	prepared map[string]os.FileInfo
}

func nodeCommand() *cobra.Command {
	var o nodeOptions
	cmd := &cobra.Command{
		Use:   "node [LINK]",
		Short: "Run a node",
		Long: `Run a node until it is interrupted. It logs to standard error, and has a status
page at http://` + api.DefaultAddr + `.

The first start needs a LINK, which "lanternway invite" prints for any member,
or a network file. It mints an identity, which takes about a minute on a laptop.
The data folder remembers both, so from then on "lanternway node" is enough.

The config file takes the flags' names, as in: clock_offset = "90s". Flags win
over it. A node that is given --data reads one only if it is given --config too.`,
		Args: takes(linkInWords), ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 && cmd.Flags().Changed("network") {
				return usageError(cmd, errors.New("give a link or --network, and not both"))
			}
			ctx, stop := untilStopped(cmd.Context())
			defer stop()
			signal.Ignore(syscall.SIGPIPE) // A log whose reader has gone is no reason to stop.
			return service.Run(ctx, func(ctx context.Context, log io.Writer) error {
				if err := configure(cmd.Flags()); err != nil {
					return err
				}
				if len(args) > 0 {
					o.network = strings.Join(args, " ")
				}
				return o.run(ctx, slog.New(slog.NewTextHandler(&impatientLog{to: log}, nil)))
			})
		},
	}
	// Each flag is also a setting of the config file.
	flags := cmd.Flags()
	flags.String("config", defaultConfig(), "the config `FILE`")
	flags.StringVar(&o.config.Dir, "data", defaultData(), "the `DIR` for the node's identity and records")
	flags.StringVar(&o.network, "network", "", "the network `FILE`, or a link (default: the one that the data folder last joined)")
	flags.StringVar(&o.config.Listen, "listen", lanternway.DefaultListen, "the UDP `ADDR` for other peers; by TCP it is a tracker, for this machine only")
	flags.StringVar(&o.config.Interface, "interface", "",
		"the `NAME` of the only network interface to use, such as a VPN's; without it the node is silent (Linux)")
	flags.StringVar(&o.api, "api", api.DefaultAddr, "the `ADDR` for the HTTP API and the status page")
	flags.StringVar(&o.tokenFile, "token-file", "", "a `FILE` with the token that other machines must show, made if missing; needed for --api beyond loopback")
	flags.StringArrayVar(&o.bootstrap, "bootstrap", nil,
		"a `PEER` to join through, as KEY@host:port; may be repeated; a link is safer")
	flags.DurationVar(&o.config.ClockOffset, "clock-offset", 0, "added to the clock, for a machine where it is wrong and cannot be set")
	flags.StringVar(&o.receiptsFile, "receipts", "",
		"a `FILE` to which the receipts of every saved record are added, as JSON lines")
	homeFlags(cmd, &o.config)
	o.gateway.addFlags(cmd)
	o.tracker.addFlag(cmd)
	// These marks guide shell completion, and say which settings are paths.
	cobra.CheckErr(errors.Join(cmd.MarkFlagDirname("data"), cmd.MarkFlagFilename("receipts"),
		cmd.MarkFlagFilename("config", "toml"), cmd.MarkFlagFilename("network", "toml"), cmd.MarkFlagFilename("token-file")))
	return cmd
}

// linkInWords takes a link in several arguments too, since a mail or a phone may have put spaces into it.
func linkInWords(cmd *cobra.Command, args []string) error {
	if files.IsLink(strings.Join(args, " ")) {
		return nil
	}
	return cobra.MaximumNArgs(1)(cmd, args)
}

// errReplaced means that the token or the file of receipts is not the one that was opened before the mint.
var errReplaced = errors.New("the token file or the file for receipts has been replaced during the start")

func (o *nodeOptions) run(ctx context.Context, log *slog.Logger) error {
	again := *o
	err := o.runOnce(ctx, log)
	if errors.Is(err, errReplaced) {
		log.Info("the node starts again", "cause", err)
		return again.runOnce(ctx, log)
	}
	return err
}

func (o *nodeOptions) runOnce(ctx context.Context, log *slog.Logger) (err error) {
	o.prepared = map[string]os.FileInfo{}
	if o.config.Bootstrap, err = parseContacts(o.bootstrap); err != nil {
		return err
	}
	if o.network != "" {
		if o.config.Network, err = lanternway.LoadNetwork(o.network); err != nil {
			return hintedError{err, networkHint}
		}
	}
	defer func() {
		if err != nil {
			for _, undo := range slices.Backward(o.tentative) {
				undo()
			}
		}
	}()
	server, err := o.listen(log)
	if err != nil {
		return err
	}
	defer server.Close()
	if err := o.gateway.listen(o.config.Interface, log); err != nil {
		return err
	}
	defer o.gateway.close()
	if err := o.tracker.listen(o.config.Interface); err != nil {
		return err
	}
	defer o.tracker.close()
	o.config.WhileMinting = func(client *lanternway.LightClient) func() {
		log.Info("lookups are answered while the identity is minted", "url", server.URL())
		return server.Meanwhile(client)
	}
	if o.receiptsFile != "" {
		var receipts *receiptLog
		err := o.prepare(o.receiptsFile, func() (err error) {
			receipts, err = openReceiptLog(o.receiptsFile, log)
			return err
		})
		if err != nil {
			return err
		}
		defer receipts.close()
		o.config.OnSaved = receipts.add
	}

	node, err := o.start(ctx, log)
	if err != nil {
		if ctx.Err() != nil {
			return nil // The user did not want to wait for the mint.
		}
		return err
	}
	o.tentative = nil
	if o.isAnyReplaced() {
		return errors.Join(errReplaced, node.Close())
	}
	slim(ctx, node, o.tracker.address != "")
	leases, err := lease.Open(node, filepath.Join(o.config.Dir, files.LeasesName))
	if err != nil {
		return hintedError{errors.Join(err, node.Close()), leasesHint}
	}
	rule, err := egress.Open(node, leases, filepath.Join(o.config.Dir, egress.FileName), o.config.Interface)
	if err != nil {
		return hintedError{errors.Join(err, node.Close()), programsHint}
	}
	lists, err := follow.Open(node, o.config.Dir, log)
	if err != nil {
		return hintedError{errors.Join(err, node.Close()), followedHint}
	}
	go leases.EndSilent(ctx)
	o.tracker.serve(ctx, node, leases, log)
	torrents := tracker.New(node, leases, rule)
	router := ipfs.New(node, leases, rule)
	saveRefusals := refusal.Keep(filepath.Join(o.config.Dir, refusal.FileName), torrents.Refusals, router.Refusals)
	if err := router.RememberKuboIn(filepath.Join(o.config.Dir, ipfs.KuboFileName)); err != nil {
		log.Warn(`Kubo gets no introductions until you run "lanternway attach kubo" again`, "error", err)
	}
	defer answerCallers(ctx, node, torrents, router)()
	server.Open(doors(node, leases, rule, lists, torrents, router, server))
	// A node that keeps to loopback has no use for it, and a devnet needs such TCP ports for its APIs.
	if !node.Addr().Addr().IsLoopback() {
		if port, err := torrents.Listen(); err != nil {
			log.Warn("BitTorrent clients that are bound to an interface cannot reach the tracker", "error", err)
		} else {
			defer port.Close()
		}
	}
	o.gateway.serve(node)
	log.Info("started", "network", node.Network().Name, "peer", node.Key(), "listen", node.Addr(), "api", server.URL(), "data", o.config.Dir)

	<-ctx.Done()
	defer log.Info("stopped")
	saveRefusals() // The node must still have its folder.
	lists.Close()
	rule.Close() // A node that has stopped has no addresses, which would look like a change.
	return node.Close()
}

// answerCallers has the gateways' programs dial those who are introduced, until stop is called.
func answerCallers(
	ctx context.Context, node *lanternway.Node, torrents *tracker.Tracker, router *ipfs.Router,
) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	go torrents.Answer(ctx, node.Callers(ctx))
	go router.Answer(ctx, node.Callers(ctx))
	go router.TendRelays(ctx)
	go router.CatchUp(ctx)
	go router.TendDownloads(ctx)
	go router.TendAddresses(ctx)
	return stop
}

// doors returns the node's own API, and those that other programs speak.
func doors(
	node *lanternway.Node, leases *lease.Table, rule *egress.Rule, lists *follow.Follower,
	torrents *tracker.Tracker, router *ipfs.Router, server *api.Server,
) *http.ServeMux {
	mux := api.RoutesThrough(node, node, torrents.Refusals, router.Refusals, server.Refusals, rule)
	api.MountFollowed(mux, lists)
	mux.Handle(api.ProgramsPath, api.ProgramsOf(rule))
	mux.Handle(api.SharesPattern, api.SharesOf(node, leases, rule))
	mux.Handle(api.AttachPath, api.Attaches((&client{Client: server.Client()}).attachForPage))
	mux.Handle(api.ReleasePath, api.Releases(torrents.Release))
	mux.Handle(api.KuboPath, api.KuboOf(router))
	mux.Handle(tracker.Path, torrents)
	mux.Handle(tracker.ScrapePath, torrents)
	mux.Handle(ipfs.Path, router)
	return mux
}

// prepare calls open, which makes the file at path if it is missing. A start that is refused removes that again.
func (o *nodeOptions) prepare(path string, open func() error) error {
	undo, err := files.Tentatively(path, open)
	o.tentative = append(o.tentative, undo)
	if opened, missing := os.Stat(path); missing == nil && opened.Mode().IsRegular() {
		os.SameFile(opened, opened) // On Windows the first comparison finds out which file it is, by its path.
		o.prepared[path] = opened
	}
	return err
}

// isAnyReplaced reports whether the path of a prepared file no longer leads to it, as after a disk has been mounted.
func (o *nodeOptions) isAnyReplaced() bool {
	for path, opened := range o.prepared {
		if found, err := os.Stat(path); err != nil || !os.SameFile(found, opened) {
			return true
		}
	}
	return false
}

func (o *nodeOptions) listen(log *slog.Logger) (_ *api.Server, err error) {
	var token string
	if o.tokenFile != "" {
		err = o.prepare(o.tokenFile, func() (err error) {
			token, err = files.Token(o.tokenFile)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	server, err := api.Listen(o.api, token, log)
	switch {
	case errors.Is(err, api.ErrExposed):
		err = hintedError{err, "add --token-file FILE, and the node writes a token there"}
	case err != nil:
		err = hintedError{fmt.Errorf("cannot serve the API: %w", err), "is a node running already? If not, choose another address with --api"}
	}
	return server, err
}

const leasesHint = `see that the file belongs to the user who runs the node; if the disk is at fault, rename the file and start again, and then provide anew the keys that a client had announced as well`

const programsHint = `see that the file belongs to the user who runs the node; if it is damaged, see that your VPN is up if you use one, rename the file and start again; programs are then published at their next call`

const followedHint = `see that the file belongs to the user who runs the node; if it is damaged, rename it, start again, and run "lanternway block --follow" for each list`

const networkHint = `get a link from a member, who runs "lanternway invite"; or pass a network file with --network, or found a network with "lanternway network new NAME"`

func (o *nodeOptions) start(ctx context.Context, log *slog.Logger) (*lanternway.Node, error) {
	bar := newProgress(func(text string) { log.Info(text) })
	defer bar.clear()
	o.config.Logger = log
	stopPacing := paceStart()
	defer stopPacing()
	o.config.Minting = showMinting(bar)
	node, err := lanternway.Start(ctx, o.config)
	if errors.Is(err, lanternway.ErrNoNetwork) {
		err = hintedError{err, networkHint}
	}
	return node, err
}

// slim fits the runtime to a node that has minted. A node at home has little to
// do at once, and each further thread costs memory and spins when it wakes. A public tracker
// keeps its threads, since its load allocates nothing and so goes unnoticed.
func slim(ctx context.Context, node *lanternway.Node, keepsThreads bool) {
	t := threads{follow: os.Getenv("GOMAXPROCS") == "" && !keepsThreads}
	if t.follow {
		runtime.GOMAXPROCS(1)
	}
	go followLoad(ctx, node, &t)
	relaxTimers()
	go mapInHugePages() // It may have to read the whole program from the disk.
	debug.FreeOSMemory()
}

func parseContacts(texts []string) (contacts []lanternway.Contact, err error) {
	for _, text := range texts {
		contact, err := lanternway.ParseContact(text)
		if err != nil {
			return nil, hintedError{err, `"lanternway status" on a member shows what to pass to --bootstrap`}
		}
		contacts = append(contacts, contact)
	}
	return contacts, nil
}
