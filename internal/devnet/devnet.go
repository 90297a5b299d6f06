// Package devnet runs a private network on loopback, one process for each node.
package devnet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/host/child"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

// ListName is the file in a devnet's folder that lists its nodes. It is there
// from when they all serve until the devnet stops.
const ListName = "nodes.json"

const (
	// startTime is how long the nodes have to find each other.
	startTime = 2 * time.Minute
	// stopTime is how long a node has to stop by itself.
	stopTime = 3 * time.Second
	// seeds is how many nodes the network file names, so that none is indispensable.
	seeds = 8
)

// A Node is one entry of the list.
type Node struct {
	PID    int                `json:"pid"`
	API    string             `json:"api"`
	Listen string             `json:"listen"`
	Peer   lanternway.PeerKey `json:"peer"`
	Data   string             `json:"data"`
	// Command starts the node again.
	Command []string `json:"command"`
}

func (n Node) log() string { return n.Data + ".log" }

func (n Node) lastWords() string {
	log, _ := os.ReadFile(n.log())
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	return "  " + strings.Join(lines[max(len(lines)-3, 0):], "\n  ")
}

// A Devnet is a set of running nodes. It does not restart those that die.
type Devnet struct {
	Dir   string
	Nodes []Node

	program   string
	ports     ports
	processes []*child.Process
}

// Start runs program, the lanternway command, once for each node, and returns
// when they all serve. Nodes that have run in dir before carry on as themselves.
func Start(ctx context.Context, program, dir string, nodes int) (_ *Devnet, err error) {
	d := &Devnet{program: program}
	if d.Dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	if err := d.takeOver(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTime)
	defer cancel()
	if err := d.start(ctx, nodes); err != nil {
		d.stop()
		return nil, err
	}
	return d, nil
}

// List reads the list of the devnet that runs in dir.
func List(dir string) (nodes []Node, err error) {
	b, err := os.ReadFile(filepath.Join(dir, ListName))
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(b, &nodes)
	return nodes, err
}

// Close stops the nodes, and keeps their data.
func (d *Devnet) Close() error {
	defer d.stop()
	return d.removeList()
}

// takeOver makes the folder, or clears the list that a killed devnet left there.
func (d *Devnet) takeOver(ctx context.Context) error {
	old, _ := List(d.Dir)
	for _, n := range old {
		if s, err := api.NewClient(n.API).Status(ctx); err == nil && s.Peer == n.Peer {
			return fmt.Errorf("%w: the node in %s still answers at %s; stop its devnet, or use another --dir",
				lanternway.ErrFolderInUse, n.Data, n.API)
		}
	}
	return errors.Join(files.MakeFolder(d.Dir), d.removeList())
}

func (d *Devnet) start(ctx context.Context, nodes int) error {
	network, err := lanternway.LoadNetwork(d.networkPath())
	if errors.Is(err, fs.ErrNotExist) {
		network, err = lanternway.NewDevnet(), nil
	}
	if err != nil {
		return err
	}
	// Each wave is told of the nodes before it, whose keys are known by then.
	for _, upTo := range []int{1, nodes} {
		if err := d.writeNetwork(network); err != nil {
			return err
		}
		for len(d.Nodes) < upTo {
			if err := d.launch(); err != nil {
				return err
			}
		}
		if err := d.await(ctx, func(s api.Status) bool { return upTo == 1 || settled(s, nodes) }); err != nil {
			return err
		}
	}
	return errors.Join(d.writeNetwork(network), d.writeList())
}

// settled reports whether a node knows its neighbours and can be found itself.
// With too few nodes to save a record, it is enough to have met the others.
func settled(s api.Status, nodes int) bool {
	return s.Contacts >= min(nodes-1, keyspace.K) &&
		(nodes < record.Quorum || s.Role == lanternway.Serving && s.Published > 0 && s.Unsaved == 0)
}

func (d *Devnet) launch() error {
	apiAddr, listen, err := d.ports.next()
	if err != nil {
		return err
	}
	n := Node{API: "http://" + apiAddr, Listen: listen, Data: filepath.Join(d.Dir, strconv.Itoa(len(d.Nodes)+1))}
	n.Command = []string{d.program, "node", "--data", n.Data, "--network", d.networkPath(), "--listen", listen, "--api", apiAddr}
	p, err := child.Start(exec.Command(n.Command[0], n.Command[1:]...), n.log())
	if err != nil {
		return err
	}
	n.PID = p.Pid
	d.Nodes, d.processes = append(d.Nodes, n), append(d.processes, p)
	return nil
}

// await returns once each node's status has been ready, and notes their keys.
func (d *Devnet) await(ctx context.Context, ready func(api.Status) bool) error {
	for i, p := range d.processes {
		client := api.NewClient(d.Nodes[i].API)
		for {
			s, err := client.Status(ctx)
			if err == nil && ready(s) {
				d.Nodes[i].Peer = s.Peer
				break
			}
			select {
			case <-p.Ended():
				return fmt.Errorf("node %d stopped; its log ends:\n%s", i+1, d.Nodes[i].lastWords())
			case <-ctx.Done():
				return fmt.Errorf("waiting for node %d to serve: %w; its log ends:\n%s", i+1, ctx.Err(), d.Nodes[i].lastWords())
			case <-time.After(20 * time.Millisecond):
			}
		}
		client.HTTP.CloseIdleConnections()
	}
	return nil
}

func (d *Devnet) stop() {
	var stopping sync.WaitGroup
	for _, p := range d.processes {
		stopping.Go(func() { p.StopWithin(syscall.SIGTERM, stopTime) })
	}
	stopping.Wait()
	d.ports.release()
}

func (d *Devnet) networkPath() string { return filepath.Join(d.Dir, files.NetworkName) }

func (d *Devnet) writeNetwork(network *lanternway.Network) error {
	network.Bootstrap = nil
	for _, n := range d.Nodes[:min(len(d.Nodes), seeds)] {
		contact, err := lanternway.ParseContact(n.Peer.String() + "@" + n.Listen)
		if err != nil {
			return err
		}
		network.Bootstrap = append(network.Bootstrap, contact)
	}
	return network.Write(d.networkPath())
}

func (d *Devnet) writeList() error {
	return files.Replace(filepath.Join(d.Dir, ListName), 0o644, func(f *os.File) error {
		encoder := json.NewEncoder(f)
		encoder.SetIndent("", "  ")
		return encoder.Encode(d.Nodes)
	})
}

func (d *Devnet) removeList() error { return os.RemoveAll(filepath.Join(d.Dir, ListName)) }
