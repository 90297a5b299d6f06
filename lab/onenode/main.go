//go:build linux

// Command onenode measures how much one node can serve, among real nodes in a network namespace of their own. It needs
// root, taskset and ip. docs/results.md has its figures.
//
//	onenode -own 0-7 -others 8-31 -steps "save keys=20000; load keys=new rate=5000" bin/lanternway
//
// The load is open-loop, waits count from each call's scheduled start, and every answer is checked. The last line is
// the most right answers a second of any load that had 99% right, a p99 under a second and no wrong answer.
//
// The steps have semicolons between them, or with -steps - are lines of the standard input. One that begins with & runs
// beside the next. Their arguments are shown here with their defaults.
//
//	node cores= bin= gateway=false restart the node under test
//	save keys=20000 owners=1       other nodes save so many keys, which the later loads find
//	load door=providers keys=zipf rate=1000 absent=0.5 warm=3s for=8s open=8000 at=own perf=
//	                               door is providers, router, gateway, announce or go, and keys is hot, zipf or new
//	list keys=new n=20000 lists=1  POST /v1/lookups
//	caps bytes=0                   set the other nodes' upload cap
//	watch n=1000 for=20s           watch so many keys, and publish 20 of them elsewhere
//	sleep for=10s
package main

import (
	"bufio"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/lanternway/lanternway/lab/fleet/netns"
)

const usualSteps = "save; load keys=new rate=300; load keys=new rate=1000; load keys=new rate=2000; " +
	"load keys=new rate=3000; load keys=new rate=30000; load keys=hot rate=10000; load door=announce rate=500; watch"

func main() {
	r := &rig{began: time.Now()}
	flag.IntVar(&r.members, "members", 300, "the number of other members")
	flag.DurationVar(&r.roundTrip, "rtt", 100*time.Millisecond, "the round trip between any two nodes")
	flag.StringVar(&r.ownCores, "own", "0", "the cores of the node under test")
	flag.StringVar(&r.otherCores, "others", "1-3", "the cores of everything else")
	steps := flag.String("steps", usualSteps, "what to do")
	relays := flag.Bool("relay", false, "be the child that delays packets")
	flag.Parse()
	if *relays {
		relay(r.roundTrip / 2)
	}
	r.program = cmp.Or(flag.Arg(0), "bin/lanternway")
	if err := r.run(*steps); err != nil {
		fmt.Fprintln(os.Stderr, "onenode:", err)
		os.Exit(1)
	}
}

func (r *rig) run(steps string) error {
	if err := netns.Enter(); err != nil {
		return err
	}
	debug.SetGCPercent(800) // The load must not pause.
	defer r.close()
	if err := r.setUp(); err != nil {
		return err
	}
	var script io.Reader = strings.NewReader(strings.ReplaceAll(steps, ";", "\n"))
	if steps == "-" {
		script = os.Stdin
	}
	var beside sync.WaitGroup
	var besideErr error
	for lines := bufio.NewScanner(script); lines.Scan(); {
		line, isBeside := strings.CutPrefix(strings.TrimSpace(lines.Text()), "&")
		if isBeside {
			beside.Wait()
			beside.Go(func() { besideErr = r.take(parseStep(line)) })
			continue
		}
		err := r.take(parseStep(line))
		beside.Wait()
		if err = errors.Join(err, besideErr); err != nil {
			return fmt.Errorf("%s: %w", line, err)
		}
	}
	fmt.Printf("wrong answers %d\nright answers/s %.0f\n", r.wrongs.Load(), r.best)
	if r.wrongs.Load() > 0 {
		return errors.New("there were wrong answers")
	}
	return nil
}

func (r *rig) take(s step) error {
	take := map[string]func(step) error{
		"": func(step) error { return nil }, "node": r.restart, "save": r.save, "load": r.load, "list": r.list,
		"caps": r.setCaps, "watch": r.watch, "sleep": r.sleep,
	}[s.verb]
	if take == nil {
		return errors.New("there is no such step")
	}
	return take(s)
}

func (r *rig) say(s step, format string, a ...any) {
	fmt.Printf("%5.0fs %s | %s\n", time.Since(r.began).Seconds(), s.text, fmt.Sprintf(format, a...))
}

// A step is one line of the script.
type step struct {
	text, verb string
	args       map[string]string
}

func parseStep(line string) step {
	s := step{text: line, args: map[string]string{}}
	for i, word := range strings.Fields(line) {
		name, value, _ := strings.Cut(word, "=")
		s.args[name] = value
		if i == 0 {
			s.verb = name
		}
	}
	return s
}

func (s step) word(name, usual string) string   { return cmp.Or(s.args[name], usual) }
func (s step) count(name string, usual int) int { return int(s.number(name, float64(usual))) }

func (s step) number(name string, usual float64) float64 {
	if x, err := strconv.ParseFloat(s.args[name], 64); err == nil {
		return x
	}
	return usual
}

func (s step) time(name string, usual time.Duration) time.Duration {
	if d, err := time.ParseDuration(s.args[name]); err == nil {
		return d
	}
	return usual
}
