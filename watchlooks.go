package lanternway

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lanternway/internal/driver"
)

// All callers of a watched key are told to look at once. Those who ask the same question share one lookup, if that has
// yet to begin, so each page is as fresh as a lookup of the caller's own would be. However many they are, one lookup
// is under way for them, and one waits for it to end.

// watchLooks has the lookups of a node's watches. The zero value is ready.
type watchLooks struct {
	mu sync.Mutex
	// latest has the last lookup for each question, until it ends.
	latest map[watchQuestion]*watchLook
}

// A watchQuestion is what two watches must have in common to share a lookup.
type watchQuestion struct {
	subject       string
	limit, enough int
	deadline      time.Time

	explain, passive, online, despiteLists, guest, bulk bool
}

type watchLook struct {
	cancel context.CancelFunc
	// These are under the lock. closed says that no more callers may join.
	callers int
	closed  bool
	// The outcome is valid once done is closed.
	done   chan struct{}
	answer Answer
	err    error
}

func (w watch) question(ctx context.Context) watchQuestion {
	q := w.query
	deadline, _ := ctx.Deadline()
	return watchQuestion{
		subject: w.subject, limit: q.Limit, enough: q.Enough, deadline: deadline,
		explain: q.Explain, passive: q.Passive, online: q.Online, despiteLists: q.despiteLists,
		guest: driver.IsGuest(ctx), bulk: driver.IsInBulk(ctx),
	}
}

// lookTogether returns the outcome of a lookup that begins after the call.
func (w watch) lookTogether(ctx context.Context) (Answer, error) {
	looks, question := &w.watchLooks, w.question(ctx)
	looks.mu.Lock()
	l := looks.latest[question]
	if l == nil || l.closed {
		l = w.queueLook(ctx, question)
	}
	l.callers++
	looks.mu.Unlock()
	defer looks.leave(l)
	select {
	case <-l.done:
		return l.outcome()
	case <-ctx.Done():
		return Answer{}, w.ended(ctx)
	}
}

// queueLook needs the lock. The lookup takes its turn as those of a list do, since a thousand watches may begin at
// once.
func (w watch) queueLook(ctx context.Context, question watchQuestion) *watchLook {
	looks, l := &w.watchLooks, &watchLook{done: make(chan struct{})}
	if looks.latest == nil {
		looks.latest = map[watchQuestion]*watchLook{}
	}
	before := looks.latest[question]
	looks.latest[question] = l
	// It outlasts the first caller if there are others.
	if question.deadline.IsZero() {
		ctx, l.cancel = context.WithCancel(context.WithoutCancel(ctx))
	} else {
		ctx, l.cancel = context.WithDeadline(context.WithoutCancel(ctx), question.deadline)
	}
	go func() {
		defer looks.end(question, l)
		if before != nil {
			<-before.done
		}
		if !w.listTurns.take(ctx) {
			l.err = w.ended(ctx)
			return
		}
		looks.mu.Lock()
		l.closed = true
		looks.mu.Unlock()
		began, q := time.Now(), w.query
		q.watched = true
		l.answer, l.err = w.find(ctx, q)
		w.listTurns.giveBack(time.Since(began))
	}()
	return l
}

func (looks *watchLooks) leave(l *watchLook) {
	looks.mu.Lock()
	defer looks.mu.Unlock()
	l.callers--
	if l.callers == 0 {
		l.closed = true
		l.cancel()
	}
}

func (looks *watchLooks) end(question watchQuestion, l *watchLook) {
	looks.mu.Lock()
	defer looks.mu.Unlock()
	if looks.latest[question] == l {
		delete(looks.latest, question)
	}
	close(l.done)
}

// outcome returns a copy that the caller may change.
func (l *watchLook) outcome() (Answer, error) {
	a, err := l.answer, l.err
	a.Records, a.Ended, a.Steps = cloneRecords(a.Records), cloneRecords(a.Ended), slices.Clone(a.Steps)
	if e, ok := errors.AsType[*UnsettledError](err); ok {
		err = &UnsettledError{e.Reason, cloneRecords(e.Unconfirmed), e.Err}
	}
	return a, err
}

func cloneRecords(records []Record) []Record {
	records = slices.Clone(records)
	for i := range records {
		r := &records[i]
		r.Signed, r.Heartbeat, r.Addresses = bytes.Clone(r.Signed), bytes.Clone(r.Heartbeat), slices.Clone(r.Addresses)
	}
	return records
}
