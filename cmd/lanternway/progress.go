package main

import (
	"fmt"
	"os"
	"strings"
	"time"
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

// show says that a share of the work is done, from 0 to 1.
func (p *progress) show(share float64, text string) {
	const width, period = 20, 5 * time.Second
	if p.terminal {
		full := int(share * width)
		p.drawn, _ = fmt.Fprintf(os.Stderr, "\r[%-*s] %s", width, strings.Repeat("=", full), text)
	} else if time.Since(p.shown) >= period {
		p.shown = time.Now()
		p.tell(text)
	}
}

// clear makes way for other output.
func (p *progress) clear() {
	if p.drawn > 0 {
		fmt.Fprintf(os.Stderr, "\r%*s\r", p.drawn, "")
		p.drawn = 0
	}
}
