package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway/internal/gateway/ipfs"
)

func attachKuboCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "kubo",
		Aliases: []string{"Kubo", "ipfs"},
		Short:   "Make this node the router of the Kubo on this machine",
		Long: `Make this node the only router of the Kubo on this machine, in place of the public
IPFS network. Every member can then see what you add or pin. The node also has
Kubo dial those who cannot reach it, and gives it relays that members offer.

It runs "ipfs init" if need be, and "ipfs config". Start Kubo afterwards, or
restart it.`,
		Args: takes(cobra.NoArgs), ValidArgsFunction: cobra.NoFileCompletions,
	}
	c := newClient(cmd)
	program := cmd.Flags().String("ipfs", "ipfs", "Kubo's `COMMAND`")
	isRelay := cmd.Flags().Bool("relay", false, "offer this Kubo to the members as a relay; its port must be open")
	undo := cmd.Flags().Bool("undo", false, "give Kubo its own settings back instead")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if _, err := c.Status(cmd.Context()); err != nil {
			return err
		}
		if *undo {
			return c.detachKubo(cmd.Context(), kubo(*program))
		}
		return c.attachKubo(cmd.Context(), kubo(*program), *isRelay)
	}
	return cmd
}

func (c *client) attachKubo(ctx context.Context, k kubo, isRelay bool) error {
	config, err := k.config(ctx)
	if errors.Is(err, errNoRepo) {
		config, err = k.create(ctx)
	}
	if err != nil {
		return err
	}
	changes, err := readChanges(config)
	if err != nil {
		return err
	}
	described := config.describe()
	described.IsRelay, described.ListFolders = isRelay, config.hasOurStrategy(changes)
	var access map[string]any
	described.Secret, access = config.withAccess()
	reply, err := c.AttachKubo(ctx, described)
	if err != nil {
		return err
	}
	if changes.isUsers(config, ipfs.ReachabilitySetting) && !isRelay {
		delete(reply.Settings, ipfs.ReachabilitySetting)
	}
	maps.Copy(reply.Settings, config.routedBy(withoutPassword(c.URL)))
	maps.Copy(reply.Settings, config.sharing())
	maps.Copy(reply.Settings, access)
	if err := changes.record(config, reply.Settings); err != nil {
		return err
	}
	if err := k.configure(ctx, config, reply.Settings, isRelay); err != nil {
		return err
	}
	maps.DeleteFunc(reply.Settings, hasPassword)
	if gap := config.gapInStrategy(changes); gap != "" {
		defer fmt.Fprintf(os.Stderr, "lanternway: note: under your %s %s. To have every pin and each file in it "+
			"published at once, run \"ipfs config --json %[1]s null\" and then this again.\n", strategySetting, gap)
	}
	return c.print(reply, nil, func() {
		if described.Secret != "" {
			results.printf("Kubo's RPC API has a password, so the node has been given its own in %s.\n", authorizationsSetting)
		}
		relays, _ := reply.Settings[ipfs.RelaysSetting].([]any)
		switch {
		case isRelay:
			results.println("Kubo has this node as its router, and is a relay for the members.")
		case len(relays) == 0:
			results.println("Kubo has this node as its router. No member's relay was found, and most homes need none.")
		default:
			results.printf("Kubo has this node as its router, and %s.\n", count(len(relays), "relay"))
		}
		results.println(`Start it with "ipfs daemon", or restart it if it is running.`)
	})
}

func (c *client) detachKubo(ctx context.Context, k kubo) error {
	config, err := k.config(ctx)
	if err != nil {
		return err
	}
	changes, err := readChanges(config)
	if err != nil {
		return err
	}
	reply, err := c.DetachKubo(ctx, config.describe())
	if err != nil {
		return err
	}
	if changes.isUsers(config, ipfs.ReachabilitySetting) {
		delete(reply.Settings, ipfs.ReachabilitySetting)
	}
	if _, known := reply.Settings[ipfs.RelaysSetting]; known {
		delete(changes, ipfs.RelaysSetting) // Only the node knows which of them it has given since.
	}
	maps.Copy(reply.Settings, config.unrouted())
	maps.Copy(reply.Settings, changes.undone(config))
	maps.Copy(reply.Settings, config.withoutAccess())
	if err = k.configure(ctx, config, reply.Settings, false); err == nil {
		err = os.RemoveAll(changesPath(config))
	}
	maps.DeleteFunc(reply.Settings, hasPassword)
	return c.print(reply, err, func() {
		results.println("Kubo has its own settings back, and stops using this node when you restart it.")
		if was, changed := reply.Settings[autoConfSetting]; changed && was != false {
			results.println("It will then announce what it has to the public IPFS network, as it did before.")
		} else {
			results.println(`To join the public IPFS network, first run "ipfs config profile apply autoconf-on".`)
		}
	})
}

// A kubo is the name of the "ipfs" command. That works the same whether or not its daemon runs.
type kubo string

var errNoRepo = errors.New(`there is no Kubo repository; set $IPFS_PATH if it is not in its usual place`)

func repoPath() string {
	home, _ := os.UserHomeDir() // Without one, Kubo has no default either.
	return cmp.Or(os.Getenv("IPFS_PATH"), filepath.Join(home, ".ipfs"))
}

func hasRepo() bool {
	_, err := os.Stat(filepath.Join(repoPath(), "config"))
	return !errors.Is(err, fs.ErrNotExist)
}

func (k kubo) run(ctx context.Context, input string, args ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, string(k), args...)
	cmd.Stdin = strings.NewReader(input)
	output, err := cmd.Output()
	failure, ran := errors.AsType[*exec.ExitError](err)
	switch {
	case err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded):
		err = fmt.Errorf("%s %s has not answered in time, so Kubo may be paused, busy or stuck", k, args[0])
		return nil, hintedError{err, "it is safe to run this again"}
	case ran && !hasRepo():
		return nil, errNoRepo
	case ran && bytes.Contains(failure.Stderr, []byte(authorizationsSetting)):
		err = fmt.Errorf("the running Kubo wants one of the passwords in its %s", authorizationsSetting)
		return nil, hintedError{err, "stop Kubo, and run this again"}
	case ran:
		err = fmt.Errorf("%s %s: %s", k, args[0], printable(string(bytes.TrimSpace(failure.Stderr))))
		return nil, hintedError{err, "it is safe to run this again"}
	case errors.Is(err, exec.ErrNotFound), errors.Is(err, fs.ErrNotExist):
		return nil, hintedError{err, "install Kubo, or say with --ipfs where its command is"}
	}
	return bytes.TrimSpace(output), err
}

func (k kubo) config(ctx context.Context) (config kuboConfig, err error) {
	text, err := k.run(ctx, "", "config", "show")
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, &config); err != nil {
		return nil, fmt.Errorf("%s does not show its settings as Kubo does: %w", k, err)
	}
	if config.get(authorizationsSetting) != nil { // It is shown as empty, whatever it has.
		var section any
		text, err = k.run(ctx, "", "config", "API")
		if err == nil {
			err = json.Unmarshal(text, &section)
		}
		config["API"] = section
	}
	return config, err
}

// create makes a repository that stays out of the public network, also after it has been detached.
func (k kubo) create(ctx context.Context) (kuboConfig, error) {
	for _, args := range [][]string{{"init", "--profile=autoconf-off"}, {"config", routingSetting, ownRouting}} {
		if _, err := k.run(ctx, "", args...); err != nil {
			return nil, err
		}
	}
	return k.config(ctx)
}

// configure makes those settings that differ from config. It also pins the offer of a relay, or unpins it.
func (k kubo) configure(ctx context.Context, config kuboConfig, settings map[string]any, isRelay bool) error {
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		if config.has(name, settings[name]) {
			continue
		}
		value, _ := json.Marshal(settings[name]) // Plain data cannot fail.
		if _, err := k.run(ctx, "", "config", "--json", name, string(value)); err != nil {
			return err
		}
	}
	if !isRelay {
		_, _ = k.run(ctx, "", "pin", "rm", ipfs.RelayCID.String()) // That fails unless it was one.
		return nil
	}
	_, err := k.run(ctx, ipfs.RelayOffer, "block", "put", "--pin", "--mhtype=sha2-256")
	return err
}
