// Powercut tests that a loss of power loses nothing that was signed for. It runs a whole network on one machine, keeps
// it busy, and writes in a ledger all that its nodes promise. Cut the machine's power, and give the same command
// again. Before it starts any node, so before any could repair another, it holds each disk against the ledger.
//
//	powercut LANTERNWAY DATA LEDGER
//
// The ledger must be on a disk that the cut spares. docs/machines.md says more.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/devnet"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

// Each node has so many writers, and each writer so many keys. They are few enough that most writes are soon
// updates, which makes the stores compact.
const nodes, writers, keys = 24, 2, 50

func main() {
	if len(os.Args) != 4 {
		fmt.Fprintln(os.Stderr, "usage: powercut LANTERNWAY DATA LEDGER")
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, os.Args[1], os.Args[2], os.Args[3])
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "powercut:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, program, data, ledgerPath string) error {
	ledger, err := os.OpenFile(ledgerPath, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer ledger.Close()
	v, err := audit(data, ledger)
	if err != nil {
		return err
	}
	if fmt.Println(v); v.broken() {
		return errors.New("promises were broken; the disks are as the cut left them")
	}

	d, err := devnet.Start(ctx, program, data, nodes)
	if err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var busy sync.WaitGroup
	for i := range nodes * writers {
		busy.Go(func() { fail(work(ctx, d.Nodes, i, json.NewEncoder(ledger))) })
	}
	busy.Wait()
	if err = context.Cause(ctx); errors.Is(err, context.Canceled) {
		err = nil
	}
	return errors.Join(err, d.Close())
}

// A line of the ledger is what a client was told by one node.
type line struct {
	At     time.Time          `json:"at"`
	Peer   lanternway.PeerKey `json:"peer"`
	Signed []byte             `json:"signed"`
	// Receipts are those of a publish. A lookup has none.
	Receipts []api.Receipt `json:"receipts,omitempty"`
}

// work publishes one writer's keys, and has another node look up each. A call that fails has promised nothing.
func work(ctx context.Context, all []devnet.Node, writer int, ledger *json.Encoder) error {
	owner, reader := all[writer%nodes], all[rand.IntN(nodes)]
	publisher, finder := api.NewClient(owner.API), api.NewClient(reader.API)
	for ctx.Err() == nil {
		key, err := lanternway.KeyOf(strings.NewReader(fmt.Sprint(writer, rand.IntN(keys))))
		if err != nil {
			return err
		}
		if saved, err := publisher.Provide(ctx, key, api.Offer{}); err == nil {
			if err := ledger.Encode(line{time.Now(), owner.Peer, saved.Signed, saved.Receipts}); err != nil {
				return err
			}
		}
		if found, err := finder.Find(ctx, key, api.Query{}); err == nil {
			if err := ledger.Encode(line{time.Now(), reader.Peer, found.Records[0].Signed, nil}); err != nil {
				return err
			}
		}
	}
	return nil
}
