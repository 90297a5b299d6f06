package main

import (
	"fmt"
	"math"
	"os"
	"strings"
	"time"

	"golang.org/x/term"
)

// A progress is a bar on the last line of a terminal. Where standard error is
// not one, it is a line of text now and then.
type progress struct {
	terminal bool
	tell     func(text string)
	shown    time.Time
	drawn    int
}

func newProgress(tell func(text string)) *progress {
	info, err := os.Stderr.Stat()
	return &progress{terminal: err == nil && info.Mode()&os.ModeCharDevice != 0, tell: tell}
}

// newListProgress returns one whose first line of text comes only after a while.
func newListProgress() *progress {
	p := newProgress(func(text string) { fmt.Fprintln(os.Stderr, text) })
	p.shown = time.Now()
	return p
}

// show says that a share of the work is done, from 0 to 1.
func (p *progress) show(share float64, text string) {
	const period = 5 * time.Second
	if p.terminal {
		columns, _, _ := term.GetSize(int(os.Stderr.Fd())) // It is 0 if that is not known.
		line := barOf(share, text, columns)
		p.drawn, _ = fmt.Fprintf(os.Stderr, "\r%-*s", max(p.drawn-1, 0), line) // The last one may have been longer.
	} else if time.Since(p.shown) >= period {
		p.shown = time.Now()
		p.tell(text)
	}
}

// barOf returns a line that does not wrap, since a carriage return would then leave its start behind.
func barOf(share float64, text string, columns int) string {
	const width = 20
	line := fmt.Sprintf("[%-*s] %s", width, strings.Repeat("=", min(max(int(share*width), 0), width)), text)
	if columns > 0 && len(line) >= columns-1 {
		return fmt.Sprintf("%.*s", max(columns-2, 0), text)
	}
	return line
}

// clear makes way for other output.
func (p *progress) clear() {
	if p.drawn > 0 {
		fmt.Fprintf(os.Stderr, "\r%*s\r", p.drawn, "")
		p.drawn = 0
	}
}

// showMinting returns a lanternway.Config.Minting that draws on bar.
//
// Each try has the same chance, so the time that is left is always that of an average mint, however long this one
// has taken. A countdown would be a lie. What does grow is the chance of having won by now, and the bar shows that.
func showMinting(bar *progress) func(tried, expected uint64) {
	var began time.Time
	var before uint64
	var explained bool
	return func(tried, expected uint64) {
		if began.IsZero() {
			began, before = time.Now(), tried
		}
		// It takes a second to learn this machine's speed.
		elapsed := time.Since(began)
		if elapsed < time.Second || tried == before {
			return
		}
		left := elapsed.Seconds() * float64(expected) / float64(tried-before)
		if !explained {
			explained = true
			bar.tell(fmt.Sprintf("minting is a lottery: on this machine it takes %s on average, and one time in 20 over %s", roughly(left), roughly(3*left)))
		}
		bar.show(-math.Expm1(-float64(tried)/float64(expected)),
			fmt.Sprintf("minting an identity: %d tries, about %s left", tried, roughly(left)))
	}
}

// timeLeft returns the end of a line of progress, which is empty for 0.
func timeLeft(seconds float64) string {
	if seconds <= 0 {
		return ""
	}
	return ", about " + roughly(seconds) + " left"
}

// roughly writes so many seconds in the largest unit of which there are two.
func roughly(seconds float64) string {
	for _, unit := range []struct {
		name    string
		seconds float64
	}{{"days", 86400}, {"hours", 3600}, {"minutes", 60}} {
		if seconds >= 2*unit.seconds {
			return fmt.Sprintf("%.0f %s", seconds/unit.seconds, unit.name)
		}
	}
	return count(int(math.Ceil(seconds)), "second")
}
