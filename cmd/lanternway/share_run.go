package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/lanternway/lanternway/internal/folder"
	"github.com/lanternway/lanternway/internal/gateway/egress"
	"github.com/lanternway/lanternway/internal/share"
)

const (
	// writerWait is how long --once waits for files that are being written, when all else is done.
	writerWait = 30 * time.Second
	// checkWait is how long a node may take to learn where it is seen, before the user is told.
	checkWait = 20 * time.Second
	// farewellWait is how long a share that is stopping tries to withdraw what it has served.
	farewellWait = 10 * time.Second
)

var errRelinked = errors.New("the shared path leads to another folder")

// A sharing is one run of the share command.
type sharing struct {
	*share.Share
	client  *client
	options *shareOptions

	// mu is held while anything is printed.
	mu  sync.Mutex
	bar *progress
	// told is what has been reported last, and trouble the last warning about the node.
	told    *share.Totals
	trouble string
	// withheld is why the files are, if they are, and judged when the rule for VPNs last had a verdict.
	withheld error
	judged   time.Time
}

func (s *sharing) say(write func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bar.clear()
	write()
}

func (s *sharing) warn(err error) {
	s.say(func() { fmt.Fprintln(os.Stderr, "lanternway: warning:", withoutSecrets(err.Error())) })
}

func (s *sharing) show(share float64, text string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bar.show(share, text)
}

// run goes on until ctx ends or, with --once, until all is saved.
func (s *sharing) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go s.showHashing(ctx)
	var idle, answered time.Time
	s.judged = time.Now()
	for answered = time.Now(); ctx.Err() == nil; s.pause(ctx) {
		if now := realPath(s.options.given); now != s.Folder.Path && isFolder(now) {
			return errRelinked
		}
		progress := s.Folder.Progress()
		inStep, err := s.Step(ctx)
		switch {
		case ctx.Err() != nil:
			continue
		case errors.Is(err, share.ErrNewInterface):
			return err
		case err != nil:
			if err := s.bear(err, answered); err != nil {
				return s.client.print(nil, err, nil)
			}
			continue
		}
		answered, s.trouble = time.Now(), ""
		s.checkStanding()
		if progress.Busy() || s.Folder.Progress().Busy() {
			continue
		}
		idle = cmp.Or(idle, time.Now())
		writing := progress.Waiting > 0 && time.Since(idle) < writerWait
		isSettled := inStep || s.withheld != nil
		switch {
		case writing:
		case !s.options.once && isSettled:
			s.report()
		case s.options.once && (isSettled || time.Since(idle) > writerWait+maxStall):
			return s.finish(ctx, inStep)
		}
	}
	return s.stop()
}

func (s *sharing) pause(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-s.Folder.Idle():
	case <-time.After(tick):
	}
}

// bear returns err unless it is worth waiting for the node.
func (s *sharing) bear(err error, answered time.Time) error {
	if !mayPass(err) || (s.options.once && time.Since(answered) > maxStall) {
		return err
	}
	if s.trouble != err.Error() {
		s.trouble = err.Error()
		s.warn(fmt.Errorf("changes wait for the node: %w", err))
	}
	time.Sleep(handOverPeriod)
	return nil
}

func (s *sharing) showHashing(ctx context.Context) {
	var before folder.Progress
	for began := time.Now(); ctx.Err() == nil; time.Sleep(tick) {
		p := s.Folder.Progress()
		if p.Queued == 0 {
			before, began = p, time.Now()
			continue
		}
		read, all := float64(p.Read-before.Read), float64(max(p.ToRead-before.Read, 1))
		left := time.Since(began).Seconds() * (all - read) / max(read, 1)
		if read == 0 || p.Scanning {
			left = 0
		}
		s.show(read/all, fmt.Sprintf("hashing: %s of %s, %s to go%s",
			size(uint64(read)), size(uint64(all)), count(p.Queued, "file"), timeLeft(left)))
	}
}

// checkStanding says so when the rule for VPNs begins or ceases to withhold the files. It asks no question, since the
// folder must be followed while nobody is at the terminal.
func (s *sharing) checkStanding() {
	p := s.Program()
	if p == nil || p.Standing != egress.Checking {
		s.judged = time.Now()
	}
	var withheld error
	switch {
	case p == nil || s.Totals().Published == 0:
	case p.Standing == egress.Withheld:
		withheld = notSaved(fmt.Sprintf("the files are withheld: %s; to publish, %s", p.Reason, p.Fix))
	case time.Since(s.judged) > checkWait:
		withheld = notSaved("the files are withheld until the node has learned its public address from another node")
	}
	switch {
	case withheld != nil && s.withheld == nil && !s.options.once:
		s.warn(withheld)
	case withheld == nil && s.withheld != nil:
		s.say(func() { note("the files are no longer withheld") })
	}
	s.withheld = withheld
}

// A shareReport is a line of --json.
type shareReport struct {
	Keys     int  `json:"keys"`
	Added    int  `json:"added"`
	Removed  int  `json:"removed"`
	Withheld bool `json:"withheld,omitempty"`
}

// report prints what has changed since the last time, if anything has.
func (s *sharing) report() {
	now, last := s.Totals(), cmp.Or(s.told, new(share.Totals))
	if s.told != nil && now == *last {
		return
	}
	s.told = &now
	r := shareReport{now.Published, now.Added - last.Added, now.Removed - last.Removed, s.withheld != nil}
	verb := "sharing"
	if r.Withheld {
		verb = "withholding"
	}
	s.say(func() {
		_ = s.client.print(r, nil, func() { // A failure to write sets the exit code by itself.
			results.printf("%s %s: %d added, %d removed\n", verb, count(r.Keys, "key"), r.Added, r.Removed)
		})
	})
}

// finish waits until the node has saved all changes, and returns why the folder is not in step, if it is not.
func (s *sharing) finish(ctx context.Context, inStep bool) error {
	if s.withheld != nil {
		s.report()
		return s.withheld
	}
	if err := s.awaitSaved(ctx); err != nil {
		return err
	}
	s.report()
	unfinished, failed := s.Folder.Unfinished(), s.Folder.Progress().Unreadable+s.Totals().Refused
	switch {
	case len(unfinished) > 0:
		why := fmt.Sprintf("%s still being written, such as %q", count(len(unfinished), "file"), unfinished[0])
		return hintedError{notSaved(why), "run this again later"}
	case !inStep:
		return notSaved("the catalogue has not been published")
	case failed > 0:
		return fmt.Errorf("%d of the files and folders had to be left out", failed)
	}
	return s.Catalog.Failure()
}

func (s *sharing) awaitSaved(ctx context.Context) error {
	first, least := share.Unsaved{}, share.Unsaved{Keys: math.MaxInt}
	for advanced, wait := time.Now(), tick/10; ; wait = min(2*wait, tick) {
		began := time.Now()
		left, err := s.Unsaved(ctx)
		if err != nil {
			if err := s.bear(err, advanced); err != nil {
				return err
			}
			continue
		}
		first = cmp.Or(first, left)
		if left.Keys < least.Keys || left.Queued < least.Queued {
			least, advanced = left, time.Now()
		}
		why := strings.TrimPrefix(cmp.Or(left.Setback, "the node is busy"), "not saved: ")
		switch {
		case left.Keys == 0, left.Keys == left.Findable && s.client.findable:
			return nil
		case left.Keys == left.Findable, time.Since(advanced) > maxStall:
			return notSaved(fmt.Sprintf("%s not saved yet: %s", count(left.Keys, "key"), why))
		}
		saved := first.Keys - left.Keys
		s.show(float64(saved)/float64(first.Keys),
			fmt.Sprintf("%d of %d changes saved so far%s", saved, first.Keys, timeLeft(float64(left.SecondsLeft))))
		select {
		case <-ctx.Done():
			return s.stop()
		case <-time.After(max(wait, askShare/4*time.Since(began))):
		}
	}
}

// stop is for a signal.
func (s *sharing) stop() error {
	if s.options.listen == "" { // So it is with --once.
		return s.options.interrupted()
	}
	ctx, cancel := context.WithTimeout(context.Background(), farewellWait)
	defer cancel()
	if err := s.WithdrawAll(ctx); errors.Is(err, share.ErrLibrary) {
		s.say(func() { note("%v", err) })
	} else if err != nil {
		s.warn(fmt.Errorf("the records are not withdrawn, and run out by themselves: %w", err))
	}
	return nil
}
