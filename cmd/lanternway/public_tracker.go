package main

import (
	"context"
	"errors"
	"log/slog"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/internal/gateway/visitors"
)

// A publicTracker is a node's --public-tracker. Without an address it does nothing.
type publicTracker struct {
	address string
	tracker *visitors.Tracker
}

func (p *publicTracker) addFlag(cmd *cobra.Command) {
	cmd.Flags().StringVar(&p.address, "public-tracker", "",
		"the `ADDR` at which to be a BitTorrent tracker for anyone, by HTTP and UDP; some visitors' addresses are published")
}

// listen comes before the mint, so that a port that is taken is not found out a minute later.
func (p *publicTracker) listen(onlyInterface string) (err error) {
	if p.address == "" {
		return nil
	}
	p.tracker, err = visitors.Listen(p.address, runtime.GOMAXPROCS(0))
	if err != nil {
		return hintedError{err, "give --public-tracker a free port, as in :6969"}
	}
	// Anyone could announce a new hash at the machine's other addresses, and see which node publishes it.
	if onlyInterface != "" && p.tracker.Addr().Addr().IsUnspecified() {
		p.close()
		return hintedError{
			errors.New("a public tracker on every address would show them all, in spite of --interface"),
			"give --public-tracker the one address that visitors may know, as in 203.0.113.7:6969",
		}
	}
	return nil
}

func (p *publicTracker) serve(ctx context.Context, node *lanternway.Node, leases *lease.Table, log *slog.Logger) {
	if p.tracker == nil {
		return
	}
	go p.tracker.Serve(ctx, node, leases)
	log.Info("serving a public tracker", "listen", p.tracker.Addr())
}

func (p *publicTracker) close() {
	if p.tracker != nil {
		p.tracker.Close()
	}
}
