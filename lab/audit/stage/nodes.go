//go:build linux

package stage

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternway/lanternway/lab/audit/history"
)

// node is the process that now runs an identity, if there is one.
type node struct {
	process *os.Process
	ended   chan struct{}
	port    int
	ready   bool // Its API has answered.
}

func (st *stage) start(ctx context.Context, e history.Event) error {
	n := e.Nodes[0]
	if err := st.fitDisk(n, e.Disk); err != nil {
		return err
	}
	log, err := os.OpenFile(filepath.Join(st.logs, fmt.Sprint(n, ".log")), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(st.command, st.arguments(e)...)
	cmd.Env, cmd.Stderr = []string{"GOMAXPROCS=2", "HOME=" + st.scratch}, log
	if err := cmd.Start(); err != nil {
		return err
	}
	ended := make(chan struct{})
	st.mu.Lock()
	st.nodes[n] = node{process: cmd.Process, ended: ended, port: e.Port}
	st.mu.Unlock()
	st.watchers.Go(func() {
		defer close(ended)
		_ = cmd.Wait() // However it ended, it should not have unless it was killed.
		if st.release(n) != nil {
			st.note(history.Event{Kind: history.Crash, Nodes: e.Nodes, Name: cmd.ProcessState.String()})
		}
	})
	st.watchers.Go(func() { st.watch(ctx, n, cmd.Process, ended) })
	return nil
}

func (st *stage) arguments(e history.Event) []string {
	n, mapping := e.Nodes[0], "manual"
	if st.script.Nodes[n].NAT {
		mapping = "off"
	}
	args := []string{
		"node", "--data", st.disk(n), "--network", st.networkFile(), "--mdns=false", "--port-mapping", mapping,
		"--listen", fmt.Sprint(st.inside(n), ":", e.Port), "--api", api(n), "--clock-offset=" + e.Clock.String(),
	}
	if size := st.script.StoreSize; size > 0 {
		args = append(args, "--store-size", strconv.Itoa(size))
	}
	for _, other := range e.Through {
		args = append(args, "--bootstrap", fmt.Sprintf("%s@%s:%d", st.script.Nodes[other].Peer, ip(other), st.node(other).port))
	}
	return args
}

// watch follows a process's role and diagnoses. It asks what the node holds when it first answers, when it first serves, and just
// within a minute of that.
func (st *stage) watch(ctx context.Context, n int, process *os.Process, ended chan struct{}) {
	last, said, wait := "", "", 20*time.Millisecond
	var later <-chan time.Time // Nil until it has served.
	// A full store takes ten seconds to list, and the role may change meanwhile.
	list := func(why string) {
		c := &history.Call{Node: n, Op: history.Held, Draw: why, Due: st.now()}
		st.watchers.Go(func() { st.send(ctx, c) })
	}
	for {
		select {
		case <-ended:
			return
		case <-later:
			list("later")
		case <-time.After(wait):
		}
		role, says := statusOf(ctx, n)
		if role != "" && says != said {
			st.note(history.Event{Kind: history.Says, Nodes: []int{n}, Name: says})
			said = says
		}
		if role == "" || role == last || !st.markReady(n, process) {
			continue
		}
		st.note(history.Event{Kind: history.Role, Nodes: []int{n}, Name: role})
		if role == "serving" && later == nil {
			later = time.After(time.Minute - time.Second)
			list("serving")
		} else if last == "" {
			list("started")
		}
		last, wait = role, 500*time.Millisecond
	}
}

func (st *stage) kill(nodes []int) {
	for _, n := range nodes {
		if process := st.release(n); process != nil {
			_ = process.Kill() // It may have ended already.
		}
	}
	for _, n := range nodes {
		<-st.node(n).ended
	}
}

// freeze pauses nodes and waits until they stand still, or lets them go on. One that has crashed is on record already.
func (st *stage) freeze(nodes []int, frozen bool) {
	for _, n := range nodes {
		switch process := st.node(n).process; {
		case process == nil:
		case !frozen:
			_ = process.Signal(unix.SIGCONT)
		case process.Signal(unix.SIGSTOP) == nil:
			for errors.Is(unix.Waitid(unix.P_PID, process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil), unix.EINTR) {
				continue
			}
		}
	}
}

func (st *stage) copyDisks(nodes []int) error {
	for _, n := range nodes {
		old := st.disk(n) + ".old"
		if err := os.RemoveAll(old); err != nil {
			return err
		}
		st.freeze([]int{n}, true)
		err := os.CopyFS(old, os.DirFS(st.disk(n)))
		st.freeze([]int{n}, false)
		if err != nil {
			return err
		}
	}
	return nil
}

// fitDisk writes identities itself, so that the seed decides who stands where.
func (st *stage) fitDisk(n int, disk history.Disk) error {
	if disk == history.Same {
		return nil
	}
	dir, identity := st.disk(n), filepath.Join(st.disk(n), "identity.toml")
	_, unused := os.Stat(dir)
	if err := errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)); err != nil {
		return err
	}
	if n == 0 && unused != nil {
		if err := os.WriteFile(filepath.Join(dir, "new-community"), nil, 0o600); err != nil {
			return err
		}
	}
	if disk == history.Old {
		return errors.Join(os.CopyFS(dir, os.DirFS(dir+".old")), os.Chmod(identity, 0o600))
	}
	network, peer := st.script.Network, st.script.Nodes[n].Peer
	position, _ := network.Position(peer)
	return os.WriteFile(identity, fmt.Appendf(nil,
		"network = '%x'\nkey = '%s'\nposition = '%016x'\nsecret = '%x'\n", network.ID(), peer, position, st.script.Secrets[n]), 0o600)
}

func (st *stage) disk(n int) string { return filepath.Join(st.scratch, strconv.Itoa(n)) }

func (st *stage) node(n int) node {
	st.mu.Lock()
	defer st.mu.Unlock()
	return st.nodes[n]
}

func (st *stage) running() (nodes []int) {
	for n := range st.script.Nodes {
		if st.node(n).process != nil {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// release marks a node as down, and returns the process that it had.
func (st *stage) release(n int) *os.Process {
	st.mu.Lock()
	defer st.mu.Unlock()
	process := st.nodes[n].process
	st.nodes[n].process, st.nodes[n].ready = nil, false
	return process
}

func (st *stage) markReady(n int, process *os.Process) bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.nodes[n].ready = st.nodes[n].process == process
	return st.nodes[n].ready
}
