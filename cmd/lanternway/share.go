package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/folder"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/internal/host/portmap"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/share"
)

const shareHelp = `Publish every file in a folder under its SHA-256, and keep that in step while
files are added, renamed, edited and deleted. Hidden files and links are left out.

With --listen this command also serves the files, at URLs that have only the hash.
With --base-url another web server does, and the URLs show the files' names.
Others then fetch a file with "lanternway get HASH". Treat the folder as public:
the members who hold a file's record can read its URL.

An unchanged file is read only once. If the folder's disk is unplugged, its files
are withdrawn until it is back.`

// shareOptions are the flags of the share command.
type shareOptions struct {
	listen, baseURL, catalog, data string
	once, mapPort                  bool
	ttl                            time.Duration
	// given is the folder's absolute path, with any links that the user has named.
	given string
	// earlier is the share from before the node's --interface changed, if it has.
	earlier *share.Share
}

func shareCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "share DIR", Short: "Publish a folder's files, serve them, and keep both in step",
		Long: shareHelp, Args: takes(cobra.ExactArgs(1)),
	}
	c, flags, o := newClient(cmd), cmd.Flags(), new(shareOptions)
	flags.StringVar(&o.listen, "listen", "", "serve the files at this `ADDR`, such as :8080")
	flags.StringVar(&o.baseURL, "base-url", "", "the `URL` at which another server has the folder")
	flags.StringVar(&o.catalog, "catalog", "", "also publish a list of the names and hashes, behind the pointer `LABEL`")
	flags.BoolVar(&o.once, "once", false, "exit when all is in step and saved; the node goes on renewing the records")
	flags.BoolVar(&o.mapPort, "map-port", true, "with --listen, ask the router to forward the port")
	flags.DurationVar(&o.ttl, "ttl", 0, "how long a record outlives the node, or with --listen this command (default 24h)")
	flags.StringVar(&o.data, "data", "", "the `DIR` that remembers the files' hashes (default: beside the node's)")
	cobra.CheckErr(cmd.MarkFlagDirname("data"))
	c.findableFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := o.check(); err != nil {
			return usageError(cmd, err)
		}
		ctx, stop := untilStopped(cmd.Context())
		defer stop()
		o.given, _ = filepath.Abs(args[0]) // Without a working directory, the folder is not found either.
		for {
			switch err := o.run(ctx, c, args[0]); {
			case errors.Is(err, share.ErrNewInterface):
				fmt.Fprintln(os.Stderr, "lanternway: the node's --interface has changed, so the port is opened anew")
			case errors.Is(err, errRelinked):
				note("%s now leads to %s, which is shared in its place", args[0], realPath(o.given))
				o.earlier = nil
			default:
				return err
			}
		}
	}
	return cmd
}

func (o *shareOptions) check() error {
	switch {
	case o.listen != "" && o.baseURL != "":
		return errors.New("give --listen or --base-url, and not both")
	case o.listen != "" && o.once:
		return errors.New("--listen serves the files only while it runs, so it does not go with --once")
	case o.catalog != "" && o.listen+o.baseURL == "":
		return errors.New("a catalogue must be served, so --catalog needs --listen or --base-url")
	case o.catalog != "":
		return lanternway.CheckLabel(o.catalog)
	}
	return nil
}

func (o *shareOptions) run(ctx context.Context, c *client, dir string) (err error) {
	run := &sharing{client: c, options: o, bar: newListProgress()}
	cfg := share.Config{Node: c.Client, Place: share.Nowhere{}, TTL: o.ttl, Warn: run.warn}
	if o.baseURL != "" {
		cfg.Place, err = share.ParseBase(o.baseURL)
		if err != nil {
			return fmt.Errorf("--base-url: %w", err)
		}
	}
	status, err := c.Status(ctx)
	if ctx.Err() != nil {
		return o.interrupted()
	} else if err != nil {
		return err
	}
	path := realPath(o.given)
	cfg.ID = share.IDOf(path)
	own, lock, err := o.ownDir(dir, fmt.Sprintf("%.16v-%s", status.Peer, cfg.ID))
	if err != nil {
		return err
	}
	defer lock.Close()
	cfg.Alias, err = share.NoteAlias(own, o.given, o.baseURL)
	if err != nil {
		run.warn(fmt.Errorf("if %s is a link and comes to lead elsewhere, withdraw %s by hand: %w", dir, path, err))
	}
	var server *share.Server
	if o.listen != "" {
		server, err = share.Listen(o.listen, network.Rules{Private: status.Private}, status.Interface)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		defer server.Close()
		cfg.Place = server
	}
	cfg.Folder, err = folder.Open(folder.Config{
		Path: path, Index: filepath.Join(own, "index"), Watch: !o.once, Warn: run.warn,
	})
	if err != nil {
		return err
	}
	defer func() {
		if err := cfg.Folder.Close(); err != nil {
			run.warn(fmt.Errorf("the next start will have to read some files again: %w", err))
		}
	}()
	cfg.Catalog, err = share.OpenCatalog(ctx, cfg, o.catalog, own)
	if err != nil {
		return err
	}
	if server != nil {
		server.Serve(func(sum folder.Sum) (*os.File, error) {
			if file, err := cfg.Catalog.Open(sum); !errors.Is(err, fs.ErrNotExist) {
				return file, err
			}
			return cfg.Folder.OpenSum(sum)
		})
		if o.mapPort && mayBeBehindRouter(status) {
			server.MapPort(func(m portmap.Mapping) { run.say(func() { noteMapping(m) }) })
		}
	}
	o.explain(server, status.Peer)
	if _, err := os.Stat(path); err != nil {
		run.warn(fmt.Errorf("%s is missing, so its files are withdrawn; if its disk is unplugged, they come back with it", dir))
	}
	run.Share = share.New(cfg)
	run.Succeed(o.earlier)
	o.earlier = run.Share
	return run.run(ctx)
}

// interrupted returns the outcome of a signal, which is a failure only for a command that would have ended by itself.
func (o *shareOptions) interrupted() error {
	if !o.once {
		return nil
	}
	return hintedError{notSaved("interrupted"), "run this again; no file that has been hashed is read twice"}
}

// mayBeBehindRouter is false for a node that keeps to a tunnel or to this machine.
func mayBeBehindRouter(s api.Status) bool {
	listen, err := lanternway.ParseAddress(s.Listen)
	ip, _ := lease.SplitIP(listen)
	return err == nil && !ip.IsLoopback() && s.Interface == ""
}

// ownDir returns the share's own directory, and a lock on it. A folder that is missing must have been shared before.
func (o *shareOptions) ownDir(dir, name string) (own string, lock *flock.Flock, err error) {
	base := o.data
	if base == "" {
		base = defaultData()
		if base == "" {
			return "", nil, errors.New("this user has no home folder, so give --data")
		}
		base += "-shares"
	}
	own = filepath.Join(base, name)
	switch info, err := os.Stat(dir); {
	case err != nil && !exists(own):
		return "", nil, err
	case err == nil && !info.IsDir():
		return "", nil, hintedError{fmt.Errorf("%s is not a folder", dir), `"lanternway provide" takes single files`}
	}
	if err := os.MkdirAll(own, 0o700); err != nil {
		return "", nil, hintedError{err, "name another folder with --data"}
	}
	lock = flock.New(filepath.Join(own, share.LockName))
	if locked, err := lock.TryLock(); err != nil {
		return "", nil, err
	} else if !locked {
		return "", nil, fmt.Errorf("another command is sharing %s already", dir)
	}
	return own, lock, nil
}

// explain says what others will see.
func (o *shareOptions) explain(server *share.Server, peer lanternway.PeerKey) {
	switch {
	case server != nil:
		note("serving the files at %v", server.Addr())
	case o.baseURL != "":
		note("the URLs show the files' names to other members; with --listen they have only the hash")
	default:
		note("others can see that you have these files, but not fetch them; serve them with --listen or --base-url")
	}
	if o.catalog != "" {
		note("the catalogue shows all names, and is at %v/%s", peer, o.catalog)
	}
}

func noteMapping(m portmap.Mapping) {
	switch {
	case m.Err == nil:
		note("the router forwards %v", m.External)
	case !errors.Is(m.Err, portmap.ErrNoRouter):
		fmt.Fprintln(os.Stderr, "lanternway: warning: others cannot fetch from you unless you have forwarded the TCP port by hand:", m.Err)
	}
}

func note(format string, args ...any) {
	fmt.Fprintf(os.Stderr, "lanternway: note: "+format+"\n", args...)
}
