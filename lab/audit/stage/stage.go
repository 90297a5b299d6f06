//go:build linux

// Package stage performs a script with real node processes, and records what happens. It rewires the network
// namespace that it runs in, which must be a fresh one.
package stage

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lanternway/lab/audit/history"
	"github.com/lanternway/lanternway/lab/audit/script"
)

// Run performs the script with the given lanternway command. The nodes' disks go in scratch, and their logs in logs.
func Run(ctx context.Context, s *script.Script, command, scratch, logs string) (*history.History, error) {
	st := &stage{
		script: s, command: command, scratch: scratch, logs: logs, nodes: make([]node, len(s.Nodes)),
		expected: map[string]map[string]history.Record{}, following: map[string]bool{}, cures: map[string]func() error{},
		history: history.History{Play: s.Play, Seed: s.Seed, Start: time.Now(), Network: s.Network, Nodes: s.Nodes, Blocked: s.Blocked},
	}
	if err := os.WriteFile(st.networkFile(), st.describeNetwork(), 0o644); err != nil {
		return nil, err
	}
	if err := st.layWire(); err != nil {
		return nil, err
	}
	err := st.perform(ctx)
	st.kill(st.running())
	st.watchers.Wait()
	st.calls.Wait()
	st.wireMu.Lock()
	st.mu.Lock() // For good: the tunnel goes on until the process ends, but the history is complete.
	slices.SortStableFunc(st.history.Events, func(a, b history.Event) int { return cmp.Compare(a.At, b.At) })
	return &st.history, err
}

type stage struct {
	script                 *script.Script
	command, scratch, logs string
	calls, watchers        sync.WaitGroup
	cures                  map[string]func() error // What ends each hardship, by its name.
	uplinks                [512]uplink             // By node.

	records sync.Map   // The first of each that was shown, by its bytes.
	wireMu  sync.Mutex // For the history's Wire alone, so that packets never wait for calls.

	mu        sync.Mutex
	history   history.History
	nodes     []node
	expected  map[string]map[string]history.Record // By key and owner, the last version saved.
	following map[string]bool                      // The keys that are being asked for again.
}

func (st *stage) perform(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for _, e := range st.script.Events {
			if !st.sleepUntil(ctx, e.At) {
				return ctx.Err()
			}
			if err := st.apply(ctx, e); err != nil {
				return fmt.Errorf("%s of nodes %v: %w", e.Kind, e.Nodes, err)
			}
		}
		return nil
	})
	group.Go(func() error {
		for _, c := range st.script.Calls {
			if !st.sleepUntil(ctx, c.Due) {
				return ctx.Err()
			}
			st.calls.Go(func() { st.send(ctx, c) })
		}
		st.calls.Wait()
		for _, n := range st.running() {
			st.send(ctx, &history.Call{Node: n, Op: history.Held, Draw: "end", Due: st.now()})
		}
		return nil
	})
	return group.Wait()
}

func (st *stage) apply(ctx context.Context, e history.Event) error {
	if e.Kind == history.Resume || e.Kind == history.Mend || e.Kind == history.Relieve {
		defer st.note(e)
	} else {
		st.note(e)
	}
	switch e.Kind {
	case history.Start:
		return st.start(ctx, e)
	case history.Kill, history.Leave, history.Sleep:
		st.kill(e.Nodes)
		return nil
	case history.Pause, history.Resume:
		st.freeze(e.Nodes, e.Kind == history.Pause)
		return nil
	case history.Copy:
		return st.copyDisks(e.Nodes)
	case history.Starve, history.Squeeze, history.Throttle, history.Fill:
		return st.burden(ctx, e)
	case history.Relieve:
		return st.cures[e.Name]()
	default:
		return firewall(e)
	}
}

// note records an event as happening now.
func (st *stage) note(e history.Event) {
	st.mu.Lock()
	defer st.mu.Unlock()
	e.At = st.now()
	st.history.Events = append(st.history.Events, e)
}

func (st *stage) now() time.Duration { return time.Since(st.history.Start) }

func (st *stage) sleepUntil(ctx context.Context, at time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(at - st.now()):
		return true
	}
}

func (st *stage) networkFile() string { return filepath.Join(st.scratch, "network.toml") }

func (st *stage) describeNetwork() []byte {
	n := st.script.Network
	text := fmt.Appendf(nil, "name = '%s'\nsalt = '%x'\nmax_lifetime = '%v'\npuzzle = 'argon2id'\nmemory_kib = %d\n"+
		"difficulty = %d\nsubnet_limit = 0\nprivate = true\nbootstrap = [", n.Name, n.Salt, n.MaxLifetime, n.MemoryKiB, n.Difficulty)
	for n := range st.script.Bootstrap {
		text = fmt.Appendf(text, "'%s@%s:7500',", st.script.Nodes[n].Peer, ip(n))
	}
	return append(text, "]\n"...)
}
