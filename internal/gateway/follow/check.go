package follow

import (
	"context"
	"errors"
	"time"

	"github.com/lanternway/lanternway"
)

var errOlder = errors.New("its pointer is older than the one whose list is in force")

// A checker is the only one to change its list, and so reads that without the lock.
type checker struct {
	*Follower
	list *followed
	// refused is the last value that has led to a list that is not valid, and why says what is wrong with that.
	refused string
	why     error
}

// keep checks a list until ctx ends.
func (f *Follower) keep(ctx context.Context, l *followed) {
	c := checker{Follower: f, list: l}
	for checked := make(chan struct{}); ; {
		err := c.check(ctx)
		wait := checkPeriod
		if err != nil && l.Err == nil && ctx.Err() == nil {
			f.log.Warn("a followed list cannot be updated, so its last version stays in force", "list", l.Name, "error", err)
			wait = firstRetry
		}
		f.mu.Lock()
		l.Err = err
		if err == nil {
			l.Checked = time.Now()
		}
		f.mu.Unlock()
		close(checked)
		select {
		case <-ctx.Done():
			return
		case checked = <-l.hurry:
		case <-time.After(wait):
			checked = make(chan struct{})
		}
	}
}

func (c *checker) check(ctx context.Context) error {
	pointer, err := c.source.pointer(ctx, c.list.Name)
	next := c.list.List
	switch {
	case err != nil:
		return err
	case pointer.Seq < next.Seq: // The node itself forgets a number once that version has expired.
		return errOlder
	case next.Updated.IsZero() || pointer.Value != next.Value:
		next.Owners, err = c.ownersAt(ctx, pointer.Value)
		next.Value, next.Updated = pointer.Value, time.Now()
	case pointer.Seq == next.Seq:
		return nil
	}
	if err != nil {
		return err
	}
	next.Seq = pointer.Seq
	return c.replace(ctx, next)
}

func (c *checker) ownersAt(ctx context.Context, value string) (owners []lanternway.PeerKey, err error) {
	sum, isFile := sumIn(value)
	switch {
	case c.why != nil && value == c.refused:
		return nil, c.why
	case isFile:
		owners, err = c.source.file(ctx, c.list.Name, sum)
	default:
		owners, err = readInline(value)
	}
	if errors.Is(err, errBadList) {
		c.refused, c.why = value, err
	}
	return owners, err
}

func (c *checker) replace(ctx context.Context, next List) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if ctx.Err() != nil {
		return ctx.Err() // It is no longer followed.
	}
	lists := c.all()
	lists[c.index(next.Name)] = next
	if err := c.save(lists); err != nil {
		return err
	}
	c.list.List = next
	c.log.Info("a followed list is in force", "list", next.Name, "owners", len(next.Owners))
	return nil
}
