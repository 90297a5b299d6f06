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
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/multiformats/go-multiaddr"
	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/gateway/ipfs"
	"github.com/lanternway/lanternway/internal/gateway/lease"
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
	undo := cmd.Flags().Bool("undo", false, "give Kubo its own routing back instead")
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
	described, err := k.describe(ctx)
	if errors.Is(err, errNoRepo) {
		_, err = k.run(ctx, "", "init", "--profile=autoconf-off")
		if err == nil {
			described, err = k.describe(ctx)
		}
	}
	if err != nil {
		return err
	}
	described.IsRelay = isRelay
	reply, err := c.AttachKubo(ctx, described)
	if err != nil {
		return err
	}
	if _, err := k.run(ctx, "", "config", "profile", "apply", "autoconf-off"); err != nil {
		return err
	}
	maps.Copy(reply.Settings, routedBy(withoutPassword(c.URL)))
	if err := k.configure(ctx, reply.Settings, isRelay); err != nil {
		return err
	}
	return c.print(reply, nil, func() {
		relays, _ := reply.Settings[ipfs.RelaysSetting].([]any)
		switch {
		case isRelay:
			fmt.Println("Kubo has this node as its router, and is a relay for the members.")
		case len(relays) == 0:
			fmt.Println("Kubo has this node as its router. No member's relay was found, and most homes need none.")
		default:
			fmt.Printf("Kubo has this node as its router, and %s.\n", count(len(relays), "relay"))
		}
		fmt.Println(`Start it with "ipfs daemon", or restart it if it is running.`)
	})
}

func (c *client) detachKubo(ctx context.Context, k kubo) error {
	if _, err := k.describe(ctx); err != nil {
		return err
	}
	reply, err := c.DetachKubo(ctx)
	if err != nil {
		return err
	}
	if _, err := k.run(ctx, "", "config", "Routing.Routers."+routerName); err == nil {
		reply.Settings["Routing"] = map[string]any{"Type": "dht"} // Its default would need the public network's settings.
	}
	return c.print(reply, k.configure(ctx, reply.Settings, false), func() {
		fmt.Println("Kubo stops using this node when you restart it.")
		fmt.Println(`To join the public IPFS network, first run "ipfs config profile apply autoconf-on".`)
	})
}

const routerName = "lanternway"

// routedBy returns the settings that make the node at url Kubo's only router.
func routedBy(url string) map[string]any {
	methods := map[string]any{}
	for _, method := range []string{"find-providers", "find-peers", "provide", "get-ipns", "put-ipns"} {
		methods[method] = map[string]any{"RouterName": routerName}
	}
	router := map[string]any{"Type": "http", "Parameters": map[string]any{"Endpoint": url}}
	routers := map[string]any{routerName: router}
	return map[string]any{
		"Routing":         map[string]any{"Type": "custom", "Routers": routers, "Methods": methods},
		"AutoTLS.Enabled": false,
		// That is enough to fetch a file or a folder. The default is every block, some 4,000 for each gigabyte.
		"Provide.Strategy": "roots",
	}
}

// A kubo is the name of the "ipfs" command. That works the same whether or not its daemon runs.
type kubo string

var errNoRepo = errors.New(`there is no Kubo repository; set $IPFS_PATH if it is not in its usual place`)

func hasRepo() bool {
	home, _ := os.UserHomeDir() // Without one, Kubo has no default either.
	_, err := os.Stat(filepath.Join(cmp.Or(os.Getenv("IPFS_PATH"), filepath.Join(home, ".ipfs")), "config"))
	return !errors.Is(err, fs.ErrNotExist)
}

func (k kubo) run(ctx context.Context, input string, args ...string) ([]byte, error) {
	cmd := exec.CommandContext(ctx, string(k), args...)
	cmd.Stdin = strings.NewReader(input)
	output, err := cmd.Output()
	failure, ran := errors.AsType[*exec.ExitError](err)
	switch {
	case ran && !hasRepo():
		return nil, errNoRepo
	case ran:
		err = fmt.Errorf("%s %s: %s", k, args[0], printable(string(bytes.TrimSpace(failure.Stderr))))
		return nil, hintedError{err, "it is safe to run this again"}
	case errors.Is(err, exec.ErrNotFound), errors.Is(err, fs.ErrNotExist):
		return nil, hintedError{err, "install Kubo, or say with --ipfs where its command is"}
	}
	return bytes.TrimSpace(output), err
}

func (k kubo) describe(ctx context.Context) (api.Kubo, error) {
	text, err := k.run(ctx, "", "config", "show")
	if err != nil {
		return api.Kubo{}, err
	}
	var config struct {
		Identity  struct{ PeerID string }
		Addresses struct{ API any }
		Swarm     struct {
			RelayClient struct{ StaticRelays []string }
		}
	}
	if err := json.Unmarshal(text, &config); err != nil {
		return api.Kubo{}, fmt.Errorf("%s does not show its settings as Kubo does: %w", k, err)
	}
	relays := config.Swarm.RelayClient.StaticRelays
	return api.Kubo{ID: config.Identity.PeerID, API: loopbackIn(config.Addresses.API), Relays: relays}, nil
}

// loopbackIn returns where a setting of one multiaddr, or of a list of them, listens on loopback.
func loopbackIn(setting any) netip.AddrPort {
	list, isList := setting.([]any)
	if !isList {
		list = []any{setting}
	}
	for _, text := range list {
		address, _ := multiaddr.NewMultiaddr(fmt.Sprint(text)) // A bad one has no endpoint.
		switch at := lease.Endpoint(address); {
		case at.Addr().IsLoopback():
			return at
		case at.Addr() == netip.IPv4Unspecified():
			return netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), at.Port())
		}
	}
	return netip.AddrPort{}
}

// configure also pins the offer of a relay, or unpins it.
func (k kubo) configure(ctx context.Context, settings map[string]any, isRelay bool) error {
	for _, name := range slices.Sorted(maps.Keys(settings)) {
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
