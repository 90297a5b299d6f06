package main

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"sync"
	"syscall"
	"time"

	"github.com/lanternway/lanternway/lab/peers/report"
)

const (
	opTimeout = 60 * time.Second
	// linger lets an operation's last packets arrive, and be paid for.
	linger = 3 * time.Second
	// warmUp lets the work of setting up die down.
	warmUp = 10 * time.Second
	// The background is read for quietWindow, or for upkeepWindow if it has upkeep
	// in it. That is about as long as a phase, so that caches fill as far in both.
	quietWindow, upkeepWindow = 5 * time.Second, 20 * time.Second
)

// A bench runs and reports the phases of one run.
type bench struct {
	*world
	dht      dhtNetwork
	run      report.Run
	ops      int
	rate     float64
	profiles string // a folder

	idle usage // the last reading of the background
}

// An op is one publish or lookup by a node.
type op struct {
	node int
	do   func(context.Context, *outcome)
}

type outcome struct {
	ok, wrong   bool
	began       time.Time
	first, done time.Duration
}

func (o *outcome) sawFirst() {
	if o.first == 0 {
		o.first = time.Since(o.began)
	}
}

// runAll starts ops at the bench's rate, and returns what came of them and what
// the process used meanwhile.
func (b *bench) runAll(phase string, ops []op) (report.Row, usage) {
	outcomes, turns := make([]outcome, len(ops)), make([]sync.Mutex, b.n)
	used := b.during(phase, func() {
		tick := time.Tick(time.Duration(float64(time.Second) / b.rate))
		var running sync.WaitGroup
		for i, op := range ops {
			<-tick
			running.Go(func() {
				turns[op.node].Lock()
				defer turns[op.node].Unlock()
				b.time(op, &outcomes[i])
			})
		}
		running.Wait()
		time.Sleep(linger)
	})
	row := report.Row{Phase: phase, Rate: b.rate}
	for _, o := range outcomes {
		if row.Done = append(row.Done, o.done.Seconds()); o.first > 0 {
			row.First = append(row.First, o.first.Seconds())
		}
		if o.wrong {
			row.Wrong++
		} else if o.ok {
			row.OK++
		}
	}
	return row, used
}

func (b *bench) time(op op, o *outcome) {
	defer b.dht.chill(op.node)()
	ctx, cancel := context.WithTimeout(context.Background(), opTimeout)
	defer cancel()
	o.began = time.Now()
	op.do(ctx, o)
	o.done = time.Since(o.began)
}

// usage is a reading of the process's counters, or a difference of two.
type usage struct {
	seconds float64
	cost    report.Cost
	// delayed, late and unread are packets, as the fabric counts them.
	delayed, late, unread int64
}

// during returns what the process used while f ran.
func (b *bench) during(phase string, f func()) usage {
	if l, ok := b.dht.(*lanterns); ok {
		l.estrangeAll()
	}
	if b.profiles != "" {
		file, err := os.Create(filepath.Join(b.profiles, phase+".pprof"))
		check(err)
		defer file.Close()
		check(pprof.StartCPUProfile(file))
		defer pprof.StopCPUProfile()
	}
	before, began := b.counters(), time.Now()
	f()
	u := b.counters()
	return usage{time.Since(began).Seconds(), u.cost.Plus(-1, before.cost), u.delayed - before.delayed, u.late - before.late, u.unread}
}

func (b *bench) counters() usage {
	var self syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &self))
	u := usage{delayed: b.delayed.Load(), late: b.late.Load(), unread: b.written.Load() - b.read.Load()}
	if l, ok := b.dht.(*lanterns); ok {
		u.cost = l.counters()
	}
	u.cost.Packets, u.cost.KB = float64(b.packets.Load()), float64(b.bytes.Load())/1e3
	u.cost.CPUMillis = float64(self.Utime.Nano()+self.Stime.Nano()) / 1e6
	return u
}

func (b *bench) readIdle() {
	window := quietWindow
	if _, ok := b.dht.(*lanterns); ok {
		window = upkeepWindow
	}
	b.idle = b.during(report.Idle, func() { time.Sleep(window) })
}

func (b *bench) reportIdle() {
	b.readIdle()
	perNode := b.idle.cost.Over(b.idle.seconds * float64(len(b.live)))
	b.print(report.Row{Phase: report.Idle, Net: perNode, Gross: perNode}, b.idle)
}

// report prints a phase's row with its costs, less the background. That drifts,
// so a reading from before the phase is pooled with one from after it.
func (b *bench) report(row report.Row, used usage) {
	before, ops := b.idle, float64(len(row.Done))
	b.readIdle()
	background := before.cost.Plus(1, b.idle.cost).Over(before.seconds + b.idle.seconds)
	seconds := used.seconds
	if l, ok := b.dht.(*lanterns); ok {
		row.Wrong += l.audit()
		// A busy node needs fewer pings. That saving is not to be credited to the operations.
		seconds = min(seconds, (used.cost.Packets-used.cost.CallPackets)/background.Packets)
	}
	row.Net, row.Gross = used.cost.Plus(-seconds, background).Over(ops), used.cost.Over(ops)
	b.print(row, used)
}

func (b *bench) print(row report.Row, used usage) {
	row.Run, row.Cores, row.CoresUsed = b.run, runtime.GOMAXPROCS(0), used.cost.CPUMillis/1e3/used.seconds
	row.Late, row.Unread = float64(used.late)/float64(max(used.delayed, 1)), used.unread
	check(json.NewEncoder(os.Stdout).Encode(row))
}
