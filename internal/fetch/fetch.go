// Package fetch downloads a file by its SHA-256 from web servers that strangers have named.
//
// One provider at a time writes to a hidden part file. While it is slow, the others are sampled, and one that would
// finish much sooner takes over where it is. The file gets its name only once its hash is right.
package fetch

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	// pace is the time between two looks at a download, and between the first requests to two providers.
	pace = 250 * time.Millisecond
	// maxAsking is how many providers may have a request open and not have answered.
	maxAsking = 8
	// sampleTime is how long a provider's speed is measured. No other is asked while less than that is left.
	sampleTime = 1500 * time.Millisecond
	// A provider is dropped if it sends under leastBytes in a stallTime.
	stallTime, leastBytes = 20 * time.Second, 10 << 10
	// maxBreaks is how often one provider may break off, so that none can keep a download going for ever.
	maxBreaks = 8
)

var (
	// ErrNoneDelivered is the failure of a download whose providers have all failed.
	ErrNoneDelivered = errors.New("no provider has delivered it")
	// ErrCorrupt means that a provider has sent something else than the file.
	ErrCorrupt = errors.New("what it has sent has another hash")

	errStalled  = errors.New("it has stopped sending")
	errOutpaced = errors.New("it is too slow")
)

// A Source is one URL of a provider's.
type Source struct {
	URL string
	// Own marks one from the user's own record, which may lead to the user's own public address.
	Own bool
}

// A Target is a file to be fetched.
type Target struct {
	Sum Sum
	// Name is within Dir, and its directory must be there. A file of that name is kept, unless Replace is set.
	Dir     *os.Root
	Name    string
	Replace bool
	// Sources are in the order in which to try them.
	Sources []Source
	// Progress, if set, is told a few times a second how many bytes there are. size is 0 while that is not known.
	Progress func(done, size int64)
}

// A Failure is why one source has not delivered.
type Failure struct {
	URL string
	Err error
}

// A Result says how a download went.
type Result struct {
	// URL is that of the last bytes. It is empty if an earlier run had left them all.
	URL string
	// Size is that of the file or, after a failure, of what is kept for the next try.
	Size     int64
	Failures []Failure
}

// A candidate is a source, and what is known of it.
type candidate struct {
	Source
	// rate is in bytes a second, and size is what it says the file has. Both are 0 until it has been measured.
	rate   float64
	size   int64
	breaks int
	// fromStart says that it cannot go on with the part, and starts afresh.
	fromStart bool
}

// A turn is one candidate's time of writing.
type turn struct {
	*candidate
	answer *answer
	began  time.Time
	// lengths has the part's at each of the last looks, and stalled is for how long it has grown by little from stalledAt.
	// That is counted in looks, so that a pause of this process is not held against the provider.
	lengths   []int64
	stalled   time.Duration
	stalledAt int64
}

// A download is run by one goroutine. Others report to it by functions that it calls.
type download struct {
	*Client
	Target
	ctx     context.Context
	part    *part
	reports chan func()
	helpers sync.WaitGroup
	result  Result

	// untried candidates have yet to be asked, and spare ones have been measured. asking and sampling count the rest.
	untried, spare   []*candidate
	asking, sampling int
	writing          *turn
	// writers have bytes in the part. nil stands for an earlier run's.
	writers []*candidate
	// wary is set once a part from several writers was corrupt. From then on each starts afresh, to tell who lied.
	wary  bool
	done  bool
	fatal error
}

// Fetch downloads a target. It fails with [ErrNoneDelivered], [ErrLocal], [ErrDiffers] or the cause of ctx.
func (c *Client) Fetch(ctx context.Context, t Target) (Result, error) {
	part, err := openPart(ctx, t)
	if err != nil {
		return Result{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	d := &download{Client: c, Target: t, ctx: ctx, part: part, reports: make(chan func()), done: part.sum() == t.Sum}
	if part.length.Load() > 0 {
		d.writers = []*candidate{nil}
	}
	for _, s := range t.Sources {
		d.untried = append(d.untried, &candidate{Source: s})
	}
	err = d.run()
	cancel()
	d.helpers.Wait()
	d.result.Size = part.length.Load()
	if err != nil {
		part.abandon()
		return d.result, err
	}
	return d.result, part.finish(t)
}

func (d *download) run() error {
	looks := time.NewTicker(pace)
	defer looks.Stop()
	for !d.done && d.fatal == nil {
		idle := d.writing == nil && d.asking+d.sampling == 0
		if idle && !d.askNext() {
			return ErrNoneDelivered
		}
		select {
		case <-d.ctx.Done():
			return context.Cause(d.ctx)
		case report := <-d.reports:
			report()
		case <-looks.C:
			d.look()
		}
	}
	return d.fatal
}

// help runs work on a goroutine of its own, and then what that returns on the download's.
func (d *download) help(work func() (report func())) {
	d.helpers.Go(func() {
		report := work()
		select {
		case d.reports <- report:
		case <-d.ctx.Done(): // That has closed any answer too.
		}
	})
}

// askNext asks the quickest spare candidate, or else the first that is untried, and reports whether there was one.
func (d *download) askNext() bool {
	if best := d.bestSpare(); best != nil {
		d.spare = slices.DeleteFunc(d.spare, func(c *candidate) bool { return c == best })
		d.ask(best)
		return true
	}
	return d.askUntried()
}

func (d *download) askUntried() bool {
	if len(d.untried) == 0 {
		return false
	}
	d.ask(d.untried[0])
	d.untried = d.untried[1:]
	return true
}

// offsetFor returns where a candidate would go on.
func (d *download) offsetFor(c *candidate) int64 {
	isOthers := slices.ContainsFunc(d.writers, func(w *candidate) bool { return w != c })
	if isOthers && (d.wary || c.fromStart) {
		return 0
	}
	return d.part.length.Load()
}

func (d *download) ask(c *candidate) {
	d.asking++
	from := d.offsetFor(c)
	room := d.part.room()
	d.help(func() func() {
		a, err := d.request(d.ctx, c.Source, from, room)
		if errors.Is(err, errNoRange) && from > 0 {
			a, err = d.request(d.ctx, c.Source, 0, room)
		}
		return func() {
			d.asking--
			d.answered(c, a, err, from)
		}
	})
}

func (d *download) answered(c *candidate, a *answer, err error, asked int64) {
	if err != nil {
		d.drop(c, err)
		return
	}
	c.size = a.size
	c.fromStart = c.fromStart || a.from != asked
	// One that would erase the part is sampled first, in case all that it has is a page about a dead link.
	wouldErase := a.from == 0 && d.part.length.Load() > 0
	switch {
	case d.writing != nil, wouldErase && c.rate == 0:
		d.sample(c, a)
	case a.from == 0 || a.from == d.offsetFor(c):
		d.write(c, a)
	default: // The part has changed meanwhile.
		a.close()
		d.ask(c)
	}
}

func (d *download) drop(c *candidate, why error) {
	d.result.Failures = append(d.result.Failures, Failure{c.URL, why})
}

// sample measures a candidate, or drops it if all of its file comes in that time and is wrong.
func (d *download) sample(c *candidate, a *answer) {
	d.sampling++
	d.help(func() func() {
		defer a.close()
		began := time.Now()
		time.AfterFunc(sampleTime, func() { a.cancel(nil) })
		hash := sha256.New()
		n, err := io.Copy(hash, a) // A failure shows in the rate.
		isCorrupt := err == nil && a.from == 0 && Sum(hash.Sum(nil)) != d.Sum
		rate := float64(n+1) / max(time.Since(began), time.Millisecond).Seconds()
		return func() {
			d.sampling--
			if isCorrupt {
				d.drop(c, ErrCorrupt)
				return
			}
			c.rate = rate
			d.spare = append(d.spare, c)
		}
	})
}

func (d *download) write(c *candidate, a *answer) {
	if err := d.book(d.part, a); err != nil {
		a.close()
		d.drop(c, err)
		return
	}
	if a.from == 0 {
		d.clear()
	}
	if !slices.Contains(d.writers, c) {
		d.writers = append(d.writers, c)
	}
	d.writing = &turn{candidate: c, answer: a, began: time.Now(), lengths: []int64{a.from}, stalledAt: a.from}
	d.help(func() func() {
		defer a.close()
		defer d.unbook(d.part)
		err := d.part.add(a.ctx, a)
		return func() {
			d.writing = nil
			d.wrote(c, a, plain(err))
		}
	})
}

func (d *download) clear() {
	d.writers = nil
	if err := d.part.clear(); err != nil {
		d.fatal = err
	}
}

func (d *download) wrote(c *candidate, a *answer, err error) {
	advanced := d.part.length.Load() > a.from
	switch {
	case errors.Is(err, ErrLocal):
		d.fatal = err
	case d.part.sum() == d.Sum:
		d.done, d.result.URL = true, c.URL
	case err == nil && len(d.writers) > 1:
		d.wary = true
		d.clear()
		d.untried = append(d.untried, c)
	case err == nil:
		d.clear()
		d.drop(c, ErrCorrupt)
	case errors.Is(err, ErrEndless):
		d.clear()
		d.drop(c, err)
	case errors.Is(err, errOutpaced):
		d.spare = append(d.spare, c) // That is never held against it, since the quicker one may have lied.
	case advanced && !errors.Is(err, errStalled) && c.breaks+1 < maxBreaks:
		c.breaks++
		d.untried = append(d.untried, c) // Its connection has broken, and another may last.
	default:
		d.drop(c, fmt.Errorf("it broke off: %w", err))
	}
}

// look hedges: it asks one more provider while none is writing or that one is slow, and hands over to a quicker one.
func (d *download) look() {
	w, length := d.writing, d.part.length.Load()
	if w == nil {
		if d.asking < maxAsking {
			d.askNext()
		}
		return
	}
	if d.Progress != nil && w.answer.sized {
		d.Progress(length, w.size)
	} else if d.Progress != nil {
		d.Progress(length, 0)
	}
	w.measure(length)
	if w.stalled > stallTime {
		w.answer.cancel(errStalled)
	}
	left := d.secondsFor(w.candidate)
	if time.Since(w.began) < sampleTime/2 || left < sampleTime.Seconds() {
		return
	}
	if best := d.bestSpare(); best != nil && 2*d.secondsFor(best)+sampleTime.Seconds() < left {
		w.answer.cancel(errOutpaced)
	} else if d.asking < maxAsking && d.sampling < 2 {
		d.askUntried()
	}
}

// measure takes the part's length at a look, and sets the rate to that of the last few.
func (t *turn) measure(length int64) {
	const looks = int(2 * sampleTime / pace)
	t.lengths = append(t.lengths[max(len(t.lengths)-looks, 0):], length)
	span := time.Duration(len(t.lengths)-1) * pace
	t.rate = float64(length-t.lengths[0]+1) / min(span, time.Since(t.began)).Seconds()
	if length >= t.stalledAt+leastBytes {
		t.stalled, t.stalledAt = 0, length
	} else {
		t.stalled += pace
		// However little is left, one that has stalled for some time may well need that time again.
		t.rate = min(t.rate, float64(max(t.size-length, 1))/t.stalled.Seconds())
	}
}

// secondsFor returns how long a measured candidate would take to finish.
func (d *download) secondsFor(c *candidate) float64 {
	from := d.offsetFor(c)
	if from > c.size {
		from = 0
	}
	return float64(c.size-from) / c.rate
}

func (d *download) bestSpare() (best *candidate) {
	for _, c := range d.spare {
		if best == nil || d.secondsFor(c) < d.secondsFor(best) {
			best = c
		}
	}
	return best
}
