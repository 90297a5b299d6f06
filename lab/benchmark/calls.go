package main

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/devnet"
	"github.com/lanternway/lanternway/internal/host/child"
)

// The main benchmark repeats keys, and uses one interface. These cases time each of the main calls through each
// interface, and no node is asked for a key twice within a case.

const (
	// singleKeys have one provider each, and sharedKeys have topProviders each.
	singleKeys, sharedKeys = 1000, 10
	// listKeys is the length of a list that is given to a command.
	listKeys = 1000
	// publishers are at work at once, since each publish spends most of its time waiting.
	publishers = 32
	// crowdOfCallers all call one node at once.
	crowdOfCallers = 300
	// afterglow is how long the nodes' work after a case still counts as part of it.
	afterglow = 300 * time.Millisecond
	// restTime is how long idle nodes are watched.
	restTime = 10 * time.Second
)

// A callCase is some calls of one kind.
type callCase struct {
	name           string
	calls, callers int
	call           func(i int) error
	// needed says that later cases rely on it, so that it cannot be left out.
	needed bool
}

// A callSeries is a devnet, and the keys that its cases use.
type callSeries struct {
	doors
	// only picks cases by their names.
	only           string
	nodes          []devnet.Node
	single, shared []string
}

func (s *callSeries) run(ctx context.Context, program, dir string) error {
	picked, err := regexp.Compile(s.only)
	if err != nil {
		return err
	}
	s.program, s.client = program, &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: crowdOfCallers}}
	s.single, s.shared = hexKeys(singleKeys), hexKeys(sharedKeys)

	began := time.Now()
	stop, err := launch(program, "devnet", "--nodes", strconv.Itoa(nodes), "--dir", dir)
	if err != nil {
		return err
	}
	defer stop()
	err = retry(ctx, func() (err error) {
		s.nodes, err = devnet.List(dir)
		return err
	})
	if err != nil {
		return err
	}
	fmt.Printf("%d nodes serve after %.1f s and %.1f CPU-seconds\n", nodes, time.Since(began).Seconds(), s.cpu().Seconds())

	fmt.Printf("%-20s%8s%8s%8s\n", "ms a call", "CPU", "p50", "p99")
	var failures []error
	for _, c := range s.cases(ctx) {
		if c.needed || picked.MatchString(c.name) {
			failures = append(failures, s.measure(c))
		}
	}
	if picked.MatchString("idle") {
		s.rest(ctx)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if picked.MatchString("restart") {
		failures = append(failures, s.restart(ctx))
	}
	return errors.Join(failures...)
}

func (s *callSeries) cases(ctx context.Context) []callCase {
	cases := []callCase{
		{name: "http publish", calls: singleKeys, callers: publishers, needed: true, call: func(i int) error {
			return s.provide(ctx, s.node(i), i%nodes, s.single[i])
		}},
		{name: "http publish shared", calls: sharedKeys * topProviders, callers: publishers, needed: true,
			call: func(i int) error {
				return s.provide(ctx, s.node(i/sharedKeys), i/sharedKeys, s.shared[i%sharedKeys])
			}},
	}
	cases = append(cases, s.lookups(ctx, "http", s.findByHTTP, 1, 1000)...)
	cases = append(cases, s.lookups(ctx, "router", s.findByRouter, 2, 200)...)
	cases = append(cases, s.lookups(ctx, "command", s.findByCommand, 3, 50)...)
	cases = append(cases, s.lookups(ctx, "tracker", s.findByTracker, 4, 100)...)
	return append(cases,
		callCase{name: "http crowd", calls: singleKeys, callers: crowdOfCallers, call: func(i int) error {
			return expect(1, 1)(s.findByHTTP(ctx, s.node(0), s.single[i]))
		}},
		callCase{name: "command find list", calls: 1, callers: 1, call: func(int) error {
			output, err := s.command(ctx, s.node(1), strings.Join(s.single[:listKeys], "\n"), "find", "-")
			return expect(listKeys, listKeys)(strings.Count(output, providerSubnet), err)
		}},
		callCase{name: "command provide", calls: 10, callers: 1, call: func(i int) error {
			_, err := s.command(ctx, s.node(i), "", "provide", hexKeys(1)[0])
			return err
		}},
		callCase{name: "command provide list", calls: 1, callers: 1, call: func(int) error {
			_, err := s.command(ctx, s.node(2), strings.Join(hexKeys(listKeys), "\n"), "provide", "-")
			return err
		}},
		callCase{name: "http withdraw", calls: singleKeys / 5, callers: 1, call: func(i int) error {
			_, err := s.call(ctx, http.MethodDelete, s.node(i).API+"/v1/providers/"+s.single[i], "")
			return err
		}},
	)
}

// lookups returns the cases for one interface. Each has a shift of its own, and so asks other nodes for the same keys.
func (s *callSeries) lookups(ctx context.Context, door string, find finder, shift, calls int) []callCase {
	const outsiders = nodes - topProviders
	return []callCase{
		{name: door + " new key", calls: calls, callers: 1, call: func(i int) error {
			return expect(1, 1)(find(ctx, s.node(i+shift), s.single[i]))
		}},
		{name: door + " absent", calls: calls, callers: 1, call: func(i int) error {
			return expect(0, 0)(find(ctx, s.node(i), hexKeys(1)[0]))
		}},
		{name: door + " shared", calls: sharedKeys * outsiders, callers: 1, call: func(i int) error {
			reader := s.node(shift*outsiders + i/sharedKeys)
			return expect(lanternway.DefaultLimit-1, topProviders)(find(ctx, reader, s.shared[i%sharedKeys]))
		}},
	}
}

func expect(least, most int) func(providers int, err error) error {
	return func(providers int, err error) error {
		right := least <= providers && providers <= most
		if err == nil && !right {
			return fmt.Errorf("it gave %d providers, and there should be %d to %d", providers, least, most)
		}
		return err
	}
}

// measure shows the processor time of all nodes and commands for each call of c, and how long its callers waited.
func (s *callSeries) measure(c callCase) error {
	waits, failures := make([]time.Duration, c.calls), make([]error, c.calls)
	before := s.cpu()
	var taken atomic.Int64
	var callers sync.WaitGroup
	for range c.callers {
		callers.Go(func() {
			for i := int(taken.Add(1)) - 1; i < c.calls; i = int(taken.Add(1)) - 1 {
				began := time.Now()
				failures[i] = c.call(i)
				waits[i] = time.Since(began)
			}
		})
	}
	callers.Wait()
	time.Sleep(afterglow)
	slices.Sort(waits)
	cpu := (s.cpu() - before) / time.Duration(c.calls)
	fmt.Printf("%-20s%8.2f%8.1f%8.1f\n", c.name, ms(cpu), ms(waits[c.calls/2]), ms(waits[c.calls*99/100]))
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	if len(failures) > 0 {
		return fmt.Errorf("%s: %d calls failed, the first because %w", c.name, len(failures), failures[0])
	}
	return nil
}

// rest shows what a node costs while nobody calls.
func (s *callSeries) rest(ctx context.Context) {
	time.Sleep(restTime / 2)
	before := s.cpu()
	time.Sleep(restTime)
	if ctx.Err() == nil { // An interrupt stops the nodes too.
		fmt.Printf("an idle node takes %.3f ms a second\n", ms(s.cpu()-before)/nodes/restTime.Seconds())
	}
}

// restart kills a node, and shows how soon after its start it finds a key.
func (s *callSeries) restart(ctx context.Context) error {
	n := s.node(nodes - 1)
	process, _ := os.FindProcess(n.PID) // It never fails on Linux.
	if err := process.Kill(); err != nil {
		return err
	}
	time.Sleep(afterglow)
	began := time.Now()
	stop, err := launch(n.Command[0], n.Command[1:]...)
	if err != nil {
		return err
	}
	defer stop()
	err = retry(ctx, func() error { return expect(1, 1)(s.findByHTTP(ctx, n, s.single[singleKeys-2])) })
	fmt.Printf("a restarted node finds a key after %.0f ms\n", ms(time.Since(began)))
	return err
}

func (s *callSeries) node(i int) devnet.Node { return s.nodes[i%nodes] }

func (s *callSeries) cpu() time.Duration {
	total := time.Duration(s.commandTime.Load())
	for _, n := range s.nodes {
		total += runTime(n.PID)
	}
	return total
}

// launch starts a program, and returns what interrupts it and waits for its end.
func launch(program string, arguments ...string) (stop func(), err error) {
	p, err := child.Start(exec.Command(program, arguments...), "")
	return func() { p.Stop(os.Interrupt) }, err
}

// retry calls try until it succeeds, for at most two minutes.
func retry(ctx context.Context, try func() error) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for {
		err := try()
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(5 * time.Millisecond)
	}
}

func hexKeys(n int) (keys []string) {
	for range n {
		var hash [20]byte
		rand.Read(hash[:])
		keys = append(keys, hex.EncodeToString(hash[:]))
	}
	return keys
}
