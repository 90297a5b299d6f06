//go:build linux

package stage

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternway/lanternway/lab/audit/history"
)

// burden begins a hardship, which leaves nodes running but short of something, and notes how to end it.
func (st *stage) burden(ctx context.Context, e history.Event) error {
	var set func(n int, on bool) error
	switch e.Kind {
	case history.Starve:
		st.cures[e.Name] = st.starve(ctx, e.Nodes)
		return nil
	case history.Squeeze:
		set = st.squeeze
	case history.Throttle:
		set = st.throttle
	default:
		set = st.fill
	}
	all := func(on bool) (err error) {
		for _, n := range e.Nodes {
			err = errors.Join(err, set(n, on))
		}
		return err
	}
	st.cures[e.Name] = func() error { return all(false) }
	return all(true)
}

// starve gives each node about a twentieth of the time, in slices, as a processor quota would.
func (st *stage) starve(ctx context.Context, nodes []int) (cure func() error) {
	ctx, cancel := context.WithCancel(ctx)
	var cycles sync.WaitGroup
	for _, n := range nodes {
		cycles.Go(func() {
			for st.sleepUntil(ctx, st.now()+100*time.Millisecond) {
				st.freeze([]int{n}, true)
				st.sleepUntil(ctx, st.now()+time.Second+rand.N(history.Stall-time.Second))
				st.freeze([]int{n}, false)
			}
		})
	}
	return func() error {
		cancel()
		cycles.Wait()
		return nil
	}
}

// squeeze holds a node's threads to one core, or lets them go. Runs with different seeds mostly take different cores.
func (st *stage) squeeze(n int, on bool) error {
	process := st.node(n).process
	if process == nil {
		return nil
	}
	var cores unix.CPUSet
	if err := unix.SchedGetaffinity(0, &cores); err != nil {
		return err
	}
	for core, spared := 0, int(st.script.Seed%uint64(cores.Count())); on && cores.Count() > 1; core++ {
		if !cores.IsSet(core) {
			continue
		}
		if spared--; spared != -1 {
			cores.Clear(core)
		}
	}
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", process.Pid))
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = unix.SchedSetaffinity(id, &cores) // The thread may have ended.
	}
	return err
}

// fill makes every write to a file fail, by the limit on a file's size.
func (st *stage) fill(n int, on bool) error {
	process, limit := st.node(n).process, unix.Rlimit{Cur: unix.RLIM_INFINITY, Max: unix.RLIM_INFINITY}
	if process == nil {
		return nil
	}
	if on {
		limit.Cur = 0
	}
	return unix.Prlimit(process.Pid, unix.RLIMIT_FSIZE, &limit, nil)
}

func (st *stage) throttle(n int, on bool) error {
	u := &st.uplinks[n]
	u.mu.Lock()
	defer u.mu.Unlock()
	u.thin = on
	return nil
}

// uplink is a node's way out. While it is thin it carries 100 kbit/s, and queues for up to 2 s.
type uplink struct {
	mu   sync.Mutex
	thin bool
	free time.Duration // When its queue will be empty.
}

// send returns when a packet will have left, unless there is no room for it.
func (u *uplink) send(now time.Duration, size int) (sent time.Duration, fits bool) {
	const perByte, queue = 80 * time.Microsecond, 2 * time.Second
	u.mu.Lock()
	defer u.mu.Unlock()
	if !u.thin || u.free > now+queue {
		return now, !u.thin
	}
	u.free = max(u.free, now) + time.Duration(size)*perByte
	return u.free, true
}

// machineLoad is the load average for each core, or 0 if it cannot be read.
func machineLoad() (load float64) {
	text, _ := os.ReadFile("/proc/loadavg")
	_, _ = fmt.Sscan(string(text), &load)
	return load / float64(runtime.NumCPU())
}
