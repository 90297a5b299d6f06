package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/devnet"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/host/child"
)

const (
	// So many keys are seldom asked for twice by one node, so no cache answers.
	surgeNodes, surgeKeys = 50, 2000
	// Each load lasts for stepTime. The right answers of its first part are not counted, since queues are still filling.
	stepTime, stepWarmup = 25 * time.Second, 10 * time.Second
	// calmLoad is the share of the capacity that is offered before and after.
	calmLoad = 0.1
	// A network must keep keptBound of its peak, and within recoveryBound have a p99 of at most twice the calm one, or slackBound more.
	keptBound, recoveryBound, slackBound = 0.7, time.Minute, 20 * time.Millisecond
	// spanTime is the span of each p99 during the recovery.
	spanTime = 10 * time.Second
	// maxOpen bounds the calls that are out, and so the open files. Any more count as failed.
	maxOpen = 15_000
)

// loads are the multiples of the capacity that are offered, in turn and without a pause.
var loads = []float64{0.25, 0.5, 0.75, 1, 1.5, 2, 3, 4, 5}

// A surge offers a devnet on a few cores more and more lookups. It uses only the
// command line and the HTTP API, so the program may be of another release.
type surge struct {
	// cores are the nodes', as taskset takes them. out, if set, gets a report for each load, as lab/plot reads them.
	cores, out string

	nodes   []devnet.Node
	clients []*api.Client
	keys    []lanternway.Key
	saved   []api.Saved
	open    chan struct{}
}

type verdict uint8

const (
	right verdict = iota
	busy
	failed
	wrong
)

// An outcome is what came of one lookup. Its wait runs from when it was due.
type outcome struct {
	verdict
	due  time.Time
	wait time.Duration
}

func (s *surge) run(ctx context.Context, program, dir string) error {
	stop, err := s.start(ctx, program, dir)
	if err != nil {
		return err
	}
	defer stop()
	if err := s.publish(ctx); err != nil {
		return err
	}
	capacity := s.capacity(ctx)
	calm := p99(s.offer(ctx, calmLoad*capacity, 2*spanTime)())
	show("calm", "%d nodes on cores %s carry %.0f lookups a second; at a tenth of that, the p99 is %.0f ms", surgeNodes, s.cores, capacity, ms(calm))

	var steps []func() []outcome
	var cores []float64
	began := time.Now()
	for _, load := range loads {
		before, _ := cpuTime(s.nodes) // If a node has died, its lookups show that.
		steps = append(steps, s.offer(ctx, load*capacity, stepTime))
		after, _ := cpuTime(s.nodes)
		cores = append(cores, float64(after-before)/float64(stepTime))
	}
	var watches []func() []outcome
	for range recoveryBound/spanTime + 1 {
		watches = append(watches, s.offer(ctx, calmLoad*capacity, spanTime))
	}
	var all []outcome
	for _, step := range steps {
		all = append(all, step()...)
	}
	err = s.judgeLoads(all, began, capacity, cores)

	var last time.Duration
	for i, watch := range watches {
		last = p99(watch())
		show("after", "%3.0f s: p99 %.0f ms", (time.Duration(i) * spanTime).Seconds(), ms(last))
	}
	if last > max(2*calm, calm+slackBound) {
		err = errors.Join(err, fmt.Errorf("the p99 is not back to calm %v after the load's end", recoveryBound))
	}
	return errors.Join(err, ctx.Err())
}

func (s *surge) judgeLoads(all []outcome, began time.Time, capacity float64, cores []float64) (err error) {
	peak, kept := 0.0, 1.0
	for i, load := range loads {
		from, until := began.Add(time.Duration(i)*stepTime+stepWarmup), began.Add(time.Duration(i+1)*stepTime)
		var perSecond [wrong + 1]float64
		for _, o := range all {
			if ended := o.due.Add(o.wait); ended.After(from) && ended.Before(until) {
				perSecond[o.verdict] += 1 / until.Sub(from).Seconds()
			}
		}
		peak = max(peak, perSecond[right])
		kept = min(kept, perSecond[right]/peak)
		show(fmt.Sprintf("%.2f times", load), "%6.0f offered a second: %5.0f right, %5.0f busy, %5.0f failed, %.0f wrong, on %.2f cores",
			load*capacity, perSecond[right], perSecond[busy], perSecond[failed], perSecond[wrong], cores[i])
		err = errors.Join(err, s.report(load*capacity, perSecond[right]))
	}
	if show("kept", "%.0f%% of a peak of %.0f", 100*kept, peak); !(kept >= keptBound) {
		err = errors.Join(err, fmt.Errorf("the network must keep %.0f%% of its peak", 100*keptBound))
	}
	if slices.ContainsFunc(all, func(o outcome) bool { return o.verdict == wrong }) {
		err = errors.Join(err, errors.New("some answers were wrong"))
	}
	return err
}

func (s *surge) report(offered, right float64) error {
	if s.out == "" {
		return nil
	}
	dir := filepath.Join(s.out, strconv.Itoa(int(offered)))
	text, err := json.Marshal(map[string]float64{"right answers a second": right})
	return errors.Join(err, os.MkdirAll(dir, 0o750), os.WriteFile(filepath.Join(dir, "report.json"), text, 0o600))
}

// start has the program run a devnet of its own, and returns when that serves.
func (s *surge) start(ctx context.Context, program, dir string) (stop func(), err error) {
	cmd := exec.CommandContext(ctx, "taskset", "-c", s.cores, program, "devnet", "--nodes", strconv.Itoa(surgeNodes), "--dir", dir)
	cmd.Stderr, cmd.Cancel = os.Stderr, func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	p, err := child.Start(cmd, "")
	if err != nil {
		return nil, err
	}
	for {
		select {
		case <-p.Ended():
			return nil, errors.Join(errors.New("the devnet has stopped"), p.Wait())
		case <-time.After(100 * time.Millisecond):
		}
		nodes, _ := devnet.List(dir) // It is not there until they all serve.
		for _, n := range nodes {
			client := api.NewClient(n.API)
			client.HTTP.Transport = &http.Transport{MaxIdleConnsPerHost: maxOpen / surgeNodes}
			s.clients = append(s.clients, client)
		}
		if len(nodes) > 0 {
			s.nodes, s.open = nodes, make(chan struct{}, maxOpen)
			return func() { p.Stop(syscall.SIGTERM) }, nil
		}
	}
}

func (s *surge) publish(ctx context.Context) error {
	s.keys, s.saved = make([]lanternway.Key, surgeKeys), make([]api.Saved, surgeKeys)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(askers)
	for i := range s.keys {
		s.keys[i] = newKey()
		group.Go(func() (err error) {
			s.saved[i], err = s.clients[i%surgeNodes].Provide(ctx, s.keys[i], api.Offer{})
			return err
		})
	}
	return group.Wait()
}

// capacity returns the right answers a second when each node makes one lookup after another.
func (s *surge) capacity(ctx context.Context) float64 {
	var group sync.WaitGroup
	answers, end := make([]int, surgeNodes), time.Now().Add(stepTime)
	for i, client := range s.clients {
		group.Go(func() {
			for time.Now().Before(end) && ctx.Err() == nil {
				if s.lookUp(ctx, client) == right {
					answers[i]++
				}
			}
		})
	}
	group.Wait()
	total := 0
	for _, n := range answers {
		total += n
	}
	return float64(total) / stepTime.Seconds()
}

// offer begins so many lookups a second for a time, whether or not the earlier ones have
// ended. It returns when that time is up, with a function that waits for their outcomes.
func (s *surge) offer(ctx context.Context, perSecond float64, lasts time.Duration) func() []outcome {
	var group sync.WaitGroup
	outcomes, began := make([]outcome, max(int(perSecond*lasts.Seconds()), 1)), time.Now()
	for i := 0; i < len(outcomes) && ctx.Err() == nil; i++ {
		o := &outcomes[i]
		o.verdict, o.due = failed, began.Add(lasts*time.Duration(i+1)/time.Duration(len(outcomes)))
		time.Sleep(time.Until(o.due))
		select {
		case s.open <- struct{}{}:
			group.Go(func() {
				o.verdict = s.lookUp(ctx, s.clients[rand.IntN(surgeNodes)])
				o.wait = time.Since(o.due)
				<-s.open
			})
		default:
		}
	}
	return func() []outcome {
		group.Wait()
		return outcomes
	}
}

func (s *surge) lookUp(ctx context.Context, client *api.Client) verdict {
	i := rand.IntN(surgeKeys)
	switch a, err := client.Find(ctx, s.keys[i], api.Query{}); {
	case errors.Is(err, lanternway.ErrBusy):
		return busy
	case errors.Is(err, lanternway.ErrNotFound):
		return wrong
	case err != nil:
		return failed
	case len(a.Records) != 1 || a.Records[0].Owner != s.saved[i].Owner || a.Records[0].Seq < s.saved[i].Seq:
		return wrong
	}
	return right
}

// p99 counts a lookup without a right answer as endless.
func p99(outcomes []outcome) time.Duration {
	waits := make([]time.Duration, len(outcomes))
	for i, o := range outcomes {
		if waits[i] = o.wait; o.verdict != right {
			waits[i] = math.MaxInt64
		}
	}
	slices.Sort(waits)
	return waits[len(waits)*99/100]
}

func ms(d time.Duration) float64 {
	if d == math.MaxInt64 {
		return math.Inf(1)
	}
	return 1000 * d.Seconds()
}
