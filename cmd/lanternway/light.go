package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/host/store"
)

// turnWait is how long a light client waits for other commands that are using its folder.
const turnWait = time.Minute

// newReader is newClient for a command that only looks up, and so can do without a node.
func newReader(cmd *cobra.Command) *client {
	c, flags := newClient(cmd), cmd.Flags()
	link := flags.String("network", "", "ask the network of this `LINK` or network file, with no node running")
	data := flags.String("data", "", "with --network, the `DIR` that remembers what has been seen (default: one for each network)")
	flags.StringArrayVar(&c.via, "via", nil,
		"with --network, ask the gateway at this `URL` in place of the members, and verify what it says; may be repeated")
	cobra.CheckErr(cmd.MarkFlagDirname("data"))
	throughNode := cmd.PreRunE
	cmd.PreRunE = func(cmd *cobra.Command, args []string) error {
		switch light := flags.Changed("network"); {
		case light && flags.Changed("api"):
			return usageError(cmd, errors.New("give --network or --api, and not both"))
		case !light && flags.Changed("data"):
			return usageError(cmd, errors.New("--data needs --network; a running node is found with --api"))
		case !light && flags.Changed("via"):
			return usageError(cmd, errors.New("--via needs --network, which says whose signatures and work count"))
		case !light:
			return throughNode(cmd, args)
		}
		if slices.Contains(args, "-") {
			_, _ = stdin.Peek(1) // The command that writes the list may need the folder first.
		}
		light, err := openLight(*link, *data, c.via)
		if err != nil {
			return err
		}
		cobra.OnFinalize(func() { _ = light.Close() }) // Nothing has been shown whose mark is not on disk.
		c.Client, _ = api.ClientOf(light)              // It ends with the process.
		c.network, c.light = light.Node().Network(), light
		return nil
	}
	return c
}

func openLight(link, dir string, via []string) (*lanternway.LightClient, error) {
	network, err := lanternway.LoadNetwork(link)
	if err != nil {
		return nil, hintedError{err, `get a link from a member, who runs "lanternway invite"`}
	}
	if len(network.Bootstrap)+len(network.Peers)+len(network.Gateways)+len(via) == 0 {
		return nil, hintedError{errors.New("the network file names no peer to ask"), `use a link from "lanternway invite"`}
	}
	if dir == "" {
		base := defaultData()
		if base == "" {
			return nil, errors.New("this user has no home folder, so give --data")
		}
		dir = filepath.Join(base+"-light", fmt.Sprintf("%.16s", network.ID()))
	}
	// Commands that share a folder take turns, or one could show an older version than another has.
	for began := time.Now(); ; {
		client, err := lanternway.OpenLight(lanternway.LightConfig{Dir: dir, Network: network, Via: via})
		switch {
		case !errors.Is(err, store.ErrInUse):
			return client, err
		case time.Since(began) > turnWait:
			const hint = "wait for it, or give this one a folder with --data"
			return nil, hintedError{fmt.Errorf("another program is using %s", dir), hint}
		}
	}
}

// noteFallback says so if a lookup has gone through gateways that the user has not named.
func (c *client) noteFallback(r api.Report) {
	if r.ViaGateways && len(c.via) == 0 {
		fallbackNoted.Do(func() {
			fmt.Fprintln(os.Stderr, "lanternway: note: no peer answers by UDP, so the network's gateways were asked")
		})
	}
}

var fallbackNoted sync.Once
