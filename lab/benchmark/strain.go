package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/devnet"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

const (
	// strainNodes is one whole home, so the node under strain holds every record.
	strainNodes = 24
	// strainHeld is a peer's share of 60 million records among 2 million peers.
	strainHeld = 600
	// strangers is many times what a node's cache of shared keys holds.
	strangers = 50_000
	// sources is how many ports they share. A node gives each a twentieth of its time.
	sources   = 64
	floodTime = 10 * time.Second
)

// strain shows what strangers and a flood of garbage cost a node.
func strain(ctx context.Context, program, dir string) error {
	d, t, err := startTarget(ctx, program, dir, strainNodes, 0)
	if err != nil {
		return err
	}
	defer d.Close()
	for range sources {
		conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(t.addr))
		if err != nil {
			return err
		}
		defer conn.Close()
		t.conns = append(t.conns, conn)
	}
	return t.measure(ctx, d.Nodes)
}

// startTarget starts a devnet with the production puzzle, and picks one of its nodes.
func startTarget(ctx context.Context, program, dir string, nodes, subnetLimit int) (*devnet.Devnet, target, error) {
	// A check costs the same at any difficulty, so the puzzle can be the real
	// one without a minute's mint for each stranger.
	production, path := lanternway.NewDevnet(), filepath.Join(dir, files.NetworkName)
	production.Puzzle = lanternway.Puzzle{MemoryKiB: lanternway.NewNetwork("").Puzzle.MemoryKiB}
	production.SubnetLimit = subnetLimit
	if err := errors.Join(files.MakeFolder(dir), production.Write(path)); err != nil {
		return nil, target{}, err
	}
	file, err := files.ReadNetwork(path)
	if err != nil {
		return nil, target{}, err
	}
	d, err := devnet.Start(ctx, program, dir, nodes)
	if err != nil {
		return nil, target{}, err
	}
	return d, target{Node: d.Nodes[0], rules: file.Rules, addr: netip.MustParseAddrPort(d.Nodes[0].Listen)}, nil
}

// A target is the node that is put under strain.
type target struct {
	devnet.Node
	rules network.Rules
	addr  netip.AddrPort
	conns []*net.UDPConn
	// scattered is for the speakers that are made from now on.
	scattered bool
}

func (t *target) measure(ctx context.Context, nodes []devnet.Node) error {
	held, err := t.fill(ctx, nodes)
	if err != nil {
		return err
	}
	holding, err := privateMiB(t.PID)
	if err != nil {
		return err
	}
	crowd := t.meet(strangers, held)
	perSecond, perCPUSecond, err := t.answer(crowd)
	if err != nil {
		return fmt.Errorf("asking as strangers: %w", err)
	}
	show("strangers", "%.0f answered a second by one node with the production puzzle, %.0f per CPU-second", perSecond, perCPUSecond)
	peak, dropped, err := t.flood(ctx, crowd)
	if err != nil {
		return fmt.Errorf("flooding: %w", err)
	}
	show("flood", "%.1f MiB private at most while it drops %d datagrams; %.1f MiB before, holding %d records", peak, dropped, holding, strainHeld)
	return nil
}

// fill has every node publish in turn until t holds enough, and returns the keys.
func (t *target) fill(ctx context.Context, nodes []devnet.Node) (published []record.Key, err error) {
	var clients []*api.Client
	for _, n := range nodes {
		clients = append(clients, api.NewClient(n.API))
	}
	for self := api.NewClient(t.API); ; {
		if s, err := self.Status(ctx); err != nil || s.Held >= strainHeld {
			return published, err
		}
		for _, client := range clients {
			key, _ := lanternway.KeyOf(strings.NewReader(fmt.Sprint(len(published))))
			if _, err := client.Provide(ctx, key, api.Offer{}); err != nil {
				return nil, err
			}
			published = append(published, record.ProvidersOf(key.Multihash()))
		}
	}
}

// flood sends t garbage as fast as one core can. It returns t's peak memory
// meanwhile, and how many datagrams it has dropped.
func (t *target) flood(ctx context.Context, crowd []stranger) (mostMiB float64, dropped uint64, err error) {
	for i, end := 0, time.Now().Add(floodTime); time.Now().Before(end); {
		for range 1000 {
			i++
			if _, err := t.conns[0].Write(garbage(i, crowd[i%len(crowd)].request)); err != nil {
				return 0, 0, err
			}
		}
		now, err := privateMiB(t.PID)
		if err != nil {
			return 0, 0, err
		}
		mostMiB = max(mostMiB, now)
	}
	status, err := api.NewClient(t.API).Status(ctx)
	for _, n := range status.Dropped {
		dropped += n
	}
	return mostMiB, dropped, err
}

// garbage takes turns at noise, a good header over noise, a truncated request
// and a replayed one, so that it reaches every depth of the node.
func garbage(i int, request []byte) []byte {
	const beforeID = 6 // the version, the direction and the network
	b := slices.Clone(request)
	switch i % 7 {
	case 0, 1:
		b = make([]byte, i%1500)
		rand.Read(b)
	case 2, 3:
		rand.Read(b[beforeID:])
	case 4, 5:
		b = b[:i%len(b)]
	}
	return b
}
