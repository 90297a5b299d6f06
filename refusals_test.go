package lanternway

import (
	"context"
	"testing"
	"time"
)

func TestAListWithAnEmptyKeyChangesNothing(t *testing.T) {
	t.Parallel()
	n, keys := start(t, Config{Network: NewDevnet()}), make([]Key, 301)
	for i := range 300 {
		keys[i] = keyNamed(i)
	}
	if expect(t, n.ProvideAll(t.Context(), keys, Offer{}), ErrInvalid); len(n.Published()) > 0 {
		t.Errorf("%d keys are provided", len(n.Published()))
	}
}

func TestInviteAndSetNamesFailLikeOtherCalls(t *testing.T) {
	t.Parallel()
	n := start(t, Config{Network: NewDevnet()})
	late, cancel := context.WithDeadline(t.Context(), time.Now())
	defer cancel()
	_, err := n.Invite(late, "example.org")
	expect(t, err, ErrTimedOut)
	check(t, n.Close())
	_, err = n.Invite(t.Context(), "example.org")
	expect(t, err, ErrClosed)
	expect(t, n.SetNames(map[Key]string{keyNamed(1): "a"}), ErrClosed)
}

func TestSetNamesEndsThoughTheDiskHasStalled(t *testing.T) {
	t.Parallel()
	n := start(t, Config{Network: NewDevnet()})
	n.naming <- struct{}{} // An earlier write never returns.
	expect(t, n.SetNames(map[Key]string{keyNamed(1): "a"}), ErrDisk)
	<-n.naming
}
