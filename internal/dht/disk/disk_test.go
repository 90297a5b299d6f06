package disk

import (
	"errors"
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/dht/env"
)

var errNoSpace = errors.New("no space left")

func newJournal() (j *Journal, notices *[]env.Notice) {
	notices = new([]env.Notice)
	return NewJournal(&env.Env{Notify: func(n env.Notice) { *notices = append(*notices, n) }}, new([]Entry)), notices
}

func TestAWaiterIsCalledOnceItsOwnWriteIsDurable(t *testing.T) {
	j, _ := newJournal()
	var called []int
	for range 3 {
		n := j.Write(Entry{})
		j.WhenDurable(n, func(error) { called = append(called, n) })
	}
	for _, step := range []struct {
		synced int
		want   []int
	}{{0, nil}, {2, []int{1, 2}}, {1, []int{1, 2, 3}}} {
		if j.Synced(step.synced); !slices.Equal(called, step.want) || j.Waiting() != 3-len(called) {
			t.Errorf("with %d writes durable, %v were called", j.Durable(), called)
		}
	}
}

func TestAWaiterMayWriteAndWaitAgain(t *testing.T) {
	j, _ := newJournal()
	calls := 0
	j.WhenDurable(j.Write(Entry{}), func(error) { j.WhenDurable(j.Write(Entry{}), func(error) { calls++ }) })
	for want := range 2 {
		if j.Synced(1); calls != want {
			t.Errorf("%d calls with %d writes durable", calls, j.Durable())
		}
	}
}

func TestAFailureIsToldOnlyToThoseWhoseWritesAreOutstanding(t *testing.T) {
	j, _ := newJournal()
	durable, outstanding := j.Write(Entry{}), j.Write(Entry{})
	j.Synced(1)
	var got []error
	note := func(err error) { got = append(got, err) }
	j.WhenDurable(outstanding, note)
	j.Failed(errNoSpace)
	j.WhenDurable(outstanding, note)
	j.WhenDurable(durable, note)
	if len(got) != 3 || !errors.Is(got[0], ErrFailed) || !errors.Is(got[1], errNoSpace) || got[2] != nil {
		t.Errorf("the waiters got %v", got)
	}
	if j.Synced(1); j.Err() != nil || len(got) != 3 {
		t.Errorf("after the write went through, the error is %v, and the waiters got %v", j.Err(), got)
	}
}

func TestTheOperatorHearsOfEachChangeOnce(t *testing.T) {
	for name, set := range map[string]func(j *Journal, err error){
		"low": (*Journal).SetLow,
		"failing": func(j *Journal, err error) {
			if err != nil {
				j.Failed(err)
			} else {
				j.Synced(0)
			}
		},
	} {
		j, notices := newJournal()
		for _, err := range []error{nil, errNoSpace, errNoSpace, nil, nil} {
			set(j, err)
		}
		if n := *notices; len(n) != 2 || !n[0].Warning || n[1].Warning {
			t.Errorf("a disk that was %s for a while gave %v", name, n)
		}
	}
}
